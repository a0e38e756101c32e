//! The floor: what it costs only to check a sender's signature, with nothing else going on in the thread.
//!
//! That is not one number. It can double while the other thread of the same physical core is busy, and on a virtual
//! machine that may be a stranger's doing. So the check is timed before the load, and again all through it.

use crate::{
    measure::{Clock, Micros, SECOND, median},
    report::round,
    wallets,
};
use anyhow::Result;
use lantern_net::thread_time;
use lantern_protocol::{Network, SignedTransfer};
use serde::Serialize;
use std::time::Duration;

const BATCH: u64 = 1024;
const IDLE_ROUNDS: usize = 31;
/// The time between samples during the load. Each takes about 7 ms of one of the validator's cores.
const SAMPLE_PERIOD: Micros = SECOND / 2;

/// A batch of 1,024 transfers from as many senders, ready to be checked.
pub struct BareCheck {
    network: Network,
    batch: Vec<SignedTransfer>,
}

/// The processor time for each signature during the load, in µs.
#[derive(Serialize)]
pub struct BareTimes {
    /// In the fastest sample, which probably had a physical core to itself.
    fastest: f64,
    /// Over all samples, which shared their cores much as the validator did.
    mean: f64,
}

impl BareCheck {
    /// Signs the batch.
    pub fn new(network: Network) -> Self {
        let sign = |wallet| wallets::self_payment(&network, wallet);
        let batch = (0..BATCH).map(sign).collect();
        Self { network, batch }
    }

    /// The processor time for each signature at this moment, in µs: the median of 31 rounds, back to back.
    pub fn time_now(&self) -> Result<f64> {
        let times: Result<Vec<_>> = (0..IDLE_ROUNDS).map(|_| self.time_once()).collect();
        Ok(median(times?).unwrap_or_default())
    }

    /// Samples the check from the start of the run until `end`. It blocks for that long.
    pub fn time_until(&self, clock: Clock, end: Micros) -> Result<BareTimes> {
        let mut times = Vec::new();
        for due in (SAMPLE_PERIOD..=end).step_by(SAMPLE_PERIOD as usize) {
            std::thread::sleep(Duration::from_micros(due.saturating_sub(clock.now())));

            // A thread wakes to a cold cache. That is a cost of the validator's design, and no part of the floor.
            self.time_once()?;
            times.push(self.time_once()?);
        }

        Ok(BareTimes {
            fastest: round(times.iter().copied().fold(f64::INFINITY, f64::min)),
            mean: round(times.iter().sum::<f64>() / times.len() as f64),
        })
    }

    fn time_once(&self) -> Result<f64> {
        let before = thread_time();
        SignedTransfer::verify_all(&self.network, &self.batch)?;
        Ok((thread_time() - before).as_secs_f64() * 1e6 / BATCH as f64)
    }
}
