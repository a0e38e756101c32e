//! How many bytes of one writer's letters a carrier takes.
//!
//! The carrier keeps the count, so that a liar cannot use it as a pipe. The writer keeps one too, for what it
//! asks: in a backlog every peer seems silent, and signing letters that would be dropped would lengthen it.

use lantern_protocol::{Millis, Network};
use lantern_safety::Instant;

/// The bytes a millisecond that all writers together may send. Each has an equal part.
const RATE: u64 = 32 << 10;
/// What a letter costs beyond its mail.
const ENVELOPE: usize = 128;
const MAX_DEBT: Millis = 1_000;

/// Debts are kept in nanoseconds, so that no small letter's cost is rounded away.
const NANOS_PER_MILLI: u128 = 1_000_000;

/// A token bucket for one writer's letters: the time by which all that it has sent is paid for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Postage(u128);

impl Postage {
    /// Whether a letter of any size could be paid for now.
    pub fn is_allowed(&self, now: Instant) -> bool {
        self.0 < u128::from(now.0 + MAX_DEBT) * NANOS_PER_MILLI
    }

    /// Pays for a letter that holds so many bytes of `mail`, unless the debt is too great already.
    pub fn pay(&mut self, network: &Network, mail: usize, now: Instant) -> bool {
        self.pay_from_part(network, 1, mail, now)
    }

    /// As [`Self::pay`], for a bucket that fills at one of so many `parts` of a writer's rate.
    pub fn pay_from_part(
        &mut self,
        network: &Network,
        parts: usize,
        mail: usize,
        now: Instant,
    ) -> bool {
        if !self.is_allowed(now) {
            return false;
        }

        let bytes = (ENVELOPE + mail) as u128;
        let cost = bytes * (parts * network.size()) as u128 * NANOS_PER_MILLI / u128::from(RATE);
        self.0 = self.0.max(u128::from(now.0) * NANOS_PER_MILLI) + cost;
        true
    }
}
