//! The gateway's rules: inputs in, effects out.
//!
//! A gateway is untrusted and keeps nothing that matters, so nothing here bears on safety. It can only
//! delay. Its own rule is to believe what proves itself, or what `f + 1` validators say, and never to
//! wait for more than a quorum.
//!
//! `submit` takes a transfer to its receipt. `lookups`, `quorum_calls`, `reads` and `feed` ask the other questions.
//! `tuning` has every timeout and cap, with its reason.
//!
//! The driver gives each [`Input`] to [`Gateway::handle`], calls [`Gateway::tick`] after a burst of inputs
//! and at [`Gateway::deadline`], and carries out the effects from [`Gateway::poll`] in order.

mod calls;
mod certificates;
mod clients;
mod context;
mod cursor;
mod deliveries;
mod evidence;
mod failure;
mod feed;
mod flow;
mod glances;
mod holdings;
mod ids;
mod interface;
mod lanes;
mod lineups;
mod long_turns;
mod lookups;
mod meter;
mod overload;
mod owed;
mod pace;
mod peers;
mod pool;
mod queue;
mod quiet_reads;
mod quorum_calls;
mod reads;
mod recent;
mod relay;
mod rests;
mod rosters;
mod round;
mod seen;
mod share;
mod shortfall;
mod sibling_message;
mod siblings;
mod submit;
mod tally;
mod tuning;
mod verdict;
mod vouching;

pub use clients::Checking;
pub use cursor::Cursor;
pub use failure::Failure;
pub use holdings::Holding;
pub use ids::{Client, SiblingId, Ticket};
pub use interface::{Call, Effect, Input, Response, Settings};
pub use lantern_core::Time;
pub use meter::{Meter, Quorum};
pub use rosters::RosterFollower;
pub use sibling_message::SiblingMessage;

use clients::Owner;
use context::Context;
use feed::Feed;
use glances::Glances;
use lantern_protocol::{
    Address, Bundle, LaneQuery, Lineup, Millis, Network, Rosters, SignedTransfer, Slot,
    ValidatorId, Verified,
    api::ValidatorView,
    wire::{Reply, ReplyFrame, Request},
};
use lantern_safety::Instant;
use lookups::Asker;
use pool::Submitter;
use quiet_reads::QuietReads;
use quorum_calls::QuorumCalls;
use reads::{Form, Reads, Wanted};
use std::sync::Arc;
use submit::Submit;

/// One gateway.
pub struct Gateway {
    context: Context,
    submit: Submit,
    quorum_calls: QuorumCalls,
    glances: Glances,
    reads: Reads,
    lane_reads: Reads<LaneQuery>,
    quiet_reads: QuietReads,
    feed: Feed,
    fetches: relay::Fetches,
}

impl Gateway {
    /// A gateway whose links are all up. Every choice that looks random follows from `seed`.
    pub fn new(network: Arc<Network>, settings: Settings, seed: u64) -> Self {
        let context = Context::new(network, settings, seed);
        Self {
            submit: Submit::new(&context),
            quorum_calls: QuorumCalls::default(),
            glances: Glances::default(),
            reads: Reads::new(&context),
            lane_reads: Reads::new(&context),
            quiet_reads: QuietReads::new(),
            feed: Feed::default(),
            fetches: relay::Fetches::default(),
            context,
        }
    }

    /// Takes one input. Most of what follows from it happens at the next [`Self::tick`].
    pub fn handle(&mut self, now: Time, input: Input) {
        let context = &mut self.context;
        context.advance(now);
        match input {
            Input::Submit {
                client,
                ticket,
                transfers,
            } => self.submit(now, client, ticket, now.steady, &transfers),
            Input::Withdraw { ticket, slots } => self.submit.withdraw(context, ticket, &slots),
            Input::Close(ticket) => self.submit.close(ticket),
            Input::Call {
                client,
                ticket,
                call,
            } => {
                if let Err(failure) = self.call(client, ticket, call) {
                    self.context.answer(ticket, Err(failure));
                }
            }
            Input::Subscribe {
                client,
                ticket,
                account,
                cursor,
            } => self.subscribe(now, client, ticket, vec![account], cursor),
            Input::Pause { ticket, is_paused } => self.feed.pause(ticket, is_paused),
            Input::Unsubscribe(ticket) => self.feed.unsubscribe(ticket),
            Input::Reply(from, answer) => self.hear(from, answer.into_inner()),
            Input::Link { validator, up } => self.submit.set_link(context, validator, up),
            Input::Sibling(from, message) => self.submit.hear_sibling(context, from, message),
            Input::SiblingLink { sibling, up } => {
                self.submit.set_sibling_link(context, sibling, up)
            }
        }
    }

    /// As [`Input::Submit`], for transfers that have waited for their signature check `since` that steady time.
    pub fn submit(
        &mut self,
        now: Time,
        client: Client,
        ticket: Ticket,
        since: Millis,
        transfers: &Verified<Vec<SignedTransfer>>,
    ) {
        let context = &mut self.context;
        context.advance(now);
        let by = Submitter {
            since: Instant(since),
            arrived: Instant(since),
            ..submitter(context, client, ticket)
        };
        self.submit.submit(context, by, transfers);
    }

    /// What to say of a transfer for `slot` that there is no room for: `overloaded`, unless validators may have seen it.
    pub fn crowded_out(&self, slot: Slot) -> Failure {
        self.submit.crowded_out(slot)
    }

    /// Tells it the steady time at which the transfer came whose signature is checked next. A long wait there is a backlog too.
    pub fn set_next_to_check(&mut self, came: Option<Millis>) {
        self.context.next_to_check = came.map(Instant);
    }

    /// In overload, the steady times at which those transfers came that have waited too long for their signature check.
    pub fn stale(&self) -> std::ops::Range<Millis> {
        let Context { now, overload, .. } = &self.context;
        let stale = overload.stale(*now, tuning::overload::STALE_AFTER / 2);
        stale.start.0..stale.end.0
    }

    /// Notes that the driver refuses these `slots` of `client` as [stale](Self::stale).
    pub fn turn_away(&mut self, client: Client, slots: &[Slot]) {
        let Context { now, overload, .. } = &mut self.context;
        (slots.iter()).for_each(|&slot| overload.turn_away(*now, client, slot, *now));
    }

    /// In overload or a long backlog, how long a transfer that gets `overloaded` should stay away.
    pub fn rest(&self) -> Option<Millis> {
        Some(self.context.overload.rest_of_a_wallet(self.context.now)?.0)
    }

    /// As [`Input::Subscribe`], for one feed of from 1 to 1,024 `accounts`.
    pub fn subscribe(
        &mut self,
        now: Time,
        client: Client,
        ticket: Ticket,
        accounts: Vec<Address>,
        cursor: Option<Cursor>,
    ) {
        let context = &mut self.context;
        context.advance(now);
        (self.feed).subscribe(context, client, ticket, accounts, cursor);
    }

    /// Tells it which `rosters` are open. From now on, the driver must pass on only what their committee's keys say.
    pub fn follow(&mut self, rosters: &Rosters) {
        let (network, context) = (self.context.network.clone(), &mut self.context);
        let before = context.lineups.current().committee();
        network.follow(rosters);
        if context.lineups.follow(rosters) {
            poll_claims(context);
        }
        if context.lineups.current().committee() == before {
            return;
        }

        // Validators close a committee the moment that they open the next. And each committee has `f` liars of its own, so nothing
        // that a retired key has said may add up with what is said from now on.
        let before = network.committee_numbered(before).expect("it was known");
        for seat in before.differences(rosters.committee()) {
            context.peers.forget(seat);
            self.feed.reseat(context, seat);
        }
        self.submit.begin_again(context);
        self.quorum_calls.abandon(context);
        self.reads.begin_again(context);
        self.lane_reads.begin_again(context);
        self.quiet_reads.abandon(context);
    }

    /// Tells it which `version` of the wire the link to `validator` has agreed on. Until then it takes that to be the newest.
    pub fn set_wire(&mut self, validator: ValidatorId, version: u8) {
        match version < Request::QUIET_SINCE {
            true => self.quiet_reads.too_old.insert(validator),
            false => self.quiet_reads.too_old.remove(&validator),
        };
    }

    /// The lineup that it names now.
    pub fn lineup(&self) -> &Lineup {
        self.context.lineups.current()
    }

    /// Gives it a way to tell accounts from fresh keys. In a crowd, one that has been idle then hardly waits.
    pub fn set_accounts(&mut self, is_account: impl Fn(&Address) -> bool + Send + Sync + 'static) {
        self.context.rests.is_account = Box::new(is_account);
    }

    /// Replaces [`Settings::weights`], for what is submitted from now on.
    pub fn set_weights(&mut self, weights: std::collections::BTreeMap<Client, u32>) {
        self.context.settings.weights = weights;
    }

    /// The steady time before which a transfer that is submitted now would only wait for its batch. It is never far
    /// off, since a batch that fills leaves early, and only checked transfers can fill it.
    pub fn next_batch(&self) -> Millis {
        let soon = self.context.now.0 + self.context.settings.calm_interval();
        soon.min(self.submit.flow().next_batch(&self.context).0)
    }

    /// Does all that has become possible or due.
    pub fn tick(&mut self, now: Time) {
        let context = &mut self.context;
        context.advance(now);
        context.quorums.clear();

        poll_status(context);
        let is_busy = context.siblings.is_busy(context.now) && context.peers.has_quorum();
        (context.overload).tick(context.now, is_busy, context.clients.held());
        self.submit.tick(context, &mut self.reads);
        self.quorum_calls.tick(context);
        self.glances.tick(context);
        self.feed.tick(context, &mut self.reads);
        self.reads.tick(context);
        self.lane_reads.tick(context);
        self.quiet_reads.tick(context);
        self.fetches.tick(context);
    }

    /// The steady time by which [`Self::tick`] must be called again.
    pub fn deadline(&self) -> Millis {
        let Context {
            now,
            ref peers,
            ref siblings,
            ..
        } = self.context;
        let busy = self.submit.is_busy()
            || self.quorum_calls.is_busy()
            || self.reads.is_busy()
            || self.lane_reads.is_busy()
            || self.quiet_reads.is_busy()
            || self.fetches.is_busy();
        let due = [
            busy.then_some(now + tuning::TICK),
            self.submit.next_batch(&self.context),
            siblings.deadline(),
            self.glances.deadline(),
            self.feed.deadline(),
        ];

        let first = due
            .into_iter()
            .flatten()
            .fold(peers.next_poll(), Instant::min);
        first.0.max(now.0 + 1)
    }

    /// The next effect to carry out.
    pub fn poll(&mut self) -> Option<Effect> {
        let effect = self.context.effects.pop_front()?;
        if let Effect::Confirmed {
            inclusions,
            certificate,
            ..
        } = &effect
        {
            self.feed.show(&mut self.context, inclusions, certificate);
        }

        // A sibling waits for what it passed as any client would, but hears of it on its own link.
        let sibling = match &effect {
            Effect::Confirmed { ticket, .. } | Effect::Unconfirmed { ticket, .. } => {
                self.context.siblings.owner_of(*ticket)
            }
            _ => None,
        };
        Some(match (sibling, effect) {
            (
                Some(to),
                Effect::Confirmed {
                    inclusions,
                    certificate,
                    ..
                },
            ) => Effect::Tell {
                to,
                message: SiblingMessage::Confirmed(Bundle {
                    inclusions,
                    certificate: Arc::unwrap_or_clone(certificate),
                }),
            },
            (Some(to), Effect::Unconfirmed { slots, failure, .. }) => Effect::Tell {
                to,
                message: SiblingMessage::unconfirmed(slots, failure),
            },
            (_, effect) => effect,
        })
    }

    /// Puts those who are sent one request in the order in which to send it: the farthest first. Its copies share the gateway's
    /// link and cores, so the last leaves some milliseconds after the first, and only near validators have those to spare.
    /// Those whose votes make no receipts go after all of them, however far they are or claim to be.
    pub fn order_for_sending(&self, to: &mut [ValidatorId]) {
        let (peers, now) = (&self.context.peers, self.context.now);
        to.sort_by_cached_key(|&id| std::cmp::Reverse((peers.helps(id, now), peers.delay(id))));
    }

    /// Leaves in `transfers` only those whose signatures are worth checking. One that is in the pool already, or
    /// that a sibling has checked, is as good as submitted. Returns the slots of those that `client` has no room for, which the driver refuses.
    pub fn admit(
        &mut self,
        now: Time,
        client: Client,
        ticket: Ticket,
        checking: Checking,
        transfers: &mut Vec<SignedTransfer>,
    ) -> Vec<Slot> {
        let context = &mut self.context;
        context.advance(now);
        self.submit.admit(
            context,
            submitter(context, client, ticket),
            checking,
            transfers,
        )
    }

    /// Whether transfers are waiting for the window, here or at most siblings.
    pub fn has_backlog(&self) -> bool {
        self.context.siblings.is_backlog(self.context.now)
    }

    /// Whether it has a backlog itself, or its batches are late. A sibling's backlog may be its own slowness.
    pub fn is_busy(&self) -> bool {
        self.context.siblings.is_busy(self.context.now) || self.submit.flow().is_late(&self.context)
    }

    /// Whether no quorum answers, or can vote. It keeps its queue all the same, since no other gateway may be better off.
    pub fn is_cut_off(&self) -> bool {
        self.context.peers.is_cut_off(self.context.now)
    }

    /// How many transfers are in the pool, and how many may be out for votes.
    pub fn load(&self) -> (usize, usize) {
        (self.context.clients.held(), self.submit.flow().window())
    }

    /// What it has done so far.
    pub fn meter(&self) -> &Meter {
        &self.context.meter
    }

    /// The quorums that gave receipts in the latest [`Self::tick`].
    pub fn quorums(&self) -> &[Quorum] {
        &self.context.quorums
    }

    /// How many transfers the network has settled, if enough validators have said.
    pub fn settled(&self) -> Option<u64> {
        self.context
            .peers
            .settled(&self.context.network, self.context.now)
    }

    /// Each validator, as this gateway sees it.
    pub fn validators(&self) -> Vec<ValidatorView> {
        self.context.peers.views(
            &self.context.network,
            self.context.lineups.current(),
            self.context.now,
        )
    }

    fn call(&mut self, client: Client, ticket: Ticket, call: Call) -> Result<(), Failure> {
        let context = &mut self.context;
        let cost = call.cost(context.network.size());
        context.clients.charge(context.now, client, cost)?;
        match call {
            Call::Deliver(receipt) => {
                self.quorum_calls
                    .deliver(context, client, ticket, receipt.into_inner())
            }
            Call::Receipt(slot) => {
                self.submit
                    .lookups
                    .call(context, client, Asker::Caller(ticket), slot)
            }
            Call::EarliestReceipt(slot) => {
                (self.quorum_calls).earliest_receipt(context, client, ticket, slot)
            }
            Call::AccountInfo(address) => {
                (self.quorum_calls).look(context, client, ticket, Request::AccountInfo(address))
            }
            Call::Glance(address) => self.glances.call(context, ticket, address)?,
            Call::Lanes(address) => {
                (self.quorum_calls).look(context, client, ticket, Request::Lanes(address))
            }
            Call::LaneRead(query) => {
                (self.lane_reads).call(context, client, (Wanted::One(query), Form::Full), ticket)
            }
            Call::CompactLaneRead(query) => {
                (self.lane_reads).call(context, client, (Wanted::One(query), Form::Compact), ticket)
            }
            Call::Quiet(query) => self.quiet_reads.call(context, ticket, query),
            Call::Read(query) => {
                self.reads
                    .call(context, client, (Wanted::One(query), Form::Full), ticket)
            }
            Call::CompactRead(query) => {
                self.reads
                    .call(context, client, (Wanted::One(query), Form::Compact), ticket)
            }
            Call::ReadMany(query) => {
                let wanted = Wanted::List(query.queries().into());
                self.reads
                    .call(context, client, (wanted, Form::Full), ticket)
            }
            Call::Credits(query) => {
                self.quorum_calls
                    .credits(context, client, ticket, query.into_inner())?
            }
            Call::Undecided(query) => self.quorum_calls.undecided(context, client, ticket, query),
        }
        Ok(())
    }

    fn hear(&mut self, from: ValidatorId, ReplyFrame { id, reply }: ReplyFrame) {
        let context = &mut self.context;
        if !context
            .peers
            .hear(context.now, context.wall, from, id, &reply)
        {
            return;
        }

        context.owed.hear(from, id);
        match reply {
            Reply::Relayed(relayed) => relay::carry(context, &mut self.fetches, from, relayed),
            Reply::Rosters(_) => {}
            Reply::Claims(shown) => context.lineups.hear(from, &shown),
            reply if self.quorum_calls.awaits(id) => {
                self.quorum_calls.hear(context, from, id, reply)
            }
            reply if self.glances.awaits(id) => self.glances.hear(context, from, id, reply),
            reply if self.quiet_reads.awaits(id) => self.quiet_reads.hear(context, from, id, reply),
            reply if self.feed.awaits(from, id) => self.feed.hear(context, from, id, reply),
            reply if self.reads.awaits(id) => {
                for audit in self.reads.hear(context, from, id, reply) {
                    self.feed.audit_answered(context, audit, from);
                }
            }
            reply if self.lane_reads.awaits(id) => {
                self.lane_reads.hear(context, from, id, reply);
            }
            reply => self.submit.hear(context, from, id, reply),
        }
    }
}

/// A client that submits a transfer now.
fn submitter(context: &Context, client: Client, ticket: Ticket) -> Submitter {
    let weight = context.settings.weights.get(&client).copied();
    Submitter {
        owner: Owner {
            client,
            weight: weight.unwrap_or(1),
            is_listed: weight.is_some(),
        },
        ticket,
        since: context.now,
        arrived: context.now,
    }
}

/// Asks every validator for its status, if that is due.
fn poll_status(context: &mut Context) {
    if context.now >= context.peers.next_poll() {
        let id = context.ask_all(Request::Status);
        context
            .peers
            .polled(context.now, id, context.siblings.is_backlog(context.now));
        poll_claims(context);
        // No batch or read of ours need wait for these, so nothing else would bring this about.
        let mut needy = context.peers.stranded(context.now);
        needy.extend(context.peers.rejoining(context.now));
        relay::offer(context, needy);
    }
}

/// Asks every validator for the claims that our lineup lacks.
fn poll_claims(context: &mut Context) {
    for (to, question) in context.lineups.questions(context.peers.up()) {
        context.ask(to, question);
    }
}
