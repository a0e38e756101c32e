//! Catching a validator that signs two transfers for one slot.
//!
//! The gateway keeps the votes that it saw for transfers that met a conflict. If it later sees votes for
//! another transfer in the same slot, whoever is in both sets has signed twice.

use super::{Effect, context::Context, tuning::evidence as tuning};
use crate::{limits::BoundedMap, validator::certificate_weight};
use lantern_protocol::{DoubleVote, Predecessor, Receipt, Slot, Transfer, ValidatorId};
use std::collections::BTreeSet;

pub struct Evidence {
    /// The votes that were seen for a transfer in each slot. They need not be a quorum.
    sightings: BoundedMap<Slot, Receipt>,
    /// One proof against a validator is enough.
    caught: BTreeSet<ValidatorId>,
}

impl Evidence {
    pub fn new(context: &Context) -> Self {
        Self {
            sightings: BoundedMap::new(context.hasher(), tuning::MAX_BYTES),
            caught: BTreeSet::new(),
        }
    }

    /// Whether votes for another transfer in its slot have been seen.
    pub fn suspects(&self, transfer: &Transfer) -> bool {
        self.sightings
            .get(&transfer.slot())
            .is_some_and(|seen| seen.transfer() != transfer)
    }

    /// Reports each validator that is among these `votes`, and was seen to vote for another transfer in their slot.
    pub fn compare(&mut self, context: &mut Context, votes: &Receipt) {
        let Some(seen) = self.sightings.get(&votes.transfer().slot()) else {
            return;
        };
        let new = DoubleVote::between(seen, votes).filter(|proof| self.caught.insert(proof.voter));
        context
            .effects
            .extend(new.map(|proof| Effect::Caught(Box::new(proof))));
    }

    /// As [`Self::compare`], and then keeps the votes to compare with later ones.
    pub fn keep(&mut self, context: &mut Context, votes: Receipt) {
        self.compare(context, &votes);
        if votes.certificate.votes.is_empty() {
            return;
        }

        let slot = votes.transfer().slot();
        let run = votes.inclusion.earlier.len() * Predecessor::SIZE;
        let bytes = (certificate_weight(&votes.certificate) + run)
            .max(tuning::MAX_BYTES / tuning::MAX_SLOTS);
        self.sightings.remove(&slot);
        self.sightings.get_or_insert_with(slot, bytes, || votes);
        while self.sightings.pop_oldest_if(|_| false).is_some() {}
    }
}
