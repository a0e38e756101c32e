//! Checking a peer's offer of a seal: finding proof of each of its runs.
//!
//! Most are in our notes, or were fetched lately. For the rest we fetch the entries that the offer names, from its maker,
//! whatever the gate will say of them. That a run has settled here is no proof, since the ledger does not say where it began.

use super::{notes::Notes, proofs::Proofs};
use crate::replica::Replica;
use lantern_protocol::{Address, Entry, EntryId, Millis, SealOffer, Transfer};
use lantern_safety::Proven;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(crate) struct Check {
    pub issued: Millis,
    pub proven: BTreeMap<Address, Proven>,
    /// The rest, by the entry that is said to certify them.
    unproven: BTreeMap<EntryId, BTreeMap<Address, Vec<Transfer>>>,
}

impl Check {
    /// Begins on `offer`. What was proven of the maker's `last` still counts, so a slow link gets through a large offer in the end.
    pub(super) fn new(notes: &Notes, proofs: &Proofs, offer: SealOffer, last: &Self) -> Self {
        let mut check = Self {
            issued: offer.issued,
            ..Self::default()
        };
        for (id, transfers) in offer.parts {
            for run in transfers.chunk_by(|a, b| a.sender == b.sender) {
                let sender = run[0].sender;
                let known = [
                    last.proven.get(&sender),
                    notes.run_of(&id, sender),
                    proofs.in_slots_of(run),
                ];
                match known
                    .into_iter()
                    .flatten()
                    .find(|known| known.transfers() == run)
                {
                    Some(proven) => _ = check.proven.insert(sender, proven.clone()),
                    None => _ = (check.unproven.entry(id).or_default()).insert(sender, run.into()),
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
            let sender = proven.sender();
            if (claimed.get(&sender)).is_some_and(|run| run == proven.transfers()) {
                claimed.remove(&sender);
                self.proven.insert(sender, proven);
            }
        }
        claimed.is_empty()
    }
}
