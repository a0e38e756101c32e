//! Quorum reads, and why they are fresh (P8).
//!
//! A client may hold a certificate that it has shown to no validator. To ask a quorum for a balance would miss that
//! transfer, since its voters have only a lock on it. So a read takes two rounds:
//!
//! 1. Each validator waits until the transfers from or to the account that it has locked have settled (`waits.rs`). A
//!    lock holds its signed transfer, so if no certificate comes, the validators make one (`finish`). It then signs the
//!    position of the end of its log, which is its *read barrier*. It finds every such lock, since each is in one of two
//!    indexes (`replica/mod.rs`).
//! 2. The reader passes the barriers on, and so may their signers (`direct.rs`).
//!    A validator answers once it has followed the feeds of a quorum to their barriers.
//!
//! Take any transfer that was certified before the read began. Its voters and the signers of those barriers are two
//! quorums, so they share an honest validator. A barrier names the read's id, which hashes the reader's nonce, so that
//! validator made its barrier after it voted. It had the lock or had settled the transfer, so its barrier lies after the
//! transfer. (If it lost its disk in between, recovery gave it one or the other back before it took any read, but for
//! the second exception below.)
//!
//! Whoever has followed that feed to the barrier has settled the transfer too: `follow/mod.rs` says why.
//! So every honest answer includes it, and so does the median of a quorum of answers, of which most are honest.
//!
//! A read has many queries, and anyone can pile up locks on one of them. So if round one is slow, the reader asks for a barrier *in part*,
//! for the queries that are ready. All of the above holds for each query by itself, and round two counts for each (`barriers.rs`).
//!
//! There are two exceptions. In each, the answer is flagged *undecided*: it may lack a certified transfer.
//!
//! - A sender has signed two transfers for its next slot, or an opening that leaves it no room. That slot is *contested*, which leaves the account *frozen*, so round
//!   one *skips* its locks, which may never settle. The barrier says so, and that flags the answer. The reader can then ask
//!   for the list of those transfers (`undecided.rs`).
//! - A recovering validator was told of more than two transfers for one slot, and dropped the rest. It cannot say whom they
//!   pay, so it flags every read until that slot settles, unless the sender has nothing to spend, when none of them can be
//!   certified. Its list gives only a bound on the amount (`replica/dropped.rs`).
//!
//! An answer is flagged if any barrier that it followed was, and a read if any of its answers is. An honest answer followed an
//! honest voter's barrier, so a read with no flag misses nothing. But any one validator can set the flag, so it proves nothing.

mod barriers;
mod counters;
mod credits;
mod direct;
mod undecided;
mod waits;

use super::{
    caller::{Return, Source},
    event::Event,
    follow::Follower,
    net::Net,
    replica::Replica,
    tuning::reads::{MAX_READS_PER_CONNECTION, PART_INTERVAL, READ_OVERHEAD, READ_TIMEOUT, ROOM},
};
use barriers::Barriers;
use credits::Answers;
use direct::Direct;
use lantern_core::READ_LIFETIME;
use lantern_protocol::{
    Address, Batch, CreditsQuery, Digest, LaneQuery, Nonce, PartBarrier, Query, Read, ReadBarrier,
    Signed, Slot, ValidatorId,
    wire::{Reply, RequestError},
};
use lantern_safety::{Hasher, Instant, Pending};
use std::collections::{BTreeMap, BTreeSet};
use waits::{Pass, Waited, Waits};

#[derive(Debug)]
enum RoundOne {
    /// It waits for a round of the anchor. A displaced process may lack a lock, and gain it before the round ends.
    Anchoring(Pending<()>),
    Arrived,
    /// It waits for the locks that this pass found, of these accounts.
    Waiting(Pass, Vec<Address>),
    /// It waits for nothing more, and its reply is due.
    Finished,
    Replied,
}

/// What round one ends in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wanted {
    ReadBarrier,
    /// The first query's undecided transfers, after this slot, and whether the blocked ones too.
    List(Option<Slot>, bool),
}

/// One read that is under way.
#[derive(Debug)]
struct Reading {
    to: Return,
    read: Read,
    /// The same queries with the lanes that they name, if they name any.
    lanes: Option<Read<LaneQuery>>,
    wanted: Wanted,
    id: Digest,
    arrived_at: Instant,
    expires_at: Instant,

    round_one: RoundOne,
    /// The accounts for which round one skipped a lock.
    skipped: BTreeSet<Address>,
    /// Whether the reader has asked for a barrier in part.
    wants_part: bool,

    barriers: Barriers,
    /// Whether we may have more to answer than we have, and the earliest time for that.
    has_news: bool,
    answer_at: Instant,
    is_answered: bool,
}

#[derive(Debug)]
pub(super) struct Reads {
    /// Oldest first.
    readings: Vec<Reading>,
    waits: Waits,
    answers: Answers,
    direct: Direct,
}

impl Reads {
    /// `secret` is new at each load of the ledger.
    pub fn new(secret: u64, hasher: Hasher) -> Self {
        let Digest(hash) = Digest::of(&[b"numbering", &secret.to_le_bytes()]);
        let numbering = Nonce(*hash.first_chunk().expect("a hash is longer"));
        Self {
            readings: Vec::new(),
            waits: Waits::default(),
            answers: Answers::new(numbering),
            direct: Direct::new(hasher),
        }
    }

    pub fn on_credits(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        to: Return,
        query: &CreditsQuery,
    ) -> Result<(), RequestError> {
        self.answers.on_query(replica, net, to, query)
    }

    /// The committee has changed. Its reads can no longer be answered, and their readers begin again.
    pub fn forget_readings(&mut self) {
        self.readings.clear();
        self.direct.forget_incoming();
    }

    /// Whether the read with this `id` is under way for that caller.
    pub fn has(&self, to: Return, id: Digest) -> bool {
        (self.readings.iter()).any(|reading| reading.to == to && reading.id == id)
    }

    pub fn on_read(
        &mut self,
        now: Instant,
        to: Return,
        read: Read,
        wanted: Wanted,
        round: Option<Pending<()>>,
    ) -> Result<(), RequestError> {
        self.begin(now, to, read, None, wanted, round)
    }

    pub fn on_lane_read(
        &mut self,
        now: Instant,
        to: Return,
        lanes: Read<LaneQuery>,
        round: Option<Pending<()>>,
    ) -> Result<(), RequestError> {
        let plain = |&LaneQuery { nonce, account, .. }: &LaneQuery| Query { nonce, account };
        let queries = lanes.queries.iter().map(plain).collect();
        let lineup = lanes.lineup.clone();
        self.begin(
            now,
            to,
            Read { queries, lineup },
            Some(lanes),
            Wanted::ReadBarrier,
            round,
        )
    }

    fn begin(
        &mut self,
        now: Instant,
        to: Return,
        read: Read,
        lanes: Option<Read<LaneQuery>>,
        wanted: Wanted,
        round: Option<Pending<()>>,
    ) -> Result<(), RequestError> {
        let id = lanes.as_ref().map_or_else(|| read.id(), Read::id);
        let is_same =
            |other: &&mut Reading| other.to == to && other.id == id && other.wanted == wanted;
        if let Some(reading) = self.readings.iter_mut().find(is_same) {
            reading.repeat(now);
            return Ok(());
        }

        let is_list = wanted != Wanted::ReadBarrier;
        let is_theirs =
            |other: &&Reading| other.to.connection == to.connection && other.is_list() == is_list;
        if self.readings.iter().filter(is_theirs).count() >= MAX_READS_PER_CONNECTION {
            return Err(RequestError::Busy);
        }

        self.readings.push(Reading {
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
            // A list has no round two.
            is_answered: is_list,
        });
        self.make_room(matches!(to.source, Source::Gateway(_)));
        Ok(())
    }

    /// Keeps the listed gateways' reads, or everyone else's, within their room. It drops the oldest of whoever holds
    /// most, so that a flood pushes out its own.
    fn make_room(&mut self, for_gateways: bool) {
        let readings = &mut self.readings;
        let shares_the_room = |reading: &&Reading| reading.is_a_gateways() == for_gateways;
        let holder = |reading: &Reading| (reading.to.source, reading.is_list());

        while readings
            .iter()
            .filter(shares_the_room)
            .map(Reading::size)
            .sum::<usize>()
            > ROOM
        {
            let mut held = BTreeMap::<_, usize>::new();
            for reading in readings.iter().filter(shares_the_room) {
                *held.entry(holder(reading)).or_default() += reading.size();
            }

            let most = held.values().max();
            let oldest = readings
                .iter()
                .position(|reading| held.get(&holder(reading)) == most);
            readings.remove(oldest.expect("someone holds the most"));
        }
    }

    /// Takes the barriers that a reader passes on.
    pub fn on_barriers(&mut self, from: Return, barriers: Vec<Signed<ReadBarrier>>) {
        let as_part = |signed: Signed<ReadBarrier>| (signed.signer, signed.statement.into());
        self.add_barriers(from, barriers.into_iter().map(as_part).collect());
    }

    /// The same, for barriers in part. With none, it asks for ours.
    pub fn on_parts(&mut self, from: Return, parts: Vec<Signed<PartBarrier>>) {
        if parts.is_empty() {
            for reading in self.readings.iter_mut().filter(|one| one.to == from) {
                reading.wants_part |= !reading.is_list();
            }
        }
        let parts = parts.into_iter().map(|part| (part.signer, part.statement));
        self.add_barriers(from, parts.collect());
    }

    fn add_barriers(&mut self, from: Return, mut parts: Vec<(ValidatorId, PartBarrier)>) {
        let Some(id) = parts.first().map(|(_, part)| part.barrier.read) else {
            return;
        };
        parts.retain(|(_, part)| part.barrier.read == id);

        for reading in &mut self.readings {
            if reading.id == id && reading.to.connection == from.connection {
                // A retired key can still sign a barrier, but only for a feed of its own generation.
                let is_seated = |(signer, part): &&(_, PartBarrier)| {
                    let named = reading.read.lineup.life(*signer);
                    part.barrier.position.generation() == named.generation()
                };
                for (signer, part) in parts.iter().filter(is_seated) {
                    reading.barriers.add(*signer, part.clone());
                }
            }
        }
    }

    /// Takes the barriers that `peer` has sent on its own link.
    pub fn on_pushed(&mut self, peer: ValidatorId, barriers: Vec<(u64, ReadBarrier)>) {
        self.direct.receive(peer, barriers);
    }

    /// If peers must now hear of more of our feed: the barriers to send along.
    pub fn take_new_barriers(&mut self, replica: &Replica) -> Option<Vec<(u64, ReadBarrier)>> {
        self.direct.take_outgoing(replica.safety().wal())
    }

    /// We have voted on a `batch` that came `from` there.
    pub fn on_voted(&self, replica: &mut Replica, from: Source, batch: &Batch) {
        if let Source::Stranger(_) = from {
            self.waits.on_strangers_batch(replica, from, batch);
        }
    }

    /// The locks that reads have waited for `since` a time, for the finisher: at `most` so many for each account read.
    pub fn take_stuck_locks(
        &mut self,
        replica: &Replica,
        since: Instant,
        most: usize,
    ) -> Vec<Slot> {
        self.waits.take_stuck(since, replica.safety().locks(), most)
    }

    /// About how many bytes of locks its reads have listed.
    pub fn waiting_bytes(&self) -> usize {
        self.waits.bytes()
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, follower: &mut Follower) {
        self.begin_round_one(replica);
        for reading in &mut self.readings {
            reading.round_one(replica, net, &mut self.waits, &mut self.direct);
            if reading.is_a_gateways() {
                for (peer, barrier) in self.direct.take_incoming((reading.to.id, reading.id)) {
                    reading.barriers.add(peer, barrier.into());
                }
            }
            reading.send_part(replica, net, &mut self.waits);
            reading.round_two(replica, net, follower, &mut self.answers);
        }

        let now = replica.now().steady;
        self.answers.tick(now);
        self.readings
            .retain(|reading| !reading.is_over() && now < reading.expires_at);
        self.waits
            .keep(&self.readings.iter().filter_map(Reading::pass).collect());
    }

    /// Finds the open locks of every read that has arrived, if a pass is due.
    fn begin_round_one(&mut self, replica: &mut Replica) {
        for reading in &mut self.readings {
            if let RoundOne::Anchoring(round) = &reading.round_one
                && replica.safety().wal().is_durable(round)
            {
                reading.round_one = RoundOne::Arrived;
            }
        }

        let has_arrived = |reading: &Reading| matches!(reading.round_one, RoundOne::Arrived);
        let arrived = self.readings.iter().filter(|reading| has_arrived(reading));
        let Some(pass) = self
            .waits
            .begin_pass(replica, arrived.flat_map(Reading::accounts))
        else {
            return;
        };

        for reading in &mut self.readings {
            if has_arrived(reading) {
                reading.round_one = RoundOne::Waiting(pass, reading.accounts().collect());
            }
        }
    }
}

impl Reading {
    /// Round one: waits for the open locks, and then signs the end of the feed.
    fn round_one(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        waits: &mut Waits,
        direct: &mut Direct,
    ) {
        match &mut self.round_one {
            RoundOne::Anchoring(_) | RoundOne::Arrived | RoundOne::Replied => return,
            RoundOne::Waiting(pass, accounts) => {
                let is_list = matches!(self.wanted, Wanted::List(..));
                while let Some(&account) = accounts.last() {
                    let Some(Waited { has_skipped }) = waits.wait(replica, *pass, account, is_list)
                    else {
                        return;
                    };
                    if has_skipped {
                        self.skipped.insert(account);
                    }
                    accounts.pop();
                }
            }
            RoundOne::Finished => {}
        }

        self.round_one = RoundOne::Replied;
        match self.wanted {
            Wanted::ReadBarrier => self.send_barrier(replica, net, direct),
            Wanted::List(after, blocked) => self.send_list(replica, net, after, blocked),
        }
    }

    /// Signs a barrier for the queries that wait no longer, if the reader has asked for that.
    fn send_part(&mut self, replica: &mut Replica, net: &mut Net, waits: &mut Waits) {
        let Some(pass) = self.pass() else {
            return;
        };
        if !std::mem::take(&mut self.wants_part) {
            return;
        }

        let mut waiting = Vec::new();
        for (query, index) in self.read.queries.iter().zip(0..) {
            match waits.wait(replica, pass, query.account, false) {
                Some(Waited { has_skipped }) => {
                    self.skipped.extend(has_skipped.then_some(query.account))
                }
                None => waiting.push(index),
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
        let barrier = self.barrier(replica);
        let signed = replica.safety().sign_claim(barrier.clone());

        // One that casts doubt on every query is left to the gateway, which does without it if it can.
        let goes_direct = self.is_a_gateways() && replica.largest_dropped_amount() == 0;
        if goes_direct {
            self.barriers.add(replica.me(), barrier.clone().into());
        }
        direct.send(
            replica.safety().wal(),
            goes_direct.then_some((self.to.id, barrier)),
        );
        net.reply_pending(replica, self.to, signed.map(Reply::ReadBarrier));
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
    fn round_two(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        follower: &mut Follower,
        answers: &mut Answers,
    ) {
        if self.is_answered {
            return;
        }
        self.has_news |= (self.barriers)
            .follow(|signer, position| follower.follow_to(replica, signer, position));
        let now = replica.now().steady;
        if now < self.answer_at || !std::mem::take(&mut self.has_news) {
            return;
        }
        let Some(ready) = self.barriers.ready(replica.network().quorum()) else {
            return;
        };

        let skipped = &self.barriers.skipped;
        let reply = match &self.lanes {
            None => counters::of_accounts(replica, &self.read, &ready, skipped, answers),
            Some(lanes) => counters::of_lanes(replica, lanes, &ready, skipped),
        };
        net.reply_pending(replica, self.to, reply);
        self.is_answered = !ready.contains(&false);
        self.answer_at = now + PART_INTERVAL;
    }

    /// It is asked again. Whatever was sent may have been lost, but no lock that has come since need be waited for.
    fn repeat(&mut self, now: Instant) {
        self.expires_at = (now + READ_TIMEOUT).min(self.arrived_at + READ_LIFETIME);
        self.is_answered = self.is_list();
        self.has_news = true;
        if let RoundOne::Replied = self.round_one {
            self.round_one = RoundOne::Finished;
        }
    }

    /// The others may need our barrier even after we have answered, so both rounds must have ended.
    fn is_over(&self) -> bool {
        self.is_answered && matches!(self.round_one, RoundOne::Replied)
    }

    fn pass(&self) -> Option<Pass> {
        match self.round_one {
            RoundOne::Waiting(pass, _) => Some(pass),
            _ => None,
        }
    }

    fn accounts(&self) -> impl Iterator<Item = Address> {
        self.read.queries.iter().map(|query| query.account)
    }

    fn is_list(&self) -> bool {
        self.wanted != Wanted::ReadBarrier
    }

    fn is_a_gateways(&self) -> bool {
        matches!(self.to.source, Source::Gateway(_))
    }

    fn size(&self) -> usize {
        let lanes = self.lanes.as_ref().map_or(0, |lanes| lanes.queries.len());
        READ_OVERHEAD + self.read.queries.len() + lanes
    }
}
