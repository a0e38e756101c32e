//! Finding rows by what they pay, at a cost that does not grow with the history.
//!
//! An index would dirty a page for each row of a payout. So rows are indexed by the first search that finds a run of them
//! waiting, and a search reads the few that are newer.

use super::Transaction;
use crate::Sent;
use lantern_protocol::{MAX_RUN, Reference};
use rusqlite::{Result, params};

/// These only save time, and stay true whichever release writes, so they have no version. Every row before `indexed.end` is in
/// `by_contents`, and in `by_reference` if it was signed elsewhere. No row's transfer ever changes.
pub const SHORTCUTS: &str = "
    CREATE TABLE IF NOT EXISTS indexed AS SELECT 0 AS end;
    CREATE TABLE IF NOT EXISTS by_contents (bytes BLOB, sequence INTEGER, PRIMARY KEY (bytes, sequence)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS by_reference (bytes BLOB, sequence INTEGER, PRIMARY KEY (bytes, sequence)) WITHOUT ROWID;
    CREATE TRIGGER IF NOT EXISTS indexing AFTER INSERT ON sent WHEN new.sequence < (SELECT end FROM indexed) BEGIN
        INSERT INTO by_contents VALUES (substr(new.signed, 41, 56), new.sequence);
        INSERT INTO by_reference SELECT substr(new.signed, 81, 16), new.sequence WHERE new.signed_elsewhere;
    END;";

const CATCH_UP: &str = "
    INSERT INTO by_contents SELECT substr(signed, 41, 56), sequence FROM sent
        WHERE sequence >= (SELECT end FROM indexed) ORDER BY 1;
    INSERT INTO by_reference SELECT substr(signed, 81, 16), sequence FROM sent
        WHERE sequence >= (SELECT end FROM indexed) AND signed_elsewhere ORDER BY 1;
    UPDATE indexed SET end = (SELECT max(sequence) + 1 FROM sent);";

impl Transaction<'_> {
    /// The rows whose recipient, amount and reference begin with `bytes`, in order.
    pub(super) fn rows_paying(&self, bytes: &[u8]) -> Result<Vec<Sent>> {
        let slots = self.slots_paying(bytes)?.into_iter();
        (slots.filter_map(|slot| self.by_sequence(slot).transpose())).collect()
    }

    /// The slots of those.
    pub(super) fn slots_paying(&self, bytes: &[u8]) -> Result<Vec<u64>> {
        let end = self.indexed()?;
        let mut select = self.0.prepare_cached(
            "SELECT sequence FROM by_contents WHERE bytes BETWEEN ?1 AND ?2
             UNION ALL SELECT sequence FROM sent WHERE sequence >= ?3 AND substr(signed, 41, length(?1)) = ?1",
        )?;
        let last = [bytes, &[u8::MAX; size_of::<Reference>()]].concat();
        let slots = select.query_map(params![bytes, last, end], |row| row.get(0))?;
        let mut slots: Vec<u64> = slots.collect::<Result<_>>()?;
        slots.sort_unstable();
        Ok(slots)
    }

    /// The slots of the rows from elsewhere that have `reference`.
    pub(super) fn slots_with(&self, Reference(bytes): Reference) -> Result<Vec<u64>> {
        let end = self.indexed()?;
        let mut select = self.0.prepare_cached(
            "SELECT sequence FROM by_reference WHERE bytes = ?1
             UNION ALL SELECT sequence FROM sent WHERE sequence >= ?2 AND signed_elsewhere AND substr(signed, 81, 16) = ?1",
        )?;
        (select.query_map(params![bytes, end], |row| row.get(0))?).collect()
    }

    /// The slot before which every row is indexed. At most a run of rows follow it.
    fn indexed(&self) -> Result<u64> {
        let mut is_behind = self.0.prepare_cached(
            "SELECT 1 FROM sent WHERE sequence >= (SELECT end FROM indexed) LIMIT 1 OFFSET ?",
        )?;
        if is_behind.exists([MAX_RUN])? {
            self.0.execute_batch(CATCH_UP)?;
        }
        let mut select = self.0.prepare_cached("SELECT end FROM indexed")?;
        select.query_row([], |row| row.get(0))
    }
}

/// Bug Z3106.
#[cfg(target_os = "linux")]
#[test]
fn a_search_reads_little_of_a_long_history_and_finds_old_late_and_new_rows() {
    use crate::Payment;
    use lantern_protocol::Address;

    let (folder, owner) = (tempfile::tempdir().unwrap(), Address([1; 32]));
    let open = || super::Outbox::open(&folder.path().join("outbox"), owner).unwrap();
    let payment = |slot: u64| {
        let payment = Payment {
            recipient: Address([2; 32]),
            amount: 1 + slot,
            key: Some(slot.to_string()),
            ..Payment::default()
        };
        payment.stamped(owner)
    };
    let transfer = |slot| payment(slot).transfer(owner, slot);
    let find = |books: &Transaction<'_>, slot| {
        let by_stamp = Payment {
            amount: u64::MAX,
            ..payment(slot)
        };
        let by_amount = Payment {
            key: None,
            ..payment(slot)
        };
        for like in [by_stamp, by_amount] {
            let found = books.elsewhere_like(0..u64::MAX >> 1, true, owner, &[like])?;
            let found = Vec::from_iter(found.iter().map(|it| it.transfer));
            assert_eq!(found, [transfer(slot)]);
        }
        let row = books.by_contents(lantern_wallet_rules::contents(&transfer(slot)))?;
        assert_eq!(row.unwrap().signed.transfer, transfer(slot));
        Ok(())
    };
    let fill = |books: Transaction<'_>| {
        for slot in (0..20_000).filter(|slot| *slot != 9) {
            books.adopt(&transfer(slot).unsigned())?;
        }
        find(&books, 7)?;
        books.adopt(&transfer(9).unsigned())?;
        Ok(books.adopt(&transfer(20_000).unsigned())?)
    };
    open().transact(fill).unwrap();

    let before = super::gaps::bytes_read();
    let find_all =
        |books: Transaction<'_>| [7, 9, 20_000].iter().try_for_each(|it| find(&books, *it));
    open().transact(find_all).unwrap();
    let read = super::gaps::bytes_read() - before;
    assert!(read < 1 << 20, "{read}: the rows are 3.6 MB");
}
