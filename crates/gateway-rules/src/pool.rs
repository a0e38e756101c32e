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

mod doubts;
mod sender;
mod sendings;
mod stall;
mod turns;

pub use sender::Pooled;
pub use stall::FundsRead;

use super::{
    Client, Failure, Ticket,
    clients::Owner,
    context::{Context, RequestId},
    queue::{Places, Queue},
    round::FailedRun,
    siblings::SiblingId,
    tuning::{CHORES_AT_ONCE, flow::CALM_INTERVAL, pool as tuning},
};
use doubts::Doubts;
use hashbrown::HashMap;
use lantern_protocol::{BASE_DEPTH, Lane, MAX_BATCH, MAX_RUN, SignedTransfer, Slot, api::Code};
use lantern_safety::{Duration, Instant};
use lantern_wallet_rules::calls_off;
use sender::{Schedule, Sender, SentRun, State};
use stall::Next;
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

pub struct Pool {
    /// Boxed, because nothing is batched while the table grows, and in a backlog it would move 50 MB.
    senders: HashMap<Lane, Box<Sender>, ahash::RandomState>,
    schedule: Schedule,
    doubts: Doubts,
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
                sender.is_reclaimed =
                    since + tuning::RECLAIM_AFTER <= served.unwrap_or(context.now);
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
                    self.kept_turns.insert(
                        slot.lane(),
                        (sender.turn, context.now + tuning::SWEEP_INTERVAL),
                    );
                }
                self.schedule.forget(context, sender);
                self.senders.remove(&slot.lane());
            }
        }
        Some(pooled)
    }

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

    /// Drops those of the sender's transfers before the sequence `end` that nobody waits for, since their try is over.
    fn drop_abandoned(&mut self, context: &mut Context, address: Lane, end: u64) {
        let transfers = self.senders.get(&address).map(|it| &it.transfers);
        let run = (transfers.into_iter().flatten()).take_while(|it| it.sequence() < end);
        let abandoned = run.filter(|it| it.is_abandoned());
        let slots = Vec::from_iter(abandoned.map(|it| it.signed.transfer.slot()));
        for slot in slots.into_iter().rev() {
            self.drop_transfer(context, slot, Code::Pending);
        }
    }

    /// Drops the pooled transfer at `slot` for this reason, and tells whoever waits for it.
    fn drop_transfer(&mut self, context: &mut Context, slot: Slot, code: Code) {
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

    /// Soon stops `ticket` waiting for anything.
    pub fn close(&mut self, ticket: Ticket) {
        self.closed.insert(ticket);
    }

    /// Withdraws all that closed tickets wait for. That visits every transfer, so the more there are, the rarer it is.
    fn withdraw_closed(&mut self, context: &mut Context) {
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

    /// Whether it holds a transfer at `slot`, or an earlier one of that sender's.
    pub fn holds_any_through(&self, slot: Slot) -> bool {
        self.senders
            .get(&slot.lane())
            .is_some_and(|sender| sender.transfers[0].sequence() <= slot.sequence)
    }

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
            self.next_reclaim = now + tuning::RECLAIM_AFTER;
        }
        if now < self.next_reclaim || !context.siblings.is_passing() {
            return;
        }
        self.next_reclaim = now
            + if has_backlog {
                tuning::RECLAIM_AFTER
            } else {
                tuning::SWEEP_INTERVAL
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
            since + tuning::RECLAIM_AFTER <= served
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
    fn move_senders(&mut self, context: &mut Context) {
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
            self.next_sweep = now + tuning::SWEEP_INTERVAL;
            self.sweep(context);
        }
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

    /// Drops or forgets all that has expired.
    fn sweep(&mut self, context: &mut Context) {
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

            // Anyone can add a replay to a sender, or move it to their own line. So that neither gets it refused, all
            // who submitted its transfers must be in debt.
            let is_in_debt = |client| context.clients.is_in_debt(now, client);
            if sender.stall.is_none()
                && sender.sent.is_none()
                && sender
                    .transfers
                    .iter()
                    .all(|pooled| is_in_debt(pooled.client))
            {
                self.drop_sender(context, address, &Code::Overloaded.into());
                continue;
            }

            // It gives way only to another that can take its place.
            let queue = &self.schedule.queue;
            if sender.is_stale(context) && queue.len() > queue.free(limits.window) {
                for pooled in &sender.transfers {
                    (context.overload).turn_away(now, pooled.client, pooled.signed.transfer.slot());
                }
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
                (runs.to_clear).push((sender.owner.client, slot, is_stalled || sender.has_rival));
                let until = now + tuning::SWEEP_INTERVAL;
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

            for pooled in sender.transfers.range_mut(..length) {
                pooled.sendings.add_batch(now);
            }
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

    /// What to say of a transfer for `slot` that there is no room for.
    pub fn crowded_out(&self, slot: Slot) -> Failure {
        let pooled = self.get(slot).map(|pooled| pooled.sendings);
        let sendings = pooled.or_else(|| self.doubts.sendings(slot));
        (sendings.unwrap_or_default()).answer(&Code::Overloaded.into())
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

    /// Drops all of a sender's transfers, the first for this `failure`, and tells whoever waits for them.
    fn drop_sender(&mut self, context: &mut Context, address: Lane, failure: &Failure) {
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
