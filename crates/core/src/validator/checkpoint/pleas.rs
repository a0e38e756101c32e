//! Asking for a checkpoint that the others' logs do not call for.
//!
//! A sender chooses what each validator logs, so one log can fill while the rest stay small. A validator that needs a
//! checkpoint therefore *pleads* for one, once a turn, and that makes one due at whoever hears it. A plea is a cut dated zero.
//! Its position says when it was signed, since anyone who has seen a plea can send it again.
//!
//! A Byzantine validator can plead too, and checkpoints in every turn would overtake laggards' downloads. So a plea counts
//! at once only if the validators that plead or are out of reach are more than `f`, if a roll call finds no quorum without
//! them, or if our locks fail to settle. Payments may then be waiting for it. Otherwise it counts once our snapshot is a few turns old.
//!
//! If pleas have long been in vain, a validator that has run out of room *calls* for quiet: a plea that is dated one. Whoever
//! hears a call, has also waited in vain, and finds that payments are held up, *seconds* it: a plea that is dated two. One that
//! hears a quorum do either, itself included, goes quiet (`replica/quiet.rs`). Nobody seconds a second, so quiet ends when
//! the callers have room again. And `f` calls alone never stop payments that could go on.

use super::{roll_call::RollCall, schedule::Timing};
use crate::validator::{
    disk::DiskPressure,
    net::Net,
    replica::{Replica, Term},
    tuning::checkpoint::{
        PLEA_LASTS_TURNS, TURNS_BEFORE_CALLING, TURNS_BEFORE_JOINING_PLEA, TURNS_BETWEEN_PLEAS,
    },
};
use lantern_protocol::{Cut, Position, ValidatorId, wire::Request};
use lantern_safety::{Duration, Instant, WallTime};
use std::collections::BTreeMap;

/// The time of a cut that is a plea.
const PLEA: u64 = 0;

/// The time of a plea that is a call for quiet.
const CALL: u64 = 1;

/// The time of a plea that seconds a call.
const SECOND: u64 = 2;

pub(super) fn is_plea(cut: &Cut) -> bool {
    matches!(cut.time, PLEA | CALL | SECOND)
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

/// A peer's latest plea.
#[derive(Debug)]
struct Heard {
    kind: u64,
    signed_at: Position,
    until: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Pleas {
    /// The peers that have pleaded since the snapshot last moved.
    heard: BTreeMap<ValidatorId, Heard>,
    /// Since when those have made a checkpoint due.
    granted_since: Option<Instant>,
    /// When the snapshot last moved.
    moved_at: Instant,
    /// The kind of plea that we would make now.
    kind: u64,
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
        let (kind, signed_at) = (plea.time, plea.position);
        let heard = self.heard.entry(peer).or_insert(Heard {
            kind,
            signed_at,
            until,
        });
        // An older plea that is sent again must not undo a newer.
        if signed_at >= heard.signed_at {
            *heard = Heard {
                kind,
                signed_at,
                until,
            };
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
        let willing = self.heard.values().filter(|heard| heard.kind != PLEA);
        if self.kind == PLEA || willing.count() + 1 < replica.network().quorum() {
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
        let pleads = |peer| self.heard.get(&peer).is_some_and(|heard| now < heard.until);
        replica
            .others()
            .filter(|&peer| pleads(peer) || !net.reaches(peer, now))
            .count()
    }

    /// Weighs the peers' pleas, and pleads if we are in need, or if theirs have long been in vain: not everyone may hear them.
    pub fn tick(&mut self, replica: &Replica, net: &mut Net, is_in_need: bool) {
        let now = replica.now().steady;
        let turn = Timing::of(replica).turn;

        self.heard.retain(|_, heard| now < heard.until);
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

        let calls =
            |peer: &ValidatorId| self.heard.get(peer).is_some_and(|heard| heard.kind == CALL);
        let stopped = (replica.others()).filter(|peer| calls(peer) || !net.reaches(*peer, now));
        // By now everyone pleads, so only those that call are left out of the roll.
        let is_held_up = self.kind != PLEA
            || are_locks_failing
            || self.roll_call.lacks_quorum(replica, calls)
            || stopped.count() > replica.network().faults();
        // Quiet would stop the payments that leeway lets through. A few turns can be lost by chance, and it helps only if
        // ledgers are being kept apart.
        let are_ledgers_apart = (replica.short_of_credit_at())
            .is_some_and(|at| now < at + turn * TURNS_BEFORE_JOINING_PLEA)
            && (self.granted_since).is_some_and(|since| now >= since + turn * TURNS_BEFORE_CALLING);
        let is_cramped = is_in_need
            && replica.disk_pressure() >= DiskPressure::High
            && (self.kind == CALL || replica.is_leeway_used_up() || are_ledgers_apart);
        let kind = if !is_in_vain {
            PLEA
        } else if is_cramped {
            CALL
        } else if is_held_up && self.heard.keys().any(calls) {
            SECOND
        } else {
            PLEA
        };

        let has_changed = std::mem::replace(&mut self.kind, kind) != kind;
        if has_changed || ((is_in_need || is_in_vain) && now >= self.plead_at) {
            self.plead_at = now + turn;
            let plea = replica.safety().sign_claim(Cut {
                time: kind,
                position: signed_now(replica),
                entries: Vec::new(),
                parked: Vec::new(),
            });
            net.broadcast_pending(replica, plea.map(Request::Propose));
        }
    }
}
