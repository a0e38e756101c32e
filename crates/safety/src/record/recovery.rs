//! What the log holds of a recovery. The files in `fuzz/golden/store-*` pin its bytes.

use crate::{LogIndex, Record, WallTime};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::Position;

/// The durable part of what decides whether a validator may vote, and on which batches.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecoveryState {
    /// The time of its latest recovery or doubt, or zero. It tells this log's positions from those of a log that was lost.
    pub(crate) incarnation: WallTime,
    /// It votes on no batch that was issued at or before this.
    pub(crate) fence: WallTime,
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
    /// An operator has given up the recovery. Until it joins, every start doubts the disk.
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

impl RecoveryState {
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

impl Record {
    /// Whether a log's operator has given up a recovery, and its validator has not joined since.
    pub fn has_accepted_loss(mut latest_first: impl Iterator<Item = Self>) -> bool {
        let latest = latest_first.find(|record| matches!(record, Self::Recovery(_)));
        matches!(latest, Some(Self::Recovery(state)) if state.loss == Loss::Accepted)
    }

    /// The record by which an operator gives up a recovery, if the log ends in the middle of one. The validator then reports
    /// and counts as if it had merely been through a reboot, though votes may be lost for good.
    pub fn accepting_loss(mut latest_first: impl Iterator<Item = Self>) -> Option<Self> {
        match latest_first.find(|record| matches!(record, Self::Recovery(_) | Self::Suspect))? {
            Self::Recovery(state) if state.is_recovering() => Some(Self::Recovery(RecoveryState {
                loss: Loss::Accepted,
                // No position of this incarnation has been signed.
                end_at_restart: Some(LogIndex(0)),
                ..state
            })),
            _ => None,
        }
    }
}
