//! Lantern Pay's rules, as state machines: inputs in, effects out.
//!
//! Nothing here touches a socket, a file, a clock or a source of randomness. The real processes and the
//! simulator drive the same code, so what is tested is what ships.

pub mod gateway;
mod limits;
pub mod validator;

pub use limits::RateLimit;

use lantern_protocol::Millis;
use lantern_safety::{Instant, Now, WallTime};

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
    fn typed(self) -> Now {
        Now {
            wall: WallTime(self.wall),
            steady: Instant(self.steady),
        }
    }
}
