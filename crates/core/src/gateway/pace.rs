//! When the next batch leaves.

use lantern_protocol::Millis;

/// How far back the rate of arrivals looks.
const HORIZON: Millis = 500;

/// The time between batches grows with the square root of the load, up to `longest` at `full_rate`. That
/// is the interval at which the wait and the batches' fixed costs are together the least.
pub struct Pace {
    longest: Millis,
    full_rate: u64,
    /// Arrivals a second.
    rate: u64,
    last: Millis,
}

impl Pace {
    pub fn new(longest: Millis, full_rate: u64) -> Self {
        Self {
            longest,
            full_rate,
            rate: 0,
            last: 0,
        }
    }

    fn interval(&self) -> Millis {
        let percent = (10_000 * self.rate.min(self.full_rate) / self.full_rate).isqrt();
        self.longest * percent / 100
    }

    /// When the next may leave, which is no sooner than `least` after the last.
    pub fn due_after(&self, least: Millis) -> Millis {
        self.last + self.interval().max(least)
    }

    pub fn sent(&mut self, now: Millis, count: usize) {
        let elapsed = now - self.last;
        let added = count as u64 * 1_000 / elapsed.max(HORIZON);
        self.rate = self.rate * HORIZON.saturating_sub(elapsed) / HORIZON + added;
        self.last = now;
    }
}
