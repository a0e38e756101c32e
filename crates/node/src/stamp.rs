//! The *stamp* that each write leaves in the `swaps` of an anchor's row, in SQL.
//!
//! Its high bits are the latest time at which any holder wrote the row. The next are a hash of the transaction that did, the
//! server's timeline, its cluster and its files. A failover or a recovery to a point in time changes the timeline. A restored dump or
//! logical replication writes the row in another transaction. A base backup or a copy makes the files anew. So such a row gives itself
//! away. A restart of the server changes none of those. But if the role may not look at files, every restart must count as a restore.
//!
//! A `chown` looks like new files too. But no files can be put back under a running server. So a row that was once found to be its
//! own stays so, for as long as it is the same *version*: the same write, in the same run of the server.
//!
//! Its low bits are zero. An older build adds one with each write, which leaves no stamp.

use crate::system::now;
use lantern_protocol::Millis;

const HASH_BITS: u32 = 20;
const ZERO_BITS: u32 = 10;
const TIME_SHIFT: u32 = HASH_BITS + ZERO_BITS;
const TIME_UNIT: Millis = 1_024;

/// An older build only counted its swaps. No count reaches this, and no stamp is below it.
const LEAST: i64 = 1 << 52;

/// Asks whether the role may use [`WHEN_FILES_WERE_MADE`]. PostgreSQL checks that even in a branch that is not taken.
pub(crate) const SEES_FILES: &str =
    "SELECT has_function_privilege('pg_stat_file(text, boolean)', 'EXECUTE')";

/// No copy can keep the time at which a file last changed. The server never changes the first of these, and leaves the second
/// whenever it starts from a base backup, which may have spared the first.
const WHEN_FILES_WERE_MADE: &str =
    "extract(epoch FROM (pg_stat_file('PG_VERSION', false)).change)::bigint,
    extract(epoch FROM (pg_stat_file('backup_label.old', true)).change)::bigint";
const WHEN_IT_STARTED: &str = "extract(epoch FROM pg_postmaster_start_time())";

/// Stands for one of those two, until the role is known.
const FILES: &str = ":files";

/// Makes `statements` that hold stamps ready to send.
pub(crate) fn complete(statements: &str, sees_files: bool) -> String {
    match sees_files {
        true => statements.replace(FILES, WHEN_FILES_WERE_MADE),
        false => statements.replace(FILES, WHEN_IT_STARTED),
    }
}

fn hash(transaction: &str) -> String {
    format!(
        "(hashtext(concat_ws(' ', {transaction}, (SELECT system_identifier FROM pg_control_system()),
             CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END, {FILES})) & {})",
        (1 << HASH_BITS) - 1
    )
}

/// The stamp of this transaction, for a row whose `last` one was that.
pub(crate) fn next(last: &str) -> String {
    let now = (now().0 / TIME_UNIT).cast_signed();
    let now = now.clamp(LEAST >> TIME_SHIFT, i64::MAX >> (TIME_SHIFT + 1));
    let hash = hash("pg_current_xact_id()::xid");
    format!(
        "((greatest({last} >> {TIME_SHIFT}, {now}::bigint) << {TIME_SHIFT}) | ({hash} << {ZERO_BITS}))"
    )
}

/// A hash of the row's version.
pub(crate) fn version() -> String {
    format!("hashtextextended(concat_ws(' ', lantern_anchors.xmin, {WHEN_IT_STARTED}), 0)")
}

/// Whether the row was put here by anything but the write that stamped it, or has no stamp. The `known` version was not.
pub(crate) fn is_foreign(known: Option<i64>) -> String {
    let is_known = known.map_or("false".into(), |it| format!("{} = '{it}'", version()));
    format!(
        "(CASE WHEN {is_known} THEN false
             WHEN lantern_anchors.swaps >= {LEAST} AND lantern_anchors.swaps % {} = 0
             THEN (lantern_anchors.swaps >> {ZERO_BITS}) % {} <> {} ELSE true END)",
        1 << ZERO_BITS,
        1 << HASH_BITS,
        hash("lantern_anchors.xmin"),
    )
}
