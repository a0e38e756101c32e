use crate::{
    fake::{Contests, FUNDS, Fake, Manner, Manner::*, RESERVE, key, unopened},
    thawing::left_behind,
};
use futures_util::future::join_all;
use lantern_client::{Error, Fate, KeyFile, Payment, Phrase, Thaw, Wallet};
use lantern_protocol::{SignedTransfer, Transfer, api::Code};
use std::{collections::BTreeMap, future::poll_fn, pin::Pin, task::Poll, time::Duration};
use tempfile::TempDir;

pub struct Scene {
    pub fake: Fake,
    phrase: Phrase,
    pub folder: TempDir,
}

impl Scene {
    pub fn new() -> Self {
        let mut fake = Fake::new();
        let phrase = Phrase::generate();
        let folder = tempfile::tempdir().unwrap();
        KeyFile::create(folder.path(), &phrase, 0, None).unwrap();
        fake.sender = phrase.key(0).unwrap().address();
        Self {
            fake,
            phrase,
            folder,
        }
    }

    /// Opens the folder afresh, as another process would.
    pub async fn open(&self, manners: &[Manner]) -> Wallet {
        Wallet::open(self.folder.path(), self.fake.client(manners).await).unwrap()
    }

    /// The same key in a new folder, which lasts as long as the `TempDir`.
    pub async fn restore(&self) -> (Wallet, TempDir) {
        let folder = tempfile::tempdir().unwrap();
        KeyFile::create(folder.path(), &self.phrase, 0, None).unwrap();
        let client = self.fake.client(&[Honest]).await;
        (Wallet::open(folder.path(), client).unwrap(), folder)
    }

    /// A transfer that the same key signs somewhere else.
    pub fn elsewhere(&self, sequence: u64, amount: u64) -> SignedTransfer {
        let own = self.phrase.key(0).unwrap();
        let recipient = key(9).address();
        let transfer = Transfer {
            sender: own.address(),
            sequence,
            recipient,
            amount,
            reference: Default::default(),
        };
        self.sign(transfer)
    }

    pub fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.fake.network, &self.phrase.key(0).unwrap())
    }

    pub fn assert_never_signed_twice(&self) {
        let ledger = self.fake.ledger();
        let mut slots = BTreeMap::new();
        for transfer in ledger
            .seen
            .iter()
            .chain(ledger.locks.iter().map(|lock| &lock.transfer))
        {
            assert_eq!(
                *slots.entry(transfer.slot()).or_insert(transfer),
                transfer,
                "a slot was signed twice"
            );
        }
    }
}

pub fn payment(amount: u64, key_name: &str) -> Payment {
    Payment {
        recipient: key(8).address(),
        amount,
        key: Some(key_name.into()),
        ..Payment::default()
    }
}

#[tokio::test]
async fn a_refused_transfer_keeps_its_slot_and_goes_with_the_next_payment() {
    let scene = Scene::new();
    let refused = scene
        .open(&[Refuses(Code::Invalid)])
        .await
        .pay(payment(100, "a"))
        .await;
    assert!(matches!(refused, Err(Error::Pending(_))));

    let wallet = scene.open(&[Honest]).await;
    assert_eq!(
        wallet
            .pay(payment(200, "b"))
            .await
            .unwrap()
            .transfer()
            .sequence,
        1
    );
    assert_eq!(
        wallet
            .pay(payment(100, "a"))
            .await
            .unwrap()
            .transfer()
            .sequence,
        0
    );
    assert!(matches!(
        wallet.pay(payment(101, "a")).await,
        Err(Error::KeyReused(_))
    ));
    assert_eq!(scene.fake.ledger().settled.len(), 2);
    scene.assert_never_signed_twice();
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_wallets_neither_share_a_slot_nor_overdraw_nor_pay_a_key_twice() {
    let scene = Scene::new();
    let wallets = [
        scene.open(&[Honest]).await,
        scene.open(&[Honest]).await,
        scene.open(&[Honest]).await,
    ];
    let tasks = (0..60).map(|task| {
        let wallet = wallets[task % 3].clone();
        tokio::spawn(async move { wallet.pay(payment(100, &(task / 3).to_string())).await })
    });
    let mut paid = 0;
    for outcome in join_all(tasks).await {
        match outcome.unwrap() {
            Ok(_) => paid += 1,
            Err(error) => assert!(matches!(error, Error::InsufficientFunds { .. }), "{error}"),
        }
    }

    assert_eq!(
        scene.fake.ledger().settled.len() as u64,
        (FUNDS - RESERVE) / 100
    );
    assert_eq!(
        paid,
        3 * scene.fake.ledger().settled.len(),
        "each caller of a paid key has its receipt"
    );
    scene.assert_never_signed_twice();
}

#[tokio::test]
async fn nothing_is_signed_that_could_not_settle() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    assert!(matches!(
        wallet.pay(payment(0, "a")).await,
        Err(Error::Invalid(_))
    ));
    let one_too_many = wallet.pay(payment(FUNDS - RESERVE + 1, "a")).await;
    assert!(matches!(one_too_many, Err(Error::InsufficientFunds { .. })));

    let together = wallet
        .pay_all(&[payment(500, "a"), payment(500, "b")], |_| {})
        .await;
    assert!(matches!(together, Err(Error::InsufficientFunds { .. })));
    let dust = wallet
        .pay(Payment {
            recipient: unopened(),
            ..payment(RESERVE - 1, "a")
        })
        .await;
    assert!(matches!(dust, Err(Error::RecipientUnopened { .. })));

    let anothers_stake = key(8).address().stake_address();
    let burnt = wallet
        .pay_all(
            &[
                payment(1, "a"),
                Payment {
                    recipient: anothers_stake,
                    ..payment(50, "b")
                },
            ],
            |_| {},
        )
        .await;
    assert!(matches!(burnt, Err(Error::Unspendable(_))));
    assert!(wallet.sent(1).await.unwrap().is_empty());
    wallet.pay(payment(FUNDS - RESERVE, "a")).await.unwrap();
}

#[tokio::test]
async fn a_restored_wallet_finishes_what_any_gateway_shows_before_it_signs() {
    let scene = Scene::new();
    let settled = scene.elsewhere(0, 300).transfer;
    scene.fake.ledger().settled.insert(settled.slot(), settled);
    scene.fake.ledger().locks = vec![scene.elsewhere(1, 300), scene.elsewhere(2, 300)];

    // The first gateway hides the locks. The hedge is long, so that the second has time to show them.
    let client = scene.fake.client(&[Refuses(Code::Pending), Honest]).await;
    let client = client
        .with_hedge(Duration::from_secs(5))
        .with_copy_after(Duration::from_secs(5));
    let wallet = Wallet::open(scene.folder.path(), client).unwrap();
    let wallet = wallet.not_paid_before();
    assert!(matches!(
        wallet.pay(payment(91, "a")).await,
        Err(Error::InsufficientFunds { .. })
    ));
    assert_eq!(scene.fake.ledger().settled.len(), 3);
    assert_eq!(
        wallet
            .pay(payment(90, "a"))
            .await
            .unwrap()
            .transfer()
            .sequence,
        3
    );
    scene.assert_never_signed_twice();
}

#[tokio::test]
async fn a_beaten_transfer_is_reported_and_frees_its_funds() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    wallet.sign(&[payment(900, "a")]).await.unwrap();
    wallet.client().pay(&scene.elsewhere(0, 50)).await.unwrap();
    assert!(matches!(
        wallet.pay(payment(900, "a")).await,
        Err(Error::Beaten(_))
    ));
    assert_eq!(wallet.find("a").await.unwrap().unwrap().fate, Fate::Beaten);
    assert_eq!(
        wallet
            .pay(payment(900, "b"))
            .await
            .unwrap()
            .transfer()
            .sequence,
        1
    );
}

#[tokio::test]
async fn an_expired_receipt_is_believed_only_with_a_read_that_shows_the_slot_settled() {
    let scene = Scene::new();
    let wallet = scene.open(&[Refuses(Code::ReceiptExpired)]).await;
    assert!(matches!(
        wallet.pay(payment(100, "a")).await,
        Err(Error::Pending(_))
    ));

    let transfer = wallet.find("a").await.unwrap().unwrap().signed.transfer;
    scene
        .fake
        .ledger()
        .settled
        .insert(transfer.slot(), transfer);
    scene.fake.ledger().pruned = true;
    assert!(matches!(
        wallet.pay(payment(100, "a")).await,
        Err(Error::ReceiptExpired)
    ));
    assert!(wallet.pending(1).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_liar_cannot_keep_a_wallet_waiting_for_a_receipt_that_has_expired() {
    for lie in [Code::Invalid, Code::Conflict] {
        let scene = Scene::new();
        let transfer = scene
            .open(&[Honest])
            .await
            .sign(&[payment(100, "a")])
            .await
            .unwrap()[0]
            .transfer;
        scene
            .fake
            .ledger()
            .settled
            .insert(transfer.slot(), transfer);
        scene.fake.ledger().pruned = true;

        // The liar speaks last.
        let client = scene
            .fake
            .client(&[Refuses(Code::ReceiptExpired), Refuses(lie)])
            .await;
        let client = client
            .with_hedge(Duration::from_secs(60))
            .with_copy_after(Duration::from_secs(60));
        assert_eq!(
            Wallet::open(scene.folder.path(), client)
                .unwrap()
                .finish()
                .await
                .unwrap(),
            1
        );
    }
}

#[tokio::test]
async fn depth_is_bought_in_whole_reserves_within_the_limit_and_a_pending_purchase_counts() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let refused = wallet.buy_depth(33, 2 * RESERVE - 1).await;
    assert!(matches!(refused, Err(Error::DepthCostsMore { .. })));
    assert!(wallet.sent(1).await.unwrap().is_empty());

    let pending = scene
        .open(&[Refuses(Code::Invalid)])
        .await
        .buy_depth(17, RESERVE)
        .await;
    assert!(matches!(pending, Err(Error::Pending(_))));
    for _ in 0..2 {
        let stake = wallet.buy_depth(33, 2 * RESERVE).await.unwrap();
        assert_eq!((stake.amount, stake.depth), (2 * RESERVE, 48));
    }
}

#[tokio::test]
async fn a_restored_wallet_signs_no_named_payment_without_the_callers_word() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    wallet.client().pay(&scene.elsewhere(0, 50)).await.unwrap();

    let rent = [payment(100, "rent")];
    let refusals = [
        wallet.pay(rent[0].clone()).await.map(drop),
        wallet.pay_all(&rent, drop).await.map(drop),
        wallet.sign(&rent).await.map(drop),
    ];
    for refusal in refusals {
        assert!(matches!(refusal, Err(Error::UnknownTransfers(1))));
    }
    assert!(wallet.sent(1).await.unwrap().is_empty());

    let receipt = wallet.not_paid_before().pay(rent[0].clone()).await.unwrap();
    assert_eq!(*wallet.pay(rent[0].clone()).await.unwrap(), *receipt);
    wallet.buy_depth(17, RESERVE).await.unwrap();
}

#[tokio::test]
async fn a_slot_that_settled_with_no_receipt_may_hold_any_payment() {
    let scene = Scene::new();
    let wallet = scene.open(&[Refuses(Code::ReceiptExpired)]).await;
    wallet.sign(&[payment(1, "coffee")]).await.unwrap();
    let rent = payment(100, "rent").stamped(wallet.address());
    let paid = Transfer {
        recipient: rent.recipient,
        reference: rent.reference,
        ..scene.elsewhere(0, 100).transfer
    };
    scene.fake.ledger().settled.insert(paid.slot(), paid);

    scene.fake.ledger().pruned = true;
    let refused = wallet.pay(rent.clone()).await;
    assert!(matches!(refused, Err(Error::UnknownTransfers(1))));
    scene.fake.ledger().pruned = false;
    assert_eq!(*wallet.pay(rent).await.unwrap().transfer(), paid);
}

/// Runs `work` until it has had to wait `waits` times. Returns its result, if it ends sooner.
pub async fn run_for<F: Future>(mut work: Pin<&mut F>, mut waits: usize) -> Option<F::Output> {
    poll_fn(|context| match work.as_mut().poll(context) {
        Poll::Ready(result) => Poll::Ready(Some(result)),
        Poll::Pending if waits == 0 => Poll::Ready(None),
        Poll::Pending => {
            waits -= 1;
            Poll::Pending
        }
    })
    .await
}

#[tokio::test]
async fn wherever_a_payment_is_paused_it_does_not_repeat_what_another_copy_pays_meanwhile() {
    for waits in 0.. {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let rent = payment(100, "rent").stamped(wallet.address());
        let mut paused = Box::pin(wallet.pay(rent.clone()));
        if let Some(outcome) = run_for(paused.as_mut(), waits).await {
            outcome.unwrap();
            break;
        }

        let (copy, _folder) = scene.restore().await;
        _ = copy.pay(rent).await;
        // Another process in the first folder moves its tally past that payment.
        scene.open(&[Honest]).await.finish().await.unwrap();
        _ = paused.await;
        let paid = scene.fake.ledger().settled.len();
        assert_eq!(paid, 1, "after a pause at wait {waits}");
    }
}

#[tokio::test]
async fn wherever_a_purchase_of_depth_is_paused_it_does_not_repeat_another_copys() {
    for waits in 0.. {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let mut paused = Box::pin(wallet.buy_depth(17, RESERVE));
        if let Some(outcome) = run_for(paused.as_mut(), waits).await {
            outcome.unwrap();
            break;
        }

        let (copy, _folder) = scene.restore().await;
        copy.buy_depth(17, RESERVE).await.unwrap();
        scene.open(&[Honest]).await.finish().await.unwrap();
        _ = paused.await;
        let paid = scene.fake.ledger().settled.len();
        assert_eq!(paid, 1, "after a pause at wait {waits}");
    }
}

#[tokio::test]
async fn a_run_that_settled_long_ago_does_not_stay_pending() {
    for (pruned, fate) in [(false, Fate::Confirmed), (true, Fate::Settled)] {
        let scene = Scene::new();
        let wallet = scene.open(&[Holds { heartbeats: true }]).await;
        for signed in wallet
            .sign(&[payment(1, "a"), payment(2, "b")])
            .await
            .unwrap()
        {
            let transfer = signed.transfer;
            scene
                .fake
                .ledger()
                .settled
                .insert(transfer.slot(), transfer);
        }
        scene.fake.ledger().pruned = pruned;

        // A loaded machine may need longer for the read.
        let mut is_finished = false;
        for seconds in [3, 30] {
            let client = wallet
                .client()
                .clone()
                .with_timeout(Duration::from_secs(seconds));
            let wallet = Wallet::open(scene.folder.path(), client).unwrap();
            is_finished = is_finished || wallet.finish().await.is_ok();
        }
        let sent = wallet.sent(2).await.unwrap();
        assert!(
            is_finished && sent.iter().all(|sent| sent.fate == fate),
            "{sent:?}"
        );
    }
}

/// A folder with two pending rows, both of which have settled.
async fn settled_unseen() -> Scene {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let payments = [payment(1, "a"), payment(2, "b")];
    for SignedTransfer { transfer, .. } in wallet.sign(&payments).await.unwrap() {
        let mut ledger = scene.fake.ledger();
        ledger.settled.insert(transfer.slot(), transfer);
    }
    scene
}

/// The fates of those rows after a `finish` through these gateways.
async fn finish_within(scene: &Scene, manners: &[Manner], seconds: u64) -> Vec<Fate> {
    let client = scene.fake.client(manners).await;
    let client = client.with_timeout(Duration::from_secs(seconds));
    let wallet = Wallet::open(scene.folder.path(), client).unwrap();
    _ = wallet.finish().await;
    let sent = wallet.sent(2).await.unwrap();
    sent.iter().map(|sent| sent.fate).collect()
}

#[tokio::test]
async fn a_timeout_does_not_show_that_a_receipt_is_gone() {
    let scene = settled_unseen().await;
    scene.fake.ledger().receipts_hang = true;
    let fates = finish_within(&scene, &[Holds { heartbeats: true }], 3).await;
    assert_eq!(fates, [Fate::Pending; 2]);
    let fates = finish_within(&scene, &[Honest], 60).await;
    assert_eq!(fates, [Fate::Confirmed; 2]);
}

#[tokio::test]
async fn a_silent_gateway_does_not_keep_a_pruned_run_pending() {
    let scene = settled_unseen().await;
    scene.fake.ledger().pruned = true;
    // A loaded machine may need longer.
    for seconds in [3, 10, 60] {
        let manners = [Holds { heartbeats: true }, Silent];
        if finish_within(&scene, &manners, seconds).await == [Fate::Settled; 2] {
            return;
        }
    }
    panic!("it is still pending");
}

#[tokio::test]
async fn finishing_asks_again_for_receipts_that_nobody_showed() {
    let scene = settled_unseen().await;
    for (pruned, fate) in [(true, Fate::Settled), (false, Fate::Confirmed)] {
        scene.fake.ledger().pruned = pruned;
        let fates = finish_within(&scene, &[Refuses(Code::ReceiptExpired)], 60).await;
        assert_eq!(fates, [fate; 2]);
    }
}

#[tokio::test]
async fn a_liar_that_denies_a_receipt_cannot_hide_that_a_row_was_beaten() {
    let scene = settled_unseen().await;
    (scene.fake.ledger().settled.values_mut()).for_each(|rival| rival.amount += 7);
    let fates = finish_within(&scene, &[Manner::Denies], 3).await;
    assert!(!fates.contains(&Fate::Confirmed));
    let fates = finish_within(&scene, &[Manner::Denies, Manner::Dawdles(1)], 15).await;
    assert_eq!(fates, [Fate::Beaten; 2]);
}

#[tokio::test]
async fn a_new_key_does_not_inherit_the_outbox_of_another() {
    // One outbox has a row, one only a tally, and one is from before outboxes named their owners.
    for (has_row, is_old) in [(true, false), (false, false), (true, true)] {
        let scene = Scene::new();
        let folder = scene.folder.path();
        let wallet = scene.open(&[Honest]).await;
        if has_row {
            wallet.pay(payment(50, "a")).await.unwrap();
        } else {
            wallet.client().pay(&scene.elsewhere(0, 50)).await.unwrap();
            wallet.finish().await.unwrap();
        }
        if is_old {
            let outbox = folder.join(format!("outbox-{}.sqlite", scene.fake.network.id()));
            let downgrade = "DROP INDEX winners; ALTER TABLE sent DROP winner_key;
                             ALTER TABLE account DROP owner; PRAGMA user_version = 3";
            let outbox = rusqlite::Connection::open(outbox).unwrap();
            outbox.execute_batch(downgrade).unwrap();
        }

        let replace_key = |phrase: &Phrase| {
            std::fs::remove_file(folder.join("key.json")).unwrap();
            KeyFile::create(folder, phrase, 0, None).unwrap();
            Wallet::open(folder, wallet.client().clone())
        };
        let other = replace_key(&Phrase::generate());
        assert!(matches!(other, Err(Error::ForeignOutbox(_, owner)) if owner == wallet.address()));

        let own = replace_key(&scene.phrase).unwrap().not_paid_before();
        assert_eq!(own.find("a").await.unwrap().is_some(), has_row);
        assert_eq!(
            own.pay(payment(50, "b")).await.unwrap().transfer().sequence,
            1
        );
    }
}

/// A restored `wallet` has not been shown the lost wallet's transfer of 100, and the two deadlock. It must go on paying,
/// and lose the use of no more than that and a reserve.
async fn assert_loses_at_most_the_hidden_transfer(scene: &Scene, wallet: &Wallet) {
    scene.fake.ledger().contests = Contests::Deadlock;
    let met = wallet.pay(payment(60, "b")).await;
    assert!(matches!(met, Err(Error::Pending(_))), "{met:?}");
    assert_eq!(left_behind(scene), 100 + RESERVE);
    let rest = FUNDS - 100 - 2 * RESERVE;
    wallet.pay(payment(rest, "c")).await.unwrap();
}

/// K4. The gateway releases what it sat on once it has the restored wallet's transfer too.
#[tokio::test]
async fn a_transfer_that_a_gateway_sits_on_costs_a_restored_wallet_no_more_than_its_amount() {
    let scene = Scene::new();
    let lost = scene.open(&[Refuses(Code::Invalid)]).await;
    let held = lost.pay(payment(100, "a")).await;
    assert!(matches!(held, Err(Error::Pending(_))));

    let (restored, _folder) = scene.restore().await;
    restored.sign(&[payment(60, "b")]).await.unwrap();
    let hidden = lost.pending(1).await.unwrap()[0].signed;
    scene.fake.ledger().locks = vec![hidden];
    assert_loses_at_most_the_hidden_transfer(&scene, &restored).await;
}

/// K4 and Z186, when the restored wallet's own payment is the larger. Only an opening that comes first keeps that free.
#[tokio::test]
async fn a_small_hidden_transfer_holds_a_larger_payment_unless_the_wallet_first_opens_a_lane() {
    let left_after = async |after_lost_device| {
        let scene = Scene::new();
        scene.fake.ledger().locks = vec![scene.elsewhere(0, 20)];
        scene.fake.ledger().contests = Contests::Deadlock;
        // Its gateway shows no lock, and refuses what it has signed.
        let blind = scene.open(&[Refuses(Code::Invalid)]).await;
        if after_lost_device {
            let asked = Thaw {
                after_lost_device,
                ..Thaw::default()
            };
            let sent = async {
                while scene.fake.ledger().seen.is_empty() {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            };
            tokio::select! {
                outcome = blind.thaw(asked) => panic!("{outcome:?}"),
                () = sent => {}
            }
        } else {
            blind.sign(&[payment(500, "b")]).await.unwrap();
        }
        let paid = scene.open(&[Honest]).await.pay(payment(500, "b")).await;
        (paid.is_ok(), left_behind(&scene))
    };
    let (unopened, (is_paid, left)) = tokio::join!(left_after(false), left_after(true));
    assert_eq!(unopened, (false, 500 + RESERVE));
    assert!(is_paid && left <= 20 + RESERVE, "{is_paid}, {left}");
}

/// K4, on a network that was founded before lanes. The account freezes, but every answer is true.
/// Z186. One gateway hides a lock, and the other takes over five hedges to show it.
#[tokio::test]
async fn a_restored_wallet_waits_for_the_only_gateway_that_shows_a_lock() {
    let scene = Scene::new();
    scene.fake.ledger().locks = vec![scene.elsewhere(0, 50)];
    scene.fake.ledger().look_takes = Duration::from_millis(1_900);
    let client = scene.fake.client(&[Forges, Honest]).await;
    let client = client.with_hedge(Duration::from_millis(200));
    let wallet = Wallet::open(scene.folder.path(), client).unwrap();
    _ = wallet.pay(payment(200, "b")).await;
    scene.assert_never_signed_twice();
}

/// A wallet of a key that has a lock, which only the second of its gateways shows, after `look_takes`.
async fn beside_a_hidden_lock(scene: &Scene, look_takes: Duration, timeout: Duration) -> Wallet {
    scene.fake.ledger().locks = vec![scene.elsewhere(0, 100)];
    scene.fake.ledger().look_takes = look_takes;
    let client = scene.fake.client(&[Forges, Honest]).await;
    let wallet = Wallet::open(scene.folder.path(), client.with_timeout(timeout));
    wallet.unwrap().not_paid_before()
}

/// The first call may run out of time, but must not sign on the word of the quicker gateway alone.
#[tokio::test]
async fn a_short_timeout_does_not_cut_that_wait_short() {
    let scene = Scene::new();
    let look_takes = Duration::from_millis(600);
    let hurried = beside_a_hidden_lock(&scene, look_takes, Duration::from_millis(1_600)).await;
    _ = hurried.pay(payment(200, "b")).await;
    scene.assert_never_signed_twice();

    let patient = scene.open(&[Honest]).await.not_paid_before();
    let receipt = patient.pay(payment(200, "b")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 1);
}

/// Z248. After a restore, the command gives the gateways a third of its time, and then pays without them.
#[tokio::test]
async fn a_silent_gateway_does_not_make_a_wallet_forget_a_lock_that_another_showed() {
    let scene = Scene::new();
    scene.fake.ledger().locks = vec![scene.elsewhere(0, 50)];
    let client = scene.fake.client(&[Honest, Silent]).await;
    let client = client.with_timeout(Duration::from_millis(1_500));
    let hurried = Wallet::open(scene.folder.path(), client).unwrap();
    // A loaded machine may need several tries.
    for _ in 0..20 {
        if hurried.sent(1).await.unwrap().is_empty() {
            assert!(hurried.finish().await.is_err());
        }
    }

    scene.fake.ledger().locks.clear();
    let wallet = scene.open(&[Honest]).await.not_paid_before();
    let receipt = wallet.pay(payment(200, "b")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 1, "it signed a rival");
}

/// Z248. The look is whole, and the time ends in the read that follows it.
#[tokio::test]
async fn a_read_that_outlasts_the_call_does_not_make_a_wallet_forget_a_lock() {
    let scene = Scene::new();
    scene.fake.ledger().locks = vec![scene.elsewhere(0, 50)];
    let client = scene.fake.client(&[Honest]).await;
    let client = client.with_timeout(Duration::from_millis(1_500));
    let hurried = Wallet::open(scene.folder.path(), client).unwrap();
    // A loaded machine may need several tries.
    for _ in 0..20 {
        if hurried.sent(1).await.unwrap().is_empty() {
            scene.fake.ledger().reads_left = Some(1);
            assert!(hurried.finish().await.is_err());
        }
    }

    scene.fake.ledger().reads_left = None;
    scene.fake.ledger().locks.clear();
    let wallet = scene.open(&[Honest]).await.not_paid_before();
    let receipt = wallet.pay(payment(200, "b")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 1, "it signed a rival");
}

/// Z248. The first read does not count slot 0 yet, and the look no longer shows it.
#[tokio::test]
async fn a_wallet_remembers_a_lock_whose_slot_follows_one_that_has_only_just_settled() {
    let scene = Scene::new();
    scene.fake.ledger().locks = vec![scene.elsewhere(1, 50)];
    scene.fake.ledger().reads_left = Some(1);
    let client = scene.fake.client(&[Honest]).await;
    let client = client.with_timeout(Duration::from_millis(1_500));
    let hurried = Wallet::open(scene.folder.path(), client).unwrap();
    assert!(hurried.finish().await.is_err());

    let first = scene.elsewhere(0, 40).transfer;
    scene.fake.ledger().settled.insert(first.slot(), first);
    scene.fake.ledger().reads_left = None;
    scene.fake.ledger().locks.clear();
    let wallet = scene.open(&[Honest]).await.not_paid_before();
    let receipt = wallet.pay(payment(200, "b")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 2, "it signed a rival");
}

/// Z186. The honest gateway is overloaded.
#[tokio::test]
async fn a_lock_that_only_a_busy_gateway_would_show_costs_a_restored_wallet_no_more_than_its_amount()
 {
    let scene = Scene::new();
    scene.fake.ledger().refuses_looks = true;
    let wallet = beside_a_hidden_lock(&scene, Duration::ZERO, Duration::from_secs(120)).await;
    assert_loses_at_most_the_hidden_transfer(&scene, &wallet).await;
}

/// Z186. A gateway that is this slow cannot be told from one that will never answer.
#[tokio::test]
async fn a_lock_that_only_a_paused_gateway_would_show_costs_a_restored_wallet_no_more_than_its_amount()
 {
    let scene = Scene::new();
    let [look_takes, timeout] = [600, 120].map(Duration::from_secs);
    let wallet = beside_a_hidden_lock(&scene, look_takes, timeout).await;
    assert_loses_at_most_the_hidden_transfer(&scene, &wallet).await;
}

#[tokio::test]
async fn a_pending_row_with_a_reference_of_its_own_does_not_repeat_another_copys_payment() {
    let scene = Scene::new();
    let order = Payment {
        reference: "5e".repeat(16).parse().unwrap(),
        ..payment(100, "order")
    };
    let old = scene.open(&[Honest]).await;
    old.sign(&[payment(1, "coffee"), order.clone()])
        .await
        .unwrap();

    let (restored, _folder) = scene.restore().await;
    crate::copies::pay_unmarked(&restored, &[order]).await;

    _ = scene.open(&[Honest]).await.finish().await;
    let paid = scene.fake.ledger().settled.len();
    assert_eq!(paid, 1, "the order was paid twice");
}

#[tokio::test]
async fn a_payment_ends_by_its_timeout() {
    let scene = Scene::new();
    let (timeout, never) = (Duration::from_secs(9), Duration::from_secs(60));
    let client = scene.fake.client(&[Silent, Honest]).await;
    let client = client.with_hedge(never).with_copy_after(never);
    let wallet = Wallet::open(scene.folder.path(), client.with_timeout(timeout)).unwrap();

    let payment = wallet.pay(payment(100, "a"));
    let ended = tokio::time::timeout(timeout * 10 / 9, payment).await;
    assert!(ended.is_ok(), "it outlasted its timeout");
}
