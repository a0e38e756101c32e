//! What a validator passes on to a peer's new life.

use crate::{Pending, Safety};
use lantern_protocol::{
    Life, Slot, ValidatorId,
    wire::{LifeReport, LifeStage, MAX_REPORT, Report, RequestError},
};

impl Safety {
    /// One page of its report for that `life` of `asker`, of the slots `after` the last page's.
    ///
    /// It lists every lock that was taken before the floor rose. Votes go on until then, however long ago the claim came.
    pub fn report_to_life(
        &mut self,
        asker: ValidatorId,
        life: Life,
        after: Option<Slot>,
    ) -> Result<Pending<LifeReport>, RequestError> {
        let stage = self.life_stage();
        let own = self.life().filter(|_| stage != LifeStage::Restarting);
        let own = own.ok_or(RequestError::NotReady)?;
        if self.floor(asker) < life {
            return Err(RequestError::Early);
        }

        // The asker cannot follow the feed of a lost store, and relies on none of its locks.
        let held = match stage {
            LifeStage::Lost => Vec::new(),
            _ => (self.locks).page_taken_by(self.floor_risen_at(asker), after, MAX_REPORT),
        };

        // It waits for the floor's record, so that no crash can lower the floor again.
        Ok(self.wal.hold(LifeReport {
            life: own,
            stage: self.stage_for_peers(),
            floors: self.floors_for(asker, life),
            turn: self.closed_turn().max(self.last_ballot_turn()),
            roster: self.rosters.latest().cloned(),
            page: Report {
                position: self.position(),
                more: held.len() == MAX_REPORT,
                held,
                yours: None,
            },
        }))
    }

    /// Whether a report to `asker` would list any lock.
    pub fn has_locks_to_report(&mut self, asker: ValidatorId) -> bool {
        !(self
            .locks
            .page_taken_by(self.floor_risen_at(asker), None, 1))
        .is_empty()
    }

    /// It backs or commits to no draft in this turn, or an earlier one, since a former life may have.
    pub fn closed_turn(&self) -> u64 {
        self.lives.own.state.closed_turn
    }
}
