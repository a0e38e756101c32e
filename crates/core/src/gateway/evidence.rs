//! Catching a validator that signs two transfers for one slot.
//!
//! The gateway keeps the votes that it saw for transfers that met a conflict. If it later sees votes for
//! another transfer in the same slot, whoever is in both sets has signed twice.

use super::{Effect, context::Context};
use lantern_protocol::{DoubleVote, Receipt, Slot, Transfer, ValidatorId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const MAX_SIGHTINGS: usize = 256;

#[derive(Default)]
pub struct Evidence {
    /// Receipts that may lack a quorum.
    sightings: BTreeMap<Slot, Receipt>,
    order: VecDeque<Slot>,
    caught: BTreeSet<ValidatorId>,
}

impl Evidence {
    /// Whether votes for another transfer in its slot have been seen.
    pub fn suspects(&self, transfer: &Transfer) -> bool {
        self.sightings
            .get(&transfer.slot())
            .is_some_and(|seen| seen.transfer() != transfer)
    }

    pub fn compare(&mut self, context: &mut Context, votes: &Receipt) {
        let Some(seen) = self.sightings.get(&votes.transfer().slot()) else {
            return;
        };
        let new = DoubleVote::between(seen, votes).filter(|proof| self.caught.insert(proof.voter));
        context
            .effects
            .extend(new.map(|proof| Effect::Caught(Box::new(proof))));
    }

    pub fn keep(&mut self, context: &mut Context, votes: Receipt) {
        self.compare(context, &votes);
        let slot = votes.transfer().slot();
        if !votes.certificate.votes.is_empty() && self.sightings.insert(slot, votes).is_none() {
            self.order.push_back(slot);
        }
        if self.order.len() > MAX_SIGHTINGS {
            self.order
                .pop_front()
                .and_then(|oldest| self.sightings.remove(&oldest));
        }
    }
}
