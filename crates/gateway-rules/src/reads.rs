//! Quorum reads, batched as transfers are. `validator/reads` says why a read is fresh.
//!
//! The gateway sends a read to every validator, and each replies with a barrier. Once the gateway
//! has a quorum of barriers it forwards them. Each validator that has caught up with a quorum of
//! them replies with a result, and a quorum of results makes a proof for each query.
//!
//! A Byzantine validator can sign a barrier that nobody will ever reach, so the first quorum may not
//! be enough, and later barriers are forwarded too. Each such message costs signature checks, so
//! they go at growing intervals, and only to validators that have not answered.
//!
//! A validator that may have forgotten a transfer in a recovery cannot say whom that pays, so its
//! barrier casts doubt on every query, perhaps for ever. Any quorum of barriers makes a read fresh,
//! and a quorum without such a barrier makes it certain too. So while few barriers are of that kind,
//! they are held back unless the read turns out to need them.
//!
//! In a backlog a read takes longer than a caller can be kept waiting, and one that began again at
//! each retry would never end. So a read goes on after its callers have timed out, and answers them
//! when they ask again. Its proofs are as fresh as any, since each signs its reader's nonce.

mod kinds;

use super::{
    Client, Response, Ticket,
    calls::Calls,
    context::{Context, RequestId},
    holdups::{Culprits, Holdups},
    pace::Pace,
    relay,
    tuning::reads as tuning,
};
use kinds::Kind;
use lantern_protocol::{
    Digest, MAX_QUERIES, Query, Read, ReadBarrier, Signature, Signed, ValidatorId,
    api::Code,
    merkle::Tree,
    wire::{Reply, Request},
};
use lantern_safety::{Duration, Instant};
use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

/// Who wants a query answered.
#[derive(Clone, Copy)]
pub enum Reader {
    Caller(Ticket),
    /// The feed needs no proof. It only needs to know which validators have answered.
    Audit(AuditId),
}

/// One audit of one subscriber to the payment feed.
#[derive(Clone, Copy)]
pub struct AuditId {
    pub subscriber: Ticket,
    pub started: Instant,
}

/// A query, and who asked it.
#[derive(Clone, Copy)]
struct Asked<Q> {
    client: Client,
    query: Q,
    reader: Reader,
}

/// One validator's result, whose counters match the root that it signed.
struct CheckedResult<Q: Kind> {
    counters: Vec<Q::Counters>,
    tree: Tree,
    signature: Signature,
}

/// A read that has been sent to the validators.
struct OpenRead<Q: Kind> {
    read: Read<Q>,
    digest: Digest,
    /// One for each query, until they time out.
    readers: Vec<Asked<Q>>,
    started: Instant,
    asked_at: Instant,
    barriers: BTreeMap<ValidatorId, Signed<ReadBarrier>>,
    /// When it was first seen to have a quorum of barriers.
    quorum_at: Option<Instant>,
    /// Whose barriers have not been forwarded.
    unforwarded: Vec<ValidatorId>,
    /// When barriers were last forwarded, and how many times they have been.
    forwarded_at: Instant,
    forwardings: u32,
    /// When all that it had were last forwarded.
    all_forwarded_at: Instant,
    results: BTreeMap<ValidatorId, CheckedResult<Q>>,
    holdups: Holdups,
    /// The queries that it has released, while they wait for the other validators' hints.
    leaving: Vec<usize>,
    /// Whether the very same validators had waited for all of its queries, until it turns out to be slow.
    is_sorted: bool,
}

pub struct Reads<Q: Kind = Query> {
    waiting: Calls<Asked<Q>>,
    /// The queries that slow reads have released (see `holdups`). Each has the validators that were waiting for it.
    released: Vec<(Asked<Q>, BTreeSet<ValidatorId>)>,
    open: BTreeMap<RequestId, OpenRead<Q>>,
    /// Who is owed an answer. The first read to prove the query gives it.
    callers: BTreeSet<(Q, Ticket)>,
    /// The queries that were proved after their callers timed out, each with its read and its leaf.
    late: BTreeMap<Q, (RequestId, usize)>,
    pace: Pace,
    /// Released queries have a pace of their own. Attackers decide when those come, and must not put off the others.
    released_pace: Pace,
    culprits: Culprits,
    /// When the released queries of all others are next tried together, and whether the next sorted read is drawn by lot.
    next_together: Instant,
    draws_lots: bool,
}

impl<Q: Kind> Reads<Q> {
    pub fn new(context: &Context) -> Self {
        let interval = context.batch_interval().max(tuning::LEAST_INTERVAL);
        Self {
            waiting: Calls::new(tuning::MAX_WAITING),
            released: Vec::new(),
            open: BTreeMap::new(),
            callers: BTreeSet::new(),
            late: BTreeMap::new(),
            pace: Pace::new(interval, tuning::FULL_RATE),
            released_pace: Pace::new(interval, tuning::FULL_RATE),
            culprits: Culprits::default(),
            next_together: Instant::ZERO,
            draws_lots: false,
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.released.is_empty() || !self.open.is_empty()
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    /// Takes a caller's query, which it may have asked before.
    pub fn call(&mut self, context: &mut Context, client: Client, query: Q, ticket: Ticket) {
        if let Some(&(id, leaf)) = self.late.get(&query) {
            context.answer(ticket, Ok(self.open[&id].proof(leaf)));
        } else {
            self.callers.insert((query, ticket));
            self.ask(context, client, query, Reader::Caller(ticket));
        }
    }

    /// Queues a query for the next read. If that evicts a caller's, the caller is told. An audit is
    /// not, since the feed repeats it in time.
    pub fn ask(&mut self, context: &mut Context, client: Client, query: Q, reader: Reader) {
        if let Some(asked) = self.waiting.push(
            client,
            Asked {
                client,
                query,
                reader,
            },
        ) {
            self.fail(context, asked, Code::Overloaded);
        }
    }

    /// Takes a validator's reply. If it is a new result, returns the audits that it answers.
    pub fn hear(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        id: RequestId,
        reply: Reply,
    ) -> Vec<AuditId> {
        let Some(open) = self.open.get_mut(&id).filter(|open| !open.is_late(context)) else {
            return Vec::new();
        };

        match reply {
            Reply::ReadBarrier(barrier) if barrier.signer == from => open.add_barrier(barrier),
            Reply::ReadWaiting(waiting) => open.add_hint(context, from, &waiting),
            reply => {
                if let Some((counters, result)) = Q::result_in(reply)
                    && result.signer == from
                    && open.add_result(counters, &result)
                {
                    let audits = open.audits().collect();
                    if open.results.len() == context.network.quorum() {
                        self.answer(context, id);
                    }
                    return audits;
                }
            }
        }
        Vec::new()
    }

    /// Answers the callers of a read that has just got its quorum of results.
    fn answer(&mut self, context: &mut Context, id: RequestId) {
        let open = &self.open[&id];
        for (leaf, &query) in open.read.queries.iter().enumerate() {
            let same_query = (query, Ticket::MIN)..=(query, Ticket::MAX);
            for (_, ticket) in self.callers.extract_if(same_query, |_| true) {
                context.answer(ticket, Ok(open.proof(leaf)));
            }
            if open.is_late(context) {
                self.late.insert(query, (id, leaf));
            }
        }
    }

    fn fail(&mut self, context: &mut Context, Asked { query, reader, .. }: Asked<Q>, code: Code) {
        if let Reader::Caller(ticket) = reader
            && self.callers.remove(&(query, ticket))
        {
            context.answer(ticket, Err(code.into()));
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let mut timed_out = Vec::new();
        let mut ended = Vec::new();
        for (&id, open) in &mut self.open {
            if context.now >= open.started + tuning::CALLER_TIMEOUT {
                timed_out.append(&mut open.readers);
            }
            self.released.extend(open.release(context));
            if open.is_slow(context.now)
                && std::mem::take(&mut open.is_sorted)
                && open.barriers.len() < context.network.quorum()
            {
                for asked in &open.readers {
                    self.culprits.add(asked.client, asked.query.account());
                }
            }
            if open.has_ended(context) {
                ended.push(id);
            } else if !open.is_late(context) {
                open.advance(context, id);
            }
        }
        ended.into_iter().for_each(|id| self.close(id));

        if context.peers.is_outage(context.now) {
            timed_out.extend(iter::from_fn(|| self.waiting.pop()));
        }
        for asked in timed_out {
            self.fail(context, asked, Code::Unavailable);
        }
        self.culprits.forget(context.now);
        self.sort_released(context);

        if context.peers.has_quorum() {
            self.start_what_is_due(context);
        }
    }

    /// Puts first the released queries of the clients that have fewest.
    fn sort_released(&mut self, context: &Context) {
        // A query may be released from one read after another, so that must end when its reader stops waiting.
        self.released.retain(|(asked, _)| match asked.reader {
            Reader::Caller(ticket) => self.callers.contains(&(asked.query, ticket)),
            Reader::Audit(audit) => context.now < audit.started + tuning::CALLER_TIMEOUT,
        });

        // Slow reads must leave room for others.
        if self.open.len() >= tuning::MAX_OPEN / 2 {
            (self.released).retain(|(asked, _)| !self.culprits.is_slow(&asked.query.account()));
        }

        let mut counts = BTreeMap::<Client, usize>::new();
        for (asked, _) in &self.released {
            *counts.entry(asked.client).or_default() += 1;
        }
        (self.released).sort_by_cached_key(|(asked, _)| counts[&asked.client]);

        // One that does not fit is not lost, since it is still in its first read.
        self.released.truncate(MAX_QUERIES);
    }

    /// Starts a read of the queries that wait, and one of those that were released, if each is due and has room.
    fn start_what_is_due(&mut self, context: &mut Context) {
        let now = context.now;
        if !self.waiting.is_empty() && now >= self.due(context) && self.make_room() {
            let waiting = iter::from_fn(|| self.waiting.pop());
            let queries: Vec<_> = waiting.take(MAX_QUERIES).collect();
            self.pace.sent(now, queries.len());
            self.start(context, queries, false);
        }

        // These have waited once already, and are thought to be quick, so unanswered reads do not hold them back.
        let is_due = now >= self.released_pace.due_after(Duration::ZERO);
        if !self.released.is_empty() && is_due && self.make_room() {
            self.start_released(context);
        }
    }

    /// Starts a read of released queries for which the same validators wait.
    ///
    /// Liars can sort quick queries into more such reads than can start. So now and then all but the culprits' are
    /// tried together as well, and every other sorted read is drawn by lot, which finds the culprits.
    fn start_released(&mut self, context: &mut Context) {
        let now = context.now;
        let mut others: Vec<_> = (0..self.released.len())
            .filter(|&at| {
                let Asked { client, query, .. } = self.released[at].0;
                !self.culprits.has(client, &query.account())
            })
            .collect();

        let waiters = |&at: &usize| &self.released[at].1;
        let are_split = (others.iter()).any(|at| waiters(at) != waiters(&others[0]));
        let is_sorted = !are_split || now < self.next_together;
        let queries: Vec<_> = if is_sorted {
            self.draws_lots = are_split && !self.draws_lots;
            let drawn = self.draws_lots.then(|| context.pick(&mut others)).flatten();
            let first = self.released[drawn.unwrap_or(0)].1.clone();
            let alike = (self.released).extract_if(.., |(_, waiters)| *waiters == first);
            alike.map(|(asked, _)| asked).collect()
        } else {
            self.next_together = now + tuning::TOGETHER_INTERVAL;
            others.iter().map(|&at| self.released[at].0).collect()
        };
        self.released_pace.sent(now, queries.len());
        self.start(context, queries, is_sorted);
    }

    fn start(&mut self, context: &mut Context, readers: Vec<Asked<Q>>, is_sorted: bool) {
        let queries = readers.iter().map(|asked| asked.query).collect();
        let read = Read { queries };
        let id = context.ask_all(Q::request(read.clone()));
        let open = OpenRead {
            digest: read.id(),
            holdups: Holdups::new(read.queries.len()),
            leaving: Vec::new(),
            is_sorted,
            read,
            readers,
            started: context.now,
            asked_at: context.now,
            barriers: BTreeMap::new(),
            quorum_at: None,
            unforwarded: Vec::new(),
            forwarded_at: Instant::ZERO,
            forwardings: 0,
            all_forwarded_at: context.now,
            results: BTreeMap::new(),
        };
        self.open.insert(id, open);
    }

    /// Whether another read may start. One that nobody waits for is closed to allow that.
    fn make_room(&mut self) -> bool {
        if self.open.len() == tuning::MAX_OPEN
            && let Some((&id, _)) = self.open.iter().find(|(_, open)| open.readers.is_empty())
        {
            self.close(id);
        }
        self.open.len() < tuning::MAX_OPEN
    }

    fn close(&mut self, id: RequestId) {
        let open = self.open.remove(&id).expect("only an open read is closed");
        for query in &open.read.queries {
            if self.late.get(query).is_some_and(|(by, _)| *by == id) {
                self.late.remove(query);
            }
        }
    }

    /// When the next read of the queries that wait may start.
    ///
    /// A read costs every validator a quorum of signature checks, however few its queries. So when
    /// validators are behind, reads should be fewer and fuller: each unanswered one adds to the
    /// interval. Over a wide area a few are always unanswered, so those that are slow add most.
    fn due(&self, context: &Context) -> Instant {
        let quorum = context.network.quorum();
        let mut interval = Duration::ZERO;
        for open in self
            .open
            .values()
            .filter(|open| open.results.len() < quorum)
        {
            let divisor = if open.is_slow(context.now) { 2 } else { 6 };
            interval = interval + context.batch_interval() / divisor;
        }
        self.pace.due_after(interval)
    }
}

impl<Q: Kind> OpenRead<Q> {
    fn audits(&self) -> impl Iterator<Item = AuditId> {
        self.readers.iter().filter_map(|asked| match asked.reader {
            Reader::Audit(audit) => Some(audit),
            Reader::Caller(_) => None,
        })
    }

    /// Keeps each validator's first barrier. A read that is sent again gets a later one, and a
    /// validator that stays behind would never reach a barrier that kept moving. The exception is a
    /// signer that has recovered since, because the feed that its first barrier names is gone.
    fn add_barrier(&mut self, barrier: Signed<ReadBarrier>) {
        if barrier.statement.read != self.digest {
            return;
        }

        let incarnation = barrier.statement.position.incarnation;
        match self.barriers.get(&barrier.signer) {
            Some(first) if first.statement.position.incarnation == incarnation => return,
            Some(_) => {}
            None => self.unforwarded.push(barrier.signer),
        }
        self.barriers.insert(barrier.signer, barrier);
    }

    /// Keeps a validator's first result whose `counters` are what it signed. Says whether it did.
    fn add_result(&mut self, counters: Vec<Q::Counters>, result: &Signed<Q::Result>) -> bool {
        if self.results.contains_key(&result.signer) || counters.len() != self.read.queries.len() {
            return false;
        }

        let tree = self.read.tree(&counters);
        if Q::result(counters.len() as u32, tree.root()) != result.statement {
            return false;
        }

        let checked = CheckedResult {
            counters,
            tree,
            signature: result.signature,
        };
        self.results.insert(result.signer, checked);
        true
    }

    /// Takes a validator's hint of which queries it is `waiting` for.
    fn add_hint(&mut self, context: &Context, from: ValidatorId, waiting: &[u16]) {
        let quorum = context.network.quorum();
        if !self.readers.is_empty() && self.barriers.len() < quorum && self.is_slow(context.now) {
            let finished = self.barriers.keys().copied();
            self.leaving
                .extend(self.holdups.add_hint(from, waiting, finished, quorum));
        }
    }

    /// The queries that should now go without the others, once all validators have had time to say whether they wait.
    fn release(&mut self, context: &Context) -> Vec<(Asked<Q>, BTreeSet<ValidatorId>)> {
        let has_said = |peer| self.holdups.has_hinted(peer) || self.barriers.contains_key(&peer);
        if self.leaving.is_empty()
            || (context.now < self.asked_at + tuning::WAIT_FOR_HINTS
                && !context.peers.up().all(has_said))
        {
            return Vec::new();
        }

        let with_waiters =
            |leaf| Some((*self.readers.get(leaf)?, self.holdups.waiters(leaf).clone()));
        self.leaving.drain(..).filter_map(with_waiters).collect()
    }

    fn is_slow(&self, now: Instant) -> bool {
        now >= self.started + tuning::ASK_AGAIN_AFTER
    }

    /// Whether it got its quorum after its callers timed out. It is then kept only for its proofs.
    fn is_late(&self, context: &Context) -> bool {
        self.readers.is_empty() && self.results.len() >= context.network.quorum()
    }

    /// The validators that can be reached, and that have given no result.
    fn silent(&self, context: &Context) -> Vec<ValidatorId> {
        let up = context.peers.up();
        up.filter(|peer| !self.results.contains_key(peer)).collect()
    }

    fn has_ended(&self, context: &Context) -> bool {
        if context.now >= self.started + tuning::LIFETIME {
            return true;
        }
        if self.is_late(context) || self.results.len() < context.network.quorum() {
            return false;
        }

        // The callers have their proofs. But an audit needs results from validators whose feeds the
        // subscriber has in full, and those may not have been among the first quorum.
        self.audits().next().is_none()
            || self.is_slow(context.now)
            || self.silent(context).is_empty()
    }

    /// Sends the read again, and forwards barriers, if either is due.
    fn advance(&mut self, context: &mut Context, id: RequestId) {
        let now = context.now;
        let quorum = context.network.quorum();
        if self.barriers.len() >= quorum {
            self.quorum_at.get_or_insert(now);
        }

        let interval = if self.readers.is_empty() {
            tuning::RENEW_AFTER
        } else {
            tuning::ASK_AGAIN_AFTER
        };
        let asks_again = now >= self.asked_at + interval;
        if asks_again {
            self.ask_again(context, id);
        }

        let held_back = self.barriers_to_hold_back(context);
        let has_news = (self.unforwarded.iter()).any(|signer| !held_back.contains(signer));
        let least = if self.is_slow(now) {
            (now - self.started) / tuning::AGE_PER_FORWARDING
        } else {
            Duration::ZERO
        };
        let is_due = self.forwardings == 0
            || now
                >= self.forwarded_at
                    + tuning::FORWARD_BACKOFF
                        .after(self.forwardings - 1)
                        .max(least);
        if self.barriers.len() - held_back.len() >= quorum && has_news && (asks_again || is_due) {
            self.forward_barriers(context, id, &held_back);
        }
    }

    /// A message may have been lost, so the read is sent again. Or some validators cannot reach
    /// the peers whose barriers they must catch up with, so they are also offered a relay.
    fn ask_again(&mut self, context: &mut Context, id: RequestId) {
        let owes_a_reply = |peer: &ValidatorId| {
            !self.results.contains_key(peer) || !self.barriers.contains_key(peer)
        };
        let to = context.peers.up().filter(owes_a_reply).collect();
        context.ask_again(id, to, Q::request(self.read.clone()));
        relay::offer(context, self.silent(context));

        self.asked_at = context.now;
        self.holdups.forget_hints();

        // Barriers are dear to check again. A validator that has kept its link seldom loses them, and is more likely busy.
        let since = self.all_forwarded_at;
        let has_reconnected = |&peer: &ValidatorId| context.peers.has_reconnected(peer, since);
        if context.now >= since + tuning::ALL_BARRIERS_AFTER
            || self.silent(context).iter().any(has_reconnected)
        {
            self.unforwarded = self.barriers.keys().copied().collect();
        }
    }

    fn forward_barriers(
        &mut self,
        context: &mut Context,
        id: RequestId,
        held_back: &[ValidatorId],
    ) {
        if self.unforwarded.len() == self.barriers.len() {
            self.all_forwarded_at = context.now;
        }
        self.unforwarded.sort_unstable();
        let barriers = self
            .unforwarded
            .extract_if(.., |signer| !held_back.contains(signer))
            .map(|signer| self.barriers[&signer].clone())
            .collect();
        context.ask_again(id, self.silent(context), Request::AwaitBarriers(barriers));

        self.forwarded_at = context.now;
        self.forwardings += 1;
    }

    /// The signers whose barriers cast doubt on every query, for as long as the read may yet do without them.
    fn barriers_to_hold_back(&self, context: &Context) -> Vec<ValidatorId> {
        let doubtful: Vec<_> = (self.barriers.values())
            .filter(|barrier| barrier.statement.skipped.len() >= self.read.queries.len())
            .map(|barrier| barrier.signer)
            .collect();

        // A quorum of the others may still not do, since a Byzantine validator's barrier may never be reached.
        let has_replacements = self.barriers.len() - doubtful.len() >= context.network.quorum();
        let may_get_replacements = doubtful.len() <= context.network.faults()
            && self
                .quorum_at
                .is_none_or(|at| context.now < at + tuning::WAIT_FOR_CERTAIN_BARRIERS);

        if (has_replacements || may_get_replacements) && !self.is_slow(context.now) {
            doubtful
        } else {
            Vec::new()
        }
    }

    fn proof(&self, leaf: usize) -> Response {
        let witnesses = self.results.iter().map(|(&signer, result)| {
            let path = result.tree.path(leaf);
            (signer, result.counters[leaf], path, result.signature)
        });
        Q::proof(leaf as u32, self.read.queries.len() as u32, witnesses)
    }
}
