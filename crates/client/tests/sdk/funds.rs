//! A transfer that has lost its slot is not counted as spent, and the one that won it is.

use crate::{
    fake::{FUNDS, Manner::*, RESERVE},
    wallet::{Scene, payment},
};
use lantern_client::{Error, OfflineWallet, Payment};

fn unnamed(amount: u64) -> Payment {
    Payment {
        key: None,
        ..payment(amount, "")
    }
}

async fn pay_elsewhere(scene: &Scene, amount: u64) {
    let (other, _folder) = scene.restore().await;
    other.pay(unnamed(amount)).await.unwrap();
}

fn holder(scene: &Scene) -> OfflineWallet {
    OfflineWallet::open(scene.folder.path(), scene.fake.network.clone()).unwrap()
}

async fn give_part(scene: &Scene, amount: u64) -> Result<(), Error> {
    let client = scene.fake.client(&[Honest]).await;
    holder(scene).reserve(&client.draft(scene.fake.sender, &unnamed(amount)).await?)
}

/// Bug F9.
#[tokio::test]
async fn with_two_payments_pending_a_wallet_can_sign_just_what_is_left() {
    for (lost, won) in [(20, 900), (900, 20)] {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        wallet.sign(&[unnamed(lost), unnamed(30)]).await.unwrap();
        pay_elsewhere(&scene, won).await;

        let left = FUNDS - RESERVE - won - 30;
        let refused = wallet.sign(&[unnamed(left + 1)]).await.unwrap_err();
        assert_eq!(refused.code(), "insufficient_funds");
        wallet.sign(&[unnamed(left)]).await.unwrap();
    }
}

/// Bug F2.
#[tokio::test]
async fn a_holder_does_not_count_a_request_that_was_dropped() {
    let scene = Scene::new();
    give_part(&scene, 900).await.unwrap();
    pay_elsewhere(&scene, 20).await;
    give_part(&scene, 500).await.unwrap();
}

/// Bug F22.
#[tokio::test]
async fn a_holder_signs_again_once_its_dropped_opening_can_no_longer_be_certified() {
    let scene = Scene::new();
    let client = scene.fake.client(&[Honest]).await;
    let opening = client.draft_thaw(scene.fake.sender, Some(1)).await;
    holder(&scene).reserve(&opening.unwrap().unwrap()).unwrap();
    let refused = give_part(&scene, 50).await.unwrap_err();

    pay_elsewhere(&scene, 20).await;
    give_part(&scene, 50).await.unwrap();
    assert!(refused.to_string().contains("--thaw --lane 1"), "{refused}");
}

/// Bug Z1444.
#[tokio::test]
async fn a_wallet_delivers_its_receipts_to_a_network_that_has_lost_them() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    for amount in [20, 30] {
        wallet.pay(unnamed(amount)).await.unwrap();
    }
    scene.fake.ledger().settled.clear();
    wallet.pay(unnamed(40)).await.unwrap();
    let amounts = Vec::from_iter(scene.fake.ledger().settled.values().map(|it| it.amount));
    assert_eq!(amounts, [20, 30, 40]);
}
