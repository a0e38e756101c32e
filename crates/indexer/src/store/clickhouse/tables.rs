//! Making the tables, on a server that can show what has become of their rows.

use super::{Result, Shard, StoreError};

/// The tables that an answer can leave something out for. A proof that is lost makes it fail instead.
pub const SEARCHED: [&str; 3] = ["transfers", "keys", "spans"];

/// With this setting, each row keeps the number of its insert through merges. Only a new table can be given it.
const NUMBERING: &str = "enable_block_number_column";

/// The settings that make a table sync each insert.
const SYNCING: &str =
    "fsync_after_insert = 1, fsync_part_directory = 1, min_rows_to_fsync_after_merge = 1";

fn statements() -> impl Iterator<Item = &'static str> {
    let statements = include_str!("../clickhouse.sql").trim_end();
    statements.split_terminator(';')
}

pub async fn create(shard: &Shard) -> Result<()> {
    let refuse = |why| {
        Err(StoreError::Unusable(format!(
            "ClickHouse at {} {why}",
            shard.name()
        )))
    };
    shard.create_database().await?;

    let sql = format!("SELECT count() FROM system.merge_tree_settings WHERE name = '{NUMBERING}'");
    if shard.number(&sql).await? == 0 {
        return refuse("is too old to show every loss of rows; upgrade it to version 26");
    }
    // In such a database a table has no UUID, so another could be put in its place unseen.
    let sql = "SELECT count() FROM system.databases WHERE name = currentDatabase() AND engine = 'Ordinary'";
    if shard.number(sql).await? > 0 {
        return refuse(
            "keeps this database in the obsolete engine Ordinary; convert it to Atomic, as with the server's \
             flag file convert_ordinary_to_atomic",
        );
    }

    for statement in statements() {
        shard.execute(statement).await?;
    }
    // A power cut that took the stamp in `lease` would look like another disk.
    for table in SEARCHED.into_iter().chain(["proofs", "notes", "lease"]) {
        let sql = format!("ALTER TABLE {table} MODIFY SETTING {SYNCING}");
        shard.execute(&sql).await?;
    }
    Ok(())
}

/// Gives [`NUMBERING`] to the tables of an older release, by linking their parts into new tables. No row is copied, and a
/// crash at any step only repeats it. To the [marks](super::marks) these are other tables, so each month is then read back.
pub async fn upgrade(shard: &Shard) -> Result<()> {
    for table in SEARCHED {
        let draft = format!("{table}_draft");
        let drop_the_draft =
            format!("DROP TABLE IF EXISTS {draft} SETTINGS max_table_size_to_drop = 0");
        shard.execute(&drop_the_draft).await?;
        let is_numbered = format!(
            "SELECT count() FROM system.tables WHERE database = currentDatabase() AND name = '{table}' \
             AND engine_full LIKE '%{NUMBERING} = 1%'"
        );
        if shard.number_after_inserts(table, &is_numbered).await? > 0 {
            continue;
        }

        tracing::info!(table, shard = shard.name(), "upgrading a table");
        let named = format!("EXISTS {table} (");
        let statement = statements().find(|it| it.contains(&named));
        let statement = statement.expect("each table has a statement");
        let statement = statement.replace(&named, &format!("EXISTS {draft} ("));
        shard.execute(&format!("{statement}, {SYNCING}")).await?;

        let months = format!(
            "SELECT DISTINCT toUInt64(partition) FROM system.parts WHERE active AND database = currentDatabase() AND table = '{table}'"
        );
        for month in shard.select(&months, |it, row| it.number(0, row)).await? {
            let link = format!("ALTER TABLE {draft} ATTACH PARTITION {month} FROM {table}");
            shard.execute(&link).await?;
        }
        shard
            .execute(&format!("EXCHANGE TABLES {table} AND {draft}"))
            .await?;
        shard.execute(&drop_the_draft).await?;
    }
    Ok(())
}
