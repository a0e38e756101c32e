//! The time between batches, or between quorum reads, while validators keep up.
//!
//! Each batch costs every validator a vote and a certificate, whatever its size, so batches should be few. But a transfer
//! waits for its batch, so they should be frequent. The sum of the two costs is least if the time between batches grows
//! with the square root of the load. So a lone payment leaves at once, and a busy gateway sends large batches.

use super::tuning::pace as tuning;
use lantern_safety::{Duration, Instant};

/// The time between batches, which is at its `longest` from `full_rate` arrivals a second.
pub struct Pace {
    longest: Duration,
    full_rate: u64,
    /// A moving average of the arrivals a second.
    rate: u64,
    last: Instant,
}

impl Pace {
    pub fn new(longest: Duration, full_rate: u64) -> Self {
        Self {
            longest,
            full_rate,
            rate: 0,
            last: Instant::ZERO,
        }
    }

    pub fn interval(&self) -> Duration {
        let percent = (10_000 * self.rate.min(self.full_rate) / self.full_rate).isqrt();
        self.longest * percent / 100
    }

    /// When the next may leave, which is no sooner than `least` after the last.
    pub fn due_after(&self, least: Duration) -> Instant {
        self.last + self.interval().max(least)
    }

    /// When the last one left.
    pub fn last(&self) -> Instant {
        self.last
    }

    /// Notes that a batch of `count` has left.
    pub fn sent(&mut self, now: Instant, count: usize) {
        let elapsed = now - self.last;
        let added = count as u64 * 1_000 / elapsed.max(tuning::HORIZON).0;
        let kept = self.rate * (tuning::HORIZON - elapsed).0 / tuning::HORIZON.0;
        self.rate = kept + added;
        self.last = now;
    }
}
