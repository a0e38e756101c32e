//! How many locks a validator shows to one caller each second.
//!
//! Locks can last for ever, and a question of forty bytes gets every lock of an account. A gateway asks on any client's
//! behalf, and the answers share its link with the votes, so a client that kept asking about one frozen account would stop
//! all of that gateway's payments. Long answers are therefore rationed, and the rest are refused as `Busy`. That delays
//! only those who ask about such accounts: an answer within the base depth is never refused.

use super::Source;
use lantern_protocol::{BASE_DEPTH, Millis, wire::Rejection};
use std::collections::BTreeMap;

/// About the longest look each second, which is 0.7 MB.
const SIGNATURES_PER_MS: usize = 4;

/// How far ahead of that a caller may get.
const CREDIT: Millis = 3_000;

#[derive(Debug, Default)]
pub(super) struct Showing {
    /// When each caller that is ahead of its ration will no longer be.
    paid_at: BTreeMap<Source, Millis>,
}

impl Showing {
    /// Charges `source` for an answer with so many signed transfers, unless it has had too many.
    pub fn charge(
        &mut self,
        now: Millis,
        source: Source,
        signatures: usize,
    ) -> Result<(), Rejection> {
        if signatures <= usize::from(BASE_DEPTH) {
            return Ok(());
        }

        let paid_at = self.paid_at.entry(source).or_insert(now);
        if *paid_at > now + CREDIT {
            return Err(Rejection::Busy);
        }
        *paid_at = now.max(*paid_at) + (signatures / SIGNATURES_PER_MS) as Millis;
        Ok(())
    }

    pub fn forget_idle(&mut self, now: Millis) {
        self.paid_at.retain(|_, paid_at| *paid_at > now);
    }
}
