//! Waiting for newcomers, and being one. `handover.rs` in `lantern-safety` has the rules. Nothing here bears on safety.
//!
//! From the moment that its roster is final, a newcomer that is absent counts among the `f`. So it first follows the feeds, as
//! anyone may, and keeps saying that it has caught up. A validator backs a draft only while all of its newcomers do. Nor does it
//! back one that replaces its own key, so keys change only while those that stay are a quorum that votes.
//!
//! A draft that has a bond may be the only one that can ever open. So either condition is enough to back that.

use crate::{
    follow::Follower,
    interface::Audience,
    net::Net,
    replica::Replica,
    tuning::{follow::poll_interval, rejoin::REPORT_TIMEOUT},
};
use lantern_protocol::{Address, Readiness, Roster, ValidatorId, wire::Request};
use lantern_safety::{Duration, Instant, WallTime};
use std::collections::BTreeMap;

/// When each newcomer of the approved draft last said that it had caught up.
#[derive(Debug, Default)]
pub(super) struct Awaited(BTreeMap<Address, WallTime>);

impl Awaited {
    pub fn on_ready(&mut self, replica: &Replica, draft: &Roster, readiness: &Readiness) {
        let is_named = |key: &Address| draft.descriptors.iter().any(|it| it.member.key == *key);
        let said = self.0.entry(readiness.key).or_default();
        *said = WallTime(readiness.time).max(*said).min(replica.now().wall);
        self.0.retain(|key, _| is_named(key));
    }

    /// Whether we may back `draft` now.
    pub fn allow(&self, replica: &Replica, draft: &Roster) -> bool {
        let newcomers = self.list(replica, draft);
        let are_ready = newcomers.iter().all(|&(_, is_ready)| is_ready);
        let we_stay = !newcomers
            .iter()
            .any(|&(seat, _)| replica.safety().is_me(seat));
        match replica.safety().rosters().next() {
            Some(bond) if bond.roster == *draft => are_ready || we_stay,
            _ => are_ready && we_stay,
        }
    }

    /// Each seat that `draft` gives away, and whether its newcomer has said so within a turn.
    pub fn list(&self, replica: &Replica, draft: &Roster) -> Vec<(ValidatorId, bool)> {
        let parameters = replica.network().parameters();
        let since =
            replica.now().wall - Duration(parameters.checkpoint_turn_ms + parameters.skew_ms);
        let newcomers = draft.newcomers(replica.safety().committee());
        newcomers
            .map(|it| (it.seat, self.0.get(&it.member.key) >= Some(&since)))
            .collect()
    }
}

/// A newcomer's own way to its seat.
#[derive(Debug, Default)]
pub(super) struct Arrival {
    speak_at: Instant,
    seated_at: Option<Instant>,
}

impl Arrival {
    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, follower: &Follower) {
        let (safety, now) = (replica.safety(), replica.now());
        if replica.is_voting() || !safety.is_newcomer() || safety.is_retired() {
            return;
        }
        let parameters = replica.network().parameters();

        if now.steady >= self.speak_at {
            self.speak_at = now.steady + REPORT_TIMEOUT;
            net.tell(
                replica,
                Audience::All,
                Request::Rosters(safety.rosters().rank()),
            );

            let lag = parameters.cut_lag() + 2 * poll_interval(replica.network().size());
            let near = follower.peers_caught_up_with(now.steady - Duration(lag));
            if !safety.is_seated() && near > 2 * replica.network().faults() {
                let readiness = safety.sign_readiness(now.wall);
                net.tell(replica, Audience::All, Request::Ready(readiness));
            }
        }

        // Beside `f` silent keys it needs its predecessors. If those have gone, it needs the other newcomers. It cannot tell
        // which is so, and tries each for ever longer. The reports of the keys that are in both are kept.
        if safety.is_seated() {
            let waited = now.steady - *self.seated_at.get_or_insert(now.steady);
            let attempt = (1 + 2 * waited.0 / parameters.checkpoint_turn_ms).isqrt();
            replica.ask_predecessors(attempt % 2 == 1);
        }
    }
}
