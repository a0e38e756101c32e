//! How a validator that has lost a stretch of its feed can still [vouch](super::vouches): by what it has credited.
//!
//! When a validator vouches, the subscriber lacks none of the payments in its answer to that audit. That answer is its
//! *base*. It vouches for a later audit too, whatever it has lost, if its answer then holds no other payments than
//!
//! - those of its base. Every answer that is not undecided holds them, so an equal sum leaves room for no more. The same
//!   goes for a sum that the subscriber says it holds.
//! - those, and some that the subscriber has been shown since. A receipt may be an old one, shown or even certified again.
//!   So it counts only if that validator *places* it between its two answers.
//!
//! Each validator is compared only with itself. A liar gains a false vouch, which it could have had by hiding its loss.

use crate::{
    context::{Context, RequestId},
    reads::AuditId,
    tuning::feed as tuning,
};
use lantern_protocol::{
    Credits, CreditsQuery, Digest, Nonce, Slot, Transfer, ValidatorId,
    wire::{Reply, Request},
};
use lantern_safety::Instant;
use std::collections::{BTreeMap, VecDeque};

/// One validator's answer to an audit.
#[derive(Clone, Copy)]
pub struct Sum {
    pub credited: u128,
    pub undecided: bool,
    /// What it signed, by which it remembers the read.
    pub root: Digest,
}

/// What is known of one subscriber's sum.
#[derive(Default)]
pub struct Sums {
    /// What it held when it came, by its own word. Nothing is added to that, since it may hold what it is shown.
    pub stated: Option<u128>,
    /// Each with when its audit began.
    bases: BTreeMap<ValidatorId, (Instant, Sum)>,
    /// The latest payments that it was shown, each with when. Leaving one out can only fail a proof.
    shown: VecDeque<(Instant, Slot, u64)>,
    /// When the latest of those was shown that had to be left out.
    dropped: Option<Instant>,
}

impl Sums {
    pub fn has_base(&self) -> bool {
        !self.bases.is_empty()
    }

    pub fn forget_bases(&mut self) {
        self.bases.clear();
    }

    pub fn set_base(&mut self, validator: ValidatorId, began: Instant, sum: Sum) {
        self.bases.insert(validator, (began, sum));
    }

    /// Whether `validator` has credited just what the subscriber was known to hold before the read began.
    pub fn is_unchanged(&self, validator: ValidatorId, counters: Sum) -> bool {
        let base = self.bases.get(&validator).map(|(_, base)| base.credited);
        !counters.undecided && [base, self.stated].contains(&Some(counters.credited))
    }

    /// Notes a payment, and keeps the latest `most`.
    pub fn show(&mut self, now: Instant, transfer: &Transfer, most: usize) {
        let excess = (self.shown.len() + 1).saturating_sub(most.max(1));
        let dropped = self.shown.drain(..excess).next_back();
        self.dropped = dropped.map(|(at, ..)| at).or(self.dropped);
        (self.shown).push_back((now, transfer.slot(), transfer.amount));
    }

    /// How much of what `validator` has credited since its base cannot have been shown. A decided base holds all that was
    /// shown before its audit began. All that was shown since is taken to be new, so an old receipt can only lower this.
    pub fn unshown(&self, validator: ValidatorId, later: Sum) -> Option<u128> {
        let &(began, base) = self.bases.get(&validator)?;
        let since = self.shown.iter().filter(|&&(at, ..)| at >= began);
        let shown: u128 = since.map(|&(.., amount)| u128::from(amount)).sum();
        let gained = later.credited.checked_sub(base.credited)?;
        (gained.checked_sub(shown)).filter(|_| !base.undecided && self.dropped < Some(began))
    }

    pub fn was_paid_since(&self, time: Instant) -> bool {
        self.shown.back().is_some_and(|&(at, ..)| at >= time)
    }

    /// Forgets the payments that every base holds.
    pub fn forget_counted(&mut self) {
        let oldest = self.bases.values().map(|&(began, _)| began).min();
        self.shown.retain(|&(at, ..)| Some(at) >= oldest);
        self.shown.shrink_to_fit();
    }
}

/// Two questions to one validator: where its base lies, and then where its later answer and the payments do.
pub struct Inquiry {
    pub audit: AuditId,
    pub later: Sum,
    validator: ValidatorId,
    base: Sum,
    payments: BTreeMap<Slot, u64>,
    /// The base's numbering and place, once it has said.
    mark: Option<(Nonce, u64)>,
    began: Instant,
}

impl Inquiry {
    /// Whether the payments that `page` places after the `mark` are all that the later answer has gained.
    fn adds_up(&self, (numbering, from): (Nonce, u64), page: &Credits) -> bool {
        let Some(until) = place_of(self.later, page).filter(|_| page.numbering == numbering) else {
            return false;
        };
        let between = (self.payments.values().zip(&page.places))
            .filter(|(_, place)| place.is_some_and(|place| from < place && place <= until));
        let gained: u128 = between.map(|(&amount, _)| u128::from(amount)).sum();
        self.later.credited.checked_sub(self.base.credited) == Some(gained)
    }
}

fn place_of(sum: Sum, page: &Credits) -> Option<u64> {
    let read = page.read.filter(|read| read.root == sum.root)?;
    Some(read.place)
}

/// The inquiries that are under way, for all subscribers.
#[derive(Default)]
pub struct Inquiries(BTreeMap<RequestId, Inquiry>);

impl Inquiries {
    pub fn awaits(&self, from: ValidatorId, id: RequestId) -> bool {
        self.0.get(&id).is_some_and(|it| it.validator == from)
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, it| now < it.began + tuning::POLL_TIMEOUT);
    }

    /// Asks `validator` to account for its `later` answer, if that could help and there is room. Says whether it did.
    pub fn begin(
        &mut self,
        context: &mut Context,
        audit: AuditId,
        sums: &Sums,
        validator: ValidatorId,
        later: Sum,
    ) -> bool {
        let has_room = self.0.len() < tuning::HEARTBEATS_PER_STEP * context.network.size();
        let base = sums.bases.get(&validator);
        // An undecided answer still holds its base, if both are of one numbering.
        let may_add_up = |base: &Sum| base.credited == later.credited || !sums.shown.is_empty();
        let Some(&(_, base)) = base.filter(|(_, base)| has_room && may_add_up(base)) else {
            return false;
        };
        let payments = sums.shown.iter().map(|&(_, slot, amount)| (slot, amount));
        let inquiry = Inquiry {
            audit,
            later,
            validator,
            base,
            payments: payments.collect(),
            mark: None,
            began: context.now,
        };
        self.ask(context, inquiry, base, Vec::new());
        true
    }

    /// Takes an awaited reply. Returns its inquiry, if that has ended in a vouch.
    pub fn hear(&mut self, context: &mut Context, id: RequestId, reply: Reply) -> Option<Inquiry> {
        let mut inquiry = self.0.remove(&id)?;
        let Reply::Credits(page) = reply else {
            return None;
        };
        let page = &page.statement;
        if let Some(mark) = inquiry.mark {
            return inquiry.adds_up(mark, page).then_some(inquiry);
        }
        inquiry.mark = Some((page.numbering, place_of(inquiry.base, page)?));
        let (later, slots) = (inquiry.later, inquiry.payments.keys().copied().collect());
        self.ask(context, inquiry, later, slots);
        None
    }

    fn ask(&mut self, context: &mut Context, inquiry: Inquiry, sum: Sum, slots: Vec<Slot>) {
        let roots = vec![sum.root];
        let request = Request::Credits(CreditsQuery { roots, slots });
        let id = context.ask(vec![inquiry.validator], request);
        self.0.insert(id, inquiry);
    }
}
