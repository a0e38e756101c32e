//! Which of peers' answers have come, and still wait for this validator's own threads.
//!
//! The rules ask another peer for whatever one is slow to deliver. But a validator that is catching up on busy cores can
//! take seconds to reach an answer. If it blamed the peer, each second copy would lengthen that wait, and cause more copies.

use lantern_protocol::ValidatorId;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};

/// An answer's peer and id. The answer counts as unread until this is dropped, whether it was handled or proved invalid.
pub(crate) type Unread = Arc<(ValidatorId, u64)>;

type Noted = Weak<(ValidatorId, u64)>;

/// It needs no bound of its own, since each answer in it holds room in its peer's budget.
#[derive(Default)]
pub(crate) struct UnreadAnswers(Mutex<Vec<(ValidatorId, Noted)>>);

impl UnreadAnswers {
    /// Notes an answer, unless it is short and another of that peer's is noted. One is enough to show that the peer is not
    /// silent, and a short one costs little to fetch twice.
    pub fn add(&self, peer: ValidatorId, id: u64, is_long: bool) -> Option<Unread> {
        let mut answers = self.0.lock();
        answers.retain(|(_, answer)| answer.strong_count() > 0);
        if !is_long && answers.iter().any(|&(from, _)| from == peer) {
            return None;
        }
        let unread = Arc::new((peer, id));
        answers.push((peer, Arc::downgrade(&unread)));
        Some(unread)
    }

    pub fn list(&self) -> Vec<(ValidatorId, u64)> {
        let answers = self.0.lock();
        let waiting = answers.iter().filter_map(|(_, answer)| answer.upgrade());
        waiting.map(|answer| *answer).collect()
    }
}
