//! A clock that runs only while collectors get a quorum's votes. A frozen account's first try is timed by it, so that no
//! outage uses that up.

use lantern_core::FIRST_RETRY;
use lantern_safety::{Duration, Instant, WallTime};

#[derive(Debug, Default)]
pub(super) struct FinishingTime {
    pub elapsed: Duration,
    /// When the newest certificate came, and when its batch was issued.
    came: Instant,
    issued: WallTime,
}

impl FinishingTime {
    /// A quorum has voted on a batch that was `issued` then, whatever it covered. A liar can repeat an old one, so that counts
    /// for nothing, unless our `wall` clock has gone back.
    pub fn on_certificate(&mut self, now: Instant, wall: WallTime, issued: WallTime) {
        if issued > self.issued || wall < self.issued {
            self.elapsed = self.elapsed + (now - self.came).min(FIRST_RETRY);
            (self.came, self.issued) = (now, issued.min(wall));
        }
    }
}
