//! Asking for a checkpoint that the others' logs do not call for.
//!
//! A sender chooses what each validator logs, so one log can fill while the rest stay small. A validator that needs a
//! checkpoint therefore *pleads* for one, once a turn, and that makes one due at whoever hears it. A plea is a cut dated zero.
//!
//! A Byzantine validator can plead too, and checkpoints in every turn would overtake laggards' downloads. So a plea counts
//! at once only if the validators that plead or are out of reach are more than `f`, when payments may be waiting for it.
//! Otherwise it counts once our snapshot is a few turns old.
//!
//! If pleas have long been in vain, and a validator has run out of room, it *calls* for quiet: a plea that is dated one.
//! Whoever hears a call, and has also waited in vain, calls too. One that hears a quorum call goes quiet (`replica/quiet.rs`).
//! So payments pause only if checkpoints fail and a disk is said to be full, and never while less than a quorum is up.

use super::schedule::Timing;
use crate::validator::{
    disk::DiskPressure,
    net::Net,
    replica::{Replica, Term},
    tuning::checkpoint::{PLEA_LASTS_TURNS, TURNS_BEFORE_JOINING_PLEA, TURNS_BETWEEN_PLEAS},
};
use lantern_protocol::{Cut, ValidatorId, wire::Request};
use lantern_safety::Instant;
use std::collections::BTreeMap;

/// The time of a cut that is a plea.
const PLEA: u64 = 0;

/// The time of a plea that is a call for quiet.
const CALL: u64 = 1;

pub(super) fn is_plea(cut: &Cut) -> bool {
    matches!(cut.time, PLEA | CALL)
}

#[derive(Debug, Default)]
pub(super) struct Pleas {
    /// The peers that have pleaded since the snapshot last moved, and until when each plea stands.
    heard: BTreeMap<ValidatorId, Instant>,
    /// The same for calls.
    calls: BTreeMap<ValidatorId, Instant>,
    /// Whether we call.
    is_calling: bool,
    /// Since when those have made a checkpoint due.
    granted_since: Option<Instant>,
    /// When the snapshot last moved.
    moved_at: Instant,
    /// When we may next plead.
    plead_at: Instant,
}

impl Pleas {
    pub fn on_plea(&mut self, replica: &Replica, peer: ValidatorId, plea: &Cut) {
        let until = replica.now().steady + Timing::of(replica).turn * PLEA_LASTS_TURNS;
        self.heard.insert(peer, until);
        if plea.time == CALL {
            self.calls.insert(peer, until);
        }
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

    /// The hub's term, if we are to be quiet.
    pub fn term(&self, replica: &Replica) -> Option<Term> {
        if !self.is_calling || self.calls.len() + 1 < replica.network().quorum() {
            return None;
        }
        let timing = Timing::of(replica);
        let wall = replica.now().wall.0;
        let turn = wall / timing.turn.0 + 1;
        let (hub, _) = (replica.network().proposer(turn * timing.turn.0))
            .expect("each turn begins with its proposer's moment");
        Some(Term {
            hub,
            turn,
            is_gathering: wall % timing.turn.0 < (timing.turn - timing.lag).0,
        })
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
        let is_granted = !self.heard.is_empty()
            && (now >= self.moved_at + turn * TURNS_BETWEEN_PLEAS
                || self.peers_in_trouble(replica, net) > replica.network().faults());
        self.granted_since = is_granted.then(|| self.granted_since.unwrap_or(now));

        let is_in_vain = (self.granted_since)
            .is_some_and(|since| now >= since + turn * TURNS_BEFORE_JOINING_PLEA);

        self.calls.retain(|_, until| now < *until);
        let is_cramped = is_in_need && replica.disk_pressure() >= DiskPressure::High;
        let was_calling = self.is_calling;
        self.is_calling = is_in_vain && (is_cramped || !self.calls.is_empty());

        let is_due = now >= self.plead_at || (self.is_calling && !was_calling);
        if (is_in_need || is_in_vain) && is_due {
            self.plead_at = now + turn;
            let plea = replica.safety().sign_claim(Cut {
                time: if self.is_calling { CALL } else { PLEA },
                position: replica.safety().position(),
                entries: Vec::new(),
                parked: Vec::new(),
            });
            net.broadcast_pending(replica, plea.map(Request::Propose));
        }
    }
}
