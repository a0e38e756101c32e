//! Whether a validator votes, and if not, why. Whatever is said of that, to an operator or a gateway, comes from here.

use crate::{replica::Replica, tuning::rejoin::PEERS_WORD_LASTS};
use lantern_protocol::{
    ValidatorId,
    wire::{Phase, Status},
};
use lantern_safety::Instant;
use std::collections::BTreeMap;

/// Whether a fresh batch would get a vote, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// As the phase says.
    In(Phase),
    /// Its peers' clocks are so far ahead that their batches are too early.
    SlowClock,
}

impl Standing {
    pub(crate) fn of(replica: &Replica, may_be_a_snapshot: bool) -> Self {
        let safety = replica.safety();
        if safety.is_doubting() {
            Self::In(Phase::Doubting)
        } else if !replica.is_voting() {
            Self::In(safety.phase())
        } else if !safety.has_joined_durably() || safety.awaits_denials() || may_be_a_snapshot {
            // Once told that it votes, an operator may go on to wipe another. A crash must not then leave both recovering.
            Self::In(Phase::Joining)
        } else if replica.is_clock_slow() {
            Self::SlowClock
        } else if replica.rejects_batches().is_some() {
            Self::In(Phase::Full)
        } else {
            Self::In(Phase::Voting)
        }
    }

    /// The wire has one phase for all that answer, and refuse batches.
    pub fn phase(self) -> Phase {
        match self {
            Self::In(phase) => phase,
            Self::SlowClock => Phase::Full,
        }
    }
}

/// What peers have said of their own standing since our ledger was loaded.
#[derive(Debug)]
pub(crate) struct VotingPeers {
    loaded_at: Instant,
    /// When each last answered, if it then said that it votes.
    words: BTreeMap<ValidatorId, Option<Instant>>,
}

impl VotingPeers {
    pub fn new(now: Instant) -> Self {
        Self {
            loaded_at: now,
            words: BTreeMap::new(),
        }
    }

    pub fn on_status(&mut self, replica: &Replica, peer: ValidatorId, status: &Status) {
        let skew = replica.network().parameters().skew_ms;
        let is_on_time = status.clock.saturating_add(skew) >= replica.now().wall.0;
        let votes = status.phase == Phase::Voting && is_on_time;
        self.words
            .insert(peer, votes.then_some(replica.now().steady));
    }

    /// How many have lately said that they vote.
    pub fn count(&self, now: Instant) -> usize {
        let peers = self.words.keys();
        peers.filter(|&&peer| self.may_vote(peer, now)).count()
    }

    /// Whether `peer` has lately said that it votes, or has had no time to say.
    pub fn may_vote(&self, peer: ValidatorId, now: Instant) -> bool {
        let word = self.words.get(&peer).copied();
        (word.unwrap_or(Some(self.loaded_at))).is_some_and(|at| now < at + PEERS_WORD_LASTS)
    }
}
