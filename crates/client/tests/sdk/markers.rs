//! Two copies of a key that are asked for payments with one recipient, amount and reference.

use crate::{
    copies::{times_paid, with_indexer},
    fake::{
        FUNDS,
        Manner::{Honest, Silent, Sits},
        RESERVE,
    },
    keyrings::{end_outage, interrupt},
    once::bill,
    wallet::{Scene, payment},
};
use lantern_client::{Error, Fate, Payment, Wallet};
use lantern_protocol::Transfer;

type Row = fn(u64, &str) -> Payment;

/// Pays `rows`, which are a list if there are several. Returns the transfers that it calls paid.
async fn pay(wallet: &Wallet, rows: &[Payment]) -> Vec<Transfer> {
    if let [only] = rows {
        return Vec::from_iter(wallet.pay(only.clone()).await.map(|it| *it.transfer()));
    }
    let sent = wallet
        .in_order()
        .pay_all(rows, drop)
        .await
        .unwrap_or_default();
    let paid = sent.into_iter().filter(|it| it.fate == Fate::Confirmed);
    paid.map(|it| it.signed.transfer).collect()
}

fn rows(month: &str, amounts: &[u64], row: Row) -> Vec<Payment> {
    let row = |(number, &amount)| row(amount, &format!("{month}/{number}"));
    amounts.iter().enumerate().map(row).collect()
}

fn billed(amount: u64, key: &str) -> Payment {
    bill(amount, Some(key))
}

/// January stops after so many transfers have `passed`. Another copy pays February, and then January is repeated.
async fn check_none_shared(passed: usize, january: &[Payment], february: &[Payment]) {
    let scene = Scene::new();
    let (laptop, (phone, _folder)) = (scene.open(&[Honest]).await, scene.restore().await);
    interrupt(&scene, passed, pay(&laptop, january)).await;
    end_outage(&scene);
    let theirs = pay(&phone.not_paid_before(), february).await;
    assert_eq!(theirs.len(), february.len());
    let ours = pay(&scene.open(&[Honest]).await, january).await;
    assert!(
        ours.iter().all(|it| !theirs.contains(it)),
        "one transfer is called two payments, after {passed} passed"
    );
}

/// Bug Z5203.
#[tokio::test]
async fn two_ids_are_never_called_paid_for_one_transfer() {
    let cases: [(&[u64], Row); 4] = [
        (&[100], billed),
        (&[100, 101, 102], billed),
        (&[100, 100, 100], billed),
        (&[100, 101], payment),
    ];
    for (amounts, row) in cases {
        for passed in 0..=amounts.len() {
            let [january, february] = ["january", "february"].map(|it| rows(it, amounts, row));
            check_none_shared(passed, &january, &february).await;
        }
    }
}

/// Bug Z7140. The rows of a run are signed together, and February's marker takes the slot of only one.
#[tokio::test]
async fn nor_are_the_rows_of_two_lists_that_meet_in_one_slot() {
    let cases: [(&[u64], &[u64]); 4] = [
        (&[100, 101, 102], &[102]),
        (&[100, 101, 102, 103], &[7, 103]),
        (&[100; 5], &[100; 2]),
        (&[100; 4], &[100; 6]),
    ];
    for (january, february) in cases {
        let january = rows("january", january, billed);
        check_none_shared(2, &january, &rows("february", february, billed)).await;
    }
}

/// Pays each of `february` in turn, while January has paid only its first row. Returns the fates of January's rows.
async fn fates_beside(february: &[&[u64]]) -> Vec<Fate> {
    let scene = Scene::new();
    let (laptop, (phone, _folder)) = (scene.open(&[Honest]).await, scene.restore().await);
    let january = rows("january", &[100, 101, 102, 103, 104, 105, 106], billed);
    interrupt(&scene, 2, pay(&laptop, &january)).await;
    end_outage(&scene);
    for amounts in february {
        let (phone, list) = (phone.not_paid_before(), rows("february", amounts, billed));
        phone.in_order().pay_all(&list, drop).await.unwrap();
    }

    let laptop = scene.open(&[Honest]).await;
    let sent = laptop.in_order().pay_all(&january, drop).await.unwrap();
    for (row, sent) in january.iter().zip(&sent) {
        let found = laptop.find(row.key.as_ref().unwrap()).await.unwrap();
        assert_eq!(found.as_ref(), Some(sent));
        let is_paid = laptop.pay(row.clone()).await.is_ok();
        assert_eq!(is_paid, sent.fate == Fate::Confirmed);
    }
    sent.iter().map(|it| it.fate).collect()
}

#[tokio::test]
async fn only_the_rows_that_another_marker_reaches_are_in_doubt() {
    use Fate::{Beaten as B, Confirmed as C, Settled as S};
    assert_eq!(fates_beside(&[&[7]]).await, [C, B, B, C, C, C, C]);
    assert_eq!(fates_beside(&[&[102]]).await, [C, B, S, C, C, C, C]);
    assert_eq!(fates_beside(&[&[7, 103]]).await, [C, B, B, S, C, C, C]);
    // A list that has grown goes beyond its marker's reach, and so pays another.
    let grown = fates_beside(&[&[7, 8], &[7, 8, 105]]).await;
    assert_eq!(grown, [C, B, B, B, B, S, C]);
}

/// A folder whose row `january/2`, in slot 3, is also another copy's payment.
async fn with_a_shared_row(scene: &Scene) -> (Wallet, Payment) {
    let (laptop, (phone, _folder)) = (scene.open(&[Honest]).await, scene.restore().await);
    let january = rows("january", &[100, 101, 102, 103], billed);
    interrupt(scene, 2, pay(&laptop, &january)).await;
    end_outage(scene);
    let february = billed(102, "february");
    phone.not_paid_before().pay(february).await.unwrap();
    let laptop = scene.open(&[Honest]).await;
    laptop.in_order().pay_all(&january, drop).await.unwrap();
    (laptop, january[2].clone())
}

/// Bug Z7511.
#[tokio::test]
async fn no_listing_calls_a_shared_row_confirmed() {
    use Fate::{Beaten as B, Confirmed as C, Settled as S};
    let scene = Scene::new();
    let (laptop, _) = with_a_shared_row(&scene).await;
    let newest = laptop.sent(3).await.unwrap();
    assert_eq!(Vec::from_iter(newest.iter().map(|it| it.fate)), [C, S, B]);
    assert_eq!(laptop.unconfirmed().await.unwrap(), [(2, B), (3, S)].into());
}

/// Bug Z7518.
#[tokio::test]
async fn a_shared_row_stays_in_doubt_without_its_receipt() {
    let scene = Scene::new();
    let (laptop, row) = with_a_shared_row(&scene).await;
    let name = format!("outbox-{}.sqlite", scene.fake.network.id());
    let outbox = rusqlite::Connection::open(scene.folder.path().join(name)).unwrap();
    // As a prune leaves it, and as it is if nobody had shown the receipt.
    for fate in ["confirmed", "settled"] {
        let forget = "UPDATE sent SET bundle = NULL, position = NULL, fate = ? WHERE sequence = 3";
        outbox.execute(forget, [fate]).unwrap();
        let refusal = laptop.pay(row.clone()).await.unwrap_err();
        assert!(matches!(refusal, Error::MayBeShared(3)), "{refusal}");
    }
}

#[tokio::test]
async fn copies_that_are_asked_for_one_id_sign_the_same_bytes() {
    for passed in 0..2 {
        let scene = Scene::new();
        let (laptop, (phone, _folder)) = (scene.open(&[Honest]).await, scene.restore().await);
        interrupt(&scene, passed, laptop.pay(billed(100, "rent"))).await;
        end_outage(&scene);
        for wallet in [
            with_indexer(&scene, &phone).await,
            scene.open(&[Honest]).await,
        ] {
            match wallet.pay(billed(100, "rent")).await {
                Ok(receipt) => assert_eq!(receipt.transfer().sequence, 1),
                Err(error) => assert_eq!((error.code(), passed), ("unsure", 0)),
            }
        }
        scene.assert_never_signed_twice();
        assert_eq!(times_paid(&scene, 100), 1);
    }
}

/// Bug Z7082. Each wallet has the folder open by itself, as a process would.
#[tokio::test(flavor = "multi_thread")]
async fn processes_that_share_a_folder_pay_one_marker_each() {
    let (scene, mut wallets) = (Scene::new(), Vec::new());
    for _ in 0..6 {
        wallets.push(scene.open(&[Honest]).await);
    }
    let paying =
        (wallets.iter().zip(0..)).map(|(it, n)| it.pay(billed(20 + n, &format!("order {n}"))));
    for paid in futures_util::future::join_all(paying).await {
        paid.unwrap();
    }
    assert_eq!(scene.fake.ledger().settled.len(), 2 * wallets.len());
}

/// Bug Z7083. The page has one transfer more than the read counted.
#[tokio::test]
async fn a_marker_is_not_signed_for_a_slot_that_an_indexer_has_just_shown_taken() {
    let scene = Scene::new();
    let paid = (0..40).map(|slot| scene.elsewhere(slot, 10).transfer);
    (scene.fake.ledger().settled).extend(paid.map(|it| (it.slot(), it)));
    scene.fake.ledger().settles_before_a_page = Some(scene.elsewhere(40, 11).transfer);
    let wallet = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    let receipt = wallet.pay(billed(100, "rent")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 42);
}

/// Bug Z7085. The test holds the lock, as another process does between its marker and its payment.
#[tokio::test]
async fn a_plain_payment_leaves_the_slot_after_a_marker() {
    use std::time::Duration;
    let scene = Scene::new();
    let client = scene.fake.client(&[Honest]).await;
    let client = client.with_timeout(Duration::from_secs(3_600));
    let wallet = Wallet::open(scene.folder.path(), client).unwrap();
    let marking = hold_turn(&scene);

    let mut paying = Box::pin(wallet.pay(payment(100, "plain")));
    let early = tokio::time::timeout(Duration::from_secs(2), &mut paying).await;
    assert!(early.is_err() && scene.fake.ledger().seen.is_empty());
    marking.unlock().unwrap();
    paying.await.unwrap();
}

/// Bugs Z7447 and Z7510. The process that marks has a gateway that never answers, or that sits on its marker.
#[tokio::test]
async fn a_process_that_is_stuck_marking_holds_up_no_other_and_is_passed_by_none() {
    use std::time::Duration;
    for manner in [Silent, Sits] {
        let scene = Scene::new();
        let open = async |manner| {
            let client = scene.fake.client(&[manner]).await;
            let client = client.with_timeout(Duration::from_secs(3_600));
            Wallet::open(scene.folder.path(), client).unwrap()
        };
        let (stuck, other) = (open(manner).await, open(Honest).await);
        let others = async {
            match manner {
                Sits => scene.fake.after_a_transfer().await,
                _ => scene.fake.after_requests(1).await,
            }
            let paying = other.pay(payment(30, "plain"));
            let paid = tokio::time::timeout(Duration::from_secs(120), paying).await;
            paid.expect("it is held up").unwrap();
        };
        // Once the other has sent its payment, it may be the first to hear.
        let marking = async {
            let ended = stuck.pay(billed(100, "rent")).await;
            assert!(manner == Sits && ended.is_ok(), "{ended:?}");
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = others => {}
            () = marking => {}
        }
        let amounts = Vec::from_iter(scene.fake.ledger().settled.values().map(|it| it.amount));
        assert_eq!(
            amounts,
            if manner == Sits {
                &[1, 100, 30][..]
            } else {
                &[30]
            }
        );
    }
}

/// Bug Z7517. The test holds the turn, and shows that it runs. No process may need the turn to read.
#[tokio::test]
async fn those_that_wait_to_mark_read_meanwhile_and_a_repeat_does_not_wait() {
    use std::time::Duration;
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let earlier = wallet.sign(&[payment(20, "earlier")]).await.unwrap();
    let marking = hold_turn(&scene);
    let again = [payment(20, "earlier")];
    tokio::select! {
        repeated = wallet.sign(&again) => assert_eq!(repeated.unwrap(), earlier),
        () = run_as_holder(&marking) => unreachable!(),
    }

    let reads = || scene.fake.ledger().queries.len();
    let before = reads();
    let holding = async {
        for beat in (0..2).cycle().take_while(|_| reads() == before) {
            marking.set_len(beat).unwrap();
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        marking.unlock().unwrap();
    };
    let paying = async { wallet.pay(billed(100, "rent")).await.unwrap() };
    assert_eq!(tokio::join!(holding, paying).1.transfer().sequence, 2);
}

fn hold_turn(scene: &Scene) -> std::fs::File {
    let name = format!("outbox-{}.marking", scene.fake.network.id());
    let marking = std::fs::File::create(scene.folder.path().join(name)).unwrap();
    marking.lock().unwrap();
    marking
}

/// Shows that the holder of `marking` runs, for ever.
async fn run_as_holder(marking: &std::fs::File) {
    for beat in (0..2).cycle() {
        marking.set_len(beat).unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
}

/// The holder runs for longer than the waiter's time.
#[tokio::test]
async fn a_waiter_whose_time_runs_out_is_refused_and_has_signed_nothing() {
    let scene = Scene::new();
    let client = scene.fake.client(&[Honest]).await;
    let client = client.with_timeout(std::time::Duration::from_secs(3));
    let wallet = Wallet::open(scene.folder.path(), client).unwrap();
    let marking = hold_turn(&scene);
    let ended = tokio::select! {
        ended = wallet.pay(payment(30, "plain")) => ended,
        () = run_as_holder(&marking) => unreachable!(),
    };
    assert!(matches!(ended, Err(Error::Unanswered(_))), "{ended:?}");
    assert!(wallet.find("plain").await.unwrap().is_none());
    assert!(scene.fake.ledger().seen.is_empty());
}

/// Bug Z7750. The link expires after the wallet has read, and before it has its turn.
#[tokio::test]
async fn a_link_that_expires_in_the_queue_is_not_signed() {
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (scene, order) = (Scene::new(), crate::once::order(100));
    let client = scene.fake.client(&[Honest]).await;
    let client = client.with_timeout(std::time::Duration::from_secs(600));
    let wallet = Wallet::open(scene.folder.path(), client).unwrap();
    let link = lantern_client::PaymentLink {
        recipient: order.recipient,
        amount: Some(order.amount),
        reference: Some(order.reference),
        expires: Some(now() + 2),
        ..Default::default()
    };
    let marking = hold_turn(&scene);
    let holding = async {
        for beat in (0..2).cycle().take_while(|_| !link.has_expired()) {
            marking.set_len(beat).unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        marking.unlock().unwrap();
    };
    let at_till = wallet.for_link(&link);
    let ended = tokio::join!(holding, at_till.pay(order)).1;
    assert!(!ended.unwrap_err().is_signed());
    wallet.pay(payment(30, "later")).await.unwrap();
}

/// Markers that were paid while it waited have given their units back.
#[tokio::test]
async fn marked_payments_at_once_can_spend_all_that_there_is() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let third = (FUNDS - RESERVE) / 3;
    let paying = ["a", "b", "c"].map(|id| wallet.pay(billed(third, id)));
    for paid in futures_util::future::join_all(paying).await {
        paid.unwrap();
    }
}

/// Bug Z7681. An earlier process caught up with the other copy, and paid nothing.
#[tokio::test]
async fn a_wallet_whose_last_slot_was_another_copys_looks_before_it_signs() {
    let scene = Scene::new();
    let paid = scene.elsewhere(0, 5).transfer;
    scene.fake.ledger().settled.insert(paid.slot(), paid);
    scene.open(&[Honest]).await.finish().await.unwrap();
    scene.fake.ledger().locks.push(scene.elsewhere(1, 6));
    let wallet = scene.open(&[Honest]).await.not_paid_before();
    let receipt = wallet.pay(payment(100, "a")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 2);
    scene.assert_never_signed_twice();
}
