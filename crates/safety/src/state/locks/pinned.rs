//! The batches that locks refer into.
//!
//! Nearly every lock settles within a round trip, so copying it out of its batch would be wasted. But one lock that
//! lasts would then pin a whole batch. So only the newest batches stay pinned, and the locks that still refer into an
//! older one are copied after all.

use crate::Instant;
use lantern_protocol::SignedBatch;
use std::{collections::VecDeque, sync::Arc};

/// What a batch costs beyond its transfers, counted in transfers.
const OVERHEAD: usize = 8;

/// Names a pinned batch. No number is used twice.
pub(super) type Number = u64;

#[derive(Debug)]
pub(super) struct Pin {
    pub signed: SignedBatch,
    /// When it got its vote, by the steady clock.
    pub voted_at: Instant,
    /// How many accounts' locks refer into it.
    accounts: usize,
}

impl Pin {
    fn cost(&self) -> usize {
        self.signed.signatures.len() + OVERHEAD
    }
}

#[derive(Debug)]
pub(super) struct Pinned {
    /// Oldest first. The oldest is always in use.
    pins: VecDeque<Pin>,
    oldest: Number,
    transfers: usize,
    max_transfers: usize,
}

impl Pinned {
    pub fn new(max_transfers: usize) -> Self {
        Self {
            pins: VecDeque::new(),
            oldest: 0,
            transfers: 0,
            max_transfers,
        }
    }

    pub fn get(&self, number: Number) -> &Pin {
        &self.pins[(number - self.oldest) as usize]
    }

    /// Pins `signed` for one more account.
    pub fn pin(&mut self, signed: &SignedBatch, now: Instant) -> Number {
        // A vote locks all its runs in a row, so if the batch is here already, it is the newest.
        let is_same =
            |pin: &Pin| Arc::ptr_eq(&pin.signed.batch, &signed.batch) && pin.voted_at == now;
        match self.pins.back_mut() {
            Some(newest) if is_same(newest) => newest.accounts += 1,
            _ => {
                let pin = Pin {
                    signed: signed.clone(),
                    voted_at: now,
                    accounts: 1,
                };
                self.transfers += pin.cost();
                self.pins.push_back(pin);
            }
        }
        self.oldest + self.pins.len() as Number - 1
    }

    /// Takes note that one account's locks refer into a batch no longer.
    pub fn unpin(&mut self, number: Number) {
        self.pins[(number - self.oldest) as usize].accounts -= 1;

        while let Some(pin) = self.pins.pop_front_if(|pin| pin.accounts == 0) {
            self.transfers -= pin.cost();
            self.oldest += 1;
        }
    }

    /// The oldest batch, if too much is pinned.
    pub fn excess(&self) -> Option<Number> {
        (self.transfers > self.max_transfers).then_some(self.oldest)
    }

    #[cfg(test)]
    pub fn transfers(&self) -> usize {
        self.transfers
    }
}
