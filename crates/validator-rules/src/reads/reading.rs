//! One read, through its two rounds.
//!
//! Its queries are of three sorts: those with no open lock, those that wait for a gateway's certificate, and those that wait for
//! finishing. Each takes far longer than the one before. So peers are sent a barrier in part after each of the first two.

use super::{
    Signatures,
    barriers::Barriers,
    counters,
    direct::Direct,
    undecided,
    waits::{Pass, Waited, Waits},
};
use crate::{
    caller::{Return, Source},
    event::Event,
    follow::Follower,
    net::Net,
    replica::Replica,
    tuning::reads::{READ_OVERHEAD, READ_TIMEOUT},
};
use lantern_core::{PASS_INTERVAL, READ_LIFETIME};
use lantern_protocol::{
    Address, Digest, LaneQuery, PartBarrier, Read, ReadBarrier, Slot, wire::Reply,
};
use lantern_safety::{Instant, Pending};
use std::collections::BTreeSet;

#[derive(Debug)]
pub(super) enum RoundOne {
    /// It waits for a round of the anchor. A displaced process may lack a lock, and gain it before the round ends.
    Anchoring(Pending<()>),
    Arrived,
    /// It waits for the locks that this pass found.
    Waiting(Pass, Unready),
    /// It waits for nothing more, and its reply is due.
    Finished,
    Replied,
}

/// The queries, by index, that may still wait in round one.
#[derive(Debug, Default)]
pub(super) struct Unready {
    /// Those that were last seen to wait for a gateway.
    prompt: Vec<u16>,
    /// The rest. At first it has them all.
    others: Vec<u16>,
    /// How many waited when all were last looked at, if they have been.
    counted: Option<usize>,
    /// Whether all have been looked at since the prompt ones ended.
    is_late: bool,
}

/// What round one ends in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    ReadBarrier,
    /// The first query's undecided transfers, after this slot, and whether the blocked ones too.
    List(Option<Slot>, bool),
}

/// One read that is under way.
#[derive(Debug)]
pub(super) struct Reading {
    pub to: Return,
    pub read: Read,
    /// The same queries with the lanes that they name, if they name any.
    lanes: Option<Read<LaneQuery>>,
    pub wanted: Wanted,
    pub id: Digest,
    arrived_at: Instant,
    pub expires_at: Instant,

    pub round_one: RoundOne,
    /// The accounts for which round one skipped a lock.
    skipped: BTreeSet<Address>,
    /// Whether the reader has asked for a barrier in part.
    pub wants_part: bool,

    pub barriers: Barriers,
    /// Whether we may have more to answer than we have, and the earliest time for that.
    has_news: bool,
    answer_at: Instant,
    /// How many queries our last result answered, if it is worth giving no other for so few.
    answered: Option<usize>,
    is_answered: bool,
}

impl Reading {
    pub fn new(
        now: Instant,
        (to, id): (Return, Digest),
        read: Read,
        lanes: Option<Read<LaneQuery>>,
        wanted: Wanted,
        round: Option<Pending<()>>,
    ) -> Self {
        Self {
            to,
            id,
            barriers: Barriers::new(read.queries.len()),
            read,
            lanes,
            wanted,
            arrived_at: now,
            expires_at: now + READ_TIMEOUT,
            round_one: round.map_or(RoundOne::Arrived, RoundOne::Anchoring),
            skipped: BTreeSet::new(),
            wants_part: false,
            has_news: false,
            answer_at: now,
            answered: None,
            // A list has no round two.
            is_answered: wanted != Wanted::ReadBarrier,
        }
    }

    /// Its locks have been found, by this `pass`.
    pub fn begin_waiting(&mut self, pass: Pass) {
        let unready = Unready {
            others: (0..self.read.queries.len() as u16).collect(),
            ..Unready::default()
        };
        self.round_one = RoundOne::Waiting(pass, unready);
    }

    /// Goes on with the waits. Returns the queries that still wait, if all have ended or peers should hear of those that have.
    fn wait(&mut self, replica: &mut Replica, waits: &mut Waits) -> Option<Vec<u16>> {
        let is_list = self.is_list();
        let RoundOne::Waiting(pass, unready) = &mut self.round_one else {
            return None;
        };
        let mut wait = |query: u16| {
            let account = self.read.queries[usize::from(query)].account;
            let waited = waits.wait(replica, *pass, account, is_list);
            if waited == (Waited::Out { has_skipped: true }) {
                self.skipped.insert(account);
            }
            waited
        };

        while let Some(&query) = unready.prompt.last() {
            match wait(query) {
                Waited::ForGateway => return None,
                Waited::ForFinishing => unready.others.push(query),
                Waited::Out { .. } => {}
            }
            unready.prompt.pop();
        }
        if unready.is_late {
            let mut has_ended = |query: &mut u16| matches!(wait(*query), Waited::Out { .. });
            while unready.others.pop_if(&mut has_ended).is_some() {}
            return unready.others.is_empty().then(Vec::new);
        }

        let before = unready.counted.unwrap_or(self.read.queries.len());
        for query in std::mem::take(&mut unready.others) {
            match wait(query) {
                Waited::ForGateway if unready.counted.is_none() => unready.prompt.push(query),
                Waited::ForGateway | Waited::ForFinishing => unready.others.push(query),
                Waited::Out { .. } => {}
            }
        }
        let mut waiting = [&unready.prompt[..], &unready.others].concat();
        waiting.sort_unstable();
        (unready.counted, unready.is_late) = (Some(waiting.len()), unready.prompt.is_empty());
        (waiting.len() < before).then_some(waiting)
    }

    /// Round one: waits for the open locks, and then signs the end of the feed.
    pub fn round_one(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        waits: &mut Waits,
        direct: &mut Direct,
    ) {
        if !matches!(self.round_one, RoundOne::Finished) {
            let Some(waiting) = self.wait(replica, waits) else {
                return;
            };
            if !waiting.is_empty() {
                if self.goes_direct(replica) {
                    self.push(replica, direct, waiting);
                }
                return;
            }
        }

        self.round_one = RoundOne::Replied;
        match self.wanted {
            Wanted::ReadBarrier => self.send_barrier(replica, net, direct),
            Wanted::List(after, blocked) => self.send_list(replica, net, after, blocked),
        }
    }

    /// Signs a barrier for the queries that wait no longer, if the reader has asked for that.
    pub fn send_part(&mut self, replica: &mut Replica, net: &mut Net, waits: &mut Waits) {
        let Some(pass) = self.pass() else {
            return;
        };
        if !std::mem::take(&mut self.wants_part) {
            return;
        }

        let mut waiting = Vec::new();
        for (query, index) in self.read.queries.iter().zip(0..) {
            match waits.wait(replica, pass, query.account, false) {
                Waited::Out { has_skipped } => {
                    self.skipped.extend(has_skipped.then_some(query.account))
                }
                Waited::ForGateway | Waited::ForFinishing => waiting.push(index),
            }
        }
        let barrier = self.barrier(replica);
        let part = replica
            .safety()
            .sign_claim(PartBarrier { barrier, waiting });
        net.reply_pending(replica, self.to, part.map(Reply::PartBarrier));
    }

    fn send_barrier(&mut self, replica: &mut Replica, net: &mut Net, direct: &mut Direct) {
        if !self.skipped.is_empty() {
            replica.count(Event::Skipped);
        }
        match self.goes_direct(replica) {
            true => self.push(replica, direct, Vec::new()),
            false => direct.send(replica.safety().wal(), None),
        }
        let signed = replica.safety().sign_claim(self.barrier(replica));
        net.reply_pending(replica, self.to, signed.map(Reply::ReadBarrier));
    }

    /// A barrier that casts doubt on every query is left to the gateway, which does without it if it can.
    fn goes_direct(&self, replica: &Replica) -> bool {
        self.is_a_gateways() && !self.is_list() && replica.largest_dropped_amount() == 0
    }

    /// Gives peers, and our own round two, a barrier for all queries but those that are `waiting`.
    fn push(&mut self, replica: &Replica, direct: &mut Direct, waiting: Vec<u16>) {
        let barrier = self.barrier(replica);
        let part = PartBarrier { barrier, waiting };
        self.barriers.add(replica.me(), part.clone());
        direct.send(replica.safety().wal(), Some((self.to.id, part)));
    }

    fn barrier(&self, replica: &Replica) -> ReadBarrier {
        let skipped = (self.accounts().zip(0..))
            .filter(|(account, _)| self.skipped.contains(account))
            .map(|(_, index)| index)
            .collect();
        ReadBarrier {
            read: self.id,
            position: replica.safety().position(),
            skipped,
        }
    }

    fn send_list(&self, replica: &Replica, net: &mut Net, after: Option<Slot>, blocked: bool) {
        let (query, lineup) = (self.read.queries[0], self.read.lineup.id());
        let page = undecided::page(replica, query, after, lineup, self.arrived_at, blocked);

        // Each transfer comes with the two of its proof.
        match net.charge_for_answer(
            replica,
            self.to.source,
            2 * page.transfers.len() + page.listed().count(),
        ) {
            Ok(()) => {
                let page = replica.safety().sign_claim(page);
                net.reply_pending(replica, self.to, page.map(Reply::Undecided));
            }
            Err(rejection) => net.reply(replica, self.to, Reply::Rejected(rejection)),
        }
    }

    /// Round two: answers, once we have caught up with the barriers of a quorum.
    pub fn round_two(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        follower: &mut Follower,
        signed: &mut Signatures,
    ) {
        if self.is_answered {
            return;
        }
        self.has_news |= (self.barriers)
            .follow(|signer, position| follower.follow_to(replica, signer, position));
        let (now, quorum) = (replica.now().steady, replica.network().quorum());
        let is_due = now >= self.answer_at || self.barriers.whole() >= quorum;
        if !is_due || !std::mem::take(&mut self.has_news) {
            return;
        }
        let Some(ready) = self.barriers.ready(quorum) else {
            return;
        };
        let count = ready.iter().filter(|is_ready| **is_ready).count();
        if self.answered.replace(count) == Some(count) {
            return;
        }

        let (to, skipped) = (self.to, &self.barriers.skipped);
        let reply = if let Some(lanes) = &self.lanes {
            let leaves = counters::count(replica, lanes, &ready, skipped);
            signed.lanes.note(to, self.id, lanes, &leaves);
            counters::sign(replica, lanes, leaves).0
        } else {
            let leaves = counters::count(replica, &self.read, &ready, skipped);
            signed.accounts.note(to, self.id, &self.read, &leaves);
            let (reply, root) = counters::sign(replica, &self.read, leaves);
            signed.credits.note(replica, root);
            reply
        };
        net.reply_pending(replica, to, reply);
        self.is_answered = count == ready.len();
        self.answer_at = now + PASS_INTERVAL;
    }

    /// It is asked again. Whatever was sent may have been lost, but no lock that has come since need be waited for.
    pub fn repeat(&mut self, now: Instant) {
        self.expires_at = (now + READ_TIMEOUT).min(self.arrived_at + READ_LIFETIME);
        self.is_answered = self.is_list();
        (self.has_news, self.answered) = (true, None);
        if let RoundOne::Replied = self.round_one {
            self.round_one = RoundOne::Finished;
        }
    }

    /// The others may need our barrier even after we have answered, so both rounds must have ended.
    pub fn is_over(&self) -> bool {
        self.is_answered && matches!(self.round_one, RoundOne::Replied)
    }

    pub fn pass(&self) -> Option<Pass> {
        match self.round_one {
            RoundOne::Waiting(pass, _) => Some(pass),
            _ => None,
        }
    }

    pub fn accounts(&self) -> impl Iterator<Item = Address> {
        self.read.queries.iter().map(|query| query.account)
    }

    pub fn is_list(&self) -> bool {
        self.wanted != Wanted::ReadBarrier
    }

    pub fn is_a_gateways(&self) -> bool {
        matches!(self.to.source, Source::Gateway(_))
    }

    pub fn size(&self) -> usize {
        let lanes = self.lanes.as_ref().map_or(0, |lanes| lanes.queries.len());
        READ_OVERHEAD + self.read.queries.len() + lanes
    }
}
