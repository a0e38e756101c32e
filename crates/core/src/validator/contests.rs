//! Proofs of equivocation. A validator keeps at most one for each account, until the contested slot settles.
//!
//! A proof moves no money. It only tells a lock's holder that the lock may never settle, so that reads stop waiting
//! for it. So proofs are in no feed, where each would cost every validator a fetch. A holder that lacks one goes on
//! handing its lock over for finishing, and the validator on duty then finds the contest and sends the proof, with all
//! the others that it found. For the same reason a proof need not be durable: it is logged only to save that work.

use super::{Event, Record, Room, Validator};
use lantern_protocol::{Address, Equivocation, MAX_BATCH};

impl Validator {
    /// An account is frozen while its next slot is contested.
    pub(super) fn is_frozen(&self, sender: &Address) -> bool {
        self.contested
            .get(sender)
            .is_some_and(|proof| proof.slot().sequence == self.ledger.next(sender))
    }

    /// Takes in a proof, to be logged at the next tick. Returns whether it was news.
    pub(super) fn learn_equivocation(&mut self, proof: Equivocation) -> bool {
        let is_news = self.contest(proof);
        if is_news {
            self.unlogged_proofs.push(proof);
        }
        is_news
    }

    /// Keeps one proof for each existing account. Only one for its next slot replaces another, or a sender could count
    /// down from any height, and every step would be logged.
    pub(super) fn contest(&mut self, proof: Equivocation) -> bool {
        let slot = proof.slot();
        let Some(next) = self.ledger.get(&slot.sender).map(|account| account.next) else {
            return false;
        };
        let is_kept = match self.contested.get(&slot.sender) {
            None => slot.sequence >= next,
            Some(kept) => slot.sequence == next && slot < kept.slot(),
        };
        if is_kept {
            self.contested.insert(slot.sender, proof);
            self.outbox.count(Event::Contested);
        }
        is_kept
    }

    pub(super) fn log_new_proofs(&mut self) {
        let proofs = std::mem::take(&mut self.unlogged_proofs);
        if self.room < Room::Full {
            self.log_proofs(&proofs);
        }
    }

    pub(super) fn log_proofs(&mut self, proofs: &[Equivocation]) {
        for proofs in proofs.chunks(MAX_BATCH) {
            self.outbox.append(Record::Proofs(proofs.to_vec()));
        }
    }
}
