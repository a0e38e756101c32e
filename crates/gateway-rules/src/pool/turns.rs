//! What an account's [rest](crate::rests) earns it in the pool: an earlier turn, and room when there is none.
//!
//! Rests are read and charged only while the queue is long, so that other payments do not pay for them.

use super::{
    Pool,
    schedule::Schedule,
    sender::{Rest, Sender, State},
};
use crate::{
    clients::{Checking, Owner},
    context::Context,
};
use lantern_protocol::SignedTransfer;
use lantern_safety::Duration;

impl Pool {
    /// How many of `transfers` the owner may add.
    ///
    /// Many clients together can fill the pool. So an eighth more is kept for clients that hold nothing, each for one
    /// transfer of an account that has rested for as long as the pool holds one.
    pub fn room(
        &self,
        context: &Context,
        owner: Owner,
        checking: Checking,
        transfers: &[SignedTransfer],
    ) -> usize {
        let Context { now, clients, .. } = context;
        let capacity = context.settings.max_queue;
        let room = clients.room(*now, owner, capacity, checking);
        if room > 0 || clients.held_by(owner.client) + checking.own > 0 {
            return room;
        }

        let long_ago = *now - Duration(context.settings.max_hold_ms);
        let has_rested = transfers.first().is_some_and(|signed| {
            let since = context.rests.since(signed.transfer.slot());
            since.is_some_and(|since| since <= long_ago)
                && !self.senders.contains_key(&signed.transfer.lane())
        });
        let spare = clients.room(*now, owner, capacity + capacity / 8, checking);
        spare.min(has_rested.into())
    }
}

impl Schedule {
    /// Moves the sender ahead by its account's rest, if it has a new transfer and nothing is known to hold that up.
    pub fn credit_rest(&mut self, context: &Context, sender: &mut Sender) {
        if !self.queue.is_long() || sender.sent.is_some() || sender.stall.is_some() {
            return;
        }
        let last = sender.transfers.back().expect("it is never empty");
        let Some(since) = context.rests.since(last.signed.transfer.slot()) else {
            return;
        };

        // When a flood begins, all accounts have rested alike. Short runs then go first, so that each holds others up by one place.
        let since = (since + Duration(sender.transfers.len() as u64)).min(sender.rest.began);
        if since != sender.rest.since {
            let state = sender.state;
            self.set_state(sender, State::Waiting);
            sender.rest.since = since;
            self.set_state(sender, state);
        }
    }

    /// The sender has had its turn, and its run of this `length` has taken places in the `window`.
    pub fn end_turn(
        &mut self,
        context: &mut Context,
        sender: &mut Sender,
        length: usize,
        window: usize,
    ) {
        let rest = std::mem::replace(&mut sender.rest, Rest::beginning(context.now));
        let was_early = rest.since < rest.began;
        if was_early || self.queue.is_long() {
            let last = sender.transfers[length - 1].signed.transfer.slot();
            context.rests.charge(context.now, last, was_early);
        }
        self.queue.end_turn(sender.owner, length, window);
    }
}
