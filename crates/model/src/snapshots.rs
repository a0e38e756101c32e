//! Any number of validators with no anchors resume snapshots of memory, from before a certificate. Each sees its clock jump.
//!
//! An honest signer that has not gone back has followed the others further, and exposes any snapshot that hears it. So the attacker
//! keeps those silent. The other validators know nothing, and may have been paused too.
//!
//! One such signer was in touch with the snapshots when they were taken. The others may all have been silent then too.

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
    /// One that is restarted meanwhile is in touch with whomever it has heard since.
    RestartRenewsTouch,
    /// Every signer that remembers was silent before the snapshots too, as a dark validator is (Z7091).
    NoWitnessInTouch,
}

/// How many validators there are, and the flaw.
#[derive(Clone, Copy, Debug)]
pub struct Case(pub usize, pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Seat {
    /// It has signed, and remembers that.
    Silent,
    Snapshot,
    RestartedSnapshot,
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

    /// `has_denials`, for the seat `me`. It cannot hear everyone.
    fn is_cleared(&self, seats: &[Seat], me: usize) -> bool {
        let peers = seats.iter().enumerate().filter(|(at, _)| *at != me);
        let heard = peers.filter(|(_, seat)| **seat != Seat::Silent);
        let sure = heard.clone().filter(|(_, seat)| match seat {
            Seat::Votes => true,
            Seat::RestartedSnapshot => self.1 == Some(Flaw::RestartEndsThePause),
            _ => self.1 == Some(Flaw::AnswersAsAVoter),
        });
        let reports = (self.0 + self.faults()) / 2 + 1;
        let have_all_in_touch_answered = match seats[me] {
            Seat::RestartedSnapshot => self.1 == Some(Flaw::RestartRenewsTouch),
            Seat::Snapshot => self.1 == Some(Flaw::NoWitnessInTouch),
            // It has forgotten nothing, so the attacker may as well have it cleared.
            _ => true,
        };
        (have_all_in_touch_answered || sure.count() + reports >= self.0 + self.faults())
            && heard.count() + 1 >= self.quorum()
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
            let changed = match seat {
                Seat::Silent => Some(Seat::Snapshot),
                Seat::Snapshot => Some(Seat::RestartedSnapshot),
                Seat::Votes => Some(Seat::Paused),
                Seat::RestartedSnapshot | Seat::Paused => None,
            };
            let waits = !matches!(seat, Seat::Silent | Seat::Votes);
            let cleared = (waits && self.is_cleared(seats, at)).then_some(Seat::Votes);
            for seat in changed.into_iter().chain(cleared) {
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
