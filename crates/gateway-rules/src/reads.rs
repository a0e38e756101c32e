//! Quorum reads, batched as transfers are. `reads` in `lantern-validator-rules` says why a read is fresh.
//!
//! The gateway sends a read to every validator, and each replies with a barrier. Once the gateway
//! has a quorum of barriers it forwards them. Each validator that has caught up with a quorum of
//! them replies with a result, and a quorum of results makes a proof for each query.
//!
//! Validators that list this gateway also push their barriers to each other, and a forwarded one would only cost each of them a
//! signature check. So while results come sooner than forwarding could explain, it is put off, and is then seldom needed.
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
//! Anyone can pile up locks on an account, and then read it. So validators give a slow read its barriers and results in part,
//! and each caller is answered as soon as a quorum has answered its own query. The gateway need not find out who is to blame.
//!
//! A caller that takes a compact proof is answered apart (`compacting.rs`).
//!
//! In a backlog a read takes longer than a caller can be kept waiting, and one that began again at
//! each retry would never end. So a read goes on after its callers have timed out, and answers them
//! when they ask again. Its proofs are as fresh as any, since each signs its reader's nonce.

mod compacting;
mod kinds;
mod renewal;
mod results;
mod waiting;

pub use waiting::Wanted;

use super::{
    Client, Response, Ticket,
    context::Context,
    ids::RequestId,
    pace::Pace,
    pool::FundsRead,
    relay,
    tuning::{flow::CALM_INTERVAL, reads as tuning},
};
use compacting::Compacting;
use kinds::Kind;
use lantern_core::{READ_LIFETIME, ROUND_TRIP_SPREAD};
use lantern_protocol::{
    Digest, PartBarrier, Query, Read, ReadBarrier, Signed, ValidatorId,
    api::Code,
    wire::{Reply, Request, RequestError},
};
use lantern_safety::{Duration, Instant};
use results::Results;
use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};
use waiting::{Asked, Waiting};

/// The kind of proof that a caller wants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Full,
    /// It has only one query.
    Compact,
}

/// Who wants a query answered.
#[derive(Clone, Copy)]
pub enum Reader {
    Caller(Ticket, Form),
    /// The feed needs no proof. It only needs to know which validators have answered.
    Audit(AuditId),
    /// The pool needs to know only that a quorum has.
    Pool(FundsRead),
}

/// One audit of one subscriber to the payment feed.
#[derive(Clone, Copy)]
pub struct AuditId {
    pub subscriber: Ticket,
    pub started: Instant,
}

/// A read that has been sent to the validators.
struct OpenRead<Q: Kind> {
    read: Read<Q>,
    digest: Digest,
    refusals: renewal::Refusals,
    /// What each reader wants, and where in the read that lies.
    spans: Vec<(Wanted<Q>, Range<usize>)>,
    /// One for each of those, until they time out.
    readers: Vec<Asked<Q>>,
    started: Instant,
    asked_at: Instant,
    barriers: BTreeMap<ValidatorId, Signed<ReadBarrier>>,
    /// When it was first seen to have a quorum of barriers.
    quorum_at: Option<Instant>,
    /// How long barriers are then kept back, and when they first went.
    patience: Duration,
    first_forwarded_at: Option<Instant>,
    /// How many validators gave a first result that no forwarded barrier can have led to.
    unaided: usize,
    /// Whose barriers have not been forwarded.
    unforwarded: Vec<ValidatorId>,
    /// When barriers were last forwarded, and how many times they have been.
    forwarded_at: Instant,
    forwardings: u32,
    /// When all that it had were last forwarded.
    all_forwarded_at: Instant,
    /// The latest barrier in part of each validator that has given no whole one, until it is forwarded.
    parts: BTreeMap<ValidatorId, Option<Signed<PartBarrier>>>,
    /// When to ask for those.
    parts_at: Option<Instant>,
    results: Results<Q>,
    compacting: Compacting<Q>,
    /// Whether any proof may need a quorum's trees, so that each result is checked as it comes.
    checks_all: bool,
}

pub struct Reads<Q: Kind = Query> {
    waiting: Waiting<Q>,
    open: BTreeMap<RequestId, OpenRead<Q>>,
    /// Who is owed an answer. The first read to prove the query gives it.
    callers: BTreeMap<(Wanted<Q>, Ticket), Form>,
    /// The queries that were proved after their callers timed out, each with its read and its span.
    late: BTreeMap<Wanted<Q>, (RequestId, usize)>,
    pace: Pace,
    /// Whether the last read to end needed no forwarding.
    is_pushed: bool,
    /// Those that a quorum has answered for the pool, until it takes them.
    pub ended: Vec<FundsRead>,
}

impl<Q: Kind> Reads<Q> {
    pub fn new(context: &Context) -> Self {
        let interval = context.batch_interval().max(CALM_INTERVAL);
        Self {
            waiting: Waiting::new(),
            open: BTreeMap::new(),
            callers: BTreeMap::new(),
            late: BTreeMap::new(),
            pace: Pace::new(interval, tuning::FULL_RATE),
            is_pushed: false,
            ended: Vec::new(),
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.open.is_empty()
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.open.contains_key(&id) || self.open.values().any(|open| open.compacting.awaits(id))
    }

    /// Takes a caller's query, which it may have asked before.
    pub fn call(
        &mut self,
        context: &mut Context,
        client: Client,
        (wanted, form): (Wanted<Q>, Form),
        ticket: Ticket,
    ) {
        if let Some(&(id, span)) = self.late.get(&wanted) {
            let open = self.open.get_mut(&id).expect("a late read is kept");
            let proof = open.proof(context, span, form);
            context.answer(ticket, Ok(proof));
        } else {
            self.callers.insert((wanted.clone(), ticket), form);
            self.ask(context, client, wanted, Reader::Caller(ticket, form));
        }
    }

    /// Queues a query for the next read. If that evicts a caller's, the caller is told. An audit is
    /// not, since the feed repeats it in time.
    pub fn ask(
        &mut self,
        context: &mut Context,
        client: Client,
        wanted: Wanted<Q>,
        reader: Reader,
    ) {
        if let Some(asked) = self.waiting.push(client, Asked { wanted, reader }) {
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
            if let Some(open) = self.open.values_mut().find(|it| it.compacting.awaits(id)) {
                open.compacting.hear(from, id, reply);
            }
            return Vec::new();
        };

        match reply {
            Reply::ReadBarrier(barrier) if barrier.signer == from => open.add_barrier(barrier),
            Reply::Rejected(RequestError::Fenced) => _ = open.refusals.by.insert(from),
            Reply::PartBarrier(part) if part.signer == from => open.add_part(part),
            reply => {
                let heard = open.results.heard();
                if let Some(answer) = Q::result_in(reply)
                    && answer.1.signer == from
                    && open.results.add(&open.read, answer)
                {
                    let trip = context.peers.least_round_trip(from);
                    let is_unaided =
                        (open.first_forwarded_at).is_none_or(|at| context.now < at + trip);
                    open.unaided += usize::from(is_unaided && open.results.heard() > heard);
                    open.compacting.has_news = true;
                    if open.checks_all {
                        open.results.check_all(&open.read);
                    }
                    let answered = (open.audits())
                        .filter(|(span, _)| open.results.has_answered(from, &open.spans[*span].1));
                    let audits = answered.map(|(_, audit)| audit).collect();
                    let quorum = context.network.quorum();
                    if (open.results.whole()..=open.results.heard()).contains(&quorum) {
                        self.answer(context, id);
                    }
                    return audits;
                }
            }
        }
        Vec::new()
    }

    /// Answers the callers of those of a read's queries that a quorum has answered.
    fn answer(&mut self, context: &mut Context, id: RequestId) {
        let open = self.open.get_mut(&id).expect("it is open");
        let is_late = open.is_late(context);
        for span in 0..open.spans.len() {
            let reader = open.readers.get(span).map(|it| it.reader);
            if matches!(reader, Some(Reader::Caller(_, Form::Compact)))
                || open.results.witnesses(&open.spans[span].1) < context.network.quorum()
            {
                continue;
            }
            if let Some(Reader::Pool(read)) = reader {
                self.ended.push(read);
            }
            if !open.checks_all {
                continue;
            }
            let wanted = open.spans[span].0.clone();
            for ((_, ticket), form) in self.callers.extract_if(callers_of(&wanted), |_, _| true) {
                let proof = open.proof(context, span, form);
                context.answer(ticket, Ok(proof));
            }
            if is_late {
                self.late.insert(wanted, (id, span));
            }
        }
    }

    fn fail(&mut self, context: &mut Context, Asked { wanted, reader }: Asked<Q>, code: Code) {
        if let Reader::Caller(ticket, _) = reader
            && self.callers.remove(&(wanted, ticket)).is_some()
        {
            context.answer(ticket, Err(code.into()));
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let mut timed_out = Vec::new();
        let mut ended = Vec::new();
        for (&id, open) in &mut self.open {
            let read = (&open.read, open.digest);
            for (leaf, proof) in open.compacting.advance(context, read, &mut open.results) {
                let wanted = Wanted::One(open.read.queries[leaf]);
                let takes_it = |_: &_, form: &mut Form| *form == Form::Compact;
                for ((_, ticket), _) in self.callers.extract_if(callers_of(&wanted), takes_it) {
                    context.answer(ticket, Ok(Response::Compact(proof.clone())));
                }
            }
            if context.now >= open.started + tuning::CALLER_TIMEOUT && !open.readers.is_empty() {
                timed_out.append(&mut open.readers);
                (open.compacting, open.checks_all) = (Compacting::new([].into_iter()), true);
                open.results.check_all(&open.read);
            }
            if open.has_ended(context) {
                self.is_pushed = open.unaided > context.network.faults();
                ended.push(id);
            } else if !open.is_late(context) {
                open.advance(context, id);
            }
        }
        ended.into_iter().for_each(|id| self.close(id));

        while !self.waiting.is_empty() && context.peers.is_outage(context.now) {
            timed_out.extend(self.waiting.take());
        }
        for asked in timed_out {
            self.fail(context, asked, Code::Unavailable);
        }

        let is_due = !self.waiting.is_empty() && context.now >= self.due(context);
        if (is_due || self.may_hurry(context)) && context.peers.has_quorum() && self.make_room() {
            self.start(context);
        }
    }

    /// Whether a read may start before its time. A full one gains nothing by waiting, so it may while validators keep up, and a
    /// quarter of the places are free.
    fn may_hurry(&self, context: &Context) -> bool {
        let is_overdue = |open: &OpenRead<Q>| {
            context.now >= open.started + tuning::PARTS_AFTER
                && open.results.heard() < context.network.quorum()
        };
        self.waiting.are_many()
            && self.open.len() < tuning::MAX_OPEN * 3 / 4
            && !self.open.values().any(is_overdue)
    }

    /// Starts a read of the queries that wait.
    fn start(&mut self, context: &mut Context) {
        let readers = self.waiting.take();
        let (mut queries, mut spans) = (Vec::new(), Vec::new());
        for Asked { wanted, .. } in &readers {
            let first = queries.len();
            queries.extend_from_slice(wanted.queries());
            spans.push((wanted.clone(), first..queries.len()));
        }
        self.pace.sent(context.now, queries.len());
        let lineup = context.lineups.current().clone();
        let read = Read { queries, lineup };
        let id = context.ask_all(Q::request(read.clone()));
        let wants =
            |form| move |it: &&Asked<Q>| matches!(it.reader, Reader::Caller(_, own) if own == form);
        let compact = (readers.iter().zip(&spans)).filter(|(it, _)| wants(Form::Compact)(it));
        let open = OpenRead {
            compacting: Compacting::new(compact.map(|(_, (_, leaves))| leaves.start)),
            checks_all: readers.iter().any(|it| wants(Form::Full)(&it)),
            digest: read.id(),
            refusals: renewal::Refusals::default(),
            read,
            spans,
            readers,
            started: context.now,
            asked_at: context.now,
            barriers: BTreeMap::new(),
            quorum_at: None,
            patience: ROUND_TRIP_SPREAD * u64::from(self.is_pushed),
            first_forwarded_at: None,
            unaided: 0,
            unforwarded: Vec::new(),
            forwarded_at: Instant::ZERO,
            forwardings: 0,
            all_forwarded_at: context.now,
            parts: BTreeMap::new(),
            parts_at: Some(context.now + tuning::PARTS_AFTER),
            results: Results::new(),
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
        for (query, _) in &open.spans {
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
    ///
    /// One that a quorum has answered in part waits only for locks. Those add just enough that they cannot take every place.
    fn due(&self, context: &Context) -> Instant {
        let quorum = context.network.quorum();
        let added = |open: &OpenRead<Q>| match open.results.heard() >= quorum {
            true => tuning::CALLER_TIMEOUT * 3 / tuning::MAX_OPEN.pow(2) as u64,
            false if open.is_slow(context.now) => context.batch_interval() / 2,
            false => context.batch_interval() / 6,
        };
        let unanswered = self
            .open
            .values()
            .filter(|open| open.results.whole() < quorum);
        let interval = unanswered.fold(Duration::ZERO, |sum, open| sum + added(open));
        self.pace.due_after(interval)
    }
}

/// The keys of all the callers that want the same.
fn callers_of<Q: Kind>(wanted: &Wanted<Q>) -> RangeInclusive<(Wanted<Q>, Ticket)> {
    (wanted.clone(), Ticket::MIN)..=(wanted.clone(), Ticket::MAX)
}

impl<Q: Kind> OpenRead<Q> {
    fn audits(&self) -> impl Iterator<Item = (usize, AuditId)> {
        let readers = self.readers.iter().enumerate();
        readers.filter_map(|(span, asked)| match asked.reader {
            Reader::Audit(audit) => Some((span, audit)),
            Reader::Caller(..) | Reader::Pool(_) => None,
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
        self.parts.remove(&barrier.signer);
        self.barriers.insert(barrier.signer, barrier);
    }

    fn add_part(&mut self, part: Signed<PartBarrier>) {
        if part.statement.barrier.read == self.digest && !self.barriers.contains_key(&part.signer) {
            self.parts.insert(part.signer, Some(part));
        }
    }

    fn is_slow(&self, now: Instant) -> bool {
        now >= self.started + tuning::ASK_AGAIN_AFTER
    }

    /// Whether it got its quorum after its callers timed out. It is then kept only for its proofs.
    fn is_late(&self, context: &Context) -> bool {
        self.readers.is_empty() && self.results.whole() >= context.network.quorum()
    }

    /// The validators that can be reached, and that have given no whole result.
    fn silent(&self, context: &Context) -> Vec<ValidatorId> {
        let up = context.peers.up();
        up.filter(|peer| !self.results.is_whole(*peer)).collect()
    }

    fn has_ended(&self, context: &Context) -> bool {
        if context.now >= self.started + READ_LIFETIME {
            return true;
        }
        let is_proved = self.results.whole() >= context.network.quorum();
        if self.is_late(context) || !is_proved || !self.compacting.is_done() {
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
        self.renew_if_refused(context, id);
        let now = context.now;
        let quorum = context.network.quorum();
        if self.barriers.len() >= quorum {
            self.quorum_at.get_or_insert(now);
        }

        let interval = if self.readers.is_empty() {
            tuning::ALL_BARRIERS_AFTER
        } else {
            tuning::ASK_AGAIN_AFTER
        };
        let asks_again = now >= self.asked_at + interval;
        if asks_again {
            self.ask_again(context, id);
        }
        if self.parts_at.take_if(|at| *at <= now).is_some() || asks_again {
            let waiting = (context.peers.up()).filter(|peer| !self.barriers.contains_key(peer));
            context.ask_again(id, waiting.collect(), Request::AwaitParts(Vec::new()));
        }

        let held_back = self.barriers_to_hold_back(context);
        let has_news = (self.unforwarded.iter()).any(|signer| !held_back.contains(signer))
            || self.parts.values().any(Option::is_some);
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
        let signers = self.barriers.len() - held_back.len() + self.parts.len();
        let may_be_pushed =
            self.parts.is_empty() && self.quorum_at.is_some_and(|at| now < at + self.patience);
        if signers >= quorum && has_news && (asks_again || is_due && !may_be_pushed) {
            self.forward_barriers(context, id, &held_back);
        }
    }

    /// A message may have been lost, so the read is sent again. Or some validators cannot reach
    /// the peers whose barriers they must catch up with, so they are also offered a relay.
    fn ask_again(&mut self, context: &mut Context, id: RequestId) {
        let owes_a_reply =
            |peer: &ValidatorId| !self.results.is_whole(*peer) || !self.barriers.contains_key(peer);
        let to = context.peers.up().filter(owes_a_reply).collect();
        context.ask_again(id, to, Q::request(self.read.clone()));
        relay::offer(context, self.silent(context));

        self.asked_at = context.now;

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
        let barriers: Vec<_> = self
            .unforwarded
            .extract_if(.., |signer| !held_back.contains(signer))
            .map(|signer| self.barriers[&signer].clone())
            .collect();
        if !barriers.is_empty() {
            context.ask_again(id, self.silent(context), Request::AwaitBarriers(barriers));
        }
        let parts: Vec<_> = self.parts.values_mut().filter_map(Option::take).collect();
        if !parts.is_empty() {
            context.ask_again(id, self.silent(context), Request::AwaitParts(parts));
        }

        self.first_forwarded_at.get_or_insert(context.now);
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
                .is_none_or(|at| context.now < at + ROUND_TRIP_SPREAD);

        if (has_replacements || may_get_replacements) && !self.is_slow(context.now) {
            doubtful
        } else {
            Vec::new()
        }
    }

    /// The proof of a span that a quorum has answered, by results that have been checked.
    fn proof(&mut self, context: &Context, span: usize, form: Form) -> Response {
        let quorum = context.network.quorum();
        match &self.spans[span] {
            (_, leaves) if form == Form::Compact => {
                let proof = self
                    .results
                    .compact(&context.network, &self.read, leaves.start);
                Response::Compact(proof.expect("a quorum is enough"))
            }
            (Wanted::One(_), leaves) => self.results.proof(&self.read, leaves.start, quorum),
            (Wanted::List(_), leaves) => self.results.list_proof(&self.read, leaves, quorum),
        }
    }
}
