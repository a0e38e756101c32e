//! How many looks and lists a validator may send.
//!
//! Those are dropped when too many wait to be checked, so they fill no budget, and nothing else would slow a Byzantine
//! validator that sends them without end. An honest one sends only what it was asked for, and rations its long answers.
//! Whatever goes beyond that is not checked, and takes all of the link's budget for a while, so the link is not read.

use std::time::{Duration, Instant};

/// Validators do not ration an answer within the base depth, and none of those is longer than this.
const SHORT: usize = 4 << 10;

/// Validators' ration for long answers comes to 0.7 MB a second. This is 1 MB a second.
const TIME_PER_LONG_BYTE: Duration = Duration::from_micros(1);
/// How far ahead of that a link may get: a validator's own credit, and what a stalled link holds back.
const CREDIT: Duration = Duration::from_secs(10);

/// A link that breaks these rules is read at 100 KB a second.
const TIME_PER_EXCESS_BYTE: Duration = Duration::from_micros(10);

/// Some questions are never answered, and a validator must not save those up for ever. So each lapses after one or two
/// of these spans. Their number has no cap, since clients choose it, and an honest validator answers all after a stall.
const QUESTIONS_LAST: Duration = Duration::from_secs(30);

/// One link's account.
pub struct ReplyLimit {
    /// Questions that it has been sent and has not answered.
    asked: usize,
    /// How many of those were sent before the present span, and when they lapse.
    lapsing: usize,
    lapse_at: Instant,
    /// When its long answers so far will be paid for.
    paid_at: Instant,
    /// When its excess so far will be.
    excess_paid_at: Instant,
}

impl ReplyLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            asked: 0,
            lapsing: 0,
            lapse_at: now + QUESTIONS_LAST,
            paid_at: now,
            excess_paid_at: now,
        }
    }

    /// Notes that the validator is being asked for a look or a list.
    pub fn ask(&mut self, now: Instant) {
        if now >= self.lapse_at {
            self.asked -= self.lapsing;
            self.lapsing = self.asked;
            self.lapse_at = now + QUESTIONS_LAST;
        }
        self.asked += 1;
    }

    /// Takes an answer of so many `bytes`. If no honest validator would have sent it, says until when the link rests.
    pub fn spend(&mut self, now: Instant, bytes: usize) -> Result<(), Instant> {
        let is_long = bytes > SHORT;
        if self.asked == 0 || (is_long && self.paid_at > now + CREDIT) {
            self.excess_paid_at =
                self.excess_paid_at.max(now) + TIME_PER_EXCESS_BYTE * bytes as u32;
            return Err(self.excess_paid_at);
        }

        self.asked -= 1;
        self.lapsing = self.lapsing.saturating_sub(1);
        if is_long {
            self.paid_at = self.paid_at.max(now) + TIME_PER_LONG_BYTE * bytes as u32;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST_LOOK: usize = 720_000;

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
            for bytes in [SHORT; 5_000].into_iter().chain([LONGEST_LOOK]) {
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
            reply_limit.spend(now, LONGEST_LOOK).is_ok()
        });
        assert_eq!(taken.count(), 14);
    }
}
