//! Finishing's share of a validator that is short of time.
//!
//! With `f` silent, every quorum needs this validator's vote. None needs it to hand over or to collect: most of what is overdue
//! here has other holders, and each period has another collector. So while gateways' messages wait, it lets other holders go first,
//! and takes little of what it is handed. What is left, it does in proportion to the payments that it settles.
//!
//! That is never nothing, since all may be short of time, and it may be the only holder. And it is for dips alone: in a lasting
//! shortage it holds for one period in four, so that a flood is still finished in time.

use crate::{
    replica::Replica,
    tuning::{
        finish::{
            LEAST_SHARE, LONGEST_DIP, PERIOD, PERIODS_PER_SHARED, SETTLED_PER_FINISHED,
            SHORT_OF_TIME_AT, SHORT_OF_TIME_FOR,
        },
        replica::PROMPT_CERTIFICATE,
    },
};
use lantern_core::{PROMPT, RateLimit};
use lantern_safety::{Duration, Instant};

#[derive(Debug, Default)]
pub(super) struct Share {
    /// How many transfers had settled when the period began.
    settled: u64,
    is_short_until: Instant,
    /// The most transfers that this period may take on, if we are short of time.
    limit: Option<usize>,
    /// The time for which there has been a limit, beyond its part of all time.
    limited: RateLimit<1>,
}

impl Share {
    pub fn begin_period(&mut self, replica: &Replica) {
        let (settled, now) = (replica.safety().ledger().transfers(), replica.now().steady);
        let earned =
            (settled - std::mem::replace(&mut self.settled, settled)) / SETTLED_PER_FINISHED;
        if replica.queue_delay() >= SHORT_OF_TIME_AT {
            self.is_short_until = now + SHORT_OF_TIME_FOR;
        }
        let is_dip = (self.limited).allows(now, LONGEST_DIP * (PERIODS_PER_SHARED - 1));
        let is_limited = now < self.is_short_until && is_dip;
        if is_limited {
            self.limited.charge(now, PERIOD.0 * PERIODS_PER_SHARED);
        }
        self.limit = is_limited.then_some(LEAST_SHARE.max(earned as usize));
    }

    /// How much longer than other holders we wait at least, so that they see to what we both hold. A read cuts that short.
    pub fn others_head_start(&self) -> Duration {
        self.limit.map_or(Duration::ZERO, |_| PROMPT)
    }

    /// How many to take, of so many `transfers` in a holder's batch.
    pub fn of_handed_over(&self, transfers: usize) -> usize {
        self.limit.map_or(transfers, |_| transfers.min(LEAST_SHARE))
    }

    /// The part of `most` that a period may take on. It also shrinks once our own queue is long enough to make certificates late,
    /// since most of what is then overdue is still with its gateway.
    pub fn budget(&self, replica: &Replica, most: usize) -> usize {
        let [prompt, queue] = [PROMPT_CERTIFICATE, replica.queue_delay()].map(|time| time.0.pow(2));
        let part = (most as u64 * prompt).div_ceil(prompt + queue) as usize;
        self.limit.map_or(part, |limit| limit.min(part))
    }
}
