//! The replica's part in rosters. Most of these call the method of `Safety` that has the same name.

use super::Replica;
use lantern_protocol::{Ballot, ProvedRoster, Roster, Signed};
use lantern_safety::{Now, Pending};

impl Replica {
    pub fn learn_roster(&mut self, proved: ProvedRoster) -> bool {
        self.safety.learn_roster(proved)
    }

    /// Whether reports have closed a turn that has yet to begin.
    pub fn has_closed_the_future(&self) -> bool {
        self.safety.closed_turn() > self.now.wall.0 / self.network.parameters().checkpoint_turn_ms
    }

    /// A reading from before it joined may be a snapshot's, and older than the ballots of a life that ran since.
    pub(super) fn limit_closed_turn(&mut self) {
        let ours = Now {
            wall: self.own_clock,
            ..self.now
        };
        if self.is_voting()
            && let Some(latest) = (self.peer_clocks).latest(&self.network, ours, self.joined_at)
        {
            self.safety.limit_closed_turn(latest.max(self.now.wall));
        }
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
