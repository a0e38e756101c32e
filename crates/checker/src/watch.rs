//! Bounds on reads of accounts that several shards pay.
//!
//! No shard knows all of such an account's credits. So each keeps a timeline of its own share, for a few
//! watched accounts, and a sample of its reads. Once merged, a read must show at least each shard's last
//! figure before it began, and at most each shard's first figure after it ended. Dropping rows only
//! loosens those bounds, so a timeline is thinned to a fixed size and stays sound.

use crate::{Address, Micros, Promise, Setup, Shard, Verdict, books::Books, bytes::name};
use borsh::{BorshDeserialize, BorshSerialize};

/// The most figures in one shard's timeline: 260 kB.
const FIGURES: usize = 8192;

/// The most reads that one shard passes on: 260 kB.
const SAMPLES: usize = 4096;

/// A read, and the credits beyond the opening balance that it showed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub account: Address,
    pub began: Micros,
    pub ended: Micros,
    pub credited: u128,
}

/// For each watched account, the credits certified and those sent, as they stood between two events.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Row {
    from: Micros,
    until: Micros,
    figures: Vec<(u128, u128)>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Watch {
    shard: Shard,
    latest_event: Micros,
    rows: Vec<Row>,
    row_gap: Micros,
    samples: Vec<Sample>,
    reads: u64,
    sample_gap: u64,
}

impl Watch {
    pub fn new(setup: &Setup) -> Self {
        Self {
            shard: setup.shard.clone().unwrap_or_default(),
            row_gap: 10_000,
            sample_gap: 1,
            ..Self::default()
        }
    }

    /// Adds a row if one is due. Call it before the event of time `at`.
    pub fn tick(&mut self, at: Micros, books: &Books) {
        let watched = &self.shard.watched;
        let from = self.latest_event;
        self.latest_event = from.max(at);
        if watched.is_empty()
            || self
                .rows
                .last()
                .is_some_and(|last| at < last.until.saturating_add(self.row_gap))
        {
            return;
        }

        if self.rows.len() > (FIGURES / watched.len()).max(2) {
            thin(&mut self.rows, &mut self.row_gap);
        }
        let figures = watched
            .iter()
            .map(|account| books.credits(account))
            .map(|sums| (sums.firm, sums.sent));
        self.rows.push(Row {
            from,
            until: at,
            figures: figures.collect(),
        });
    }

    pub fn sample(&mut self, sample: Sample) {
        if !self.shard.watched.contains(&sample.account) {
            return;
        }
        if self.samples.len() == SAMPLES {
            thin(&mut self.samples, &mut self.sample_gap);
        }
        if self.reads.is_multiple_of(self.sample_gap) {
            self.samples.push(sample);
        }
        self.reads += 1;
    }

    /// Checks the sampled reads of every shard against the timelines of all.
    pub fn judge(shards: &[&Self], verdict: &mut Verdict) {
        for sample in shards.iter().flat_map(|shard| &shard.samples) {
            let bounds = shards
                .iter()
                .map(|shard| shard.bounds(sample).unwrap_or((0, u128::MAX)));
            let (least, most) = bounds.fold((0, 0u128), |sum, bound| {
                (sum.0 + bound.0, sum.1.saturating_add(bound.1))
            });
            if !(least..=most).contains(&sample.credited) {
                let account = name(&sample.account);
                let credited = sample.credited;
                let how = format!(
                    "a read showed {credited} paid to {account}, outside {least} to {most}"
                );
                verdict.violate(Promise::Fresh, how);
            }
        }
    }

    fn bounds(&self, sample: &Sample) -> Option<(u128, u128)> {
        let column = self
            .shard
            .watched
            .iter()
            .position(|account| *account == sample.account)?;
        let error = self.shard.clock_error;
        let before = self
            .rows
            .partition_point(|row| row.from.saturating_add(error) < sample.began);
        let after = self
            .rows
            .partition_point(|row| row.until <= sample.ended.saturating_add(error));
        let least = self.rows[..before]
            .last()
            .map_or(0, |row| row.figures[column].0);
        Some((least, self.rows.get(after)?.figures[column].1))
    }
}

/// Drops every other item, and doubles the gap at which more are added.
fn thin<T>(items: &mut Vec<T>, gap: &mut u64) {
    *items = std::mem::take(items).into_iter().step_by(2).collect();
    *gap = gap.saturating_mul(2);
}
