//! Which of peers' answers have come, and still wait for this validator's own threads.
//!
//! The rules ask another peer for whatever one is slow to deliver. But a validator that is catching up on busy cores can
//! take seconds to reach an answer. If it blamed the peer, each second copy would lengthen that wait, and cause more copies.

use lantern_protocol::ValidatorId;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};

/// An answer's peer and id. The answer counts as unread until this is dropped, whether it was handled or proved invalid.
pub(crate) type Unread = Arc<(ValidatorId, u64)>;

/// It needs no bound of its own, since each answer in it holds room in its peer's budget.
#[derive(Default)]
pub(crate) struct UnreadAnswers(Mutex<Vec<Weak<(ValidatorId, u64)>>>);

impl UnreadAnswers {
    pub fn add(&self, peer: ValidatorId, id: u64) -> Unread {
        let unread = Arc::new((peer, id));
        let mut answers = self.0.lock();
        answers.retain(|answer| answer.strong_count() > 0);
        answers.push(Arc::downgrade(&unread));
        unread
    }

    pub fn list(&self) -> Vec<(ValidatorId, u64)> {
        let answers = self.0.lock();
        let waiting = answers.iter().filter_map(Weak::upgrade);
        waiting.map(|answer| *answer).collect()
    }
}
