//! Whether an invoice had been paid when the shop cancelled it.
//!
//! A late date proves nothing (`second_receipts.rs`), and a cancellation waits for no read. So with `refund_late`, each is
//! marked as unproved, until a read that began after it shows that the price had not come.

use super::{Books, Comparison, Write, sql};
use crate::{Error, Invoice};
use lantern_protocol::Reference;

/// The values of that mark.
const UNPROVED: u128 = 1;
const UNPAID: u128 = 2;

fn mark_of(invoice: Reference) -> String {
    format!("cancelled {invoice}")
}

impl Write<'_> {
    pub(super) async fn note_cancellation(&mut self, invoice: Reference) -> Result<(), Error> {
        self.raise(&mark_of(invoice), UNPROVED).await
    }
}

impl Books {
    /// Whether `invoice` was cancelled, and no read has shown that it was unpaid then.
    pub async fn is_cancelled_unproved(&self, invoice: Reference) -> Result<bool, Error> {
        Ok(self.mark(&mark_of(invoice)).await? == UNPROVED)
    }

    /// Notes that it was unpaid, if `comparison`, which began after the cancellation, shows that.
    pub async fn judge_cancellation(
        &self,
        id: Reference,
        comparison: &Comparison,
    ) -> Result<(), Error> {
        let mut write = self.write().await?;
        let found = sql::find::<Invoice>(&mut write.db, "id", &[id]).await?;
        let is_short = |it: &Invoice| it.received + comparison.most_lacking() < it.amount.into();
        let is_unpaid = found.iter().any(is_short) && !comparison.undecided.contains(&id);
        if !is_unpaid || write.awaits_instances() || write.totals.era != comparison.before.era {
            return write.rollback().await;
        }
        write.raise(&mark_of(id), UNPAID).await?;
        write.commit().await
    }
}
