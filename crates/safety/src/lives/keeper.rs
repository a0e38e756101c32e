//! A life's *keeper*: the one thing outside the store that can show it whole.
//!
//! The witness follows one machine until it boots. A row follows whichever processes write to it, from one claim to the next.
//! Neither knows what was signed under the other, or under another row. So a life has one keeper, from its admission to its end,
//! and a start under any other takes a new life. That is all that adding, moving or dropping an anchor takes.
//!
//! A database can be moved by copying its files, and the row then shows nothing. So its address counts too.
//!
//! A witness knows only a length, and an old log can reach that length elsewhere. So the first record that is written without
//! the witness makes it *lapse* as the keeper: that is a start's doubt, or its claim of a row.

use crate::{LifeState, Record, Replay, Safety, head::Mark, record::Keeper};
use lantern_protocol::{Digest, Protocol};

fn hash_of(address: &str) -> u64 {
    let hash = Digest::of(&[address.as_bytes()]).0;
    u64::from_le_bytes(*hash.first_chunk().expect("a hash has eight bytes"))
}

impl Mark {
    /// The record that follows a founder's first mark. It makes the row at `address` the keeper of life 0.
    pub fn founding_keeper(&self, address: &str) -> Record {
        Record::Life(Box::new(LifeState {
            keeper: Keeper::Row(self.claim ^ hash_of(address)),
            ..LifeState::default()
        }))
    }
}

impl Safety {
    /// What follows the log of this process.
    pub(super) fn present_keeper(&self) -> Keeper {
        (self.wal.anchored_mark())
            .map_or(Keeper::Witness, |mark| Keeper::Row(self.row_of(mark.claim)))
    }

    fn row_of(&self, claim: u64) -> u64 {
        claim ^ self.lives.own.anchors_address
    }

    /// Whether the store last ran in version 1 of the rules, or had yet to leave that life. Twins could share it unnoticed, so
    /// nothing keeps it.
    pub(super) fn may_share_life_0(&self) -> bool {
        let state = &self.lives.own.state;
        let began_in_version_1 = self.network.genesis().protocol() < Protocol::LINEUPS;
        state.is_leaving || (state.keeper == Keeper::None && began_in_version_1)
    }

    /// No witness may vouch for this life again. Returns whether one could.
    pub(crate) fn lapse_witness(&mut self) -> bool {
        let keeper = self.lives.own.state.keeper;
        let could =
            keeper == Keeper::Witness || (keeper == Keeper::None && !self.may_share_life_0());
        if could {
            self.lives.own.state.keeper = Keeper::Lapsed;
        }
        could
    }

    /// Whether an earlier life of this log held a row under that `claim`. Such a row says nothing of a later life.
    pub(crate) fn has_left_row(&self, claim: u64) -> bool {
        self.lives.own.state.left_rows.contains(&self.row_of(claim))
    }
}

impl Replay {
    /// Says at which `address` this process finds its anchor. That comes before the row is judged.
    pub fn locate_anchor(&mut self, address: &str) {
        self.safety.lives.own.anchors_address = hash_of(address);
    }

    /// This start will doubt its disk. That is logged before all else, since a crash can keep any part of a write.
    /// Only [`Self::finish`] may follow.
    pub fn log_doubt(&mut self) {
        if self.safety.lapse_witness() {
            self.safety.note_end_at_restart();
            self.safety.log_life();
        }
    }

    /// Whether this start has the keeper of its life. A founder that was given no row gets any, if
    /// the witness says that it `is_whole`.
    pub fn has_its_keeper(&self, is_whole: bool) -> bool {
        match self.safety.lives.own.state.keeper {
            _ if self.safety.may_share_life_0() => false,
            Keeper::None => is_whole,
            keeper => keeper == self.safety.present_keeper(),
        }
    }
}
