//! Payments that time out at a till, and calling them off.

use crate::{
    fake::Manner::*,
    wallet::{Scene, payment},
};
use lantern_client::{Cancellation, Error};
use lantern_protocol::api::Code;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// A wallet whose payment of 100, at a till, no gateway has passed on.
async fn timed_out(expires: Option<u64>) -> Scene {
    let scene = Scene::new();
    let wallet = scene.open(&[Refuses(Code::Invalid)]).await;
    let outcome = wallet.at_till(expires).pay(payment(100, "tea")).await;
    assert!(matches!(outcome, Err(Error::Pending(_))));
    scene.fake.ledger().seen.clear();
    scene
}

fn now() -> u64 {
    (SystemTime::now().duration_since(UNIX_EPOCH).unwrap()).as_secs()
}

fn amounts_seen(scene: &Scene) -> Vec<u64> {
    let mut seen: Vec<_> = scene
        .fake
        .ledger()
        .seen
        .iter()
        .map(|it| it.amount)
        .collect();
    seen.dedup();
    seen
}

#[tokio::test]
async fn a_payment_that_timed_out_at_a_till_is_sent_again_only_when_asked() {
    for by_finishing in [false, true] {
        let scene = timed_out(None).await;
        let wallet = scene.open(&[Honest]).await;
        let next = wallet.pay(payment(200, "rent")).await;
        assert!(matches!(next, Err(Error::Unasked(_))), "{next:?}");
        assert!(amounts_seen(&scene).is_empty());

        match by_finishing {
            true => drop(wallet.finish().await.unwrap()),
            false => drop(wallet.pay(payment(100, "tea")).await.unwrap()),
        }
        wallet.pay(payment(200, "rent")).await.unwrap();
        assert_eq!(amounts_seen(&scene), [100, 200]);
    }
}

#[tokio::test]
async fn a_payment_whose_link_has_expired_is_called_off_and_never_sent() {
    let expires = now() + 3;
    let scene = timed_out(Some(expires)).await;
    while now() < expires {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let wallet = scene.open(&[Honest]).await;
    let receipt = wallet.pay(payment(200, "rent")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 1);
    assert_eq!(amounts_seen(&scene), [1, 200]);
}

#[tokio::test]
async fn a_payment_is_cancelled_only_with_the_receipt_of_what_took_its_slot() {
    let scene = timed_out(None).await;
    let client = scene.fake.client(&[Refuses(Code::Invalid)]).await;
    let client = client.with_timeout(Duration::from_secs(3));
    let cut_off = lantern_client::Wallet::open(scene.folder.path(), client).unwrap();
    assert!(matches!(cut_off.cancel(0).await, Err(Error::Pending(_))));

    let wallet = scene.open(&[Honest]).await;
    let Cancellation::Cancelled(receipt) = wallet.cancel(0).await.unwrap() else {
        panic!("it was paid");
    };
    assert_eq!(receipt.transfer().recipient, wallet.address());
    assert_eq!(amounts_seen(&scene), [1]);

    // Its key is free again.
    let receipt = wallet.pay(payment(100, "tea")).await.unwrap();
    assert_eq!(receipt.transfer().sequence, 1);
}

#[tokio::test]
async fn a_payment_that_a_validator_has_locked_is_finished_and_gets_no_rival() {
    let scene = timed_out(None).await;
    let wallet = scene.open(&[Honest]).await;
    let signed = wallet.find("tea").await.unwrap().unwrap().signed;
    scene.fake.ledger().locks = vec![signed];
    assert!(matches!(wallet.cancel(0).await, Ok(Cancellation::Paid(_))));
    assert_eq!(amounts_seen(&scene), [100]);
}
