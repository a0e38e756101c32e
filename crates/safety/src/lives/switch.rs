//! From fences to lineups, on a network that opens version 2 by a roster.
//!
//! A recovery by fences takes on no floors, so none may end once a floor can exist. Floors come only when the roster is open, and
//! that takes a quorum that has logged it as final. So from finality on, no such recovery or doubt ends. Those that wait might then
//! be too many for the rest to open the roster, so a process of any stage votes to. Once it is open, they take new lives.
//!
//! A recovery may hear only peers that have yet to learn of finality. Those hold no floors. It ends in life 0, which it shares with
//! any other process that still runs there, until it [leaves](super::leaving).

use crate::Safety;
use lantern_protocol::{Protocol, wire::Phase};

impl Safety {
    /// Whether the roster that brings lineups is final, and not yet open.
    pub fn is_switching(&self) -> bool {
        !self.has_lineups()
            && (Protocol::LINEUPS..=Protocol::NEWEST).contains(&self.rosters.final_protocol())
    }

    /// Whether a recovery or a doubt by fences may still end.
    pub(crate) fn may_end_by_fences(&self) -> bool {
        !self.is_switching() && !self.has_lineups()
    }

    /// That roster has just opened. No tenure is checked from now on, so only a process that votes goes on in life 0. Any other
    /// store may be one that a successor has replaced.
    pub(crate) fn on_lineups_opened(&mut self) {
        if self.phase() != Phase::Voting || self.is_calling_roll() {
            self.break_descent();
            return self.doubt_life();
        }
        let keeper = self.present_keeper();
        let state = &mut self.lives.own.state;
        (state.keeper, state.is_leaving) = (keeper, true);
        self.log_life();
    }
}
