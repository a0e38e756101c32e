//! What our peers' clocks say, so that ours need not be trusted.
//!
//! A clock that is fast leaves marks that outlast it: a vote on a batch of the future, a ballot, a cut's rank. So the rules
//! never see a time that is more than Δ past one that an honest peer has reached. Of any `f + 1` peers, one is honest.

use lantern_protocol::{Network, ValidatorId};
use lantern_safety::{Instant, Now, WallTime};
use std::collections::BTreeMap;

/// A time of day less the steady clock. A liar's reading cannot overflow it.
type Offset = i128;

fn offset(wall: WallTime, steady: Instant) -> Offset {
    Offset::from(wall.0) - Offset::from(steady.0)
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    /// The most that any of its answers has shown its clock to have reached, unless it has been set back since. Delay can only
    /// lower an answer's.
    reached: Offset,
    /// By its latest answer, it had not passed this.
    not_passed: Offset,
    /// When that was asked for.
    asked_at: Instant,
}

/// What one process has learnt of them.
#[derive(Clone, Debug, Default)]
pub(crate) struct PeerClocks {
    peers: BTreeMap<ValidatorId, Bounds>,
    /// What an honest peer has reached. There is none for as long as liars could have made it low.
    floor: Option<Offset>,
}

impl PeerClocks {
    pub(super) fn on_reading(
        &mut self,
        network: &Network,
        peer: ValidatorId,
        reading: WallTime,
        asked_at: Instant,
        ours: Now,
    ) {
        let earlier = self
            .peers
            .get(&peer)
            .map_or(Offset::MIN, |bounds| bounds.reached);
        let not_passed = offset(reading, asked_at);
        let bounds = Bounds {
            reached: offset(reading, ours.steady).max(earlier).min(not_passed),
            not_passed,
            asked_at,
        };
        self.peers.insert(peer, bounds);

        let mut reached: Vec<_> = self.peers.values().map(|bounds| bounds.reached).collect();
        reached.sort_unstable_by(|a, b| b.cmp(a));
        let Some(&floor) = reached.get(network.faults()) else {
            return;
        };

        // Among more than `2f`, it lies between two honest readings. Among fewer, it must be near an honest one, and cannot fall.
        // Ours may be fast, but the highest of `2f` is no lower than an honest peer's.
        let is_near = |reading| floor + 2 * skew(network) >= reading;
        let is_near_ours = is_near(offset(ours.wall, ours.steady));
        let do_peers_agree = reached.len() == 2 * network.faults() && is_near(reached[0]);
        if reached.len() > 2 * network.faults() {
            self.floor = Some(floor);
        } else if self.floor.is_some() || is_near_ours || do_peers_agree {
            self.floor = self.floor.max(Some(floor));
        }
    }

    /// Whether enough peers have answered for [`Self::limit`] to hold. Until then, a validator must not join.
    pub(super) fn are_known(&self) -> bool {
        self.floor.is_some()
    }

    /// The time that the rules see.
    pub(super) fn limit(&self, network: &Network, ours: Now) -> Now {
        let latest = |floor| floor + skew(network) + Offset::from(ours.steady.0);
        let latest = self.floor.map_or(Offset::MAX, latest).max(0);
        let wall = WallTime(latest.try_into().unwrap_or(u64::MAX)).min(ours.wall);
        Now { wall, ..ours }
    }

    /// A time that all but `f` clocks have yet to pass, `ours` among them. Only answers to what was asked `since` some moment count,
    /// and any other clock may be as late as can be. So liars cannot lower it, and once the honest have answered, cannot raise it.
    pub(super) fn latest(&self, network: &Network, ours: Now, since: Instant) -> Option<WallTime> {
        let fresh = self.peers.values().filter(|peer| peer.asked_at >= since);
        let mut clocks = Vec::from_iter(fresh.map(|peer| peer.not_passed));
        clocks.push(offset(ours.wall, ours.steady));
        clocks.sort_unstable();
        let latest = clocks.get(network.quorum() - 1)? + Offset::from(ours.steady.0);
        Some(WallTime(latest.try_into().ok()?))
    }

    /// Whether an honest peer's clock is more than Δ ahead of `ours`, and none is known to be near it.
    pub(super) fn show_slow(&self, network: &Network, ours: Now) -> bool {
        self.floor > Some(offset(ours.wall, ours.steady) + skew(network))
            && self.not_far_ahead(network, ours) <= network.faults()
    }

    fn not_far_ahead(&self, network: &Network, ours: Now) -> usize {
        let limit = offset(ours.wall, ours.steady) + skew(network);
        let near = self.peers.values().filter(|peer| peer.not_passed < limit);
        near.count()
    }
}

fn skew(network: &Network) -> Offset {
    network.parameters().skew_ms.into()
}
