//! Payments that time out at a till, and calling them off.

use crate::{
    fake::Manner::*,
    wallet::{Scene, payment},
};
use lantern_client::{Cancellation, Error};
use lantern_protocol::{Transfer, api::Code};
use std::{
    future::poll_fn,
    task::Poll,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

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

/// Bug F35.
#[tokio::test]
async fn a_payment_whose_link_has_expired_is_never_sent_and_gets_a_rival_only_with_consent() {
    let expires = now() + 3;
    let scene = timed_out(Some(expires)).await;
    while now() < expires {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let wallet = scene.open(&[Honest]).await;
    assert_eq!(
        wallet.pay(payment(200, "rent")).await.unwrap_err().code(),
        "unasked"
    );
    assert_eq!(
        wallet.pay(payment(100, "tea")).await.unwrap_err().code(),
        "pending"
    );
    assert_eq!(wallet.finish().await.unwrap_err().code(), "pending");
    assert!(amounts_seen(&scene).is_empty());

    assert!(matches!(
        wallet.cancel(0).await,
        Ok(Cancellation::Cancelled(_))
    ));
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
    let error = cut_off.cancel(0).await.unwrap_err();
    assert!(error.code() == "pending" && error.to_string().contains("may still have it paid"));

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
async fn a_payment_that_a_validator_has_locked_is_left_to_it_and_gets_no_rival() {
    let scene = timed_out(None).await;
    let wallet = scene.open(&[Honest]).await;
    let signed = wallet.find("tea").await.unwrap().unwrap().signed;
    scene.fake.ledger().locks = vec![signed];
    // It is finished only as the wallet makes its last read.
    let reads = scene.fake.ledger().queries.len();
    let finish = async {
        while scene.fake.ledger().queries.len() < reads + 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let transfer = signed.transfer;
        scene
            .fake
            .ledger()
            .settled
            .insert(transfer.slot(), transfer);
    };
    let outcome = tokio::join!(wallet.cancel(0), finish).0;
    assert!(matches!(outcome, Ok(Cancellation::Paid(_))), "{outcome:?}");
    assert!(amounts_seen(&scene).is_empty());
}

/// Bug Z3002. The gateway shows what it was once given, though no validator holds that.
#[tokio::test]
async fn a_cancelled_payment_is_not_sent_whoever_shows_it() {
    for is_lane_closed in [false, true] {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let signed = wallet.sign(&[payment(100, "tea")]).await.unwrap();
        scene.fake.ledger().shown_unlocked = signed;
        if is_lane_closed {
            let opening = Transfer::opening(wallet.address().lane(1), 110);
            scene.fake.ledger().settled.insert(opening.slot(), opening);
        }
        let outcome = wallet.cancel(0).await;
        assert!(
            matches!(outcome, Ok(Cancellation::Cancelled(_))),
            "{outcome:?}"
        );
        assert!(!amounts_seen(&scene).contains(&100));
    }
}

/// Bug F23.
#[tokio::test]
async fn a_payment_that_was_interrupted_at_a_till_is_not_sent_by_the_next() {
    let scene = Scene::new();
    let open = async |manner, seconds| {
        let client = scene
            .fake
            .client(&[manner])
            .await
            .with_timeout(Duration::from_secs(seconds));
        lantern_client::Wallet::open(scene.folder.path(), client).unwrap()
    };
    let first = open(Refuses(Code::Overloaded), 600).await.at_till(None);
    // The gateway's answer wakes this first, so the payment is dropped before it can hear that.
    let is_sent = poll_fn(|_| match scene.fake.ledger().seen.is_empty() {
        true => Poll::Pending,
        false => Poll::Ready(()),
    });
    tokio::select! {
        biased;
        () = is_sent => {}
        outcome = first.pay(payment(100, "tea")) => panic!("{outcome:?}"),
    }

    let next = open(Honest, 2).await;
    let refusal = loop {
        match next.pay(payment(200, "rent")).await.unwrap_err() {
            Error::Unanswered(_) => {}
            refusal => break refusal,
        }
    };
    assert_eq!(refusal.code(), "unasked");
    assert!(scene.fake.ledger().settled.is_empty());
    assert_eq!(open(Honest, 120).await.finish().await.unwrap(), 1);
}

#[tokio::test]
async fn payments_at_several_tills_at_once_all_go_through() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await.at_till(None);
    let paying = (20..26).map(|amount| wallet.pay(payment(amount, &amount.to_string())));
    futures_util::future::try_join_all(paying).await.unwrap();
    assert_eq!(scene.fake.ledger().settled.len(), 6);
}

/// Bug F31.
#[tokio::test]
async fn cancelling_makes_no_other_payment() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let rows = [payment(100, "a"), payment(200, "b"), payment(300, "c")];
    wallet.sign(&rows).await.unwrap();
    let waits = wallet.cancel(1).await.unwrap_err();
    assert!(waits.code() == "pending" && waits.to_string().contains("sequence 0"));
    assert!(amounts_seen(&scene).is_empty());

    assert!(matches!(
        wallet.cancel(0).await,
        Ok(Cancellation::Cancelled(_))
    ));
    assert_eq!(amounts_seen(&scene), [1]);
    wallet.finish().await.unwrap();
    assert_eq!(amounts_seen(&scene), [1, 300]);
    assert!(matches!(
        wallet.cancel_named("b").await,
        Ok(Some(Cancellation::Cancelled(_)))
    ));
}

/// Bug Z1420.
#[tokio::test]
async fn a_call_that_is_still_retrying_stops_once_its_payment_is_cancelled() {
    for is_at_till in [false, true] {
        let scene = Scene::new();
        let client = scene
            .fake
            .client(&[Sits])
            .await
            .with_timeout(std::time::Duration::from_secs(3600));
        let mut wallet = lantern_client::Wallet::open(scene.folder.path(), client).unwrap();
        if is_at_till {
            wallet = wallet.at_till(None);
        }
        let cancel = async {
            scene.fake.after_a_transfer().await;
            scene.open(&[Honest]).await.cancel(0).await.unwrap();
        };
        let pay = tokio::time::timeout(
            std::time::Duration::from_secs(90),
            wallet.pay(payment(100, "tea")),
        );
        let outcome = tokio::join!(pay, cancel).0.expect("it went on retrying");
        assert_eq!(outcome.unwrap_err().code(), "beaten");
    }
}

/// Bug Z1821.
#[tokio::test]
async fn a_gateway_that_proves_a_contest_and_passes_on_neither_rival_stops_no_account() {
    let scene = Scene::new();
    let wallet = scene.open(&[Hoards(0), Hoards(1)]).await;
    scene.fake.ledger().hoard = wallet.sign(&[payment(100, "tea")]).await.unwrap();
    let outcome = wallet.cancel(0).await;
    assert!(
        matches!(outcome, Ok(Cancellation::Cancelled(_))),
        "{outcome:?}"
    );
    wallet.pay(payment(200, "rent")).await.unwrap();
    assert_eq!(amounts_seen(&scene), [1, 200]);
}

/// Bug F32. A gateway that kept the payment shows it to half of the validators, and to no look.
#[tokio::test]
#[should_panic(expected = "the votes split")]
async fn a_payment_that_races_its_call_off_is_paid_or_cancelled() {
    let scene = Scene::new();
    let wallet = scene.open(&[Denies]).await;
    let kept = wallet.sign(&[payment(100, "tea")]).await.unwrap();
    scene.fake.ledger().locks = kept;
    scene.fake.ledger().contests = crate::fake::Contests::Deadlock;
    let outcome = wallet.cancel(0).await;
    let is_held = !wallet.held().await.unwrap().is_empty();
    assert!(!is_held, "the votes split");
    outcome.unwrap();
}
