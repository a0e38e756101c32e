//! Whom a voter is in touch with. After a pause, it waits for all of those, unless enough that were not paused answer.

use crate::replica::Replica;
use lantern_core::LONGEST_WAIT;
use lantern_protocol::ValidatorId;
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default)]
pub(super) struct Touch {
    /// When each peer last answered. A pause of ours is no silence of theirs, so those in touch count as heard at its end.
    heard_at: BTreeMap<ValidatorId, Instant>,
    /// Those that have answered since a pause. They count only once it has ended.
    meanwhile: BTreeSet<ValidatorId>,
}

impl Touch {
    pub fn on_heard(&mut self, replica: &Replica, peer: ValidatorId) {
        let safety = replica.safety();
        if safety.stage_for_peers() == safety.life_stage() {
            let now = replica.now().steady;
            if !self.meanwhile.is_empty() {
                let meanwhile = std::mem::take(&mut self.meanwhile);
                let in_touch = self.peers(replica).into_iter().chain(meanwhile);
                self.heard_at.extend(in_touch.map(|peer| (peer, now)));
            }
            self.heard_at.insert(peer, now);
        } else {
            self.meanwhile.insert(peer);
        }
    }

    /// Those that were heard not long before a quorum last was, or later. So being cut off takes nobody from them.
    pub fn peers(&self, replica: &Replica) -> Vec<ValidatorId> {
        let mut times = Vec::from_iter(self.heard_at.values().copied());
        times.sort_unstable_by(|a, b| b.cmp(a));
        let of_quorum = times.iter().take(replica.network().quorum() - 1);
        let quorum_at = of_quorum.min().copied().unwrap_or_default();
        let lately = (self.heard_at.iter()).filter(|(_, at)| **at + LONGEST_WAIT >= quorum_at);
        lately.map(|(&peer, _)| peer).collect()
    }
}
