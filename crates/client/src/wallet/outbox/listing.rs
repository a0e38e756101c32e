//! The rows that [`Transaction::listed`] adds up, one by one.

use super::{Transaction, column};
use lantern_protocol::{Receipt, SignedTransfer, Slot, encode};
use rusqlite::{OptionalExtension as _, Result};
use std::ops::Range;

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

    /// What these slots pay, if each holds a row that is pending or confirmed.
    pub fn sum(&self, slots: Range<u64>) -> Result<Option<u128>> {
        let mut select = self.0.prepare_cached(
            "SELECT signed FROM sent WHERE sequence >= ? AND sequence < ? AND fate IN ('pending', 'confirmed')",
        )?;
        let (mut count, mut sum) = (0, 0);
        for signed in select.query_map([slots.start, slots.end], |row| {
            column::<SignedTransfer>(row, 0)
        })? {
            (count, sum) = (count + 1, sum + u128::from(signed?.transfer.amount));
        }
        Ok((slots.start + count == slots.end).then_some(sum))
    }

    /// The last of the account's slots whose receipt is here.
    pub fn last_proved(&self) -> Result<Option<u64>> {
        let select =
            "SELECT sequence FROM sent WHERE bundle NOTNULL ORDER BY sequence DESC LIMIT 1";
        self.0
            .prepare_cached(select)?
            .query_row([], |row| row.get(0))
            .optional()
    }

    /// The first receipt that is here for one of the account's slots from `first` on.
    pub fn receipt_from(&self, first: u64) -> Result<Option<Receipt>> {
        let select = "SELECT bundle, position FROM sent WHERE sequence >= ? AND bundle NOTNULL ORDER BY sequence LIMIT 1";
        (self
            .0
            .query_row(select, [first], |row| self.receipt_at(row, &mut None)))
        .optional()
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
