//! A run, second by second. Work belongs to the second in which it was due, however late it ends.

use super::{Latencies, Micros, SECOND};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// What was due in one second, and how long it took.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Second {
    /// Honest payments, until their receipts were verified.
    pub confirm: Latencies,
    /// A sample of those, until they had settled.
    pub settle: Latencies,
    /// Transfers whose senders crashed, until they had settled.
    pub unstick: Latencies,
    /// Quorum reads, until their proofs were verified.
    pub read: Latencies,
    /// Honest payments, until the load itself first sent them.
    pub lag: Latencies,
    /// Payments through the SDK, until their payers had verified them.
    pub sdk_confirm: Latencies,
    /// The same payments, until their merchants had.
    pub sdk_merchant: Latencies,
    /// Payments by shipped wallets, from the call of `pay` until their merchants had verified them.
    pub tap: Latencies,
    /// The load's payments to merchants who follow them, until those had verified them.
    pub followed: Latencies,
    /// Confirmed payments of both kinds that their merchants have not seen.
    pub merchant_missed: u64,
    /// How many of the reads' proofs had each size, in bytes.
    pub proof_sizes: BTreeMap<u64, u64>,
    /// How many receipts were verified during this second, whenever they were due.
    pub receipts: u64,
    /// How many transfers were sent again during this second.
    pub resent: u64,
    /// How many a gateway let go without a receipt during this second.
    pub released: u64,
    /// How many of those it turned away as `overloaded`.
    pub refused: u64,
}

/// Every second of a run.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Timeline {
    /// The seconds, from the start.
    pub seconds: Vec<Second>,
}

impl Timeline {
    /// The second that holds `time`.
    pub fn at(&mut self, time: Micros) -> &mut Second {
        let index = (time / SECOND) as usize;
        if index >= self.seconds.len() {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    /// Adds another shard's timeline to this one.
    pub fn merge(&mut self, other: &Self) {
        for (second, index) in other.seconds.iter().zip(0..) {
            self.at(index * SECOND).merge(second);
        }
    }

    /// The whole run as one.
    pub fn total(&self) -> Second {
        let mut total = Second::default();
        self.seconds.iter().for_each(|second| total.merge(second));
        total
    }

    /// The highest p99 of some `work` in any ten seconds, unless one is infinite.
    pub fn worst_10s_p99_ms(&self, work: fn(&Second) -> &Latencies) -> Option<f64> {
        let loaded = self
            .seconds
            .iter()
            .rposition(|second| work(second).due > 0)?
            + 1;
        let windows = self.seconds[..loaded].windows(loaded.min(10));
        windows
            .map(|window| Latencies::sum(window.iter().map(work)))
            .filter(|window| window.due > 0)
            .try_fold(0.0, |worst: f64, window| {
                Some(worst.max(window.spread().p99?))
            })
    }
}

impl Second {
    /// Notes a read's proof. Its size is rounded up, to keep summaries small.
    pub fn add_proof(&mut self, bytes: usize) {
        let bytes = bytes.next_multiple_of(64) as u64;
        *self.proof_sizes.entry(bytes).or_default() += 1;
    }

    /// The median size of those.
    pub fn median_proof_bytes(&self) -> Option<u64> {
        let mut left = self.proof_sizes.values().sum::<u64>() / 2;
        let (&bytes, _) = self.proof_sizes.iter().find(|&(_, &count)| {
            let is_here = left < count;
            left = left.saturating_sub(count);
            is_here
        })?;
        Some(bytes)
    }

    fn merge(&mut self, other: &Self) {
        self.confirm.merge(&other.confirm);
        self.settle.merge(&other.settle);
        self.unstick.merge(&other.unstick);
        self.read.merge(&other.read);
        self.lag.merge(&other.lag);
        self.sdk_confirm.merge(&other.sdk_confirm);
        self.sdk_merchant.merge(&other.sdk_merchant);
        self.tap.merge(&other.tap);
        self.followed.merge(&other.followed);
        self.merchant_missed += other.merchant_missed;
        for (&bytes, count) in &other.proof_sizes {
            *self.proof_sizes.entry(bytes).or_default() += count;
        }
        self.receipts += other.receipts;
        self.resent += other.resent;
        self.released += other.released;
        self.refused += other.refused;
    }
}
