//! The latest few million settled slots: where each one's entry is in the log, and which transfer won.
//!
//! It lets a resent transfer get a new vote, or its old receipt. Forgetting is always safe: the validator
//! then only says that the slot is settled.

use crate::{Hasher, LogIndex};
use hashbrown::HashTable;
use lantern_protocol::{Slot, Transfer};
use siphasher::sip::SipHasher13;
use std::{collections::VecDeque, num::NonZeroU64};

/// A generation fills a table of 2^18 buckets.
const GENERATION: usize = (1 << 18) / 8 * 7;
const GENERATIONS: usize = 48;
/// How many slots are filed together, so that their cache misses overlap. It divides a generation.
const TRAY: usize = 256;

#[derive(Clone, Copy, Debug)]
struct Settled {
    slot: u64,
    record: LogIndex,
    /// Present only if this validator may vote for the transfer again. It is keyed with a secret, so 64
    /// bits are enough: a forger cannot search for a collision, only guess, one request at a time.
    fingerprint: Option<NonZeroU64>,
}

#[derive(Debug)]
pub(crate) struct History {
    hasher: Hasher,
    secret: SipHasher13,
    /// The very newest, which are in no generation yet.
    tray: Vec<Settled>,
    /// Newest first.
    generations: VecDeque<HashTable<Settled>>,
}

impl History {
    pub fn new(hasher: Hasher, secret: &[u8; 16]) -> Self {
        Self {
            hasher,
            secret: SipHasher13::new_with_key(secret),
            tray: Vec::new(),
            generations: [HashTable::new()].into(),
        }
    }

    /// Notes that `transfer` settled from the entry at `record`. It is `votable` unless this validator may
    /// have voted for another in its slot, for it signs at most one, even after the contest is over.
    pub fn push(&mut self, transfer: &Transfer, record: LogIndex, votable: bool) {
        let slot = self.hasher.hash_one(transfer.slot());
        let fingerprint = votable.then(|| self.fingerprint(transfer));
        self.tray.push(Settled {
            slot,
            record,
            fingerprint,
        });
        if self.tray.len() == TRAY {
            self.file();
        }
    }

    fn file(&mut self) {
        if self.generations[0].len() == GENERATION {
            self.generations.truncate(GENERATIONS - 1);
            self.generations
                .push_front(HashTable::with_capacity(GENERATION));
        }
        let newest = &mut self.generations[0];
        for settled in self.tray.drain(..) {
            newest.insert_unique(settled.slot, settled, |it| it.slot);
        }
    }

    /// Whether `transfer` is the one that settled its slot, and may get a vote.
    pub fn is_votable(&self, transfer: &Transfer) -> bool {
        self.find(transfer.slot())
            .is_some_and(|it| it.fingerprint == Some(self.fingerprint(transfer)))
    }

    /// The index of the record that settled `slot`.
    pub fn record(&self, slot: Slot) -> Option<LogIndex> {
        self.find(slot).map(|it| it.record)
    }

    fn find(&self, slot: Slot) -> Option<&Settled> {
        let slot = self.hasher.hash_one(slot);
        let is_it = |it: &Settled| it.slot == slot;
        let filed = || {
            self.generations
                .iter()
                .find_map(|table| table.find(slot, is_it))
        };
        self.tray.iter().find(|it| is_it(it)).or_else(filed)
    }

    fn fingerprint(&self, transfer: &Transfer) -> NonZeroU64 {
        NonZeroU64::MIN | self.secret.hash(&transfer.to_bytes())
    }
}
