//! The payment feed: polling validators on behalf of every subscriber.
//!
//! Each poll makes a validator scan a stretch of its log, so subscribers share them. All move to the same
//! few *home* validators. At each source, those that are live share one poll, and those that are catching
//! up take turns at a second, which anyone further on may ride.

use super::{
    Client, Cursor, Ticket,
    context::{AskId, Context},
    cursor::MAX_SOURCES,
    reads::{Reader, Reads},
    subscriber::{Source, Subscriber},
};
use lantern_protocol::{
    Address, Bundle, Millis, Nonce, Position, Query, ValidatorId,
    api::Code,
    wire::{MAX_WATCHED, Payments, Reply, Request},
};
use std::collections::{BTreeMap, BTreeSet};

const MAX_PER_CLIENT: usize = 256;
const STEP: Millis = 20;
const POLL_EVERY: Millis = 100;
const LOST_AFTER: Millis = 3_000;

/// A validator, and whether the poll is for live subscribers.
type Lane = (ValidatorId, bool);

struct Poll {
    lane: Lane,
    asked: Millis,
    riders: Vec<Ticket>,
}

#[derive(Default)]
pub struct Feed {
    subscribers: BTreeMap<Ticket, Subscriber>,
    /// In rising order.
    home: Vec<ValidatorId>,
    polls: BTreeMap<AskId, Poll>,
    /// Lanes that may not be polled before some time.
    resting: BTreeMap<Lane, Millis>,
    next_step: Millis,
}

impl Feed {
    pub fn deadline(&self) -> Option<Millis> {
        (!self.subscribers.is_empty()).then_some(self.next_step)
    }

    pub fn awaits(&self, id: AskId) -> bool {
        self.polls.contains_key(&id)
    }

    pub fn subscribe(
        &mut self,
        context: &mut Context,
        client: Client,
        ticket: Ticket,
        account: Address,
        cursor: Option<Cursor>,
    ) {
        let own = self.subscribers.values().filter(|subscriber| subscriber.client == client).count();
        let mut named = cursor.iter().flat_map(|cursor| &cursor.0);
        let admitted = if named.any(|(validator, _)| context.network.key(*validator).is_none()) {
            Err(Code::Invalid.into())
        } else if self.subscribers.len() >= MAX_WATCHED || own >= MAX_PER_CLIENT {
            Err(Code::Overloaded.into())
        } else {
            context.clients.charge(context.now, client, 20)
        };
        match admitted {
            Ok(()) => {
                drop(self.subscribers.insert(ticket, Subscriber::new(context.now, client, account, cursor)))
            }
            Err(failure) => context.answer(ticket, Err(failure)),
        }
    }

    pub fn unsubscribe(&mut self, ticket: Ticket) {
        self.subscribers.remove(&ticket);
    }

    /// `validator` has answered the read of a subscriber's handover.
    pub fn met(&mut self, context: &Context, (ticket, started): (Ticket, Millis), validator: ValidatorId) {
        if let Some(subscriber) = self.subscribers.get_mut(&ticket) {
            subscriber.met(context.now, started, validator);
        }
    }

    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: AskId, reply: Reply) {
        if self.polls.get(&id).is_none_or(|poll| poll.lane.0 != from) {
            return;
        }
        let Some(Poll { lane, asked, riders }) = self.polls.remove(&id) else { return };
        let Reply::Payments(page) = reply else {
            self.resting.insert(lane, context.now + POLL_EVERY);
            return;
        };
        self.resting.insert(lane, if page.until < page.end { 0 } else { asked + POLL_EVERY });
        let by_recipient = split(&page);
        for ticket in riders {
            if let Some(subscriber) = self.subscribers.get_mut(&ticket) {
                let bundles = by_recipient.get(&subscriber.account).map_or(&[][..], Vec::as_slice);
                subscriber.read(context, ticket, (from, asked), &page, bundles);
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context, reads: &mut Reads) {
        let now = context.now;
        if self.subscribers.is_empty() || now < self.next_step {
            return;
        }
        self.next_step = now + STEP;
        self.choose_home(context);
        self.polls.retain(|_, poll| now < poll.asked + LOST_AFTER);
        self.resting.retain(|_, until| now < *until);
        let mut lanes: BTreeMap<Lane, Vec<Ticket>> = BTreeMap::new();
        for (&ticket, subscriber) in &mut self.subscribers {
            if subscriber.advance(context, ticket, &self.home) {
                let nonce = Nonce(*context.draw().0.first_chunk().expect("a digest is longer than a nonce"));
                // With no room for the read, the handover times out and starts again.
                let _ =
                    reads.ask(Query { nonce, account: subscriber.account }, Reader::Subscriber(ticket, now));
            }
            for (&validator, source) in &subscriber.sources {
                let lane = (validator, source.live);
                if context.peers.is_up(validator) && !self.resting.contains_key(&lane) {
                    lanes.entry(lane).or_default().push(ticket);
                }
            }
        }
        for (lane, tickets) in lanes {
            self.poll(context, lane, tickets);
        }
    }

    /// Keeps the home validators that still answer. One is the nearest, for speed. The rest are drawn at
    /// random, since liars can choose to be near.
    fn choose_home(&mut self, context: &mut Context) {
        let mut prompt = context.peers.prompt(context.now);
        if prompt.len() <= context.network.faults() {
            // All of these could be liars.
            return;
        }
        self.home.retain(|validator| prompt.contains(validator));
        if self.home.is_empty() {
            self.home.push(prompt[0]);
        }
        prompt.retain(|validator| !self.home.contains(validator));
        let wanted = context.settings.feed_sources.clamp(1, MAX_SOURCES.min(context.network.faults() + 1));
        while self.home.len() < wanted
            && let Some(validator) = context.pick(&mut prompt)
        {
            self.home.push(validator);
        }
        self.home.sort_unstable();
    }

    fn poll(&mut self, context: &mut Context, lane: Lane, mut riders: Vec<Ticket>) {
        let source = |ticket: &Ticket| -> &Source { &self.subscribers[ticket].sources[&lane.0] };
        let sources = riders.iter().map(source);
        let leader =
            if lane.1 { sources.min_by_key(|it| it.position) } else { sources.min_by_key(|it| it.served) };
        let Some(from): Option<Position> = leader.map(|source| source.position) else { return };
        riders.retain(|ticket| {
            let position = source(ticket).position;
            position.incarnation == from.incarnation && position >= from
        });
        let accounts: BTreeSet<_> = riders.iter().map(|ticket| self.subscribers[ticket].account).collect();
        let id =
            context.ask(vec![lane.0], Request::Payments { accounts: accounts.into_iter().collect(), from });
        self.polls.insert(id, Poll { lane, asked: context.now, riders });
        self.resting.insert(lane, context.now + LOST_AFTER);
    }
}

/// A page's receipts, by recipient.
fn split(page: &Payments) -> BTreeMap<Address, Vec<Bundle>> {
    let mut by_recipient: BTreeMap<Address, Vec<Bundle>> = BTreeMap::new();
    for bundle in &page.bundles {
        let mut inclusions = bundle.inclusions.clone();
        inclusions.sort_by_key(|inclusion| inclusion.transfer.recipient);
        for same in inclusions.chunk_by(|a, b| a.transfer.recipient == b.transfer.recipient) {
            let part = Bundle { inclusions: same.to_vec(), certificate: bundle.certificate.clone() };
            by_recipient.entry(same[0].transfer.recipient).or_default().push(part);
        }
    }
    by_recipient
}
