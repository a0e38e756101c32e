//! Step 2, as the peer that is asked: fence, and then report.

use super::{Loss, Stage};
use crate::{Duration, Pending, Safety, WallTime};
use lantern_protocol::{
    Position, Signed, Slot,
    wire::{MAX_REPORT, Report, RequestError},
};

/// A fence that a validator asks its peers for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fence {
    /// It wants a report only from one that votes.
    OfVoters(WallTime),
    /// It doubts its disk, and wants a report even from one that doubts its own.
    InDoubt(WallTime),
}

impl Fence {
    /// No batch that was issued at or before this may get another vote.
    pub fn time(self) -> WallTime {
        let (Self::OfVoters(time) | Self::InDoubt(time)) = self;
        time
    }
}

impl Safety {
    /// Returns one page of our report, of the slots `after` the last page's.
    ///
    /// With no `fence`, the asker only catches up, and gets no locks. `theirs` is the latest position that we have
    /// seen the asker sign.
    pub fn report_locks(
        &mut self,
        now: WallTime,
        fence: Option<Fence>,
        after: Option<Slot>,
        theirs: Option<Signed<Position>>,
    ) -> Result<Pending<Report>, RequestError> {
        if let Some(fence) = fence {
            self.check_may_report(fence)?;
            self.raise_fence(now, fence.time())?;
        }
        let page = |fence: Fence| self.locks.page_issued_by(fence.time(), after, MAX_REPORT);
        let held = fence.map(page).unwrap_or_default();

        // The report waits for the fence's record, so that no crash can lower the fence again.
        Ok(self.wal.hold(Report {
            position: self.position(),
            more: held.len() == MAX_REPORT,
            held,
            yours: theirs,
        }))
    }

    /// A doubter need not have caught up: if its disk is whole, it has every lock and entry that its votes rest on.
    fn check_may_report(&self, fence: Fence) -> Result<(), RequestError> {
        match (&self.recovery.stage, fence) {
            (Stage::Voting(_), _) | (Stage::Doubting(_), Fence::InDoubt(_)) => Ok(()),
            _ if self.recovery.state.loss == Loss::Certain => Err(RequestError::NotKept),
            _ => Err(RequestError::NotReady),
        }
    }

    fn raise_fence(&mut self, now: WallTime, fence: WallTime) -> Result<(), RequestError> {
        // If we lose this disk, we forget the fence, and the new one that we take from our clock must be no lower.
        if now < fence {
            return Err(RequestError::Early);
        }
        if fence <= self.fence() {
            return Ok(());
        }

        // Any validator can ask for a fence. So it may reach only batches that have had time to arrive from a gateway whose
        // clock is behind, or a Byzantine one could stop every payment.
        if fence > now - Duration(self.network.parameters().fence_age()) {
            return Err(RequestError::Early);
        }
        self.recovery.state.fence = fence;
        self.log_recovery_state();
        Ok(())
    }
}
