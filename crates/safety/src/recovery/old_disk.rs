//! A safety net under the witness.
//!
//! A running validator signs the end of its log for its peers, and at any start each shows it the latest that it has. If this
//! log cannot have signed that, the disk is old, and it recovers in full. That holds for an answer that comes after it has
//! joined, too. And it asks again whenever a peer follows its log from beyond the end, as after a snapshot of its memory is resumed.

use crate::Safety;
use lantern_protocol::{Position, Signed};

impl Safety {
    /// Whether [`Self::sign_end`] can have signed `position` on this log: before this start, or since joining.
    pub(crate) fn may_have_signed(&self, position: Position) -> bool {
        let end = self.paused_at().unwrap_or(self.synced_position());
        let is_since = |joined_at| self.position_at(joined_at) < position && position <= end;
        position <= self.recovery.signed_until || self.joined_at().is_some_and(is_since)
    }

    /// Logs a pause, and where the log ends at it, as at a restart. A start would else take all that it logs meanwhile for signed.
    pub(crate) fn log_pause(&mut self) {
        if self.is_admitted() && !self.recovery.state.was_paused() {
            self.note_end_at_restart();
            self.recovery.state.note_pause();
            self.log_recovery_state();
        }
    }

    /// Peers have answered since the pause.
    pub(crate) fn log_end_of_pause(&mut self) {
        let has_joined = self.joined_at().is_some();
        let state = &mut self.recovery.state;
        if state.is_restarting() {
            state.note_end_of_pause();
            state.end_at_restart.take_if(|_| has_joined);
            self.recovery.resumed_at = Some(self.log_recovery_state());
        }
    }

    /// Signs the end of the durable log, for peers to keep and show to [`Self::meet_position`].
    ///
    /// It signs nothing until its joining is durable, and the end of any pause. Until then its disk may be old, and a position signed on that
    /// disk could replace, at its peers, the one that shows it.
    pub fn sign_end(&self) -> Option<Signed<Position>> {
        let has_resumed = (self.recovery.resumed_at).is_none_or(|it| self.wal.synced() > it);
        let may_sign = self.has_joined_durably() && self.paused_at().is_none() && has_resumed;
        may_sign.then(|| self.sign(self.synced_position()))
    }
}
