//! The batches that were lately sent for a vote. A certificate names its batch and does not repeat it, so we keep them.
//!
//! Each also lists its runs that are still locked. Those are the *recent* locks. Nearly all settle within a round trip,
//! so they are kept in no other index, and only the few that remain become overdue. In a backlog most remain, but the
//! index of overdue locks is costly. So they stay here until finishing has room for them.

use crate::{
    Source,
    tuning::replica::{BATCH_OVERHEAD, KEEP_BATCH, MAX_BATCHED_TRANSFERS, MEAN_AGE_BALLAST},
};
use lantern_core::BoundedMap;
use lantern_protocol::{Batch, Header, Slot, Transfer};
use lantern_safety::{Accepted, Duration, Hasher, Instant, LogIndex, Rows};
use std::{collections::VecDeque, ops::Range, sync::Arc};

#[derive(Debug)]
pub(super) struct Seen {
    pub batch: Arc<Batch>,
    /// Where the vote found each leaf's accounts, so that settling need not search again.
    pub rows: Vec<Rows>,
    /// The `Voted` record that holds it, if one does.
    pub record: Option<LogIndex>,
    /// When it was first voted on.
    pub at: Instant,
    /// The leaves that it was the first to lock, and that have not been seen to settle.
    recent: Vec<Range<usize>>,
    /// Whether it is in [`Batches::with_recent`].
    is_listed: bool,
    /// Whether a stranger sent it first.
    is_strangers: bool,
}

impl Seen {
    /// Takes out a recent run, and returns its last slot.
    fn take_recent_run(&mut self) -> Option<Slot> {
        let run = self.recent.pop()?;
        Some(self.batch.transfers()[run.end - 1].slot())
    }
}

#[derive(Debug)]
pub(super) struct Batches {
    by_header: BoundedMap<Header, Seen>,
    /// Those that may have recent locks, oldest first.
    with_recent: VecDeque<(Instant, Header)>,
}

impl Batches {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            by_header: BoundedMap::new(hasher, MAX_BATCHED_TRANSFERS),
            with_recent: VecDeque::new(),
        }
    }

    pub fn get(&self, header: &Header) -> Option<&Seen> {
        self.by_header.get(header)
    }

    /// Takes note of a vote. It lists only the locks that the vote was the first to take. If a lock could be listed
    /// twice, anyone could make one transfer look like a backlog.
    pub fn insert(
        &mut self,
        now: Instant,
        batch: &Arc<Batch>,
        accepted: Accepted,
        rows: Vec<Rows>,
        from: Source,
    ) {
        let header = batch.header();
        let weight = header.leaves as usize + BATCH_OVERHEAD;
        let seen = self.by_header.get_or_insert_with(header, weight, || Seen {
            batch: batch.clone(),
            rows,
            record: None,
            at: now,
            recent: Vec::new(),
            is_listed: false,
            is_strangers: matches!(from, Source::Stranger(_)),
        });
        seen.record = seen.record.or(accepted.record);

        if !accepted.newly_locked.is_empty() && !seen.is_listed {
            seen.is_listed = true;
            self.with_recent.push_back((now, header));
        }
        seen.recent.extend(accepted.newly_locked);
    }

    /// Keeps only those of a batch's recent runs whose last leaf `is_open`. A run's last lock settles after its others.
    pub fn retain_recent_runs(&mut self, header: &Header, is_open: impl Fn(usize) -> bool) {
        if let Some(seen) = self.by_header.get_mut(header) {
            seen.recent.retain(|run| is_open(run.end - 1));
            seen.recent.shrink_to_fit();
        }
    }

    /// The transfers that recent locks may be on, each with whether a stranger sent it.
    pub fn recent_locks(&self) -> impl Iterator<Item = (&Transfer, bool)> {
        let batches = self
            .with_recent
            .iter()
            .filter_map(|(_, header)| self.get(header));
        batches.flat_map(|seen| {
            let runs = seen.recent.iter();
            let transfers = runs.flat_map(|run| &seen.batch.transfers()[run.clone()]);
            transfers.map(|transfer| (transfer, seen.is_strangers))
        })
    }

    /// The mean age of the recent locks that are within their `timeout`. It shows a backlog long before any
    /// certificate could.
    ///
    /// A gateway that dies leaves many locks stuck at once, which is no backlog. A real one builds up over time. So the
    /// result is also at most the mean time by which those locks followed the oldest of them.
    pub fn mean_age(&self, now: Instant, timeout: Duration) -> Duration {
        let mut count = MEAN_AGE_BALLAST;
        let mut total_age = Duration::ZERO;
        let mut total_lag = Duration::ZERO;
        let mut oldest = None;

        let in_time = self
            .with_recent
            .iter()
            .skip_while(|(at, _)| *at + timeout <= now);
        for &(at, header) in in_time {
            let runs = self.get(&header).map_or(0, |seen| seen.recent.len() as u64);
            if runs > 0 {
                count += runs;
                total_age = total_age + (now - at) * runs;
                total_lag = total_lag + (at - *oldest.get_or_insert(at)) * runs;
            }
        }
        total_age.min(total_lag) / count
    }

    /// Stops referring to the records before `index`, so that they can be pruned.
    pub fn release_records(&mut self, index: LogIndex) {
        for seen in self.by_header.values_mut() {
            seen.record.take_if(|record| *record < index);
        }
    }

    /// Takes out the oldest recent run, if it was locked by `time`. Returns its last slot.
    pub fn take_recent_run(&mut self, time: Instant) -> Option<Slot> {
        loop {
            let (_, header) = self.with_recent.front().filter(|(at, _)| *at <= time)?;
            if let Some(seen) = self.by_header.get_mut(header) {
                if let Some(slot) = seen.take_recent_run() {
                    return Some(slot);
                }
                seen.is_listed = false;
            }
            self.with_recent.pop_front();
        }
    }

    /// Forgets old batches. Returns the last slot of each of their recent runs, which must now be indexed elsewhere.
    pub fn forget(&mut self, now: Instant) -> Vec<Slot> {
        let is_spent = |seen: &Seen| seen.at + KEEP_BATCH <= now && seen.recent.is_empty();
        let mut unindexed = Vec::new();
        while let Some(mut seen) = self.by_header.pop_oldest_if(is_spent) {
            unindexed.extend(std::iter::from_fn(|| seen.take_recent_run()));
        }

        let is_gone = |(_, header): &mut (Instant, Header)| self.by_header.get(header).is_none();
        while self.with_recent.pop_front_if(is_gone).is_some() {}
        unindexed
    }
}
