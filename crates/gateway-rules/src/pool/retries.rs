//! What votes, reads and lookups say of a sender that has no receipt yet, and when it goes again.

use super::{
    FundsRead, Pool,
    sender::{Sender, State},
    stall::Next,
};
use crate::{
    Client, context::Context, ids::RequestId, queue::Places, round::FailedRun,
    tuning::flow::CALM_INTERVAL,
};
use lantern_protocol::{BASE_DEPTH, Lane, Slot, api::Code};
use lantern_safety::Duration;

impl Pool {
    /// The sender's run in `round` is early. If that is its latest, it soon goes again.
    pub fn mark_early(&mut self, round: RequestId, sender: &Lane) {
        if let Some(sender) = self.senders.get_mut(sender)
            && let Some(run) = sender.sent.as_mut().filter(|run| run.round == round)
        {
            run.is_early = true;
            let until = run.at + CALM_INTERVAL;
            if sender.state == State::Waiting {
                sender.blame_a_retry();
                self.schedule.set_state(sender, State::BackingOff { until });
            }
        }
    }

    /// The sender's run is a straggler in `round`. If that is its latest run, it now takes `count` stuck places.
    pub fn mark_straggler(
        &mut self,
        context: &Context,
        round: RequestId,
        sender: &Lane,
        count: usize,
    ) {
        let is_latest =
            |sender: &&mut Box<Sender>| sender.sent.is_some_and(|run| run.round == round);
        if let Some(sender) = self.senders.get_mut(sender).filter(is_latest) {
            self.schedule.set_places(
                context,
                sender,
                Places {
                    count,
                    is_stuck: true,
                },
            );
        }
    }

    /// Whether the sender will be told why, if its run falls short once more.
    pub fn needs_reason(&self, context: &Context, sender: Lane) -> bool {
        let stall = self.senders.get(&sender).and_then(|it| it.stall.as_ref());
        stall.is_some_and(|stall| stall.has_lasted(context, context.settings.refused_hold_ms))
    }

    /// Has a sender whose run fell short in `round` back off, or drops it. Returns for how long it has been
    /// stalled, unless it is gone or this is old news.
    pub fn run_failed(
        &mut self,
        context: &mut Context,
        round: RequestId,
        failed: &FailedRun,
    ) -> Option<Duration> {
        let address = failed.slot.lane();
        let sender = self.senders.get_mut(&address)?;
        let has_met_its_depth = failed.verdict.is_too_deep && failed.covered > 0;
        if has_met_its_depth {
            // An opening goes alone, which says nothing of its lane's depth.
            sender.depth = failed.covered.max(BASE_DEPTH.into());
        }

        let run = sender.sent.take_if(|run| run.round == round)?;
        self.drop_abandoned(context, address, run.end);
        let sender = self.senders.get_mut(&address)?;
        if has_met_its_depth || sender.transfers[0].sequence() != failed.slot.sequence {
            self.schedule.requeue(context, sender);
            return None;
        }

        sender.blame_a_retry();
        match sender.stall(context, failed, run.at) {
            Next::Retry => {}
            Next::Read(read) => self.to_read.push((sender.owner.client, read)),
            Next::LetGo(failure) => {
                self.drop_sender(context, address, &failure);
                return None;
            }
        }

        // A run that `f` validators or fewer refused may have failed because of the network. It keeps its
        // places while it backs off.
        let count = if failed.verdict.is_senders_fault {
            0
        } else {
            failed.uncovered
        };
        let until = run.at + sender.backoff(context);
        self.schedule.set_places(
            context,
            sender,
            Places {
                count,
                is_stuck: true,
            },
        );
        self.schedule.set_state(sender, State::BackingOff { until });
        sender.stall.as_ref().map(|stall| context.now - stall.since)
    }

    /// Queues again the run that a sender has out in `round`.
    pub fn take_back(&mut self, context: &mut Context, round: RequestId, address: &Lane) {
        let sender = self.senders.get_mut(address);
        if let Some(run) = sender.and_then(|it| it.sent.take_if(|run| run.round == round)) {
            self.drop_abandoned(context, *address, run.end);
            if let Some(sender) = self.senders.get_mut(address) {
                self.schedule.requeue(context, sender);
            }
        }
    }

    /// The sender's first slot is said to be settled. Returns the slots to ask receipts for, each with its client.
    pub fn maybe_settled(&mut self, address: Lane) -> Vec<(Client, Slot)> {
        self.senders
            .get_mut(&address)
            .map(|sender| sender.slots_to_look_up())
            .unwrap_or_default()
    }

    /// A lookup has found no receipt for `slot`.
    pub fn seems_unsettled(&mut self, slot: Slot) {
        let sender = self.senders.get_mut(&slot.lane());
        if let Some(contest) = sender.and_then(|sender| sender.contest.as_mut()) {
            contest.unsettled_from = contest.unsettled_from.min(slot.sequence);
        }
    }

    /// A quorum has denied the receipt for `slot`, so a sender that was held back for that may go.
    pub fn clear(&mut self, context: &mut Context, slot: Slot) {
        if let Some(sender) = self.senders.get_mut(&slot.lane())
            && sender.held_back_for == Some(slot.sequence)
        {
            sender.clear_from(slot.sequence);
            if matches!(sender.state, State::BackingOff { .. }) {
                self.schedule.wake(context, sender);
            }
        }
    }

    /// A quorum has answered `read`, so its sender may have its last try.
    pub fn end_read(&mut self, context: &mut Context, read: FundsRead) {
        if let Some(sender) = self.senders.get_mut(&read.sender)
            && (sender.stall.as_mut()).is_some_and(|stall| stall.end_read(read, context.now))
            && matches!(sender.state, State::BackingOff { .. })
        {
            self.schedule.wake(context, sender);
        }
    }

    /// A lookup has shown that `settled` is, and so are the sender's earlier slots. Anyone can replay those, and
    /// each would go ahead of its new transfer. So this drops other clients' replays, and keeps more from coming.
    pub fn drop_replays(&mut self, context: &mut Context, settled: Slot) {
        let Some(sender) = self.senders.get_mut(&settled.lane()) else {
            return;
        };
        sender.settled_below = sender.settled_below.max(settled.sequence + 1);

        let earlier = sender
            .transfers
            .iter()
            .take_while(|pooled| pooled.sequence() < settled.sequence);
        // In a contest, whoever submitted the last may be no more than a stranger.
        let replays = earlier
            .filter(|pooled| sender.contest.is_some() || pooled.client != sender.last_client());
        for slot in replays
            .map(|pooled| pooled.signed.transfer.slot())
            .collect::<Vec<_>>()
        {
            let pooled = self
                .take(context, slot, false, |_| true)
                .expect("it was just found");
            pooled
                .tickets()
                .for_each(|ticket| context.unconfirm(ticket, slot, &Code::Pending.into()));
        }
    }
}
