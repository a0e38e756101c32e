//! The floor: what it costs only to check a sender's signature, with nothing else going on in the thread.

use crate::{measure::median, wallets};
use anyhow::Result;
use lantern_protocol::{Network, Reference, SignedTransfer, Transfer};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

const BATCH: u64 = 1024;
const ROUNDS: usize = 31;

/// The processor time for each signature, in batches of 1,024 from as many senders: the median of 31.
pub fn bare_verify_us(network: &Network) -> Result<f64> {
    let sign = |wallet| {
        let key = wallets::key(wallet);
        let reference = Reference::default();
        let sender = key.address();
        Transfer {
            sender,
            sequence: 0,
            recipient: sender,
            amount: 1,
            reference,
        }
        .sign(network, &key)
    };
    let batch: Vec<_> = (0..BATCH).map(sign).collect();
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let round = |_| {
        let before = used()?;
        SignedTransfer::verify_all(network, &batch)?;
        Ok(used()? - before)
    };
    let times = (0..ROUNDS).map(round).collect::<Result<Vec<_>>>()?;
    Ok(median(times).unwrap_or_default().as_secs_f64() * 1e6 / BATCH as f64)
}
