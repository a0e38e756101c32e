//! How long certificates take to follow our votes. Finishing and fetching wait at least that long, so that they do not
//! repeat work that a gateway is about to complete.
//!
//! A sender can sit on its own certificate, and so make that one look slow. But it cannot slow an honest gateway's. So
//! no backlog is taken to be older than the last certificate that came promptly.

use crate::tuning::{
    finish::MAX_LOCK_TIMEOUT,
    replica::{DELAY_MEMORY, DELAY_SAMPLE_BONUS, PROMPT_CERTIFICATE},
};
use lantern_safety::{Duration, Instant};

#[derive(Debug, Default)]
pub(crate) struct CertificateDelay {
    /// A moving average, weighted by transfers.
    average_micros: u64,
    last_prompt_at: Instant,
}

impl CertificateDelay {
    pub(super) fn observe(&mut self, voted_at: Instant, now: Instant, transfers: u32) {
        let delay = now - voted_at;
        if delay < PROMPT_CERTIFICATE {
            self.last_prompt_at = now;
        }

        let credible = PROMPT_CERTIFICATE + self.since_prompt(now);
        let sample_micros = delay.min(credible).min(MAX_LOCK_TIMEOUT).0 * 1000;
        let weight = u64::from(transfers) + DELAY_SAMPLE_BONUS;
        self.average_micros =
            (self.average_micros * DELAY_MEMORY + sample_micros * weight) / (DELAY_MEMORY + weight);
    }

    pub fn average(&self) -> Duration {
        Duration(self.average_micros / 1000)
    }

    /// How long ago a certificate last came promptly.
    pub fn since_prompt(&self, now: Instant) -> Duration {
        now - self.last_prompt_at
    }
}
