//! The batches that were lately sent for a vote. A certificate names its batch and does not repeat it, so we keep them.
//!
//! Each also lists its runs that are still locked. Those are the *recent* locks. Nearly all settle within a round trip,
//! so their only other index is [a cheap one](Paying), and only the few that remain become overdue. In a backlog most remain, but the
//! index of overdue locks is costly. So they stay here until finishing has room for them. Each caller's wait apart, so
//! that a flood keeps nobody else's from being noticed.

use super::paying::{Paying, Serial};
use crate::{
    Source,
    memory::Scale,
    tuning::replica::{BATCH_OVERHEAD, MAX_BATCHED_TRANSFERS, MEAN_AGE_BALLAST},
};
use lantern_core::{BoundedMap, PROMPT, ROUND_LIFETIME};
use lantern_protocol::{Address, Batch, Header, Slot};
use lantern_safety::{Accepted, Duration, Hasher, Instant, LogIndex, Rows};
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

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
    /// Those that may have recent locks, by who brought them, oldest first.
    with_recent: BTreeMap<Source, VecDeque<(Instant, Header)>>,
    paying: Paying,
}

impl Batches {
    pub fn new(hasher: Hasher, scale: Scale) -> Self {
        Self {
            paying: Paying::new(hasher.clone()),
            by_header: BoundedMap::new(hasher, scale.times(MAX_BATCHED_TRANSFERS)),
            with_recent: BTreeMap::new(),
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
        });
        seen.record = seen.record.or(accepted.record);

        if !accepted.newly_locked.is_empty() && !seen.is_listed {
            seen.is_listed = true;
            let source = match from {
                Source::Gateway(_) => Source::GATEWAYS,
                other => other,
            };
            let theirs = self.with_recent.entry(source).or_default();
            theirs.push_back((now, header));
        }
        self.paying.add(batch, &accepted.newly_locked, from);
        seen.recent.extend(accepted.newly_locked);
    }

    /// Keeps only those of a batch's recent runs whose last leaf `is_open`. A run's last lock settles after its others.
    pub fn retain_recent_runs(&mut self, header: &Header, is_open: impl Fn(usize) -> bool) {
        if let Some(seen) = self.by_header.get_mut(header) {
            seen.recent.retain(|run| is_open(run.end - 1));
            seen.recent.shrink_to_fit();
        }
    }

    /// The batches that may have recent locks, each with when it came.
    fn listed(&self) -> impl Iterator<Item = (Instant, &Seen)> {
        (self.with_recent.values().flatten())
            .filter_map(|(at, header)| Some((*at, self.get(header)?)))
    }

    /// The leaves that pay `account` and that recent locks may be on, from number `since` on, newest first, each with who brought it.
    /// A stranger's transfers from it are there too, and rarely another. Each `None` stands for a step of work in vain.
    pub fn recent_locks(
        &self,
        account: &Address,
        since: Serial,
    ) -> impl Iterator<Item = Option<(&Arc<Batch>, u16, Source)>> {
        let mut last = None;
        self.paying.find(account, since).map(move |found| {
            let (stretch, leaf) = found?;
            if last.is_none_or(|(before, _)| !std::ptr::eq(before, stretch)) {
                last = Some((stretch, self.get(&stretch.header)));
            }
            let seen = last?.1.filter(|seen| !seen.recent.is_empty())?;
            Some((&seen.batch, leaf, stretch.source))
        })
    }

    pub fn next_recent_lock(&self) -> Serial {
        self.paying.end()
    }

    /// The mean age of the recent locks that are within their `timeout`. It shows a backlog long before any
    /// certificate could.
    ///
    /// A gateway that dies leaves many locks stuck at once, which is no backlog. A real one builds up over time. So the
    /// result is also at most the mean time by which those locks followed the oldest of them.
    pub fn mean_age(&self, now: Instant, timeout: Duration) -> Duration {
        let mut count = 0;
        let mut total_age = Duration::ZERO;
        let mut oldest = Duration::ZERO;
        for (at, seen) in self.listed() {
            let runs = seen.recent.len() as u64;
            if runs > 0 && now < at + timeout {
                count += runs;
                total_age = total_age + (now - at) * runs;
                oldest = oldest.max(now - at);
            }
        }
        let total_lag = oldest * count - total_age;
        total_age.min(total_lag) / (count + MEAN_AGE_BALLAST)
    }

    /// Stops referring to the records before `index`, so that they can be pruned.
    pub fn release_records(&mut self, index: LogIndex) {
        for seen in self.by_header.values_mut() {
            seen.record.take_if(|record| *record < index);
        }
    }

    /// Whoever may have brought recent locks.
    pub fn sources(&self) -> Vec<Source> {
        self.with_recent.keys().copied().collect()
    }

    /// Takes out the oldest recent run that `source` brought, if it was locked by `time`. Returns its last slot.
    pub fn take_recent_run(&mut self, source: Source, time: Instant) -> Option<Slot> {
        let theirs = self.with_recent.get_mut(&source)?;
        loop {
            let (_, header) = theirs.front().filter(|(at, _)| *at <= time)?;
            if let Some(seen) = self.by_header.get_mut(header) {
                if let Some(slot) = seen.take_recent_run() {
                    return Some(slot);
                }
                seen.is_listed = false;
            }
            theirs.pop_front();
        }
    }

    /// Forgets old batches. Returns the last slot of each of their recent runs, which must now be indexed elsewhere.
    pub fn forget(&mut self, now: Instant) -> Vec<Slot> {
        let is_spent =
            |seen: &Seen| seen.at + ROUND_LIFETIME + PROMPT <= now && seen.recent.is_empty();
        let mut unindexed = Vec::new();
        while let Some(mut seen) = self.by_header.pop_oldest_if(is_spent) {
            unindexed.extend(std::iter::from_fn(|| seen.take_recent_run()));
        }

        let is_gone = |(_, header): &mut (Instant, Header)| self.by_header.get(header).is_none();
        self.with_recent.retain(|_, theirs| {
            while theirs.pop_front_if(is_gone).is_some() {}
            !theirs.is_empty()
        });
        let has_recent = |seen: &Seen| !seen.recent.is_empty();
        (self.paying).forget(|header| self.by_header.get(header).is_some_and(has_recent));
        unindexed
    }
}
