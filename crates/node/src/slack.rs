//! How much of their time the verifying threads have lately had to spare.
//!
//! That decides whether a batch which may wait for its vouch does so. To wait saves most of its cost, and delays its vote by
//! up to its gateway's round trip. So the further the gateway, the less slack there must be. A thread that is kept off its
//! core counts as busy, so stolen time has the same effect as load.
//!
//! While the rules are behind, verifying is [held back](crate::verify_ahead), so its threads seem idle beside any queue. That case is
//! judged by the queue itself. Rules that are busy and keep up are no reason to wait: a far vote would only come a round trip later.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// About how far back it looks: several groups, and less than a burst.
const MEMORY: Duration = Duration::from_millis(100);

/// A batch from next door waits once under half of the time is spare, and one from this far away once under a quarter is.
const FAR: Duration = Duration::from_millis(50);

/// Whether gateways' messages `queue` here for longer than a wait for a vouch would add, if their gateway is this `round_trip` away.
pub(crate) fn is_queue_long(queue: Duration, round_trip: Duration) -> bool {
    queue > round_trip.max(FAR)
}

pub(crate) struct Slack(Mutex<State>);

struct State {
    threads: usize,
    busy: usize,
    /// A moving average of the share of threads that were idle, and when it was taken.
    idle: f64,
    at: Instant,
}

impl Slack {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(State {
            threads: 1,
            busy: 0,
            idle: 1.0,
            at: now,
        }))
    }

    /// One of so many `threads` begins on some work.
    pub fn begin(&self, now: Instant, threads: usize) {
        let mut state = self.0.lock();
        state.advance(now);
        state.threads = threads;
        state.busy += 1;
    }

    /// It has ended that.
    pub fn end(&self, now: Instant) {
        let mut state = self.0.lock();
        state.advance(now);
        state.busy -= 1;
    }

    /// Whether a batch had better wait for its vouch, if its gateway is this `round_trip` away.
    pub fn is_short(&self, now: Instant, round_trip: Duration) -> bool {
        let mut state = self.0.lock();
        state.advance(now);
        state.idle < FAR.div_duration_f64(FAR + round_trip) / 2.0
    }
}

impl State {
    fn advance(&mut self, now: Instant) {
        let idle = self.threads.saturating_sub(self.busy) as f64 / self.threads as f64;
        let kept = (-(now - self.at).div_duration_f64(MEMORY)).exp();
        self.idle = idle + (self.idle - idle) * kept;
        self.at = self.at.max(now);
    }
}

#[test]
fn near_batches_wait_first_and_far_ones_only_when_hardly_a_thread_is_idle() {
    let mut now = Instant::now();
    let slack = Slack::new(now);
    let mut waits = Vec::new();
    for _ in 0..8 {
        slack.begin(now, 8);
        now += 10 * MEMORY;
        waits.push([0, 220].map(|ms| slack.is_short(now, Duration::from_millis(ms))));
    }
    assert_eq!(waits[..3], [[false, false]; 3]);
    assert_eq!(waits[4..7], [[true, false]; 3]);
    assert_eq!(waits[7], [true, true]);

    (0..8).for_each(|_| slack.end(now));
    assert!(!slack.is_short(now + MEMORY, Duration::ZERO));
}
