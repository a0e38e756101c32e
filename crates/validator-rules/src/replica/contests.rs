//! Proofs that a sender signed two transfers for one slot, which makes that slot *contested*.
//!
//! A proof moves no money, and releases no lock: one honest vote and `f` hidden ones may belong to a certificate that a
//! merchant already holds. It only tells us that a lock may never settle, so that reads stop waiting for it, and list
//! it as undecided instead.
//!
//! A validator that lacks a proof goes on trying to finish its lock, and whoever collects the votes then finds the
//! conflict and sends the proof to everyone. So proofs need no place in the feed, and need not be durable. They are
//! logged only to save that work.

use super::Replica;
use crate::{disk::DiskPressure, event::Event};
use lantern_protocol::{Equivocation, Lane, MAX_BATCH, SignedBatch, Transfer, wire::VoteRefusal};
use lantern_safety::{Accepted, Hasher, Ledger, Map, Record, Row};

/// At most one proof for each account, until the contested slot settles.
#[derive(Debug)]
pub(super) struct Contests {
    by_sender: Map<Lane, Equivocation>,
    unlogged: Vec<Equivocation>,
}

impl Contests {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            by_sender: Map::with_hasher(hasher),
            unlogged: Vec::new(),
        }
    }

    /// Keeps `proof` if its account exists and its slot is open. Returns whether it did.
    pub fn keep(&mut self, ledger: &Ledger, proof: Equivocation) -> bool {
        let slot = proof.slot();
        let Some(account) = ledger.row(&slot.lane(), Row::UNKNOWN) else {
            return false;
        };

        let is_kept = match self.by_sender.get(&slot.lane()) {
            None => slot.sequence >= account.next,
            // Only a proof for the next slot replaces another. If any earlier slot did, a sender could count down from
            // a huge sequence number, and have every step logged.
            Some(kept) => slot.sequence == account.next && slot < kept.slot(),
        };
        if is_kept {
            self.by_sender.insert(slot.lane(), proof);
        }
        is_kept
    }

    /// Drops and returns the proof for the slot that `settled` took, if there is one.
    pub fn resolve(&mut self, settled: &Transfer) -> Option<Equivocation> {
        let proof = self.by_sender.get(&settled.lane())?;
        if proof.slot().sequence > settled.sequence {
            return None;
        }
        self.by_sender.remove(&settled.lane())
    }
}

impl Replica {
    /// An account is frozen while its next slot is contested.
    pub fn is_frozen(&self, sender: &Lane) -> bool {
        self.equivocation_by(sender)
            .is_some_and(|proof| proof.slot().sequence == self.safety.ledger().next(sender))
    }

    /// The proof that `sender` equivocated, if that slot has not settled.
    pub fn equivocation_by(&self, sender: &Lane) -> Option<Equivocation> {
        // Any lower lock that we cannot see may block an opening for ever. So it is its own proof.
        let opening = || {
            let locked = self.safety.locks().of(sender).filter(|_| sender.number > 0);
            let opening = locked?.get(sender.first())?.signed;
            Some(Equivocation::of(opening, opening))
        };
        let kept = self.indexes.contests.by_sender.get(sender);
        kept.copied().or_else(opening)
    }

    /// Whether `lane` has only an opening to settle, below an open lane. That would change no counter of any read.
    pub fn is_moot(&self, lane: &Lane) -> bool {
        let row = self.safety.ledger().closed_row_over(lane);
        row.is_some_and(|row| row.lane() != *lane)
    }

    /// Brings the indexes up to date for a lane that has come under a closed row.
    pub(super) fn on_closed(&mut self, lane: Lane) {
        if self.safety.is_spent(&lane) || self.is_moot(&lane) {
            self.indexes.contests.by_sender.remove(&lane);
            self.overdue.forget(&lane);
            self.make_overdue(lane);
        }
    }

    /// How many accounts have a contested slot.
    pub fn contested_accounts(&self) -> usize {
        self.indexes.contests.by_sender.len()
    }

    /// Takes in a verified proof, for [`Self::log_new_equivocations`] to log. Returns whether it was news.
    pub fn learn_equivocation(&mut self, proof: Equivocation) -> bool {
        let is_news = !self.safety.is_spent(&proof.slot().lane())
            && self.indexes.contests.keep(self.safety.ledger(), proof);
        if is_news {
            self.indexes.contests.unlogged.push(proof);
            self.count(Event::Contested);
        }
        is_news
    }

    /// Each run of `signed` that met a lock on another transfer proves an equivocation. Returns those that were news.
    pub(super) fn learn_of_conflicts(
        &mut self,
        signed: &SignedBatch,
        accepted: &Accepted,
    ) -> Vec<Equivocation> {
        if accepted.refusals.is_empty() {
            return Vec::new();
        }

        let runs: Vec<_> = signed.batch.runs().collect();
        let mut proofs = Vec::new();
        for (shortfall, refusal) in accepted.shortfalls.iter().zip(&accepted.refusals) {
            if let VoteRefusal::Conflict(locked) = refusal {
                let leaf = runs[usize::from(shortfall.run)].start + usize::from(shortfall.accepted);
                proofs.push(Equivocation::of(**locked, signed.get(leaf)));
            }
        }
        proofs.retain(|proof| self.learn_equivocation(*proof));
        proofs
    }

    /// Logs the proofs that were learnt since the last call. If the disk is full, they are only kept in memory.
    pub fn log_new_equivocations(&mut self) {
        let proofs = std::mem::take(&mut self.indexes.contests.unlogged);
        if self.disk_pressure < DiskPressure::Full {
            self.log_equivocations(&proofs);
        }
    }

    /// Logs every proof again, before their records are pruned.
    pub(super) fn relog_equivocations(&mut self) {
        (self.indexes.contests.by_sender).retain(|lane, _| !self.safety.is_spent(lane));
        let proofs: Vec<_> = self.indexes.contests.by_sender.values().copied().collect();
        self.log_equivocations(&proofs);
    }

    fn log_equivocations(&mut self, proofs: &[Equivocation]) {
        for proofs in proofs.chunks(MAX_BATCH) {
            self.safety.log_note(Record::Proofs(proofs.to_vec()));
        }
    }
}
