//! Senders that wait at a [sibling](crate::siblings): passing them on, and taking them back.

use super::{
    Pool,
    sender::{Sender, State},
};
use crate::{
    Failure,
    context::Context,
    ids::SiblingId,
    tuning::{CHORES_AT_ONCE, pool as tuning, quorum_calls::CALLER_TIMEOUT},
};
use lantern_core::SWEEP_INTERVAL;
use lantern_protocol::{Lane, Slot, api::Code};
use lantern_safety::Instant;
use std::cmp::Reverse;

impl Pool {
    /// The sibling that has the sender's transfers, if one has.
    fn home(&self, sender: &Lane) -> Option<SiblingId> {
        match self.senders.get(sender)?.state {
            State::Away { home, .. } => Some(home),
            _ => None,
        }
    }

    /// Homes have changed, so some senders may be in the wrong place.
    pub fn reroute(&mut self) {
        self.is_rerouting_due = true;
    }

    /// A sibling may have forgotten transfers that validators hold.
    pub fn doubt_siblings(&mut self, now: Instant) {
        self.doubts.doubt_siblings(now);
    }

    /// Whatever was passed to `sibling` may have been lost, or its outcome may, so all of that is passed again.
    pub fn pass_again(&mut self, sibling: SiblingId) {
        for sender in self.senders.values_mut() {
            if let State::Away { home, end } = sender.state
                && home == sibling
            {
                sender.add_sending(end);
                sender.state = State::Away { home, end: 0 };
            }
        }
        self.reroute();
    }

    /// In a backlog, tells siblings of all that waits here, or `only` one.
    pub fn announce_all(&self, context: &mut Context, only: Option<SiblingId>) {
        if !context.siblings.is_announcing() {
            return;
        }
        let here = (self.senders.values()).filter(|it| !matches!(it.state, State::Away { .. }));
        for pooled in here.flat_map(|sender| &sender.transfers) {
            context.siblings.announce(context.now, &pooled.signed, only);
        }
    }

    /// Takes back the senders that would have had their turn here long ago, and have had no receipt at their homes. A
    /// home may have links to a quorum, and votes from none. That visits every sender, so in a backlog it is done rarely.
    pub fn reclaim(&mut self, context: &mut Context, has_backlog: bool) {
        let now = context.now;
        if !context.siblings.has_voters() {
            // Its siblings may have had none either.
            self.next_reclaim = now + CALLER_TIMEOUT;
        }
        if now < self.next_reclaim || !context.siblings.may_have_passed(now) {
            return;
        }
        self.next_reclaim = now
            + if has_backlog {
                CALLER_TIMEOUT
            } else {
                SWEEP_INTERVAL
            };

        // With no backlog of our own, a second vote costs less than a wait at a home that may be slow.
        let patience = match context.siblings.is_busy(now) {
            true => CALLER_TIMEOUT,
            false => SWEEP_INTERVAL,
        };
        let is_overdue = |sender: &Sender| {
            let State::Away { home, .. } = sender.state else {
                return false;
            };
            let slot = sender.transfers[0].signed.transfer.slot();
            let since = (context.siblings).waited_since(home, &slot, sender.progressed);
            let served = self
                .schedule
                .queue
                .served_up_to(sender.owner.client)
                .unwrap_or(now);
            since + patience <= served
        };
        let overdue = (self.senders.values())
            .filter(|sender| is_overdue(sender))
            .map(|sender| (context.clients.held_by(sender.owner.client), sender.address));
        let mut overdue: Vec<_> = overdue.collect();
        overdue.sort_unstable();

        for (_, address) in overdue.into_iter().take(tuning::RECLAIMED_AT_ONCE) {
            let sender = self.senders.get_mut(&address).expect("it was just found");
            sender.is_reclaimed = true;
            self.schedule.requeue(context, sender);
        }
    }

    /// Moves some of the senders that are in the wrong place, the oldest first.
    pub(super) fn move_senders(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.is_rerouting_due) {
            let misplaced = self
                .senders
                .values()
                .filter(|sender| sender.is_misplaced(context));
            self.misplaced = misplaced
                .map(|sender| Reverse((sender.turn, sender.address)))
                .collect();
        }

        for _ in 0..CHORES_AT_ONCE {
            let Some(Reverse((_, address))) = self.misplaced.pop() else {
                return;
            };
            if let Some(sender) = self.senders.get_mut(&address)
                && sender.is_misplaced(context)
            {
                let end = sender.sent.map_or(0, |run| run.end);
                self.drop_abandoned(context, address, end);
                if let Some(sender) = self.senders.get_mut(&address) {
                    self.schedule.requeue(context, sender);
                }
            }
        }
    }

    /// Drops the transfers that their `home` has dropped for this `failure`, and tells whoever waits for them.
    pub fn dropped_at_home(
        &mut self,
        context: &mut Context,
        home: SiblingId,
        mut slots: Vec<Slot>,
        failure: &Failure,
    ) {
        // From the back, so that a sender's later transfers do not start afresh before they go too.
        slots.retain(|slot| self.home(&slot.lane()) == Some(home));
        let take = |slot: &Slot| self.take(context, *slot, false, |_| true);
        let taken: Vec<_> = slots.iter().rev().filter_map(take).collect();

        for mut pooled in taken.into_iter().rev() {
            let slot = pooled.signed.transfer.slot();
            let failure = match context.siblings.was_withdrawn(context.now, home, &slot) {
                // It may speak of a rival that we passed before.
                true => &Code::Pending.into(),
                false => failure,
            };
            pooled.sendings.has_left |= failure.code != Code::Overloaded;
            self.doubts.let_go(context, &pooled, failure);
        }
    }
}
