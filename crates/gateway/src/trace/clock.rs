//! Tells a link's way out from its way back, with no agreement between the clocks at its ends.
//!
//! The time from sending a batch, by our clock, to its arrival, by the validator's, is the true delay plus the
//! clocks' unknown offset. That offset is the same for every batch, so it cancels when we subtract the least such
//! time that the link has lately shown. What is left is how much longer than usual this batch took. The way back
//! is treated alike. The two least times add up to the link's bare round trip, in which the offset cancels too.
//! How that round trip divides between the two directions cannot be known, so it is a stage of its own.

use std::time::{Duration, Instant};

/// The least times are those of the last one or two periods of this length. Clocks that drift apart by 50 parts in
/// a million then move at most 3 ms between stages. A delay that lasts any longer counts as the round trip.
const PERIOD: Duration = Duration::from_secs(30);

/// The apparent delay of each direction, in microseconds. Each includes the clocks' offset, so may be negative.
#[derive(Clone, Copy)]
pub struct Delays {
    pub out: i128,
    pub back: i128,
}

impl Delays {
    fn min(self, other: Self) -> Self {
        Self {
            out: self.out.min(other.out),
            back: self.back.min(other.back),
        }
    }
}

/// The least delays that one connection has lately shown.
pub struct Baseline {
    period_began: Instant,
    this_period: Delays,
    last_period: Delays,
}

impl Baseline {
    pub fn new(now: Instant, delays: Delays) -> Self {
        Self {
            period_began: now,
            this_period: delays,
            last_period: delays,
        }
    }

    /// Takes one more vote's `delays`. Returns by how much each exceeds the least, which is never negative.
    pub fn excess(&mut self, now: Instant, delays: Delays) -> Delays {
        if now >= self.period_began + 2 * PERIOD {
            *self = Self::new(now, delays);
        } else if now >= self.period_began + PERIOD {
            self.period_began = now;
            self.last_period = std::mem::replace(&mut self.this_period, delays);
        }
        self.this_period = self.this_period.min(delays);

        let least = self.this_period.min(self.last_period);
        Delays {
            out: delays.out - least.out,
            back: delays.back - least.back,
        }
    }
}
