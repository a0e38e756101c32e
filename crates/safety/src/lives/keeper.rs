//! A life's *keeper*: the one thing outside the store that can show it whole.
//!
//! The witness follows one machine until it boots. A row follows whichever processes write to it, from one claim to the next.
//! Neither knows what was signed under the other, or under another row. So a life has one keeper, from its admission to its end,
//! and a start under any other takes a new life. That is all that adding, moving or dropping an anchor takes.

use crate::{Replay, Safety};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::Protocol;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Keeper {
    /// The store has not run in any life. It is a founder's, or is empty, or was not voting when version 2 opened.
    #[default]
    None,
    Witness,
    /// The row, under this [claim](crate::anchor::Head::claim).
    Row(u64),
}

impl Safety {
    /// What follows the log of this process.
    pub(super) fn present_keeper(&self) -> Keeper {
        (self.wal.anchored_mark()).map_or(Keeper::Witness, |mark| Keeper::Row(mark.claim))
    }

    /// Whether the network began under the older rules, so that other processes may have shared life 0.
    pub(super) fn is_upgraded(&self) -> bool {
        self.network.genesis().protocol() < Protocol::LINEUPS
    }

    /// Whether an earlier life of this log held a row under that `claim`. Such a row says nothing of a later life.
    pub(crate) fn has_left_row(&self, claim: u64) -> bool {
        self.lives.own.state.left_rows.contains(&claim)
    }
}

impl Replay {
    /// Whether this start has the keeper of its life. A founder's first start gets one, if the witness says that it `is_whole`.
    pub fn has_its_keeper(&self, is_whole: bool) -> bool {
        match self.safety.lives.own.state.keeper {
            Keeper::None => is_whole && !self.safety.is_upgraded(),
            keeper => keeper == self.safety.present_keeper(),
        }
    }
}
