//! From fences to lineups, on a network that opens version 2 by a roster.
//!
//! A recovery by fences takes on no floors, so none may end once a floor can exist. Floors come only when the roster is open, and
//! that takes a quorum that has logged it as final. So from finality on, no such recovery or doubt ends. Those that wait might then
//! be too many for the rest to open the roster, so a process of any stage votes to. Once it is open, they take new lives.
//!
//! A recovery may hear only peers that have yet to learn of finality. Those hold no floors. It ends in life 0, which it shares with
//! any other process that still runs there: see `journal/decisions/building-lineups.md`.

use crate::Safety;
use lantern_protocol::{Protocol, wire::Phase};

impl Safety {
    /// Whether the roster that brings lineups is final, and not yet open.
    pub fn is_switching(&self) -> bool {
        !self.has_lineups()
            && (Protocol::LINEUPS..=self.newest).contains(&self.rosters.final_protocol())
    }

    /// Whether a recovery or a doubt by fences may still end.
    pub(crate) fn may_end_by_fences(&self) -> bool {
        !self.is_switching() && !self.has_lineups()
    }

    /// That roster has just opened. A lost store must jump, and so must a copy, which an anchored start has logged only as a doubt.
    pub(crate) fn on_lineups_opened(&mut self) {
        if self.phase() == Phase::Recovering || (self.is_doubting() && self.wal.is_anchored()) {
            self.break_descent();
        }
    }
}
