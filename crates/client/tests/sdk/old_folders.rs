//! A folder that an earlier release wrote opens whole.

use crate::{
    fake::{Fake, Manner::Honest},
    wallet::payment,
};
use lantern_client::{Cancellation, Fate, Wallet};
use std::{fs, path::Path};

/// The command of `8cf3c353` wrote this outbox, of version 6, against the fake gateway. It paid 1.00 with the id `paid`,
/// and left 2.00 pending with the id `pending`.
#[tokio::test]
async fn an_outbox_of_version_6_keeps_its_receipts_and_can_finish_or_cancel() {
    for cancels in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/outbox-6");
        for file in fs::read_dir(old).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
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
