//! A power cut, which loses all that was not synced, never makes a wallet forget what it has signed.
//!
//! This is a test binary of its own, because `lantern_power_cut` replaces `fsync` for the whole process.

#![cfg(target_os = "linux")]

#[expect(dead_code, reason = "these tests need only an honest gateway")]
#[path = "sdk/fake.rs"]
mod fake;

use fake::{Fake, Manner, key};
use lantern_client::{Client, KeyFile, Payment, Phrase, Wallet};
use lantern_power_cut::{Disk, Image};
use lantern_protocol::SignedTransfer;

fn payment(amount: u64) -> Payment {
    Payment {
        recipient: key(8).address(),
        amount,
        key: Some(amount.to_string()),
        ..Payment::default()
    }
}

/// Opens the wallet in `image`. It must hold each of `signed`, and sign nothing else for their slots.
async fn check(image: &Image, client: &Client, signed: &[SignedTransfer]) {
    let folder = image.restore();
    let wallet =
        Wallet::open(&folder.path().join("wallet"), client.clone()).expect("the wallet opens");

    for transfer in signed {
        let sent = wallet
            .find(&transfer.transfer.amount.to_string())
            .await
            .unwrap();
        assert_eq!(
            sent.map(|sent| sent.signed),
            Some(*transfer),
            "the outbox forgot a transfer"
        );
    }

    let next = wallet.sign(&[payment(99)]).await.unwrap()[0];
    assert!(
        next.transfer.sequence >= signed.len() as u64,
        "a slot was signed twice"
    );
}

#[tokio::test]
async fn a_power_cut_loses_no_transfer_that_left_the_outbox() {
    let fake = Fake::new();
    let client = fake.client(&[Manner::Honest]).await;
    let disk = Disk::new();
    let folder = disk.path().join("wallet");

    KeyFile::create(&folder, &Phrase::generate(), 0, None).unwrap();
    for image in &disk.cuts().after {
        check(image, &client, &[]).await;
    }

    // Nothing is sent, so the network cannot remind a wallet that has forgotten.
    let wallet = Wallet::open(&folder, client.clone()).unwrap();
    let mut signed = Vec::new();
    for payments in [
        vec![payment(1)],
        vec![payment(2), payment(3)],
        vec![payment(4)],
    ] {
        let new = wallet.sign(&payments).await.unwrap();
        let cuts = disk.cuts();
        for image in &cuts.during {
            check(image, &client, &signed).await;
        }
        signed.extend(new);
        for image in &cuts.after {
            check(image, &client, &signed).await;
        }
    }
}
