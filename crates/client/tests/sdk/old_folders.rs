//! A folder that an earlier release wrote opens whole.

use crate::{
    fake::{Fake, Manner::Honest},
    once::{bill, order},
    wallet::payment,
};
use lantern_client::{Cancellation, Fate, Wallet};
use std::{fs, path::Path};

fn copy_of(old: &str) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join(old);
    for file in fs::read_dir(old).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    folder
}

/// The command of `8fbde3f` wrote this one.
#[tokio::test]
async fn an_outbox_of_version_3_keeps_its_receipts_and_can_finish_or_cancel() {
    keeps_its_receipts_and_can_finish_or_cancel("tests/outbox-3").await;
}

/// That of `8cf3c353` wrote this one.
#[tokio::test]
async fn an_outbox_of_version_6_keeps_its_receipts_and_can_finish_or_cancel() {
    keeps_its_receipts_and_can_finish_or_cancel("tests/outbox-6").await;
}

/// That of `806db036` wrote this one.
#[tokio::test]
async fn an_outbox_of_version_9_keeps_its_receipts_and_can_finish_or_cancel() {
    keeps_its_receipts_and_can_finish_or_cancel("tests/outbox-9").await;
}

/// Against the fake gateway, its writer paid 1.00 with the id `paid`, and left 2.00 pending with the id `pending`.
async fn keeps_its_receipts_and_can_finish_or_cancel(old: &str) {
    for cancels in [false, true] {
        let folder = copy_of(old);
        let fake = Fake::new();
        let wallet = Wallet::open(folder.path(), fake.client(&[Honest]).await).unwrap();
        let named = |amount, key| payment(amount, key).stamped(wallet.address());

        let paid = *wallet.pay(named(100, "paid")).await.unwrap().transfer();
        assert!(fake.ledger().seen.is_empty());
        fake.ledger().settled.insert(paid.slot(), paid);
        assert_eq!(
            wallet.find("pending").await.unwrap().unwrap().fate,
            Fate::Pending
        );

        if cancels {
            assert!(matches!(
                wallet.cancel(1).await,
                Ok(Cancellation::Cancelled(_))
            ));
        }
        wallet.pay(named(300, "new")).await.unwrap();
        let amounts: Vec<_> = fake.ledger().settled.values().map(|it| it.amount).collect();
        assert_eq!(amounts, [100, if cancels { 1 } else { 200 }, 300]);
    }
}

/// The SDK of `619b9194` wrote this outbox, of version 7. It took another copy's 0.10 for a link, and paid a link of 0.20
/// and the id `rent`. It left pending both rows of the payout `Wages`, and a link of 0.60.
#[tokio::test]
async fn an_outbox_of_version_7_pays_each_id_link_and_row_once() {
    let (folder, fake) = (copy_of("tests/outbox-7"), Fake::new());
    let wallet = Wallet::open(folder.path(), fake.client(&[Honest]).await).unwrap();
    let named = |amount, key| payment(amount, key).stamped(wallet.address());
    for paid in [order(10), order(20), named(30, "rent")] {
        let paid = *wallet.pay(paid).await.unwrap().transfer();
        fake.ledger().settled.insert(paid.slot(), paid);
    }
    assert!(fake.ledger().seen.is_empty());

    let rows = [named(40, "payout/Wages/1"), named(50, "payout/Wages/2")];
    wallet.in_order().pay_all(&rows, drop).await.unwrap();
    assert_eq!(
        wallet.pay(named(70, "new")).await.unwrap_err().code(),
        "unasked"
    );
    wallet.pay(order(60)).await.unwrap();
    assert_eq!(
        wallet.pay(bill(10, Some("bill"))).await.unwrap_err().code(),
        "unsure"
    );
    wallet.pay(named(70, "new")).await.unwrap();
    let amounts: Vec<_> = fake.ledger().settled.values().map(|it| it.amount).collect();
    assert_eq!(amounts, [10, 20, 30, 40, 50, 60, 70]);
}

/// Bug Z1071. Version 7 listed no orders, and version 8 took from it only those that had no id. This is the outbox
/// above, with the id `bill` given to its link of 0.20, after the statements with which `d4ce3c25` upgrades one.
#[tokio::test]
async fn an_outbox_of_version_8_learns_the_links_that_were_paid_under_ids() {
    let (folder, fake) = (copy_of("tests/outbox-8"), Fake::new());
    let wallet = Wallet::open(folder.path(), fake.client(&[Honest]).await).unwrap();
    assert_eq!(
        wallet.find("bill").await.unwrap().unwrap().fate,
        Fate::Confirmed
    );
    assert_eq!(wallet.pending(9).await.unwrap().len(), 3);
    let refused = wallet.check_links(&[bill(20, None)]).await.unwrap_err();
    assert_eq!(refused.code(), "unsure");
    wallet.check_links(&[bill(21, None)]).await.unwrap();
}

/// Bug Z1660. A `cancel` that came too late left these terms on any row.
#[tokio::test]
async fn an_upgrade_does_not_take_a_late_cancel_for_a_link() {
    let (folder, fake) = (copy_of("tests/outbox-8"), Fake::new());
    let outbox = format!("outbox-{}.sqlite", fake.network.id());
    let outbox = rusqlite::Connection::open(folder.path().join(outbox)).unwrap();
    let cancel = "REPLACE INTO tills SELECT sequence, 0, 0 FROM sent WHERE fate = 'confirmed'";
    outbox.execute(cancel, []).unwrap();
    let wallet = Wallet::open(folder.path(), fake.client(&[Honest]).await).unwrap();
    wallet.check_links(&[bill(20, None)]).await.unwrap();
    wallet.check_links(&[bill(10, None)]).await.unwrap_err();
}

/// Bug Z5212. This is the statement with which 0.2.0 stores a plain payment.
#[tokio::test]
async fn a_release_that_knows_no_nonce_cannot_repeat_a_pending_payment() {
    let scene = crate::wallet::Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let plain = lantern_client::Payment {
        key: None,
        ..payment(100, "")
    };
    let mut repeat = wallet.sign(&[plain]).await.unwrap()[0].transfer;
    (repeat.sequence, repeat.reference) = Default::default();

    let outbox = format!("outbox-{}.sqlite", scene.fake.network.id());
    let outbox = rusqlite::Connection::open(scene.folder.path().join(outbox)).unwrap();
    let insert = "INSERT INTO sent (sequence, key, signed) VALUES (1, NULL, ?)";
    let store = || outbox.execute(insert, [lantern_protocol::encode(&scene.sign(repeat))]);
    assert!(store().unwrap_err().to_string().contains("still pending"));
    wallet.finish().await.unwrap();
    store().unwrap();
}

/// Bug Z7081. A draft by 0.3.0 has zeros for its reference.
#[tokio::test]
async fn an_offline_wallet_signs_a_draft_with_no_nonce_after_its_like() {
    let scene = crate::wallet::Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let plain = lantern_client::Payment {
        key: None,
        ..payment(100, "")
    };
    let network = scene.fake.network.clone();
    let mut offline = lantern_client::OfflineWallet::open(scene.folder.path(), network).unwrap();
    for has_nonce in [true, false] {
        let draft = wallet.client().draft(wallet.address(), &plain).await;
        let mut draft = draft.unwrap();
        if !has_nonce {
            draft.transfer.reference = Default::default();
        }
        let signed = offline.sign(&draft, "").unwrap();
        wallet.client().pay(&signed).await.unwrap();
    }
    assert_eq!(scene.fake.ledger().settled.len(), 2);
}

/// The SDK of `6b8a55a2` wrote these files. Its account 1 paid the id `paid`, and then left `pending`, with a reference, so.
#[tokio::test]
async fn a_keyring_of_version_1_keeps_its_accounts_ids_and_receipts() {
    let (folder, fake) = (copy_of("tests/keyring-1"), Fake::new());
    let client = fake.client(&[Honest]).await;
    let keyring = lantern_client::Keyring::open(folder.path(), client, None).unwrap();
    assert_eq!(keyring.addresses(0..2).await.unwrap().len(), 2);
    let paid = keyring.pay(1, payment(100, "paid")).await.unwrap();
    assert!(fake.ledger().seen.is_empty());
    let receipt = keyring.receipt(paid.slot()).await.unwrap().unwrap();
    keyring.client().verify(receipt).await.unwrap();
    fake.ledger().settled.insert(paid.slot(), paid);

    keyring.pay(1, payment(300, "new")).await.unwrap();
    keyring.pay(1, bill(200, Some("pending"))).await.unwrap();
    let amounts: Vec<_> = fake.ledger().settled.values().map(|it| it.amount).collect();
    assert_eq!(amounts, [100, 200, 300]);
}
