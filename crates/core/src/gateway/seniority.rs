//! Who has waited longest for room.
//!
//! Under overload the backlog is in the wallets, which try again at random. Were each try as good as any other, an
//! unlucky payment would wait as long as the whole backlog lasts. So a gateway remembers when it first saw each
//! slot, and keeps the last of the window for those that it has known longest.
//!
//! Nothing here is signed yet, so anyone can push others' slots out, or make its own seem old before it pays. That
//! wins it at most the last of the window, and never another client's share.

use hashbrown::HashMap;
use lantern_protocol::{Millis, Slot};

/// A generation fills a table of 2^21 buckets, which takes 36 MB.
const GENERATION: usize = (1 << 21) / 8 * 7;

/// A newcomer may fill this many percent of the window, and each `STEP` of waiting earns one more.
const NEWCOMER: usize = 70;
const STEP: Millis = 600;

pub struct Seniority {
    hasher: ahash::RandomState,
    /// When each slot was first seen, by its hash. The newer generation is first.
    since: [HashMap<u64, Millis, ahash::RandomState>; 2],
}

impl Seniority {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self { since: [(); 2].map(|()| HashMap::with_hasher(hasher.clone())), hasher }
    }

    /// How many percent of the window `slot` may fill.
    pub fn percent(&mut self, slot: Slot, now: Millis) -> usize {
        if self.since[0].len() == GENERATION {
            self.since.swap(0, 1);
            self.since[0].clear();
        }
        let ([newer, older], key) = (&mut self.since, self.hasher.hash_one(slot));
        let since = *newer.entry(key).or_insert_with(|| older.get(&key).copied().unwrap_or(now));
        100.min(NEWCOMER + ((now - since) / STEP) as usize)
    }
}
