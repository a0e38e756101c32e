//! Tallies, which show that what a search did not find is not there.
//!
//! SQLite has no checksums, and a row that is lost or altered just drops out of an answer. So the rows of each table
//! fall into *buckets*, and the sum of each bucket's weights is kept apart, by the transaction that writes them. A
//! search adds up the buckets that it has crossed. One that is empty has no tally, or a tally of zero.

use super::super::{KeyRow, Scope};
use crate::position::Window;
use rusqlite::{Connection, OptionalExtension as _, Result};
use siphasher::sip::SipHasher13;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

/// A row weighs one, and the remainders of its numbers by this prime. So any one bit shows, and no sum overflows.
const PRIME: u64 = (1 << 31) - 1;

/// The rows of one table, or the keys of one era.
#[derive(Clone, Copy)]
pub enum Kind {
    Keys(i64),
    Transfers,
    Spans,
    Eras,
}

impl Kind {
    fn number(self) -> i64 {
        match self {
            Self::Keys(era) => era,
            Self::Transfers => -1,
            Self::Spans => -2,
            Self::Eras => -3,
        }
    }

    /// A bucket is a column without this many of its last bits. That makes about 80 keys, a second of transfers, a
    /// minute of spans, or all eras.
    fn bucket(self) -> (&'static str, u32) {
        match self {
            Self::Keys(_) => ("key", 50),
            Self::Transfers => ("position", 31),
            Self::Spans => ("second", 6),
            Self::Eras => ("era", 62),
        }
    }

    /// The end of a query for the sum of the weights of the rows that meet `condition`.
    fn weight(self, condition: &str) -> String {
        let (rows, numbers) = match self {
            Self::Keys(era) => (format!("keys WHERE era = {era} AND"), "key position issued"),
            // The key of its id vouches for the rest of a row that can be read.
            Self::Transfers => (
                "transfers WHERE".into(),
                "position issued sequence length(sender) length(recipient) length(reference)",
            ),
            Self::Spans => (
                "spans WHERE".into(),
                "second first last transfers amount_high amount_low",
            ),
            Self::Eras => (
                "eras WHERE".into(),
                "era first last transfers earliest latest",
            ),
        };
        let terms = numbers.split(' ').map(|it| format!(" + {it} % {PRIME}"));
        let terms = String::from_iter(terms);
        format!("ifnull(sum(1{terms}), 0) FROM {rows} {condition}")
    }

    /// The buckets that hold these values of their column, and the condition that their rows meet.
    fn around(self, values: RangeInclusive<u64>) -> ([u64; 2], String) {
        let (column, bits) = self.bucket();
        let spare = (1 << bits) - 1;
        let (first, last) = (values.start() & !spare, values.end() | spare);
        let condition = format!("{column} BETWEEN {first} AND {last}");
        ([first >> bits, last >> bits], condition)
    }

    pub fn is_intact(self, reader: &Connection, values: RangeInclusive<u64>) -> Result<bool> {
        let (buckets, condition) = self.around(values);
        let sql = format!(
            "SELECT (SELECT {}) = ifnull(sum(sum), 0) FROM tallies WHERE kind = {} AND bucket BETWEEN ? AND ?",
            self.weight(&condition),
            self.number()
        );
        reader.query_row(&sql, buckets, |row| row.get(0))
    }

    /// Counts the rows that meet `condition` in, or with a `sign` of -1 out.
    pub fn count(self, writer: &Connection, sign: i64, condition: &str) -> Result<()> {
        let (column, bits) = self.bucket();
        let sql = format!(
            "INSERT INTO tallies SELECT {}, {column} >> {bits}, {sign} * {} GROUP BY 2 {OR_ADD}",
            self.number(),
            self.weight(condition)
        );
        writer.execute(&sql, []).map(drop)
    }

    /// Takes the buckets that hold these `values` as they now are.
    pub fn recount(self, writer: &Connection, values: RangeInclusive<u64>) -> Result<()> {
        let ([first, last], condition) = self.around(values);
        let sql = "DELETE FROM tallies WHERE kind = ? AND bucket BETWEEN ? AND ?";
        writer.execute(sql, (self.number(), first, last))?;
        self.count(writer, 1, &condition)
    }
}

pub const ALL: RangeInclusive<u64> = 0..=i64::MAX as u64;

const OR_ADD: &str = "ON CONFLICT DO UPDATE SET sum = sum + excluded.sum";

/// Counts in a commit's new `keys`, which no condition could find without reading all of their era.
pub fn count_keys(writer: &Connection, era: u64, keys: &[KeyRow]) -> Result<()> {
    let mut sums = BTreeMap::<u64, u64>::new();
    for row in keys {
        *sums.entry(row.key >> Kind::Keys(0).bucket().1).or_default() +=
            1 + row.key % PRIME + row.position % PRIME + row.issued % PRIME;
    }
    let sql = format!("INSERT INTO tallies VALUES (?, ?, ?) {OR_ADD}");
    let mut add = writer.prepare_cached(&sql)?;
    sums.into_iter()
        .try_for_each(|(bucket, sum)| add.execute([era, bucket, sum]).map(drop))
}

/// Whether the tallies have been made. Those of the eras are made last.
pub fn exist(reader: &Connection) -> Result<bool> {
    let sql = "SELECT 1 FROM tallies WHERE kind = ? UNION ALL SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM eras)";
    let found = reader.query_row(sql, [Kind::Eras.number()], |_| Ok(()));
    Ok(found.optional()?.is_some())
}

pub fn are_eras_intact(reader: &Connection) -> Result<bool> {
    let sql = "SELECT 1 FROM eras WHERE min(era, first, last, transfers, earliest, latest) < 0";
    Ok(!reader.prepare_cached(sql)?.exists([])? && Kind::Eras.is_intact(reader, ALL)?)
}

/// Whether all that `scope` goes by is as it was written. The eras must be.
pub fn is_intact(reader: &Connection, scope: &Scope) -> Result<bool> {
    let mut parts = Vec::new();
    match scope {
        Scope::Nothing => {}
        Scope::Rows(windows) => parts.extend(
            windows
                .iter()
                .map(|it| (Kind::Transfers, it.first..=it.last)),
        ),
        Scope::Spans(seconds) => parts.push((Kind::Spans, seconds.start..=seconds.end)),
        Scope::Keys(keys, Window { first, last }) => {
            let sql = "SELECT era FROM eras WHERE last >= ? AND first <= ?";
            let mut eras = reader.prepare_cached(sql)?;
            for era in eras.query_map([first, last], |row| row.get(0))? {
                let kind = Kind::Keys(era?);
                parts.extend(keys.iter().map(|&key| (kind, key..=key)));
            }
        }
    }
    for (kind, values) in parts {
        if !kind.is_intact(reader, values)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The kind of the notes' tallies. Each note is a bucket, and weighs a hash of its value.
const NOTES: i64 = -4;

fn hash(bytes: &[u8]) -> i64 {
    SipHasher13::new().hash(bytes).cast_signed()
}

pub fn count_note(writer: &Connection, name: &[u8], value: &[u8]) -> Result<()> {
    let sql = "INSERT OR REPLACE INTO tallies VALUES (?, ?, ?)";
    writer
        .execute(sql, [NOTES, hash(name), hash(value)])
        .map(drop)
}

/// Takes the notes as they now are. Returns whether each that was counted is as it was written.
pub fn recount_notes(writer: &Connection) -> Result<bool> {
    let mut take = writer.prepare("DELETE FROM tallies WHERE kind = ? RETURNING bucket, sum")?;
    let due = take.query_map([NOTES], |row| row.try_into())?;
    let mut due: BTreeSet<(i64, i64)> = due.collect::<Result<_>>()?;

    let mut select = writer.prepare("SELECT CAST(name AS BLOB), CAST(value AS BLOB) FROM notes")?;
    let mut notes = select.query([])?;
    while let Some(note) = notes.next()? {
        let (name, value): (Vec<u8>, Vec<u8>) = note.try_into()?;
        due.remove(&(hash(&name), hash(&value)));
        count_note(writer, &name, &value)?;
    }
    Ok(due.is_empty())
}
