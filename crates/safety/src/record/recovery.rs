//! What the log holds of a recovery. The files in `fuzz/golden/store-*` pin its bytes.

use crate::{LogIndex, WallTime};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::Position;

/// The durable part of what decides whether a validator may vote.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecoveryState {
    /// Its latest claim, or zero. Version 1 of the rules put a time here. It tells this log's positions from those of a log that was lost.
    pub(crate) incarnation: WallTime,
    /// [`PAUSED`] if there has been a pause since `end_at_restart` was set. Version 1 of the rules kept its fence here.
    pause: u64,
    pub(crate) loss: Loss,
    /// During an ordinary restart or a pause: where the log ended. A second crash must not move this, or the records of the
    /// restart itself could hide that the disk is old.
    pub(crate) end_at_restart: Option<LogIndex>,
}

/// Whether votes have been forgotten, that no recovery has yet made up for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Loss {
    /// Nothing says so.
    #[default]
    None,
    /// They may have been, as after `lantern recover`. The store may still hold a lock that nobody else does.
    Possible,
    /// The store was empty, or was proved old.
    Certain,
    /// An operator gave up the recovery, as 0.2.0 allowed. A start takes that back, and is certainly lost.
    Accepted,
}

impl Loss {
    /// This, once there is a new reason to suspect the disk.
    pub fn suspected(self) -> Self {
        match self {
            Self::Certain => self,
            _ => Self::Possible,
        }
    }
}

/// No fence was ever so early, and release 0.3.0 passes over it.
const PAUSED: u64 = 1;

impl RecoveryState {
    /// Sets `end_at_restart`, unless it is set.
    pub(crate) fn note_end(&mut self, end: LogIndex) -> LogIndex {
        if !self.is_restarting() {
            self.pause = 0;
        }
        *self.end_at_restart.get_or_insert(end)
    }

    pub(crate) fn note_pause(&mut self) {
        self.pause = PAUSED;
    }

    pub(crate) fn note_end_of_pause(&mut self) {
        self.pause = 0;
    }

    /// Whether it may be a snapshot, about which too few peers have answered.
    pub(crate) fn was_paused(&self) -> bool {
        self.is_restarting() && self.pause == PAUSED
    }

    /// The incarnation of the log from this record on.
    pub fn incarnation(&self) -> WallTime {
        self.incarnation
    }

    /// Whether a recovery is under way.
    pub fn is_recovering(&self) -> bool {
        matches!(self.loss, Loss::Possible | Loss::Certain)
    }

    /// Whether a restart is under way, and has not yet joined.
    pub fn is_restarting(&self) -> bool {
        self.end_at_restart.is_some()
    }

    /// Where the log ended when that restart began. Even if the disk had gone back, what lies before this is as it ever was.
    pub fn restarted_at(&self) -> Option<Position> {
        let (incarnation, index) = (self.incarnation.0, self.end_at_restart?.0);
        Some(Position { incarnation, index })
    }

    /// Makes the next recovery's incarnation follow this one, whatever the clock says.
    pub(crate) fn follow(&mut self, incarnation: WallTime) {
        self.incarnation = self.incarnation.max(incarnation);
    }
}
