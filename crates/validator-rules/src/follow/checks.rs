//! Checking a peer's offer of a seal: finding proof of each of its transfers.
//!
//! Most are in our notes, or have settled here lately. For the rest we fetch the entries that the offer names, from its maker,
//! whatever the gate will say of them.

use super::notes::Notes;
use crate::replica::Replica;
use lantern_protocol::{Entry, EntryId, Millis, SealOffer, Slot, Transfer};
use lantern_safety::Proven;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(crate) struct Check {
    pub issued: Millis,
    pub proven: BTreeMap<Slot, Proven>,
    /// The rest, by the entry that is said to certify them.
    unproven: BTreeMap<EntryId, BTreeMap<Slot, Transfer>>,
}

impl Check {
    /// Begins on `offer`. What was proven of the maker's `last` still counts, so a slow link gets through a large offer in the end.
    pub(super) fn new(replica: &Replica, notes: &Notes, offer: SealOffer, last: &Self) -> Self {
        let mut check = Self {
            issued: offer.issued,
            ..Self::default()
        };
        for (id, transfers) in offer.parts {
            for transfer in transfers {
                let slot = transfer.slot();
                let earlier = last
                    .proven
                    .get(&slot)
                    .filter(|earlier| *earlier.transfer() == transfer);
                let proven = (earlier.copied())
                    .or_else(|| notes.prove(&id, &transfer))
                    .or_else(|| replica.prove(&transfer));
                match proven {
                    Some(proven) => _ = check.proven.insert(slot, proven),
                    None => _ = check.unproven.entry(id).or_default().insert(slot, transfer),
                }
            }
        }
        check
    }

    /// The entries that must yet be fetched.
    pub(super) fn lacking(&self) -> impl Iterator<Item = EntryId> {
        self.unproven.keys().copied()
    }

    pub fn is_complete(&self) -> bool {
        self.unproven.is_empty()
    }

    /// Takes a verified entry. Returns false if that shows the offer to be a lie.
    pub(super) fn on_entry(&mut self, replica: &Replica, id: &EntryId, entry: &Entry) -> bool {
        let Some(mut claimed) = self.unproven.remove(id) else {
            return true;
        };
        for (_, proven) in Proven::by(replica.network(), entry) {
            let slot = proven.transfer().slot();
            if claimed.get(&slot) == Some(proven.transfer()) {
                claimed.remove(&slot);
                self.proven.insert(slot, proven);
            }
        }
        claimed.is_empty()
    }
}
