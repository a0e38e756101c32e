//! Two copies of a key collide, on a network that can thaw.

use crate::{
    fake::{Contests, FUNDS, Manner::*, RESERVE},
    wallet::{Scene, payment},
};
use lantern_client::{Error, Fate, OfflineWallet, Payment, Thaw, Wallet};
use lantern_protocol::{SignedTransfer, Transfer, api::Code};
use std::{collections::BTreeMap, time::Duration};

const LANE: u64 = 1 << 40;

/// An account whose next slot has a lock for `amount` from elsewhere, which will deadlock with any other.
fn beside_a_rival(amount: u64) -> Scene {
    let scene = Scene::new();
    let mut ledger = scene.fake.ledger();
    (ledger.locks, ledger.contests) = (vec![scene.elsewhere(0, amount)], Contests::Deadlock);
    drop(ledger);
    scene
}

/// Has the scene's wallet sign `ours` before anyone shows the rival, and then send it.
async fn collide(scene: &Scene, ours: Payment) -> (Wallet, Result<(), Error>) {
    let locks = std::mem::take(&mut scene.fake.ledger().locks);
    let wallet = scene.open(&[Honest]).await;
    wallet.sign(std::slice::from_ref(&ours)).await.unwrap();
    scene.fake.ledger().locks = locks;
    let outcome = wallet.pay(ours).await.map(drop);
    (wallet, outcome)
}

/// What is in the closed lanes, reserves included.
pub fn left_behind(scene: &Scene) -> u64 {
    let mut rows = scene.fake.rows(scene.fake.sender);
    rows.pop();
    rows.iter().map(|row| row.balance).sum()
}

pub fn settle(scene: &Scene, transfer: Transfer) {
    scene
        .fake
        .ledger()
        .settled
        .insert(transfer.slot(), transfer);
}

#[tokio::test]
async fn the_losing_device_finishes_the_first_transfer_and_says_that_its_own_was_not_paid() {
    let scene = Scene::new();
    let theirs = scene.elsewhere(0, 30);
    scene.fake.ledger().locks = vec![theirs];
    scene.fake.ledger().contests = Contests::FirstWins;
    let (wallet, outcome) = collide(&scene, payment(20, "a")).await;
    assert!(matches!(outcome, Err(Error::Beaten(won)) if *won.transfer() == theirs.transfer));

    let receipt = wallet.pay(payment(20, "b")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 1);
}

#[tokio::test]
async fn a_deadlock_holds_the_larger_rival_and_a_reserve_and_the_rest_can_be_spent() {
    let scene = beside_a_rival(30);
    let (wallet, outcome) = collide(&scene, payment(20, "a")).await;
    assert!(matches!(outcome, Err(Error::Pending(_))), "{outcome:?}");
    assert_eq!(left_behind(&scene), 30 + RESERVE);
    let holds = wallet.holds().await.unwrap();
    assert_eq!((holds[0].amount, holds[0].claims.len()), (30, 2));

    // The same id is not paid again, and a restored wallet carries on in the new lane.
    assert!(matches!(
        wallet.pay(payment(20, "a")).await,
        Err(Error::Pending(_))
    ));
    let (restored, _folder) = scene.restore().await;
    let rest = FUNDS - 30 - 2 * RESERVE;
    let too_much = restored.pay(payment(rest + 1, "b")).await;
    assert!(matches!(too_much, Err(Error::InsufficientFunds { .. })));
    let receipt = restored.pay(payment(rest, "b")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, LANE + 1);
}

#[tokio::test]
async fn a_held_payment_that_wins_is_reported_paid_and_the_difference_is_taken_back() {
    let scene = beside_a_rival(30);
    let (wallet, _) = collide(&scene, payment(20, "a")).await;
    let ours = wallet.held().await.unwrap()[0].signed.transfer;
    settle(&scene, ours);

    assert_eq!(
        *wallet.pay(payment(20, "a")).await.unwrap().transfer(),
        ours
    );
    assert_eq!(left_behind(&scene), RESERVE);
    assert_eq!(wallet.holds().await.unwrap(), []);
    assert_eq!(wallet.listed().await.unwrap().sent, 20 + 1 + 10);
    wallet
        .pay(payment(FUNDS - 20 - 2 * RESERVE, "b"))
        .await
        .unwrap();
}

#[tokio::test]
async fn an_id_that_is_held_for_another_device_is_paid_again_only_with_consent() {
    let scene = beside_a_rival(30);
    let rent = payment(20, "rent").stamped(scene.fake.sender);
    _ = collide(&scene, rent.clone()).await;

    let (restored, _folder) = scene.restore().await;
    assert!(matches!(
        restored.pay(rent.clone()).await,
        Err(Error::MayBeHeld(0))
    ));
    restored.not_paid_before().pay(rent).await.unwrap();
}

#[tokio::test]
async fn queued_payments_that_no_validator_locked_are_not_held_and_can_be_paid_anew() {
    let scene = beside_a_rival(30);
    let locks = std::mem::take(&mut scene.fake.ledger().locks);
    let wallet = scene.open(&[Honest]).await;
    let queue = [payment(20, "a"), payment(500, "b")];
    wallet.sign(&queue).await.unwrap();
    scene.fake.ledger().locks = locks;

    assert!(matches!(
        wallet.pay(queue[1].clone()).await,
        Err(Error::Void(1))
    ));
    assert_eq!(left_behind(&scene), 30 + RESERVE);
    let receipt = wallet.pay(queue[1].clone()).await.unwrap();
    assert_eq!(receipt.transfer().sequence, LANE + 1);
}

#[tokio::test]
async fn a_payout_that_meets_a_rival_midway_pays_each_other_row_once() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await.in_order();
    let rows: Vec<_> = (0..20)
        .map(|row| payment(20 + row, &row.to_string()).stamped(wallet.address()))
        .collect();
    wallet.sign(&rows).await.unwrap();
    scene.fake.ledger().locks = vec![scene.elsewhere(3, 11)];
    scene.fake.ledger().contests = Contests::Deadlock;

    let stopped = wallet.pay_all(&rows, |_| {}).await.unwrap_err();
    assert!(matches!(stopped.reason(), Error::Void(4)), "{stopped:?}");
    let again = wallet.pay_all(&rows, |_| {}).await;
    assert!(matches!(again, Err(Error::Pending(_))), "{again:?}");

    assert_eq!(left_behind(&scene), 23 + RESERVE);
    let settled = scene.fake.ledger().settled.clone().into_values();
    let paid: Vec<_> = settled
        .filter(|it| !it.is_opening())
        .map(|it| it.amount)
        .collect();
    assert_eq!(
        paid,
        Vec::from_iter((20..40).filter(|amount| *amount != 23))
    );
}

#[tokio::test]
async fn an_opening_after_a_lost_device_leaves_nothing_for_its_hidden_payout() {
    let scene = Scene::new();
    let lost = scene.open(&[Refuses(Code::Invalid)]).await;
    let rows: Vec<_> = (0..20).map(|row| payment(10, &row.to_string())).collect();
    let hidden = lost.sign(&rows).await.unwrap();

    let (restored, _folder) = scene.restore().await;
    let asked = Thaw {
        after_lost_device: true,
        ..Thaw::default()
    };
    assert_eq!(restored.thaw(asked).await.unwrap(), []);
    assert_eq!(left_behind(&scene), RESERVE);
    assert!(restored.client().pay(&hidden[0]).await.is_err());

    // If the device turns up, it learns that none of them was paid, even if an older release has called some settled.
    let outbox = format!("outbox-{}.sqlite", scene.fake.network.id());
    let outbox = rusqlite::Connection::open(scene.folder.path().join(outbox)).unwrap();
    (outbox.execute_batch("UPDATE sent SET fate = 'settled' WHERE sequence < 5")).unwrap();
    let found = scene.open(&[Honest]).await;
    found.finish().await.unwrap();
    let fates = found.unconfirmed().await.unwrap();
    assert!(fates.len() == 20 && fates.values().all(|fate| *fate == Fate::Void));
}

#[tokio::test]
async fn a_gateway_that_shows_an_unlocked_rival_makes_nothing_held() {
    let scene = Scene::new();
    scene.fake.ledger().shown_unlocked = [30, 900].map(|it| scene.elsewhere(0, it)).into();
    let wallet = scene.open(&[Honest]).await.not_paid_before();
    let receipt = wallet.pay(payment(20, "a")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 1);
    assert_eq!(scene.fake.rows(scene.fake.sender)[0].debited, 30 + 20);
}

#[tokio::test]
async fn a_gateway_that_refuses_a_sound_opening_only_gets_the_same_bytes_again() {
    let scene = beside_a_rival(30);
    scene.fake.ledger().locks.push(scene.elsewhere(0, 20));
    scene.fake.ledger().allowance = Some(0);
    let wallet = scene.open(&[Honest]).await;
    let openings = || {
        let seen = scene.fake.ledger().seen.clone().into_iter();
        seen.filter(Transfer::is_opening).collect::<Vec<_>>()
    };
    let thrice_sent = async {
        while openings().len() < 3 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        outcome = wallet.thaw(Thaw::default()) => panic!("{outcome:?}"),
        () = thrice_sent => {}
    }
    assert!(openings().iter().all(|it| *it == openings()[0]));

    scene.fake.ledger().allowance = None;
    wallet.thaw(Thaw::default()).await.unwrap();
    assert_eq!(left_behind(&scene), 30 + RESERVE);
}

#[tokio::test]
async fn a_third_opening_waits_for_consent() {
    let scene = beside_a_rival(30);
    let opening = |(lane, base)| scene.sign(Transfer::opening(scene.fake.sender.lane(lane), base));
    let failed = [(1, 40), (1, 41), (2, 52), (2, 53)].map(opening);
    scene.fake.ledger().locks.extend(failed);

    let wallet = scene.open(&[Honest]).await;
    let refused = wallet.pay(payment(20, "a")).await;
    assert!(matches!(refused, Err(Error::Stuck(..))), "{refused:?}");
    let again = Thaw {
        again: true,
        ..Thaw::default()
    };
    wallet.thaw(again).await.unwrap();
    let unnamed = Payment {
        key: None,
        ..payment(20, "")
    };
    let receipt = wallet.pay(unnamed).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 3 * LANE + 1);
}

/// The call is dropped once the network has seen `requests` requests, and a new process takes over.
async fn thaws_if_killed_after(requests: usize) -> bool {
    let scene = beside_a_rival(30);
    let theirs: Vec<SignedTransfer> = std::mem::take(&mut scene.fake.ledger().locks);
    let wallet = scene.open(&[Honest]).await;
    let ours = wallet.sign(&[payment(20, "a")]).await.unwrap()[0].transfer;
    scene.fake.ledger().locks = theirs;

    let work = async |wallet: Wallet| {
        if scene.fake.rows(scene.fake.sender).len() == 1 {
            assert!(matches!(
                wallet.pay(payment(20, "a")).await,
                Err(Error::Pending(_))
            ));
        }
        settle(&scene, ours);
        wallet.pay(payment(20, "a")).await.unwrap();
        wallet.pay(payment(40, "b")).await.unwrap();
    };
    let was_killed = tokio::select! {
        () = work(wallet) => false,
        () = scene.fake.after_requests(requests) => true,
    };
    work(scene.open(&[Honest]).await).await;

    let ledger = scene.fake.ledger();
    let mut slots = BTreeMap::new();
    for transfer in ledger.seen.iter().filter(|it| it.sequence > 0) {
        assert_eq!(
            *slots.entry(transfer.sequence).or_insert(transfer),
            transfer
        );
    }
    let paid: Vec<_> = ledger.settled.values().map(|it| it.amount).collect();
    assert_eq!(paid, [20, 10, 1, 40], "killed after {requests} requests");
    was_killed
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_that_is_killed_at_any_step_of_a_thaw_signs_no_slot_and_pays_no_id_twice() {
    let runs = futures_util::future::join_all((1..50).map(thaws_if_killed_after)).await;
    assert!(runs[0] && runs.contains(&false), "not every step was tried");
}

/// Bug Z1830.
#[tokio::test]
async fn an_offline_folder_skips_only_a_lane_that_has_been_tried() {
    let scene = Scene::new();
    let client = scene.fake.client(&[Honest]).await;
    let mut cold = OfflineWallet::open(scene.folder.path(), scene.fake.network.clone()).unwrap();
    for (lane, is_signed) in [(3, false), (1, true), (3, false), (2, true)] {
        let draft = client.draft_thaw(scene.fake.sender, Some(lane)).await;
        let signed = cold.sign(&draft.unwrap().unwrap(), "");
        assert_eq!(signed.is_ok(), is_signed, "{lane}: {signed:?}");
    }
}

/// Bug Z2018.
#[tokio::test]
async fn an_opening_leaves_only_the_reserve_behind_if_the_one_before_it_was_lost() {
    let scene = Scene::new();
    let client = scene.fake.client(&[Honest]).await;
    let mut cold = OfflineWallet::open(scene.folder.path(), scene.fake.network.clone()).unwrap();
    for lane in [1, 2] {
        let draft = client.draft_thaw(scene.fake.sender, Some(lane)).await;
        let opening = cold.sign(&draft.unwrap().unwrap(), "").unwrap().transfer;
        assert_eq!(opening.lane().number, lane);
        assert_eq!(opening.base(), Some(RESERVE.into()));
    }
    let too_far = client.draft_thaw(scene.fake.sender, Some(100)).await;
    assert!(matches!(too_far, Err(Error::BadDraft(_))));
}

/// Bug Z1831.
#[tokio::test]
async fn an_account_that_cannot_afford_a_lane_is_not_called_frozen() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    wallet
        .pay(payment(FUNDS - RESERVE - 1, "all"))
        .await
        .unwrap();
    let lost = Thaw {
        after_lost_device: true,
        again: false,
    };
    assert_eq!(
        wallet.thaw(lost).await.unwrap_err().code(),
        "insufficient_funds"
    );
}

/// Bugs K4 and W27. The rival is a lost device's, or a far one's, and no look shows it in time.
#[tokio::test]
#[should_panic(expected = "money is held")]
async fn a_rival_that_a_wallet_could_not_see_holds_no_money() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    wallet.sign(&[payment(100, "tea")]).await.unwrap();
    scene.fake.ledger().locks = vec![scene.elsewhere(0, 300)];
    scene.fake.ledger().contests = Contests::Deadlock;
    _ = wallet.pay(payment(100, "tea")).await;
    let holds = wallet.thaw(Thaw::default()).await.unwrap();
    assert!(holds.is_empty(), "money is held");
}

/// Bug U12. A gateway lets half of the validators lock a transfer before they see the opening that was to rule it out.
#[tokio::test]
#[should_panic(expected = "it was not ruled out")]
async fn an_opening_rules_out_a_transfer_that_races_it() {
    let scene = Scene::new();
    let client = scene.fake.client(&[Honest]).await;
    let draft = client.draft_thaw(scene.fake.sender, Some(1)).await;
    let opening = scene.sign(draft.unwrap().unwrap().transfer);
    scene.fake.ledger().locks = vec![scene.elsewhere(0, 300)];
    client.pay(&opening).await.expect("it was not ruled out");
}
