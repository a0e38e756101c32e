//! Where rows are kept: one month of one table on one shard, and the numbers of its parts.

use crate::position::{Position, time_of};
use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{Timestamp, tz::Offset};
use std::cmp::Ordering;

/// A table, a month such as 202701, and the number of a shard.
pub type Place = (String, u64, u32);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// Of the parts that have rows.
    pub lowest: u64,
    pub highest: u64,
    pub rows: u64,
    /// The same two of all parts. A deletion leaves empty ones, which a merge may take in, or the server may drop.
    pub outermost: (u64, u64),
    /// A hash of the table's UUID, since another table can have the same numbers.
    pub table: u64,
}

impl Mark {
    pub fn follows(self, earlier: Self) -> bool {
        let (floor, ceiling) = earlier.outermost;
        let ends_rightly = match self.rows.cmp(&earlier.rows) {
            Ordering::Less => false,
            Ordering::Equal => (earlier.highest..=ceiling).contains(&self.highest),
            Ordering::Greater => self.highest > earlier.highest,
        };
        self.table == earlier.table
            && (floor..=earlier.lowest).contains(&self.lowest)
            && ends_rightly
    }
}

/// The partition that holds a position, such as 202701.
pub fn month_of(position: Position) -> u64 {
    let time = Timestamp::from_millisecond(time_of(position) as i64).unwrap_or(Timestamp::MAX);
    let date = Offset::UTC.to_datetime(time);
    date.year() as u64 * 100 + date.month() as u64
}
