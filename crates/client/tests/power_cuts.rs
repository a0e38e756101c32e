//! A power cut, which loses all that was not synced, never makes a wallet forget what it has signed.
//!
//! This is a test binary of its own, because `lantern_power_cut` replaces `fsync` for the whole process.

#![cfg(target_os = "linux")]

#[expect(dead_code, reason = "these tests need only an honest gateway")]
#[path = "sdk/fake.rs"]
mod fake;

use fake::{Fake, Manner, key};
use lantern_client::{Client, KeyFile, Keyring, Payment, Phrase, Wallet};
use lantern_power_cut::{Disk, Image};
use lantern_protocol::SignedTransfer;
use std::{
    fs::{self, File},
    path::Path,
};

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

/// Copies `from` as a kill leaves it just before a commit's last sync: of the log if there is one, or else of the folder.
fn copy_unsynced(from: &Path, to: &Path) {
    let mut logs = Vec::new();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let copy = to.join(file.file_name());
        if copy.to_string_lossy().ends_with("outbox.sqlite-wal") {
            logs.push((file.path(), copy));
        } else {
            fs::copy(file.path(), &copy).unwrap();
            File::open(copy).unwrap().sync_all().unwrap();
        }
    }
    for (log, copy) in logs {
        File::open(to).unwrap().sync_all().unwrap();
        fs::copy(log, copy).unwrap();
    }
}

/// Bug Z7022.
#[tokio::test]
async fn what_a_killed_process_left_unsynced_is_on_disk_before_it_is_used() {
    for is_keyring in [false, true] {
        let client = Fake::new().client(&[Manner::Honest]).await;
        let (disk, first) = (Disk::new(), tempfile::tempdir().unwrap());
        KeyFile::create(first.path(), &Phrase::generate(), 0, None).unwrap();
        let wallet =
            |folder: &Path| Wallet::open(folder, client.clone()).expect("the wallet opens");
        let keyring = |folder: &Path| Keyring::open(folder, client.clone(), None).unwrap();
        let holds_it = async |folder: &Path| match is_keyring {
            true => keyring(folder).find("20").await.unwrap().is_some(),
            false => wallet(folder).find("20").await.unwrap().is_some(),
        };

        let killed = is_keyring.then(|| keyring(first.path()));
        if let Some(killed) = &killed {
            killed.open_accounts(1, drop).await.unwrap();
            killed.pay(0, payment(20)).await.unwrap();
        } else {
            wallet(first.path()).sign(&[payment(20)]).await.unwrap();
        }
        copy_unsynced(first.path(), disk.path());
        // A keyring that closed would sync everything.
        let restarted = is_keyring.then(|| keyring(disk.path()));
        match &restarted {
            Some(restarted) => assert!(restarted.find("20").await.unwrap().is_some()),
            None => assert!(holds_it(disk.path()).await),
        }
        for image in &disk.cuts().after {
            assert!(holds_it(image.restore().path()).await, "it is forgotten");
        }
    }
}
