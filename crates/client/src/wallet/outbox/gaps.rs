//! Which slots the outbox knows nothing of, at a cost that does not grow with those that it does.

use super::Transaction;
use lantern_protocol::MAX_RUN;
use rusqlite::{OptionalExtension as _, Result};
use std::ops::Range;

/// These only save time, and stay true whichever release writes, so they have no version. `filled` has, for a lane's first
/// slot, one before which each has a row. Rows are never deleted.
pub const SHORTCUTS: &str = "
    CREATE TABLE IF NOT EXISTS filled (first INTEGER PRIMARY KEY, end INTEGER NOT NULL);
    CREATE INDEX IF NOT EXISTS unproved ON sent (sequence) WHERE fate = 'settled';
    CREATE INDEX IF NOT EXISTS elsewhere ON sent (sequence) WHERE fate = 'beaten' OR signed_elsewhere;";

impl Transaction<'_> {
    /// How many of these slots have been used, in any lane, by a transfer that has no row. A row that settled with no
    /// receipt does not count: any transfer may be there.
    pub fn unknown(&self, sequences: Range<u64>) -> Result<u64> {
        let mut rows = self.rows()?;
        rows.top.next = rows.top.sequences().end;
        let mut unknown = 0;
        for row in rows.closed.iter().chain([&rows.top]) {
            let slots = row.used(&sequences);
            unknown += self.without_rows(row.used(&(0..u64::MAX)).start, &slots)?;
            for fate in ["settled", "held", "void"] {
                unknown += self.count_where(&format!("fate = '{fate}'"), &slots)?;
            }
        }
        Ok(unknown)
    }

    /// How many of `slots` have no row, in the lane whose payments begin at `first`.
    fn without_rows(&self, first: u64, slots: &Range<u64>) -> Result<u64> {
        let mut select = (self.0).prepare_cached("SELECT end FROM filled WHERE first = ?")?;
        let filled = select.query_row([first], |row| row.get(0)).optional()?;
        let filled = filled.unwrap_or(first);
        let rest = filled.clamp(slots.start, slots.end)..slots.end;
        let lacking = rest.end - rest.start - self.count_where("TRUE", &rest)?;
        // To note it costs a sync, so that is done seldom.
        if lacking == 0 && rest.start == filled && rest.end - filled >= MAX_RUN as u64 {
            (self.0).execute("REPLACE INTO filled VALUES (?, ?)", [first, rest.end])?;
        }
        Ok(lacking)
    }

    fn count_where(&self, condition: &str, slots: &Range<u64>) -> Result<u64> {
        let mut count = self.0.prepare_cached(&format!(
            "SELECT count(*) FROM sent WHERE sequence >= ? AND sequence < ? AND {condition}"
        ))?;
        count.query_row([slots.start, slots.end], |row| row.get(0))
    }
}

/// How much this thread has read from files.
#[cfg(all(test, target_os = "linux"))]
pub fn bytes_read() -> u64 {
    let io = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    io.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// Bug Z3106.
#[cfg(target_os = "linux")]
#[test]
fn a_review_reads_little_of_a_long_history_and_still_finds_each_gap() {
    let (folder, owner) = (tempfile::tempdir().unwrap(), Default::default());
    let open = || super::Outbox::open(&folder.path().join("outbox"), owner).unwrap();
    let fill = "WITH RECURSIVE slots(slot) AS (SELECT 0 UNION ALL SELECT slot + 1 FROM slots LIMIT 50000)
                INSERT INTO sent (sequence, signed, fate)
                SELECT slot, zeroblob(160), iif(slot = 7, 'settled', 'confirmed') FROM slots WHERE slot != 49990";
    let gaps = |books: Transaction<'_>| {
        books.0.execute(fill, [])?;
        Ok([20_000..50_000, 0..50_000, 0..49_000, 8..49_000].map(|it| books.unknown(it).unwrap()))
    };
    assert_eq!(open().transact(gaps).unwrap(), [1, 2, 1, 0]);

    let before = bytes_read();
    let review = |books: Transaction<'_>| {
        let (all, unproved) = (0..50_002, books.last_unproved(0..50_002)?);
        Ok((
            books.unknown(all.clone())?,
            unproved,
            books.unnamed(all)?.len(),
        ))
    };
    assert_eq!(open().transact(review).unwrap(), (4, Some(7), 0));
    assert!(bytes_read() - before < 1 << 20, "all of it is 9 MB");
}
