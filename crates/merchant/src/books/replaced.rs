//! Payments that the ledger has lost for good: validators accepted their loss, and their payers used the slots again.

use super::{
    Books,
    lane_notes::{note, store},
};
use crate::{Error, records::Payment};
use lantern_protocol::Slot;
use std::collections::BTreeSet;

/// Their name among the cursors.
const NAME: &str = "replaced payments";

/// Each one's slot and amount.
type Replaced = BTreeSet<(Slot, u64)>;

impl Books {
    pub async fn replaced_payments(&self) -> Result<Replaced, Error> {
        note(&mut *self.readers.acquire().await?, NAME).await
    }

    /// Notes that another transfer has a later receipt for the slot of `payment`.
    pub async fn note_replaced(&self, payment: &Payment) -> Result<(), Error> {
        let mut write = self.write().await?;
        let mut replaced: Replaced = note(&mut write.db, NAME).await?;
        replaced.insert((payment.slot(), payment.amount));
        store(&mut write.db, NAME, &replaced).await?;
        write.commit().await
    }
}
