//! The [seals](crate::wallet::seal) of rows that wait for an outside signer.

use super::Transaction;
use lantern_protocol::{Transfer, encode};
use rusqlite::{OptionalExtension as _, Result};

/// What version 9 added. A seal is of no more use once its slot has a receipt.
pub const SEALS: &str = "
    CREATE TABLE IF NOT EXISTS seals (sequence INTEGER PRIMARY KEY, seal BLOB NOT NULL);
    CREATE TRIGGER IF NOT EXISTS unsealing AFTER UPDATE OF bundle ON sent
        BEGIN DELETE FROM seals WHERE sequence = new.sequence; END;";

/// The seals of openings, refunds and call-offs, which may share a slot. Earlier releases never read them, so they have no version.
pub const UPKEEP: &str =
    "CREATE TABLE IF NOT EXISTS upkeep_seals (transfer BLOB PRIMARY KEY, seal BLOB NOT NULL);";

impl Transaction<'_> {
    pub fn set_seal(&self, transfer: &Transfer, seal: &[u8]) -> Result<()> {
        let mut replace = self.0.prepare_cached("REPLACE INTO seals VALUES (?, ?)")?;
        replace.execute((transfer.sequence, seal)).map(drop)
    }

    pub fn set_upkeep_seal(&self, transfer: &Transfer, seal: &[u8]) -> Result<()> {
        let replace = "REPLACE INTO upkeep_seals VALUES (?, ?)";
        self.0.execute(replace, (encode(transfer), seal)).map(drop)
    }

    pub fn seal(&self, transfer: &Transfer) -> Result<Option<Vec<u8>>> {
        let mut select = self.0.prepare_cached(
            "SELECT seal FROM upkeep_seals WHERE transfer = ? UNION ALL SELECT seal FROM seals WHERE sequence = ?",
        )?;
        (select.query_row((encode(transfer), transfer.sequence), |row| row.get(0))).optional()
    }
}
