//! Whose answer shows that something did *not* happen (invariants 7 and 10, P10). Every count that lets a validator vote is made here.
//!
//! | Question | Who asks | Needs |
//! |---|---|---|
//! | Which locks and bonds have I forgotten? (`recovery/roll.rs`) | a recovery or a doubt | [`Tally::has_voters`] |
//! | Which tenures have I forgotten, and is my key enrolled? (`tenure.rs`) | the same | [`Tally::has_voters`] |
//! | Do you keep my tenure, and has a copy joined? (`tenure.rs`) | the same, and an enrolment | [`Tally::has_quorum`] |
//! | Has my key a successor? (`tenure/denials.rs`) | an anchored log, after a break | [`Tally::has_consents`] |
//!
//! What a peer shows is signed, and is taken from anybody. What it leaves out means something only if it has not forgotten. So a peer
//! that doubts its disk, or that may have been replaced, counts only when *every* peer has answered. One that recovers never does.
//!
//! # Why that is safe
//!
//! Each of those facts was left with at least `f + 1` honest validators. If all answer at one moment, one of those shows it, unless
//! all have forgotten at once. Each peer that could be left out would lower that bound by one. The callers see to the one moment.

use crate::Safety;
use lantern_protocol::{
    Network, ValidatorId,
    wire::{Phase, Tenure},
};

/// What a peer could remember when it answered, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Memory {
    /// It votes. If it has an anchor, that confirmed the answer.
    Voter,
    /// Its log is whole, but it has yet to hear from its own peers.
    Whole,
    /// Its disk may be old, or another process may have taken its place.
    Doubted,
    /// It recovers.
    Lost,
}

impl Memory {
    /// Whether it counts towards a quorum though some peer is silent.
    pub fn is_sure(self) -> bool {
        self <= Self::Whole
    }
}

/// What a peer said of itself in an answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Speaker {
    pub peer: ValidatorId,
    pub phase: Phase,
    pub tenure: Option<Tenure>,
}

impl Safety {
    /// This can get worse after the answer, when another peer shows the speaker's successor.
    pub(crate) fn memory_of(&self, speaker: Speaker) -> Memory {
        match speaker.phase {
            Phase::Voting | Phase::Full => Memory::Voter,
            Phase::Joining if speaker.tenure >= self.tenure_of(speaker.peer) => Memory::Whole,
            Phase::Joining | Phase::Doubting => Memory::Doubted,
            Phase::Recovering => Memory::Lost,
        }
    }
}

/// `r`: how many peers must report before a validator that may have forgotten votes again.
///
/// Any two sets of so many share `f + 1` validators, and so does one with a quorum. That is `2f + 1` among `3f + 1`, and `2f + 2`
/// at any other size. With fewer, two recoveries could each miss the other: see `journal/bugs/Z3602-five-validators.md`.
pub fn reports_needed(network: &Network) -> usize {
    (network.size() + network.faults()) / 2 + 1
}

/// How many peers share `f + 1` with those that keep a successor's tenure, who are at least `2f + 1`, and at least `n - f - 1`.
pub(crate) fn consents_needed(network: &Network) -> usize {
    (network.quorum() - 1).min(2 * network.faults() + 1)
}

/// The answers to one question, at most one from each peer.
pub(crate) struct Tally<'a> {
    network: &'a Network,
    answers: Vec<Memory>,
}

impl<'a> Tally<'a> {
    pub fn new(network: &'a Network, answers: impl IntoIterator<Item = Memory>) -> Self {
        let answers = Vec::from_iter(answers);
        Self { network, answers }
    }

    /// Whether [`r`](reports_needed) voters have answered, or others that may stand in for them.
    pub fn has_voters(&self) -> bool {
        self.count(Memory::Voter) >= reports_needed(self.network)
    }

    /// Whether `n - f - 1` with whole logs have, or others that may stand in for them.
    pub fn has_quorum(&self) -> bool {
        self.count(Memory::Whole) + 1 >= self.network.quorum()
    }

    /// Whether [enough](consents_needed) with whole logs have to show any successor, or others that may stand in for them.
    pub fn has_consents(&self) -> bool {
        self.count(Memory::Whole) >= consents_needed(self.network)
    }

    fn count(&self, needed: Memory) -> usize {
        let is_everyone = self.answers.len() + 1 >= self.network.size();
        let worst = if is_everyone { Memory::Doubted } else { needed };
        self.answers.iter().filter(|&&it| it <= worst).count()
    }
}
