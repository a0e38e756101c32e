//! The replica's part in rosters. Each of these calls the method of `Safety` that has the same name.

use super::Replica;
use lantern_protocol::{Ballot, ProvedRoster, Roster, Signed, ValidatorId};
use lantern_safety::Pending;

impl Replica {
    /// Whether it votes, in the committee that its peers are of.
    pub fn is_serving(&self) -> bool {
        self.is_voting() && self.safety.is_seated() && !self.safety.must_reseat()
    }

    pub fn ask_predecessors(&mut self, asks_predecessors: bool) {
        self.safety.ask_predecessors(asks_predecessors);
    }

    pub fn reseat(&mut self) -> Vec<ValidatorId> {
        let seats = self.safety.reseat();
        seats.iter().for_each(|&seat| self.peer_clocks.forget(seat));
        seats
    }

    pub fn learn_roster(&mut self, proved: ProvedRoster) -> bool {
        self.safety.learn_roster(proved)
    }

    pub fn count_ballot(&mut self, ballot: Signed<Ballot>, approved: Option<&Roster>) {
        self.safety.count_ballot(self.now.wall, ballot, approved);
    }

    /// It first counts its own earlier ballots.
    pub fn sign_ballot(&mut self, approved: Option<&Roster>) -> Option<Pending<Signed<Ballot>>> {
        while let Some(own) = self.safety.take_own_ballot() {
            self.count_ballot(own, approved);
        }
        self.safety.sign_ballot(self.now.wall, approved)
    }
}
