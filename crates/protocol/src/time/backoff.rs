//! Exponential backoff. It is in this crate because links and wallets need it as well as the rules.

use super::Duration;
use std::ops::Add;

/// A wait that doubles with each failure, up to a limit.
///
/// `D` is the rules' [`Duration`], or the standard library's in code that has a real clock.
#[derive(Clone, Copy, Debug)]
pub struct Backoff<D = Duration> {
    /// The wait before it has doubled.
    pub first: D,
    /// The limit.
    pub longest: D,
}

impl<D: Copy + Ord + Add<Output = D>> Backoff<D> {
    /// The wait after it has doubled so many times.
    pub fn after(self, doublings: u32) -> D {
        // Any wait but zero reaches its limit in fewer doublings than a number has bits.
        let mut wait = self.first;
        for _ in 0..doublings.min(u64::BITS) {
            if wait >= self.longest {
                break;
            }
            wait = wait + wait;
        }
        wait.min(self.longest)
    }

    /// A `wait` that grows with the time since the first try, kept within the limits. That is
    /// exponential too, and needs no count of the tries.
    pub fn limit(self, wait: D) -> D {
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
