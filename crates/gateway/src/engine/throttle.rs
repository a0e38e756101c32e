//! The rules' token bucket, for the engine's tasks, which read the real clock.

use lantern_core::RateLimit;
use lantern_protocol::time;
use std::time::{Duration, Instant};

/// A debt that is repaid at `PER_MILLI` units a millisecond.
pub struct Throttle<const PER_MILLI: u64> {
    origin: Instant,
    limit: RateLimit<PER_MILLI>,
}

impl<const PER_MILLI: u64> Throttle<PER_MILLI> {
    pub fn new(now: Instant) -> Self {
        Self {
            origin: now,
            limit: RateLimit::default(),
        }
    }

    pub fn charge(&mut self, now: Instant, units: u64) {
        self.limit.charge(self.steady(now), units);
    }

    /// How long it will take to repay the debt.
    pub fn time_owed(&self, now: Instant) -> Duration {
        Duration::from_millis(self.limit.debt(self.steady(now)).div_ceil(PER_MILLI))
    }

    fn steady(&self, now: Instant) -> time::Instant {
        time::Instant(now.saturating_duration_since(self.origin).as_millis() as u64)
    }
}
