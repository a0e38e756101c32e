//! Where each sender waits: in the queue, or for a timer.
//!
//! A sender is in the queue exactly while its state is `Queued`, and has a timer exactly while it is `BackingOff`. Only
//! [`Schedule`] moves it into or out of those, which keeps that true.

use super::{
    Submitter,
    sender::{Sender, State},
};
use crate::{
    clients::Owner,
    context::Context,
    queue::{Places, Queue},
};
use lantern_protocol::Lane;
use lantern_safety::Instant;
use std::collections::BTreeSet;

/// Keeps the queue and the timers in step with each sender's state.
pub struct Schedule {
    pub queue: Queue,
    backing_off: BTreeSet<(Instant, Lane)>,
    eager: BTreeSet<Lane>,
}

impl Schedule {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self {
            queue: Queue::new(hasher),
            backing_off: BTreeSet::new(),
            eager: BTreeSet::new(),
        }
    }

    /// A sender whose backoff has ended, or else an eager one, if batches `may_repeat`.
    pub fn next_retry(&self, now: Instant, may_repeat: bool) -> Option<Lane> {
        let rested = self.backing_off.first().filter(|(until, _)| *until <= now);
        let eager = self.eager.first().filter(|_| may_repeat);
        rested.map(|(_, address)| address).or(eager).copied()
    }

    pub fn set_state(&mut self, sender: &mut Sender, state: State) {
        match std::mem::replace(&mut sender.state, state) {
            State::Queued => {
                self.queue
                    .remove(sender.owner, sender.turn, sender.rest.since, sender.address)
            }
            State::BackingOff { until } => drop(self.backing_off.remove(&(until, sender.address))),
            State::Eager => drop(self.eager.remove(&sender.address)),
            State::Waiting | State::Away { .. } => {}
        }
        match state {
            State::Queued => {
                self.queue
                    .push(sender.owner, sender.turn, sender.rest.since, sender.address)
            }
            State::BackingOff { until } => drop(self.backing_off.insert((until, sender.address))),
            State::Eager => drop(self.eager.insert(sender.address)),
            State::Waiting | State::Away { .. } => {}
        }
    }

    pub fn set_places(&mut self, context: &Context, sender: &mut Sender, places: Places) {
        if sender.places != places {
            self.queue.set_places(
                sender.owner,
                sender.places,
                places,
                context.clients.receipts(sender.owner.client),
            );
            sender.places = places;
        }
    }

    /// Ends its backoff. A run that is out for votes stays out.
    pub fn wake(&mut self, context: &mut Context, sender: &mut Sender) {
        match sender.sent {
            Some(_) => self.set_state(sender, State::Queued),
            None => self.requeue(context, sender),
        }
    }

    /// Stops waiting for whatever the sender has under way, and queues it here or at its home.
    pub fn requeue(&mut self, context: &mut Context, sender: &mut Sender) {
        // A run as deep as we thought possible has gone through, and the sender may have bought more depth.
        if sender
            .sent
            .take()
            .is_some_and(|run| run.length == sender.depth)
        {
            sender.depth += sender.depth / 8;
        }
        sender.take_back(context);
        self.set_places(context, sender, Places::default());

        let state = match sender.home(context) {
            Some(home) => {
                sender.unstall(context);
                sender.pass(context, home, 0)
            }
            None => {
                self.credit_rest(context, sender);
                State::Queued
            }
        };
        self.set_state(sender, state);
        sender.announce(context);
    }

    /// Gives the sender the turn that `by` would get, if that is better than its own. Otherwise a client with
    /// a long line could delay anyone's transfer, by being the first to submit it.
    pub fn take_better_turn(&mut self, context: &mut Context, sender: &mut Sender, by: Submitter) {
        // A client can have a long line and hold nothing, if it submits only copies.
        let burden = |owner: Owner| {
            (context.clients.held_by(owner.client) + self.queue.len_of(owner.client))
                / owner.weight()
        };
        // Only those that anyone can be are rationed, so a backend takes all its senders back.
        let outranks = by.owner.has_token() && !sender.owner.has_token();
        let is_lighter = by.owner != sender.owner
            && burden(by.owner) < burden(sender.owner) / 2
            && (outranks || context.clients.may_take_over(context.now, by.owner));
        let is_away = matches!(sender.state, State::Away { .. });
        let is_from_sibling = context.siblings.owner_of(by.ticket).is_some();
        if !is_lighter && by.since >= sender.turn && !(is_away && is_from_sibling) {
            return;
        }

        let (state, places) = (sender.state, sender.places);
        self.forget(context, sender);
        sender.turn = sender.turn.min(by.since);
        if is_lighter {
            sender.owner = by.owner;
        }
        self.set_state(sender, state);
        self.set_places(context, sender, places);

        if is_away && is_from_sibling {
            // That sibling takes us for the home, and may be the very one that we passed this sender to.
            sender.take_back(context);
            self.set_state(sender, State::Queued);
        } else {
            // Its home, if it has one, gives it the better turn on seeing any of its transfers again.
            sender.pass_on(context, 0);
        }
    }

    /// Takes the sender out of the queue and the timers, and frees its places.
    pub fn forget(&mut self, context: &Context, sender: &mut Sender) {
        self.set_state(sender, State::Waiting);
        self.set_places(context, sender, Places::default());
    }
}
