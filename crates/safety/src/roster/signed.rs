//! The ballots that a validator has signed, as far as they bind it.
//!
//! Each is above all that it has signed for other drafts of that roster. Those for one draft need no order, so a fast clock
//! holds up only a change of draft.

use lantern_protocol::{Ballot, Digest};

#[derive(Debug, Default)]
pub(crate) struct SignedBallots {
    highest: Option<Ballot>,
    /// All above this are for the draft of the highest.
    floor: Option<Ballot>,
    /// The latest since this start, which need not be signed again.
    pub latest: Option<Ballot>,
}

fn is_above(ballot: Ballot, other: Ballot) -> bool {
    (ballot.turn, ballot.step) > (other.turn, other.step)
}

impl SignedBallots {
    /// Takes each ballot that is logged or replayed. One of turn zero was never signed: it says that none before it binds.
    pub fn note(&mut self, ballot: Ballot) {
        (self.highest).take_if(|it| ballot.turn == 0 && it.roster != ballot.roster);
        if self.highest.is_none_or(|it| is_above(ballot, it)) {
            if self.highest.is_none_or(|it| it.roster != ballot.roster) {
                self.floor = self.highest.or(Some(ballot));
            }
            self.highest = Some(ballot);
        }
    }

    /// Forgets them all if the draft of the highest `is_open`, since none is then for a roster that is yet to be chosen.
    /// That matters only if it is beyond the `present` turn.
    pub fn forget_if(&mut self, present: u64, is_open: impl Fn(Digest) -> bool) {
        if self
            .highest
            .is_some_and(|it| it.turn > present && is_open(it.roster))
        {
            (self.highest, self.floor) = (None, None);
        }
    }

    /// Whether `ballot` may be signed in the `present` turn.
    pub fn allow(&self, ballot: Ballot, present: u64) -> bool {
        let binds = |it: &Ballot| it.turn <= present || it.roster != ballot.roster;
        let latest = self.latest.filter(|it| it.turn <= present);
        let binding = [self.highest.filter(binds), self.floor, latest];
        binding.into_iter().flatten().all(|it| is_above(ballot, it))
    }

    /// What a replay needs, in order.
    pub fn records(&self) -> impl Iterator<Item = Ballot> + use<> {
        self.floor.into_iter().chain(self.highest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lantern_protocol::{LineupId, Step};

    #[test]
    fn a_clock_that_goes_back_reopens_only_the_turns_of_one_draft() {
        let ballot = |draft, turn| Ballot {
            roster: Digest([draft; 32]),
            turn,
            step: Step::Back,
            lineup: LineupId::ZERO,
        };
        let (mut signed, mut replayed) = (SignedBallots::default(), SignedBallots::default());
        for (draft, turn) in [(1, 5), (2, 6), (2, 100)] {
            signed.note(ballot(draft, turn));
        }
        signed.records().for_each(|it| replayed.note(it));
        for it in [signed, replayed] {
            assert!(it.allow(ballot(2, 7), 7));
            assert!(!it.allow(ballot(1, 7), 7));
            assert!(!it.allow(ballot(2, 5), 5));
        }
    }
}
