//! The latest few million settled slots: where each one's entry is in the log, and which transfer won.
//!
//! It lets a resent transfer get a new vote, or its old receipt. Forgetting is always safe: the validator
//! then only says that the slot is settled.

use super::index::Index;
use crate::{Hasher, LogIndex};
use lantern_protocol::{Slot, Transfer};
use siphasher::sip::SipHasher13;
use std::{collections::VecDeque, num::NonZeroU64};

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
    /// Present only if this validator may vote for the transfer again. It is keyed with a secret, so 64
    /// bits are enough: a forger cannot search for a collision, only guess, one request at a time.
    fingerprint: Option<NonZeroU64>,
}

/// Slots that settled one after another, and that are forgotten together.
#[derive(Debug)]
struct Generation {
    slots: Vec<Settled>,
    /// It covers all of `slots` but the last few.
    index: Index,
    size: usize,
}

impl Generation {
    fn new(size: usize) -> Self {
        Self {
            slots: Vec::with_capacity(size),
            index: Index::new(size),
            size,
        }
    }

    fn is_full(&self) -> bool {
        self.slots.len() == self.size
    }

    fn push(&mut self, settled: Settled) {
        self.slots.push(settled);

        let unindexed = &self.slots[self.index.len()..];
        if unindexed.len() == INDEXED_TOGETHER || self.is_full() {
            for settled in unindexed {
                self.index.prefetch(settled.slot);
            }
            for settled in unindexed {
                self.index.push(settled.slot);
            }
        }
    }

    fn find(&self, slot: u64) -> Option<&Settled> {
        let unindexed = &self.slots[self.index.len()..];
        let indexed = self.index.places(slot).map(|at| &self.slots[at]);
        indexed
            .chain(unindexed)
            .find(|settled| settled.slot == slot)
    }
}

#[derive(Debug)]
pub(crate) struct History {
    hasher: Hasher,
    secret: SipHasher13,
    /// Newest first. Only the newest has room.
    generations: VecDeque<Generation>,
    max_generations: usize,
}

impl History {
    pub fn new(hasher: Hasher, secret: &[u8; 16], max_generations: usize) -> Self {
        Self {
            hasher,
            secret: SipHasher13::new_with_key(secret),
            generations: [Generation::new(FIRST_GENERATION)].into(),
            max_generations,
        }
    }

    /// Notes that `transfer` settled from the entry at `record`. It is `votable` unless this validator may
    /// have voted for another transfer in its slot. P3 allows it one in each slot, even once the slot has settled.
    pub fn push(&mut self, transfer: &Transfer, record: LogIndex, votable: bool) {
        let slot = self.hasher.hash_one(transfer.slot());
        let fingerprint = votable.then(|| self.fingerprint(transfer));
        self.generations[0].push(Settled {
            slot,
            record,
            fingerprint,
        });

        if self.generations[0].is_full() {
            let size = LARGEST_GENERATION.min(2 * self.generations[0].size);
            self.generations.truncate(self.max_generations - 1);
            self.generations.push_front(Generation::new(size));
        }
    }

    /// Whether `transfer` is the one that settled its slot, and may get a vote.
    pub fn is_votable(&self, transfer: &Transfer) -> bool {
        self.find(transfer.slot())
            .is_some_and(|settled| settled.fingerprint == Some(self.fingerprint(transfer)))
    }

    /// The index of the record that settled `slot`.
    pub fn record(&self, slot: Slot) -> Option<LogIndex> {
        self.find(slot).map(|settled| settled.record)
    }

    fn find(&self, slot: Slot) -> Option<&Settled> {
        let slot = self.hasher.hash_one(slot);
        self.generations
            .iter()
            .find_map(|generation| generation.find(slot))
    }

    fn fingerprint(&self, transfer: &Transfer) -> NonZeroU64 {
        NonZeroU64::MIN | self.secret.hash(&transfer.to_bytes())
    }
}

#[test]
fn a_generation_finds_every_slot_whether_or_not_it_is_indexed_yet() {
    let hash = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut generation = Generation::new(FIRST_GENERATION);
    for count in 1..=FIRST_GENERATION as u64 {
        generation.push(Settled {
            slot: hash(count - 1),
            record: Default::default(),
            fingerprint: NonZeroU64::new(count),
        });

        for number in 0..count + 10 {
            let found = generation.find(hash(number)).map(|found| found.fingerprint);
            assert_eq!(found, (number < count).then(|| NonZeroU64::new(number + 1)));
        }
    }
    assert!(generation.is_full());
}

#[test]
fn generations_double_and_the_oldest_is_forgotten() {
    let transfer = |sequence: usize| crate::fixture::alice(sequence as u64, 1).transfer;
    let mut history = History::new(Hasher::with_seeds(1, 2, 3, 4), &[7; 16], 2);
    for sequence in 0..7 * FIRST_GENERATION - 1 {
        history.push(&transfer(sequence), LogIndex(0), true);
    }

    // The second generation is full, and the third nearly so.
    let is_kept = |sequence| history.is_votable(&transfer(sequence));
    assert!(!(0..FIRST_GENERATION).any(is_kept));
    assert!((FIRST_GENERATION..7 * FIRST_GENERATION - 1).all(is_kept));
}
