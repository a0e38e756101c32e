//! Certified transfers that cannot be applied yet, for want of a predecessor or a credit.
//!
//! Some honest voter saw each one funded, so what it waits for can be fetched. Until then its entry stays
//! in memory, charged to whoever brought it.
//!
//! A validator with no room for its gateways' certificates soon stops voting. So what it fetches from peers has room of
//! its own, and what anyone may deliver can take only half of the certificates' room.

use super::{Hasher, Map, record::entry_weight, settle::Learnt};
use lantern_protocol::{Address, Slot, ValidatorId};
use std::collections::BTreeMap;

/// A limit that suits the full load.
pub const PARKED_BYTES: usize = 128 << 20;

#[derive(Debug)]
struct Pinned {
    learnt: Learnt,
    source: Option<ValidatorId>,
    waiting: usize,
}

#[derive(Debug)]
pub(super) struct Parked {
    /// By sender and sequence: the index of the entry, and the leaf in it.
    slots: Map<Address, BTreeMap<u64, (u64, usize)>>,
    entries: BTreeMap<u64, Pinned>,
    transfers: u64,
    /// The bytes of the entries that came unasked.
    unasked: usize,
    /// The bytes of those that were fetched: in all, and from each peer.
    fetched: usize,
    fetched_from: Vec<usize>,
    /// Beyond this many `unasked` bytes, certificates are dropped: the feeds will bring them back. Beyond twice as many
    /// `fetched`, the peers that brought the most are followed slowly.
    limit: usize,
}

impl Parked {
    pub fn new(hasher: Hasher, peers: usize, limit: usize) -> Self {
        let (slots, entries) = (Map::with_hasher(hasher), BTreeMap::new());
        Self {
            slots,
            entries,
            transfers: 0,
            unasked: 0,
            fetched: 0,
            fetched_from: vec![0; peers],
            limit,
        }
    }

    pub fn len(&self) -> u64 {
        self.transfers
    }

    pub fn is_full(&self) -> bool {
        self.unasked > self.limit
    }

    pub fn is_half_full(&self) -> bool {
        self.unasked > self.limit / 2
    }

    /// Whether `peer` has filled more than its share of a memory that is running out.
    pub fn is_crowded_by(&self, peer: ValidatorId) -> bool {
        self.fetched > 2 * self.limit
            && self.fetched_from[usize::from(peer)] >= self.fetched / self.fetched_from.len()
    }

    pub fn senders(&self) -> impl Iterator<Item = &Address> {
        self.slots.keys()
    }

    pub fn has(&self, sender: &Address) -> bool {
        self.transfers > 0 && self.slots.contains_key(sender)
    }

    /// The entries that something is parked from, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = &Learnt> {
        self.entries.values().map(|pinned| &pinned.learnt)
    }

    /// The account's first parked transfer.
    pub fn first(&self, sender: &Address) -> Option<(&Learnt, usize)> {
        let (_, &(index, leaf)) = self.slots.get(sender)?.first_key_value()?;
        Some((&self.entries[&index].learnt, leaf))
    }

    /// Parks the transfer at `leaf`, unless it is parked already. Returns whether it was new.
    pub fn insert(&mut self, learnt: &Learnt, leaf: usize, source: Option<ValidatorId>) -> bool {
        let Slot { sender, sequence } = learnt.entry.transfers()[leaf].slot();
        let std::collections::btree_map::Entry::Vacant(slot) =
            self.slots.entry(sender).or_default().entry(sequence)
        else {
            return false;
        };
        slot.insert((learnt.index, leaf));
        self.transfers += 1;
        let pinned = self.entries.entry(learnt.index).or_insert_with(|| Pinned {
            learnt: learnt.clone(),
            source,
            waiting: 0,
        });
        pinned.waiting += 1;
        if pinned.waiting == 1 {
            self.charge(source, entry_weight(&learnt.entry).cast_signed());
        }
        true
    }

    pub fn remove_first(&mut self, sender: &Address) {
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
            let (source, weight) = (pinned.source, entry_weight(&pinned.learnt.entry));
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
