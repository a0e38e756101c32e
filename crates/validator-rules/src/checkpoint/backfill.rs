//! How an archive gets the receipts of a checkpoint that it did not make.
//!
//! A feed lists only the last few checkpoints' entries, so it exports its peers' logs, one peer at a time. If its ledger soon
//! holds the whole checkpoint, nothing need be installed. But payments may need its votes, so after a few seconds it installs
//! the checkpoint, notes which receipts are missing (`replica/missing.rs`), and fetches those while it votes.
//!
//! No peer is trusted, and each entry proves itself. A peer whose turn runs out gets twice as long in its next, and missing
//! receipts earn it more time. So a Byzantine peer cannot keep the others waiting, nor an honest one always be cut short.
//! After the install no peer is given up on: one that is silent, slow or down may be the only one that has the receipts.

use crate::{
    disk::DiskPressure,
    follow::Follower,
    net::Net,
    replica::Replica,
    room::Room,
    tuning::{
        checkpoint::{
            BACKFILL_ASKS, BACKFILL_PER_MILLI, FIRST_TRY, LONGEST_BACKFILL, LONGEST_HOLD_BACK,
            LONGEST_TURN,
        },
        follow::FETCH_TIMEOUT,
    },
};
use lantern_protocol::{
    Address, Position, ValidatorId,
    wire::{Export, Request},
};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug, Default)]
pub(super) struct Backfill {
    /// How far each peer's log has been read.
    exported: BTreeMap<ValidatorId, Position>,
    round: Option<Round>,
}

/// The turns before one checkpoint is installed, or those after.
#[derive(Debug)]
struct Round {
    /// The peers that may have more.
    peers: VecDeque<Source>,
    turn: Option<Turn>,
    /// When a checkpoint waits no longer for room.
    ends: Instant,
    /// While a checkpoint waits for this round: until when it may.
    holds_until: Option<Instant>,
    /// Whether the ledger is being compared with that checkpoint.
    is_comparing: bool,
}

#[derive(Clone, Copy, Debug)]
struct Source {
    peer: ValidatorId,
    /// How often it has not answered.
    misses: u8,
    turn_length: Duration,
}

#[derive(Debug)]
struct Turn {
    source: Source,
    ends: Instant,
    /// Where its log ended at first.
    goal: Option<Position>,
    /// The id of the request under way, and when it was sent. There is none once it has sent all.
    asked: Option<(u64, Instant)>,
}

impl Backfill {
    /// Takes the outcome of a comparison: the accounts on which the checkpoint is `ahead` of the ledger. Returns whether it
    /// must wait for another turn. If not, it must be installed now.
    pub fn holds_back(
        &mut self,
        replica: &mut Replica,
        net: &Net,
        follower: &Follower,
        ahead: Vec<(Address, u64)>,
    ) -> bool {
        // With receipts missing already, it has waited once. To wait for each checkpoint would keep it behind for good.
        let is_first = replica.missing().is_empty();
        if is_first && !ahead.is_empty() {
            let now = replica.now().steady;
            let round = self.round.get_or_insert_with(|| Round::new(replica));
            round.holds_until.get_or_insert(now + LONGEST_HOLD_BACK);
            round.is_comparing = false;
            if !round.is_over(replica, net) {
                return true;
            }
        }

        // A peer that has sent all that it had may have more now. The end of the old round must not end the new list.
        if is_first || !ahead.is_empty() {
            self.round = None;
        }
        if !ahead.is_empty() {
            let peers = replica.network().validators();
            let exported = peers.map(|peer| self.cursor(replica, follower, peer));
            replica.note_missing(exported.collect(), ahead);
        }
        false
    }

    /// We have every receipt that `peer`'s log holds before this. Once some are missing, its feed's cursor is beyond them.
    fn cursor(&self, replica: &Replica, follower: &Follower, peer: ValidatorId) -> Position {
        let missing = replica.missing();
        let least = match missing.exported().get(usize::from(peer)) {
            Some(&logged) if !missing.is_empty() => logged,
            _ => follower.cursor(peer),
        };
        least.max(self.exported.get(&peer).copied().unwrap_or_default())
    }

    /// Begins or ends a turn. Returns whether the ledger is to be compared again.
    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, follower: &Follower) -> bool {
        let now = replica.now().steady;
        if replica.missing().is_empty() {
            self.round.take_if(|round| round.holds_until.is_none());
        } else {
            self.round.get_or_insert_with(|| Round::new(replica));
        }
        let Some(round) = self.round.as_mut().filter(|round| !round.is_comparing) else {
            return false;
        };
        let is_full = replica.disk_pressure() == DiskPressure::Full;
        if is_full {
            round.wait_for_room(now);
        }

        if let Some(turn) = &round.turn {
            if let Some((id, asked_at)) = turn.asked {
                let mut source = turn.source;
                let patience = FETCH_TIMEOUT * (1 << source.misses);
                if now >= asked_at + patience && !net.is_unread(source.peer, id) {
                    let is_kept = round.holds_until.is_none() || source.misses + 1 < BACKFILL_ASKS;
                    source.misses = (source.misses + 1).min(BACKFILL_ASKS);
                    round.peers.extend(is_kept.then_some(source));
                } else if now >= turn.ends || round.is_out_of_time(now) {
                    source.turn_length = (source.turn_length * 2).min(LONGEST_TURN);
                    round.peers.push_back(source);
                } else {
                    return false;
                }
            }
            round.turn = None;
            round.is_comparing = round.holds_until.is_some();
            return round.is_comparing;
        }

        if round.is_over(replica, net) {
            round.is_comparing = round.holds_until.is_some();
            if !round.is_comparing {
                replica.forget_missing();
            }
            return round.is_comparing;
        }
        let next =
            (round.peers.iter()).position(|source| !is_full && net.reaches(source.peer, now));
        if let Some(source) = next.and_then(|place| round.peers.remove(place)) {
            let from = self.cursor(replica, follower, source.peer);
            self.exported.insert(source.peer, from);
            self.round.as_mut().expect("it was there just now").turn = Some(Turn {
                source,
                ends: now + source.turn_length,
                goal: None,
                asked: Some(ask(replica, net, source.peer, from)),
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
        let is_awaited = |turn: &&mut Turn| {
            turn.source.peer == peer && turn.asked.is_some_and(|asked| asked.0 == id)
        };
        let Some(round) = &mut self.round else {
            return;
        };
        let Some(turn) = round.turn.as_mut().filter(is_awaited) else {
            return;
        };
        let mut found = 0;
        for entry in page.entries {
            if replica.disk_pressure() == DiskPressure::Full || !room.admits(replica, &entry) {
                // That is not the peer's fault, so it is asked for this page again.
                round.peers.push_back(turn.source);
                turn.asked = None;
                return round.wait_for_room(replica.now().steady);
            }
            let toll = replica.toll_on_usual_traffic();
            if replica.admit_fetched(peer, &entry, toll).is_err() {
                // Its news will come in a seal or in the checkpoint. The request stays open, to time out and be made again.
                return;
            }
            found += replica.learn_late(entry, peer);
        }
        let earned = Duration(found / BACKFILL_PER_MILLI);
        (turn.ends, round.ends) = (turn.ends + earned, round.ends + earned);

        let from = self.exported.insert(peer, page.until);
        let goal = *turn.goal.get_or_insert(page.end);
        let has_more = from != Some(page.until) && !page.until.has_reached(goal);
        turn.asked = has_more.then(|| ask(replica, net, peer, page.until));
    }
}

impl Round {
    fn new(replica: &Replica) -> Self {
        let source = |peer| Source {
            peer,
            misses: 0,
            turn_length: FIRST_TRY,
        };
        let peers = replica.shuffle(replica.others()).into_iter();
        Self {
            peers: peers.map(source).collect(),
            turn: None,
            ends: replica.now().steady + LONGEST_BACKFILL,
            holds_until: None,
            is_comparing: false,
        }
    }

    /// With no room it could not keep up after an install either.
    fn wait_for_room(&mut self, now: Instant) {
        self.holds_until = self.holds_until.map(|_| now + LONGEST_HOLD_BACK);
    }

    /// Only a round that holds back a checkpoint can be.
    fn is_out_of_time(&self, now: Instant) -> bool {
        (self.holds_until).is_some_and(|until| now >= until.min(self.ends))
    }

    /// No checkpoint waits for peers that are out of reach.
    fn is_over(&self, replica: &Replica, net: &Net) -> bool {
        let now = replica.now().steady;
        let is_awaited =
            |source: &Source| self.holds_until.is_none() || net.reaches(source.peer, now);
        self.is_out_of_time(now) || !self.peers.iter().any(is_awaited)
    }
}

fn ask(replica: &Replica, net: &mut Net, peer: ValidatorId, from: Position) -> (u64, Instant) {
    let id = net.new_id();
    net.ask_at_once(replica, peer, id, Request::Export(from));
    (id, replica.now().steady)
}
