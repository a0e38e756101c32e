//! The receipts that each validator has been asked for, and has yet to answer for.
//!
//! To make one it hashes a whole batch, and it does so even if another has meanwhile ended the lookup. So a validator that is
//! asked faster than it answers falls behind for good, and then every answer comes too late. It is therefore asked nothing
//! new while it is behind, and is not soon asked again for what it owes.

use super::{
    ids::RequestId,
    peers::Peers,
    tuning::{lookups::MAX_OVERDUE, quorum_calls::CALLER_TIMEOUT},
};
use lantern_core::PROMPT;
use lantern_protocol::ValidatorId;
use lantern_safety::{Duration, Instant};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Owed {
    /// When each question was last put.
    asked: BTreeMap<ValidatorId, BTreeMap<RequestId, Instant>>,
    /// Those that owe many answers that are overdue.
    behind: Vec<ValidatorId>,
}

impl Owed {
    pub fn hear(&mut self, from: ValidatorId, id: RequestId) {
        if let Some(asked) = self.asked.get_mut(&from) {
            asked.remove(&id);
        }
    }

    /// Finds who is behind, if an answer should take no longer than `wait`. A question may have been lost, so it is forgotten in time.
    pub fn review(&mut self, now: Instant, peers: &Peers, wait: Duration) {
        self.behind.clear();
        self.asked.retain(|&validator, asked| {
            asked.retain(|_, &mut at| {
                now < at + CALLER_TIMEOUT && !peers.has_reconnected(validator, at)
            });
            let overdue = asked.values().filter(|&&at| now >= at + wait);
            (self.behind).extend((overdue.count() > MAX_OVERDUE).then_some(validator));
            !asked.is_empty()
        });
    }

    /// Leaves in `validators` those that may be asked question `id` now.
    pub fn sift(&self, now: Instant, id: RequestId, validators: &mut Vec<ValidatorId>) {
        validators.retain(|validator| {
            let asked = self.asked.get(validator).and_then(|asked| asked.get(&id));
            !self.behind.contains(validator) && asked.is_none_or(|&at| now >= at + PROMPT)
        });
    }

    /// The same, and notes that those are asked.
    pub fn ask(&mut self, now: Instant, id: RequestId, validators: &mut Vec<ValidatorId>) {
        self.sift(now, id, validators);
        for &validator in &*validators {
            self.asked.entry(validator).or_default().insert(id, now);
        }
    }
}
