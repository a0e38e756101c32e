//! The *stamp* that each write leaves in the `swaps` of an anchor's row, in SQL.
//!
//! Its high bits are the latest time at which any holder wrote the row. The next are a hash of the transaction that did, the
//! server's timeline and its cluster. A failover or a recovery to a point in time changes the timeline. A restored dump or logical
//! replication writes the row in another transaction. So such a row gives itself away. A restart of the server changes neither.
//!
//! Its low bits are zero. An older build adds one with each write, which leaves no stamp.

use crate::files::now;
use lantern_protocol::{Millis, time::WallTime};

const HASH_BITS: u32 = 20;
const ZERO_BITS: u32 = 10;
const TIME_SHIFT: u32 = HASH_BITS + ZERO_BITS;
const TIME_UNIT: Millis = 1_024;

/// An older build only counted its swaps. No count reaches this, and no stamp is below it.
const LEAST: i64 = 1 << 52;

fn hash(transaction: &str) -> String {
    format!(
        "(hashtext(concat_ws(' ', {transaction}, (SELECT system_identifier FROM pg_control_system()),
             CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END)) & {})",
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

/// Whether the row was put here by anything but the write that stamped it. One with no stamp gives `if_unstamped`.
pub(crate) fn is_foreign(if_unstamped: bool) -> String {
    format!(
        "(CASE WHEN lantern_anchors.swaps >= {LEAST} AND lantern_anchors.swaps % {} = 0
             THEN (lantern_anchors.swaps >> {ZERO_BITS}) % {} <> {} ELSE {if_unstamped} END)",
        1 << ZERO_BITS,
        1 << HASH_BITS,
        hash("lantern_anchors.xmin")
    )
}

/// A time after every write that led to `stamp`, by a second at most.
pub(crate) fn end(stamp: u64) -> WallTime {
    WallTime(((stamp >> TIME_SHIFT) + 1) * TIME_UNIT)
}
