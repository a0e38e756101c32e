//! Lives and lineups: a quorum counts only within one lineup (invariant 7, P10).
//!
//! A validator that has forgotten its votes, or runs twice, could vote twice in a slot. So a process that cannot prove its
//! store whole takes a new *life*, and its peers then refuse the old one. No clock has any part in that.
//!
//! 1. A *lineup* names a life for each seat, and whatever is signed names a lineup. A process signs only under one that names its
//!    own life, and is at or above its *floor* for every seat (`floors.rs`).
//! 2. A start keeps its life only if its *keeper* shows its store whole (`keeper.rs`). Any other signs a *claim* to a higher one (`own.rs`).
//! 3. It *lodges* that claim with its peers, who raise their floors. Each then *reports* its locks and its floors (`report.rs`).
//! 4. It takes those on, and is *admitted* once it has enough reports (`admission.rs`).
//! 5. A seat's new key is one more life (`keys.rs`).
//! 6. A process that was paused may be a snapshot, and asks its peers before it goes on (`pauses.rs`).
//!
//! # Why that is safe
//!
//! Call any quorum, or any admission by `r` voters, an *event*. Two events share `f + 1` seats, and so an honest one. Let a seat
//! sign event E in one life, and let X admit a higher life of that seat. Then that life inherits what E bound the seat to: a
//! lock, a turn or a floor. For take the honest seat H that E and X share.
//!
//! - H signed both in one life. It signed E first, or its new floor would have voided E. So its report passed E on.
//! - H reported in a higher life. That life inherited E, and passed it on.
//! - H signed E in a higher life. That life inherited X's floor, which voids E.
//!
//! The last two rest on an earlier admission, so this is an induction. Two certificates share an honest seat, whose higher life
//! holds the lower one's lock. That covers any number of twins and old disks. A claim that is never admitted only makes peers
//! refuse more. `admission.rs` has the counts that need fewer voters, and what they assume.
//!
//! `crates/model` checks these rules, and `journal/decisions/building-lineups.md` says where the code departs from it.
//!
//! # What the caller must do
//!
//! - [Judge the life](Safety::judge_life) at each start, and [resume](Safety::resume_life) only what this process kept.
//! - [Tell it](Safety::await_denials) of each long pause, and of each break in the hold on the anchor, before the next input.
//! - Send a claim only once the log is durable. Give each answer only with the question that it answers.
//! - Drop every attempt and every read under way, if a claim or a position that it is shown stops it from voting.
//! - [Check](Safety::check_lineup) a read's lineup as the read arrives.

mod admission;
mod floors;
mod keeper;
mod keys;
mod own;
mod pauses;
mod report;
#[cfg(test)]
mod tests;

pub use admission::{Lodging, NotAdopted, ReportQuestion, reports_needed};
pub use own::{KeptLife, Sign, is_name};

use crate::{Record, Safety};
use lantern_protocol::Digest;

#[derive(Debug, Default)]
pub(crate) struct Lives {
    floors: floors::Floors,
    own: own::Own,
    admission: admission::Admission,
    pauses: pauses::Pauses,
}

impl Lives {
    /// The `secret` is random, and new for each start.
    pub fn new(secret: &[u8]) -> Self {
        let mut lives = Self::default();
        lives.own.entropy = Digest::of(&[b"lives", secret]);
        lives
    }
}

impl Safety {
    /// Logs the floors, the life and the dark peers again, before their records are pruned.
    pub(crate) fn relog_lives(&mut self) {
        let floors = [self.replaced_floors(), self.floors().0].concat();
        self.wal.append(Record::Floors(floors));
        self.log_life();
        self.relog_dark();
    }
}
