//! The latest transfers that gateways have shown it. Their signatures are good, so whoever is sent them must check
//! every one, and cannot penalise the sender.

use lantern_protocol::{MAX_RUN, Millis, SignedBatch, SignedTransfer};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Overheard {
    /// The first transfer of each run, the newest first.
    transfers: VecDeque<SignedTransfer>,
}

impl Overheard {
    pub fn add(&mut self, signed: &SignedBatch) {
        for run in signed.batch.runs() {
            self.transfers.push_front(signed.get(run.start));
        }
        self.transfers.truncate(MAX_RUN);
    }

    /// The newest `count`, or all if there are fewer.
    pub fn newest(&self, count: usize) -> Vec<SignedTransfer> {
        self.transfers.iter().take(count).copied().collect()
    }

    /// A new batch of each sender's newest transfer. At least one must have been added.
    pub fn batch(&self, issued: Millis) -> SignedBatch {
        let mut transfers = self.newest(MAX_RUN);
        transfers.sort_by_key(|signed| signed.transfer.sender);
        transfers.dedup_by_key(|signed| signed.transfer.sender);
        SignedBatch::new(issued, transfers).expect("lone transfers of different senders are runs")
    }
}
