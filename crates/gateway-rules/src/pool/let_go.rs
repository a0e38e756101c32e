//! The transfers that were sent to validators, and then left the pool with no outcome.
//!
//! Some validators may have locked one, and a rival could then split the votes for ever. So a rival is handed the first
//! transfer, and is not forwarded. That lasts as long again as the pool would have held the first. By then validators have
//! finished it, if any of them has it.

use crate::{context::Context, tuning::pool as tuning};
use lantern_core::BoundedMap;
use lantern_protocol::{SignedTransfer, Slot};
use lantern_safety::{Duration, Instant};

pub struct LetGo {
    /// Each with the time until which it is kept.
    kept: BoundedMap<Slot, (SignedTransfer, Instant)>,
}

impl LetGo {
    pub fn new(context: &Context) -> Self {
        let kept = BoundedMap::new(context.hasher(), tuning::MAX_LET_GO);
        Self { kept }
    }

    pub fn keep(&mut self, context: &Context, signed: SignedTransfer) {
        let until = context.now + Duration(context.settings.max_hold_ms);
        let entry = (signed, until);
        *(self.kept).get_or_insert_with(signed.transfer.slot(), 1, || entry) = entry;
        self.forget_old(context.now);
    }

    /// The other transfer that it has for the slot of `signed`. If it has that very one, the pool takes over again.
    pub fn rival_of(&mut self, now: Instant, signed: &SignedTransfer) -> Option<SignedTransfer> {
        let (kept, until) = self.kept.get_mut(&signed.transfer.slot())?;
        if kept.transfer == signed.transfer {
            *until = now;
        }
        (now < *until).then_some(*kept)
    }

    pub fn forget_old(&mut self, now: Instant) {
        while self
            .kept
            .pop_oldest_if(|(_, until)| *until <= now)
            .is_some()
        {}
    }
}
