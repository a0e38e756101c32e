//! The slots that an archive has settled from seals, and so has no receipts for.
//!
//! The entries that the seals stood for are still in peers' feeds. Other validators pass over those, and an archive logs them as
//! [`Record::Late`]. Replay rebuilds the list from the seals since the snapshot.

use super::Replica;
use crate::tuning::replica::MAX_BATCHED_TRANSFERS;
use lantern_protocol::{Entry, EntryId, Network, Slot, Transfer};
use lantern_safety::{Proven, Record, Settled};
use std::{collections::BTreeSet, sync::Arc};

#[derive(Debug, Default)]
pub(super) struct Unreceipted {
    slots: BTreeSet<Slot>,
    is_archive: bool,
}

impl Unreceipted {
    pub fn on_settled(&mut self, settled: &Settled) {
        let Entry::Seal(seal) = &*settled.entry.entry else {
            return;
        };
        let leaves = (0..).zip(&seal.transfers);
        let new = leaves.filter(|(leaf, _)| settled.repeated.binary_search(leaf).is_err());
        self.slots.extend(new.map(|(_, transfer)| transfer.slot()));

        // A Byzantine validator can have transfers sealed, and never show their entries again.
        while self.slots.len() > MAX_BATCHED_TRANSFERS {
            self.slots.pop_first();
        }
    }

    /// Replay cannot know whether the list is wanted.
    pub fn forget_unless_archive(&mut self) {
        if !self.is_archive {
            self.slots.clear();
        }
    }

    pub fn has_any<'a>(&self, mut transfers: impl Iterator<Item = &'a Transfer>) -> bool {
        !self.slots.is_empty() && transfers.any(|transfer| self.slots.contains(&transfer.slot()))
    }

    /// Strikes off the slots that `entry` has receipts for. Returns whether there were any.
    pub fn strike(&mut self, network: &Network, entry: &Entry) -> bool {
        let before = self.slots.len();
        if before > 0 && !matches!(entry, Entry::Seal(_)) {
            for (_, proven) in Proven::by(network, entry) {
                self.slots.remove(&proven.transfer().slot());
            }
        }
        self.slots.len() < before
    }
}

impl Replica {
    pub fn keep_every_receipt(&mut self) {
        self.indexes.unreceipted.is_archive = true;
    }

    /// Takes note of an entry that held no news.
    pub(super) fn pass_over(&mut self, id: EntryId, entry: Arc<Entry>) {
        let unreceipted = &mut self.indexes.unreceipted;
        if unreceipted.is_archive && unreceipted.strike(&self.network, &entry) {
            self.log_late(id, entry);
        } else {
            self.feed.pass_over(id);
        }
    }

    /// Logs an entry only for its receipts.
    pub(super) fn log_late(&mut self, id: EntryId, entry: Arc<Entry>) {
        let index = self.safety.wal().end();
        self.indexes.recall(&self.network, index, &entry);
        self.feed.push_late(index, id);
        self.safety.log_note(Record::Late(entry));
    }
}
