//! The pool: every transfer that waits for a receipt, by sender.
//!
//! A transfer stays here until it is confirmed, through an outage if need be. Refusing it would shed no load,
//! because its wallet would send it again, having lost its turn.
//!
//! A run starts at the sender's lowest transfer here, since a validator accepts no run that starts beyond the
//! account's next sequence. So while one run is out for votes, the next must either wait for its certificate or
//! repeat it. Repeating saves a round trip, and validators remember the signatures, so a sender repeats whenever
//! `flow` allows. A run must never start after slots that are only locked: an equivocator could lock different predecessors at
//! different validators, and get a receipt that can never settle.

mod batches;
mod doubts;
mod homes;
mod inquiries;
mod leaving;
mod retries;
mod schedule;
mod sender;
mod sendings;
mod stall;
mod stalled;
mod turns;

pub use batches::{BatchLimits, Runs};
pub use sender::Pooled;
pub use stalled::FundsRead;

use super::{
    Client, Failure, Ticket,
    clients::Owner,
    context::Context,
    queue::Queue,
    tuning::{pool as tuning, quorum_calls::CALLER_TIMEOUT},
};
use doubts::Doubts;
use hashbrown::HashMap;
use inquiries::Inquiries;
use lantern_core::SWEEP_INTERVAL;
use lantern_protocol::{Lane, SignedTransfer, Slot, api::Code};
use lantern_safety::Instant;
use lantern_wallet_rules::calls_off;
use schedule::Schedule;
use sender::{Sender, State};
use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
};

/// Why a transfer was not pooled.
pub enum Unpooled {
    /// This other transfer has its slot: someone waits for it here, or it is a call-off.
    Conflicting(Box<SignedTransfer>),
    /// Its slot is settled and a later transfer is waiting, or votes are still out for a rival that nobody wants.
    NotNow,
    Crowded,
}

/// Who submits a transfer.
#[derive(Clone, Copy)]
pub struct Submitter {
    pub owner: Owner,
    pub ticket: Ticket,
    /// Since when its sender has waited, here or at a sibling. That decides its turn.
    pub since: Instant,
    /// When the transfer itself came, here or to a sibling. That is only reported.
    pub arrived: Instant,
}

pub struct Pool {
    /// Boxed, because nothing is batched while the table grows, and in a backlog it would move 50 MB.
    senders: HashMap<Lane, Box<Sender>, ahash::RandomState>,
    schedule: Schedule,
    doubts: Doubts,
    inquiries: Inquiries,
    /// The reads that stalled senders need, until the caller takes them.
    pub to_read: Vec<(Client, FundsRead)>,
    /// The turns that senders keep, and until when.
    kept_turns: HashMap<Lane, (Instant, Instant), ahash::RandomState>,
    next_sweep: Instant,
    /// No sender has been without a receipt since before this. To visit every sender of a backlog takes a tenth of a
    /// second, in which validators would run out of work, so that is done only if one may have expired.
    oldest_progress: Instant,
    /// The senders that were in the wrong place when that was last checked, each with its turn.
    misplaced: BinaryHeap<Reverse<(Instant, Lane)>>,
    is_rerouting_due: bool,
    next_reclaim: Instant,
    /// The tickets that have been closed, and may still wait for transfers. And when those are next withdrawn.
    closed: BTreeSet<Ticket>,
    next_withdrawal: Instant,
}

impl Pool {
    pub fn new(context: &Context) -> Self {
        Self {
            senders: HashMap::with_hasher(context.hasher()),
            schedule: Schedule::new(context.hasher()),
            doubts: Doubts::new(context),
            inquiries: Inquiries::default(),
            to_read: Vec::new(),
            kept_turns: HashMap::with_hasher(context.hasher()),
            next_sweep: Instant::ZERO,
            oldest_progress: Instant::ZERO,
            misplaced: BinaryHeap::new(),
            is_rerouting_due: false,
            next_reclaim: Instant::ZERO,
            closed: BTreeSet::new(),
            next_withdrawal: Instant::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.senders.is_empty()
    }

    pub fn queue(&self) -> &Queue {
        &self.schedule.queue
    }

    /// Has `by` wait for `signed` too, if it is here already. Returns `None` if nothing has its slot.
    pub fn join(
        &mut self,
        context: &mut Context,
        by: Submitter,
        signed: &SignedTransfer,
    ) -> Option<Result<(), Unpooled>> {
        let sender = self.senders.get_mut(&signed.transfer.lane())?;
        let index = sender.find(signed.transfer.sequence).ok()?;
        let pooled = &mut sender.transfers[index];
        if pooled.signed.transfer != signed.transfer {
            return Some(Err(match pooled.is_abandoned() {
                true => Unpooled::NotNow,
                false => Unpooled::Conflicting(Box::new(pooled.signed)),
            }));
        }
        if pooled.is_abandoned()
            && let Err(call_off) = self.doubts.check_wanted(&signed.transfer)
        {
            return Some(Err(Unpooled::Conflicting(call_off)));
        }
        let has_ticket = pooled.add_ticket(by);
        let owner = sender.owner;

        if pooled.client != by.owner.client {
            sender.contest(by.owner.client);
        }
        self.schedule.take_better_turn(context, sender, by);

        // Anyone who has seen a transfer could otherwise keep all of its tickets. Whoever takes the sender over gets one too.
        if !has_ticket {
            let pooled = &mut sender.transfers[index];
            let last = pooled.tickets().last().filter(|_| sender.owner != owner);
            let Some(spare) = pooled.spare_ticket(context, by.owner).or(last) else {
                return Some(Err(Unpooled::Crowded));
            };
            pooled.remove_ticket(spare);
            pooled.add_ticket(by);
            context.unconfirm(spare, signed.transfer.slot(), &Code::Pending.into());
        }
        Some(Ok(()))
    }

    /// Adds a transfer whose signature has been checked.
    pub fn insert(
        &mut self,
        context: &mut Context,
        by: Submitter,
        signed: SignedTransfer,
    ) -> Result<(), Unpooled> {
        if calls_off(&signed.transfer) {
            self.call_off(context, signed);
        }
        if let Some(joined) = self.join(context, by, &signed) {
            return joined;
        }
        let sendings = (self.doubts.admit(&signed.transfer)).map_err(Unpooled::Conflicting)?;

        let (address, sequence) = (signed.transfer.lane(), signed.transfer.sequence);
        let sender = self.senders.entry(address).or_insert_with(|| {
            let turn = self
                .kept_turns
                .remove(&address)
                .map_or(by.since, |(turn, _)| turn.min(by.since));
            let mut sender = Box::new(Sender::new(address, by.owner, turn, context.now));

            // A wallet that rests between its tries may be away whenever the pool is looked over.
            let slot = signed.transfer.slot();
            if let Some(home) = context.siblings.home(&slot)
                && context.siblings.has_voters()
            {
                let since = context.siblings.waited_since(home, &slot, context.now);
                let served = self.schedule.queue.served_up_to(by.owner.client);
                sender.is_reclaimed = since + CALLER_TIMEOUT <= served.unwrap_or(context.now);
            }
            sender
        });
        let index = sender.find(sequence).expect_err("nothing has its slot");
        if sequence < sender.settled_below {
            return Err(Unpooled::NotNow);
        }
        if sender.transfers.len() >= tuning::MAX_FOR_A_SENDER && index > 0 {
            return Err(Unpooled::Crowded);
        }

        let pooled = Pooled::new(signed, sendings, by, sender.cause_of_wait(context, by));
        sender.transfers.insert(index, Box::new(pooled));
        context.clients.hold(by.owner.client);
        if sendings.is_in_doubt() {
            (sender.has_rival, sender.cleared_from) = (true, u64::MAX);
        }

        // A run that is out for votes keeps its places, even if this should have led it. Otherwise a sender that
        // sent its transfers backwards could have a whole run voted on for each, outside the window.
        match sender.state {
            State::Away { .. } if sender.has_rival => self.schedule.requeue(context, sender),
            State::Away { .. } => sender.pass_on(context, index),
            _ if index == 0 && sender.sent.is_none() => self.schedule.requeue(context, sender),
            State::Waiting if sender.stall.is_none() => {
                self.schedule.set_state(sender, State::Eager)
            }
            State::Queued => self.schedule.credit_rest(context, sender),
            _ => {}
        }
        self.schedule.take_better_turn(context, sender, by);
        sender.announce(context);

        if let Some(last) = sender.transfers.get(tuning::MAX_FOR_A_SENDER) {
            let slot = last.signed.transfer.slot();
            self.drop_transfer(context, slot, Code::Overloaded);
        }
        Ok(())
    }

    /// Stops all who wait for the payment that `call_off` is for, so that it goes in no new batch.
    fn call_off(&mut self, context: &mut Context, call_off: SignedTransfer) {
        let slot = call_off.transfer.slot();
        let Some(payment) = self.get(slot).filter(|it| !calls_off(&it.signed.transfer)) else {
            return;
        };
        let (tickets, sendings) = (Vec::from_iter(payment.tickets()), payment.sendings);
        self.doubts.call_off(call_off, sendings);
        for ticket in tickets {
            context.unconfirm(ticket, slot, &Code::Pending.into());
            self.withdraw(context, ticket, slot);
        }
    }

    fn get(&self, slot: Slot) -> Option<&Pooled> {
        let sender = self.senders.get(&slot.lane())?;
        Some(&sender.transfers[sender.find(slot.sequence).ok()?])
    }

    /// Brings these senders into the processor's cache. They have not been touched for a round trip, and in a loop that
    /// does nothing else their cache misses overlap.
    pub fn prefetch(&self, addresses: impl Iterator<Item = Lane>) {
        for sender in addresses.filter_map(|address| self.senders.get(&address)) {
            let first = &sender.transfers[0];
            std::hint::black_box((sender.progressed, first.sequence(), first.arrived));
        }
    }

    /// Takes out the transfer at `slot`, if `is_wanted`, and lets its successors go on.
    pub fn take(
        &mut self,
        context: &mut Context,
        slot: Slot,
        is_confirmed: bool,
        is_wanted: impl FnOnce(&Pooled) -> bool,
    ) -> Option<Pooled> {
        let sender = self.senders.get_mut(&slot.lane())?;
        let index = sender
            .find(slot.sequence)
            .ok()
            .filter(|index| is_wanted(&sender.transfers[*index]))?;
        let pooled = *sender.transfers.remove(index)?;
        context.clients.release(pooled.client, is_confirmed);
        if is_confirmed {
            // Receipts skip a slot only if that was paid elsewhere, so these are old ones. A home learns of replays
            // in no other way, since all that a sibling passes for a sender is one client's.
            if (1..slot.sequence).contains(&sender.settled_below) {
                sender.contest(pooled.client);
            }
            // Validators vote again for what has lately settled, so a replay could otherwise lead every run.
            sender.settled_below = sender.settled_below.max(slot.sequence + 1);
        }
        if index > 0 {
            if sender.sent.is_some_and(|run| run.end == slot.sequence + 1) {
                // Its run is over, and had left out those that remain ahead.
                self.schedule.requeue(context, sender);
            }
            return Some(pooled);
        }

        sender.unstall(context);
        if is_confirmed {
            sender.progressed = context.now;
        }

        match sender.transfers.front() {
            Some(first) if sender.is_under_way(first.sequence()) => {}
            Some(_) => self.schedule.requeue(context, sender),
            None => {
                if sender
                    .sent
                    .is_some_and(|run| run.length >= tuning::LONG_RUN)
                {
                    self.kept_turns
                        .insert(slot.lane(), (sender.turn, context.now + SWEEP_INTERVAL));
                }
                self.schedule.forget(context, sender);
                self.senders.remove(&slot.lane());
            }
        }
        Some(pooled)
    }

    /// Whether it holds a transfer at `slot`, or an earlier one of that sender's.
    pub fn holds_any_through(&self, slot: Slot) -> bool {
        self.senders
            .get(&slot.lane())
            .is_some_and(|sender| sender.transfers[0].sequence() <= slot.sequence)
    }

    /// Moves senders, queues those that may go again, and drops those that have waited too long.
    pub fn tick(&mut self, context: &mut Context, may_repeat: bool) {
        self.withdraw_closed(context);
        self.doubts.tick(context);
        self.move_senders(context);

        let now = context.now;
        while let Some(address) = self.schedule.next_retry(now, may_repeat) {
            let sender = self
                .senders
                .get_mut(&address)
                .expect("a sender that backs off is in the pool");
            self.schedule.wake(context, sender);
        }

        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.sweep(context);
        }
    }

    /// What to say of a transfer for `slot` that there is no room for.
    pub fn crowded_out(&self, slot: Slot) -> Failure {
        let pooled = self.get(slot).map(|pooled| pooled.sendings);
        let sendings = pooled.or_else(|| self.doubts.sendings(slot));
        (sendings.unwrap_or_default()).answer(&Code::Overloaded.into())
    }
}
