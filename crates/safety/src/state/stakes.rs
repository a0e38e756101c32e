//! The stake addresses of the senders that lately had long runs.
//!
//! Deriving one takes as long as the rules take over ten transfers, and a busy sender needs its own in every batch.
//! An address always has the same stake address, so nothing here goes stale, and forgetting only costs time.

use super::{Hasher, Map};
use lantern_protocol::Address;

/// With this many, all are forgotten. The senders that are still busy are soon back.
const MAX_KEPT: usize = 1 << 14;

#[derive(Debug)]
pub(crate) struct StakeAddresses(Map<Address, Address>);

impl StakeAddresses {
    pub fn new(hasher: Hasher) -> Self {
        Self(Map::with_hasher(hasher))
    }

    pub fn of(&mut self, sender: &Address) -> Address {
        if self.0.len() == MAX_KEPT {
            self.0.clear();
        }
        *self
            .0
            .entry(*sender)
            .or_insert_with(|| sender.stake_address())
    }
}
