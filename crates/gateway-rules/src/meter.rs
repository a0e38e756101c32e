//! What the gateway has done. The rules never read any of it.

use lantern_protocol::{Millis, ValidatorId, api::QueueCause};

/// One lot of receipts, for a driver that wants to explain their delay.
#[derive(Clone, Debug)]
pub struct Quorum {
    /// The id of the request that carried the batch.
    pub batch: u64,
    /// The validators whose votes are in the receipts.
    pub voters: Vec<ValidatorId>,
    /// What each of the transfers had waited for when the batch left, and how long.
    pub queued: Vec<(QueueCause, Millis)>,
}

/// Counts since the gateway started.
#[derive(Clone, Debug, Default)]
pub struct Meter {
    /// Batches issued.
    pub batches: u64,
    /// Transfers put in batches, repeats and retries included.
    pub batched: u64,
    /// Certificates sent to the validators.
    pub certificates: u64,
    /// How many transfers were confirmed within each of [`Meter::BOUNDS`] and no smaller one.
    pub waits: [u64; Self::BOUNDS.len()],
    /// The sum of those waits.
    pub waited: Millis,
}

impl Meter {
    /// The bounds of the histogram. A longer wait than the last counts as the last.
    pub const BOUNDS: [Millis; 24] = [
        2, 5, 10, 15, 20, 30, 50, 75, 100, 150, 200, 250, 300, 400, 500, 600, 700, 850, 1_000,
        1_500, 2_000, 3_000, 5_000, 60_000,
    ];

    pub(super) fn confirmed(&mut self, wait: Millis) {
        self.waits[Self::BOUNDS
            .partition_point(|&bound| bound < wait)
            .min(Self::BOUNDS.len() - 1)] += 1;
        self.waited += wait;
    }
}
