//! What a validator logs while it hears from no quorum.
//!
//! A checkpoint needs its signers to hold each other's entries, and only a checkpoint frees room. Validators that are cut off
//! could each be filled with different ones, and none would have room for the rest. So between two checkpoints, each takes
//! only its share of the room that is kept for catching up. The limit ends as soon as a quorum answers, so it delays no
//! read and no checkpoint. See `journal/bugs/Z10-no-room-to-catch-up.md`.

use super::Replica;
use crate::tuning::deliveries::ISOLATED_AFTER;
use lantern_protocol::{Entry, ValidatorId};
use lantern_safety::Instant;

#[derive(Debug)]
pub(super) struct Isolation {
    /// When each peer last answered, on its own link or through a relay.
    answered_at: Vec<Instant>,
    /// When too few will have answered lately, unless more do.
    begins: Instant,
    /// The room for catching up, and how much has been logged in isolation since the last checkpoint.
    room: u64,
    logged: u64,
}

impl Isolation {
    pub fn new(validators: usize, now: Instant) -> Self {
        Self {
            answered_at: vec![now; validators],
            begins: now + ISOLATED_AFTER,
            room: u64::MAX,
            logged: 0,
        }
    }

    pub fn on_checkpoint(&mut self) {
        self.logged = 0;
    }
}

impl Replica {
    pub fn set_room_to_catch_up(&mut self, bytes: u64) {
        self.isolation.room = bytes;
    }

    pub fn note_answer(&mut self, peer: ValidatorId) {
        self.isolation.answered_at[usize::from(peer)] = self.now.steady;
    }

    /// Works out until when the answers so far make a quorum.
    pub fn count_answers(&mut self) {
        self.note_answer(self.me);
        let mut times = self.isolation.answered_at.clone();
        let oldest = times.len() - self.network.quorum();
        self.isolation.begins = *times.select_nth_unstable(oldest).1 + ISOLATED_AFTER;
    }

    /// Whether it may take no entry that is fetched or delivered, until it hears from a quorum again.
    pub fn has_filled_its_share(&self) -> bool {
        let isolation = &self.isolation;
        self.now.steady >= isolation.begins
            && isolation.logged >= isolation.room / self.network.size() as u64
    }

    /// [Learns](Self::learn) an entry that no quorum need have seen.
    pub fn learn_from_outside(&mut self, entry: Entry, fetched_from: Option<ValidatorId>) -> bool {
        let before = (self.now.steady >= self.isolation.begins).then(|| self.log_weight());
        let is_news = self.learn(entry, fetched_from);
        self.isolation.logged += before.map_or(0, |before| self.log_weight() - before);
        is_news
    }
}
