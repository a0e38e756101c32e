//! How much account information, and how many lists of undecided transfers, a validator may send.
//!
//! Other replies hold part of their link's budget until they are handled, so a validator that sends
//! too many is no longer read. These two kinds are dropped when too many wait to be checked, so they
//! get no such back-pressure, and a Byzantine validator could send them without end.
//!
//! An honest validator sends only what it was asked for, and limits the rate of its long replies.
//! A reply beyond that is not checked, and its link is not read for a time in proportion to its size.

use super::throttle::Throttle;
use std::time::{Duration, Instant};

/// Validators do not limit a reply within the base depth, and none of those is longer than this.
pub const SHORT: usize = 4 << 10;

/// The rate of long replies: 1 MB a second. Validators limit themselves to 0.7.
const LONG_BYTES_PER_MILLI: u64 = 1_000;

/// How far ahead of that a link may get: a validator's own burst, and what a stalled link holds back.
const BURST: Duration = Duration::from_secs(10);

/// A link that breaks these rules is read at 100 KB a second.
const EXCESS_BYTES_PER_MILLI: u64 = 100;

/// Some questions are never answered, and a validator must not save those up for ever. So each lapses after one or two
/// of these spans. Their number has no cap, since clients choose it, and an honest validator answers all after a stall.
const QUESTIONS_LAST: Duration = Duration::from_secs(30);

/// The limit of one link.
pub struct ReplyLimit {
    /// Questions that it has been sent and has not answered.
    asked: usize,
    /// How many of those were sent before the present span, and when they lapse.
    lapsing: usize,
    lapse_at: Instant,
    long: Throttle<LONG_BYTES_PER_MILLI>,
    excess: Throttle<EXCESS_BYTES_PER_MILLI>,
    /// Until when it is shunned, for a long reply that broke these rules.
    shunned_until: Instant,
}

impl ReplyLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            asked: 0,
            lapsing: 0,
            lapse_at: now + QUESTIONS_LAST,
            long: Throttle::new(now),
            excess: Throttle::new(now),
            shunned_until: now,
        }
    }

    /// Notes that the validator is being asked for account information or a list.
    pub fn ask(&mut self, now: Instant) {
        if now >= self.lapse_at {
            self.asked -= self.lapsing;
            self.lapsing = self.asked;
            self.lapse_at = now + QUESTIONS_LAST;
        }
        self.asked += 1;
    }

    /// For how much longer its link is not read.
    pub fn rest(&self, now: Instant) -> Duration {
        self.excess.time_owed(now)
    }

    /// Until when nothing that it writes is relayed, if that is so `now`.
    pub fn shunned(&self, now: Instant) -> Option<Instant> {
        Some(self.shunned_until).filter(|&until| now < until)
    }

    /// Counts a reply of so many `bytes`. If no honest validator would have sent it, returns the
    /// time until which the link must not be read.
    pub fn spend(&mut self, now: Instant, bytes: usize) -> Result<(), Instant> {
        let is_long = bytes > SHORT;
        if self.asked == 0 || (is_long && self.long.time_owed(now) > BURST) {
            self.excess.charge(now, bytes as u64);
            if is_long {
                self.shunned_until = now + QUESTIONS_LAST;
            }
            return Err(now + self.excess.time_owed(now));
        }

        self.asked -= 1;
        self.lapsing = self.lapsing.saturating_sub(1);
        if is_long {
            self.long.charge(now, bytes as u64);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST_INFO: usize = 720_000;

    #[test]
    fn answers_to_nothing_rest_the_link_for_their_length() {
        let now = Instant::now();
        let mut reply_limit = ReplyLimit::new(now);
        for second in 1..=3 {
            let until = now + Duration::from_secs(second);
            assert_eq!(reply_limit.spend(now, 100_000), Err(until));
        }
    }

    #[test]
    fn an_honest_validator_at_its_full_ration_is_never_held_up() {
        let began = Instant::now();
        let mut reply_limit = ReplyLimit::new(began);
        for second in 0..600_u64 {
            // The first four come at once, on the validator's credit.
            let now = began + Duration::from_secs(second.saturating_sub(3));
            for bytes in [SHORT; 5_000].into_iter().chain([LONGEST_INFO]) {
                reply_limit.ask(now);
                assert_eq!(reply_limit.spend(now, bytes), Ok(()));
            }
        }
    }

    #[test]
    fn an_honest_validator_may_answer_a_whole_flood_of_questions_after_a_stall() {
        const FLOOD: usize = 50_000;
        let began = Instant::now();
        let mut reply_limit = ReplyLimit::new(began);
        (0..FLOOD).for_each(|_| reply_limit.ask(began));

        let after_the_stall = began + Duration::from_secs(20);
        let taken = (0..=FLOOD).filter(|_| reply_limit.spend(after_the_stall, 100).is_ok());
        assert_eq!(taken.count(), FLOOD);
    }

    #[test]
    fn a_byzantine_validator_cannot_save_questions_up_for_ever() {
        let began = Instant::now();
        let mut reply_limit = ReplyLimit::new(began);
        let times = (0..600).map(|second| began + Duration::from_secs(second));
        times.for_each(|now| reply_limit.ask(now));

        let taken = (0..600).filter(|_| reply_limit.spend(began, 100).is_ok());
        assert_eq!(taken.count(), 60);
    }

    #[test]
    fn a_client_that_keeps_asking_buys_a_byzantine_validator_no_more_long_answers() {
        let now = Instant::now();
        let mut reply_limit = ReplyLimit::new(now);
        let taken = (0..1_000).filter(|_| {
            reply_limit.ask(now);
            reply_limit.spend(now, LONGEST_INFO).is_ok()
        });
        assert_eq!(taken.count(), 14);
    }
}
