//! What the rules of a validator and of a gateway share: the time, and the limits that both are built from.
//!
//! The rules are state machines: inputs in, effects out. Nothing in them touches a socket, a file, a clock or a source
//! of randomness, so the real processes and the simulator drive the same code.

mod claims;
mod limits;
mod tuning;

pub use claims::LineupMaker;
pub use limits::{Backoff, BoundedMap, RateLimit, RelayLimit};
pub use tuning::*;

use lantern_protocol::{Certificate, Millis};
use lantern_safety::{Duration, Instant, Now, WallTime};

/// An older batch gets no vote, which bounds how far a payer can backdate a receipt. No gateway waits this long for
/// votes, and the rest of it allows for clocks that are wrong. A genesis that allows a longer delay overrides it.
pub const MAX_BATCH_AGE: Duration = Duration(60_000);

/// Roughly how many bytes a certificate takes.
pub fn certificate_weight(certificate: &Certificate) -> usize {
    let votes = certificate.votes.iter();
    votes.map(|vote| 70 + 4 * vote.shortfalls.len()).sum()
}

/// The moment at which an input is handled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// The time of day. It may step. Only issue times, fences and turns use it.
    pub wall: Millis,
    /// A clock that never goes back, from any origin. Every timeout uses it.
    pub steady: Millis,
}

impl Time {
    /// The same moment, in types that keep the two clocks apart.
    pub fn typed(self) -> Now {
        Now {
            wall: WallTime(self.wall),
            steady: Instant(self.steady),
        }
    }
}
