//! Payouts that a later receipt of their run has confirmed, and payments that a short one has, whose own are yet to come.

use super::{
    Books, Write,
    lane_notes::{note, store},
    sql,
};
use crate::{Error, packed::pack, records::PayoutBundle};
use lantern_protocol::{Bundle, Receipt};
use std::collections::BTreeSet;

/// The name under which the books keep their slots, among the cursors.
pub(super) const TO_COME: &str = "receipts to come";

/// The name under which they keep those payments' ids.
const SHORT_SALES: &str = "short sales";

impl Write<'_> {
    pub(super) async fn note_short_sale(
        &mut self,
        id: &str,
        is_awaited: bool,
    ) -> Result<(), Error> {
        let mut ids: BTreeSet<String> = note(&mut self.db, SHORT_SALES).await?;
        match is_awaited {
            true => ids.insert(id.into()),
            false => ids.remove(id),
        };
        store(&mut self.db, SHORT_SALES, &ids).await
    }
}

impl Books {
    pub async fn short_sales(&self) -> Result<BTreeSet<String>, Error> {
        note(&mut *self.readers.acquire().await?, SHORT_SALES).await
    }

    pub async fn receipts_to_come(&self) -> Result<BTreeSet<u64>, Error> {
        note(&mut *self.readers.acquire().await?, TO_COME).await
    }

    /// Stores the verified receipt of a payout that is confirmed already, and has none.
    pub async fn keep_receipt(&self, receipt: &Receipt) -> Result<(), Error> {
        let bundle = Bundle {
            inclusions: vec![receipt.inclusion.clone()],
            certificate: receipt.certificate.clone(),
        };
        let (id, bytes) = (receipt.transfer().sequence, pack(&bundle));
        let mut write = self.write().await?;
        let mut to_come: BTreeSet<u64> = note(&mut write.db, TO_COME).await?;
        to_come.remove(&id);
        store(&mut write.db, TO_COME, &to_come).await?;
        // One that has come meanwhile may have others' receipts too.
        if sql::find_numbered::<PayoutBundle>(&mut write.db, "id", &[id])
            .await?
            .is_empty()
        {
            write.entry.payout_bundles.push(PayoutBundle { id, bytes });
            sql::put(&mut write.db, &write.entry.payout_bundles).await?;
        }
        write.commit().await
    }
}
