//! A token bucket, kept as the time by which all that was charged is paid for.

use lantern_safety::{Duration, Instant};

/// A debt that is repaid at `PER_MILLI` units a millisecond. Its owner decides how much debt is too much.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit<const PER_MILLI: u64> {
    /// By a clock that ticks once for each unit, so that no small charge is rounded away.
    paid_at: u64,
}

impl<const PER_MILLI: u64> RateLimit<PER_MILLI> {
    /// How many units are owed.
    pub fn debt(&self, now: Instant) -> u64 {
        self.paid_at.saturating_sub(now.0 * PER_MILLI)
    }

    /// Whether what is owed takes less than `burst` to repay.
    pub fn allows(&self, now: Instant, burst: Duration) -> bool {
        self.debt(now) < burst.0 * PER_MILLI
    }

    /// Adds to the debt. Time spent with no debt earns no credit.
    pub fn charge(&mut self, now: Instant, units: u64) {
        self.paid_at = now.0 * PER_MILLI + self.debt(now) + units;
    }

    /// Takes up to so many units off the debt.
    pub fn refund(&mut self, units: u64) {
        self.paid_at = self.paid_at.saturating_sub(units);
    }
}

#[test]
fn small_charges_add_up_and_idle_time_earns_nothing() {
    let mut limit = RateLimit::<10>::default();
    let start = Instant(1_000);
    for _ in 0..20 {
        assert!(limit.allows(start, Duration(2)));
        limit.charge(start, 1);
    }
    assert!(!limit.allows(start, Duration(2)));

    let debts = [0, 1, 2, 3].map(|later| limit.debt(start + Duration(later)));
    assert_eq!(debts, [20, 10, 0, 0]);
}
