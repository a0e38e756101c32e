//! Loading what a group of transfers will need, before they are handled. Nothing here changes any state.
//!
//! The ledger is far larger than any cache, and one miss takes about as long as all the rest of a transfer. Many misses
//! can be under way at once, but only if they are asked for back to back: much of a miss is the translation of its
//! address, and the processor runs only a few hundred instructions past a prefetch that waits for one.

use super::locator::Rows;
use crate::Safety;
use lantern_protocol::Transfer;
use std::ops::Range;

/// How many transfers are loaded together. With 256, many of their lines were not in the cache when they were used.
const GROUP: usize = 32;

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
        if leaf >= self.next {
            self.next = self.transfers.len().min(leaf + GROUP);
            self.load(safety, leaf..self.next);
        }
    }

    fn load(&self, safety: &Safety, leaves: Range<usize>) {
        let transfers = &self.transfers[leaves.clone()];
        for transfer in transfers {
            prefetch(&transfer.sender);
            prefetch(&transfer.recipient);
        }

        let mut accounts = Vec::with_capacity(2 * transfers.len());
        for (transfer, rows) in transfers.iter().zip(&self.rows[leaves]) {
            accounts.push((&transfer.sender, rows.sender));
            if Some(transfer.amount) <= self.recipients_up_to {
                accounts.push((&transfer.recipient, rows.recipient));
            }
        }
        safety.ledger.prefetch(&accounts);
        safety.locks.prefetch(transfers);
    }
}
