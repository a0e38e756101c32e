//! Back-pressure on finishing: how long to wait before a try, and how much to take on. Holders and collectors share it.

use super::{share::Share, under_way::UnderWay};
use crate::{
    replica::Replica,
    tuning::{
        MAX_RETRY,
        finish::{
            ALWAYS_AFFORDABLE, MAX_COLLECTED, MAX_LOCK_TIMEOUT, MIN_LOCK_TIMEOUT, PERIOD,
            REFUSALS_PER_PERIOD, TRANSFERS_PER_PERIOD, TRIES_BEFORE_BACKOFF,
        },
        intake::FEW,
        replica::PROMPT_CERTIFICATE,
    },
};
use lantern_core::{Backoff, FIRST_RETRY, PROMPT};
use lantern_protocol::{Lane, SignedTransfer};
use lantern_safety::{Duration, Hasher, Instant};

#[derive(Debug)]
pub(super) struct Pacing {
    settling_time: Duration,
    /// The longest that a quorum has lately taken to answer a batch of ours, and when that was.
    slowest_round: (Duration, Instant),
    /// How many transfers have settled, and when that last changed.
    settled: (u64, Instant),
    pub under_way: UnderWay,
    pub share: Share,
}

impl Pacing {
    pub fn new(hasher: &Hasher) -> Self {
        Self {
            settling_time: Duration::ZERO,
            slowest_round: Default::default(),
            settled: Default::default(),
            under_way: UnderWay::new(hasher),
            share: Share::default(),
        }
    }

    /// Until when an account that is due should wait for a try that is under way. To be due, it has waited for about a first
    /// retry already, however lately we were asked to vote.
    pub fn end_of_try(&self, sender: &Lane, now: Instant) -> Option<Instant> {
        let since = self.under_way.since(sender)?.min(now - FIRST_RETRY);
        Some(since + self.patience(now)).filter(|&end| now < end)
    }

    /// How long another collector's round may take before it is taken for lost. Liars cannot slow a quorum, so they cannot raise this.
    pub fn patience(&self, now: Instant) -> Duration {
        (self.round_time(now) * 2).min(MAX_LOCK_TIMEOUT)
    }

    pub fn on_round(&mut self, took: Duration, now: Instant) {
        if took >= self.round_time(now) {
            self.slowest_round = (took, now);
        }
    }

    /// Among 100, our turns are five seconds apart. So a slow one is remembered for longer than that.
    fn round_time(&self, now: Instant) -> Duration {
        let (took, at) = self.slowest_round;
        took / (1 + (now - at).0 / MAX_RETRY.0)
    }

    /// How long a lock that is not stuck may take to settle, as this period began.
    pub fn settling_time(&self) -> Duration {
        self.settling_time
    }

    /// How long a lock may stay open before it is overdue.
    pub fn lock_timeout(&self) -> Duration {
        self.settling_time.max(MIN_LOCK_TIMEOUT)
    }

    /// The same for a stranger's, which nobody answers for. It is shorter while prompt certificates show that there is no backlog.
    pub fn strangers_timeout(&self, replica: &Replica) -> Duration {
        let backlog_age = (replica.certificate_delay()).since_prompt(replica.now().steady);
        match backlog_age < PROMPT_CERTIFICATE {
            true => (self.settling_time - PERIOD).max(PROMPT_CERTIFICATE),
            false => self.lock_timeout(),
        }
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

    /// Whether something has settled since the last call, after a standstill. Tries that were made in that could not succeed.
    /// A liar cannot make a standstill while anyone pays, nor end one without a quorum.
    pub fn has_resumed(&mut self, replica: &Replica) -> bool {
        let (transfers, now) = (replica.safety().ledger().transfers(), replica.now().steady);
        if transfers == self.settled.0 {
            return false;
        }
        let was_standstill = self.is_standstill(now);
        self.settled = (transfers, now);
        was_standstill
    }

    /// Whether nothing has settled for two lock timeouts.
    pub fn is_standstill(&self, now: Instant) -> bool {
        now >= self.settled.1 + self.lock_timeout() * 2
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
    /// While rounds are slow, a collector's batch is waited for longer: until our own second try.
    pub fn is_worth_trying(&self, replica: &Replica, sender: &Lane) -> bool {
        let safety = replica.safety();
        let Some(locked) = safety.locks().of(sender) else {
            return false;
        };

        let (now, tries) = (replica.now().steady, replica.overdue().tries(sender));
        let patience = self.patience(now);
        let is_under_way = |since| now < since + patience;
        if patience > PROMPT && tries < 2 && self.under_way.since(sender).is_some_and(is_under_way)
        {
            return false;
        }

        let backoff = self.retry_after(tries, MAX_RETRY);
        let has_waited = now >= locked.tried_at() + self.settling_time.max(backoff / 2);
        let is_overdue = replica
            .overdue()
            .through(sender)
            .is_some_and(|sequence| safety.locks().has(sender.slot(sequence)));
        let may_settle = !replica.is_frozen(sender) || replica.overdue().is_newly_frozen(sender);
        has_waited || (is_overdue && may_settle)
    }
}

/// How many transfers a collector may have out for votes. It tends to what most peers get through in [`PROMPT`].
#[derive(Debug)]
pub(super) struct Window(usize);

impl Default for Window {
    fn default() -> Self {
        Self(MAX_COLLECTED)
    }
}

impl Window {
    /// The room beside `unanswered` batches of these lengths. A short one still costs every peer a sync and a certificate.
    pub fn room(&self, unanswered: impl Iterator<Item = usize>) -> usize {
        let taken = unanswered.map(|length| length.max(MAX_COLLECTED / 2));
        self.0.saturating_sub(taken.sum())
    }

    /// A majority `took` so long to answer a batch of so many transfers, or a quorum had not done so by then.
    pub fn on_answer(&mut self, faults: usize, answered: usize, took: Duration) {
        let affordable = answered * PROMPT.0 as usize / took.0.max(1) as usize;
        let size = match affordable.checked_sub(answered) {
            Some(spare) => self.0 + spare,
            None => affordable,
        };
        let repaid = ALWAYS_AFFORDABLE / faults.max(1);
        self.0 = size.clamp(repaid.min(MAX_COLLECTED), TRANSFERS_PER_PERIOD + repaid);
    }
}

/// The part of a `budget` to hand to a collector that takes `poll_time` to answer us.
///
/// It reads our requests in order, and only as fast as it can spare the time. So our polls, fetches and votes wait behind
/// whatever it has yet to read, and those are what would release the locks. The part halves for each period that it is late.
pub(super) fn room_at(replica: &Replica, budget: usize, poll_time: Duration) -> usize {
    let periods = (poll_time - FIRST_RETRY - replica.queue_delay()).0 / PERIOD.0;
    let part = budget.unbounded_shr(periods.try_into().unwrap_or(u32::MAX));
    part.max(FEW.min(budget))
}

/// The most frozen accounts that are tried in a period.
pub(super) fn frozen_per_period(replica: &Replica) -> usize {
    REFUSALS_PER_PERIOD.div_ceil(replica.network().size())
}

/// The locks that are worth a vote. Until a contested slot settles, those behind it are not. A run must also fit in one
/// batch, since a validator that is short of room refuses a longer one.
pub(super) fn finishable_locks(
    replica: &Replica,
    sender: &Lane,
) -> impl Iterator<Item = SignedTransfer> {
    let most = if replica.is_frozen(sender) {
        1
    } else {
        MAX_COLLECTED
    };
    replica.live_locks(sender).take(most)
}

#[test]
fn a_collector_in_debt_soon_sends_no_more_than_its_peers_take_in_a_second() {
    const FAULTS: usize = 33;
    let mut window = Window::default();
    let mut round = |millis_per_transfer: u64| {
        let batch = window.room(std::iter::empty()).min(MAX_COLLECTED);
        let took = Duration(100 + millis_per_transfer * batch as u64);
        window.on_answer(FAULTS, batch, took);
        (batch, took)
    };

    assert_eq!(round(5).0, MAX_COLLECTED);
    assert!((0..100).all(|_| round(5).1 < PROMPT * 3 / 2));
    assert!((0..4).any(|_| round(0).0 == MAX_COLLECTED));
}
