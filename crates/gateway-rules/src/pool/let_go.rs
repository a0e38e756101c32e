//! The transfers that left the pool with no outcome, and that [some validator may hold](super::sendings).
//!
//! A rival is handed the first transfer, and is not forwarded. That lasts as long again as the pool would have held the
//! first. By then validators have finished it, if any of them has it. They need a quorum for that, so an outage does not count.

use super::{Pooled, sendings::Sendings};
use crate::{Failure, context::Context, tuning::pool as tuning};
use lantern_core::BoundedMap;
use lantern_protocol::{SignedTransfer, Slot, Transfer};
use lantern_safety::{Duration, Instant};

#[derive(Clone)]
struct Kept {
    signed: SignedTransfer,
    sendings: Sendings,
    /// The rival that its client was told to send, since that is out already.
    known_rival: Option<Box<Transfer>>,
    /// By [`LetGo::clock`].
    until: Instant,
}

pub struct LetGo {
    kept: BoundedMap<Slot, Kept>,
    /// For how long the gateway has had no quorum that votes, up to `counted_until`.
    outages: Duration,
    counted_until: Instant,
}

impl LetGo {
    pub fn new(context: &Context) -> Self {
        Self {
            kept: BoundedMap::new(context.hasher(), tuning::MAX_LET_GO),
            outages: Duration::ZERO,
            counted_until: context.now,
        }
    }

    /// Takes a transfer that has left the pool for this `failure`, and tells whoever waits for it.
    pub fn take(&mut self, context: &mut Context, pooled: &Pooled, failure: &Failure) {
        let (signed, sendings) = (pooled.signed, pooled.sendings);
        let (slot, answer) = (signed.transfer.slot(), sendings.answer(failure));
        (pooled.tickets()).for_each(|ticket| context.unconfirm(ticket, slot, &answer));

        if sendings.may_be_held() {
            let rival = answer.proof.map(|proof| Box::new(proof.first.transfer));
            let earlier = self
                .get(context.now, slot)
                .filter(|it| it.signed.transfer == signed.transfer);
            let kept = Kept {
                signed,
                sendings,
                known_rival: rival.or_else(|| earlier?.known_rival.clone()),
                until: self.clock(context.now) + Duration(context.settings.max_hold_ms),
            };
            let place = self.kept.get_or_insert_with(slot, 1, || kept.clone());
            *place = kept;
            self.forget_old(context.now);
        } else if let Some(kept) = self.kept.get_mut(&slot)
            && kept.signed.transfer == signed.transfer
        {
            kept.until = Instant::ZERO;
        }
    }

    /// The sendings with which `signed` enters the pool, or else the other transfer that has its slot.
    pub fn admit(
        &self,
        now: Instant,
        signed: &SignedTransfer,
    ) -> Result<Sendings, Box<SignedTransfer>> {
        let Some(kept) = self.get(now, signed.transfer.slot()) else {
            return Ok(Sendings::default());
        };
        let is_out = kept.signed.transfer == signed.transfer
            || kept.known_rival.as_deref() == Some(&signed.transfer);
        (is_out.then_some(kept.sendings)).ok_or_else(|| Box::new(kept.signed))
    }

    /// The sendings of the transfer that it has for `slot`.
    pub fn sendings(&self, now: Instant, slot: Slot) -> Option<Sendings> {
        Some(self.get(now, slot)?.sendings)
    }

    pub fn sweep(&mut self, context: &Context) {
        let passed = context.now - std::mem::replace(&mut self.counted_until, context.now);
        if !context.peers.is_quorum_serving(context.now) {
            self.outages = self.outages + passed;
        }
        self.forget_old(context.now);
    }

    /// A time that stands still in an outage.
    fn clock(&self, now: Instant) -> Instant {
        now - self.outages
    }

    fn get(&self, now: Instant, slot: Slot) -> Option<&Kept> {
        self.kept.get(&slot).filter(|it| self.clock(now) < it.until)
    }

    fn forget_old(&mut self, now: Instant) {
        let clock = self.clock(now);
        while self.kept.pop_oldest_if(|it| it.until <= clock).is_some() {}
    }
}
