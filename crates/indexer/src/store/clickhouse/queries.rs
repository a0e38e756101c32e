//! Reading the history. Each query goes to every server, and counts a row once even if it is there twice.

use super::{
    ClickHouse, HEAD, ROW_COLUMNS, begins_within,
    block::Columns,
    head, list, row,
    shard::{self},
    within,
};
use crate::{
    position::{PER_MILLISECOND, PER_MINUTE, Position, Window},
    store::{
        Filter, Found, Head, KeyRow, MAX_ENDS, Result, Row, SEARCH_TIME, arrange,
        commit::{Span, WEIGHT},
    },
};
use lantern_protocol::history::{Bucket, Order};
use rand::seq::IndexedRandom as _;
use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
    time::Instant,
};

/// The fewest positions that one step of a search is allowed to bring back from a server.
const SAMPLE: usize = 1 << 15;

/// How many of a piece's keys are looked up in a large history. Only a [census](crate::census) is sure of the others.
const KEYS_IN_A_SAMPLE: usize = 256;

impl ClickHouse {
    /// A search may have two keys, whose rows are apart, so `ORDER BY position LIMIT` could read all of a busy
    /// account's. A server does stop early at a bare `LIMIT`. So this asks for a sample of a window, in no
    /// order. If the sample is not full, it is the whole window. Otherwise the next step tries a narrower one. An ordinary
    /// account takes one step, and the busiest two or three.
    pub async fn find(
        &self,
        filter: &Filter,
        window: Window,
        order: Order,
        limit: usize,
    ) -> Result<Found> {
        let began = Instant::now();
        let sample_size = SAMPLE.max(8 * limit);
        let mut positions = Vec::new();
        let mut unsearched = window;
        let mut width = window.width();
        loop {
            let step = unsearched.front(order, width);
            let sql = sample_query(filter, step, sample_size);
            let mut sample = self
                .select(&sql, |columns, row| columns.number(0, row))
                .await?;
            let is_whole = sample.len() < sample_size;
            arrange(&mut sample, order);

            if !is_whole {
                // The sample alone has more than is wanted, so nothing beyond those can be among the first.
                unsearched = unsearched.through(order, sample[limit.min(sample.len() - 1)]);
                width = step.width() / 4;
                if order == Order::Newest && step == window {
                    // What is busy is most likely busy now.
                    width = width.min(1_000 * PER_MILLISECOND);
                }
                continue;
            }

            positions.append(&mut sample);
            match unsearched.beyond(order, step.end(order)) {
                Some(rest) if positions.len() <= limit && began.elapsed() < SEARCH_TIME => {
                    unsearched = rest
                }
                _ => return Ok(Found::new(positions, limit, order, window, step)),
            }
            width = width.saturating_mul(4);
        }
    }

    pub async fn rows(&self, windows: &[Window]) -> Result<Vec<Row>> {
        let condition = if windows.iter().all(|window| window.width() == 1) {
            format!(
                "position IN ({})",
                list(windows.iter().map(|window| window.first))
            )
        } else {
            Vec::from_iter(windows.iter().map(|&window| within(window))).join(" OR ")
        };
        self.select(
            &format!("SELECT {ROW_COLUMNS} FROM transfers WHERE {condition}"),
            row,
        )
        .await
    }

    /// Each shard's first positions in `window` at which a span ends, each with the size of that span.
    pub async fn ends(&self, Window { first, last }: Window) -> Result<Vec<(Position, u64)>> {
        let sql = format!(
            "SELECT last, transfers FROM spans WHERE last >= {first} AND last <= {last} ORDER BY last LIMIT {MAX_ENDS}"
        );
        self.select(&sql, |columns, row| {
            columns.number(0, row).zip(columns.number(1, row))
        })
        .await
    }

    /// The spans that begin in `window`.
    pub async fn spans(&self, window: Window) -> Result<Vec<Span>> {
        let sql = format!(
            "SELECT first, last, transfers, second, amount_high, amount_low FROM spans WHERE {}",
            begins_within(window)
        );
        self.select(&sql, |columns, row| {
            Some(Span {
                second: columns.number(3, row)?,
                head: head(columns, row)?,
                amount: Span::join_amount(columns.number(4, row)?, columns.number(5, row)?),
            })
        })
        .await
    }

    /// Those of `wanted` that it has looked for in `window`, and the keys that it has found.
    pub async fn keys(
        &self,
        window: Window,
        wanted: Vec<KeyRow>,
        is_sampled: bool,
    ) -> Result<(Vec<KeyRow>, Vec<KeyRow>)> {
        if !is_sampled || wanted.is_empty() {
            return Ok((wanted, self.select_keys("keys", window).await?));
        }
        let sample = sample_of_keys(&wanted, &self.missed_keys.lock());
        let found = self.keys_among(window, &sample).await?;
        let mut missed = BTreeSet::from_iter(&sample);
        found.iter().for_each(|key| _ = missed.remove(key));
        self.missed_keys.lock().extend(missed.pop_first());
        Ok((sample, found))
    }

    /// At least those of `keys`, which are all in `window`, that the table has.
    pub async fn keys_among(&self, window: Window, keys: &[KeyRow]) -> Result<Vec<KeyRow>> {
        let keys = list(keys.iter().map(|row| row.key));
        self.select_keys(&format!("keys PREWHERE key IN ({keys})"), window)
            .await
    }

    pub async fn key_sums(
        &self,
        keys: RangeInclusive<u64>,
        window: Window,
    ) -> Result<Option<Vec<(u64, u64)>>> {
        let (low, high) = keys.into_inner();
        let sql = format!(
            "SELECT intDiv(position, {PER_MINUTE}) AS minute, sum({WEIGHT}) FROM keys \
             WHERE key >= {low} AND key <= {high} AND {} GROUP BY minute",
            within(window)
        );
        let sum = |columns: &Columns, row| columns.number(0, row).zip(columns.number(1, row));
        match self.select(&sql, sum).await {
            Err(error) if shard::took_too_long(&error) => Ok(None),
            sums => sums.map(Some),
        }
    }

    async fn select_keys(&self, source: &str, window: Window) -> Result<Vec<KeyRow>> {
        let sql = format!(
            "SELECT key, position, issued FROM {source} WHERE {}",
            within(window)
        );
        self.select(&sql, |columns, row| {
            Some(KeyRow {
                key: columns.number(0, row)?,
                position: columns.number(1, row)?,
                issued: columns.number(2, row)?,
            })
        })
        .await
    }

    pub async fn entries(&self, window: Window) -> Result<Vec<Position>> {
        let sql = format!("SELECT position FROM proofs WHERE {}", within(window));
        self.select(&sql, |columns, row| columns.number(0, row))
            .await
    }

    pub async fn proofs(&self, entries: &[Position]) -> Result<Vec<(Position, Vec<u8>)>> {
        let entries = list(entries.iter().copied());
        let sql = format!("SELECT position, proof FROM proofs WHERE position IN ({entries})");
        self.select(&sql, |columns, row| {
            Some((columns.number(0, row)?, columns.bytes(1, row)?.to_vec()))
        })
        .await
    }

    pub async fn extent(&self, Range { start, end }: Range<u64>) -> Result<Option<Window>> {
        let sql = format!("SELECT {HEAD} FROM spans WHERE second >= {start} AND second < {end}");
        let heads = self.select(&sql, head).await?;
        Ok(heads.into_iter().fold(Head::default(), Head::and).window())
    }

    pub async fn volume(&self, Range { start, end }: Range<u64>, step: u64) -> Result<Vec<Bucket>> {
        let sql = |spans: &str| {
            format!(
                "SELECT intDiv(second, {step}) AS bucket, sum(transfers), sum(amount_high), sum(amount_low) \
             FROM {spans} GROUP BY bucket"
            )
        };
        let bucket = |columns: &Columns, row| {
            Some(Bucket {
                start: columns.number(0, row)? * step * 1_000,
                transfers: columns.number(1, row)?,
                amount: Span::join_amount(columns.number(2, row)?, columns.number(3, row)?),
            })
        };
        let condition = format!("second >= {start} AND second < {end}");
        self.select_spans(&condition, sql, bucket).await
    }
}

/// Some of `keys`, which are in order. Those that were `missed` before are among them, or else the survey could overlook
/// the very damage that called for it.
fn sample_of_keys(keys: &[KeyRow], missed: &BTreeSet<KeyRow>) -> Vec<KeyRow> {
    let again = missed.iter().filter(|key| keys.binary_search(key).is_ok());
    let drawn = keys.sample(&mut rand::rng(), KEYS_IN_A_SAMPLE);
    again.chain(drawn).copied().collect()
}

fn sample_query(filter: &Filter, window: Window, size: usize) -> String {
    // `PREWHERE` reads the other columns only of the granules that have the key.
    let source = match filter.keys.as_slice() {
        [] => "transfers".to_owned(),
        keys => format!("keys PREWHERE key IN ({})", list(keys.iter().copied())),
    };
    let issued = match &filter.issued {
        Some(Range { start, end }) => format!(" AND issued >= {start} AND issued < {end}"),
        None => String::new(),
    };
    format!(
        "SELECT position FROM {source} WHERE {}{issued} LIMIT {size}",
        within(window)
    )
}

#[test]
fn a_key_that_one_sample_missed_is_in_every_later_one() {
    let key = |key| KeyRow {
        key,
        position: 1,
        issued: 1,
    };
    let keys = Vec::from_iter((0..100_000).map(key));
    let missed = [key(7), key(100_000)].into();
    for _ in 0..3 {
        let sample = sample_of_keys(&keys, &missed);
        assert!(sample.contains(&key(7)) && !sample.contains(&key(100_000)));
        assert_eq!(sample.len(), KEYS_IN_A_SAMPLE + 1);
    }
}
