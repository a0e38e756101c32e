//! Any number of validators with no anchors resume snapshots of memory, from before a certificate. Each sees its clock jump.
//!
//! An honest signer that has not gone back has followed the others further, and exposes any snapshot that hears it. So the attacker
//! keeps those silent. The other validators know nothing, and may have been paused too.
//!
//! One such signer, the *witness*, had answered each of them lately, so no log calls it dark. The others may all be dark.

use crate::{
    Finding,
    attack::{self, Attack},
};

/// One rule that is removed, or one assumption that is broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// One that was paused answers a survey as a voter (Z7000).
    AnswersAsAVoter,
    /// One that is restarted meanwhile answers as a whole store.
    RestartEndsThePause,
    /// `f` of the signers lie (V1a).
    Liars,
    /// A start calls every peer dark that it has yet to hear (Z7602).
    RestartForgetsTheWitness,
    /// A peer can become dark while a pause lasts.
    DarkensInAPause,
    /// A relay replays the witness's answer to the original (Z7730).
    ReusesIds,
    /// Every signer that remembers was dark as the snapshots were taken (Z7000).
    DarkWitness,
    /// A snapshot is taken between an operator's word and the first vote, so that the word is false (Z7604).
    FalseWord,
}

/// How many validators there are, and the flaw.
#[derive(Clone, Copy, Debug)]
pub struct Case(pub usize, pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Seat {
    /// It has signed, and remembers that.
    Silent,
    /// It has gone back. It may have restarted since, and may call the witness dark.
    Snapshot { has_restarted: bool, is_blind: bool },
    /// It has not signed, and has truly been paused.
    Paused,
    /// It would sign the rival, and its answer is a voter's.
    Votes,
}

impl Case {
    /// Looks for a schedule in which a quorum signs a rival, though a signer remembers.
    pub fn attack(&self) -> Finding {
        attack::search(&[*self])
    }

    fn faults(&self) -> usize {
        (self.0 - 1) / 3
    }

    fn quorum(&self) -> usize {
        self.0 - self.faults()
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.1 == Some(flaw)
    }

    /// The rule of `lives/pauses.rs`, for the seat `me`. It cannot hear everyone.
    fn is_cleared(&self, seats: &[Seat], me: usize) -> bool {
        let peers = seats.iter().enumerate().filter(|(at, _)| *at != me);
        let heard = peers.filter(|(_, seat)| **seat != Seat::Silent);
        let sure = heard.clone().filter(|(_, seat)| match seat {
            Seat::Votes => true,
            Seat::Snapshot {
                has_restarted: true,
                ..
            } => self.has(Flaw::RestartEndsThePause),
            _ => self.has(Flaw::AnswersAsAVoter),
        });
        let reports = (self.0 + self.faults()) / 2 + 1;
        let have_all_but_the_dark_answered = match seats[me] {
            Seat::Snapshot { is_blind, .. } => is_blind || self.has(Flaw::ReusesIds),
            // It has forgotten nothing, so the attacker may as well have it cleared.
            _ => true,
        };
        (have_all_but_the_dark_answered || sure.count() + reports >= self.0 + self.faults())
            && heard.count() + 1 >= self.quorum()
    }

    /// What a fault can make of a `seat`.
    fn faults_of(&self, seat: Seat) -> Vec<Seat> {
        use Flaw::{DarkWitness, DarkensInAPause, FalseWord, RestartForgetsTheWitness};
        let snapshot = |has_restarted, is_blind| Seat::Snapshot {
            has_restarted,
            is_blind,
        };
        match seat {
            // It is taken of a voter, or of a start.
            Seat::Silent => vec![
                snapshot(false, self.has(DarkWitness)),
                snapshot(
                    false,
                    self.has(RestartForgetsTheWitness) || self.has(FalseWord),
                ),
            ],
            // It restarts, or waits.
            Seat::Snapshot {
                has_restarted,
                is_blind,
            } => vec![
                snapshot(true, is_blind || self.has(RestartForgetsTheWitness)),
                snapshot(has_restarted, is_blind || self.has(DarkensInAPause)),
            ],
            Seat::Votes => vec![Seat::Paused],
            Seat::Paused => Vec::new(),
        }
    }
}

impl Attack for Case {
    type State = Vec<Seat>;
    type Step = (usize, Seat);
    type Key = Vec<Seat>;

    fn first_state(&self) -> Vec<Seat> {
        let liars = self.faults() * usize::from(self.1 == Some(Flaw::Liars));
        let mut seats = vec![Seat::Silent; self.quorum() - liars];
        seats.resize(self.0, Seat::Votes);
        seats
    }

    fn key(&self, seats: &Vec<Seat>) -> Vec<Seat> {
        seats.clone()
    }

    fn is_won(&self, seats: &Vec<Seat>) -> bool {
        seats.iter().filter(|it| **it == Seat::Votes).count() >= self.quorum()
    }

    fn moves(&self, seats: &Vec<Seat>) -> Vec<((usize, Seat), Vec<Seat>)> {
        let mut next = Vec::new();
        // The first seat is the signer that remembers.
        for (at, &seat) in seats.iter().enumerate().skip(1) {
            let waits = !matches!(seat, Seat::Silent | Seat::Votes);
            let cleared = (waits && self.is_cleared(seats, at)).then_some(Seat::Votes);
            for seat in self.faults_of(seat).into_iter().chain(cleared) {
                let mut after = seats.clone();
                after[at] = seat;
                next.push(((at, seat), after));
            }
        }
        next
    }

    fn describe(&self, path: &[(usize, Seat)]) -> String {
        format!("{path:?}")
    }
}
