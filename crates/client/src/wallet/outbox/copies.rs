//! Whether the key has been seen to have [another copy](crate::Client::note_copy).

use super::Transaction;
use rusqlite::Result;

/// It has a row if so. This only chooses a gateway, so it has no version.
pub const COPIES: &str = "
    CREATE TABLE IF NOT EXISTS copies AS SELECT TRUE AS is_seen FROM sent WHERE signed_elsewhere LIMIT 1;";

impl Transaction<'_> {
    pub fn note_copy(&self) -> Result<()> {
        let insert = "INSERT INTO copies SELECT TRUE WHERE NOT EXISTS (SELECT 1 FROM copies)";
        self.0.prepare_cached(insert)?.execute([]).map(drop)
    }

    pub fn has_copy(&self) -> Result<bool> {
        self.0.prepare_cached("SELECT 1 FROM copies")?.exists([])
    }
}
