//! Receipts that payers handed in, until validators are known to hold them, and receipts that cannot be counted yet.

use super::{
    Books, Record, Write,
    lane_notes::{note, store},
    sql,
};
use crate::{Error, packed::Undelivered};
use lantern_protocol::{Bundle, Receipt, Transfer, Verified};
use std::collections::{BTreeMap, HashSet};

/// The name of [`Books::first_lost_slot`] among the cursors.
const LOST_FROM: &str = "ledger lacks from";

impl Record for Undelivered {
    const TABLE: &str = "deliveries";
    const NAME: &str = "receipt";
}

impl Write<'_> {
    /// Keeps the receipts that `bundles` have of `transfers`, which validators may prune before they can be counted.
    /// Says whether any is new.
    pub(super) async fn set_aside(
        &mut self,
        bundles: &[Verified<Bundle>],
        transfers: &HashSet<Transfer>,
    ) -> Result<bool, Error> {
        let mut rows = BTreeMap::new();
        for bundle in bundles {
            let inclusions = bundle.inclusions.iter();
            for inclusion in inclusions.filter(|it| transfers.contains(&it.transfer)) {
                let payment = self.books.payment_ids.of(inclusion.transfer.slot());
                let id = format!("{payment} of {}", bundle.certificate.header.issued);
                let receipt = Receipt {
                    inclusion: inclusion.clone(),
                    certificate: bundle.certificate.clone(),
                };
                rows.insert(id.clone(), Undelivered::new(id, &receipt));
            }
        }
        let ids = Vec::from_iter(rows.keys());
        for kept in sql::find::<Undelivered>(&mut self.db, "id", &ids).await? {
            rows.remove(&kept.id);
        }
        self.entry.undelivered.extend(rows.into_values());
        sql::put(&mut self.db, &self.entry.undelivered).await?;
        Ok(!self.entry.undelivered.is_empty())
    }
}

impl Books {
    /// Notes that `receipt` is yet to be delivered.
    pub async fn owe_delivery(&self, receipt: &Receipt) -> Result<(), Error> {
        let row = Undelivered::new(self.payment_ids.of(receipt.transfer().slot()), receipt);
        let mut write = self.write().await?;
        write.entry.undelivered.push(row);
        sql::put(&mut write.db, &write.entry.undelivered).await?;
        write.commit().await
    }

    /// The first receipt that is yet to be delivered, among those whose payments' ids come after `after`.
    pub async fn next_undelivered(&self, after: &str) -> Result<Option<Undelivered>, Error> {
        let mut rows: Vec<Undelivered> = self
            .select("WHERE id > $1 ORDER BY id LIMIT 1", &[after.into()])
            .await?;
        Ok(rows.pop())
    }

    /// The first slot that the books have decided, and that the last read showed free.
    pub async fn first_lost_slot(&self) -> Result<Option<u64>, Error> {
        note(&mut *self.readers.acquire().await?, LOST_FROM).await
    }

    pub async fn note_first_lost_slot(&self, slot: Option<u64>) -> Result<(), Error> {
        if self.first_lost_slot().await? == slot {
            return Ok(());
        }
        let mut write = self.write().await?;
        store(&mut write.db, LOST_FROM, &slot).await?;
        write.commit().await
    }

    /// Notes that a quorum holds the payment with `id`.
    pub async fn note_delivered(&self, id: &str) -> Result<(), Error> {
        let mut write = self.write().await?;
        sql::delete::<Undelivered>(&mut write.db, &[id]).await?;
        write.commit().await
    }
}
