//! The batches lately sent for a vote. A certificate names its batch and does not repeat it.
//!
//! Each also lists its runs that are still locked. Those are the *young* locks. Nearly all settle within
//! a round trip, so they are kept in no other index, and only the few that remain become overdue. In a backlog
//! most remain, but the index is dear. So they stay young until finishing has room for them.

use super::{Hasher, Map, ledger::Rows};
use lantern_protocol::{Batch, Header, Millis, Slot, Transfer};
use std::{collections::VecDeque, ops::Range, sync::Arc};

/// A batch with no young locks is forgotten after this long, when no gateway waits for its votes any more.
const KEEP: Millis = 11_000;
/// Any batch is, once this many newer transfers have come.
const MAX_TRANSFERS: usize = 2 << 20;
/// What a batch costs beyond its transfers, counted in transfers.
const OVERHEAD: usize = 8;
/// About this many young locks are too many to be stuck all at once.
const CROWD: u64 = 2_048;

#[derive(Debug)]
pub(super) struct Seen {
    pub batch: Arc<Batch>,
    /// Where the vote found each leaf's accounts, so that settling need not search again.
    pub rows: Arc<[Rows]>,
    /// The `Voted` record that holds it, if one does.
    pub record: Option<u64>,
    pub at: Millis,
    /// The leaves that it was the first to lock, and that have not been seen to settle.
    pub young: Vec<Range<usize>>,
    /// Whether it is among the batches that may have young locks.
    is_listed: bool,
}

impl Seen {
    /// Takes out a young run, and returns its last slot. If there is none, the batch is listed no longer.
    fn age(&mut self) -> Option<Slot> {
        self.is_listed &= !self.young.is_empty();
        self.young
            .pop()
            .map(|run| self.batch.transfers()[run.end - 1].slot())
    }
}

#[derive(Debug)]
pub(super) struct Batches {
    by_header: Map<Header, Seen>,
    /// All of them, oldest first.
    order: VecDeque<Header>,
    /// Those that may have young locks, oldest first.
    young: VecDeque<(Millis, Header)>,
    transfers: usize,
}

impl Batches {
    pub fn new(hasher: Hasher) -> Self {
        let by_header = Map::with_hasher(hasher);
        Self {
            by_header,
            order: VecDeque::new(),
            young: VecDeque::new(),
            transfers: 0,
        }
    }

    pub fn get_mut(&mut self, header: &Header) -> Option<&mut Seen> {
        self.by_header.get_mut(header)
    }

    /// Takes note of a vote, and of the leaves that it was the first to lock. If a lock could be listed twice,
    /// anyone could make a backlog out of one transfer.
    pub fn insert(
        &mut self,
        now: Millis,
        batch: &Arc<Batch>,
        rows: Vec<Rows>,
        record: Option<u64>,
        young: Vec<Range<usize>>,
    ) {
        let header = batch.header();
        let seen = self.by_header.entry(header).or_insert_with(|| {
            self.transfers += header.leaves as usize + OVERHEAD;
            self.order.push_back(header);
            Seen {
                batch: batch.clone(),
                rows: rows.into(),
                record,
                at: now,
                young: Vec::new(),
                is_listed: false,
            }
        });
        seen.record = seen.record.or(record);
        if !young.is_empty() && !std::mem::replace(&mut seen.is_listed, true) {
            self.young.push_back((now, header));
        }
        seen.young.extend(young);
    }

    /// The transfers that young locks may be on.
    pub fn young(&self) -> impl Iterator<Item = &Transfer> {
        let batches = self
            .young
            .iter()
            .filter_map(|(_, header)| self.by_header.get(header));
        batches.flat_map(|seen| {
            seen.young
                .iter()
                .flat_map(|run| &seen.batch.transfers()[run.clone()])
        })
    }

    /// The mean age of the young locks, with a crowd of new ones counted in. So a few that are stuck hardly
    /// move it, and it follows a backlog long before any certificate could tell of one. A backlog builds up over
    /// time, so locks that were stuck all at once count for no more than the time by which they followed the oldest.
    /// Those that have outlasted `patience` do not count.
    pub fn mean_age(&self, now: Millis, patience: Millis) -> Millis {
        let (mut count, mut ages, mut lags, mut oldest) = (CROWD, 0, 0, None);
        for (at, header) in self.young.iter().skip_while(|(at, _)| at + patience <= now) {
            let runs = self
                .by_header
                .get(header)
                .map_or(0, |seen| seen.young.len() as u64);
            if runs > 0 {
                count += runs;
                ages += runs * (now - at);
                lags += runs * (at - *oldest.get_or_insert(*at));
            }
        }
        ages.min(lags) / count
    }

    /// Lets the records before `index` be pruned. A late certificate for one is written with its batch.
    pub fn release_records(&mut self, index: u64) {
        for seen in self.by_header.values_mut() {
            seen.record.take_if(|record| *record < index);
        }
    }

    /// The last slot of the oldest run that was accepted by `time`. Its locks are young no longer.
    pub fn age(&mut self, time: Millis) -> Option<Slot> {
        loop {
            let (_, header) = self.young.front().filter(|(at, _)| *at <= time)?;
            match self.by_header.get_mut(header).and_then(Seen::age) {
                None => self.young.pop_front(),
                slot => return slot,
            };
        }
    }

    /// Forgets old batches. Returns the last slot of each of their runs that was still young.
    pub fn forget(&mut self, now: Millis) -> Vec<Slot> {
        let mut overdue = Vec::new();
        let is_spent = |seen: &Seen| seen.at + KEEP <= now && seen.young.is_empty();
        while let Some(header) = self
            .order
            .pop_front_if(|it| self.transfers > MAX_TRANSFERS || is_spent(&self.by_header[&*it]))
        {
            self.transfers -= header.leaves as usize + OVERHEAD;
            let mut seen = self
                .by_header
                .remove(&header)
                .expect("each batch in order is kept");
            overdue.extend(std::iter::from_fn(|| seen.age()));
        }
        while self
            .young
            .pop_front_if(|(_, header)| !self.by_header.contains_key(header))
            .is_some()
        {}
        overdue
    }
}
