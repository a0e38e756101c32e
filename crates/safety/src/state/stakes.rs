//! The stake addresses of the senders that lately had long runs.
//!
//! Deriving one takes as long as the rules take over ten transfers, and a busy sender needs its own in every batch.
//! An address always has the same stake address, so nothing here goes stale, and forgetting only costs time.

use super::{Hasher, Map};
use lantern_protocol::Address;

#[derive(Debug)]
pub(crate) struct StakeAddresses {
    by_sender: Map<Address, Address>,
    capacity: usize,
}

impl StakeAddresses {
    pub fn new(hasher: Hasher, capacity: usize) -> Self {
        Self {
            by_sender: Map::with_hasher(hasher),
            capacity,
        }
    }

    pub fn of(&mut self, sender: &Address) -> Address {
        // The senders that are still busy are soon back.
        if self.by_sender.len() >= self.capacity {
            self.by_sender.clear();
        }

        let entry = self.by_sender.entry(*sender);
        *entry.or_insert_with(|| sender.stake_address())
    }
}
