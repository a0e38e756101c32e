//! Asking for a checkpoint that the others' logs do not call for.
//!
//! A sender chooses what each validator logs, so one log can fill while the rest stay small. A validator that needs a
//! checkpoint therefore *asks* for one, once a turn, and that makes one due at whoever hears it.
//!
//! A Byzantine validator can ask too, and checkpoints in every turn would overtake laggards' downloads. So a request counts
//! at once only if the validators that ask or are out of reach are more than `f`, if a roll call finds no quorum without
//! them, or if our locks fail to settle. Payments may then be waiting for it. Otherwise it counts once our snapshot is a few turns old.

use super::{roll_call::RollCall, schedule::Timing};
use crate::{
    net::Net,
    replica::Replica,
    tuning::checkpoint::{PATIENT_TURNS, REQUEST_LASTS_TURNS},
};
use lantern_protocol::{CheckpointRequest, Signed, ValidatorId, wire::Request};
use lantern_safety::{Duration, Instant, WallTime};
use std::collections::BTreeMap;

/// Whether the signer, if it were still in need, would have asked again since.
fn is_stale(replica: &Replica, request: &CheckpointRequest) -> bool {
    let on_its_way = Duration(replica.network().parameters().arrival_age());
    WallTime(request.time) < replica.now().wall - (Timing::of(replica).turn + on_its_way)
}

#[derive(Debug, Default)]
pub(super) struct CheckpointRequests {
    /// The peers that have asked since the snapshot last moved, and until when each request stands.
    heard: BTreeMap<ValidatorId, Instant>,
    /// Since when those have made a checkpoint due.
    granted_since: Option<Instant>,
    /// When the snapshot last moved.
    moved_at: Instant,
    /// When we may next ask.
    ask_at: Instant,
    pub roll_call: RollCall,
}

impl CheckpointRequests {
    pub fn on_request(&mut self, replica: &Replica, request: &Signed<CheckpointRequest>) {
        if is_stale(replica, &request.statement) {
            return;
        }
        let until = replica.now().steady + Timing::of(replica).turn * REQUEST_LASTS_TURNS;
        self.heard.insert(request.signer, until);
    }

    /// The snapshot has moved. Whoever that did not help will ask again, and so will we, once the disk has been measured.
    pub fn on_checkpoint(&mut self, replica: &Replica) {
        let now = replica.now().steady;
        *self = Self {
            moved_at: now,
            ask_at: now + Timing::of(replica).margin,
            ..Self::default()
        };
    }

    /// Whether peers' requests make a checkpoint due.
    pub fn are_granted(&self) -> bool {
        self.granted_since.is_some()
    }

    /// How many peers ask, or are out of reach. Any of them may have stopped voting.
    pub fn peers_in_trouble(&self, replica: &Replica, net: &Net) -> usize {
        let now = replica.now().steady;
        let asks = |peer| self.heard.get(&peer).is_some_and(|until| now < *until);
        replica
            .others()
            .filter(|&peer| asks(peer) || !net.reaches(peer, now))
            .count()
    }

    /// Weighs the peers' requests, and asks if we are in need, or if theirs have long been in vain: not everyone may hear them.
    pub fn tick(&mut self, replica: &Replica, net: &mut Net, is_in_need: bool) {
        let now = replica.now().steady;
        let turn = Timing::of(replica).turn;

        self.heard.retain(|_, until| now < *until);
        // Byzantine validators may answer polls, and withhold only their votes.
        let are_locks_failing = (replica.overdue().failed_at())
            .is_some_and(|at| at > self.moved_at && now < at + turn * REQUEST_LASTS_TURNS);
        let are_askers_needed = self.roll_call.tick(replica, net, &self.heard);
        let is_granted = !self.heard.is_empty()
            && (now >= self.moved_at + turn * PATIENT_TURNS
                || are_locks_failing
                || are_askers_needed
                || self.peers_in_trouble(replica, net) > replica.network().faults());
        self.granted_since = is_granted.then(|| self.granted_since.unwrap_or(now));

        let is_in_vain =
            (self.granted_since).is_some_and(|since| now >= since + turn * REQUEST_LASTS_TURNS);
        if (is_in_need || is_in_vain) && now >= self.ask_at {
            self.ask_at = now + turn;
            let time = replica.now().wall.0;
            let request = replica.safety().sign_claim(CheckpointRequest { time });
            net.broadcast_pending(replica, request.map(Request::WantCheckpoint));
        }
    }
}
