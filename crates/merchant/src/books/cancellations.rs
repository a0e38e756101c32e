//! Whether an invoice had been paid when the shop cancelled it.
//!
//! A late date proves nothing (`second_receipts.rs`), and a cancellation waits for no read. So with `refund_late`, each is
//! marked as unproved, until a read that began after it shows that the price had not come.

use super::{Books, Comparison, Write, sql};
use crate::{Error, Invoice, records::HistoryCursor};
use lantern_protocol::Reference;
use std::collections::HashSet;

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
    /// Those of `invoices` that were cancelled, and that no read has shown to have been unpaid then.
    pub async fn cancelled_unproved(
        &self,
        invoices: &[Reference],
    ) -> Result<Vec<Reference>, Error> {
        let names = Vec::from_iter(invoices.iter().copied().map(mark_of));
        let mut marks = self.find::<HistoryCursor>(&names).await?;
        marks.retain(|mark| mark.cursor.parse() == Ok(UNPROVED));
        let unproved: HashSet<_> = marks.into_iter().map(|mark| mark.id).collect();
        let is_unproved = |id: &Reference| unproved.contains(&mark_of(*id));
        Ok(invoices.iter().copied().filter(is_unproved).collect())
    }

    /// Notes which of them were unpaid, by `comparison`, which began after their cancellations.
    pub async fn judge_cancellations(
        &self,
        invoices: &[Reference],
        comparison: &Comparison,
    ) -> Result<(), Error> {
        let mut write = self.write().await?;
        write.needs_every_log()?;
        if write.totals.era != comparison.before.era {
            return Err(Error::CatchingUp);
        }
        for invoice in sql::find::<Invoice>(&mut write.db, "id", invoices).await? {
            let due = u128::from(invoice.amount).saturating_sub(invoice.received);
            if comparison.most_lacking() < due && !comparison.may_leave_out(invoice.id, due) {
                write.raise(&mark_of(invoice.id), UNPAID).await?;
            }
        }
        write.commit().await
    }
}
