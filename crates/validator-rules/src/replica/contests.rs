//! Proofs that a sender signed two transfers for one slot, which makes that slot *contested*.
//!
//! A proof moves no money, and releases no lock: one honest vote and `f` hidden ones may belong to a certificate that a
//! merchant already holds. It only tells us that a lock may never settle, so that reads stop waiting for it, and list
//! it as undecided instead.
//!
//! A validator that lacks a proof goes on trying to finish its lock, and whoever collects the votes then finds the
//! conflict and sends the proof to everyone. So proofs need no place in the feed, and need not be durable. They are
//! logged only to save that work.
//!
//! An opening can hold up a slot too, with no rivals in it. A payment is *blocked* if it ends above the base of an opening
//! that a peer has locked. A hint of that counts only if our own rows bear it out. A locked opening always counts as blocked,
//! since no single transfer shows what a peer's locks add up to. It pays only its owner, so it flags nobody else's reads.

use super::{Contest, Replica};
use crate::{
    disk::DiskPressure,
    event::Event,
    tuning::finish::{PROBE_AFTER, TRIES_BEFORE_BACKOFF},
};
use lantern_protocol::{
    Blocked, Equivocation, Lane, MAX_BATCH, SignedBatch, SignedTransfer, Transfer,
    wire::VoteRefusal,
};
use lantern_safety::{Accepted, Hasher, Ledger, Map, Record, Row};

/// What shows that a lock may never settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Rivals(Equivocation),
    Blocked(Blocked),
}

impl Finding {
    /// What two transfers show, if one was refused because of the other.
    pub fn between(first: SignedTransfer, second: SignedTransfer) -> Option<Self> {
        let proof = Some(Equivocation { first, second }).filter(Equivocation::is_conflict);
        (proof.map(Self::Rivals)).or_else(|| Blocked::between(first, second).map(Self::Blocked))
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Rivals(proof) => proof.slot().lane(),
            Self::Blocked(hint) => hint.transfer.transfer.lane(),
        }
    }
}

/// At most one proof for each account, until the contested slot settles.
#[derive(Debug)]
pub(super) struct Contests {
    by_sender: Map<Lane, Equivocation>,
    unlogged: Vec<Equivocation>,
    /// Each is for the next slot of its lane.
    blocked: Map<Lane, Blocked>,
}

impl Contests {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            blocked: Map::with_hasher(hasher.clone()),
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
    /// A lane is frozen while its next slot is contested or blocked.
    pub fn is_frozen(&self, sender: &Lane) -> bool {
        self.contest(sender) != Contest::None
    }

    /// What holds up the lane's next slot, if anything does.
    pub fn contest(&self, sender: &Lane) -> Contest {
        let is_next =
            |proof: Equivocation| proof.slot().sequence == self.safety.ledger().next(sender);
        if self.equivocation_by(sender).is_some_and(is_next) {
            Contest::Frozen
        } else if self.indexes.contests.blocked.contains_key(sender) || self.may_open(sender) {
            Contest::Blocked
        } else {
            Contest::None
        }
    }

    /// Whether we have locked an opening of `lane` that may be certified.
    fn may_open(&self, lane: &Lane) -> bool {
        let locked = (lane.number > 0).then(|| self.safety.locks().of(lane));
        let lock = locked.flatten().and_then(|locked| locked.get(lane.first()));
        lock.is_some_and(|lock| {
            lock.has_more || (lock.candidates()).any(|one| self.safety.can_open(&one.transfer))
        })
    }

    /// Someone asks about `lane`. If nothing is known against its opening, that is tried again, since whoever refused it may
    /// only have lagged. Returns whether the asker should wait for that try.
    pub fn retry_opening(&mut self, lane: Lane) -> bool {
        self.may_open(&lane)
            && self.findings(&lane).next().is_none()
            && (self.overdue).bring_forward(lane, self.now.steady, PROBE_AFTER + self.queue_delay)
    }

    /// The proof that `sender` equivocated, if that slot has not settled.
    pub fn equivocation_by(&self, sender: &Lane) -> Option<Equivocation> {
        self.indexes.contests.by_sender.get(sender).copied()
    }

    /// All that we can show against the lane.
    pub fn findings(&self, sender: &Lane) -> impl Iterator<Item = Finding> {
        let hint = self.indexes.contests.blocked.get(sender).copied();
        let proof = self.equivocation_by(sender).map(Finding::Rivals);
        proof.into_iter().chain(hint.map(Finding::Blocked))
    }

    /// Ends whatever blocked the slot that `settled` took.
    #[inline]
    pub(super) fn unblock(&mut self, settled: &Transfer) {
        let lane = settled.lane();
        if settled.slot().opens() {
            self.overdue.forget(&lane);
        } else if self.indexes.contests.blocked.contains_key(&lane) {
            // To ask an empty map costs nothing, but to remove from one costs a hash.
            self.indexes.contests.blocked.remove(&lane);
            self.overdue.thaw(lane, None, self.now.steady);
        }
    }

    /// Forgets a lane whose locks have gone because it is spent.
    pub(super) fn forget_if_spent(&mut self, lane: &Lane) {
        if self.safety.is_spent(lane) {
            self.indexes.contests.by_sender.remove(lane);
            self.indexes.contests.blocked.remove(lane);
            self.overdue.forget(lane);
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

    /// Takes in a verified proof, or a verified hint if it is true and concerns one of our locks. Returns whether it was news.
    pub fn learn_finding(&mut self, finding: Finding) -> bool {
        let hint = match finding {
            Finding::Rivals(proof) => return self.learn_equivocation(proof),
            Finding::Blocked(hint) => hint,
        };
        let payment = &hint.transfer.transfer;
        let locked = self.safety.locks().of(&payment.lane());
        let lock = locked.and_then(|locked| locked.get(payment.sequence));
        let is_news = lock
            .is_some_and(|lock| lock.candidates().any(|one| one.transfer == *payment))
            && !self.indexes.contests.blocked.contains_key(&payment.lane())
            && self.may_be_refused_for(&hint)
            && self.safety.is_blocked(&hint);
        if is_news {
            self.indexes.contests.blocked.insert(payment.lane(), hint);
            self.count(Event::Blocked);
        }
        is_news
    }

    /// An opening that the row has spent past binds only a peer that dropped a rival of it in a recovery. So it counts only
    /// once the payment has long been tried in vain. Such a peer gives its hint again at each try.
    fn may_be_refused_for(&self, hint: &Blocked) -> bool {
        self.safety.can_open(&hint.opening.transfer)
            || self.overdue.tries(&hint.transfer.transfer.lane()) > TRIES_BEFORE_BACKOFF
    }

    /// Each run of `signed` that met a lock on another transfer shows a contest. Returns the findings that were news, and
    /// those that the sender of the batch needs though we have no lock for them to concern.
    pub(super) fn learn_of_conflicts(
        &mut self,
        signed: &SignedBatch,
        accepted: &Accepted,
    ) -> Vec<Finding> {
        if accepted.refusals.is_empty() {
            return Vec::new();
        }

        let runs: Vec<_> = signed.batch.runs().collect();
        let mut proofs = Vec::new();
        for (shortfall, refusal) in accepted.shortfalls.iter().zip(&accepted.refusals) {
            if let VoteRefusal::Conflict(locked) = refusal {
                let leaf = runs[usize::from(shortfall.run)].start + usize::from(shortfall.accepted);
                proofs.extend(Finding::between(**locked, signed.get(leaf)));
            }
        }
        proofs.retain(|finding| {
            self.learn_finding(*finding)
                || matches!(finding, Finding::Blocked(hint) if self.safety.is_blocked(hint))
        });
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
