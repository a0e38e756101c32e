//! The caches that the safety core consults as it votes and settles. It checks the rows and the permits, so a mistake in those
//! costs time or a vote. It does not check a stake address: a wrong one gives a sender the wrong depth. No mistake here costs money.

use super::{
    history::History,
    locator::{Located, find_rows},
    prefetch::{GROUP, prefetch_bodies, prefetch_transfers},
};
use crate::tuning::replica::{HISTORY_GENERATIONS, STAKE_ADDRESSES};
use lantern_protocol::{Address, Batch, Slot, Transfer};
use lantern_safety::{Hasher, Hints, Map, Permit, Rows, Safety};
use std::borrow::Cow;

#[derive(Debug)]
pub(super) struct Caches {
    pub history: History,
    /// Where the next batch's accounts are, if another thread has found that out.
    pub expected: Option<Located>,
    /// For the senders that lately had long runs. Deriving one takes as long as the rules take over ten transfers, and a
    /// busy sender needs its own in every batch.
    stake_addresses: Map<Address, Address>,
}

impl Caches {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            history: History::new(hasher.clone(), HISTORY_GENERATIONS),
            expected: None,
            stake_addresses: Map::with_hasher(hasher),
        }
    }

    /// A vote reads a recipient only to see that it exists, which matters if the amount is below the `reserve`.
    pub fn for_voting(&mut self, batch: Option<&Batch>, reserve: u64) -> Pass<'_> {
        Pass {
            recipients_below: reserve,
            ..self.for_settling(batch, None)
        }
    }

    /// `rows` are those that the vote on `batch` found, if there was one.
    pub fn for_settling<'a>(
        &'a mut self,
        batch: Option<&Batch>,
        rows: Option<&'a [Rows]>,
    ) -> Pass<'a> {
        let rows = rows.map(Cow::Borrowed).or_else(|| {
            let rows = self.expected.take()?.rows_of(batch?)?;
            Some(Cow::Owned(rows))
        });
        Pass {
            caches: self,
            rows: rows.unwrap_or_default(),
            recipients_below: u64::MAX,
            prefetched: 0,
        }
    }
}

/// The hints for one pass over a batch or a receipt.
pub(crate) struct Pass<'a> {
    caches: &'a mut Caches,
    /// If they were not known, this is empty until the first is needed.
    rows: Cow<'a, [Rows]>,
    /// The pass reads the recipients of transfers for less than this.
    recipients_below: u64,
    /// The first leaf whose accounts have not been asked for.
    prefetched: usize,
}

impl Pass<'_> {
    pub fn into_rows(self) -> Vec<Rows> {
        self.rows.into_owned()
    }

    #[inline(never)]
    fn prefetch_from(&mut self, safety: &Safety, transfers: &[Transfer], leaf: usize) {
        if self.rows.is_empty() {
            self.rows = find_rows(safety.ledger().locator(), transfers).into();
        }

        self.prefetched = transfers.len().min(leaf + GROUP);
        let group = leaf..self.prefetched;
        prefetch_transfers(
            safety,
            &transfers[group.clone()],
            &self.rows[group],
            self.recipients_below,
        );
        prefetch_bodies(&transfers[self.prefetched..]);
    }
}

impl Hints for Pass<'_> {
    fn rows(&mut self, safety: &Safety, transfers: &[Transfer], leaf: usize) -> Rows {
        if leaf >= self.prefetched {
            self.prefetch_from(safety, transfers, leaf);
        }
        self.rows[leaf]
    }

    fn permit(&self, slot: Slot) -> Option<Permit> {
        self.caches.history.permit(slot)
    }

    fn stake_address(&mut self, sender: &Address) -> Address {
        // An address always has the same stake address, so none goes stale. The senders that are still busy are soon back.
        let cached = &mut self.caches.stake_addresses;
        if cached.len() >= STAKE_ADDRESSES {
            cached.clear();
        }
        *cached
            .entry(*sender)
            .or_insert_with(|| sender.stake_address())
    }
}
