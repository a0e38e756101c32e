//! What the outbox keeps for contests, lanes and tills.
//!
//! The send queue has one row for each slot. What is *known* is kept apart from it: every transfer of the account that
//! the network has shown, rivals too, and the openings, refunds and call-offs that this folder has signed.

use super::{Transaction, column};
use crate::{Rows, Sent};
use lantern_protocol::{SignedTransfer, Transfer, encode};
use lantern_wallet_rules::{Known, Row, Rules, Standing, Till};
use rusqlite::{OptionalExtension as _, Result, params};
use std::ops::Range;

/// What version 7 added. `lanes` has the account's rows as they were last read, and the first sequence that may be
/// signed or sent: that of the highest lane, or of an opening that has not settled.
pub const LANES: &str = "
    CREATE TABLE IF NOT EXISTS known (
        transfer BLOB PRIMARY KEY,
        sequence INTEGER NOT NULL,
        signed BLOB NOT NULL
    );
    CREATE TABLE IF NOT EXISTS lanes AS SELECT NULL AS rows, 0 AS gate;
    CREATE TABLE IF NOT EXISTS tills (sequence INTEGER PRIMARY KEY, unasked_until INTEGER NOT NULL, expires INTEGER);
    CREATE INDEX IF NOT EXISTS held ON sent (sequence) WHERE fate = 'held';";

impl Transaction<'_> {
    /// Adds a transfer, whose signature has been checked, to what is known.
    pub fn learn(&self, signed: &SignedTransfer) -> Result<()> {
        let transfer = &signed.transfer;
        self.0
            .prepare_cached("INSERT OR IGNORE INTO known VALUES (?, ?, ?)")?
            .execute(params![encode(transfer), transfer.sequence, encode(signed)])
            .map(drop)
    }

    pub fn unlearn(&self, transfer: &Transfer) -> Result<()> {
        let delete = "DELETE FROM known WHERE transfer = ?";
        self.0.execute(delete, [encode(transfer)]).map(drop)
    }

    /// What is known, and waits for an outside signer.
    pub fn known_blanks(&self) -> Result<Vec<SignedTransfer>> {
        let select = "SELECT signed FROM known WHERE substr(signed, -64) = zeroblob(64)";
        let mut select = self.0.prepare_cached(select)?;
        select.query_map([], |row| column(row, 0))?.collect()
    }

    /// All that is known.
    pub fn all_known(&self) -> Result<Known> {
        let mut select = self.0.prepare_cached("SELECT transfer FROM known")?;
        select
            .query_map([], |row| column::<Transfer>(row, 0))?
            .collect()
    }

    /// A transfer that is known, with its signature. Another process may have seen its slot settled, and dropped it.
    pub fn signature_of(&self, transfer: &Transfer) -> Result<Option<SignedTransfer>> {
        self.0
            .prepare_cached("SELECT signed FROM known WHERE transfer = ?")?
            .query_row([encode(transfer)], |row| column(row, 0))
            .optional()
    }

    /// The first known transfer in these slots.
    pub fn first_known(&self, sequences: Range<u64>) -> Result<Option<SignedTransfer>> {
        let select =
            "SELECT signed FROM known WHERE sequence >= ? AND sequence < ? ORDER BY sequence";
        self.0
            .query_row(select, [sequences.start, sequences.end], |row| {
                column(row, 0)
            })
            .optional()
    }

    /// The closed rows as they were last read. Of the highest, only the lane is kept up, and the least that it was credited.
    pub fn rows(&self) -> Result<Rows> {
        let select = "SELECT rows FROM lanes WHERE rows NOTNULL";
        let rows = self.0.query_row(select, [], |row| column(row, 0));
        Ok(rows.optional()?.unwrap_or_default())
    }

    /// Keeps what a quorum read showed the account to have been `credited`.
    pub fn note_credited(&self, credited: u128) -> Result<()> {
        let mut rows = self.rows()?;
        if rows.top.credited != credited {
            rows.top.credited = credited;
            (self.0).execute("UPDATE lanes SET rows = ?", [encode(&rows)])?;
        }
        Ok(())
    }

    /// How many rows are void or beaten. Each may have left a payment free to be signed.
    pub fn dead(&self) -> Result<u64> {
        let count = "SELECT (SELECT count(*) FROM sent WHERE fate = 'void') + count(*) FROM sent WHERE fate = 'beaten'";
        self.0
            .prepare_cached(count)?
            .query_row([], |row| row.get(0))
    }

    /// Takes in a read of every row, and what that shows of the payments in closed lanes. Says whether the slot of any of
    /// those has just been found settled.
    pub fn note_rows(&self, rules: &Rules, rows: &Rows) -> Result<bool> {
        // Another process may have stored a later read.
        let stored = self.rows()?;
        let progress = |rows: &Rows| {
            let settled = rows
                .closed
                .iter()
                .map(|row| row.next - row.sequences().start);
            (rows.top.lane(), settled.sum::<u64>())
        };
        if progress(rows) >= progress(&stored) && rows.closed != stored.closed {
            self.0
                .execute("UPDATE lanes SET rows = ?", [encode(rows)])?;
        }

        let mut forget =
            (self.0).prepare_cached("DELETE FROM known WHERE sequence >= ? AND sequence < ?")?;
        for row in rows.closed.iter().chain([&rows.top]) {
            forget.execute([row.sequences().start, row.next])?;
        }

        let mut has_settled = false;
        for row in &rows.closed {
            self.hold_before(row.sequences().end)?;
            // A release that knew nothing of lanes took every slot below the highest for settled.
            self.0
                .prepare_cached("UPDATE sent SET fate = 'held' WHERE fate = 'settled' AND sequence >= ? AND sequence < ?")?
                .execute([row.next, row.sequences().end])?;
            for Sent { signed, .. } in self.held_in(row)? {
                let change = match rules.standing(&signed.transfer, row, true) {
                    Standing::Open | Standing::Held => continue,
                    Standing::Void => "fate = 'void', key = NULL",
                    Standing::Settled => {
                        has_settled = true;
                        "fate = 'settled'"
                    }
                };
                self.0
                    .prepare_cached(&format!("UPDATE sent SET {change} WHERE sequence = ?"))?
                    .execute([signed.transfer.sequence])?;
            }
        }
        Ok(has_settled)
    }

    /// The first sequence that may be signed or sent.
    pub fn gate(&self) -> Result<u64> {
        self.0
            .query_row("SELECT gate FROM lanes", [], |row| row.get(0))
    }

    /// Stops payments before the sequence `gate`. Those after it go on, as when an opening can no longer be certified.
    pub fn set_gate(&self, gate: u64) -> Result<()> {
        let gate = gate.max(self.rows()?.top.sequences().start);
        if gate == self.gate()? {
            return Ok(());
        }
        self.0.execute("UPDATE lanes SET gate = ?", [gate])?;
        let release = "UPDATE sent SET fate = 'pending' WHERE fate = 'held' AND sequence >= ?";
        self.0.execute(release, [gate])?;
        self.hold_before(gate)
    }

    fn hold_before(&self, end: u64) -> Result<()> {
        let hold = "UPDATE sent SET fate = 'held' WHERE fate = 'pending' AND sequence < ?";
        self.0.prepare_cached(hold)?.execute([end]).map(drop)
    }

    /// The payments that are held, in order.
    pub fn held(&self) -> Result<Vec<Sent>> {
        self.select("WHERE fate = 'held' AND sequence >= ? ORDER BY sequence", 0)
    }

    fn held_in(&self, row: &Row) -> Result<Vec<Sent>> {
        let mut held = self.held()?;
        held.retain(|sent| row.sequences().contains(&sent.signed.transfer.sequence));
        Ok(held)
    }

    /// When the payment in this slot may be sent, if it was made at a till or is being called off.
    pub fn till(&self, sequence: u64) -> Result<Option<Till>> {
        let till = |row: &rusqlite::Row<'_>| {
            Ok(Till {
                unasked_until: row.get(0)?,
                expires: row.get(1)?,
            })
        };
        self.0
            .prepare_cached("SELECT unasked_until, expires FROM tills WHERE sequence = ?")?
            .query_row([sequence], till)
            .optional()
    }

    /// The slots of the pending payments that have a [`Till`], in order.
    pub fn pending_tills(&self) -> Result<Vec<u64>> {
        let select = "SELECT sequence FROM sent WHERE fate = 'pending'
                          AND EXISTS (SELECT 1 FROM tills WHERE tills.sequence = sent.sequence) ORDER BY sequence";
        let mut select = self.0.prepare_cached(select)?;
        select.query_map([], |row| row.get(0))?.collect()
    }

    /// The payment in this slot and its terms, if it is pending at a till.
    pub fn pending_till(&self, sequence: u64) -> Result<Option<(Transfer, Till)>> {
        let pending = self.select("WHERE sequence = ? AND fate = 'pending'", sequence)?;
        Ok((pending.first().map(|sent| sent.signed.transfer)).zip(self.till(sequence)?))
    }

    /// The first pending payment in these slots that its owner has not cancelled.
    pub fn first_wanted(&self, mut sequences: Range<u64>) -> Result<Option<Sent>> {
        let clause = "WHERE fate = 'pending' AND sequence >= ? ORDER BY sequence LIMIT 1";
        while let Some(sent) = self.select(clause, sequences.start)?.pop()
            && sequences.contains(&sent.signed.transfer.sequence)
        {
            let sequence = sent.signed.transfer.sequence;
            if !self.till(sequence)?.is_some_and(|till| till.is_cancelled()) {
                return Ok(Some(sent));
            }
            sequences.start = sequence + 1;
        }
        Ok(None)
    }

    /// The signed link that the payment in this slot is for.
    pub fn link(&self, sequence: u64) -> Result<Option<String>> {
        let select = "SELECT link FROM links WHERE sequence = ?";
        (self.0.query_row(select, [sequence], |row| row.get(0))).optional()
    }

    pub fn add_link(&self, sequence: u64, link: &str) -> Result<()> {
        let insert = "INSERT OR IGNORE INTO links VALUES (?, ?)";
        self.0.execute(insert, params![sequence, link]).map(drop)
    }

    /// Notes that the shop no longer wants the payment in this slot.
    pub fn close_till(&self, sequence: u64) -> Result<()> {
        match self.till(sequence)? {
            Some(till) if till.is_cancelled() => Ok(()),
            _ => self.set_till(sequence, Till::CLOSED),
        }
    }

    pub fn set_till(&self, sequence: u64, till: Till) -> Result<()> {
        let expires = till.expires.map(|time| time.min(i64::MAX as u64));
        self.0
            .prepare_cached("REPLACE INTO tills VALUES (?, ?, ?)")?
            .execute(params![sequence, till.unasked_until, expires])
            .map(drop)
    }
}
