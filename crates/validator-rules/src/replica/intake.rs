//! Which new locks a validator takes from its peers, and which when it is short of room.
//!
//! **Peers.** Reads wait for locks, so a Byzantine peer must not bring them faster than they are finished. Each peer may have
//! only so many open that it was the first to bring. Beyond that its batches still get a vote, on the slots that we hold
//! already. So after a partition, an honest collector whose locks are all open can still finish them.
//!
//! What a peer hands over is counted apart from what it collects votes on. A collector issues only some of what it is handed, so
//! in a backlog honest holders reach their limit. If their own batches then got no votes, nothing would be finished any more.
//!
//! **Short of room,** a validator stops voting, and waits for a checkpoint. But Byzantine validators can withhold their votes
//! and waste their turns, and no checkpoint frees a lock. So it has a [`VotingReserve`]. After a while, collectors' batches may draw on
//! that. They show that payments are failing, and then others' may too, at a pace that makes it last for many turns.

use super::Replica;
use crate::{
    Source,
    disk::{DiskPressure, VotingReserve},
    tuning::{
        finish::{MAX_COLLECTED, TRANSFERS_PER_PERIOD, TRIED_FOR},
        intake::{FEW, RESERVE_PER_MILLI, SHORT_BEFORE_RESERVE},
        leftovers::{COUNT_FOR, MOST_IN_CALM},
    },
};
use lantern_core::{BURST, PASS_INTERVAL, RateLimit};
use lantern_protocol::{SignedBatch, SignedTransfer, Slot, ValidatorId, wire::RequestError};
use lantern_safety::{Accepted, Instant, Scope, WallTime};
use std::collections::BTreeMap;

/// Whom locks are counted for. Those of gateways and of strangers count only while we are short of room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Bringer {
    Collector(ValidatorId),
    Holder(ValidatorId),
    Gateways,
    Strangers,
}

impl From<Source> for Bringer {
    fn from(source: Source) -> Self {
        match source {
            Source::Validator(peer) => Self::Collector(peer),
            Source::Gateway(_) => Self::Gateways,
            Source::Stranger(_) => Self::Strangers,
        }
    }
}

#[derive(Debug, Default)]
struct Brought {
    /// For each run that may be open: when it stops counting, its last slot, and how many locks it took.
    runs: Vec<(Instant, Slot, usize)>,
    locks: usize,
    count_at: Instant,
    pace: RateLimit<RESERVE_PER_MILLI>,
}

#[derive(Debug, Default)]
pub(super) struct Intake {
    brought: BTreeMap<Bringer, Brought>,
    voting_reserve: VotingReserve,
    /// Until when we hope for a checkpoint, since we last became short of room.
    hopes_until: Instant,
    /// When a collector last asked for a vote on a transfer that had not settled, and that transfer.
    collected: Option<(Instant, SignedTransfer)>,
}

impl Replica {
    pub fn set_disk_pressure(&mut self, disk_pressure: DiskPressure) {
        if self.disk_pressure == DiskPressure::Normal {
            self.intake.hopes_until = self.now.steady + SHORT_BEFORE_RESERVE;
        }
        self.disk_pressure = disk_pressure;
    }

    /// Only a vault can free the disk, so the voting reserve need not wait.
    pub fn expect_no_checkpoint(&mut self) {
        self.intake.hopes_until = self.now.steady;
    }

    pub fn set_voting_reserve(&mut self, voting_reserve: VotingReserve) {
        self.intake.voting_reserve = voting_reserve;
    }

    /// A transfer that a collector has just tried to finish. No quorum voted on it when its gateway asked.
    pub fn lately_collected(&self) -> Option<SignedTransfer> {
        let (at, transfer) = self.intake.collected?;
        (self.now.steady < at + TRIED_FOR).then_some(transfer)
    }

    /// Whether payments may be waiting for votes that we have the voting reserve for.
    pub fn is_voting_reserve_wanted(&self) -> bool {
        self.has_long_been_short()
            && self.intake.voting_reserve != VotingReserve::Spent
            && self.lately_collected().is_some()
    }

    /// Whether gateways and strangers may draw on the voting reserve just now.
    pub fn is_voting_reserve_open(&self) -> bool {
        self.is_voting_reserve_wanted() && self.has_voting_reserve(VotingReserve::ForAll)
    }

    /// A checkpoint usually comes sooner, and then the budget is kept.
    fn has_long_been_short(&self) -> bool {
        self.disk_pressure >= DiskPressure::High && self.now.steady >= self.intake.hopes_until
    }

    pub(super) fn has_voting_reserve(&self, least: VotingReserve) -> bool {
        self.has_long_been_short()
            && self.disk_pressure != DiskPressure::Full
            && self.intake.voting_reserve <= least
            && !self.is_swamped()
    }

    /// How much of a batch may get our vote.
    pub(super) fn scope_for(
        &mut self,
        signed: &SignedBatch,
        from: Source,
    ) -> Result<Scope, RequestError> {
        let is_short = self.disk_pressure >= DiskPressure::High;
        let Source::Validator(peer) = from else {
            if !(self.is_voting_reserve_open() && self.may_draw(from.into())) {
                self.check_capacity(signed)?;
            }
            return Ok(Scope::Any);
        };
        if !is_short {
            self.check_capacity(signed)?;
        }

        let issued = WallTime(signed.batch.header().issued);
        self.safety
            .check_may_vote(self.now.wall, issued, &signed.lineup)?;
        let transfers = signed.batch.transfers();
        let ledger = self.safety.ledger();
        let open = (transfers.iter()).position(|one| one.sequence >= ledger.next(&one.lane()));
        if let Some(leaf) = open {
            self.intake.collected = Some((self.now.steady, signed.get(leaf)));
        }

        // Its certificate would be logged with the whole batch, and no honest collector's is so long.
        if is_short && transfers.len() > MAX_COLLECTED {
            return Err(RequestError::Busy);
        }
        let has_room = !is_short || self.has_voting_reserve(VotingReserve::ForCollectors);
        if has_room && self.may_bring(Bringer::Collector(peer), signed) {
            Ok(Scope::Any)
        } else if (signed.batch.runs()).any(|run| self.safety.holds(&transfers[run.start])) {
            Ok(Scope::Held)
        } else {
            Err(RequestError::Busy)
        }
    }

    /// Whether a batch of `peer`'s may take new locks. What reads wait for is handed over by itself, and is most often short.
    /// It must not be kept out by the peer's other locks.
    pub(super) fn may_bring(&mut self, peer: Bringer, signed: &SignedBatch) -> bool {
        // Any `f` peers may have as many locks open as one stranger, but each may have the longest honest hand-over.
        let most = TRANSFERS_PER_PERIOD.max(MOST_IN_CALM / self.network.faults().max(1));
        let length = signed.signatures.len();
        let allowed = if length <= FEW {
            most + MAX_COLLECTED
        } else {
            most
        };
        length <= most && self.has_fewer_open(peer, allowed)
    }

    /// In a partition nothing settles, and their locks must not take what collectors will need after it.
    fn may_draw(&mut self, bringer: Bringer) -> bool {
        self.has_fewer_open(bringer, MOST_IN_CALM / 2)
            && self.intake.brought[&bringer]
                .pace
                .allows(self.now.steady, BURST)
    }

    /// No read waits for a frozen account, so its locks do not count.
    fn has_fewer_open(&mut self, bringer: Bringer, most: usize) -> bool {
        let now = self.now.steady;
        let mut brought = self.intake.brought.remove(&bringer).unwrap_or_default();
        if brought.locks >= most.min(TRANSFERS_PER_PERIOD) && now >= brought.count_at {
            brought.count_at = now + PASS_INTERVAL;
            brought.runs.retain(|&(until, last, _)| {
                now < until && self.safety.locks().has(last) && !self.is_frozen(&last.lane())
            });
            brought.locks = brought.runs.iter().map(|&(.., locks)| locks).sum();
        }
        let has_fewer = brought.locks < most;
        self.intake.brought.insert(bringer, brought);
        has_fewer
    }

    pub(super) fn note_intake(&mut self, from: Bringer, signed: &SignedBatch, accepted: &Accepted) {
        let is_client = matches!(from, Bringer::Gateways | Bringer::Strangers);
        if is_client && self.disk_pressure < DiskPressure::High {
            return;
        }

        // Locks stop counting in the end, or partitions could leave every peer at its limit for good. Each Byzantine peer can
        // then bring each validator new ones, so the more there are, the longer it must take.
        let now = self.now.steady;
        let until = now + COUNT_FOR * self.network.faults().max(1) as u64;
        let brought = self.intake.brought.entry(from).or_default();
        brought.pace.charge(now, signed.signatures.len() as u64);
        for leaves in &accepted.newly_locked {
            let last = signed.batch.transfers()[leaves.end - 1].slot();
            brought.runs.push((until, last, leaves.len()));
            brought.locks += leaves.len();
        }
    }
}
