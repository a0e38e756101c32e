//! Spares: the third and later candidates for a slot, which a recovering validator is told of.
//!
//! Two rivals are enough to silence a vote, but a read must list whichever one is certified in a pocket
//! (P8). One honest report may be all that names it, and nothing tells that from a liar's. So none is
//! dropped until its slot settles. They are kept apart from the locks, where no number of them slows a
//! vote, and `rejoin` limits how fast a peer may add them.

use lantern_protocol::{Address, Digest, SignedTransfer, Slot, Transfer, TransferId};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

/// The order in which candidates are kept and reported.
pub(super) type Place = (Slot, TransferId);

pub(super) fn place(transfer: &Transfer) -> Place {
    (transfer.slot(), transfer.id())
}

/// The place before any of `slot`'s.
pub(super) fn start(slot: Slot) -> Place {
    (slot, Digest::default())
}

#[derive(Debug, Default)]
pub(super) struct Spares {
    all: BTreeMap<Place, SignedTransfer>,
    by_recipient: BTreeSet<(Address, Place)>,
}

impl Spares {
    /// Returns whether it was new.
    pub fn insert(&mut self, signed: SignedTransfer) -> bool {
        let place = place(&signed.transfer);
        self.all.insert(place, signed);
        self.by_recipient.insert((signed.transfer.recipient, place))
    }

    pub fn release(&mut self, slot: Slot) {
        while let Some((&place, signed)) = self.all.range(start(slot)..).next().filter(|it| it.0.0 == slot) {
            self.by_recipient.remove(&(signed.transfer.recipient, place));
            self.all.remove(&place);
        }
    }

    pub fn get(&self, place: Place) -> Option<&SignedTransfer> {
        self.all.get(&place)
    }

    pub fn iter(&self) -> impl Iterator<Item = &SignedTransfer> {
        self.all.values()
    }

    /// One sender's, in order, beyond `after`.
    pub fn of(&self, sender: Address, after: Option<Place>) -> impl Iterator<Item = &SignedTransfer> {
        let first = start(Slot { sender, sequence: 0 });
        let from = after.map_or(first, |after| after.max(first));
        let later = self.all.range((Bound::Excluded(from), Bound::Unbounded));
        later.map(|(_, signed)| signed).take_while(move |signed| signed.transfer.sender == sender)
    }

    /// Those that pay `recipient`, in order, from a slot on.
    pub fn to(&self, recipient: Address, from: Slot) -> impl Iterator<Item = &SignedTransfer> {
        let rows = self.by_recipient.range((recipient, start(from))..);
        rows.take_while(move |row| row.0 == recipient).map(|row| &self.all[&row.1])
    }

    /// The senders of those that pay `recipient`, each once, in order from `from`.
    pub fn paying(&self, recipient: Address, from: Address) -> impl Iterator<Item = Address> {
        let next = move |sender, sequence| {
            Some(self.to(recipient, Slot { sender, sequence }).next()?.transfer.sender)
        };
        std::iter::successors(next(from, 0), move |&sender| next(sender, u64::MAX))
    }
}
