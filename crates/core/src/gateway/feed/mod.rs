//! The payment feed: following validators' feeds on behalf of every subscriber.
//!
//! A payment is in the feed of every honest validator, unless that validator got it inside a checkpoint or has
//! pruned it, and then the validator says so. We cannot know who is honest, so we follow them all. That is cheap
//! because they are asked only for *notices*, which name the payments to watched accounts in 24 bytes each. Receipts
//! are fetched only for notices that a subscriber has not seen. A few *fast* sources are asked ten times a second,
//! and deliver nearly everything. The rest are asked every two seconds, and deliver only what the fast ones hid.
//!
//! Subscribers share one position in each feed, so an idle one costs nothing but its place in the polls. What one
//! still lacks behind that position is a [hole](holes). What a validator no longer keeps is *lost* there, and:
//!
//! - A subscriber is told of a **gap** once a quorum has lost something that it lacks. A payment can be missed only
//!   if every honest validator has, and the `f` liars can neither make a quorum nor prevent one.
//! - Its holes and losses are **written off** once `f + 1` validators that have none have answered a quorum read of
//!   its account, and have been followed to their ends since. One of them is honest, and whoever answers a read
//!   holds every payment that was certified before the read began. No clock is trusted.

mod holes;
mod source;
mod subscriber;

use super::{
    Client, Cursor, Effect, Ticket,
    context::{Context, RequestId},
    reads::{Reader, Reads},
};
use lantern_protocol::{
    Address, Bundle, Millis, Nonce, Position, Query, ValidatorId,
    api::{Code, PaymentEvent},
    wire::{MAX_NOTICED, Reply},
};
use source::Source;
use std::collections::{BTreeMap, BTreeSet};
use subscriber::{Audit, Subscribers};

/// How often the feed looks for work.
const STEP: Millis = 20;

/// What subscribing is charged, as a [`Call`](super::Call) is.
const SUBSCRIBE_COST: u64 = 20;

/// How often a subscriber is sent its cursor although no payment came.
const VISIT_EVERY: Millis = 2_000;

/// A cursor is as long as the committee, so with many subscribers each is sent one more rarely.
const VISITS_PER_STEP: usize = 40;

/// How often a subscriber is audited while it lacks something at more than `f` validators, and while at fewer.
/// Liars can bring about the second for every subscriber, and each audit costs a read.
const AUDIT_MANY_EVERY: Millis = 10_000;
const AUDIT_FEW_EVERY: Millis = 60_000;

/// After a short absence a subscriber's holes are read within this time, and it needs no audit.
const FIRST_AUDIT_AFTER: Millis = 3_000;

#[derive(Default)]
pub struct Feed {
    subscribers: Subscribers,
    /// Those who want payments from now on, until enough validators have said where their feeds end now.
    waiting: BTreeMap<Ticket, (Client, Address)>,
    /// One for each validator, in order, while anyone subscribes.
    sources: Vec<Source>,
    fast: Vec<ValidatorId>,
    /// When each subscriber is next sent its cursor.
    visits: BTreeSet<(Millis, Ticket)>,
    /// The slow source whose backlog was read last.
    last_backlog: usize,
    next_step: Millis,
}

impl Feed {
    pub fn deadline(&self) -> Option<Millis> {
        (!self.sources.is_empty()).then_some(self.next_step)
    }

    pub fn awaits(&self, from: ValidatorId, id: RequestId) -> bool {
        self.sources
            .get(usize::from(from))
            .is_some_and(|source| source.awaits(id))
    }

    pub fn subscribe(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        account: Address,
        cursor: Option<Cursor>,
    ) {
        let mut named = cursor.iter().flat_map(|cursor| &cursor.0);
        let admitted = if named.any(|(validator, _)| context.network.key(*validator).is_none()) {
            Err(Code::Invalid.into())
        } else if self.subscribers.len() + self.waiting.len() >= MAX_NOTICED {
            // A server evicts subscribers long before this.
            Err(Code::Overloaded.into())
        } else {
            context.clients.charge(context.now, client, SUBSCRIBE_COST)
        };
        if let Err(failure) = admitted {
            return context.answer(ticket, Err(failure));
        }

        if self.sources.is_empty() {
            self.sources = context.network.validators().map(Source::new).collect();
        }
        self.place_sources(context);
        if cursor.is_none() && !self.knows_now(context) {
            self.waiting.insert(ticket, (client, account));
        } else {
            self.start(context, client, ticket, account, cursor);
        }
    }

    pub fn unsubscribe(&mut self, ticket: Ticket) {
        self.waiting.remove(&ticket);
        if let Some(subscriber) = self.subscribers.remove(ticket) {
            self.visits.remove(&(subscriber.next_visit, ticket));
            self.sources
                .iter_mut()
                .for_each(|source| source.forget(ticket));
        }
        if self.subscribers.len() + self.waiting.len() == 0 {
            self.sources.clear();
        }
    }

    /// `validator` has answered the read of the audit that `started` then.
    pub fn met(
        &mut self,
        context: &Context,
        (ticket, started): (Ticket, Millis),
        validator: ValidatorId,
    ) {
        let audit = self
            .subscribers
            .get_mut(ticket)
            .and_then(|subscriber| subscriber.audit.as_mut());
        if let Some(audit) = audit.filter(|audit| audit.started == started) {
            audit.answered.entry(validator).or_insert(context.now.0);
        }
    }

    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: RequestId, reply: Reply) {
        let is_fast = self.fast.contains(&from);
        let source = &mut self.sources[usize::from(from)];
        let news = source.hear(context.now.0, is_fast, &mut self.subscribers, id, reply);
        source.fetch_due(context, &self.subscribers);

        for (ticket, bundles) in news {
            self.emit(context, ticket, bundles);
        }
    }

    pub fn tick(&mut self, context: &mut Context, reads: &mut Reads) {
        if self.sources.is_empty() || context.now.0 < self.next_step {
            return;
        }
        self.next_step = context.now.0 + STEP;

        self.place_sources(context);
        if !self.waiting.is_empty() && self.knows_now(context) {
            for (ticket, (client, account)) in std::mem::take(&mut self.waiting) {
                self.start(context, client, ticket, account, None);
            }
        }

        self.choose_fast(context);
        self.poll(context);

        let losers: BTreeSet<_> = self
            .sources
            .iter_mut()
            .flat_map(Source::take_new_losses)
            .collect();
        for ticket in losers {
            if self.has_gap(context, ticket) {
                self.emit(context, ticket, Vec::new());
            }
        }

        for _ in 0..VISITS_PER_STEP {
            let Some(&(_, ticket)) = self.visits.first().filter(|(due, _)| *due <= context.now.0)
            else {
                break;
            };
            self.visits.pop_first();
            self.audit(context, reads, ticket);
            self.visit(context, ticket);
        }
    }

    fn place_sources(&mut self, context: &Context) {
        for (validator, source) in context.network.validators().zip(&mut self.sources) {
            if let Some(end) = context.peers.position(validator) {
                source.place(end);
            }
        }
    }

    fn knows_now(&self, context: &Context) -> bool {
        self.sources
            .iter()
            .filter(|source| source.is_placed())
            .count()
            >= context.network.quorum()
    }

    fn start(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        account: Address,
        cursor: Option<Cursor>,
    ) {
        for (validator, source) in context.network.validators().zip(&mut self.sources) {
            source.join(
                context.now.0,
                ticket,
                cursor.as_ref().map(|cursor| cursor.position(validator)),
            );
        }
        self.subscribers.insert(context, client, ticket, account);
        self.visit(context, ticket);
    }

    fn poll(&mut self, context: &mut Context) {
        for (validator, source) in context.network.validators().zip(&mut self.sources) {
            let is_fast = self.fast.contains(&validator);
            source.watch(context, is_fast, &self.subscribers);
            source.fetch_due(context, &self.subscribers);
            if is_fast {
                source.read_backlog(context, true, &self.subscribers);
            }
        }

        // An old stretch of a feed is read from the validator's disk, and anyone can ask for one with an old
        // cursor. So the slow sources take turns, and together they are asked once a step.
        let count = self.sources.len();
        for next in (self.last_backlog + 1..)
            .take(count)
            .map(|turn| turn % count)
        {
            if self.sources[next].read_backlog(context, false, &self.subscribers) {
                self.last_backlog = next;
                break;
            }
        }
    }

    /// Keeps the fast sources that still answer. One is the nearest. The rest are drawn at random, since liars
    /// can choose to be near, and would then delay every payment.
    fn choose_fast(&mut self, context: &mut Context) {
        let mut prompt = context.peers.prompt(context.now);
        self.fast.retain(|validator| prompt.contains(validator));
        if prompt.len() <= context.network.faults() {
            // All of these could be liars.
            return;
        }

        if self.fast.is_empty() {
            self.fast.push(prompt[0]);
        }
        prompt.retain(|validator| !self.fast.contains(validator));
        let wanted = context
            .settings
            .feed_sources
            .clamp(1, context.network.faults() + 1);
        while self.fast.len() < wanted
            && let Some(validator) = context.pick(&mut prompt)
        {
            self.fast.push(validator);
        }
    }

    /// Writes off a subscriber's holes and losses if its audit allows that, or begins a new audit if one is due.
    fn audit(&mut self, context: &mut Context, reads: &mut Reads, ticket: Ticket) {
        let subscriber = self
            .subscribers
            .get_mut(ticket)
            .expect("only a subscriber is visited");
        let faults = context.network.faults();

        if let Some(audit) = &subscriber.audit {
            let is_whole = |&(&validator, &answered): &(&ValidatorId, &Millis)| {
                self.sources[usize::from(validator)].is_whole_since(ticket, answered)
            };
            if audit.answered.iter().filter(is_whole).count() > faults {
                self.sources
                    .iter_mut()
                    .for_each(|source| source.write_off(ticket, audit.started));
                subscriber.audit = None;
            }
        }

        let lacking = self
            .sources
            .iter()
            .filter(|source| source.is_placed() && source.lacks(ticket))
            .count();
        let due = match subscriber.audited {
            None => subscriber.started + FIRST_AUDIT_AFTER,
            Some(last) if lacking > faults => last + AUDIT_MANY_EVERY,
            Some(last) => last + AUDIT_FEW_EVERY,
        };
        if lacking == 0 || context.now.0 < due {
            return;
        }

        let nonce = Nonce(
            *context
                .draw()
                .0
                .first_chunk()
                .expect("a digest is longer than a nonce"),
        );
        let query = Query {
            nonce,
            account: subscriber.account,
        };
        reads.ask(
            context,
            subscriber.client,
            query,
            Reader::Subscriber(ticket, context.now.0),
        );
        subscriber.audit = Some(Audit {
            started: context.now.0,
            answered: BTreeMap::new(),
        });
        subscriber.audited = Some(context.now.0);
    }

    /// Sends a subscriber its cursor, and plans the next visit.
    fn visit(&mut self, context: &mut Context, ticket: Ticket) {
        let subscriber = self
            .subscribers
            .get_mut(ticket)
            .expect("only a subscriber is visited");
        subscriber.next_visit = context.now.0 + VISIT_EVERY;
        self.visits.insert((subscriber.next_visit, ticket));
        self.emit(context, ticket, Vec::new());
    }

    fn has_gap(&self, context: &Context, ticket: Ticket) -> bool {
        self.sources
            .iter()
            .filter(|source| source.has_lost(ticket))
            .count()
            >= context.network.quorum()
    }

    fn emit(&mut self, context: &mut Context, ticket: Ticket, bundles: Vec<Bundle>) {
        let gap = self.has_gap(context, ticket);
        if gap {
            self.sources
                .iter_mut()
                .for_each(|source| source.accept_loss(ticket));
        }

        let positions = self.sources.iter().map(|source| source.resume_at(ticket));
        let named = context
            .network
            .validators()
            .zip(positions)
            .filter(|(_, at)| *at != Position::default());
        let cursor = Cursor(named.collect()).to_string();
        let event = PaymentEvent {
            bundles,
            cursor,
            gap,
        };
        context
            .effects
            .push_back(Effect::Payments { ticket, event });
    }
}
