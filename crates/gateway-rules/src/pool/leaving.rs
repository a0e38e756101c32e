//! Transfers that leave with no receipt: nobody waits for them any more, or they have waited too long.

use super::{Pool, sender::State};
use crate::{Failure, Ticket, context::Context, tuning::pool as tuning};
use lantern_protocol::{Lane, MAX_RUN, Slot, api::Code};
use lantern_safety::Duration;

impl Pool {
    /// Stops `ticket` waiting for `slot`. A transfer that nobody waits for is dropped, unless it is out for votes.
    pub fn withdraw(&mut self, context: &mut Context, ticket: Ticket, slot: Slot) {
        let Some(sender) = self.senders.get_mut(&slot.lane()) else {
            return;
        };
        let Ok(index) = sender.find(slot.sequence) else {
            return;
        };
        let is_wanted = sender.transfers[index].remove_ticket(ticket);
        if is_wanted || sender.sent.is_some_and(|run| slot.sequence < run.end) {
            return;
        }
        self.drop_transfer(context, slot, Code::Pending);
    }

    /// Soon stops `ticket` waiting for anything.
    pub fn close(&mut self, ticket: Ticket) {
        self.closed.insert(ticket);
    }

    /// Withdraws all that closed tickets wait for. That visits every transfer, so the more there are, the rarer it is.
    pub(super) fn withdraw_closed(&mut self, context: &mut Context) {
        if self.closed.is_empty() || context.now < self.next_withdrawal {
            return;
        }
        let rest = context.clients.held() as u64 / tuning::VISITED_PER_MILLI;
        self.next_withdrawal = context.now + Duration(rest);

        let closed = std::mem::take(&mut self.closed);
        let mut waits = Vec::new();
        // From the back, so that a sender's later transfers do not start afresh before they go too.
        for pooled in (self.senders.values()).flat_map(|sender| sender.transfers.iter().rev()) {
            let tickets = pooled.tickets().filter(|ticket| closed.contains(ticket));
            waits.extend(tickets.map(|ticket| (ticket, pooled.signed.transfer.slot())));
        }
        for (ticket, slot) in waits {
            self.withdraw(context, ticket, slot);
        }
    }

    /// Drops those of the sender's transfers before the sequence `end` that nobody waits for, since their try is over.
    pub(super) fn drop_abandoned(&mut self, context: &mut Context, address: Lane, end: u64) {
        let transfers = self.senders.get(&address).map(|it| &it.transfers);
        let run = (transfers.into_iter().flatten()).take_while(|it| it.sequence() < end);
        let abandoned = run.filter(|it| it.is_abandoned());
        let slots = Vec::from_iter(abandoned.map(|it| it.signed.transfer.slot()));
        for slot in slots.into_iter().rev() {
            self.drop_transfer(context, slot, Code::Pending);
        }
    }

    /// Drops or forgets all that has expired.
    pub(super) fn sweep(&mut self, context: &mut Context) {
        let now = context.now;
        self.drop_expired(context);

        debug_assert!(
            !self.is_empty() || self.queue().is_idle(),
            "only senders hold places"
        );
        context.clients.forget_idle(now);
        self.kept_turns.retain(|_, (_, until)| now < *until);
        self.senders.shrink_to(4 * self.senders.len() + MAX_RUN);
    }

    /// Drops the senders that have waited too long, and the transfers that have done so behind a gap.
    fn drop_expired(&mut self, context: &mut Context) {
        let now = context.now;
        let hold = Duration(context.settings.max_hold_ms);
        if now < self.oldest_progress + hold {
            return;
        }

        let (mut expired, mut stranded) = (Vec::new(), Vec::new());
        self.oldest_progress = now;
        for sender in self.senders.values() {
            if now >= sender.progressed + hold {
                expired.push(sender.address);
                continue;
            }
            self.oldest_progress = self.oldest_progress.min(sender.progressed);
            for pooled in sender.beyond_a_gap() {
                if now >= pooled.arrived + hold {
                    stranded.push(pooled.signed.transfer.slot());
                } else {
                    self.oldest_progress = self.oldest_progress.min(pooled.arrived);
                }
            }
        }

        let code = if context.peers.has_quorum() {
            Code::Pending
        } else {
            Code::Unavailable
        };
        for slot in stranded.into_iter().rev() {
            self.drop_transfer(context, slot, code);
        }
        for address in expired {
            self.drop_sender(context, address, &code.into());
        }
    }

    /// Drops the pooled transfer at `slot` for this reason, and tells whoever waits for it.
    pub(super) fn drop_transfer(&mut self, context: &mut Context, slot: Slot, code: Code) {
        let sender = self.senders.get_mut(&slot.lane()).expect("it is pooled");
        let index = sender.find(slot.sequence).expect("it is pooled");
        if let State::Away { home, end } = sender.state {
            context
                .siblings
                .withdraw_for_good(context.now, home, slot, sender.progressed);
            if slot.sequence < end {
                sender.transfers[index].sendings.has_left = true;
            }
        }
        if let Some(pooled) = self.take(context, slot, false, |_| true) {
            self.doubts.let_go(context, &pooled, &code.into());
        }
    }

    /// Drops all of a sender's transfers, the first for this `failure`, and tells whoever waits for them.
    pub(super) fn drop_sender(&mut self, context: &mut Context, address: Lane, failure: &Failure) {
        let mut sender = self
            .senders
            .remove(&address)
            .expect("only a sender in the pool is dropped");
        sender.take_back(context);
        sender.unstall(context);
        self.schedule.forget(context, &mut sender);

        let applies_to_all = matches!(
            failure.reason.unwrap_or(failure.code),
            Code::Pending | Code::Unavailable | Code::Overloaded
        );
        let of_the_rest = Failure::from(if applies_to_all {
            failure.code
        } else {
            Code::MissingPredecessor
        });
        for (index, pooled) in sender.transfers.iter().enumerate() {
            context.clients.release(pooled.client, false);
            let failure = if index == 0 { failure } else { &of_the_rest };
            self.doubts.let_go(context, pooled, failure);
        }
    }
}
