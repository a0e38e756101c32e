//! How many bytes of one writer's letters a carrier takes.
//!
//! The carrier keeps the count, so that a liar cannot use it as a pipe. The writer keeps one too, for what it
//! asks: in a backlog every peer seems silent, and signing letters that would be dropped would lengthen it.

use lantern_protocol::{Millis, Network};

/// The bytes a millisecond that all writers together may send. Each has an equal part.
const RATE: u64 = 32 << 10;
/// What a letter costs beyond its mail.
const ENVELOPE: usize = 128;
const MAX_DEBT: Millis = 1_000;

/// Where a writer's letters have brought it, in an allowance of bytes that grows with the clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Postage(u64);

impl Postage {
    /// Pays for a letter that holds `mail`, unless the debt is too great already.
    pub fn pay(&mut self, network: &Network, mail: &[u8], now: Millis) -> bool {
        let rate = RATE.div_ceil(network.size() as u64);
        let is_allowed = self.0 < (now + MAX_DEBT) * rate;
        if is_allowed {
            self.0 = (now * rate).max(self.0) + (ENVELOPE + mail.len()) as u64;
        }
        is_allowed
    }
}
