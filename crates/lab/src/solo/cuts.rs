//! The played peers' part in checkpoints: they propose on their turns, and endorse.
//!
//! They do not compute the state, as real peers would. They endorse the real validator's, if it holds as
//! many transfers as their cut. A validator that lags so far that it computes another gets no checkpoint.

use super::{REAL, Stage};
use crate::{line::lock, measure::unix_ms};
use lantern_protocol::{Cut, Millis, Signed, StateClaim};

/// A cut that is not yet a checkpoint.
#[derive(Clone, Copy)]
struct Open {
    time: Millis,
    /// How many transfers it holds, unless the real validator proposed it.
    transfers: Option<u64>,
    written: u64,
}

#[derive(Default)]
pub struct Cuts {
    /// The last turn in which a cut was proposed.
    turn: u64,
    /// The last few, since computing a state may outlast a turn.
    open: Vec<Open>,
    /// How much log had been written at the last checkpoint's cut.
    written: u64,
    /// How many transfers the last checkpoint holds.
    pub checkpoint: u64,
    longest_build: Option<Millis>,
}

impl Cuts {
    fn open(&mut self, cut: Open) {
        const KEPT: usize = 16;
        self.open.insert(0, cut);
        self.open.truncate(KEPT);
    }
}

impl Stage {
    /// A cut, if a checkpoint is due and it is a played peer's turn.
    pub(super) fn propose(&self) -> Option<Signed<Cut>> {
        let parameters = self.network().parameters();
        let time = unix_ms();
        let turn = time / parameters.checkpoint_turn_ms;
        let (proposer, _) = self.network().proposer(time)?;
        let mut cuts = lock(&self.cuts);
        let feed = lock(&self.feed);
        if proposer == REAL
            || turn <= cuts.turn
            || feed.written - cuts.written < parameters.checkpoint_bytes
        {
            return None;
        }

        cuts.turn = turn;
        cuts.open(Open {
            time,
            transfers: Some(feed.transfers()),
            written: feed.written,
        });
        Some(self.sign(proposer, feed.cut(time, time - 2 * parameters.cut_margin())))
    }

    /// Notes a cut that the real validator proposed.
    pub(super) fn on_cut(&self, cut: &Cut) {
        let mut cuts = lock(&self.cuts);
        let feed = lock(&self.feed);
        cuts.open(Open {
            time: cut.time,
            transfers: None,
            written: feed.written,
        });
    }

    /// The longest time from a cut until the real validator's signature on its state.
    pub fn longest_build(&self) -> Option<Millis> {
        lock(&self.cuts).longest_build
    }

    /// Whether the peers endorse the real validator's `claim`, which makes it a checkpoint.
    pub(super) fn endorses(&self, claim: &StateClaim) -> bool {
        let mut cuts = lock(&self.cuts);
        cuts.longest_build = cuts
            .longest_build
            .max(Some(unix_ms().saturating_sub(claim.time)));
        let Some(&cut) = cuts.open.iter().find(|cut| cut.time == claim.time) else {
            return false;
        };
        let agrees = cut
            .transfers
            .is_none_or(|transfers| transfers == claim.state.transfers);
        if agrees {
            cuts.written = cut.written;
            cuts.checkpoint = claim.state.transfers;
        }
        agrees
    }
}
