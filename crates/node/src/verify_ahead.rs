//! How far verifying may run ahead of the rules.
//!
//! Back-pressure from the rules to the verifying threads. When the rules are behind, listed
//! gateways' messages are held back unverified. To verify a batch that must then wait would take
//! processor time from the rules, which are the bottleneck. It may also be wasted, since a vouch
//! that arrives meanwhile makes verifying far cheaper.
//!
//! A message counts only once it is in the rules' queue, which always drains. Before that it may be waiting for an earlier
//! one that is still unverified, and to hold that one back would be a deadlock.
//!
//! Only a gateway that is over its equal share of the limit is held back. A Byzantine gateway can
//! make its own messages wait for the rules as long as it likes, and that must delay nobody else.
//! For the same reason, the delay that this validator reports is the median gateway's, and not the
//! mean.

use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// About 7,000 transfers: enough that the rules never run dry while the next batches are verified.
const MOST_BYTES: usize = 1 << 20;

/// A gateway polls every second, so one that has been silent for this long is gone.
const GONE_AFTER: Duration = Duration::from_secs(2);

pub(crate) struct VerifyAhead {
    /// Stops or resumes the verifying of one gateway's messages.
    hold: Box<dyn Fn(u64, bool) + Send + Sync>,
    gateways: Mutex<Vec<Gateway>>,
}

#[derive(Clone, Default)]
struct Gateway {
    /// The bytes that are verified, and wait for the rules.
    bytes: usize,
    is_held: bool,
    /// When its latest message was handled, and how long after arriving.
    handled: Option<(Instant, Duration)>,
}

/// One verified message's part of the limit, from [`Ahead::count`] until it is dropped.
pub(crate) struct Ahead {
    verify_ahead: Arc<VerifyAhead>,
    gateway: usize,
    bytes: usize,
    is_counted: bool,
    arrived: Instant,
}

impl VerifyAhead {
    pub fn new(hold: impl Fn(u64, bool) + Send + Sync + 'static, gateways: usize) -> Arc<Self> {
        Arc::new(Self {
            hold: Box::new(hold),
            gateways: Mutex::new(vec![Gateway::default(); gateways]),
        })
    }

    pub fn add(self: &Arc<Self>, gateway: usize, bytes: usize, arrived: Instant) -> Ahead {
        Ahead {
            verify_ahead: self.clone(),
            gateway,
            bytes,
            is_counted: false,
            arrived,
        }
    }

    /// How long the median gateway's messages wait, from arriving to being handled.
    pub fn queue(&self, now: Instant) -> Duration {
        let gateways = self.gateways.lock();
        let lately = gateways
            .iter()
            .filter_map(|gateway| gateway.handled)
            .filter(|(at, _)| now < *at + GONE_AFTER);
        let mut waits: Vec<_> = lately.map(|(_, wait)| wait).collect();
        waits.sort_unstable();
        waits
            .get(waits.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or_default()
    }

    /// How long this gateway's latest message waited.
    ///
    /// A gateway takes whatever its votes take beyond this for the network's delay, and widens its window by that. Gateways
    /// are served in turn, so one with a wider window has a longer wait. If it were told the median, it would take the
    /// difference for delay, and widen its window without end.
    pub fn wait_of(&self, gateway: usize) -> Duration {
        let handled = self.gateways.lock()[gateway].handled;
        handled.map_or(Duration::ZERO, |(_, wait)| wait)
    }

    fn change(&self, gateway: usize, change: impl FnOnce(&mut Gateway)) {
        let mut gateways = self.gateways.lock();
        change(&mut gateways[gateway]);
        let is_spent = gateways.iter().map(|gateway| gateway.bytes).sum::<usize>() > MOST_BYTES;
        let share = MOST_BYTES / gateways.len();
        for (Gateway { bytes, is_held, .. }, source) in gateways.iter_mut().zip(0..) {
            if *is_held != (is_spent && *bytes > share) {
                *is_held = !*is_held;
                (self.hold)(source, *is_held);
            }
        }
    }
}

impl Ahead {
    /// The message is joining the rules' queue.
    pub fn count(&mut self) {
        assert!(!self.is_counted, "a message is queued once");
        self.is_counted = true;
        self.verify_ahead
            .change(self.gateway, |gateway| gateway.bytes += self.bytes);
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        if !self.is_counted {
            return;
        }

        let now = Instant::now();
        self.verify_ahead.change(self.gateway, |gateway| {
            gateway.bytes -= self.bytes;
            gateway.handled = Some((now, now - self.arrived));
        });
    }
}

#[test]
fn a_minority_of_gateways_cannot_make_the_rules_seem_behind() {
    let verify_ahead = VerifyAhead::new(|_, _| {}, 5);
    let hour = Duration::from_secs(3600);
    let now = Instant::now();
    let wait = Duration::from_secs(1);
    let waited =
        |gateway: usize, wait| verify_ahead.gateways.lock()[gateway].handled = Some((now, wait));
    assert_eq!(verify_ahead.queue(now), Duration::ZERO);
    [hour, Duration::ZERO]
        .into_iter()
        .enumerate()
        .for_each(|(gateway, wait)| waited(gateway, wait));
    assert_eq!(verify_ahead.queue(now), Duration::ZERO);
    waited(2, wait);
    assert_eq!(verify_ahead.queue(now), wait);
    assert_eq!(verify_ahead.queue(now + GONE_AFTER), Duration::ZERO);
}
