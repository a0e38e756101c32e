//! How many locks a validator shows to one caller each second.
//!
//! Locks can last for ever, and a question of forty bytes gets every lock of an account. A gateway asks on any client's
//! behalf, and the answers share its link with the votes, so a client that kept asking about one frozen account would stop
//! all of that gateway's payments. Long answers are therefore rate-limited, and the rest are refused as `Busy`. That delays
//! only those who ask about such accounts: an answer within the base depth is never refused.

use crate::{
    caller::Source,
    tuning::net::{SHOWN_BURST, SHOWN_PER_MILLI},
};
use lantern_core::RateLimit;
use lantern_protocol::{BASE_DEPTH, wire::RequestError};
use lantern_safety::Instant;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(crate) struct LongAnswers {
    /// Each caller that is in debt.
    limits: BTreeMap<Source, RateLimit<SHOWN_PER_MILLI>>,
}

impl LongAnswers {
    /// Charges `source` for an answer with so many signed transfers, unless it has had too many.
    pub fn charge(
        &mut self,
        now: Instant,
        source: Source,
        signatures: usize,
    ) -> Result<(), RequestError> {
        if signatures <= usize::from(BASE_DEPTH) {
            return Ok(());
        }

        let limit = self.limits.entry(source).or_default();
        if !limit.allows(now, SHOWN_BURST) {
            return Err(RequestError::Busy);
        }
        limit.charge(now, signatures as u64);
        Ok(())
    }

    pub fn forget_idle(&mut self, now: Instant) {
        self.limits.retain(|_, limit| limit.debt(now) > 0);
    }
}
