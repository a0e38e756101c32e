//! An archive's last chance at the receipts of a checkpoint that it is about to install.
//!
//! Its log takes no entry from before its checkpoint, and a feed lists only the last few checkpoints' entries. So it first
//! exports its peers' logs, one peer at a time, until its ledger holds the whole checkpoint. Then nothing need be installed.
//!
//! No peer is trusted. Each entry proves itself, and the ledger is compared with the checkpoint after each turn. A turn that
//! runs out of time makes the next twice as long, so a Byzantine peer cannot drip for ever, nor an honest one always be cut short.

use crate::validator::{
    disk::DiskPressure,
    follow::Follower,
    net::Net,
    replica::Replica,
    room::Room,
    tuning::{
        checkpoint::{BACKFILL_ASKS, FIRST_TRY, LONGEST_BACKFILL},
        follow::FETCH_TIMEOUT,
    },
};
use lantern_protocol::{
    Position, ValidatorId,
    wire::{Export, Request},
};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug, Default)]
pub(super) struct Backfill {
    /// How far each peer's log has been read.
    exported: BTreeMap<ValidatorId, Position>,
    round: Option<Round>,
    turn: Option<Turn>,
    /// Whether the ledger has been compared, and the next turn is yet to begin.
    is_wanted: bool,
    /// Whether a round has failed since the snapshot last moved. There is no second.
    has_failed: bool,
}

/// The turns for one checkpoint.
#[derive(Debug)]
struct Round {
    /// The peers that may have more, each with how often it has not answered.
    peers: VecDeque<(ValidatorId, u8)>,
    turn_length: Duration,
    ends: Instant,
}

#[derive(Debug)]
struct Turn {
    peer: ValidatorId,
    misses: u8,
    ends: Instant,
    /// Where its log ended at first.
    goal: Option<Position>,
    /// The id of the request under way, and when it was sent. There is none once it has sent all.
    asked: Option<(u64, Instant)>,
}

impl Backfill {
    /// Takes the outcome of a comparison. Returns whether the checkpoint must wait for another turn.
    pub fn holds_back(&mut self, replica: &Replica, net: &Net, is_held: bool) -> bool {
        if self.has_failed {
            return false;
        }
        let now = replica.now().steady;
        let round = self.round.get_or_insert_with(|| {
            let peers = replica.shuffle(replica.others()).into_iter();
            Round {
                peers: peers.map(|peer| (peer, 0)).collect(),
                turn_length: FIRST_TRY,
                ends: now + LONGEST_BACKFILL,
            }
        });
        self.is_wanted = !is_held && !round.is_over(replica, net);
        if !self.is_wanted {
            self.round = None;
            self.has_failed = !is_held;
        }
        self.is_wanted
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn on_checkpoint(&mut self) {
        self.has_failed = false;
    }

    /// Begins or ends a turn. Returns whether the ledger is to be compared again.
    pub fn tick(&mut self, replica: &Replica, net: &mut Net, follower: &Follower) -> bool {
        let now = replica.now().steady;
        let Some(round) = &mut self.round else {
            return false;
        };

        if let Some(turn) = &self.turn {
            if let Some((id, asked_at)) = turn.asked {
                let patience = FETCH_TIMEOUT * (1 << turn.misses);
                if now >= asked_at + patience && !net.is_unread(turn.peer, id) {
                    let again = (turn.peer, turn.misses + 1);
                    (round.peers).extend((again.1 < BACKFILL_ASKS).then_some(again));
                } else if now >= turn.ends.min(round.ends) {
                    round.peers.push_back((turn.peer, turn.misses));
                    round.turn_length = round.turn_length * 2;
                } else {
                    return false;
                }
            }
            self.turn = None;
            return true;
        }

        if !self.is_wanted {
            return false;
        }
        if round.is_over(replica, net) {
            self.is_wanted = false;
            return true;
        }
        if replica.disk_pressure() == DiskPressure::Full {
            return false;
        }
        let next = (round.peers.iter()).position(|&(peer, _)| net.reaches(peer, now));
        if let Some((peer, misses)) = next.and_then(|place| round.peers.remove(place)) {
            let from = self.exported.entry(peer).or_default();
            *from = follower.cursor(peer).max(*from);
            self.is_wanted = false;
            self.turn = Some(Turn {
                peer,
                misses,
                ends: now + round.turn_length,
                goal: None,
                asked: Some(ask(replica, net, peer, *from)),
            });
        }
        false
    }

    pub fn on_export(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        room: &mut Room,
        peer: ValidatorId,
        id: u64,
        page: Export,
    ) {
        let is_awaited =
            |turn: &&mut Turn| turn.peer == peer && turn.asked.is_some_and(|asked| asked.0 == id);
        let Some(turn) = self.turn.as_mut().filter(is_awaited) else {
            return;
        };
        for entry in page.entries {
            if replica.disk_pressure() == DiskPressure::Full || !room.admits(replica, &entry) {
                // That is not the peer's fault, so it is asked for this page again.
                let round = self.round.as_mut().expect("a turn is part of a round");
                round.peers.push_back((peer, turn.misses));
                turn.asked = None;
                return;
            }
            replica.learn(entry, Some(peer));
        }
        let from = self.exported.insert(peer, page.until);
        let goal = *turn.goal.get_or_insert(page.end);
        let has_more = from != Some(page.until) && !page.until.has_reached(goal);
        turn.asked = has_more.then(|| ask(replica, net, peer, page.until));
    }
}

impl Round {
    /// Peers that are out of reach are not waited for, unless it may be we who are cut off.
    fn is_over(&self, replica: &Replica, net: &Net) -> bool {
        let now = replica.now().steady;
        let away = (self.peers.iter()).filter(|&&(peer, _)| !net.reaches(peer, now));
        now >= self.ends
            || (away.count() == self.peers.len() && self.peers.len() <= replica.network().faults())
    }
}

fn ask(replica: &Replica, net: &mut Net, peer: ValidatorId, from: Position) -> (u64, Instant) {
    let id = net.new_id();
    net.ask_at_once(replica, peer, id, Request::Export(from));
    (id, replica.now().steady)
}
