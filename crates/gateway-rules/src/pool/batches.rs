//! Filling a batch: whose runs go in it, and who is turned away or held back when its turn comes.

use super::{
    Pool,
    sender::{Sender, SentRun, State},
};
use crate::{Client, context::Context, ids::RequestId, queue::Places};
use lantern_core::SWEEP_INTERVAL;
use lantern_protocol::{MAX_BATCH, MAX_RUN, SignedTransfer, Slot, api::Code};
use lantern_safety::Duration;
use std::collections::BTreeSet;

/// What may go in one batch.
pub struct BatchLimits {
    pub window: usize,
    /// No run is added once it has this many new transfers.
    pub transfers: usize,
    /// Whether it may repeat runs that are out for votes.
    pub may_repeat: bool,
    /// Only a sender's latest run is judged. So one that has had no receipt for this long repeats no more, and gets a verdict.
    pub repeat_for: Duration,
    /// How many senders may be held back for a lookup.
    pub lookups: usize,
}

/// The runs for one batch.
#[derive(Default)]
pub struct Runs {
    pub transfers: Vec<SignedTransfer>,
    /// How many of those are out for votes already.
    pub repeats: usize,
    /// The slots to look up, for senders whose runs may be replays, each with the client in whose turn that is done.
    pub to_look_up: Vec<(Client, Slot)>,
    /// The same, for senders that [wait](doubts) until a quorum has denied the receipt. Each says whether there is a sign
    /// of another transfer.
    pub to_clear: Vec<(Client, Slot, bool)>,
    /// Whether any of those was held back before.
    pub is_stalled: bool,
}

impl Pool {
    /// Takes the runs for a batch, which the caller must send as `round`.
    pub fn next_batch(
        &mut self,
        context: &mut Context,
        round: RequestId,
        limits: BatchLimits,
    ) -> Runs {
        let now = context.now;
        let mut runs = Runs::default();
        (runs.transfers).reserve(self.schedule.queue.len().min(limits.transfers));
        let mut in_later_lanes = BTreeSet::new();
        while runs.transfers.len() < (limits.transfers + runs.repeats).min(MAX_BATCH - MAX_RUN)
            && let Some(address) = self.schedule.queue.next(limits.window)
        {
            // A sibling's word that it holds this sender may have come since it was queued.
            if context.siblings.is_announcing()
                && let Some(sender) = self.senders.get_mut(&address)
                && sender.is_misplaced(context)
            {
                self.schedule.requeue(context, sender);
                continue;
            }

            // A batch has one run for each account, so its other lanes wait for the next.
            let is_in_batch = |sender: &Sender| sender.sent.is_some_and(|run| run.round == round);
            let has_run = match address.number {
                0 => in_later_lanes.contains(&address.owner),
                _ => {
                    (self.senders.get(&address.owner.lane(0)))
                        .is_some_and(|first| is_in_batch(first))
                        || !in_later_lanes.insert(address.owner)
                }
            };
            let sender = self
                .senders
                .get_mut(&address)
                .expect("a queued sender is in the pool");
            if has_run {
                let until = now + Duration(1);
                self.schedule.set_state(sender, State::BackingOff { until });
                continue;
            }

            let can_be_replaced = {
                let queue = &self.schedule.queue;
                queue.len() > queue.free(limits.window)
            };
            if is_turned_away(context, sender, can_be_replaced) {
                self.drop_sender(context, address, &Code::Overloaded.into());
                continue;
            }

            if let Some(slot) = self.doubts.slot_to_clear(context, sender)
                && (sender.has_rival
                    || sender.held_back_for.is_some()
                    || runs.to_clear.len() < limits.lookups)
            {
                let before = sender.held_back_for.replace(slot.sequence);
                let is_stalled = before == sender.held_back_for;
                runs.is_stalled |= is_stalled;
                let hold = Duration(context.settings.pending_hold_ms);
                if is_stalled && sender.has_rival && now >= sender.progressed + hold {
                    self.drop_sender(context, address, &Code::Pending.into());
                    continue;
                }
                if is_stalled {
                    self.inquiries.begin(context, sender);
                }
                (runs.to_clear).push((sender.owner.client, slot, is_stalled || sender.has_rival));
                let until = now + SWEEP_INTERVAL;
                self.schedule.set_state(sender, State::BackingOff { until });
                continue;
            }

            let first = sender.transfers[0].sequence();
            let length = sender.run_length();
            self.schedule.set_state(sender, State::Waiting);

            // If an earlier run is still out, this one must repeat it.
            if let Some(run) = sender.sent {
                let has_no_verdict = now >= sender.progressed + limits.repeat_for;
                if has_no_verdict || !sender.gains_by_repeating(run, length) {
                    continue;
                }
                // Early runs are few. One whose repeats stopped just short of its money would take a third round trip.
                // But in a backlog its money is seconds away, and each refusal lengthens every vote of a certificate.
                let is_spared = run.is_early && length == 1 && !context.siblings.is_backlog(now);
                if !(limits.may_repeat || is_spared) {
                    self.schedule.set_state(sender, State::Eager);
                    continue;
                }
                runs.repeats += length.min((run.end - first) as usize);
            }

            sender.add_batch(now, length);
            sender.sent = Some(SentRun {
                round,
                end: first + length as u64,
                length,
                at: now,
                is_early: false,
            });
            self.schedule.set_places(
                context,
                sender,
                Places {
                    count: length,
                    is_stuck: false,
                },
            );
            (self.schedule).end_turn(context, sender, length, limits.window);
            let run = sender.transfers.range(..length);
            runs.transfers.extend(run.map(|pooled| pooled.signed));
            runs.to_look_up.extend(sender.end_of_replays(length));
            runs.to_look_up.extend(sender.contested_slots(length));
        }
        runs
    }
}

/// Whether a `sender` whose turn has come gets `overloaded`: for its client's debt, or for being stale while it `can_be_replaced`.
fn is_turned_away(context: &mut Context, sender: &Sender, can_be_replaced: bool) -> bool {
    if can_be_replaced && sender.is_stale(context) {
        for pooled in &sender.transfers {
            let slot = pooled.signed.transfer.slot();
            (context.overload).turn_away(context.now, pooled.client, slot, sender.turn);
        }
        return true;
    }

    // Anyone can add a replay to a sender, or move it to their own line. So that neither gets it refused, all
    // who submitted its transfers must be in debt.
    let is_in_debt = |client| context.clients.is_in_debt(context.now, client);
    sender.stall.is_none()
        && sender.sent.is_none()
        && sender.transfers.iter().all(|it| is_in_debt(it.client))
}
