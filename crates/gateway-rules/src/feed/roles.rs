//! Which source supplies the receipts, and which check on it often.
//!
//! A payment takes two round trips to the supplier, so that is a near validator. The other fast sources are drawn at random,
//! since Byzantine validators could arrange to be the nearest, and would then delay every payment until a slow source showed it.
//! One of those that is the first to bring a payment takes the supplier's place, until a much nearer validator is tried.

use crate::{context::Context, tuning::feed as tuning};
use lantern_protocol::{ValidatorId, wire::MAX_WATCHED};
use lantern_safety::{Duration, Instant};
use std::collections::BTreeMap;

/// What a source is used for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// It is asked most often what is new, and at once for the receipts.
    Supplier,
    /// It is asked often, so that a supplier that is late is soon found out.
    Fast,
    Slow,
}

impl Role {
    /// The time between two questions of what is new. Each names all the accounts that are `followed`.
    pub fn interval(self, followed: usize) -> Duration {
        let steps = followed.div_ceil(MAX_WATCHED).max(1) as u64;
        match self {
            Self::Supplier => (tuning::STEP * steps).min(tuning::FAST_POLL_INTERVAL),
            Self::Fast => tuning::FAST_POLL_INTERVAL,
            Self::Slow => tuning::SLOW_POLL_INTERVAL,
        }
    }
}

#[derive(Default)]
pub struct Roles {
    /// The first is the supplier.
    fast: Vec<ValidatorId>,
    /// Until when each supplier that was late is passed over.
    late_until: BTreeMap<ValidatorId, Instant>,
    /// Until when a source that has taken the supplier's place keeps it. So liars cannot take turns at it without a break.
    kept_until: Instant,
}

impl Roles {
    pub fn of(&self, validator: ValidatorId) -> Role {
        match self.fast.iter().position(|&it| it == validator) {
            Some(0) => Role::Supplier,
            Some(_) => Role::Fast,
            None => Role::Slow,
        }
    }

    pub fn fast(&self) -> &[ValidatorId] {
        &self.fast
    }

    /// `validator` was the first to bring a payment.
    pub fn brought_news(&mut self, now: Instant, validator: ValidatorId) {
        if let Some(place @ 1..) = self.fast.iter().position(|&it| it == validator) {
            (self.late_until).insert(self.fast[0], now + tuning::AUDIT_INTERVAL);
            self.kept_until = now + tuning::SLOW_POLL_INTERVAL;
            self.fast.swap(0, place);
        }
    }

    /// Keeps the fast sources that still answer, and replaces the others.
    pub fn choose(&mut self, context: &mut Context) {
        let now = context.now;
        let mut prompt = context.peers.prompt(now);
        self.fast.retain(|validator| prompt.contains(validator));
        if prompt.len() <= context.network.faults() {
            // All of these could be Byzantine, so wait for more to choose from.
            return;
        }

        self.late_until.retain(|_, until| now < *until);
        let was_late = |it: &ValidatorId| self.late_until.contains_key(it);
        let distance = |it: &ValidatorId| context.peers.distance(*it);
        let nearest = (prompt.iter().copied()).min_by_key(|it| (was_late(it), distance(it)));
        let nearest = nearest.expect("some are prompt");
        let is_far = |supplier| distance(supplier) > distance(&nearest) * 2 + tuning::STEP;
        if self.fast.is_empty() || (now >= self.kept_until && is_far(&self.fast[0])) {
            // A supplier hashes every batch, so a region's gateways should not all have the same one.
            let reach = distance(&nearest) + tuning::STEP / 4;
            let is_near = |it: &_| *it == nearest || (!was_late(it) && distance(it) <= reach);
            let few = context.network.size().div_ceil(16);
            let mut near = Vec::from_iter(prompt.iter().copied().filter(is_near).take(few));
            let supplier = context.pick(&mut near).expect("the nearest is near");
            // Otherwise near liars would in time take every place.
            self.fast.retain(|it| *it != supplier && !was_late(it));
            self.fast.insert(0, supplier);
        }

        prompt.retain(|validator| !self.fast.contains(validator));
        let most = context.network.faults() + 1;
        let wanted = context.settings.feed_sources.clamp(1, most);
        self.fast.truncate(wanted);
        while self.fast.len() < wanted
            && let Some(validator) = context.pick(&mut prompt)
        {
            self.fast.push(validator);
        }
    }
}
