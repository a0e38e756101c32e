//! Certified transfers that cannot be applied yet, for want of a predecessor or a credit.
//!
//! Some honest voter saw each one funded, so what it waits for exists, and can be fetched. Until then its entry stays in
//! memory. That memory is counted against whoever brought the entry, so that the caller can limit it.

use crate::{Hasher, IndexedEntry, LogIndex, Map, entry_weight};
use lantern_protocol::{Address, Slot, ValidatorId};
use std::collections::BTreeMap;

#[derive(Debug)]
struct Pinned {
    indexed: IndexedEntry,
    source: Option<ValidatorId>,
    waiting: usize,
}

/// The parked transfers, and their entries.
#[derive(Debug)]
pub struct Parked {
    /// By sender and sequence: the index of the entry, and the leaf in it.
    slots: Map<Address, BTreeMap<u64, (LogIndex, usize)>>,
    entries: BTreeMap<LogIndex, Pinned>,
    transfers: u64,
    /// The bytes of the entries that came unasked.
    unasked: usize,
    /// The bytes of those that were fetched: in all, and from each peer.
    fetched: usize,
    fetched_from: Vec<usize>,
}

impl Parked {
    pub(crate) fn new(hasher: Hasher, peers: usize) -> Self {
        Self {
            slots: Map::with_hasher(hasher),
            entries: BTreeMap::new(),
            transfers: 0,
            unasked: 0,
            fetched: 0,
            fetched_from: vec![0; peers],
        }
    }

    /// How many transfers are parked.
    pub fn transfers(&self) -> u64 {
        self.transfers
    }

    /// The bytes of the entries that came unasked.
    pub fn unasked_bytes(&self) -> usize {
        self.unasked
    }

    /// The bytes of the entries that were fetched from peers.
    pub fn fetched_bytes(&self) -> usize {
        self.fetched
    }

    /// The bytes of those that were fetched from `peer`.
    pub fn bytes_fetched_from(&self, peer: ValidatorId) -> usize {
        self.fetched_from[usize::from(peer)]
    }

    /// The accounts that have something parked.
    pub fn senders(&self) -> impl Iterator<Item = &Address> {
        self.slots.keys()
    }

    pub(crate) fn has(&self, sender: &Address) -> bool {
        self.transfers > 0 && self.slots.contains_key(sender)
    }

    /// The entries that something is parked from, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = &IndexedEntry> {
        self.entries.values().map(|pinned| &pinned.indexed)
    }

    /// The account's first parked transfer.
    pub(crate) fn first(&self, sender: &Address) -> Option<(&IndexedEntry, usize)> {
        let (_, &(index, leaf)) = self.slots.get(sender)?.first_key_value()?;
        Some((&self.entries[&index].indexed, leaf))
    }

    /// Parks the transfer at `leaf`, unless it is parked already. Returns whether it was new.
    pub(crate) fn insert(
        &mut self,
        indexed: &IndexedEntry,
        leaf: usize,
        source: Option<ValidatorId>,
    ) -> bool {
        let Slot { sender, sequence } = indexed.entry.transfers()[leaf].slot();
        let std::collections::btree_map::Entry::Vacant(slot) =
            self.slots.entry(sender).or_default().entry(sequence)
        else {
            return false;
        };
        slot.insert((indexed.index, leaf));
        self.transfers += 1;

        let pinned = self.entries.entry(indexed.index).or_insert_with(|| Pinned {
            indexed: indexed.clone(),
            source,
            waiting: 0,
        });
        pinned.waiting += 1;
        if pinned.waiting == 1 {
            self.charge(source, entry_weight(&indexed.entry).cast_signed());
        }
        true
    }

    pub(crate) fn remove_first(&mut self, sender: &Address) {
        let slots = self
            .slots
            .get_mut(sender)
            .expect("the account has something parked");
        let (_, (index, _)) = slots
            .pop_first()
            .expect("no account is kept with nothing parked");
        if slots.is_empty() {
            self.slots.remove(sender);
        }
        self.transfers -= 1;

        let pinned = self
            .entries
            .get_mut(&index)
            .expect("a parked transfer pins its entry");
        pinned.waiting -= 1;
        if pinned.waiting == 0 {
            let source = pinned.source;
            let weight = entry_weight(&pinned.indexed.entry);
            self.entries.remove(&index);
            self.charge(source, -weight.cast_signed());
        }
    }

    fn charge(&mut self, source: Option<ValidatorId>, bytes: isize) {
        match source.map(usize::from) {
            None => self.unasked = self.unasked.strict_add_signed(bytes),
            Some(peer) => {
                self.fetched = self.fetched.strict_add_signed(bytes);
                self.fetched_from[peer] = self.fetched_from[peer].strict_add_signed(bytes);
            }
        }
    }
}
