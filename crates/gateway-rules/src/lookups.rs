//! Finding the receipt for a slot.
//!
//! A receipt proves itself, so one validator that has it is enough, and a few are asked first. A
//! denial proves nothing. So "not settled" is believed only from a quorum, and "no longer kept"
//! only if a quorum deny it, and `f + 1` of them say so.
//!
//! Even then, one that has not answered may be an archive. So that answer is final only once every validator has given
//! it. Clients wait a little for one that was lately heard. The pool needs to know only that the slot is settled, and does not.
//!
//! "Not settled" is true only of the moment when it was said. So whoever joins a lookup that is under way is not told it.
//! It counts only within one lineup. If validators refuse that, the lookup starts again under the newest.
//!
//! A validator that has tried a frozen lock in vain says "undecided". Nothing is gained by waiting, so the pool takes that for a
//! denial. But a receipt may exist, so a client is told "not found" only if a quorum deny it outright.
//! Version 5 of the wire has one word for both, so it never makes an outright denial.
//!
//! The pool also asks for a receipt when a vote says that a transfer's slot has settled. To make
//! one, a validator hashes a whole batch, so one Byzantine voter must not be able to set the whole
//! committee to work. While `f` or fewer have made that claim, only a few validators are asked. The
//! rest are asked only if some of those few, other than the claimants, say that they have pruned
//! the receipt.
//!
//! A gateway that has just started [checks](Lookups::check) every slot, and payments wait for that. Nearly all are unsettled,
//! and a denial costs nothing. So everyone is asked at once, for as long as such checks keep ending in denials.

use super::{
    Client, Failure, Response, Ticket,
    calls::Calls,
    context::Context,
    ids::RequestId,
    tuning::{lookups as tuning, quorum_calls::CALLER_TIMEOUT},
};
use lantern_core::PROMPT;
use lantern_protocol::{
    Lineup, MAX_BATCH, Receipt, SignedTransfer, Slot, ValidatorId,
    api::Code,
    wire::{Reply, Request, RequestError},
};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Who wants a receipt.
#[derive(Clone, PartialEq, Eq)]
pub enum Asker {
    /// A pooled transfer, whose slot a vote said is settled. The pool `insists` if more than `f`
    /// votes did, and then every validator may be asked.
    Pool {
        insists: bool,
    },
    Caller(Ticket),
    /// A transfer that could not be pooled. Its submitter gets the receipt if the slot turns out to
    /// hold that very transfer, and this failure if it turns out not to. If nothing turns out, it may have been paid.
    Unpooled(Ticket, Box<SignedTransfer>, Failure),
}

impl Asker {
    /// Tells it that there is no room or no time to look.
    pub fn turn_away(self, context: &mut Context, slot: Slot, code: Code) {
        match self {
            Self::Pool { .. } => {}
            Self::Caller(ticket) => context.answer(ticket, Err(code.into())),
            Self::Unpooled(ticket, ..) => context.unconfirm(ticket, slot, &Code::Pending.into()),
        }
    }
}

#[derive(Default)]
struct WantedSlot {
    askers: Vec<Asker>,
    /// The validators that said the slot is settled, and so should have its receipt.
    hints: Vec<ValidatorId>,
    /// The latest client in whose line the pool has put it.
    queued_for: Option<Client>,
    is_open: bool,
    /// Whether nothing suggests that it is settled.
    is_check: bool,
}

impl WantedSlot {
    fn is_only_for_the_pool(&self) -> bool {
        (self.askers.iter()).all(|asker| matches!(asker, Asker::Pool { .. }))
    }
}

struct Lookup {
    slot: Slot,
    lineup: Lineup,
    /// Who has refused that.
    refusers: BTreeSet<ValidatorId>,
    started: Instant,
    /// How many of its slot's askers had come by then.
    first_askers: usize,
    /// All who have been asked. A reply from anyone else is ignored.
    asked: BTreeSet<ValidatorId>,
    /// When more were last asked.
    widened: Option<Instant>,
    reminded: Instant,
    receipt: Option<Box<Receipt>>,
    /// Whether anyone has said that it is busy, as one does that holds a lock on the slot.
    may_be_held: bool,
    unsettled: BTreeSet<ValidatorId>,
    /// How many of those said "undecided".
    undecided: usize,
    not_kept: BTreeSet<ValidatorId>,
}

/// How a lookup ended.
pub struct EndedLookup {
    pub slot: Slot,
    pub result: Result<Box<Receipt>, Code>,
    /// Whether it goes on for clients, since a validator may yet show the receipt. They must [stay](Lookups::stay) for that.
    pub goes_on: bool,
    has_heard_all: bool,
    /// Whether fewer than a quorum denied the receipt outright.
    is_undecided: bool,
    askers: Vec<Asker>,
}

pub struct Lookups {
    /// Clients' calls wait here, so that a flood of them cannot hold up the lookups that payments need.
    calls: Calls<(Asker, Slot, Instant)>,
    next_sweep: Instant,
    /// How many calls have gone on from there, and are not yet answered.
    callers: usize,
    wanted: BTreeMap<Slot, WantedSlot>,
    /// The slots of those calls, and those that the pool wants. The two kinds take turns, and so do the pool's
    /// clients, since anyone can have it want thousands. A slot may wait in several places, and starts from the first.
    called: VecDeque<Slot>,
    pooled: Calls<Slot>,
    is_pools_turn: bool,
    /// How many more checks may ask everyone at once. Each that ends in denials earns two.
    wide_checks: usize,
    open: BTreeMap<RequestId, Lookup>,
}

impl Lookups {
    pub fn new() -> Self {
        Self {
            calls: Calls::new(MAX_BATCH),
            next_sweep: Instant::ZERO,
            callers: 0,
            wanted: BTreeMap::new(),
            called: VecDeque::new(),
            pooled: Calls::new(MAX_BATCH),
            is_pools_turn: false,
            wide_checks: tuning::MAX_OVERDUE,
            open: BTreeMap::new(),
        }
    }

    /// Has `asker` wait for the end of a lookup that [goes on](EndedLookup::goes_on).
    pub fn stay(&mut self, asker: Asker, slot: Slot) {
        let wanted = self.wanted.get_mut(&slot).expect("its lookup is open");
        if !wanted.askers.contains(&asker) {
            wanted.askers.push(asker);
            self.callers += 1;
        }
    }

    /// How many slots are being looked up, or wait for that.
    pub fn slots(&self) -> usize {
        self.wanted.len()
    }

    pub fn is_busy(&self) -> bool {
        !self.wanted.is_empty() || !self.calls.is_empty()
    }

    /// A client wants the receipt for `slot`.
    pub fn call(&mut self, context: &mut Context, client: Client, asker: Asker, slot: Slot) {
        if let Some((pushed_out, slot, _)) = self.calls.push(client, (asker, slot, context.now)) {
            pushed_out.turn_away(context, slot, Code::Overloaded);
        }
    }

    fn take_calls(&mut self, context: &mut Context) {
        let now = context.now;
        if now >= self.next_sweep {
            self.next_sweep = now + PROMPT;
            for (asker, slot, _) in self
                .calls
                .take_old(|&(.., came)| now >= came + tuning::LONGEST_QUEUEING)
            {
                asker.turn_away(context, slot, Code::Unavailable);
            }
        }

        while self.callers < tuning::MAX_OPEN
            && let Some((asker, slot, _)) = self.calls.pop()
        {
            let wanted = self.wanted.entry(slot).or_default();
            if wanted.askers.contains(&asker) {
                continue;
            }
            if wanted.askers.len() >= tuning::MAX_ASKERS {
                asker.turn_away(context, slot, Code::Overloaded);
                continue;
            }

            if wanted.is_only_for_the_pool() && !wanted.is_open {
                self.called.push_back(slot);
            }
            wanted.askers.push(asker);
            self.callers += 1;
        }
    }

    /// The pool wants the receipt for a `slot` of `client`. If there turns out to be no room, the sender's next run asks again.
    pub fn ask(&mut self, client: Client, slot: Slot, insists: bool, hints: &[ValidatorId]) {
        let wanted = self.wanted.entry(slot).or_default();
        wanted.hints = hints.to_vec();
        if !wanted.askers.contains(&Asker::Pool { insists }) {
            wanted.askers.push(Asker::Pool { insists });
        }

        if !wanted.is_open
            && wanted.queued_for.replace(client) != Some(client)
            && let Some(lost) = self.pooled.push(client, slot)
            && (self.wanted.get(&lost))
                .is_some_and(|lost| !lost.is_open && lost.is_only_for_the_pool())
        {
            self.wanted.remove(&lost);
        }
    }

    /// The same, for a `slot` that is most likely unsettled.
    pub fn check(&mut self, client: Client, slot: Slot) {
        self.wanted.entry(slot).or_default().is_check = true;
        self.ask(client, slot, true, &[]);
    }

    /// The slot whose turn it is. It may have been started or dropped since it was queued.
    fn next_slot(&mut self) -> Option<Slot> {
        self.is_pools_turn = !self.is_pools_turn;
        if self.is_pools_turn {
            self.pooled.pop().or_else(|| self.called.pop_front())
        } else {
            self.called.pop_front().or_else(|| self.pooled.pop())
        }
    }

    pub fn hear(&mut self, from: ValidatorId, id: RequestId, reply: Reply) {
        let Some(lookup) = self
            .open
            .get_mut(&id)
            .filter(|lookup| lookup.asked.contains(&from) && !lookup.has_answered(from))
        else {
            return;
        };

        match reply {
            Reply::Receipt(receipt) if receipt.transfer().slot() == lookup.slot => {
                lookup.receipt = Some(receipt)
            }
            Reply::Rejected(RequestError::NotKept) => drop(lookup.not_kept.insert(from)),
            Reply::Rejected(why @ (RequestError::Unsettled | RequestError::Undecided)) => {
                lookup.unsettled.insert(from);
                lookup.undecided += usize::from(why == RequestError::Undecided);
            }
            Reply::Rejected(RequestError::Busy) => lookup.may_be_held = true,
            Reply::Rejected(RequestError::Fenced) => drop(lookup.refusers.insert(from)),
            _ => {}
        }
    }

    /// Advances the lookups, and returns those that have ended. One that only the pool asked for is dropped once the
    /// pool no longer `needs` it: in a backlog they queue, and each would then cost validators a batch's hashes.
    pub fn tick(
        &mut self,
        context: &mut Context,
        round_trip: Duration,
        needs: impl Fn(Slot) -> bool,
    ) -> Vec<EndedLookup> {
        let is_needless = |slot, wanted: &WantedSlot| {
            wanted.askers.is_empty() || (wanted.is_only_for_the_pool() && !needs(slot))
        };
        // Those that only wait for an archive must leave room for the rest.
        let mut may_linger = tuning::MAX_OPEN / 2;

        let wait = (tuning::DISK_TIME + round_trip * 2).min(CALLER_TIMEOUT / 4);
        context.owed.review(context.now, &context.peers, wait);

        self.renew_refused(context, wait);
        let mut found = Vec::new();
        self.open.retain(|&id, lookup| {
            if lookup.receipt.is_none() && is_needless(lookup.slot, &self.wanted[&lookup.slot]) {
                self.wanted.remove(&lookup.slot);
                return false;
            }

            let Some(result) = lookup.advance(context, id, &self.wanted[&lookup.slot], wait) else {
                return true;
            };

            let silent = || (context.network.validators()).filter(|&it| !lookup.has_answered(it));
            let has_heard_all = silent().next().is_none();
            let wanted = self.wanted.get_mut(&lookup.slot).expect("it is open");
            if wanted.is_check && result == Err(Code::NotFound) {
                self.wide_checks = (self.wide_checks + 2).min(tuning::MAX_OPEN);
            }
            let goes_on = result == Err(Code::ReceiptExpired)
                && context.now < lookup.started + tuning::LONGEST_QUEUEING
                && wanted.askers.len() <= may_linger
                && silent().any(|it| !context.peers.is_gone(it, context.now));

            let mut place = 0;
            let is_done = |asker: &mut Asker| {
                place += 1;
                match asker {
                    Asker::Pool { .. } => true,
                    _ if result == Err(Code::NotFound) => place <= lookup.first_askers,
                    Asker::Caller(_) if context.now >= lookup.started + CALLER_TIMEOUT => true,
                    _ => !goes_on,
                }
            };
            let askers = Vec::from_iter(wanted.askers.extract_if(.., is_done));
            if !askers.is_empty() {
                found.push(EndedLookup {
                    slot: lookup.slot,
                    result,
                    goes_on,
                    has_heard_all,
                    is_undecided: lookup.unsettled.len() - lookup.undecided
                        < context.network.quorum(),
                    askers,
                });
            }

            if goes_on {
                may_linger -= wanted.askers.len();
                lookup.remind(context, id);
            } else if wanted.askers.is_empty() {
                self.wanted.remove(&lookup.slot);
            } else {
                (wanted.is_open, wanted.queued_for) = (false, None);
                self.called.push_back(lookup.slot);
            }
            goes_on
        });

        let answered = found.iter().flat_map(|ended| &ended.askers);
        self.callers -= answered
            .filter(|asker| !matches!(asker, Asker::Pool { .. }))
            .count();
        self.take_calls(context);
        while self.open.len() < tuning::MAX_OPEN
            && let Some(slot) = self.next_slot()
        {
            let Some(wanted) = self.wanted.get_mut(&slot).filter(|wanted| !wanted.is_open) else {
                continue;
            };
            if is_needless(slot, wanted) {
                self.wanted.remove(&slot);
                continue;
            }

            wanted.is_open = true;
            self.start(context, slot);
        }
        found
    }

    /// Asks again under the newest lineup, and under a new id, so that no earlier denial counts. Liars can refuse any lineup, and
    /// change ours at will. So unless an honest validator is among the refusers, the others first get the time to `wait`.
    fn renew_refused(&mut self, context: &mut Context, wait: Duration) {
        let is_due = |_: &RequestId, lookup: &mut Lookup| {
            let has_waited = lookup.widened.is_some_and(|at| context.now >= at + wait);
            let is_refused = lookup.refusers.len() > context.network.faults()
                || (has_waited && !lookup.refusers.is_empty());
            is_refused
                && lookup.unsettled.len() < context.network.quorum()
                && lookup.lineup != *context.lineups.current()
        };
        for (_, lookup) in Vec::from_iter(self.open.extract_if(.., is_due)) {
            self.renew(context, lookup);
        }
    }

    /// The committee has changed.
    pub fn begin_again(&mut self, context: &mut Context) {
        for lookup in std::mem::take(&mut self.open).into_values() {
            self.renew(context, lookup);
        }
    }

    fn renew(&mut self, context: &mut Context, mut lookup: Lookup) {
        lookup.lineup = context.lineups.current().clone();
        (lookup.refusers, lookup.unsettled, lookup.not_kept) = Default::default();
        (lookup.undecided, lookup.widened) = (0, Some(context.now));
        let id = context.ask(lookup.asked.iter().copied().collect(), lookup.request());
        self.open.insert(id, lookup);
    }

    /// Asks a few of the validators that said the slot is settled, or else a few that are prompt. A check may ask all.
    fn start(&mut self, context: &mut Context, slot: Slot) {
        let hints = self.wanted[&slot].hints.clone();
        let is_wide = self.wanted[&slot].is_check && self.wide_checks > 0;
        self.wide_checks -= usize::from(is_wide);
        let mut likely = if is_wide {
            context.peers.up().collect()
        } else if hints.is_empty() {
            context.peers.prompt(context.now)
        } else {
            hints
        };
        let id = context.next_id();
        context.owed.sift(context.now, id, &mut likely);
        let asked = match is_wide {
            true => likely,
            false => draw(context, likely, tuning::FIRST_FANOUT),
        };
        let lookup = Lookup {
            slot,
            lineup: context.lineups.current().clone(),
            refusers: BTreeSet::new(),
            started: context.now,
            first_askers: self.wanted[&slot].askers.len(),
            asked: asked.iter().copied().collect(),
            widened: is_wide.then_some(context.now),
            reminded: context.now,
            receipt: None,
            may_be_held: false,
            unsettled: BTreeSet::new(),
            undecided: 0,
            not_kept: BTreeSet::new(),
        };
        context.ask_again(id, asked, lookup.request());
        self.open.insert(id, lookup);
    }
}

/// Up to `count` of `validators`, at random.
fn draw(context: &mut Context, mut validators: Vec<ValidatorId>, count: usize) -> Vec<ValidatorId> {
    (0..count)
        .filter_map(|_| context.pick(&mut validators))
        .collect()
}

impl Lookup {
    fn request(&self) -> Request {
        Request::Receipt(self.slot, self.lineup.clone())
    }

    fn has_answered(&self, validator: ValidatorId) -> bool {
        self.unsettled.contains(&validator) || self.not_kept.contains(&validator)
    }

    /// Those that have not answered, and can be asked.
    fn silent(&self, context: &Context) -> Vec<ValidatorId> {
        Vec::from_iter(context.peers.up().filter(|&it| !self.has_answered(it)))
    }

    /// Asks those again now and then, since an archive that restarts has lost the question.
    fn remind(&mut self, context: &mut Context, id: RequestId) {
        if context.now >= self.reminded + PROMPT {
            self.reminded = context.now;
            let silent = self.silent(context);
            self.asked.extend(&silent);
            context.ask_again(id, silent, self.request());
        }
    }

    /// Returns the result, if the lookup has ended. Otherwise asks more validators, once those
    /// asked have all denied it or have had the time to `wait`.
    fn advance(
        &mut self,
        context: &mut Context,
        id: RequestId,
        wanted: &WantedSlot,
        wait: Duration,
    ) -> Option<Result<Box<Receipt>, Code>> {
        if let Some(receipt) = self.receipt.take() {
            return Some(Ok(receipt));
        }

        // A quorum of denials ends it, once the others have had their chance to show a receipt.
        let all_answered = self
            .asked
            .iter()
            .all(|validator| self.has_answered(*validator) || self.refusers.contains(validator));
        let last_asked = self.widened.unwrap_or(self.started);
        let has_waited = context.now >= last_asked + wait;
        // A holder says so at once, and is then given time to finish. A check need not wait so long for one that says nothing.
        let is_free = || {
            let has_had_time = |&it: &ValidatorId| {
                self.has_answered(it)
                    || context.now >= last_asked + context.peers.delay(it) + tuning::DISK_TIME
            };
            wanted.is_check
                && wanted.is_only_for_the_pool()
                && !self.may_be_held
                && self.undecided == 0
                && self.asked.iter().all(has_had_time)
        };
        // With `f` or fewer who have settled the slot, one may be honest, so those do not count towards "not settled".
        let expired = self.not_kept.len() > context.network.faults();
        let denials = self.unsettled.len() + if expired { self.not_kept.len() } else { 0 };
        if denials >= context.network.quorum() && (all_answered || has_waited || is_free()) {
            return Some(Err(if expired {
                Code::ReceiptExpired
            } else {
                Code::NotFound
            }));
        }

        if context.now >= self.started + CALLER_TIMEOUT {
            return Some(Err(Code::Unavailable));
        }

        // A claim that may come from Byzantine validators alone widens the search only once.
        let is_corroborated = self
            .not_kept
            .iter()
            .filter(|peer| !wanted.hints.contains(peer))
            .count()
            >= tuning::FIRST_FANOUT;
        let is_unconfirmed = wanted.askers == [Asker::Pool { insists: false }] && !is_corroborated;
        if is_unconfirmed && self.widened.is_some() && (has_waited || all_answered) {
            return Some(Err(Code::Unavailable));
        }

        if has_waited || (all_answered && self.widened.is_none()) {
            let mut silent = self.silent(context);
            context.owed.sift(context.now, id, &mut silent);
            let more = if is_unconfirmed {
                draw(context, silent, 2 * tuning::FIRST_FANOUT - self.asked.len())
            } else if denials == 0 && self.not_kept.is_empty() {
                // The receipt may only be slow to make, and then everyone would make it.
                draw(context, silent, tuning::FIRST_FANOUT)
            } else {
                silent
            };
            self.widened = Some(context.now);
            self.asked.extend(&more);
            context.ask_again(id, more, self.request());
        }
        None
    }
}

impl EndedLookup {
    /// What to say, under this `code`, of a settled slot whose receipt nobody has shown.
    fn not_kept(&self, code: Code) -> Failure {
        Failure {
            has_heard_all: Some(self.has_heard_all),
            ..code.into()
        }
    }

    /// Tells whoever submitted `signed` what became of its slot.
    pub fn tell(
        &self,
        context: &mut Context,
        ticket: Ticket,
        signed: &SignedTransfer,
        otherwise: &Failure,
    ) {
        match &self.result {
            Ok(receipt) if *receipt.transfer() == signed.transfer => {
                let Receipt {
                    inclusion,
                    certificate,
                } = Receipt::clone(receipt);
                context.confirm(ticket, vec![inclusion], certificate.into());
            }
            Err(Code::ReceiptExpired) => {
                context.unconfirm(ticket, self.slot, &self.not_kept(Code::ReceiptExpired))
            }
            Ok(_) => context.unconfirm(
                ticket,
                self.slot,
                &Failure {
                    code: Code::Conflict,
                    ..otherwise.clone()
                },
            ),
            Err(Code::Unavailable) => context.unconfirm(ticket, self.slot, &Code::Pending.into()),
            Err(_) => context.unconfirm(ticket, self.slot, otherwise),
        }
    }

    pub fn tell_askers(&self, context: &mut Context) {
        for asker in &self.askers {
            match asker {
                Asker::Pool { .. } => {}
                Asker::Caller(ticket) => {
                    let result = self.result.clone().map_err(|code| match code {
                        Code::ReceiptExpired if self.has_heard_all => self.not_kept(code),
                        Code::ReceiptExpired => self.not_kept(Code::Unavailable),
                        Code::NotFound if self.is_undecided => Code::Pending.into(),
                        _ => code.into(),
                    });
                    context.answer(*ticket, result.map(Response::Receipt));
                }
                Asker::Unpooled(ticket, signed, otherwise) => {
                    self.tell(context, *ticket, signed, otherwise)
                }
            }
        }
    }
}
