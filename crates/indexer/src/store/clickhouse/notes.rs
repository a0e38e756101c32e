//! Notes: small values that a server keeps under a name.

use super::{block::Block, shard::Shard};
use crate::{
    position::{self},
    store::Result,
};

/// A note longer than this has its old versions dropped at once, and not when the server next merges.
const LONG_NOTE: usize = 1 << 20;

pub(super) async fn note(shard: &Shard, name: &str) -> Result<Option<Vec<u8>>> {
    let sql =
        format!("SELECT value FROM notes WHERE name = '{name}' ORDER BY version DESC LIMIT 1");
    Ok(shard
        .select(&sql, |columns, row| Some(columns.bytes(0, row)?.to_vec()))
        .await?
        .pop())
}

pub(super) async fn set_note(shard: &Shard, name: &str, value: &[u8]) -> Result<()> {
    let sql = format!("SELECT max(version) FROM notes WHERE name = '{name}'");
    let last = shard.number_after_inserts("notes", &sql).await?;
    let block = Block::of(&[(name, value)])
        .string("name", |(name, _)| name.as_bytes())
        .number("version", |_| position::now().max(last + 1))
        .string("value", |(_, value)| value)
        .finish();
    shard.insert("notes", "name, version, value", block).await?;

    if value.len() > LONG_NOTE {
        shard
            .execute(&format!("OPTIMIZE TABLE notes PARTITION '{name}' FINAL"))
            .await?;
    }
    Ok(())
}
