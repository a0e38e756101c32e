//! Back-pressure on finishing: how long to wait before a try, and how much to take on. Holders and collectors share it.

use crate::{
    replica::Replica,
    tuning::finish::{
        ALWAYS_AFFORDABLE, FIRST_RETRY, MAX_COLLECTED, MAX_LOCK_TIMEOUT, MAX_RETRY,
        MIN_LOCK_TIMEOUT, PERIOD, REFUSALS_PER_PERIOD, REGROWTH, SLOW_ROUND, TRIES_BEFORE_BACKOFF,
    },
};
use lantern_core::Backoff;
use lantern_protocol::{Lane, SignedTransfer};
use lantern_safety::{Duration, Instant};

#[derive(Debug, Default)]
pub(super) struct Pacing {
    settling_time: Duration,
}

impl Pacing {
    /// How long a lock that is not stuck may take to settle, as this period began.
    pub fn settling_time(&self) -> Duration {
        self.settling_time
    }

    /// How long a lock may stay open before it is overdue.
    pub fn lock_timeout(&self) -> Duration {
        self.settling_time.max(MIN_LOCK_TIMEOUT)
    }

    /// Estimates the settling time, from recent certificates and from the locks that are within their `timeout`.
    pub fn estimate_settling_time(&mut self, replica: &Replica, timeout: Duration) {
        let certificates = replica.certificate_delay();
        let backlog_age = certificates.since_prompt(replica.now().steady);

        // The oldest lock of a backlog has twice the mean age, and may be a period older by the next estimate. The third
        // mean age is a margin.
        let by_locks = replica.mean_lock_age(timeout).min(backlog_age) * 3 + PERIOD;
        let by_certificates = certificates.average() * 2;
        self.settling_time = by_locks.max(by_certificates).min(MAX_LOCK_TIMEOUT);
    }

    /// The wait after an account has had so many `tries`. It grows in proportion to the timeout.
    pub fn retry_after(&self, tries: u32, longest: Duration) -> Duration {
        let first = FIRST_RETRY * self.lock_timeout().0 / MIN_LOCK_TIMEOUT.0;
        Backoff { first, longest }.after(tries.saturating_sub(TRIES_BEFORE_BACKOFF))
    }

    /// Whether, as a collector, to batch an account that a holder has handed over.
    ///
    /// No holder is believed that it is stuck. A Byzantine one could have every live transfer batched twice. And honest
    /// ones each back off by themselves, so a hundred of them would still fill every period.
    ///
    /// So an account is left alone while it is in a batch that may yet be certified. But anyone can keep putting a
    /// transfer in batches that never are. That gives us its lock too, so we wait only until that is overdue here.
    pub fn is_worth_trying(&self, replica: &Replica, sender: &Lane) -> bool {
        let safety = replica.safety();
        let Some(locked) = safety.locks().of(sender) else {
            return false;
        };

        let backoff = self.retry_after(replica.overdue().tries(sender), MAX_RETRY);
        let has_waited =
            replica.now().steady >= locked.tried_at() + self.settling_time.max(backoff / 2);
        let is_overdue = replica
            .overdue()
            .through(sender)
            .is_some_and(|sequence| safety.locks().has(sender.slot(sequence)));
        let may_settle = !replica.is_frozen(sender) || replica.overdue().is_newly_frozen(sender);
        has_waited || (is_overdue && may_settle)
    }
}

/// How many transfers a collector may put in a batch.
#[derive(Debug)]
pub(super) struct BatchSize {
    most: usize,
    set_at: Instant,
}

impl Default for BatchSize {
    fn default() -> Self {
        Self {
            most: MAX_COLLECTED,
            set_at: Instant::ZERO,
        }
    }
}

impl BatchSize {
    /// The size at `now`, in a committee that tolerates so many `faults`.
    pub fn at(&self, now: Instant, faults: usize) -> usize {
        let least = ALWAYS_AFFORDABLE / faults.max(1);
        self.regrown(now).max(least).min(MAX_COLLECTED)
    }

    fn regrown(&self, now: Instant) -> usize {
        let regrown = (now - self.set_at).0 / REGROWTH.0;
        MAX_COLLECTED.min(self.most + regrown as usize)
    }

    /// A quorum `took` so long to answer a batch of so many transfers, or had not done so by then.
    pub fn on_answer(&mut self, now: Instant, answered: usize, took: Duration) {
        let affordable = answered * SLOW_ROUND.0 as usize / took.0.max(1) as usize;
        self.most = if took > SLOW_ROUND {
            affordable
        } else {
            self.regrown(now).max(affordable.min(2 * answered))
        };
        self.set_at = now;
    }
}

/// The part of `most` that a period may take on. It shrinks as our own queue grows, since most of what is then overdue
/// is still with its gateway.
pub(super) fn budget(replica: &Replica, most: usize) -> usize {
    most * PERIOD.0 as usize / (PERIOD + replica.queue_delay()).0 as usize
}

/// The most frozen accounts that are tried in a period.
pub(super) fn frozen_per_period(replica: &Replica) -> usize {
    REFUSALS_PER_PERIOD.div_ceil(replica.network().size())
}

/// The locks that are worth a vote. Until a contested slot settles, those behind it are not.
pub(super) fn finishable_locks(
    replica: &Replica,
    sender: &Lane,
) -> impl Iterator<Item = SignedTransfer> {
    let most = if replica.is_frozen(sender) {
        1
    } else {
        usize::MAX
    };
    replica.live_locks(sender).take(most)
}

#[test]
fn a_collector_in_debt_soon_sends_no_more_than_its_peers_take_in_a_second() {
    const FAULTS: usize = 33;
    let mut size = BatchSize::default();
    let mut now = Instant::ZERO;
    let mut round = |millis_per_transfer: u64| {
        let batch = size.at(now, FAULTS);
        let took = Duration(100 + millis_per_transfer * batch as u64);
        now = now + took;
        size.on_answer(now, batch, took);
        (batch, took)
    };

    assert_eq!(round(5).0, MAX_COLLECTED);
    assert!((0..100).all(|_| round(5).1 < SLOW_ROUND * 3 / 2));
    assert!((0..4).any(|_| round(0).0 == MAX_COLLECTED));
}
