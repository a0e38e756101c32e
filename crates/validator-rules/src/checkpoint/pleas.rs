//! Asking for a checkpoint that the others' logs do not call for.
//!
//! A sender chooses what each validator logs, so one log can fill while the rest stay small. A validator that needs a
//! checkpoint therefore *pleads* for one, once a turn, and that makes one due at whoever hears it. A plea is a cut dated zero.
//! Its position says when it was signed, since anyone who has seen a plea can send it again.
//!
//! A Byzantine validator can plead too, and checkpoints in every turn would overtake laggards' downloads. So a plea counts
//! at once only if the validators that plead or are out of reach are more than `f`, if a roll call finds no quorum without
//! them, or if our locks fail to settle. Payments may then be waiting for it. Otherwise it counts once our snapshot is a few turns old.

use super::{roll_call::RollCall, schedule::Timing};
use crate::{
    net::Net,
    replica::Replica,
    tuning::checkpoint::{PLEA_LASTS_TURNS, TURNS_BEFORE_JOINING_PLEA, TURNS_BETWEEN_PLEAS},
};
use lantern_protocol::{Cut, Position, ValidatorId, wire::Request};
use lantern_safety::{Duration, Instant, WallTime};
use std::collections::BTreeMap;

/// The time of a cut that is a plea.
const PLEA: u64 = 0;

pub(super) fn is_plea(cut: &Cut) -> bool {
    cut.time == PLEA
}

/// What a plea has in place of a position.
fn signed_now(replica: &Replica) -> Position {
    Position {
        incarnation: replica.now().wall.0,
        index: 0,
    }
}

/// Whether the signer, if it were still in need, would have pleaded again since.
fn is_stale(replica: &Replica, plea: &Cut) -> bool {
    let on_its_way = Duration(replica.network().parameters().fence_age());
    WallTime(plea.position.incarnation)
        < replica.now().wall - (Timing::of(replica).turn + on_its_way)
}

#[derive(Debug, Default)]
pub(super) struct Pleas {
    /// The peers that have pleaded since the snapshot last moved, and until when each plea stands.
    heard: BTreeMap<ValidatorId, Instant>,
    /// Since when those have made a checkpoint due.
    granted_since: Option<Instant>,
    /// When the snapshot last moved.
    moved_at: Instant,
    /// When we may next plead.
    plead_at: Instant,
    pub roll_call: RollCall,
}

impl Pleas {
    pub fn on_plea(&mut self, replica: &Replica, peer: ValidatorId, plea: &Cut) {
        if is_stale(replica, plea) {
            return;
        }
        let until = replica.now().steady + Timing::of(replica).turn * PLEA_LASTS_TURNS;
        self.heard.insert(peer, until);
    }

    /// The snapshot has moved. Whoever that did not help will plead again, and so will we, once the disk has been measured.
    pub fn on_checkpoint(&mut self, replica: &Replica) {
        let now = replica.now().steady;
        *self = Self {
            moved_at: now,
            plead_at: now + Timing::of(replica).margin,
            ..Self::default()
        };
    }

    /// Whether peers' pleas make a checkpoint due.
    pub fn are_granted(&self) -> bool {
        self.granted_since.is_some()
    }

    /// How many peers plead, or are out of reach. Any of them may have stopped voting.
    pub fn peers_in_trouble(&self, replica: &Replica, net: &Net) -> usize {
        let now = replica.now().steady;
        let pleads = |peer| self.heard.get(&peer).is_some_and(|until| now < *until);
        replica
            .others()
            .filter(|&peer| pleads(peer) || !net.reaches(peer, now))
            .count()
    }

    /// Weighs the peers' pleas, and pleads if we are in need, or if theirs have long been in vain: not everyone may hear them.
    pub fn tick(&mut self, replica: &Replica, net: &mut Net, is_in_need: bool) {
        let now = replica.now().steady;
        let turn = Timing::of(replica).turn;

        self.heard.retain(|_, until| now < *until);
        // Byzantine validators may answer polls, and withhold only their votes.
        let are_locks_failing = (replica.overdue().failed_at())
            .is_some_and(|at| at > self.moved_at && now < at + turn * PLEA_LASTS_TURNS);
        let are_pleaders_needed = self.roll_call.tick(replica, net, &self.heard);
        let is_granted = !self.heard.is_empty()
            && (now >= self.moved_at + turn * TURNS_BETWEEN_PLEAS
                || are_locks_failing
                || are_pleaders_needed
                || self.peers_in_trouble(replica, net) > replica.network().faults());
        self.granted_since = is_granted.then(|| self.granted_since.unwrap_or(now));

        let is_in_vain = (self.granted_since)
            .is_some_and(|since| now >= since + turn * TURNS_BEFORE_JOINING_PLEA);
        if (is_in_need || is_in_vain) && now >= self.plead_at {
            self.plead_at = now + turn;
            let plea = replica.safety().sign_claim(Cut {
                time: PLEA,
                position: signed_now(replica),
                entries: Vec::new(),
                parked: Vec::new(),
            });
            net.broadcast_pending(replica, plea.map(Request::Propose));
        }
    }
}
