//! Exponential backoff.

use lantern_safety::Duration;

/// A wait that doubles with each failure, up to a limit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    /// The wait after it has doubled so many times.
    pub fn after(self, doublings: u32) -> Duration {
        let wait = self.first.0.saturating_mul(2u64.saturating_pow(doublings));
        Duration(wait).min(self.longest)
    }

    /// A `wait` that grows with the time since the first try, kept within the limits. That is exponential too, and needs
    /// no count of the tries.
    pub fn limit(self, wait: Duration) -> Duration {
        wait.clamp(self.first, self.longest)
    }
}

#[test]
fn a_wait_doubles_until_its_limit_and_never_overflows() {
    let backoff = Backoff {
        first: Duration(3),
        longest: Duration(20),
    };
    let waits = [0, 1, 2, 3, u32::MAX].map(|doublings| backoff.after(doublings).0);
    assert_eq!(waits, [3, 6, 12, 20, 20]);
}
