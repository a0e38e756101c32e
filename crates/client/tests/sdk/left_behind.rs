//! One copy of a key has left payments pending, and another copy has gone on without them.

use crate::{
    fake::{Contests, Manner::*, RESERVE},
    thawing::{left_behind, settle},
    wallet::{Scene, payment},
};
use futures_util::future::{join_all, maybe_done};
use lantern_client::{Cancellation, Error, Payment, Thaw, Wallet};
use lantern_protocol::{Reference, SignedTransfer, Transfer};
use std::{
    future::poll_fn,
    pin::pin,
    slice,
    task::Poll,
    time::{Duration, UNIX_EPOCH},
};

fn rent(scene: &Scene) -> Payment {
    payment(15, "rent").stamped(scene.fake.sender)
}

fn times_paid(scene: &Scene, payment: &Payment) -> usize {
    let settled = scene.fake.ledger().settled.clone().into_values();
    (settled.filter(|it| it.reference == payment.reference)).count()
}

#[tokio::test]
async fn a_repeat_does_not_send_into_a_closed_lane_what_another_copy_has_paid_in_the_new_one() {
    for as_list in [false, true] {
        let scene = Scene::new();
        let queue = [payment(20, "a"), rent(&scene)];
        let wallet = scene.open(&[Honest]).await;
        let first = wallet.sign(&queue).await.unwrap()[0];
        scene.fake.ledger().locks = vec![first, scene.elsewhere(0, 100)];
        scene.fake.ledger().contests = Contests::Deadlock;

        let (other, _folder) = scene.restore().await;
        let paid = other.not_paid_before().pay(rent(&scene)).await.unwrap();
        // The lighter rival wins, which leaves the closed lane enough for the rent.
        let won = first.transfer;
        scene.fake.ledger().settled.insert(won.slot(), won);

        let indexer = scene.fake.indexer().await;
        let client = wallet.client().clone().with_indexers(&[indexer]).unwrap();
        let wallet = Wallet::open(scene.folder.path(), client).unwrap();
        let repeated = match as_list {
            true => (wallet.pay_all(&queue, |_| {}).await.unwrap()[1].signed).transfer,
            false => *wallet.pay(rent(&scene)).await.unwrap().transfer(),
        };
        assert_eq!(times_paid(&scene, &rent(&scene)), 1);
        assert_eq!(repeated, *paid.transfer());
    }
}

#[tokio::test]
async fn cancelling_signs_no_rival_to_a_payment_that_another_device_has_locked() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    wallet.sign(&[rent(&scene)]).await.unwrap();
    let theirs = scene.elsewhere(0, 30);
    scene.fake.ledger().locks = vec![theirs];
    scene.fake.ledger().contests = Contests::Deadlock;

    let outcome = wallet.cancel(0).await;
    let next = lantern_wallet_rules::call_off_of(&scene.elsewhere(1, 30).transfer);
    assert_eq!(scene.fake.ledger().seen, [theirs.transfer, next]);
    assert!(
        matches!(outcome, Ok(Cancellation::Cancelled(it)) if *it.transfer() == theirs.transfer)
    );
}

#[tokio::test]
async fn a_payment_is_not_called_cancelled_if_another_copy_has_paid_its_id() {
    // The other copy pays it in the slot that ours was signed for, or in the next.
    for slot in [1, 2] {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let (other, _folder) = scene.restore().await;
        other.pay(payment(20, "a")).await.unwrap();
        let ours = if slot == 1 {
            payment(40, "b")
        } else {
            rent(&scene)
        };
        let signing = wallet.not_paid_before();
        signing.sign(slice::from_ref(&ours)).await.unwrap();
        if slot == 2 {
            other.pay(payment(30, "c")).await.unwrap();
        }
        let paid = other.pay(rent(&scene)).await.unwrap();

        let indexer = scene.fake.indexer().await;
        let client = wallet.client().clone().with_indexers(&[indexer]).unwrap();
        let wallet = Wallet::open(scene.folder.path(), client).unwrap();
        if slot == 1 {
            wallet.pay(rent(&scene)).await.unwrap();
        }
        let outcome = wallet.cancel_named("rent").await.unwrap();
        assert!(
            matches!(&outcome, Some(Cancellation::Paid(it)) if it.transfer() == paid.transfer()),
            "in the slot {slot}: {outcome:?}"
        );
    }
}

#[tokio::test]
async fn an_opening_after_a_lost_device_costs_one_reserve_though_it_has_to_be_repeated() {
    let scene = Scene::new();
    let asked = Thaw {
        after_lost_device: true,
        ..Thaw::default()
    };
    let wallet = scene.open(&[Honest]).await;
    scene.fake.ledger().allowance = Some(0);
    let sent = async {
        while scene.fake.ledger().seen.is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        outcome = wallet.thaw(asked) => panic!("{outcome:?}"),
        () = sent => {}
    }

    scene.fake.ledger().allowance = None;
    wallet.thaw(asked).await.unwrap();
    assert_eq!((wallet.lane(), left_behind(&scene)), (1, RESERVE));
}

#[tokio::test]
async fn an_id_is_not_paid_again_if_every_gateway_hides_that_it_is_held() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let held = wallet.sign(&[rent(&scene)]).await.unwrap()[0];
    scene.fake.ledger().locks = vec![held, scene.elsewhere(0, 30)];
    scene.fake.ledger().contests = Contests::Deadlock;
    wallet.thaw(Thaw::default()).await.unwrap();

    // It shows no locks, and passes all else on.
    let (_, folder) = scene.restore().await;
    let client = scene.fake.client(&[Drips]).await;
    let restored = Wallet::open(folder.path(), client).unwrap();
    scene.fake.ledger().contests = Contests::Silent;
    let again = restored.pay(rent(&scene)).await;
    assert!(matches!(again, Err(Error::MayBeHeld(_))), "{again:?}");
}

/// The wallet's folder, opened anew with an indexer.
async fn with_indexer(scene: &Scene, wallet: &Wallet) -> Wallet {
    let indexers = [scene.fake.indexer().await];
    let client = wallet.client().clone().with_indexers(&indexers).unwrap();
    Wallet::open(wallet.folder(), client).unwrap()
}

/// Another copy is asked for the rent, and thaws. Then `release` clears the way for the transfer that was `kept`.
async fn assert_rent_is_paid_once(scene: &Scene, kept: SignedTransfer, release: impl FnOnce()) {
    let (other, _folder) = scene.restore().await;
    let doubted = other.pay(rent(scene)).await;
    release();
    other.client().pay(&kept).await.unwrap();
    assert_eq!(times_paid(scene, &rent(scene)), 1, "paid in both lanes");
    assert!(matches!(doubted, Err(Error::MayBeHeld(_))), "{doubted:?}");

    // It then finds that payment, and empties the lane, so no other id is in doubt.
    let other = with_indexer(scene, &other).await;
    let found = other.pay(rent(scene)).await.unwrap();
    assert_eq!(*found.transfer(), kept.transfer);
    other.pay(payment(15, "gas")).await.unwrap();
    assert_eq!(left_behind(scene), RESERVE);
}

fn deadlock(scene: &Scene, lighter: SignedTransfer) {
    scene.fake.ledger().locks = vec![lighter, scene.elsewhere(0, 100)];
    scene.fake.ledger().contests = Contests::Deadlock;
}

#[tokio::test]
async fn an_id_that_a_gateway_kept_from_a_closed_lane_is_paid_once() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let queue = [payment(20, "a"), rent(&scene)];
    let queue = wallet.sign(&queue).await.unwrap();
    deadlock(&scene, queue[0]);
    assert_rent_is_paid_once(&scene, queue[1], || settle(&scene, queue[0].transfer)).await;
}

/// Every gateway hides it, or else its own wallet sends it late: after a read that the thaw followed, or beside one.
#[tokio::test]
async fn an_id_that_is_a_third_rival_is_paid_once() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let kept = wallet.sign(&[rent(&scene)]).await.unwrap()[0];
    deadlock(&scene, scene.elsewhere(0, 20));
    let release = || scene.fake.ledger().contests = Contests::LastWins;
    assert_rent_is_paid_once(&scene, kept, release).await;
}

#[tokio::test]
async fn an_id_behind_the_rival_of_a_refund_is_paid_once() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let queue = [payment(20, "a"), payment(11, "b"), rent(&scene)];
    let queue = wallet.sign(&queue).await.unwrap();
    deadlock(&scene, queue[0]);

    let (refunder, _folder) = scene.restore().await;
    refunder.thaw(Thaw::default()).await.unwrap();
    settle(&scene, queue[0].transfer);
    scene.fake.ledger().locks = vec![queue[1]];
    // This gateway shows that lock only when it refuses the refund.
    let client = scene.fake.client(&[Drips]).await;
    let refunder = Wallet::open(refunder.folder(), client).unwrap();
    let holds = refunder.thaw(Thaw::default()).await.unwrap();
    assert_eq!(holds[0].amount, 80);
    assert_rent_is_paid_once(&scene, queue[2], || settle(&scene, queue[1].transfer)).await;
}

#[tokio::test]
async fn beside_a_deadlock_only_an_id_that_the_lane_can_afford_needs_consent() {
    let scene = Scene::new();
    deadlock(&scene, scene.elsewhere(0, 20));
    let wallet = scene.open(&[Honest]).await;
    let unnamed = Payment {
        key: None,
        ..payment(15, "")
    };
    wallet.pay(unnamed).await.unwrap();
    wallet.pay(payment(101, "large")).await.unwrap();

    let doubted = payment(99, "small");
    let refused = wallet.pay(doubted.clone()).await;
    assert!(matches!(refused, Err(Error::MayBeHeld(0))), "{refused:?}");
    wallet.not_paid_before().pay(doubted).await.unwrap();
}

/// A version 7 UUID from a minute hence.
fn dated_ahead() -> Reference {
    let date = UNIX_EPOCH.elapsed().unwrap().as_millis() + 60_000;
    format!("{date:012x}70008000000000000000").parse().unwrap()
}

/// Bug Z490. A signature has no time, so this one stands for one from before the thaw, of an order that was dated too late.
#[tokio::test]
async fn an_order_that_its_shop_dated_ahead_is_paid_once() {
    let scene = Scene::new();
    deadlock(&scene, scene.elsewhere(0, 20));
    let wallet = scene.open(&[Honest]).await;
    wallet.thaw(Thaw::default()).await.unwrap();

    let order = Payment {
        reference: dated_ahead(),
        ..payment(15, "order")
    };
    let kept = scene.sign(Transfer {
        recipient: order.recipient,
        reference: order.reference,
        ..scene.elsewhere(0, 15).transfer
    });
    wallet.pay(order.clone()).await.ok();
    scene.fake.ledger().contests = Contests::LastWins;
    wallet.client().pay(&kept).await.unwrap();
    assert_eq!(times_paid(&scene, &order), 1, "paid in both lanes");
}

/// Bug Z493. Another copy's transfer for the row wins the contested slot, and that is what makes ours void.
#[tokio::test]
async fn a_row_that_becomes_void_between_two_runs_is_paid_once() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let queue = [payment(20, "a"), payment(11, "b"), rent(&scene)];
    let queue = wallet.sign(&queue).await.unwrap();
    let theirs = scene.sign(Transfer {
        sequence: 0,
        ..queue[2].transfer
    });
    scene.fake.ledger().locks = vec![queue[0], theirs];
    scene.fake.ledger().contests = Contests::Deadlock;
    wallet.pay(payment(101, "paid")).await.unwrap();

    let mut list = vec![payment(101, "paid"); lantern_protocol::MAX_RUN];
    list.extend([rent(&scene), payment(102, "new")]);
    let paying = wallet.pay_all(&list, |_| settle(&scene, theirs.transfer));
    let outcome = paying.await.map(drop);
    assert_eq!(times_paid(&scene, &rent(&scene)), 1, "{outcome:?}");
}

/// Bug Z560. One process stands still at each of its first waits in turn, while another makes its held row void.
#[tokio::test]
async fn a_row_that_another_process_makes_void_is_paid_once() {
    let stop_after = async |waits: usize| {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let queue = [payment(20, "a"), payment(11, "b"), rent(&scene)];
        let queue = wallet.sign(&queue).await.unwrap();
        let theirs = scene.sign(Transfer {
            sequence: 0,
            ..queue[2].transfer
        });
        scene.fake.ledger().locks = vec![queue[0], theirs];
        scene.fake.ledger().contests = Contests::Deadlock;
        wallet.thaw(Thaw::default()).await.unwrap();

        let mut paying = pin!(maybe_done(wallet.pay(rent(&scene))));
        let mut left = 0..waits;
        poll_fn(|context| match paying.as_mut().poll(context) {
            Poll::Pending if left.next().is_some() => Poll::Pending,
            _ => Poll::Ready(()),
        })
        .await;
        settle(&scene, theirs.transfer);
        scene
            .open(&[Honest])
            .await
            .thaw(Thaw::default())
            .await
            .unwrap();
        paying.await;
        assert_eq!(times_paid(&scene, &rent(&scene)), 1, "after {waits} waits");
    };
    join_all((0..4).map(stop_after)).await;
}

/// Bug Z561. Lanes 0, 1 and 3 are open. Lane 2 opens after its own read, and before that of lane 1, which it cuts.
#[tokio::test]
async fn an_opening_that_settles_between_two_reads_hides_no_hold() {
    let scene = Scene::new();
    let account = scene.fake.sender;
    let opening = |lane, base| Transfer::opening(account.lane(lane), base);
    settle(&scene, opening(1, 50));
    settle(&scene, opening(3, 300));
    scene.fake.ledger().opens_once_read = Some(opening(2, 100));

    let client = scene.fake.client(&[Honest]).await;
    let rows = client.rows(account, &Default::default()).await.unwrap();
    let ends: Vec<_> = rows.closed.iter().map(|row| row.credited).collect();
    assert_eq!(ends, [50, 100, 300]);
}

/// Bug Z460. The device may have signed it already.
#[tokio::test]
async fn a_device_that_is_shown_no_roster_does_not_repeat_a_payment_in_a_closed_lane() {
    for has_signed in [false, true] {
        let scene = Scene::new();
        let client = scene.fake.client(&[Honest]).await;
        let open = || Wallet::open(scene.folder.path(), client.clone()).unwrap();
        if has_signed {
            open().sign(&[rent(&scene)]).await.unwrap();
        }

        let opening = Transfer::opening(scene.fake.sender.lane(1), 100);
        settle(&scene, opening);
        let Payment {
            recipient,
            amount,
            reference,
            ..
        } = rent(&scene);
        let sequence = opening.sequence + 1;
        settle(
            &scene,
            Transfer {
                sequence,
                recipient,
                amount,
                reference,
                ..opening
            },
        );

        let outcome = open().pay(rent(&scene)).await;
        assert_eq!(times_paid(&scene, &rent(&scene)), 1, "{outcome:?}");
    }
}
