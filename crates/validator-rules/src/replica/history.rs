//! The latest few million settled slots: where each one's entry is in the log, and the permit to vote in it again.
//!
//! It lets a resent transfer get a new vote, or its old receipt. Forgetting is always safe: the validator
//! then only says that the slot is settled. Under a heavy load it grows, as far as memory allows, to outlast wallets' retries.
//!
//! Slots are numbered from one as they enter, and a slot's number is its *place* (`reads/credits.rs`).

use crate::{memory::Scale, tuning::replica::KEEP_HISTORY};
use lantern_protocol::Slot;
use lantern_safety::{Hasher, Index, Instant, LogIndex, Permit};
use std::{collections::VecDeque, ops::RangeInclusive};

/// Each generation is twice the size of the last, up to the largest, so that a small network's history is small.
const FIRST_GENERATION: usize = 170;
/// Two thirds of an index of 2^20 cells. Most searches fail in most generations, and a fuller index makes those long.
const LARGEST_GENERATION: usize = FIRST_GENERATION << 12;
/// How many slots enter the index together, so that their cache misses overlap.
const INDEXED_TOGETHER: usize = 128;

#[derive(Clone, Copy, Debug)]
struct Settled {
    slot: u64,
    record: LogIndex,
    permit: Option<Permit>,
}

/// Slots that settled one after another, and that are forgotten together.
#[derive(Debug)]
struct Generation {
    slots: Vec<Settled>,
    /// It covers all of `slots` but the last few.
    index: Index,
    size: usize,
    /// The place of its first slot.
    first: u64,
    /// When it was first seen to be full.
    full_at: Option<Instant>,
}

impl Generation {
    fn new(size: usize, first: u64) -> Self {
        Self {
            slots: Vec::with_capacity(size),
            index: Index::new(size),
            size,
            first,
            full_at: None,
        }
    }

    /// The place after its last slot.
    fn end(&self) -> u64 {
        self.first + self.slots.len() as u64
    }

    fn is_full(&self) -> bool {
        self.slots.len() == self.size
    }

    fn push(&mut self, settled: Settled) {
        self.slots.push(settled);

        let unindexed = &self.slots[self.index.count()..];
        if unindexed.len() == INDEXED_TOGETHER || self.is_full() {
            for settled in unindexed {
                self.index.prefetch(settled.slot);
            }
            for settled in unindexed {
                self.index.push(settled.slot);
            }
        }
    }

    fn find(&self, slot: u64) -> Option<(&Settled, u64)> {
        let unindexed = self.index.count()..self.slots.len();
        let mut candidates = self.index.places(slot).chain(unindexed);
        let at = candidates.find(|&at| self.slots[at].slot == slot)?;
        Some((&self.slots[at], self.first + at as u64))
    }
}

#[derive(Debug)]
pub(super) struct History {
    hasher: Hasher,
    /// Newest first. Only the newest has room.
    generations: VecDeque<Generation>,
    /// How many are kept however old they are, and how many however new.
    fewest: usize,
    most: usize,
}

impl History {
    pub fn new(hasher: Hasher, generations: usize) -> Self {
        Self {
            hasher,
            generations: [Generation::new(FIRST_GENERATION, 1)].into(),
            fewest: generations,
            most: generations,
        }
    }

    /// Lets it grow by this `scale`, for slots that have just settled.
    pub fn allow(&mut self, scale: Scale) {
        self.most = scale.times(self.fewest);
    }

    /// Forgets the oldest generation, if it is one too many and nobody should still ask about it.
    pub fn forget_old(&mut self, now: Instant) {
        for full in self.generations.range_mut(1..) {
            full.full_at.get_or_insert(now);
        }
        if self.generations.len() > self.fewest {
            (self.generations)
                .pop_back_if(|oldest| oldest.full_at.is_some_and(|at| at + KEEP_HISTORY <= now));
        }
    }

    /// Notes that `slot` settled from the entry at `record`.
    pub fn push(&mut self, slot: Slot, record: LogIndex, permit: Option<Permit>) {
        self.generations[0].push(Settled {
            slot: self.hasher.hash_one(slot),
            record,
            permit,
        });

        if self.generations[0].is_full() {
            let size = LARGEST_GENERATION.min(2 * self.generations[0].size);
            let first = self.generations[0].end();
            self.generations.truncate(self.most - 1);
            self.generations.push_front(Generation::new(size, first));
        }
    }

    pub fn permit(&self, slot: Slot) -> Option<Permit> {
        self.find(slot)?.0.permit
    }

    /// The index of the record that settled `slot`.
    pub fn record(&self, slot: Slot) -> Option<LogIndex> {
        self.find(slot).map(|(settled, _)| settled.record)
    }

    pub fn place(&self, slot: Slot) -> Option<u64> {
        self.find(slot).map(|(_, place)| place)
    }

    /// The places of all that it remembers.
    pub fn places(&self) -> RangeInclusive<u64> {
        let oldest = &self.generations[self.generations.len() - 1];
        oldest.first..=self.generations[0].end() - 1
    }

    fn find(&self, slot: Slot) -> Option<(&Settled, u64)> {
        let slot = self.hasher.hash_one(slot);
        self.generations
            .iter()
            .find_map(|generation| generation.find(slot))
    }
}

#[cfg(test)]
mod tests;
