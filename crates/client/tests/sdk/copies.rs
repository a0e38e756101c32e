//! Two copies of a key, or two processes in one folder, of which one is paused at every point in turn.

use crate::{
    fake::{FUNDS, Manner::*, RESERVE},
    wallet::{Scene, payment, run_for},
};
use futures_util::future::try_join_all;
use lantern_client::{Error, Fate, Payment, PaymentLink, Wallet};
use lantern_protocol::{MAX_RUN, Transfer};
use std::collections::BTreeMap;

fn order() -> Payment {
    Payment {
        reference: "5e".repeat(16).parse().unwrap(),
        ..payment(100, "order")
    }
}

/// How many settled transfers are for `amount`.
pub fn times_paid(scene: &Scene, amount: u64) -> usize {
    let ledger = scene.fake.ledger();
    let paid = ledger.settled.values();
    paid.filter(|paid| paid.amount == amount).count()
}

/// Pays in the very next slots, with no marker before them.
pub async fn pay_unmarked(wallet: &Wallet, rows: &[Payment]) {
    wallet.sign(rows).await.unwrap();
    wallet.pay_all(rows, drop).await.unwrap();
}

/// Signs `coffees` small payments and then the rent. Another copy pays the rent at each point of their sending.
async fn pause_pending_rows(coffees: usize, is_reopened: bool) {
    for waits in 0.. {
        let scene = Scene::new();
        let mut wallet = scene.open(&[Honest]).await;
        let rent = payment(100, "rent").stamped(wallet.address());
        let coffees = (0..coffees).map(|cup| payment(1, &cup.to_string()));
        let rows: Vec<_> = coffees.chain([rent.clone()]).collect();
        wallet.sign(&rows).await.unwrap();
        if is_reopened {
            wallet = scene.open(&[Honest]).await;
        }

        let mut paused = Box::pin(wallet.finish());
        if let Some(outcome) = run_for(paused.as_mut(), waits).await {
            assert_eq!(outcome.unwrap(), rows.len());
            break;
        }
        let (copy, _folder) = scene.restore().await;
        _ = copy.pay(rent).await;
        _ = paused.await;
        assert_eq!(
            times_paid(&scene, 100),
            1,
            "the rent was paid twice, after a pause at wait {waits}"
        );
    }
}

#[tokio::test]
async fn wherever_an_old_folder_is_paused_its_pending_rows_repeat_nothing() {
    pause_pending_rows(1, true).await;
}

#[tokio::test]
async fn pending_rows_repeat_nothing_wherever_the_process_that_signed_them_is_paused() {
    pause_pending_rows(1, false).await;
}

#[tokio::test]
async fn pending_rows_of_a_long_run_repeat_nothing_wherever_an_old_folder_is_paused() {
    pause_pending_rows(16, true).await;
}

/// The rows of a payout, for 101 and up.
fn wages(scene: &Scene, count: u64) -> Vec<Payment> {
    let row = |row: u64| payment(101 + row, &row.to_string()).stamped(scene.fake.sender);
    (0..count).map(row).collect()
}

pub async fn with_indexer(scene: &Scene, wallet: &Wallet) -> Wallet {
    let indexers = [scene.fake.indexer().await];
    let client = wallet.client().clone().with_indexers(&indexers);
    Wallet::open(wallet.folder(), client.unwrap()).unwrap()
}

/// Pays out `rows` through a gateway that passes on `honest` transfers, and sits on the rest. Returns those.
async fn sit_on(scene: &Scene, wallet: &Wallet, rows: &[Payment], honest: usize) -> Vec<Transfer> {
    scene.fake.ledger().allowance = Some(honest);
    _ = wallet.in_order().pay_all(rows, drop).await;
    let mut ledger = scene.fake.ledger();
    ledger.allowance = None;
    std::mem::take(&mut ledger.withheld)
}

/// Fails if whoever has the transfers in `held` could have a row paid twice.
fn assert_no_repeat_is_possible(scene: &Scene, held: &[Transfer], case: &str) {
    let ledger = scene.fake.ledger();
    let open = held
        .iter()
        .filter(|it| !ledger.settled.contains_key(&it.slot()));
    let mut slots = BTreeMap::new();
    for transfer in ledger.settled.values().chain(open) {
        let slot = *slots.entry(transfer.reference).or_insert(transfer.sequence);
        assert!(
            slot == transfer.sequence || transfer.amount < 100,
            "a row can be paid twice, {case}"
        );
    }
}

#[tokio::test]
async fn two_copies_payouts_in_flight_at_once_repeat_no_row() {
    // The first copy has some rows confirmed. Other payments may take some slots. The second goes on, some way.
    let cases = (0..3).flat_map(|a| (0..3).flat_map(move |x| (0..2).map(move |b| (a, x, b))));
    for (first, others, second) in cases {
        let case = format!("after {first} rows, {others} other payments and {second} more rows");
        let scene = Scene::new();
        let rows = wages(&scene, 6);
        let mut held = sit_on(&scene, &scene.open(&[Honest]).await, &rows, first).await;

        let (copy, _folder) = scene.restore().await;
        for other in 0..others {
            let tea = scene.elsewhere((first + other) as u64, 1);
            copy.client().pay(&tea).await.unwrap();
        }
        let copy = with_indexer(&scene, &copy).await;
        held.extend(sit_on(&scene, &copy, &rows, second).await);
        assert_no_repeat_is_possible(&scene, &held, &case);

        copy.in_order().pay_all(&rows, drop).await.unwrap();
        assert_no_repeat_is_possible(&scene, &held, &case);
        assert!(rows.iter().all(|row| times_paid(&scene, row.amount) == 1));
    }
}

#[tokio::test]
async fn a_payouts_rows_go_together_after_the_first_even_in_a_restored_copy() {
    let scene = Scene::new();
    let rows = wages(&scene, 6);
    let held = sit_on(&scene, &scene.open(&[Honest]).await, &rows, 1).await;
    assert_eq!(held.len(), 5);

    let (copy, _folder) = scene.restore().await;
    let copy = with_indexer(&scene, &copy).await;
    assert_eq!(sit_on(&scene, &copy, &rows, 1).await, held[1..]);
}

#[tokio::test]
async fn a_payout_that_another_copy_began_a_slot_later_sends_no_row_early() {
    let scene = Scene::new();
    let rows = wages(&scene, 6);
    let old = scene.open(&[Honest]).await.in_order();
    old.sign(&rows[..5]).await.unwrap();

    let (copy, _folder) = scene.restore().await;
    copy.pay(payment(1, "tea")).await.unwrap();
    let held = sit_on(&scene, &copy, &rows, 1).await;
    assert_eq!(old.finish().await.unwrap_err().code(), "pending");
    assert_no_repeat_is_possible(&scene, &held, "in the old folder");

    copy.finish().await.unwrap();
    old.finish().await.unwrap();
    assert!(rows.iter().all(|row| times_paid(&scene, row.amount) == 1));
}

#[tokio::test]
async fn a_payout_that_has_grown_since_it_was_beaten_sends_no_row_early() {
    let scene = Scene::new();
    let rows = wages(&scene, 6);
    let old = scene.open(&[Honest]).await;
    old.in_order().sign(&rows[..2]).await.unwrap();

    let (copy, _folder) = scene.restore().await;
    copy.pay(payment(1, "tea")).await.unwrap();
    let held = sit_on(&scene, &copy, &rows, 1).await;
    let grown = scene
        .open(&[Honest])
        .await
        .in_order()
        .pay_all(&rows, drop)
        .await;
    assert_no_repeat_is_possible(&scene, &held, "in the old folder");
    assert_eq!(grown.unwrap_err().code(), "beaten");
}

#[tokio::test]
async fn a_first_row_that_was_paid_late_gives_no_homes() {
    // A first copy's first row was beaten, and its second was paid. The next copy's rows so lie early.
    let scene = Scene::new();
    let rows = wages(&scene, 6);
    paid_elsewhere(&scene, &[&payment(1, "tea"), &rows[1]]);
    let second = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    let mut held = sit_on(&scene, &second, &rows, 1).await;

    let (third, _folder) = scene.restore().await;
    third.client().pay(&scene.elsewhere(3, 1)).await.unwrap();
    let third = with_indexer(&scene, &third).await;
    held.extend(sit_on(&scene, &third, &rows, 1).await);
    _ = second.finish().await;
    assert_no_repeat_is_possible(&scene, &held, "among three copies");
}

#[tokio::test]
async fn a_first_row_that_was_signed_before_it_could_be_seen_to_be_late_gives_no_homes() {
    let scene = Scene::new();
    let rows = wages(&scene, 6);
    let old = scene.open(&[Honest]).await;
    let coffees = [payment(2, "coffee"), payment(2, "more coffee")];
    old.sign(&coffees).await.unwrap();
    old.in_order().sign(&rows).await.unwrap();

    paid_elsewhere(&scene, &[&payment(1, "tea"), &rows[1]]);
    let (copy, _folder) = scene.restore().await;
    let copy = with_indexer(&scene, &copy).await;
    let mut held = sit_on(&scene, &copy, &rows, 1).await;
    copy.client().pay(&scene.elsewhere(3, 1)).await.unwrap();

    // The old folder learns of those four slots, and a gateway sits on what it sends next.
    old.review(&[order()]).await.unwrap();
    held.extend(sit_on(&scene, &old, &rows, 0).await);
    _ = copy.finish().await;
    assert_no_repeat_is_possible(&scene, &held, "behind pending payments");
}

#[tokio::test]
async fn a_first_row_with_no_key_gives_no_homes() {
    let scene = Scene::new();
    let mut rows = wages(&scene, 6);
    rows[0].key = None;
    rows[0].reference = Default::default();
    rows[0].amount = 1;
    let mut held = sit_on(&scene, &scene.open(&[Honest]).await, &rows, 1).await;

    let (copy, _folder) = scene.restore().await;
    let copy = with_indexer(&scene, &copy).await;
    held.extend(sit_on(&scene, &copy, &rows, 1).await);
    assert_no_repeat_is_possible(&scene, &held, "after a row with no key");

    copy.finish().await.unwrap();
    assert!((rows[1..].iter()).all(|row| times_paid(&scene, row.amount) == 1));
}

#[tokio::test]
async fn an_upgraded_outbox_sends_no_row_before_its_home() {
    let scene = Scene::new();
    let rows = wages(&scene, 6);
    let old = scene.open(&[Honest]).await;
    old.sign(&[payment(2, "coffee")]).await.unwrap();
    old.in_order().sign(&rows).await.unwrap();
    downgrade(&scene);

    let (copy, _folder) = scene.restore().await;
    for tea in ["tea", "more tea"] {
        copy.pay(payment(1, tea)).await.unwrap();
    }
    let held = sit_on(&scene, &copy, &rows, 1).await;
    let old = scene.open(&[Honest]).await;
    let finished = old.finish().await;
    assert_no_repeat_is_possible(&scene, &held, "in the upgraded folder");
    assert_eq!(finished.unwrap_err().code(), "pending");

    copy.finish().await.unwrap();
    old.finish().await.unwrap();
    assert!(rows.iter().all(|row| times_paid(&scene, row.amount) == 1));
}

/// Gives the scene's outbox the format of the first release.
fn downgrade(scene: &Scene) {
    let outbox = format!("outbox-{}.sqlite", scene.fake.network.id());
    let outbox = rusqlite::Connection::open(scene.folder.path().join(outbox)).unwrap();
    let downgrade = "DROP TABLE runs; DROP TABLE unlisted; DROP TABLE doubts; DROP INDEX winners;
                     ALTER TABLE sent DROP winner_key; ALTER TABLE account DROP owner; PRAGMA user_version = 3";
    outbox.execute_batch(downgrade).unwrap();
}

/// What another copy signs for `rows`, from the slot 0 on.
fn transfers_of(scene: &Scene, rows: &[&Payment]) -> Vec<Transfer> {
    let transfer = |(row, sequence): (&&Payment, u64)| Transfer {
        recipient: row.recipient,
        reference: row.reference,
        ..scene.elsewhere(sequence, row.amount).transfer
    };
    rows.iter().zip(0..).map(transfer).collect()
}

fn paid_elsewhere(scene: &Scene, rows: &[&Payment]) {
    let transfers = transfers_of(scene, rows).into_iter();
    (scene.fake.ledger().settled).extend(transfers.map(|it| (it.slot(), it)));
}

#[tokio::test]
async fn a_row_that_was_paid_late_hides_none_that_was_paid_before_it() {
    // The first row was beaten, and paid after the second, which has a reference of its own.
    let scene = Scene::new();
    let rows = [wages(&scene, 1).remove(0), order()];
    paid_elsewhere(&scene, &[&rows[1], &rows[0]]);
    let wallet = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    for _ in 0..2 {
        let asked = wallet.in_order().pay_all(&rows, drop).await;
        assert_eq!(times_paid(&scene, 100), 1);
        assert_eq!(asked.unwrap_err().code(), "unsure");
    }

    // This folder pays the first row late, from a shorter file.
    let scene = Scene::new();
    let rows = wages(&scene, 3);
    paid_elsewhere(&scene, &[&rows[1]]);
    let wallet = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    for rows in [&rows[..1], &rows] {
        wallet.in_order().pay_all(rows, drop).await.unwrap();
    }
    assert!(rows.iter().all(|row| times_paid(&scene, row.amount) == 1));
}

#[tokio::test]
async fn a_word_about_the_past_does_not_have_a_paid_row_called_unpaid() {
    for is_list in [false, true] {
        let scene = Scene::new();
        let rows = wages(&scene, 1);
        // Just as the row is sent, another copy takes its slot, and pays it in the next.
        let rivals = transfers_of(&scene, &[&payment(1, "tea"), &rows[0]]);
        scene.fake.ledger().rivals = rivals;
        let wallet = with_indexer(&scene, &scene.open(&[Honest]).await).await;
        let wallet = wallet.not_paid_before();
        let paid = if is_list {
            wallet.pay_all(&rows, drop).await.unwrap()[0]
                .signed
                .transfer
        } else {
            *wallet.pay(rows[0].clone()).await.unwrap().transfer()
        };
        assert_eq!((paid.sequence, times_paid(&scene, 101)), (1, 1));
    }
}

#[tokio::test]
async fn an_outbox_of_the_first_release_pays_its_pending_rows_once() {
    for is_paid_elsewhere in [false, true] {
        let scene = Scene::new();
        let rows = wages(&scene, 6);
        let wallet = scene.open(&[Honest]).await.in_order();
        wallet.sign(&rows).await.unwrap();
        downgrade(&scene);

        if is_paid_elsewhere {
            paid_elsewhere(&scene, &[&rows[5]]);
        }
        let finished = scene.open(&[Honest]).await.finish().await;
        assert_eq!(finished.is_err(), is_paid_elsewhere);
        assert!(
            rows[1..]
                .iter()
                .all(|row| times_paid(&scene, row.amount) == 1)
        );
    }
}

#[tokio::test]
async fn a_finish_that_reaches_nobody_says_whether_anything_is_pending() {
    let scene = Scene::new();
    let silent = scene.open(&[Silent]).await;
    let late = silent.since(tokio::time::Instant::now() - silent.client().timeout(), 1);
    assert_eq!(late.finish().await.unwrap_err().code(), "unanswered");
    scene.open(&[Honest]).await.sign(&[order()]).await.unwrap();
    assert_eq!(late.finish().await.unwrap_err().code(), "pending");
}

#[tokio::test]
async fn the_word_for_one_held_row_releases_no_other() {
    let scene = Scene::new();
    let old = scene.open(&[Honest]).await;
    let other = Payment {
        amount: 200,
        key: Some("other".into()),
        ..order()
    };
    let rows = [payment(1, "coffee"), payment(2, "tea"), order(), other];
    old.sign(&rows).await.unwrap();
    let (copy, _folder) = scene.restore().await;
    pay_unmarked(&copy, &rows[2..]).await;

    let held = old.finish().await.unwrap_err().to_string();
    assert!(held.contains("sequence 2 is held back"), "{held}");
    let held = old.not_paid_before().finish().await;
    assert_eq!((times_paid(&scene, 100), times_paid(&scene, 200)), (2, 1));
    assert!(
        held.unwrap_err()
            .to_string()
            .contains("sequence 3 is held back")
    );
    old.not_paid_before().finish().await.unwrap();
    assert_eq!(times_paid(&scene, 200), 2);
}

#[tokio::test]
async fn a_row_that_may_be_a_repeat_waits_for_the_users_word() {
    // What beat the coffee looks like the order, or nobody shows it.
    for is_pruned in [false, true] {
        let scene = Scene::new();
        let manner = if is_pruned {
            Refuses(lantern_protocol::api::Code::ReceiptExpired)
        } else {
            Honest
        };
        let old = scene.open(&[manner]).await;
        old.sign(&[payment(1, "coffee"), order()]).await.unwrap();
        pay_unmarked(&scene.restore().await.0, &[order()]).await;
        scene.fake.ledger().pruned = is_pruned;
        _ = old.finish().await;

        let old = scene.open(&[Honest]).await;
        // The word for one payment is not the word for another.
        let tea = old.not_paid_before().pay(payment(2, "tea")).await;
        for held in [old.finish().await.map(drop), tea.map(drop)] {
            let held = held.unwrap_err();
            assert!(
                held.code() == "pending" && held.to_string().contains("held back"),
                "{held}"
            );
        }
        assert_eq!(times_paid(&scene, 100), 1);

        old.not_paid_before().finish().await.unwrap();
        assert_eq!((times_paid(&scene, 100), times_paid(&scene, 2)), (2, 1));
    }
}

#[tokio::test]
async fn a_row_goes_unasked_if_what_took_an_earlier_slot_is_something_else() {
    let scene = Scene::new();
    let old = scene.open(&[Honest]).await;
    old.sign(&[payment(1, "coffee"), order()]).await.unwrap();
    old.client().pay(&scene.elsewhere(0, 50)).await.unwrap();
    scene.open(&[Honest]).await.finish().await.unwrap();
    assert_eq!(times_paid(&scene, 100), 1);
}

#[tokio::test]
async fn no_word_sends_a_row_whose_stamp_is_paid() {
    let scene = Scene::new();
    let old = scene.open(&[Honest]).await;
    let rent = payment(100, "rent").stamped(old.address());
    old.sign(&[payment(1, "coffee"), rent.clone()])
        .await
        .unwrap();
    scene.restore().await.0.pay(rent).await.unwrap();
    for _ in 0..2 {
        let held = old.not_paid_before().finish().await;
        assert!(matches!(held, Err(Error::Pending(_))));
    }
    assert_eq!(times_paid(&scene, 100), 1);
}

#[tokio::test]
async fn two_processes_in_one_folder_buy_no_depth_twice() {
    for waits in 0.. {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let mut paused = Box::pin(wallet.buy_depth(33, 2 * RESERVE));
        if let Some(outcome) = run_for(paused.as_mut(), waits).await {
            outcome.unwrap();
            break;
        }

        let other = scene.open(&[Honest]).await;
        other.buy_depth(17, RESERVE).await.unwrap();
        let stake = paused.await.unwrap();
        assert_eq!(stake.amount, 2 * RESERVE, "after a pause at wait {waits}");
    }
}

#[tokio::test]
async fn a_payout_that_stops_midway_does_not_say_that_nothing_was_signed() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await.in_order();
    let gift = lantern_protocol::Transfer {
        sender: crate::fake::key(9).address(),
        recipient: wallet.address(),
        ..scene.elsewhere(0, 10_000).transfer
    };
    scene.fake.ledger().settled.insert(gift.slot(), gift);
    let rows: Vec<_> = (0..=MAX_RUN)
        .map(|row| payment(1, &row.to_string()).stamped(wallet.address()))
        .collect();
    let intruder = scene.elsewhere(MAX_RUN as u64, 1).transfer;
    let intrude = |_| {
        _ = scene
            .fake
            .ledger()
            .settled
            .insert(intruder.slot(), intruder)
    };

    let midway = wallet.pay_all(&rows, intrude).await.unwrap_err();
    let text = midway.to_string();
    assert_eq!(midway.code(), "unsure");
    assert!(
        text.contains("already signed 4096") && !text.contains("Nothing new"),
        "{text}"
    );
    let again = wallet.pay_all(&rows, drop).await.unwrap_err();
    assert!(again.to_string().contains("Nothing new was signed"));
}

#[tokio::test]
async fn a_cursor_that_skipped_does_not_leave_a_wallet_unsure_for_good() {
    let scene = Scene::new();
    let (lost, _folder) = scene.restore().await;
    let rent = payment(100, "rent").stamped(lost.address());
    let receipt = lost.pay(rent.clone()).await.unwrap();
    lost.pay(payment(1, "tea")).await.unwrap();

    scene.fake.ledger().skipped = 1;
    let client = lost
        .client()
        .clone()
        .with_indexers(&[scene.fake.indexer().await]);
    let restored = Wallet::open(scene.folder.path(), client.unwrap()).unwrap();
    assert_eq!(*restored.pay(rent).await.unwrap(), *receipt);
}

#[tokio::test]
async fn wherever_a_restored_wallet_dies_transfers_that_are_shown_once_do_not_wedge_it() {
    for waits in 0.. {
        let scene = Scene::new();
        scene.fake.ledger().locks = vec![scene.elsewhere(0, 30), scene.elsewhere(1, 30)];
        let wallet = scene.open(&[Honest]).await.not_paid_before();
        let has_ended = {
            let dying = wallet.pay(order());
            run_for(std::pin::pin!(dying), waits).await.is_some()
        };

        scene.fake.ledger().locks.clear();
        let wallet = scene.open(&[Honest]).await.not_paid_before();
        let paid = wallet.pay(order()).await;
        assert!(paid.is_ok(), "{paid:?}, after a death at wait {waits}");
        assert_eq!(times_paid(&scene, 100), 1);
        if has_ended {
            assert_eq!(times_paid(&scene, 30), 2);
            break;
        }
    }
}

/// Bug Z3404. Each copy signs before either sends.
#[tokio::test]
async fn two_copies_do_not_take_one_receipt_for_two_payments() {
    for keys in [[None, None], [Some("tea"), Some("cake")]] {
        let scene = Scene::new();
        let (one, (other, _folder)) = (scene.open(&[Honest]).await, scene.restore().await);
        for (wallet, key) in [&one, &other].into_iter().zip(keys) {
            let plain = Payment {
                key: key.map(Into::into),
                ..payment(300, "")
            };
            wallet.sign(&[plain]).await.unwrap();
        }
        let mut fates = Vec::new();
        for wallet in [&one, &other] {
            wallet.finish().await.unwrap();
            fates.push(wallet.sent(1).await.unwrap()[0].fate);
        }
        assert_eq!(fates, [Fate::Confirmed, Fate::Beaten]);
    }
}

/// A wallet for a deposit link, and a deposit of `amount`.
fn deposit(wallet: &Wallet, amount: u64) -> (Wallet, Payment) {
    let Payment {
        recipient,
        reference,
        ..
    } = order();
    let link = PaymentLink {
        recipient,
        reference: Some(reference),
        ..PaymentLink::default()
    };
    let deposit = Payment {
        amount,
        key: None,
        ..order()
    };
    (wallet.for_link(&link), deposit)
}

/// Bug Z3404.
#[tokio::test]
async fn wherever_a_deposit_is_paused_each_copy_that_is_told_paid_has_a_transfer_of_its_own() {
    for waits in 0.. {
        let scene = Scene::new();
        let (wallet, asked) = deposit(&scene.open(&[Honest]).await, 300);
        let mut paused = Box::pin(wallet.pay(asked.clone()));
        if let Some(outcome) = run_for(paused.as_mut(), waits).await {
            outcome.unwrap();
            break;
        }
        let (copy, _folder) = scene.restore().await;
        let outcomes = [deposit(&copy, 300).0.pay(asked).await, paused.await];
        assert_eq!(
            outcomes.iter().flatten().count(),
            times_paid(&scene, 300),
            "after a pause at wait {waits}: {outcomes:?}"
        );
    }
}

/// Bug Z7624. `lantern pay --reference` stores an order's key.
#[tokio::test]
async fn a_deposit_link_is_paid_though_its_reference_and_amount_were_paid_before() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let (depositor, asked) = deposit(&wallet, 300);
    let key = lantern_wallet_rules::order_key((asked.recipient, 300, asked.reference));
    let plain = Payment {
        key,
        ..asked.clone()
    };
    let first = wallet.pay(plain).await.unwrap();
    let second = depositor.pay(asked).await.unwrap();
    assert_ne!(first.transfer().slot(), second.transfer().slot());
}

#[tokio::test]
async fn deposits_beside_other_payments_take_one_marker_each_and_can_spend_everything() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let (depositor, asked) = deposit(&wallet, 100);
    let deposits = try_join_all((0..3).map(|_| depositor.pay(asked.clone())));
    let others = try_join_all(["a", "b", "c"].map(|key| wallet.pay(payment(20, key))));
    tokio::try_join!(deposits, others).unwrap();

    let rest = FUNDS - 360 - RESERVE;
    let refused = depositor.pay(deposit(&wallet, rest + 1).1).await;
    assert!(matches!(refused, Err(Error::InsufficientFunds { .. })));
    depositor.pay(deposit(&wallet, rest).1).await.unwrap();
    assert_eq!([1, 100].map(|it| times_paid(&scene, it)), [4, 3]);
}

/// Bug Z3003.
#[tokio::test]
async fn an_interrupted_payment_whose_receipt_is_pruned_holds_back_no_other() {
    let scene = Scene::new();
    let plain = |amount| Payment {
        key: None,
        ..payment(amount, "")
    };
    let wallet = scene.open(&[Honest]).await;
    let lost = wallet.sign(&[plain(100)]).await.unwrap()[0].transfer;
    scene.fake.ledger().settled.insert(lost.slot(), lost);
    scene.fake.ledger().pruned = true;
    scene.fake.ledger().forgets_votes = true;

    let receipt = scene.open(&[Honest]).await.pay(plain(200)).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 1);
}
