//! Proofs that a sender signed two transfers for one slot, which makes that slot *contested*.
//!
//! A proof moves no money, and releases no lock: one honest vote and `f` hidden ones may belong to a certificate that a
//! merchant already holds. It only tells us that a lock may never settle, so that reads stop waiting for it, and list
//! it as undecided instead.
//!
//! A validator that lacks a proof goes on trying to finish its lock, and whoever collects the votes then finds the
//! conflict and sends the proof to everyone. So proofs need no place in the feed, and need not be durable. They are
//! logged only to save that work.

use crate::{Hasher, Map, Record, Safety};
use lantern_protocol::{Address, Equivocation, MAX_BATCH, Transfer};

/// At most one proof for each account, until the contested slot settles.
#[derive(Debug)]
pub(crate) struct Equivocations {
    pub by_sender: Map<Address, Equivocation>,
    unlogged: Vec<Equivocation>,
}

impl Equivocations {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            by_sender: Map::with_hasher(hasher),
            unlogged: Vec::new(),
        }
    }

    /// Drops and returns the proof for the slot that `settled` took, if there is one.
    pub fn resolve(&mut self, settled: &Transfer) -> Option<Equivocation> {
        let proof = self.by_sender.get(&settled.sender)?;
        if proof.slot().sequence > settled.sequence {
            return None;
        }
        self.by_sender.remove(&settled.sender)
    }
}

impl Safety {
    /// An account is frozen while its next slot is contested.
    pub fn is_frozen(&self, sender: &Address) -> bool {
        self.equivocation_by(sender)
            .is_some_and(|proof| proof.slot().sequence == self.ledger.next(sender))
    }

    /// The proof that `sender` equivocated, if that slot has not settled.
    pub fn equivocation_by(&self, sender: &Address) -> Option<&Equivocation> {
        self.equivocations.by_sender.get(sender)
    }

    /// How many accounts have a contested slot.
    pub fn contested_accounts(&self) -> usize {
        self.equivocations.by_sender.len()
    }

    /// Takes in a verified proof, for [`Self::log_new_equivocations`] to log. Returns whether it was kept.
    pub fn learn_equivocation(&mut self, proof: Equivocation) -> bool {
        let is_kept = self.keep_equivocation(proof);
        if is_kept {
            self.equivocations.unlogged.push(proof);
        }
        is_kept
    }

    /// Keeps `proof` if its account exists and its slot is open. Returns whether it did.
    pub(crate) fn keep_equivocation(&mut self, proof: Equivocation) -> bool {
        let slot = proof.slot();
        let Some(account) = self.ledger.get(&slot.sender) else {
            return false;
        };

        let is_kept = match self.equivocation_by(&slot.sender) {
            None => slot.sequence >= account.next,
            // Only a proof for the next slot replaces another. If any earlier slot did, a sender could count down from
            // a huge sequence number, and have every step logged.
            Some(kept) => slot.sequence == account.next && slot < kept.slot(),
        };
        if is_kept {
            self.equivocations.by_sender.insert(slot.sender, proof);
        }
        is_kept
    }

    /// Logs the proofs that were learnt since the last call, many to a record.
    pub fn log_new_equivocations(&mut self) {
        let proofs = std::mem::take(&mut self.equivocations.unlogged);
        self.log_equivocations(&proofs);
    }

    /// In place of [`Self::log_new_equivocations`], for a disk that is full. They are still kept in memory.
    pub fn skip_logging_new_equivocations(&mut self) {
        self.equivocations.unlogged = Vec::new();
    }

    pub(crate) fn log_equivocations(&mut self, proofs: &[Equivocation]) {
        for proofs in proofs.chunks(MAX_BATCH) {
            self.wal.append(Record::Proofs(proofs.to_vec()));
        }
    }
}

#[cfg(test)]
mod tests;
