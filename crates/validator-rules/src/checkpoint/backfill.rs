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
    fetching::{Asked, Need, Scheduler, Wants},
    follow::Follower,
    net::Net,
    replica::Replica,
    tuning::checkpoint::{
        BACKFILL_PER_MILLI, FIRST_TRY, LONGEST_BACKFILL, LONGEST_HOLD_BACK, LONGEST_TURN,
    },
};
use lantern_protocol::{
    Address, Digest, Position, ValidatorId, encode,
    wire::{Export, Request},
};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
    scheduler: Scheduler,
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
    turn_length: Duration,
}

#[derive(Debug)]
struct Turn {
    source: Source,
    ends: Instant,
    /// Where its log ended at first.
    goal: Option<Position>,
    /// Whether it has sent all, or all that there is room for.
    is_done: bool,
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

        let stalled = round
            .scheduler
            .expire(now, true, |peer, id| net.is_unread(peer, id));
        if let Some(turn) = &round.turn {
            if !turn.is_done {
                let mut source = turn.source;
                if stalled.contains(&source.peer) {
                    let is_kept =
                        round.holds_until.is_none() || !round.scheduler.keeps_failing(source.peer);
                    round.peers.extend(is_kept.then_some(source));
                } else if now >= turn.ends || round.is_out_of_time(now) {
                    source.turn_length = (source.turn_length * 2).min(LONGEST_TURN);
                    round.peers.push_back(source);
                } else {
                    self.ask(replica, net);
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
        let is_ready =
            |peer| !is_full && net.reaches(peer, now) && round.scheduler.is_free(peer, now);
        let next = round.peers.iter().position(|source| is_ready(source.peer));
        if let Some(source) = next.and_then(|place| round.peers.remove(place)) {
            let from = self.cursor(replica, follower, source.peer);
            self.exported.insert(source.peer, from);
            self.round.as_mut().expect("it was there just now").turn = Some(Turn {
                source,
                ends: now + source.turn_length,
                goal: None,
                is_done: false,
            });
            self.ask(replica, net);
        }
        false
    }

    pub fn on_export(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        id: u64,
        page: Export,
    ) {
        let now = replica.now().steady;
        let Some(round) = &mut self.round else {
            return;
        };
        let Some(fetch) = round.scheduler.on_answer(peer, id) else {
            return;
        };
        round.scheduler.on_delivered(peer, &fetch, 1, now);

        // A late page counts even once its peer's turn has ended, unless another copy has come first.
        let from = self.exported[&peer];
        if fetch.names() != [name_of_page(peer, from)] {
            return self.ask(replica, net);
        }
        let turn = round
            .turn
            .as_mut()
            .filter(|turn| turn.source.peer == peer && !turn.is_done);

        let mut found = 0;
        for entry in page.entries {
            if replica.disk_pressure() == DiskPressure::Full {
                // That is not the peer's fault, so it is asked for this page again.
                if let Some(turn) = turn {
                    round.peers.push_back(turn.source);
                    turn.is_done = true;
                }
                return round.wait_for_room(now);
            }
            found += replica.learn_late(entry, peer);
        }
        self.exported.insert(peer, page.until);

        let earned = Duration(found / BACKFILL_PER_MILLI);
        round.ends = round.ends + earned;
        let is_last = |goal| from == page.until || page.until.has_reached(goal);
        if let Some(turn) = turn {
            turn.ends = turn.ends + earned;
            turn.is_done = is_last(*turn.goal.get_or_insert(page.end));
            self.ask(replica, net);
        } else if is_last(page.end) {
            round.peers.retain(|source| source.peer != peer);
        }
    }

    /// Asks the peer whose turn it is for its next page, if it may be asked.
    fn ask(&mut self, replica: &Replica, net: &mut Net) {
        if let Some(Round {
            turn: Some(turn),
            scheduler,
            ..
        }) = &mut self.round
            && !turn.is_done
        {
            let (peer, now) = (turn.source.peer, replica.now().steady);
            let from = self.exported[&peer];
            scheduler.plan(
                now,
                now,
                1,
                &mut WantedPage {
                    replica,
                    net,
                    peer,
                    from,
                },
            );
        }
    }
}

impl Round {
    fn new(replica: &Replica) -> Self {
        let source = |peer| Source {
            peer,
            turn_length: FIRST_TRY,
        };
        let peers = replica.shuffle(replica.others()).into_iter();
        Self {
            peers: peers.map(source).collect(),
            turn: None,
            scheduler: Scheduler::new(replica.network().size()),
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

struct WantedPage<'a> {
    replica: &'a Replica,
    net: &'a mut Net,
    peer: ValidatorId,
    from: Position,
}

impl Wants for WantedPage<'_> {
    fn need(&self, peer: ValidatorId) -> Option<Need> {
        (peer == self.peer).then_some(Need::Urgent)
    }

    fn shuffle(&self, peers: Vec<ValidatorId>) -> Vec<ValidatorId> {
        peers
    }

    fn ask(&mut self, peer: ValidatorId, _: usize, _: &BTreeSet<Digest>) -> Option<Asked> {
        let id = self.net.new_id();
        self.net
            .ask_at_once(self.replica, peer, id, Request::Export(self.from));
        Some(Asked::one(id, name_of_page(peer, self.from)))
    }
}

fn name_of_page(peer: ValidatorId, from: Position) -> Digest {
    Digest::of(&[&encode(&(peer, from))])
}
