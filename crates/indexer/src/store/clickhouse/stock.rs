//! The stock, which shows that what a search did not find is not there.
//!
//! ClickHouse never changes a part, and checks each against its checksum. So a row can drop out of an answer only with
//! its whole part, or by a mutation. Each server knows its count of rows and its mutations without reading any data.
//! The indexer keeps a note of what those should be. Counts are added up over the shards, so a month may be moved.
//! That its copy is faithful is for the [marks](super::marks) to ask, and that no [stray insert](super::inserts) fills a count.

use super::{
    Result, Shard,
    marks::Sight,
    place::{Mark, month_of},
};
use crate::position::{PER_DAY, Position, time_of};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use std::collections::BTreeMap;

/// The [searched](super::tables::SEARCHED) tables.
const TABLES: &str = "database = currentDatabase() AND table IN ('transfers', 'keys', 'spans')";

/// The last mutation that a part has been through, or 0. It outlasts the server's record of a mutation that is killed.
const MUTATED_BY: &str = "toUInt64OrZero(splitByChar('_', name)[5])";

/// The UUID of a part's table.
const UUID: &str = "extract(path, '/store/[0-9a-f]{3}/([0-9a-f-]{36})/')";

/// What a server's answer has in place of a month, beside a number that is no count of rows.
const BY_THE_LIST: u64 = 0;
const BY_THE_PARTS: u64 = 1;
const UNFINISHED: u64 = 2;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Stock {
    /// The rows of each table in each month.
    rows: BTreeMap<(String, u64), u64>,
    /// The most that have been seen of those on each shard. So a month's copies do not make up for a loss, while it
    /// is being moved. A shard may only drop all of them.
    seen: BTreeMap<(String, u64, u32), u64>,
    /// Two numbers for each table on each shard. One rises whenever a listed mutation begins, changes a part, or ends.
    /// The other is the last that any part has been through. Either may fall, so a sum of them could hide a rise.
    mutations: BTreeMap<(String, u64, u32), u64>,
    /// How many mutations are under way. One that goes may have changed more parts, even if it was killed.
    unfinished: u64,
}

impl Stock {
    pub const NOTE: &str = "stock";

    /// What the servers hold now, and in which blocks.
    pub async fn of(shards: &[Shard]) -> Result<(Self, Sight)> {
        let no_blocks = "toUInt64(0) AS lowest, toUInt64(0) AS highest, \
                         toUInt64(0) AS bottom, toUInt64(0) AS top, toUInt64(0) AS identity";
        let sql = format!(
            "SELECT table, toUInt64(partition) AS month, sum(rows), \
             toUInt64(minIf(min_block_number, rows > 0)) AS lowest, \
             toUInt64(maxIf(max_block_number, rows > 0)) AS highest, \
             toUInt64(min(min_block_number)) AS bottom, toUInt64(max(max_block_number)) AS top, \
             max(cityHash64({UUID})) AS identity \
             FROM system.parts WHERE active AND {TABLES} GROUP BY table, month UNION ALL \
             SELECT table, toUInt64({BY_THE_LIST}) AS month, \
             toUInt64((toUInt64(max(create_time)) * 1024 + count() + sum(is_done)) * 16384 - sum(parts_to_do)), \
             {no_blocks} \
             FROM system.mutations WHERE {TABLES} GROUP BY table UNION ALL \
             SELECT table, toUInt64({BY_THE_PARTS}) AS month, max({MUTATED_BY}), {no_blocks} \
             FROM system.parts WHERE active AND {TABLES} AND {MUTATED_BY} > 0 GROUP BY table UNION ALL \
             SELECT '' AS name, toUInt64({UNFINISHED}) AS month, toUInt64(countIf(NOT is_done)), {no_blocks} \
             FROM system.mutations WHERE {TABLES}"
        );
        let ask = |shard| {
            Shard::select(shard, &sql, |columns, row| {
                let table = String::from_utf8(columns.bytes(0, row)?.to_vec()).ok()?;
                let number = |column| columns.number(column, row);
                let mark = Mark {
                    rows: number(2)?,
                    lowest: number(3)?,
                    highest: number(4)?,
                    outermost: (number(5)?, number(6)?),
                    table: number(7)?,
                };
                Some((table, number(1)?, number(2)?, mark))
            })
        };
        let answers = try_join_all(shards.iter().map(ask)).await?;

        let mut stock = Self::default();
        let mut sight = Sight::new();
        for (answer, shard) in answers.into_iter().zip(0..) {
            for (table, month, number, mark) in answer {
                if month == UNFINISHED {
                    stock.unfinished += number;
                } else if matches!(month, BY_THE_LIST | BY_THE_PARTS) {
                    stock.mutations.insert((table, month, shard), number);
                } else {
                    // A server shows a month that has been dropped as empty parts, until it has cleaned up.
                    if number > 0 {
                        sight.insert((table.clone(), month, shard), mark);
                        stock.seen.insert((table.clone(), month, shard), number);
                    }
                    *stock.rows.entry((table, month)).or_default() += number;
                }
            }
        }
        Ok((stock, sight))
    }

    pub fn has_rows(&self) -> bool {
        !self.rows.is_empty()
    }

    pub fn rows_of(&self, table: &str) -> u64 {
        let months = self.rows.iter().filter(|((name, _), _)| name == table);
        months.map(|(_, rows)| rows).sum()
    }

    /// Whether it has all that `earlier` had.
    pub fn keeps(&self, earlier: &Self) -> bool {
        let has_rows = |(part, rows): (_, &u64)| self.rows.get(part).unwrap_or(&0) >= rows;
        let is_unchanged = |(table, number)| earlier.mutations.get(table) >= Some(number);
        let is_no_less = |(part, rows)| earlier.seen.get(part) <= Some(rows);
        earlier.rows.iter().all(has_rows)
            && self.seen.iter().all(is_no_less)
            && self.mutations.iter().all(is_unchanged)
            && self.unfinished >= earlier.unfinished
    }

    /// Notes what each shard holds `now`, when nothing is lost.
    pub fn see(&mut self, mut now: Self) {
        for (part, rows) in &mut now.seen {
            *rows = self.seen.get(part).map_or(*rows, |&seen| seen.max(*rows));
        }
        self.seen = now.seen;
    }

    /// Counts in rows that have been inserted at these positions.
    pub fn add(&mut self, table: &str, positions: impl Iterator<Item = Position>) {
        let mut days = BTreeMap::<u64, u64>::new();
        positions.for_each(|at| *days.entry(time_of(at) / 86_400_000).or_default() += 1);
        for (day, rows) in days {
            let month = month_of(day * PER_DAY);
            *self.rows.entry((table.into(), month)).or_default() += rows;
        }
    }

    /// Takes one table to be as it is `now`.
    pub fn accept(&mut self, table: &str, now: Self) {
        self.seen.retain(|(name, ..), _| name != table);
        self.rows.retain(|(name, _), _| name != table);
        (self.rows).extend(now.rows.into_iter().filter(|((name, _), _)| name == table));
        let is_its = |((name, ..), _): &((String, u64, u32), u64)| name == table;
        (self.mutations).extend(now.mutations.into_iter().filter(is_its));
    }
}
