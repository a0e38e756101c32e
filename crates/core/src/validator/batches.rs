//! The batches lately sent for a vote. A certificate names its batch and does not repeat it.
//!
//! Each also lists its runs that are still locked. Those are the *young* locks. Nearly all settle within
//! a round trip, so they are kept in no other index, and only the few that remain become overdue.

use super::{Hasher, Map};
use lantern_protocol::{Batch, Header, Millis, Slot, Transfer};
use std::{collections::VecDeque, ops::Range, sync::Arc};

/// A batch is forgotten after this long, or once this many newer transfers have come.
const KEEP: Millis = 8_000;
const MAX_TRANSFERS: usize = 2 << 20;
/// What a batch costs beyond its transfers, counted in transfers.
const OVERHEAD: usize = 8;
/// About this many young locks are too many to be stuck all at once.
const CROWD: u64 = 2_048;

#[derive(Debug)]
pub(super) struct Seen {
    pub batch: Arc<Batch>,
    /// The `Voted` record that holds it, if one does.
    pub record: Option<u64>,
    pub at: Millis,
    /// The leaves that were accepted, and have not been seen to settle.
    pub young: Vec<Range<usize>>,
}

impl Seen {
    fn age(&mut self, overdue: &mut Vec<Slot>) {
        let runs = std::mem::take(&mut self.young);
        overdue.extend(runs.into_iter().map(|run| self.batch.transfers()[run.end - 1].slot()));
    }
}

#[derive(Debug)]
pub(super) struct Batches {
    by_header: Map<Header, Seen>,
    /// All of them, oldest first.
    order: VecDeque<Header>,
    /// Those that may have young locks, oldest first, each with how many runs that vote was the first to lock.
    young: VecDeque<(Millis, Header, usize)>,
    transfers: usize,
}

impl Batches {
    pub fn new(hasher: Hasher) -> Self {
        let by_header = Map::with_hasher(hasher);
        Self { by_header, order: VecDeque::new(), young: VecDeque::new(), transfers: 0 }
    }

    pub fn get_mut(&mut self, header: &Header) -> Option<&mut Seen> {
        self.by_header.get_mut(header)
    }

    pub fn insert(&mut self, new: Seen, opened: usize) {
        let header = new.batch.header();
        if !new.young.is_empty() {
            self.young.push_back((new.at, header, opened));
        }
        if let Some(seen) = self.by_header.get_mut(&header) {
            seen.record = seen.record.or(new.record);
            // A second vote may accept less than the first, so the first one's locks must stay listed.
            seen.young.extend(new.young);
            seen.young.sort_unstable_by_key(|run| (run.start, run.end));
            seen.young.dedup();
        } else {
            self.transfers += header.leaves as usize + OVERHEAD;
            self.order.push_back(header);
            self.by_header.insert(header, new);
        }
    }

    /// The transfers that young locks may be on.
    pub fn young(&self) -> impl Iterator<Item = &Transfer> {
        let batches = self.young.iter().filter_map(|(_, header, _)| self.by_header.get(header));
        batches.flat_map(|seen| seen.young.iter().flat_map(|run| &seen.batch.transfers()[run.clone()]))
    }

    /// The mean age of the young locks, with a crowd of new ones counted in. So a few that are stuck hardly
    /// move it, and it follows a backlog long before any certificate could tell of one. A lock counts once,
    /// or anyone could make a backlog out of one transfer. And a backlog builds up over time, so locks that were
    /// stuck all at once count for no more than the time by which they followed the oldest.
    pub fn mean_age(&self, now: Millis) -> Millis {
        let (mut count, mut ages, mut lags, mut oldest) = (CROWD, 0, 0, None);
        for (at, header, opened) in &self.young {
            let runs = self.by_header.get(header).map_or(0, |seen| seen.young.len().min(*opened) as u64);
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

    /// Forgets old batches. Returns the last slot of each run whose locks are young no longer.
    pub fn age(&mut self, now: Millis, patience: Millis) -> Vec<Slot> {
        let mut overdue = Vec::new();
        while let Some((_, header, _)) = self.young.pop_front_if(|(at, ..)| *at + patience <= now) {
            if let Some(seen) = self.by_header.get_mut(&header) {
                seen.age(&mut overdue);
            }
        }
        while let Some(header) = self
            .order
            .pop_front_if(|it| self.transfers > MAX_TRANSFERS || self.by_header[&*it].at + KEEP <= now)
        {
            self.transfers -= header.leaves as usize + OVERHEAD;
            self.by_header.remove(&header).expect("each batch in order is kept").age(&mut overdue);
        }
        overdue
    }
}
