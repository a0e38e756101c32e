//! Whether a process has had the anchor's row to itself. `lives/admission.rs` in `lantern-safety` says what follows from a *break*.
//!
//! A row that was claimed and then restored holds the same head as before. But it is another *version*: a restore writes the row
//! anew, or starts another server. Only a snapshot of the server's memory brings a version back. So a silence that was long enough
//! for a takeover is a break too.

use super::{
    restore::Restore,
    tuning::anchor::{STILL_LOOKS, TOUCH_INTERVAL},
};
use lantern_core::Time;
use lantern_protocol::{Digest, Network};

/// The versions of the row around one request. Each names one write of the row, and one run of its server.
#[derive(Clone, Copy, Debug)]
pub struct RowVersions {
    /// What the request found.
    pub found: Digest,
    /// What it left.
    pub left: Digest,
    /// That run of the server.
    pub run: Digest,
}

/// What one process has seen of the row. It outlives a reload.
#[derive(Clone, Copy, Debug, Default)]
pub struct Continuity {
    /// The version that the last answer left, and when that came.
    last: Option<(Digest, Time)>,
    is_unbroken: bool,
}

impl Continuity {
    /// Takes each answer of the anchor, before anything else does. Returns whether it follows a break.
    pub fn is_break(&mut self, network: &Network, now: Time, versions: RowVersions) -> bool {
        let takeover = TOUCH_INTERVAL.0 * u64::from(STILL_LOOKS) + Restore::quarantine(network);
        let follows_on = (self.last.replace((versions.left, now))).is_some_and(|(left, then)| {
            // The steady clock may stand still while a machine is suspended.
            let is_soon = now.steady < then.steady + takeover && now.wall < then.wall + takeover;
            left == versions.found && is_soon
        });
        self.is_unbroken &= follows_on;
        !follows_on
    }

    /// A load has taken hold of the row.
    pub fn on_held(&mut self) {
        self.is_unbroken = true;
    }

    /// Whether this process has taken hold of the row before, and has had no break since.
    pub fn is_unbroken(&self) -> bool {
        self.is_unbroken
    }
}
