//! How many locks a validator shows to one caller each second.
//!
//! Locks can last for ever, and a question of forty bytes gets every lock of an account. A gateway asks on any client's
//! behalf, and the answers share its link with the votes, so a client that kept asking about one frozen account would stop
//! all of that gateway's payments. Long answers are therefore rationed, and the rest are refused as `Busy`. That delays
//! only those who ask about such accounts: an answer within the base depth is never refused.

use crate::validator::{
    caller::Source,
    tuning::net::{SHOWN_BURST, SHOWN_PER_MILLI},
};
use lantern_protocol::{BASE_DEPTH, wire::Rejection};
use lantern_safety::{Duration, Instant};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(super) struct LongAnswers {
    /// When each caller that is ahead of its ration will no longer be.
    paid_at: BTreeMap<Source, Instant>,
}

impl LongAnswers {
    /// Charges `source` for an answer with so many signed transfers, unless it has had too many.
    pub fn charge(
        &mut self,
        now: Instant,
        source: Source,
        signatures: usize,
    ) -> Result<(), Rejection> {
        if signatures <= usize::from(BASE_DEPTH) {
            return Ok(());
        }

        let paid_at = self.paid_at.entry(source).or_insert(now);
        if *paid_at > now + SHOWN_BURST {
            return Err(Rejection::Busy);
        }
        *paid_at = now.max(*paid_at) + Duration(signatures as u64 / SHOWN_PER_MILLI);
        Ok(())
    }

    pub fn forget_idle(&mut self, now: Instant) {
        self.paid_at.retain(|_, paid_at| *paid_at > now);
    }
}
