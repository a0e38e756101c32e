//! Whom a voter is in touch with. After a pause, it waits for all of those, unless enough that were not paused answer.

use crate::replica::Replica;
use lantern_core::LONGEST_WAIT;
use lantern_protocol::ValidatorId;
use lantern_safety::Instant;
use std::collections::BTreeMap;

/// When each peer last answered, unless we awaited answers after a pause.
#[derive(Clone, Debug, Default)]
pub(super) struct Touch(BTreeMap<ValidatorId, Instant>);

impl Touch {
    pub fn on_heard(&mut self, replica: &Replica, peer: ValidatorId) {
        let safety = replica.safety();
        if safety.stage_for_peers() == safety.life_stage() {
            self.0.insert(peer, replica.now().steady);
        }
    }

    /// Those that were heard not long before a quorum last was, or later. So being cut off takes nobody from them.
    pub fn peers(&self, replica: &Replica) -> Vec<ValidatorId> {
        let mut times = Vec::from_iter(self.0.values().copied());
        times.sort_unstable_by(|a, b| b.cmp(a));
        let of_quorum = times.iter().take(replica.network().quorum() - 1);
        let quorum_at = of_quorum.min().copied().unwrap_or_default();
        let lately = (self.0.iter()).filter(|(_, at)| **at + LONGEST_WAIT >= quorum_at);
        lately.map(|(&peer, _)| peer).collect()
    }
}
