//! The payment feed: following validators' feeds on behalf of every subscriber.
//!
//! A payment is in the feed of every honest validator, unless that validator got it inside a
//! checkpoint or has pruned it, and then the validator says so. We cannot know who is honest, so we
//! follow them all: each is a *source*. That is cheap because they are asked only for *notices*,
//! which name the payments to watched accounts in 24 bytes each. A near source, the [*supplier*](roles), is
//! asked at every step, and for the receipts of what it names. The others' notices only check on
//! it: a few *fast* ones ten times a second, and the rest every two seconds. One that names a payment which the
//! supplier does not deliver waits for a [turn](turns) to fetch it. What this gateway confirms itself is
//! [shown](Feed::show) at once.
//!
//! Subscribers share one position in each feed, so an idle one costs nothing but its account in the
//! polls. A stretch behind that position which one subscriber has yet to be shown is a
//! [hole](holes). If the validator no longer keeps that stretch, it is a *loss*. Two rules end
//! those:
//!
//! - A subscriber is told of a **gap** once one payment could lie in its losses at a quorum of sources. A payment is
//!   missed only if every honest validator has lost it. The honest validators make a quorum by
//!   themselves, and the `f` Byzantine ones do not, so those can neither hide a gap nor invent one.
//!   It does not say that any payment was there. Only the subscriber knows what it holds, and so can prove that.
//! - An **audit** shows that it has missed nothing, and then its holes and losses are dropped. That
//!   is a quorum read of its accounts, for which `f + 1` validators [vouch](vouches). No clock is trusted.
//!
//! A gap ends the losses, so those who pruned can vouch again. But another may still keep what they lost. So after a gap each
//! feed is *needed* until it has been read, and the cursor says so: no audit drops its holes.
//!
//! A cursor carries losses to the next gateway, but no vouches. So an audit follows each new loss closely and is
//! hurried, or losses of different stretches would add up to a gap there although nothing was missed.

mod audits;
mod holes;
mod roles;
mod room;
mod source;
mod subscriber;
mod turns;
mod vouches;

use super::{
    Client, Cursor, Effect, Failure, Ticket,
    context::Context,
    ids::RequestId,
    reads::Reads,
    tuning::{cost, feed as tuning, quorum_calls::CALLER_TIMEOUT},
};
use lantern_protocol::{
    Address, Bundle, Certificate, Inclusion, Position, ValidatorId,
    api::{Code, PaymentEvent},
    wire::{Notices, Payments, Reply},
};
use lantern_safety::Instant;
use roles::{Role, Roles};
use room::Room;
use source::FeedSource;
use std::collections::{BTreeMap, BTreeSet};
use subscriber::Subscribers;
use turns::Turns;

#[derive(Default)]
pub struct Feed {
    subscribers: Subscribers,
    /// Those who want payments from now on, until enough validators have said where their feeds end now. Each has
    /// the time at which it is refused.
    waiting: BTreeMap<Ticket, (Client, Vec<Address>, Instant)>,
    room: Room,
    /// One for each validator, in order, while anyone subscribes.
    sources: Vec<FeedSource>,
    roles: Roles,
    /// The bytes that [`Self::show`] has copied, less what each step since has allowed.
    shown: usize,
    /// New payments have turns of their own, since anyone can bring a backlog.
    news_turns: Turns,
    backlog_turns: Turns,
    /// When each subscriber is next sent its cursor.
    heartbeats: BTreeSet<(Instant, Ticket)>,
    /// The source whose backlog's notices were read last.
    last_backlog: usize,
    next_step: Instant,
}

impl Feed {
    pub fn deadline(&self) -> Option<Instant> {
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
        mut accounts: Vec<Address>,
        cursor: Option<Cursor>,
    ) {
        accounts.sort_unstable();
        accounts.dedup();
        let mut named = cursor.iter().flat_map(|cursor| &cursor.places);
        let admitted =
            if named.any(|(validator, _)| context.network.committee().key(*validator).is_none()) {
                Err(Code::Invalid.into())
            } else {
                let cost = cost::WHOLE_COMMITTEE + accounts.len() as u64 / cost::LISTED;
                (context.clients.charge(context.now, client, cost))
                    .and_then(|()| self.make_room(context, client, accounts.len()))
            };
        if let Err(failure) = admitted {
            return context.answer(ticket, Err(failure));
        }

        self.room.take(client, accounts.len());
        if self.sources.is_empty() {
            self.sources = context.network.validators().map(FeedSource::new).collect();
        }
        self.learn_positions(context);
        if cursor.is_none() && !self.has_enough_positions(context) {
            let until = context.now + CALLER_TIMEOUT;
            self.waiting.insert(ticket, (client, accounts, until));
        } else {
            self.start(context, client, ticket, accounts, cursor);
        }
    }

    /// Ends the longest lists of much heavier strangers, until so many more `accounts` of `client` fit.
    fn make_room(
        &mut self,
        context: &mut Context,
        client: Client,
        accounts: usize,
    ) -> Result<(), Failure> {
        loop {
            let has_token = |client: &Client| context.settings.weights.contains_key(client);
            if self.room.fits(client, has_token(&client), accounts) {
                return Ok(());
            }
            let heaviest = self.room.heaviest(client, accounts, has_token);
            let longest = heaviest.and_then(|it| self.subscribers.longest_list(it));
            // A list that does not fit will not in a moment either, so its subscriber is not told to wait.
            let ticket = longest.ok_or(match accounts {
                1 => Code::Overloaded,
                _ => Code::TooLarge,
            })?;
            self.unsubscribe(ticket);
            context.answer(ticket, Err(Code::Overloaded.into()));
        }
    }

    pub fn pause(&mut self, ticket: Ticket, is_paused: bool) {
        if let Some(subscriber) = self.subscribers.get_mut(ticket) {
            subscriber.is_paused = is_paused;
        }
    }

    pub fn unsubscribe(&mut self, ticket: Ticket) {
        if let Some((client, accounts, _)) = self.waiting.remove(&ticket) {
            self.room.give_back(client, accounts.len());
        }
        if let Some(subscriber) = self.subscribers.remove(ticket) {
            self.room
                .give_back(subscriber.client, subscriber.accounts.len());
            self.heartbeats.remove(&(subscriber.next_heartbeat, ticket));
            self.sources
                .iter_mut()
                .for_each(|source| source.forget(ticket));
        }
        if self.subscribers.len() + self.waiting.len() == 0 {
            self.sources.clear();
        }
    }

    /// `seat` has a new key. Its feed is read from the start, and no earlier vouch counts.
    pub fn reseat(&mut self, context: &Context, seat: ValidatorId) {
        let Some(source) = self.sources.get_mut(usize::from(seat)) else {
            return;
        };
        *source = FeedSource::new(seat);
        for ticket in self.subscribers.tickets() {
            source.join(context.now, ticket, Some(Default::default()));
        }
        self.subscribers.forget_audits();
    }

    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: RequestId, reply: Reply) {
        // So a cursor's place in a key's feed is that key's own word.
        if let Reply::Notices(Notices { until, end, .. })
        | Reply::Payments(Payments { until, end, .. }) = reply
            && ![until, end].iter().all(|&it| context.is_own_feed(from, it))
        {
            return;
        }
        let role = self.roles.of(from);
        let source = &mut self.sources[usize::from(from)];
        let is_due = source.is_fetching_due(id);
        let news = source.hear(context.now, role, &mut self.subscribers, id, reply);
        for turns in [&mut self.news_turns, &mut self.backlog_turns] {
            turns.end(context.now, (from, id));
        }
        if is_due && !news.is_empty() {
            self.roles.brought_news(context.now, from);
        }
        if self.roles.of(from) == Role::Supplier {
            source.fetch_due(context, &self.subscribers);
        }

        for (ticket, bundles) in news {
            self.emit(context, ticket, bundles);
        }
    }

    /// Gives subscribers the receipts that a payer is being given. No cursor moves, so whatever this leaves out comes from
    /// the validators.
    pub fn show(&mut self, context: &mut Context, paid: &[Inclusion], certificate: &Certificate) {
        let is_on = context.settings.shows_own && self.subscribers.len() > 0;
        if !is_on || self.shown >= tuning::COPIED_PER_PAGE {
            return;
        }
        let shared = self.subscribers.share_own(paid, certificate);
        self.shown += shared.bytes;
        for (ticket, bundles) in shared.served {
            if !bundles.is_empty() {
                self.emit(context, ticket, bundles);
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context, reads: &mut Reads) {
        if self.sources.is_empty() || context.now < self.next_step {
            return;
        }
        self.next_step = context.now + tuning::STEP;
        let allowed = tuning::FAST_BYTES_PER_MILLI * tuning::STEP.0 as usize;
        self.shown = self.shown.saturating_sub(allowed);

        self.learn_positions(context);
        if !self.waiting.is_empty() && self.has_enough_positions(context) {
            for (ticket, (client, accounts, _)) in std::mem::take(&mut self.waiting) {
                self.start(context, client, ticket, accounts, None);
            }
        }

        self.roles.choose(context);
        self.poll(context);

        let mut with_new_losses = BTreeSet::new();
        for source in &mut self.sources {
            let (tickets, is_prompt) = source.take_new_losses(context.now);
            for ticket in tickets {
                if let Some(subscriber) = self.subscribers.get_mut(ticket) {
                    subscriber.has_new_loss = true;
                    subscriber.needs_audit |= is_prompt;
                    with_new_losses.insert(ticket);
                }
            }
        }
        for ticket in with_new_losses {
            if self.has_gap(context, ticket) {
                self.emit(context, ticket, Vec::new());
            } else {
                self.hasten_heartbeat(ticket, context.now + tuning::STEP);
            }
        }

        for _ in 0..tuning::HEARTBEATS_PER_STEP {
            let Some(&(_, ticket)) = self
                .heartbeats
                .first()
                .filter(|(due, _)| *due <= context.now)
            else {
                break;
            };
            self.heartbeats.pop_first();
            self.judge(context, ticket);
            self.audit(context, reads, ticket);
            self.heartbeat(context, ticket);
        }
        self.refuse_overdue(context);
    }

    /// Refuses those who have waited too long to begin.
    fn refuse_overdue(&mut self, context: &mut Context) {
        let overdue = (self.waiting.iter()).filter(|(_, (.., until))| context.now >= *until);
        for ticket in Vec::from_iter(overdue.map(|(&ticket, _)| ticket)) {
            self.unsubscribe(ticket);
            context.answer(ticket, Err(Code::Unavailable.into()));
        }
    }

    fn learn_positions(&mut self, context: &Context) {
        for (validator, source) in context.network.validators().zip(&mut self.sources) {
            let end = context.peers.position(validator);
            if let Some(end) = end.filter(|&end| context.is_own_feed(validator, end)) {
                source.start_at(context.now, end);
            }
        }
    }

    /// Whether a quorum has said where their feeds end. With fewer, a subscriber that starts now
    /// would have losses at over `f` sources from the outset.
    fn has_enough_positions(&self, context: &Context) -> bool {
        self.sources
            .iter()
            .filter(|source| source.has_position())
            .count()
            >= context.network.quorum()
    }

    fn start(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        accounts: Vec<Address>,
        mut cursor: Option<Cursor>,
    ) {
        for cursor in cursor.iter_mut() {
            let places = cursor.places.iter_mut();
            for (_, place) in places.filter(|(seat, it)| !context.is_own_feed(*seat, it.at)) {
                place.at = Position::default();
            }
        }
        for (validator, source) in context.network.validators().zip(&mut self.sources) {
            source.join(
                context.now,
                ticket,
                cursor.as_ref().map(|cursor| cursor.place(validator)),
            );
        }
        self.subscribers.insert(context, client, ticket, accounts);
        self.heartbeat(context, ticket);
    }

    fn poll(&mut self, context: &mut Context) {
        let (now, subscribers) = (context.now, &self.subscribers);
        let (mut with_news, mut with_old_news) = (Vec::new(), Vec::new());
        for (validator, source) in context.network.validators().zip(&mut self.sources) {
            let role = self.roles.of(validator);
            source.watch(context, role, subscribers);
            if role == Role::Supplier {
                source.fetch_due(context, subscribers);
                source.read_backlog(context, role, true, subscribers);
            } else {
                source.defer_due(now);
                with_news.extend(source.has_news(now).then_some(validator));
                with_old_news.extend(source.has_old_news(now).then_some(validator));
            }
        }

        while self.news_turns.is_free(now)
            && let Some(next) = self
                .news_turns
                .next(context, &mut with_news, self.roles.fast())
        {
            let (source, role) = (&mut self.sources[usize::from(next)], self.roles.of(next));
            if let Some(id) = source.fetch_news(context, role, subscribers) {
                self.news_turns.begin(now, next, id);
            }
        }
        while self.backlog_turns.is_free(now)
            && let Some(next) =
                self.backlog_turns
                    .next(context, &mut with_old_news, self.roles.fast())
        {
            let (source, role) = (&mut self.sources[usize::from(next)], self.roles.of(next));
            if let Some(id) = source.read_backlog(context, role, true, subscribers) {
                self.backlog_turns.begin(now, next, id);
            }
        }

        // An old stretch of a feed is read from the validator's disk, and anyone can ask for one with an old
        // cursor. So the sources take turns at its notices too, and together they are asked once a step.
        let count = self.sources.len();
        for next in (self.last_backlog + 1..).take(count).map(|it| it % count) {
            let role = self.roles.of(next as ValidatorId);
            let asked = self.sources[next].read_backlog(context, role, false, subscribers);
            if asked.is_some() {
                self.last_backlog = next;
                break;
            }
        }
    }

    /// Sends a subscriber its cursor, and plans the next heartbeat.
    fn heartbeat(&mut self, context: &mut Context, ticket: Ticket) {
        let subscriber = self
            .subscribers
            .get_mut(ticket)
            .expect("only a subscriber has a heartbeat");
        let is_judged_soon =
            (subscriber.audited).is_some_and(|at| context.now < at + tuning::quick_audit());
        let interval = if is_judged_soon {
            tuning::AUDITED_HEARTBEAT_INTERVAL
        } else {
            tuning::HEARTBEAT_INTERVAL
        };
        subscriber.next_heartbeat = context.now + interval;
        self.heartbeats.insert((subscriber.next_heartbeat, ticket));
        self.emit(context, ticket, Vec::new());
    }

    /// Brings a subscriber's next heartbeat forward to `time`, and with it any audit that is due.
    fn hasten_heartbeat(&mut self, ticket: Ticket, time: Instant) {
        if let Some(subscriber) = self.subscribers.get_mut(ticket) {
            self.heartbeats.remove(&(subscriber.next_heartbeat, ticket));
            subscriber.next_heartbeat = subscriber.next_heartbeat.min(time);
            self.heartbeats.insert((subscriber.next_heartbeat, ticket));
        }
    }

    fn emit(&mut self, context: &mut Context, ticket: Ticket, bundles: Vec<Bundle>) {
        let gap = self.has_gap(context, ticket);
        if gap {
            for source in &mut self.sources {
                source.accept_loss(ticket);
                source.need(context.now, ticket);
            }
        }
        (self.sources.iter_mut()).for_each(|source| source.review_need(ticket));

        let positions = self.sources.iter().map(|source| source.resume_at(ticket));
        let named = context
            .network
            .validators()
            .zip(positions)
            .filter(|(_, place)| place.at != Position::default() || place.is_needed);
        let cursor = Cursor {
            places: named.collect(),
            states_needs: true,
        };
        let event = PaymentEvent {
            bundles,
            cursor: cursor.to_string(),
            gap,
        };
        context
            .effects
            .push_back(Effect::Payments { ticket, event });
    }
}
