//! What was called cancelled is paid by no call that had begun, and by no transfer that another folder had signed.

use crate::{
    copies::times_paid,
    fake::Manner::*,
    keyrings::{end_outage, folder, interrupt, leave_pending, open},
    once::bill,
    wallet::{Scene, payment},
};
use lantern_client::{Cancellation::Cancelled, Error, Wallet};
use lantern_protocol::api::Code;

/// Bug Z7751.
#[tokio::test]
async fn a_keyrings_calls_that_began_before_the_answer_do_not_pay() {
    let scene = Scene::new();
    leave_pending(&scene, scene.folder.path(), "a").await;

    let keyring = open(&scene, scene.folder.path(), Honest).await;
    let lent = format!("keyring-{}-lent", scene.fake.network.id());
    let lent = scene.folder.path().join(lent);
    // The refusals had it lent too.
    _ = std::fs::remove_dir_all(&lent);
    let retrying = async {
        // The cancel has the account's turn once it has lent that.
        while !lent.exists() {
            tokio::task::yield_now().await;
        }
        let list = vec![(0, payment(7, "b")), (0, payment(100, "a"))];
        tokio::join!(
            keyring.pay(0, payment(100, "a")),
            keyring.pay_all(list, drop)
        )
    };
    let (outcome, (retry, list)) = tokio::join!(keyring.cancel("a"), retrying);
    assert!(matches!(outcome, Ok(Some(Cancelled(_)))), "{outcome:?}");
    assert!(matches!(retry, Err(Error::Beaten(_))), "{retry:?}");
    assert!(
        matches!(list[..], [Ok(_), Err(Error::Beaten(_))]),
        "{list:?}"
    );
    assert_eq!(times_paid(&scene, 100), 0);
    keyring.pay(0, payment(100, "a")).await.unwrap();
}

/// Bug Z7800. The list stands still from its first request until the answer.
#[tokio::test]
async fn a_wallets_list_that_began_before_the_answer_does_not_pay() {
    let scene = Scene::new();
    let refusing = scene.open(&[Refuses(Code::Invalid)]).await;
    refusing.pay(payment(100, "a")).await.unwrap_err();

    let wallet = scene.open(&[Honest]).await;
    let patient = wallet.client().clone();
    let patient = patient.with_timeout(std::time::Duration::from_secs(600));
    let other = Wallet::open(scene.folder.path(), patient).unwrap();
    let (list, before) = ([payment(100, "a")], scene.fake.ledger().queries.len());
    let mut paying = Box::pin(other.pay_all(&list, drop));
    while scene.fake.ledger().queries.len() == before {
        assert!(futures_util::poll!(&mut paying).is_pending());
        tokio::task::yield_now().await;
    }
    let outcome = wallet.cancel_named("a").await;
    assert!(matches!(outcome, Ok(Some(Cancelled(_)))), "{outcome:?}");
    let ended = paying.await;
    assert_eq!(times_paid(&scene, 100), 0, "{ended:?}");
    wallet.pay_all(&list, drop).await.unwrap();
    assert_eq!(times_paid(&scene, 100), 1);
}

/// Bug Z7753.
#[tokio::test]
async fn another_keyring_cannot_finish_what_was_called_cancelled() {
    let scene = Scene::new();
    let standby = folder(&scene);
    leave_pending(&scene, scene.folder.path(), "a").await;
    let two = open(&scene, standby.path(), Honest).await;
    two.pay(0, payment(7, "b")).await.unwrap();
    two.close().await;
    leave_pending(&scene, standby.path(), "a").await;

    let one = open(&scene, scene.folder.path(), Honest).await;
    let outcome = one.cancel("a").await;
    assert!(matches!(outcome, Ok(Some(Cancelled(_)))), "{outcome:?}");
    let two = open(&scene, standby.path(), Honest).await;
    two.finish().await.unwrap();
    assert_eq!(times_paid(&scene, 100), 0);
}

/// A standby takes the slot of `a`, and signs these `ids`. It finishes them once `a` is called cancelled.
async fn cancel_beside_a_standby(ids: &[&str]) {
    let scene = Scene::new();
    let refusing = scene.open(&[Refuses(Code::Invalid)]).await;
    refusing.pay(payment(100, "a")).await.unwrap_err();
    let (standby, _folder) = scene.restore().await;
    standby.pay(payment(7, "b")).await.unwrap();
    for id in ids {
        let amount = if *id == "a" { 100 } else { 8 };
        standby.sign(&[payment(amount, id)]).await.unwrap();
    }

    let outcome = scene.open(&[Honest]).await.cancel_named("a").await;
    assert!(matches!(outcome, Ok(Some(Cancelled(_)))), "{outcome:?}");
    _ = standby.finish().await;
    assert_eq!(times_paid(&scene, 100), 0, "it is paid after all");
}

/// Bug Z7753.
#[tokio::test]
async fn another_wallet_cannot_finish_what_was_called_cancelled() {
    cancel_beside_a_standby(&["a"]).await;
}

/// What is left of bug Z7753.
#[tokio::test]
#[should_panic(expected = "it is paid after all")]
async fn another_wallet_cannot_finish_what_it_had_signed_further_ahead() {
    cancel_beside_a_standby(&["c", "a"]).await;
}

/// Bug Z7752.
#[tokio::test]
async fn a_keyring_that_cancels_doubts_nothing_from_before_it_signed() {
    let scene = Scene::new();
    let (former, restored) = (folder(&scene), scene.folder.path());
    let old = open(&scene, former.path(), Honest).await;
    old.pay(0, bill(100, Some("january"))).await.unwrap();
    let keyring = open(&scene, restored, Honest).await.not_paid_before();
    interrupt(&scene, 1, keyring.pay(0, bill(100, Some("february")))).await;
    end_outage(&scene);

    let outcome = keyring.cancel("february").await;
    assert!(matches!(outcome, Ok(Some(Cancelled(_)))), "{outcome:?}");
    assert_eq!(times_paid(&scene, 100), 1);
}
