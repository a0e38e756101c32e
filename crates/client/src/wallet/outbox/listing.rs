//! The rows that [`Transaction::listed`] adds up, one by one.

use super::{Transaction, column};
use lantern_protocol::{Receipt, SignedTransfer, Slot, encode};
use rusqlite::{OptionalExtension as _, Result};

impl Transaction<'_> {
    /// The slot of each, and at most its amount.
    pub fn paid_rows(&self) -> Result<Vec<(Slot, u64)>> {
        let mut received = self.0.prepare("SELECT slot, amount FROM received")?;
        let received = received.query_map([], |row| Ok((column(row, 0)?, column(row, 1)?)))?;

        let sql = "SELECT signed, fate = 'beaten' FROM sent WHERE fate IN ('confirmed', 'settled', 'beaten')";
        let mut sent = self.0.prepare(sql)?;
        let sent = sent.query_map([], |row| {
            let transfer = column::<SignedTransfer>(row, 0)?.transfer;
            // What was paid in a beaten row's slot is another transfer.
            let amount = if row.get(1)? { 1 } else { transfer.amount };
            Ok((transfer.slot(), amount))
        })?;
        received.chain(sent).collect()
    }

    /// The receipt of a payment to the account.
    pub fn received_in(&self, slot: Slot) -> Result<Option<Receipt>> {
        let select = "SELECT bundle, position FROM received WHERE slot = ?";
        self.0
            .query_row(select, [encode(&slot)], |row| {
                self.receipt_at(row, &mut None)
            })
            .optional()
    }
}
