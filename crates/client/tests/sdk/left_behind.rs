//! One copy of a key has left payments pending, and another copy has gone on without them.

use crate::{
    fake::{Contests, Manner::*, RESERVE},
    thawing::left_behind,
    wallet::{Scene, payment},
};
use lantern_client::{Cancellation, Error, Payment, Thaw};
use std::{slice, time::Duration};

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
        let scene = Scene::thawing();
        let queue = [payment(20, "a"), rent(&scene)];
        let wallet = scene.open(&[Honest]).await;
        let first = wallet.sign(&queue).await.unwrap()[0];
        scene.fake.ledger().locks = vec![first, scene.elsewhere(0, 100)];
        scene.fake.ledger().contests = Contests::Deadlock;

        let (other, _folder) = scene.restore().await;
        let paid = other.pay(rent(&scene)).await.unwrap();
        // The lighter rival wins, which leaves the closed lane enough for the rent.
        let won = first.transfer;
        scene.fake.ledger().settled.insert(won.slot(), won);

        let indexer = scene.fake.indexer().await;
        let client = wallet.client().clone().with_indexers(&[indexer]).unwrap();
        let wallet = lantern_client::Wallet::open(scene.folder.path(), client).unwrap();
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
    let scene = Scene::thawing();
    let wallet = scene.open(&[Honest]).await;
    wallet.sign(&[rent(&scene)]).await.unwrap();
    let theirs = scene.elsewhere(0, 30);
    scene.fake.ledger().locks = vec![theirs];
    scene.fake.ledger().contests = Contests::Deadlock;

    let outcome = wallet.cancel(0).await;
    assert_eq!(scene.fake.ledger().seen, [theirs.transfer]);
    assert!(
        matches!(outcome, Ok(Cancellation::Cancelled(it)) if *it.transfer() == theirs.transfer)
    );
}

#[tokio::test]
async fn a_payment_is_not_called_cancelled_if_another_copy_has_paid_its_id() {
    // The other copy pays it in the slot that ours was signed for, or in the next.
    for slot in [1, 2] {
        let scene = Scene::thawing();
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
        let wallet = lantern_client::Wallet::open(scene.folder.path(), client).unwrap();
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
    let scene = Scene::thawing();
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
    let scene = Scene::thawing();
    let wallet = scene.open(&[Honest]).await;
    let held = wallet.sign(&[rent(&scene)]).await.unwrap()[0];
    scene.fake.ledger().locks = vec![held, scene.elsewhere(0, 30)];
    scene.fake.ledger().contests = Contests::Deadlock;
    wallet.thaw(Thaw::default()).await.unwrap();

    // It shows no locks, and passes all else on.
    let (_, folder) = scene.restore().await;
    let client = scene.fake.client(&[Drips]).await;
    let restored = lantern_client::Wallet::open(folder.path(), client).unwrap();
    scene.fake.ledger().contests = Contests::Silent;
    let again = restored.pay(rent(&scene)).await;
    assert!(matches!(again, Err(Error::MayBeHeld(_))), "{again:?}");
}

#[tokio::test]
#[should_panic(expected = "paid in both lanes")]
async fn an_id_that_a_gateway_kept_from_a_closed_lane_is_paid_once() {
    let scene = Scene::thawing();
    let wallet = scene.open(&[Honest]).await;
    let queue = wallet
        .sign(&[payment(20, "a"), rent(&scene)])
        .await
        .unwrap();
    scene.fake.ledger().locks = vec![queue[0], scene.elsewhere(0, 100)];
    scene.fake.ledger().contests = Contests::Deadlock;

    let (other, _folder) = scene.restore().await;
    _ = other.pay(rent(&scene)).await;
    let won = queue[0].transfer;
    scene.fake.ledger().settled.insert(won.slot(), won);
    other.client().pay(&queue[1]).await.unwrap();
    assert_eq!(times_paid(&scene, &rent(&scene)), 1, "paid in both lanes");
}
