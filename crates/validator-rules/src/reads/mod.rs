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
mod proposals;
mod quiet;
mod reading;
mod undecided;
mod unlisted;
mod waits;

pub(super) use reading::Wanted;

use super::{
    caller::{Return, Source},
    follow::Follower,
    net::Net,
    replica::Replica,
    tuning::reads::{MAX_READS_PER_CONNECTION, ROOM},
};
use credits::Answers;
use direct::Direct;
use lantern_protocol::{
    Batch, Counters, CreditsQuery, Digest, LaneCounters, LaneQuery, Nonce, PartBarrier, Proposal,
    Query, Read, ReadBarrier, Signed, Slot, ValidatorId,
    wire::{Pushed, RequestError},
};
use lantern_safety::{Hasher, Instant, Pending};
use proposals::FirstAnswers;
use quiet::QuietReads;
use reading::{Reading, RoundOne};
use std::collections::BTreeMap;
use waits::Waits;

/// What is kept of the results that we have signed, for later questions about them.
#[derive(Debug)]
struct Signatures {
    credits: Answers,
    accounts: FirstAnswers<Query>,
    lanes: FirstAnswers<LaneQuery>,
}

#[derive(Debug)]
pub(super) struct Reads {
    /// Oldest first.
    readings: Vec<Reading>,
    waits: Waits,
    signed: Signatures,
    direct: Direct,
    pub quiet: QuietReads,
}

impl Reads {
    /// `secret` is new at each load of the ledger.
    pub fn new(secret: u64, hasher: Hasher) -> Self {
        let Digest(hash) = Digest::of(&[b"numbering", &secret.to_le_bytes()]);
        let numbering = Nonce(*hash.first_chunk().expect("a hash is longer"));
        Self {
            readings: Vec::new(),
            waits: Waits::new(hasher.clone()),
            signed: Signatures {
                credits: Answers::new(numbering),
                accounts: FirstAnswers::new(&hasher),
                lanes: FirstAnswers::new(&hasher),
            },
            direct: Direct::new(hasher),
            quiet: QuietReads::default(),
        }
    }

    pub fn on_credits(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        to: Return,
        query: &CreditsQuery,
    ) -> Result<(), RequestError> {
        self.signed.credits.on_query(replica, net, to, query)
    }

    pub fn on_proposal(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        to: Return,
        proposal: &Proposal<Counters>,
    ) -> Result<(), RequestError> {
        self.signed.accounts.on_proposal(replica, net, to, proposal)
    }

    pub fn on_lane_proposal(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        to: Return,
        proposal: &Proposal<LaneCounters>,
    ) -> Result<(), RequestError> {
        self.signed.lanes.on_proposal(replica, net, to, proposal)
    }

    /// The committee has changed. Its reads can no longer be answered, and their readers begin again.
    pub fn forget_readings(&mut self) {
        self.readings.clear();
        self.direct.forget_incoming();
    }

    pub fn forget_held_barriers(&mut self) {
        self.direct.forget_outgoing();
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

        (self.readings).push(Reading::new(now, (to, id), read, lanes, wanted, round));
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
    pub fn on_pushed(
        &mut self,
        peer: ValidatorId,
        pushed: &mut Pushed,
        parts: Vec<(u64, PartBarrier)>,
    ) {
        let whole = pushed.barriers.drain(..).map(|(id, it)| (id, it.into()));
        self.direct.receive(peer, parts.into_iter().chain(whole));
    }

    /// If peers must now hear of more of our feed: the barriers to send along.
    pub fn take_new_barriers(&mut self, replica: &Replica) -> Option<Vec<(u64, PartBarrier)>> {
        self.direct.take_outgoing(replica.safety().wal())
    }

    /// We have voted on a `batch` that came `from` there.
    pub fn on_voted(&self, replica: &mut Replica, from: Source, batch: &Batch) {
        if let Source::Stranger(_) = from {
            self.waits.on_strangers_batch(replica, from, batch);
        }
    }

    /// The locks that reads have waited for `since` a time, for the finisher: at `most` so many.
    pub fn take_stuck_locks(
        &mut self,
        replica: &mut Replica,
        since: Instant,
        most: usize,
    ) -> Vec<Slot> {
        self.waits.list_old(replica, since);
        self.waits.take_stuck(since, replica.safety().locks(), most)
    }

    /// About how many bytes of locks its reads have listed.
    pub fn waiting_bytes(&self) -> usize {
        self.waits.bytes()
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, follower: &mut Follower) {
        self.quiet.tick(replica, net);
        self.begin_round_one(replica);
        for reading in &mut self.readings {
            reading.round_one(replica, net, &mut self.waits, &mut self.direct);
            if reading.is_a_gateways() {
                for (peer, barrier) in self.direct.take_incoming((reading.to.id, reading.id)) {
                    reading.barriers.add(peer, barrier);
                }
            }
            reading.send_part(replica, net, &mut self.waits);
            reading.round_two(replica, net, follower, &mut self.signed);
        }

        let now = replica.now().steady;
        self.signed.credits.tick(now);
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
                reading.begin_waiting(pass);
            }
        }
    }
}
