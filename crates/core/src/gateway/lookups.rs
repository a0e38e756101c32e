//! Finding the receipt for a slot.
//!
//! A receipt proves itself, so one validator that has it is enough, and a few are asked first. That there
//! is none is believed only from a quorum, and that it is no longer kept only from `f + 1`.
//!
//! A receipt costs a validator a whole batch's hashes. So on the word of `f` or fewer that a pooled transfer is
//! settled, as a rule only a few are asked. Otherwise one liar could set everyone to work, just when a backlog has
//! left them no time. Only a quorum can say that a receipt has expired, so all are asked once a few others say so too.

use super::{
    Client, Effect, Failure, Response, Ticket,
    calls::Calls,
    context::{Context, RequestId},
};
use lantern_protocol::{
    Bundle, Millis, Receipt, SignedTransfer, Slot, ValidatorId,
    api::Code,
    wire::{Reply, Request, RequestError},
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const FEW: usize = 2;
const MAX_OPEN: usize = 128;
const MAX_WAITING: usize = 8_192;
const MAX_ASKERS: usize = 64;
const GIVE_UP_AFTER: Millis = 5_000;

/// Who wants a receipt.
#[derive(PartialEq, Eq)]
pub enum Asker {
    /// A pooled transfer, whose slot is said to be settled.
    Pool {
        insists: bool,
    },
    Caller(Ticket),
    /// A transfer that could not be pooled, and what to tell its submitter unless the slot turns out to be its.
    Unpooled(Ticket, Box<SignedTransfer>, Failure),
}

#[derive(Default)]
struct Wanted {
    askers: Vec<Asker>,
    /// Who is said to have it.
    hints: Vec<ValidatorId>,
}

struct Lookup {
    slot: Slot,
    started: Millis,
    /// All who have been asked. Nobody else is heard.
    asked: BTreeSet<ValidatorId>,
    /// When more were last asked.
    widened: Option<Millis>,
    receipt: Option<Box<Receipt>>,
    unsettled: BTreeSet<ValidatorId>,
    not_kept: BTreeSet<ValidatorId>,
}

/// How a lookup ended.
pub struct Found {
    pub slot: Slot,
    pub result: Result<Box<Receipt>, Code>,
    askers: Vec<Asker>,
}

pub struct Lookups {
    /// Clients' calls wait here, so that a flood of them cannot hold up the lookups that payments need.
    calls: Calls<(Ticket, Slot)>,
    /// How many calls have gone on from there, and are not yet answered.
    callers: usize,
    wanted: BTreeMap<Slot, Wanted>,
    waiting: VecDeque<Slot>,
    open: BTreeMap<RequestId, Lookup>,
}

impl Default for Lookups {
    fn default() -> Self {
        Self {
            calls: Calls::new(MAX_WAITING),
            callers: 0,
            wanted: BTreeMap::new(),
            waiting: VecDeque::new(),
            open: BTreeMap::new(),
        }
    }
}

impl Lookups {
    pub fn is_busy(&self) -> bool {
        !self.wanted.is_empty() || !self.calls.is_empty()
    }

    /// A client wants the receipt for `slot`.
    pub fn call(&mut self, context: &mut Context, client: Client, ticket: Ticket, slot: Slot) {
        if let Some((pushed_out, _)) = self.calls.push(client, (ticket, slot)) {
            context.answer(pushed_out, Err(Code::Overloaded.into()));
        }
    }

    fn take_calls(&mut self, context: &mut Context) {
        while self.callers < MAX_OPEN
            && let Some((ticket, slot)) = self.calls.pop()
        {
            let asker = Asker::Caller(ticket);
            let is_repeat = self
                .wanted
                .get(&slot)
                .is_some_and(|wanted| wanted.askers.contains(&asker));
            match self.ask(slot, asker, &[]) {
                Ok(()) => self.callers += usize::from(!is_repeat),
                Err(failure) => context.answer(ticket, Err(failure)),
            }
        }
    }

    pub fn ask(&mut self, slot: Slot, asker: Asker, hints: &[ValidatorId]) -> Result<(), Failure> {
        let askers = self.wanted.get(&slot).map(|wanted| wanted.askers.len());
        if askers.map_or(self.waiting.len() >= MAX_WAITING, |askers| {
            askers >= MAX_ASKERS
        }) {
            return Err(Code::Overloaded.into());
        }
        self.waiting.extend(askers.is_none().then_some(slot));
        let wanted = self.wanted.entry(slot).or_default();
        wanted.hints = hints.to_vec();
        if !wanted.askers.contains(&asker) {
            wanted.askers.push(asker);
        }
        Ok(())
    }

    pub fn hear(&mut self, from: ValidatorId, id: RequestId, reply: Reply) {
        let Some(lookup) = self
            .open
            .get_mut(&id)
            .filter(|it| it.asked.contains(&from) && !it.has_answered(from))
        else {
            return;
        };
        match reply {
            Reply::Receipt(receipt) if receipt.transfer().slot() == lookup.slot => {
                lookup.receipt = Some(receipt)
            }
            Reply::Rejected(RequestError::NotKept) => drop(lookup.not_kept.insert(from)),
            Reply::Rejected(RequestError::Unsettled) => drop(lookup.unsettled.insert(from)),
            _ => {}
        }
    }

    /// Advances the lookups, and returns those that have ended. One that only the pool asked for is dropped once the
    /// pool no longer `needs` it: in a backlog they queue, and each would then cost validators a batch's hashes.
    pub fn tick(
        &mut self,
        context: &mut Context,
        round_trip: Millis,
        needs: impl Fn(Slot) -> bool,
    ) -> Vec<Found> {
        let is_moot = |slot, wanted: &Wanted| {
            wanted
                .askers
                .iter()
                .all(|asker| matches!(asker, Asker::Pool { .. }))
                && !needs(slot)
        };

        let mut found = Vec::new();
        self.open.retain(|&id, lookup| {
            if lookup.receipt.is_none() && is_moot(lookup.slot, &self.wanted[&lookup.slot]) {
                self.wanted.remove(&lookup.slot);
                return false;
            }

            let patience = (100 + 2 * round_trip).min(GIVE_UP_AFTER / 4);
            let Some(result) = lookup.advance(context, id, &self.wanted[&lookup.slot], patience)
            else {
                return true;
            };
            let askers = self.wanted.remove(&lookup.slot).unwrap_or_default().askers;
            self.callers -= askers
                .iter()
                .filter(|asker| matches!(asker, Asker::Caller(_)))
                .count();
            found.push(Found {
                slot: lookup.slot,
                result,
                askers,
            });
            false
        });

        self.take_calls(context);
        while self.open.len() < MAX_OPEN
            && let Some(slot) = self.waiting.pop_front()
        {
            if is_moot(slot, &self.wanted[&slot]) {
                self.wanted.remove(&slot);
                continue;
            }

            let hints = self.wanted[&slot].hints.clone();
            let likely = if hints.is_empty() {
                context.peers.prompt(context.now)
            } else {
                hints
            };
            let asked = draw(context, likely, FEW);
            let id = context.ask(asked.clone(), Request::Receipt(slot));
            let (unsettled, not_kept) = Default::default();
            let (started, asked) = (context.now.0, asked.into_iter().collect());
            self.open.insert(
                id,
                Lookup {
                    slot,
                    started,
                    asked,
                    widened: None,
                    receipt: None,
                    unsettled,
                    not_kept,
                },
            );
        }
        found
    }
}

fn draw(context: &mut Context, mut validators: Vec<ValidatorId>, count: usize) -> Vec<ValidatorId> {
    (0..count)
        .filter_map(|_| context.pick(&mut validators))
        .collect()
}

impl Lookup {
    fn has_answered(&self, validator: ValidatorId) -> bool {
        self.unsettled.contains(&validator) || self.not_kept.contains(&validator)
    }

    fn advance(
        &mut self,
        context: &mut Context,
        id: RequestId,
        wanted: &Wanted,
        patience: Millis,
    ) -> Option<Result<Box<Receipt>, Code>> {
        if let Some(receipt) = self.receipt.take() {
            return Some(Ok(receipt));
        }
        let all_answered = self
            .asked
            .iter()
            .all(|&validator| self.has_answered(validator));
        let impatient = context.now.0 >= self.widened.unwrap_or(self.started) + patience;
        let quorum = self.unsettled.len() + self.not_kept.len() >= context.network.quorum();
        if quorum && (all_answered || impatient) {
            let expired = self.not_kept.len() > context.network.faults();
            return Some(Err(if expired {
                Code::ReceiptExpired
            } else {
                Code::NotFound
            }));
        }
        if context.now.0 >= self.started + GIVE_UP_AFTER {
            return Some(Err(Code::Unavailable));
        }
        let is_borne_out = self
            .not_kept
            .iter()
            .filter(|it| !wanted.hints.contains(it))
            .count()
            >= FEW;
        let is_hearsay = wanted.askers == [Asker::Pool { insists: false }] && !is_borne_out;
        if is_hearsay && self.widened.is_some() && (impatient || all_answered) {
            return Some(Err(Code::Unavailable));
        }
        if impatient || (all_answered && self.widened.is_none()) {
            let silent = context
                .peers
                .up()
                .filter(|&validator| !self.has_answered(validator))
                .collect();
            let more = if is_hearsay {
                draw(context, silent, 2 * FEW - self.asked.len())
            } else {
                silent
            };
            self.widened = Some(context.now.0);
            self.asked.extend(&more);
            context.ask_again(id, more, Request::Receipt(self.slot));
        }
        None
    }
}

impl Found {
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
                let bundle = Bundle {
                    inclusions: vec![inclusion],
                    certificate,
                };
                context
                    .effects
                    .push_back(Effect::Confirmed { ticket, bundle });
            }
            Err(Code::ReceiptExpired) => {
                context.unconfirm(ticket, self.slot, &Code::ReceiptExpired.into())
            }
            Ok(_) => context.unconfirm(
                ticket,
                self.slot,
                &Failure {
                    code: Code::Conflict,
                    ..otherwise.clone()
                },
            ),
            Err(_) => context.unconfirm(ticket, self.slot, otherwise),
        }
    }

    pub fn tell_askers(&self, context: &mut Context) {
        for asker in &self.askers {
            match asker {
                Asker::Pool { .. } => {}
                Asker::Caller(ticket) => {
                    context.answer(
                        *ticket,
                        self.result
                            .clone()
                            .map(Response::Receipt)
                            .map_err(Failure::from),
                    );
                }
                Asker::Unpooled(ticket, signed, otherwise) => {
                    self.tell(context, *ticket, signed, otherwise)
                }
            }
        }
    }
}
