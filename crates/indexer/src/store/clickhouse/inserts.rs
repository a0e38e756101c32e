//! Telling inserts apart, so that no stray rows can make up for lost ones.
//!
//! The [stock](super::stock) only counts rows. But each row also keeps the *block number* of its insert, which the server
//! gives out in rising order. So whenever a month has grown, two more things are asked, which read only the parts that have new rows:
//!
//! 1. The rows whose blocks were there at the last look are as many as they were. A stray insert is never among them.
//! 2. What the indexer has inserted since is there, by a checksum. From the next look on, those rows come under 1.
//!
//! If either fails, or takes too long since a huge part has just taken in the new rows, the month is [in doubt](super::marks).

use super::{
    Result, Shard,
    place::{Mark, Place, month_of},
    shard::took_too_long,
};
use crate::{
    position::{PER_DAY, Position},
    store::{KeyRow, Row, Span, commit},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The condition for a month's rows in blocks after `block`. A part's name ends with its last block, so older parts are
/// passed over. One that was attached from another table has that table's numbers in its rows, and a new one in its name.
fn after_block(month: u64, block: u64) -> String {
    format!(
        "_partition_id = '{month}' AND toUInt64(splitByChar('_', _part)[3]) > {block} AND {BLOCK} > {block}"
    )
}
const BLOCK: &str = "greatest(_block_number, toUInt64(splitByChar('_', _part)[2]))";

/// Whether a place that has grown still has every row that it had `earlier`.
pub async fn keeps_older_rows(
    shard: &Shard,
    (table, month, _): &Place,
    earlier: Mark,
    now: Mark,
) -> Result<bool> {
    let sql = format!(
        "SELECT count() FROM {table} WHERE {} AND {BLOCK} <= {}",
        after_block(*month, earlier.highest),
        now.highest
    );
    let newer = number_in_time(shard, &sql).await?;
    Ok(newer.is_some_and(|newer| now.rows >= earlier.rows + newer))
}

/// To ask again would only take too long again.
async fn number_in_time(shard: &Shard, sql: &str) -> Result<Option<u64>> {
    match shard.number(sql).await {
        Err(error) if took_too_long(&error) => Ok(None),
        number => number.map(Some),
    }
}

/// A row that has a checksum.
pub trait Weighed {
    const TABLE: &str;
    fn position(&self) -> Position;
    /// What [`weight_in_sql`] gives for it.
    fn weight(&self) -> u64;
}

/// The column that holds a table's position, and a row's weight.
fn weight_in_sql(table: &str) -> (&'static str, &'static str) {
    match table {
        KeyRow::TABLE => ("position", commit::WEIGHT),
        Span::TABLE => (
            "last",
            "(second + first + transfers + amount_high + amount_low) * (last * 2 + 1)",
        ),
        _ => ("position", "issued * (position * 2 + 1)"),
    }
}

impl Weighed for KeyRow {
    const TABLE: &str = "keys";

    fn position(&self) -> Position {
        self.position
    }

    fn weight(&self) -> u64 {
        commit::weight(self)
    }
}

/// Its other columns are checked against its keys whenever it is shown.
impl Weighed for Row {
    const TABLE: &str = "transfers";

    fn position(&self) -> Position {
        self.position
    }

    fn weight(&self) -> u64 {
        self.issued.wrapping_mul(self.position << 1 | 1)
    }
}

impl Weighed for Span {
    const TABLE: &str = "spans";

    fn position(&self) -> Position {
        self.head.last
    }

    fn weight(&self) -> u64 {
        let columns = [
            self.head.first,
            self.head.transfers,
            self.amount_high(),
            self.amount_low(),
        ];
        let sum = columns.into_iter().fold(self.second, u64::wrapping_add);
        sum.wrapping_mul(self.head.last << 1 | 1)
    }
}

/// Rows that the indexer has inserted in one place, and that no look has yet found there.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Insert {
    pub place: Place,
    /// They are all the rows from `first` through `last` in blocks after this.
    after_block: u64,
    first: Position,
    last: Position,
    sum: u64,
    /// Whether later commits may be added to it. An earlier process may have left other rows in between.
    #[borsh(skip)]
    is_open: bool,
}

impl Insert {
    /// The inserts that put `rows` on a shard: one for each month. `last_block` gives a place's before that.
    pub fn of<T: Weighed>(
        rows: &[T],
        shard: usize,
        last_block: impl Fn(&Place) -> u64,
    ) -> Vec<Self> {
        let mut days = BTreeMap::new();
        for row in rows {
            let at = row.position();
            let insert = days.entry(at / PER_DAY).or_insert_with(|| {
                let place = (T::TABLE.to_owned(), month_of(at), shard as u32);
                Self {
                    after_block: last_block(&place),
                    place,
                    first: at,
                    last: at,
                    sum: 0,
                    is_open: true,
                }
            });
            (insert.first, insert.last) = (insert.first.min(at), insert.last.max(at));
            insert.sum = insert.sum.wrapping_add(row.weight());
        }
        days.into_values().collect()
    }

    pub async fn is_on(&self, shard: &Shard) -> Result<bool> {
        let Self { first, last, .. } = self;
        let (table, month, _) = &self.place;
        let (position, weight) = weight_in_sql(table);
        let blocks = after_block(*month, self.after_block);
        // An insert that was repeated may have arrived twice. It is slower to allow for that, so it is tried second.
        for sum in ["sum", "sumDistinct"] {
            let sql = format!(
                "SELECT {sum}({weight}) FROM {table} WHERE {position} >= {first} AND {position} <= {last} AND {blocks}"
            );
            if number_in_time(shard, &sql).await? == Some(self.sum) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The inserts that have yet to be found.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Unseen(Vec<Insert>);

impl Unseen {
    pub fn iter(&self) -> impl Iterator<Item = &Insert> {
        self.0.iter()
    }

    /// Adds a commit's. Commits follow each other, so they are joined, and the list stays short however long no look succeeds.
    pub fn add_commit(&mut self, inserts: &[Insert]) {
        for new in inserts {
            match self
                .0
                .iter_mut()
                .find(|it| it.is_open && it.place == new.place)
            {
                Some(open) => (open.last, open.sum) = (new.last, open.sum.wrapping_add(new.sum)),
                None => self.0.push(new.clone()),
            }
        }
    }

    /// Adds a repair's.
    pub fn add_apart(&mut self, inserts: Vec<Insert>) {
        let close = |insert| Insert {
            is_open: false,
            ..insert
        };
        self.0.extend(inserts.into_iter().map(close));
    }

    /// Takes out one that has been found, and leaves any commits that have been added to it since.
    pub fn remove(&mut self, found: &Insert) {
        let start = |it: &Insert| (it.place.clone(), it.after_block, it.first);
        self.0.retain_mut(|it| {
            if start(it) == start(found) {
                (it.first, it.sum) = (found.last + 1, it.sum.wrapping_sub(found.sum));
            }
            it.first <= it.last
        });
    }
}

#[test]
fn a_commit_that_is_made_during_a_look_is_left_for_the_next() {
    let commit = |position| {
        let key = KeyRow {
            key: 7,
            position,
            issued: 1,
        };
        Insert::of(&[key], 0, |_| 0)
    };
    let mut unseen = Unseen::default();
    unseen.add_commit(&commit(10));
    unseen.add_commit(&commit(20));
    let found = unseen.0[0].clone();
    unseen.add_commit(&commit(21));

    // Two looks may find the same.
    for _ in 0..2 {
        unseen.remove(&found);
        assert_eq!(unseen.0, commit(21));
    }
    unseen.remove(&commit(21)[0]);
    assert_eq!(unseen.0, []);
}
