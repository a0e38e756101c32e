//! The transfers that left the pool with no outcome, and that [some validator may hold](super::sendings).
//!
//! A rival is handed the first transfer, and is not forwarded. No timer ends that: a lock never expires, and validators
//! that are apart or full may never finish it. Only a refusal frees the slot, or the need for room.

use super::{Pooled, sendings::Sendings};
use crate::{Failure, context::Context, tuning::pool as tuning};
use hashlink::LruCache;
use lantern_protocol::{SignedTransfer, Slot, Transfer};

struct Kept {
    signed: SignedTransfer,
    sendings: Sendings,
    /// The rival that its client was told to send, since that is out already.
    known_rival: Option<Box<Transfer>>,
}

pub struct LetGo {
    /// In the order in which they were last let go.
    kept: LruCache<Slot, Kept, ahash::RandomState>,
    has_overflowed: bool,
}

impl LetGo {
    pub fn new(context: &Context) -> Self {
        Self {
            kept: LruCache::with_hasher(tuning::MAX_LET_GO, context.hasher()),
            has_overflowed: false,
        }
    }

    /// Whether it has forgotten a transfer since the last call.
    pub fn take_overflow(&mut self) -> bool {
        std::mem::take(&mut self.has_overflowed)
    }

    /// Takes a transfer that has left the pool for this `failure`, and tells whoever waits for it.
    pub fn take(&mut self, context: &mut Context, pooled: &Pooled, failure: &Failure) {
        let (signed, sendings) = (pooled.signed, pooled.sendings);
        let (slot, answer) = (signed.transfer.slot(), sendings.answer(failure));
        (pooled.tickets()).for_each(|ticket| context.unconfirm(ticket, slot, &answer));

        if sendings.may_be_held() {
            let rival = answer.proof.map(|proof| Box::new(proof.first.transfer));
            let earlier = self
                .kept
                .peek(&slot)
                .filter(|it| it.signed.transfer == signed.transfer);
            let kept = Kept {
                signed,
                sendings,
                known_rival: rival.or_else(|| earlier?.known_rival.clone()),
            };
            let is_full = self.kept.len() == self.kept.capacity();
            self.has_overflowed |= self.kept.insert(slot, kept).is_none() && is_full;
        } else if let Some(kept) = self.kept.peek(&slot)
            && kept.signed.transfer == signed.transfer
        {
            self.kept.remove(&slot);
        }
    }

    /// The sendings with which `signed` enters the pool, or else the other transfer that has its slot.
    pub fn admit(&self, signed: &SignedTransfer) -> Result<Sendings, Box<SignedTransfer>> {
        let Some(kept) = self.kept.peek(&signed.transfer.slot()) else {
            return Ok(Sendings::default());
        };
        let is_out = kept.signed.transfer == signed.transfer
            || kept.known_rival.as_deref() == Some(&signed.transfer);
        (is_out.then_some(kept.sendings)).ok_or_else(|| Box::new(kept.signed))
    }

    /// The sendings of the transfer that it has for `slot`.
    pub fn sendings(&self, slot: Slot) -> Option<Sendings> {
        Some(self.kept.peek(&slot)?.sendings)
    }
}
