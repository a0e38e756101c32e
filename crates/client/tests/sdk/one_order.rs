//! Bug Z3307. A signer that has seen another copy of its key says so to its client, which then uses one order of gateways.

use crate::{
    fake::Manner::Honest,
    keyrings,
    wallet::{Scene, payment},
};
use lantern_client::{Payment, Wallet};

fn plain(amount: u64) -> Payment {
    Payment {
        key: None,
        ..payment(amount, "")
    }
}

fn has_copy(wallet: &Wallet) -> bool {
    wallet.client().has_copy(wallet.address())
}

#[tokio::test]
async fn a_wallet_remembers_another_copy_that_paid_before_it_or_beat_it() {
    for is_race in [false, true] {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        wallet.pay(plain(1)).await.unwrap();
        assert!(!has_copy(&wallet) && !has_copy(&scene.open(&[Honest]).await));

        let theirs = scene.elsewhere(1, 5).transfer;
        if is_race {
            scene.fake.ledger().rivals.push(theirs);
            wallet.pay(plain(5)).await.unwrap_err();
        } else {
            scene.fake.ledger().settled.insert(theirs.slot(), theirs);
        }
        wallet.pay(plain(2)).await.unwrap();
        assert!(has_copy(&wallet) && has_copy(&scene.open(&[Honest]).await));
    }
}

#[tokio::test]
async fn so_does_a_keyring_whose_account_was_restored() {
    let scene = Scene::new();
    let keyring = keyrings::open(&scene, scene.folder.path(), Honest).await;
    keyring.pay(0, payment(1, "a")).await.unwrap();
    assert!(keyring.client().has_copy(scene.fake.sender));
}
