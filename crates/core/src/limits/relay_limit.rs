//! A token bucket for one validator's relayed messages.
//!
//! A gateway keeps one for each validator, so that a Byzantine validator cannot flood its links. The validator keeps one
//! too, for what it asks: in a backlog every peer seems silent, and to sign messages that would be dropped would
//! lengthen that backlog. Both must use the same numbers, so those are here and not with either's tuning.

use super::RateLimit;
use lantern_protocol::Network;
use lantern_safety::{Duration, Instant};

/// The bytes a millisecond that all validators together may have relayed. Each has an equal part.
const BYTES_PER_MILLI: u64 = 32 << 10;

/// What a relayed message costs beyond its payload: its signature and its framing.
const ENVELOPE_BYTES: usize = 128;

/// How far ahead of its rate a validator may get.
const BURST: Duration = Duration(1_000);

/// How much more one validator may have relayed.
#[derive(Clone, Copy, Debug, Default)]
pub struct RelayLimit(RateLimit<BYTES_PER_MILLI>);

impl RelayLimit {
    /// Whether a message of any size could be paid for now.
    pub fn is_allowed(&self, now: Instant) -> bool {
        self.0.allows(now, BURST)
    }

    /// Pays for a message whose payload has so many `bytes`, unless the debt is too great already.
    pub fn pay(&mut self, network: &Network, bytes: usize, now: Instant) -> bool {
        self.pay_from_part(network, 1, bytes, now)
    }

    /// As [`Self::pay`], for a bucket that fills at one of so many `parts` of a validator's rate.
    pub fn pay_from_part(
        &mut self,
        network: &Network,
        parts: usize,
        bytes: usize,
        now: Instant,
    ) -> bool {
        let is_allowed = self.is_allowed(now);
        if is_allowed {
            let cost = (ENVELOPE_BYTES + bytes) * parts * network.size();
            self.0.charge(now, cost as u64);
        }
        is_allowed
    }
}
