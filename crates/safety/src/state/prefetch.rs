//! Loading what a transfer will need while earlier ones are being handled. Nothing here changes any state.
//!
//! The ledger is far larger than any cache, and one miss takes about as long as all the rest of a transfer. But
//! dozens of misses can be under way at once, and behind other work.

use super::locator::Rows;
use crate::Safety;
use lantern_protocol::Transfer;

/// How many transfers before its turn an account is asked for. That is a few microseconds.
const AHEAD: usize = 16;

/// Starts to load the cache line that holds `value`, and does not wait for it.
pub(super) fn prefetch<T>(value: &T) {
    prefetch_index::prefetch_index(std::slice::from_ref(value), 0);
}

/// Runs ahead of a pass over a batch.
pub(crate) struct Prefetcher<'a> {
    transfers: &'a [Transfer],
    rows: &'a [Rows],
    /// The pass reads the recipients of transfers for up to this amount, if of any.
    recipients_up_to: Option<u64>,
    /// The first leaf that has not been asked for.
    next: usize,
}

impl<'a> Prefetcher<'a> {
    /// A vote reads a recipient only to see that it exists, which matters if the amount is below the `reserve`.
    pub fn for_voting(transfers: &'a [Transfer], rows: &'a [Rows], reserve: u64) -> Self {
        Self {
            transfers,
            rows,
            recipients_up_to: reserve.checked_sub(1),
            next: 0,
        }
    }

    pub fn for_settling(transfers: &'a [Transfer], rows: &'a [Rows]) -> Self {
        Self {
            transfers,
            rows,
            recipients_up_to: Some(u64::MAX),
            next: 0,
        }
    }

    /// Takes note that the pass has come to `leaf`.
    #[inline]
    pub fn advance(&mut self, safety: &Safety, leaf: usize) {
        let end = self.transfers.len().min(leaf + AHEAD);
        for leaf in self.next.max(leaf)..end {
            // An account is found through its shard, and that through the transfer, so those are asked for earlier.
            if let Some(later) = self.transfers.get(leaf + AHEAD) {
                prefetch(&later.sender);
                prefetch(&later.recipient);
            }
            if let Some(later) = self.transfers.get(leaf + AHEAD / 2) {
                safety.ledger.prefetch_shard(&later.sender);
                safety.ledger.prefetch_shard(&later.recipient);
            }

            let transfer = &self.transfers[leaf];
            let rows = self.rows[leaf];
            safety.locks.prefetch(&transfer.sender);
            safety.ledger.prefetch(&transfer.sender, rows.sender);
            if Some(transfer.amount) <= self.recipients_up_to {
                safety.ledger.prefetch(&transfer.recipient, rows.recipient);
            }
        }
        self.next = end;
    }
}
