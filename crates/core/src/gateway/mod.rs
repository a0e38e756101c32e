//! The gateway's rules: inputs in, effects out.
//!
//! A gateway is untrusted and keeps nothing that matters, so nothing here bears on safety. It can only
//! delay. Its own rule is to believe what proves itself, or what `f + 1` validators say, and never to
//! wait for more than a quorum.
//!
//! A transfer waits in the `pool`, leaves in a batch at the `pace` that the load sets, and is counted in
//! a `flight`'s `tally`; `paying` joins those. `lookups`, `surveys`, `reads` and `feed` ask the other
//! questions.
//!
//! The driver gives each [`Input`] to [`Gateway::handle`], calls [`Gateway::tick`] after a burst of inputs
//! and at [`Gateway::deadline`], and carries out the effects from [`Gateway::poll`] in order.

mod appeal;
mod calls;
mod clients;
mod context;
mod cursor;
mod evidence;
mod feed;
mod flight;
mod hindrance;
mod interface;
mod lookups;
mod meter;
mod pace;
mod paying;
mod peers;
mod pool;
mod reads;
mod relay;
mod seniority;
mod surveys;
mod tally;
mod verdict;

pub use cursor::Cursor;
pub use interface::{Call, Client, Effect, Failure, Input, Response, Settings, Ticket};
pub use meter::Meter;

use crate::Time;
use context::Context;
use feed::Feed;
use lantern_protocol::{
    Millis, Network, SignedTransfer, Slot, ValidatorId,
    api::ValidatorView,
    wire::{Answer, Reply},
};
use paying::Paying;
use reads::Reads;
use std::sync::Arc;
use surveys::Surveys;

/// How often timers are checked while anything is under way.
const TICK: Millis = 5;

/// One gateway.
pub struct Gateway {
    context: Context,
    paying: Paying,
    surveys: Surveys,
    reads: Reads,
    feed: Feed,
}

impl Gateway {
    /// A gateway whose links are all up. Every choice that looks random follows from `seed`.
    pub fn new(network: Arc<Network>, settings: Settings, seed: u64) -> Self {
        let context = Context::new(network, settings, seed);
        Self {
            paying: Paying::new(&context),
            surveys: Surveys::default(),
            reads: Reads::new(&context),
            feed: Feed::default(),
            context,
        }
    }

    /// Takes one input. Most of what follows from it happens at the next [`Self::tick`].
    pub fn handle(&mut self, now: Time, input: Input) {
        let context = &mut self.context;
        context.advance(now);
        match input {
            Input::Submit { client, ticket, transfers } => {
                self.paying.submit(context, client, ticket, &transfers);
            }
            Input::Call { client, ticket, call } => {
                if let Err(failure) = self.call(client, ticket, call) {
                    self.context.answer(ticket, Err(failure));
                }
            }
            Input::Subscribe { client, ticket, account, cursor } => {
                self.feed.subscribe(context, client, ticket, account, cursor);
            }
            Input::Unsubscribe(ticket) => self.feed.unsubscribe(ticket),
            Input::Answer(from, answer) => self.hear(from, answer.into_inner()),
            Input::Link { validator, up } => {
                if context.peers.set_link(context.now, validator, up) {
                    self.paying.recount();
                }
            }
        }
    }

    /// Does all that has become possible or due.
    pub fn tick(&mut self, now: Time) {
        let context = &mut self.context;
        context.advance(now);
        context.poll_status();
        self.paying.tick(context);
        self.surveys.tick(context);
        self.feed.tick(context, &mut self.reads);
        self.reads.tick(context);
    }

    /// The steady time by which [`Self::tick`] must be called again.
    pub fn deadline(&self) -> Millis {
        let Context { now, peers, .. } = &self.context;
        let busy = self.paying.is_busy() || self.surveys.is_busy() || self.reads.is_busy();
        let due = [busy.then_some(now + TICK), self.paying.next_batch(&self.context), self.feed.deadline()];
        due.into_iter().flatten().fold(peers.next_poll(), Millis::min).max(now + 1)
    }

    /// The next effect to carry out.
    pub fn poll(&mut self) -> Option<Effect> {
        self.context.effects.pop_front()
    }

    /// Leaves in `transfers` those that `client` has room for, and returns the slots of the rest, so that the driver
    /// can refuse them before it checks a signature. `checking` counts those that it is checking: everyone's, and
    /// the client's.
    pub fn admit(
        &mut self,
        client: Client,
        checking: (usize, usize),
        transfers: &mut Vec<SignedTransfer>,
    ) -> Vec<Slot> {
        self.paying.admit(&self.context, client, checking, transfers)
    }

    /// Whether to take a *copy*: a transfer that another gateway is still trying. If batches are slow here
    /// too, the delay is the validators', and a copy would only add to it.
    pub fn takes_copies(&self) -> bool {
        self.paying.is_calm()
    }

    /// How many transfers are in the pool, and how many the window admits.
    pub fn load(&self) -> (usize, usize) {
        (self.context.clients.held(), self.paying.window())
    }

    /// What it has done so far.
    pub fn meter(&self) -> &Meter {
        &self.context.meter
    }

    /// How many transfers the network has settled, if enough validators have said.
    pub fn settled(&self) -> Option<u64> {
        self.context.peers.settled(&self.context.network, self.context.now)
    }

    /// Each validator, as this gateway sees it.
    pub fn validators(&self) -> Vec<ValidatorView> {
        self.context.peers.views(&self.context.network, self.context.now)
    }

    fn call(&mut self, client: Client, ticket: Ticket, call: Call) -> Result<(), Failure> {
        let context = &mut self.context;
        context.clients.charge(context.now, client, call.cost())?;
        match call {
            Call::Deliver(receipt) => self.surveys.deliver(context, client, ticket, receipt.into_inner()),
            Call::Receipt(slot) => self.paying.lookups.call(context, client, ticket, slot),
            Call::Look(address) => self.surveys.look(context, client, ticket, address),
            Call::Read(query) => self.reads.call(context, client, query, ticket),
            Call::Undecided(query) => self.surveys.undecided(context, client, ticket, query),
        }
        Ok(())
    }

    fn hear(&mut self, from: ValidatorId, Answer { id, reply }: Answer) {
        let context = &mut self.context;
        if !context.peers.hear(context.now, context.wall, from, id, &reply) {
            return;
        }
        match reply {
            Reply::Letter(letter) => relay::carry(context, from, letter),
            reply if self.surveys.awaits(id) => self.surveys.hear(context, from, id, reply),
            reply if self.feed.awaits(from, id) => self.feed.hear(context, from, id, reply),
            reply if self.reads.awaits(id) => {
                for subscriber in self.reads.hear(context, from, id, reply) {
                    self.feed.met(context, subscriber, from);
                }
            }
            reply => self.paying.hear(context, from, id, reply),
        }
    }
}
