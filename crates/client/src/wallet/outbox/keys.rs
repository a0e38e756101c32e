//! Finding the transfers that a payment could be, and what the outbox knows of their keys.

use super::{Transaction, column};
use crate::{Fate, Payment, Sent, wallet::SHORT};
use lantern_protocol::{Address, Receipt, SignedTransfer, Transfer, encode, history::MAX_LIMIT};
use lantern_wallet_rules::{Contents, Earlier, MARKER_STEM, order_of, stamp};
use rusqlite::{OptionalExtension as _, Result, Row, params};
use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

/// What version 8 added: the key that a row had until it was seen to move no money, and the link of a payment at a till.
/// Version 7 could give a void row its key back.
pub const FREED: &str = "
    CREATE TABLE IF NOT EXISTS freed (sequence INTEGER PRIMARY KEY, key TEXT NOT NULL);
    CREATE TRIGGER IF NOT EXISTS freeing AFTER UPDATE OF key ON sent WHEN old.key NOTNULL AND new.key ISNULL
        BEGIN REPLACE INTO freed VALUES (old.sequence, old.key); END;
    CREATE TABLE IF NOT EXISTS links (sequence INTEGER PRIMARY KEY, link TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS voids ON sent (sequence) WHERE fate = 'void';
    CREATE INDEX IF NOT EXISTS beaten ON sent (sequence) WHERE fate = 'beaten';
    UPDATE sent SET key = NULL WHERE fate = 'void';";

impl Transaction<'_> {
    /// The transfer that has `key`. For an order, any other that pays it comes before one that was beaten.
    pub fn by_key(&self, key: &str) -> Result<Option<Sent>> {
        let named = self.select("WHERE key = ?", key)?.pop();
        if named.as_ref().is_none_or(|sent| sent.fate == Fate::Beaten) {
            if let Some(order) = order_of(key) {
                if let Some(sent) = self.by_contents(order)? {
                    return Ok(Some(sent));
                }
            } else if let Some(order) = self.noted_order(key)?
                && let Some(sent) = self.by_contents(order)?
            {
                let key = Some(key.into());
                return Ok(Some(Sent { key, ..sent }));
            }
        }
        if named.is_some() {
            return Ok(named);
        }

        let mut select = self
            .0
            .prepare_cached("SELECT bundle, position FROM sent WHERE winner_key = ?")?;
        let receipt = select.query_row([key], |row| self.receipt_at(row, &mut None));
        Ok(receipt.optional()?.map(|it| winner(&it, Some(key.into()))))
    }

    /// A transfer with these contents that has moved money, or else one that may.
    pub(super) fn by_contents(&self, contents: Contents) -> Result<Option<Sent>> {
        let rows = self.rows_paying(&encode(&contents))?.into_iter();
        let row = (rows.filter(|sent| !matches!(sent.fate, Fate::Beaten | Fate::Void)))
            .min_by_key(|sent| sent.fate != Fate::Confirmed);
        if row
            .as_ref()
            .is_some_and(|sent| sent.fate == Fate::Confirmed)
        {
            return Ok(row);
        }
        let mut winners = self.winners(0..i64::MAX as u64)?.into_iter();
        match winners.find(|it| (it.recipient, it.amount, it.reference) == contents) {
            Some(paid) => Ok(self.receipt(paid.sequence)?.map(|it| winner(&it, None))),
            None => Ok(row),
        }
    }

    /// The transfers in these slots that were signed elsewhere, and that have no id, in order. Some beat ours. An outbox
    /// of version 7 may have given one an order's key, which does not show what it was signed for.
    pub fn unnamed(&self, sequences: Range<u64>) -> Result<Vec<Earlier>> {
        self.select_foreign(sequences, false)
    }

    /// As [`Self::unnamed`], or `with_named` ones too. It may leave out any that has neither the stamp of one of `payments`,
    /// nor its recipient and amount.
    pub fn elsewhere_like(
        &self,
        sequences: Range<u64>,
        with_named: bool,
        sender: Address,
        payments: &[Payment],
    ) -> Result<Vec<Earlier>> {
        if payments.len() > SHORT || !self.has_foreign(&sequences, MAX_LIMIT.into())? {
            return self.select_foreign(sequences, with_named);
        }
        let beaten = self.beaten_from(sequences.start)?.into_iter();
        let mut slots = BTreeSet::from_iter(beaten.map(|it| it.signed.transfer.sequence));
        for it in payments {
            slots.extend(self.slots_paying(&encode(&(it.recipient, it.amount)))?);
            if let Some(key) = &it.key {
                slots.extend(self.slots_with(stamp(sender, key))?);
            }
        }
        let mut all = Vec::new();
        for &slot in slots.iter().filter(|slot| sequences.contains(slot)) {
            all.extend(self.select_foreign(slot..slot + 1, with_named)?);
        }
        Ok(all)
    }

    /// The transfers with no id that other folders signed just after `marker`, or after the same for a run.
    pub fn after_marker(&self, marker: &Transfer) -> Result<Vec<Earlier>> {
        let mut after = Vec::new();
        if !self.has_foreign(&(0..i64::MAX as u64), 0)? {
            return Ok(after);
        }
        let stem = &marker.reference.0[..MARKER_STEM];
        let bytes = [&encode(&(marker.recipient, marker.amount)), stem].concat();
        for slot in self.slots_paying(&bytes)? {
            if !self.is_own(slot)? {
                after.extend(self.unnamed(slot + 1..slot + 2)?);
            }
        }
        Ok(after)
    }

    /// Whether `over` so many of these slots were signed elsewhere.
    fn has_foreign(&self, slots: &Range<u64>, over: u64) -> Result<bool> {
        let mut select = self.0.prepare_cached(
            "SELECT 1 FROM sent WHERE sequence >= ? AND sequence < ? AND (fate = 'beaten' OR signed_elsewhere)
             LIMIT 1 OFFSET ?",
        )?;
        select.exists([slots.start, slots.end, over])
    }

    fn select_foreign(&self, sequences: Range<u64>, with_named: bool) -> Result<Vec<Earlier>> {
        let mut select = self.0.prepare_cached(
            "SELECT bundle, position, signed, fate = 'beaten', fate = 'void',
                 iif(fate = 'beaten', winner_key, key) AS name FROM sent
             WHERE sequence >= ? AND sequence < ? AND (fate = 'beaten' OR signed_elsewhere)
                 AND (? OR name ISNULL OR name GLOB 'link/*')
             ORDER BY sequence",
        )?;
        let mut last = None;
        let earlier = |row: &Row<'_>| {
            Ok(Earlier {
                transfer: match row.get(3)? {
                    true => *self.receipt_at(row, &mut last)?.transfer(),
                    false => column::<SignedTransfer>(row, 2)?.transfer,
                },
                key: row.get(5)?,
                is_own: false,
                is_dead: row.get(4)?,
            })
        };
        select
            .query_map(params![sequences.start, sequences.end, with_named], earlier)?
            .collect()
    }

    /// The rows that were beaten, from the slot `first` on.
    pub fn beaten_from(&self, first: u64) -> Result<Vec<Sent>> {
        self.select(
            "INDEXED BY beaten WHERE fate = 'beaten' AND sequence >= ?",
            first,
        )
    }

    /// The rows that this folder signed, and that were beaten.
    pub fn own_beaten(&self) -> Result<Vec<Sent>> {
        self.select(
            "INDEXED BY beaten WHERE fate = 'beaten' AND signed_elsewhere = ?",
            false,
        )
    }

    /// Gives `key` to a transfer that has no id. One of ours that was beaten gives the key up.
    pub fn name(&self, sequence: u64, key: &str) -> Result<()> {
        for update in [
            "UPDATE sent SET key = NULL WHERE key = ?2 AND fate = 'beaten'",
            "UPDATE sent SET key = ?2 WHERE sequence = ?1 AND ifnull(key GLOB 'link/*', TRUE)
                 AND fate NOT IN ('beaten', 'void')",
            "UPDATE sent SET winner_key = ?2 WHERE sequence = ?1 AND ifnull(winner_key GLOB 'link/*', TRUE)
                 AND fate = 'beaten'",
        ] {
            let mut update = self.0.prepare_cached(update)?;
            update.execute(params![sequence, key])?;
        }
        Ok(())
    }

    /// The key that the row in this slot has given up.
    pub fn freed_key(&self, sequence: u64) -> Result<Option<String>> {
        let select = "SELECT key FROM freed WHERE sequence = ?";
        (self.0.query_row(select, [sequence], |row| row.get(0))).optional()
    }

    /// The slot after the last one whose row has given up its key.
    pub fn freed_end(&self) -> Result<u64> {
        let select = "SELECT coalesce(max(sequence) + 1, 0) FROM freed";
        (self.0.prepare_cached(select)?).query_row([], |row| row.get(0))
    }

    /// The rows from the slot `first` on that have given up their keys.
    pub fn freed_from(&self, first: u64) -> Result<Vec<(u64, String)>> {
        let select = "SELECT sequence, key FROM freed WHERE sequence >= ?";
        let mut select = self.0.prepare_cached(select)?;
        select.query_map([first], |row| row.try_into())?.collect()
    }

    /// Each key that a row has given up, with the first slot that had it.
    pub fn freed(&self) -> Result<HashMap<String, u64>> {
        let mut select = self
            .0
            .prepare("SELECT key, min(sequence) FROM freed GROUP BY key")?;
        select.query_map([], |row| row.try_into())?.collect()
    }

    /// The transfers from the slot `first` on that have moved money, or may.
    pub fn live_from(&self, first: u64) -> Result<Vec<Transfer>> {
        let rows = self.select(
            "WHERE sequence >= ? AND fate NOT IN ('beaten', 'void')",
            first,
        )?;
        let rows = rows.into_iter().map(|sent| sent.signed.transfer);
        Ok(rows.chain(self.winners(first..i64::MAX as u64)?).collect())
    }

    /// The last row that gave up `key`.
    pub fn by_freed_key(&self, key: &str) -> Result<Option<Sent>> {
        let clause = "WHERE sequence = (SELECT max(sequence) FROM freed WHERE key = ?)";
        Ok(self.select(clause, key)?.pop())
    }

    /// Each text that, with a number after it, is a key in use that begins with `prefix`.
    pub fn key_stems(&self, prefix: &str) -> Result<Vec<String>> {
        let mut select = self.0.prepare(
            "SELECT rtrim(key, '0123456789') FROM sent WHERE key > ?1 AND key < ?1 || char(0x10ffff)
             UNION SELECT rtrim(winner_key, '0123456789') FROM sent
                 WHERE winner_key > ?1 AND winner_key < ?1 || char(0x10ffff)
             UNION SELECT rtrim(key, '0123456789') FROM orders WHERE key > ?1 AND key < ?1 || char(0x10ffff)",
        )?;
        select.query_map([prefix], |row| row.get(0))?.collect()
    }

    /// The highest number that, after `stem`, is the key of a transfer that has moved money or may.
    pub fn last_numbered(&self, stem: &str) -> Result<Option<usize>> {
        let select = "
            SELECT max(CAST(substr(key, length(?1) + 1) AS INTEGER))
            FROM (SELECT key FROM sent WHERE fate != 'beaten' UNION ALL SELECT winner_key FROM sent
                  UNION ALL SELECT key FROM orders)
            WHERE key > ?1 AND key < ?1 || ':' AND rtrim(key, '0123456789') = ?1";
        self.0.query_row(select, [stem], |row| row.get(0))
    }

    /// The keys under which `recipient` has been paid `amount`, or may be.
    pub fn keys_paying(&self, recipient: Address, amount: u64) -> Result<Vec<String>> {
        let mut rows = self.rows_paying(&encode(&(recipient, amount)))?;
        rows.retain(|sent| sent.fate != Fate::Beaten);
        Ok(rows.into_iter().filter_map(|sent| sent.key).collect())
    }

    /// How many slots have a row.
    pub fn count(&self) -> Result<usize> {
        (self.0).query_row("SELECT count(*) FROM sent", [], |row| row.get(0))
    }
}

/// The transfer that beat a row, as if it had one of its own.
fn winner(receipt: &Receipt, key: Option<String>) -> Sent {
    Sent {
        signed: receipt.transfer().unsigned(),
        key,
        time: receipt.certificate.header.issued / 1000,
        fate: Fate::Confirmed,
    }
}
