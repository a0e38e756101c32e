//! Finishing stuck transfers: a lock keeps its signed transfer, so one honest holder of it is enough (P6).
//!
//! If each holder issued a batch of its own, there would be a hundred small ones. So time is cut into periods, and in
//! each, holders hand what is overdue to two *collectors*: validators that do a gateway's job. The role rotates, so an
//! honest validator soon has it.
//!
//! Under overload every lock looks stuck, and to finish them all would add to the overload. So the timeout grows with
//! the backlog, each account's tries back off, and a period's work is capped. Within that cap, what a read waits for
//! goes first, and what will probably never settle goes last.

mod collector;
mod pacing;

use super::{
    event::Event,
    interface::Audience,
    net::Net,
    replica::{Line, Replica},
    tuning::finish::{
        COLLECTOR_DRAWS, COLLECTORS, LOOKS_PER_TRANSFER, MAX_RETRY, MAX_RETRY_FROZEN, PERIOD,
        TRANSFERS_PER_PERIOD,
    },
};
use collector::Collector;
use lantern_protocol::{
    Header, Lane, SignedBatch, SignedTransfer, Slot, ValidatorId, Vote,
    wire::{Request, VoteRefusal},
};
use lantern_safety::Instant;
use pacing::{Pacing, budget, finishable_locks, frozen_per_period};
use std::collections::BTreeMap;

/// A period that has just begun.
#[derive(Clone, Copy, Debug)]
pub(super) struct Period {
    number: u64,
    /// The most transfers that it may hand over.
    pub budget: usize,
    /// A lock that a read has waited for since this time is stuck.
    pub stuck_since: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Finisher {
    period: u64,
    pacing: Pacing,
    collector: Collector,
}

/// As a holder of locks.
impl Finisher {
    /// If a new period has begun, makes overdue the locks that have timed out. [`Self::hand_over`] must follow.
    pub fn begin_period(&mut self, replica: &mut Replica) -> Option<Period> {
        let number = replica.now().wall.0 / PERIOD.0;
        if std::mem::replace(&mut self.period, number) == number {
            return None;
        }

        let now = replica.now().steady;
        let budget = budget(replica, TRANSFERS_PER_PERIOD);
        let timeout = self.pacing.lock_timeout() + replica.queue_delay();
        replica.age_locks(now - timeout, budget);

        self.pacing.estimate_settling_time(replica, timeout);
        Some(Period {
            number,
            budget,
            stuck_since: now - (self.pacing.settling_time() + replica.queue_delay()),
        })
    }

    /// Hands overdue transfers to this period's collectors. `awaited` are the stuck locks that reads wait for.
    pub fn hand_over(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        period: Period,
        awaited: Vec<Slot>,
    ) {
        self.hurry(replica, awaited);

        // Anyone can read, so half of the budget is kept for the locks that nobody waits for, if they need it.
        let mut awaited = self.try_line(replica, Line::Awaited, period.budget / 2);
        let mut room = period.budget.saturating_sub(awaited.len());
        let mut others = self.try_line(replica, Line::Usual, room);

        room = period.budget.saturating_sub(awaited.len() + others.len());
        awaited.extend(self.try_line(replica, Line::Awaited, room));

        room = period.budget.saturating_sub(awaited.len() + others.len());
        others.extend(self.try_line(
            replica,
            Line::Hopeless,
            room.min(frozen_per_period(replica)),
        ));

        // A batch is sorted by sender, so priority needs a message of its own.
        self.send_to_collectors(replica, net, period, awaited);
        self.send_to_collectors(replica, net, period, others);
    }

    /// Moves the accounts of `awaited` locks to the front.
    fn hurry(&self, replica: &mut Replica, awaited: Vec<Slot>) {
        let least_wait = self.pacing.retry_after(0, MAX_RETRY) - PERIOD / 2;
        for slot in awaited {
            let (sender, sequence) = (slot.lane(), slot.sequence);
            if replica.index_if_frozen(sender) {
                continue;
            }
            if replica.overdue().through(&sender) < Some(sequence) {
                replica.make_overdue(sender);
            }
            replica.overdue_mut().hurry(sender, least_wait);
        }
    }

    /// Tries the accounts that are due in `line`, until they have given `most` transfers. Returns those.
    fn try_line(&self, replica: &mut Replica, line: Line, most: usize) -> Vec<SignedTransfer> {
        let mut stuck = Vec::new();
        for _ in 0..LOOKS_PER_TRANSFER * most {
            let Some(last) = replica.overdue().next_due(line, replica.now().steady) else {
                break;
            };

            // Only one proof is kept for an account. So an adopted lock on two transfers may have come to the front
            // since its proof was turned down.
            let locked = replica.safety().locks().of(&last.lane());
            if let Some(proof) = locked.and_then(|locked| locked.iter().next()?.equivocation()) {
                replica.learn_equivocation(proof);
            }

            if replica.safety().locks().has(last) {
                stuck.extend(self.try_account(replica, last.lane(), line));
            } else {
                replica.overdue_mut().forget(&last.lane());
            }
            if stuck.len() >= most {
                break;
            }
        }
        stuck
    }

    /// Returns the transfers to hand over for an account that was due in `line`, and schedules its next try.
    fn try_account(&self, replica: &mut Replica, sender: Lane, line: Line) -> Vec<SignedTransfer> {
        let is_frozen = replica.index_if_frozen(sender);
        if is_frozen && line != Line::Hopeless {
            // Indexing has moved it to the line where it belongs.
            return Vec::new();
        }

        let stuck: Vec<_> = finishable_locks(replica, &sender)
            .take(TRANSFERS_PER_PERIOD)
            .collect();
        let next_line = if is_frozen || stuck.is_empty() {
            Line::Hopeless
        } else {
            line.min(Line::Usual)
        };
        let longest = if is_frozen {
            MAX_RETRY_FROZEN
        } else {
            MAX_RETRY
        };
        let wait = self
            .pacing
            .retry_after(replica.overdue().tries(&sender), longest);

        // Half a period early, so that a wait of two periods does not become three.
        let now = replica.now().steady;
        let sequence = replica.safety().ledger().next(&sender);
        let next = sender.slot(sequence);
        replica
            .overdue_mut()
            .try_again(next, next_line, now + wait - PERIOD / 2, now);
        stuck
    }

    fn send_to_collectors(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        period: Period,
        stuck: Vec<SignedTransfer>,
    ) {
        let Ok(batch) = SignedBatch::new(replica.now().wall.0, one_lane_each(replica, stuck))
        else {
            return;
        };

        replica.count(Event::Overdue);
        for collector in collectors(replica, net, period) {
            if collector == replica.me() {
                self.collector.gather(replica, collector, &batch);
            } else {
                net.tell(
                    replica,
                    Audience::One(collector),
                    Request::Finish(batch.clone()),
                );
            }
        }
    }
}

/// As a collector.
impl Finisher {
    pub fn collect(&mut self, replica: &mut Replica, net: &mut Net) {
        self.collector.tick(replica, net, &self.pacing);
    }

    pub fn on_handed_over(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        holder: ValidatorId,
        signed: &SignedBatch,
    ) {
        self.collector.on_handed_over(replica, net, holder, signed);
    }

    pub fn on_vote(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        header: Header,
        vote: Vote,
        refusals: &[VoteRefusal],
    ) {
        self.collector.on_refusals(replica, &header, refusals);
        self.collector.on_vote(replica, net, header, vote);
    }
}

/// A batch has one run for each account, so this keeps one lane of each. It is drawn afresh each time, so that a lane which
/// never settles cannot starve another.
fn one_lane_each(replica: &Replica, mut stuck: Vec<SignedTransfer>) -> Vec<SignedTransfer> {
    let draw = |number| replica.hasher().hash_one((replica.now().steady, number));
    let lot = |lane: Lane| (draw(lane.number), lane.number);
    let mut chosen = BTreeMap::new();
    for lane in stuck.iter().map(|signed| signed.transfer.lane()) {
        let least = chosen.entry(lane.owner).or_insert(lot(lane));
        *least = lot(lane).min(*least);
    }
    stuck.retain(|signed| chosen[&signed.transfer.sender].1 == signed.transfer.lane().number);
    stuck
}

/// The collectors of a period: the first of the network's draws that are within our reach.
///
/// Holders that cannot reach the same peers pass over the same ones. If we can reach too few, we ask the others anyway,
/// since a gateway may be relaying for us.
fn collectors(replica: &Replica, net: &Net, period: Period) -> Vec<ValidatorId> {
    let is_up = |&validator: &ValidatorId| {
        validator == replica.me() || net.reaches(validator, replica.now().steady)
    };
    let draws =
        (0..COLLECTOR_DRAWS).map(|draw| replica.network().draw("duty", period.number, draw));

    let mut chosen = Vec::new();
    for validator in draws.clone().filter(is_up).chain(draws) {
        if chosen.len() < COLLECTORS.into() && !chosen.contains(&validator) {
            chosen.push(validator);
        }
    }
    chosen
}
