//! Settling: applying certified transfers to the ledger (invariant 6, P4 and P7).
//!
//! A certified transfer is applied when it is next in its account and the balance covers it. Otherwise it is *parked*,
//! and wakes when its predecessor or a credit arrives. A repeat does nothing. A certificate wins over this validator's
//! own lock on a conflicting transfer, since that other transfer can then never be certified.
//!
//! So the ledger is a function of the *set* of certified transfers, and a certificate may be delivered however late,
//! often or out of order. An entry is logged only if it adds to that set.

use crate::{
    LogIndex, Record, Rows, Safety,
    state::{ledger::Applied, prefetch::Prefetcher},
};
use lantern_protocol::{
    Address, Batch, Entry, EntryId, Equivocation, Leaves, Listing, Network, Transfer, ValidatorId,
};
use std::{borrow::Cow, ops::Range, sync::Arc};

/// A verified entry, with the transfers that a quorum of its votes covers.
#[derive(Debug)]
pub struct CertifiedEntry {
    entry: Arc<Entry>,
    runs: Vec<Range<usize>>,
    listing: Listing,
    id: EntryId,
}

impl CertifiedEntry {
    /// Works out what `entry` certifies. Its signatures must have been verified.
    pub fn new(network: &Network, entry: Arc<Entry>) -> Self {
        let runs = entry.certified(network);
        let listing = entry.listing_from(&runs);
        Self {
            id: listing.id(),
            entry,
            runs,
            listing,
        }
    }

    /// The entry's id.
    pub fn id(&self) -> EntryId {
        self.id
    }

    /// The entry's batch, unless it is a receipt.
    pub fn batch(&self) -> Option<&Arc<Batch>> {
        match &*self.entry {
            Entry::Batch(batch, _) => Some(batch),
            Entry::Receipt(_) => None,
        }
    }

    /// Replaces its batch by an equal one that is in memory already.
    pub fn share_batch(&mut self, shared: Arc<Batch>) {
        if let Entry::Batch(batch, _) = Arc::make_mut(&mut self.entry) {
            assert_eq!(batch.header(), shared.header(), "it is the same batch");
            *batch = shared;
        }
    }
}

/// An entry, and the end of the log when it came. If it was logged, that is the index of its record.
#[derive(Clone, Debug)]
pub struct IndexedEntry {
    /// The entry.
    pub entry: Arc<Entry>,
    /// Its id.
    pub id: EntryId,
    /// The index.
    pub index: LogIndex,
}

/// What the caller knows of an entry already. It saves work, and none of it can make an uncertified transfer settle.
#[derive(Clone, Copy, Debug, Default)]
pub struct Known<'a> {
    /// Where the vote on its batch found each leaf's accounts.
    pub rows: Option<&'a [Rows]>,
    /// The leaves that may not have settled yet. The others are passed over.
    pub open: Option<&'a Leaves>,
    /// A record that holds its batch, so that only the certificate need be logged.
    pub batch_record: Option<LogIndex>,
    /// The peer that it was fetched from. If it is parked, its memory is counted against that peer.
    pub fetched_from: Option<ValidatorId>,
}

/// What came of an entry.
#[derive(Debug)]
pub struct Settled {
    /// The entry.
    pub entry: IndexedEntry,
    /// How a feed names it.
    pub listing: Listing,
    /// Its leaves that settled now.
    pub applied: Vec<u16>,
    /// Its leaves that had settled before.
    pub repeated: Vec<u16>,
    /// Whether any of its leaves was newly parked.
    pub has_parked: bool,
    /// The parked transfers that settled because of it, in order, each as an entry and a leaf.
    pub woken: Vec<(IndexedEntry, usize)>,
    /// The equivocations whose slots have now settled.
    pub resolved: Vec<Equivocation>,
    /// How many of our locks lost to a conflicting transfer.
    pub beaten: usize,
}

impl Settled {
    /// Whether the entry added to the set of certified transfers that we hold. If so, it was logged.
    pub fn is_news(&self) -> bool {
        self.has_parked || !self.applied.is_empty()
    }
}

/// Where an entry comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Network,
    Replay,
}

/// The state of one call to [`Safety::apply_entry`].
struct Settling {
    origin: Origin,
    /// The accounts that have changed, and that have parked transfers.
    to_wake: Vec<Address>,
    settled: Settled,
}

impl Safety {
    /// Applies or parks each transfer that an entry certifies, and logs the entry if any of them was new.
    pub fn settle(&mut self, certified: CertifiedEntry, known: Known) -> Settled {
        let settled = self.apply_entry(certified, self.wal.end(), known, Origin::Network);

        if settled.is_news() {
            let entry = &settled.entry.entry;
            self.wal.append(match (&**entry, known.batch_record) {
                (Entry::Batch(_, certificate), Some(batch_record)) => {
                    Record::Certified(batch_record, certificate.clone())
                }
                _ => Record::Learnt(entry.clone()),
            });
        }
        settled
    }

    /// Applies or parks each transfer that an entry certifies. Its record has, or would have, this `index`.
    pub(crate) fn apply_entry(
        &mut self,
        certified: CertifiedEntry,
        index: LogIndex,
        known: Known,
        origin: Origin,
    ) -> Settled {
        let entry = IndexedEntry {
            entry: certified.entry,
            id: certified.id,
            index,
        };
        let transfers = entry.entry.transfers();
        let leaves = certified.runs.into_iter().flatten();
        let leaves = leaves.filter(|&leaf| known.open.is_none_or(|open| open.contains(leaf)));
        let rows = match (known.rows, &*entry.entry) {
            (Some(rows), _) => Cow::Borrowed(rows),
            (None, Entry::Batch(batch, _)) => Cow::Owned(self.take_rows(batch)),
            (None, Entry::Receipt(_)) => Cow::Owned(self.ledger.locator().rows(transfers)),
        };

        let mut settling = Settling {
            origin,
            to_wake: Vec::new(),
            settled: Settled {
                entry: entry.clone(),
                listing: certified.listing,
                applied: Vec::with_capacity(transfers.len()),
                repeated: Vec::new(),
                has_parked: false,
                woken: Vec::new(),
                resolved: Vec::new(),
                beaten: 0,
            },
        };
        let mut prefetcher = Prefetcher::for_settling(transfers, &rows);
        for leaf in leaves {
            prefetcher.advance(self, leaf);
            match self.apply(&transfers[leaf], rows[leaf], index, &mut settling) {
                Applied::Now => settling.settled.applied.push(leaf as u16),
                Applied::Before => settling.settled.repeated.push(leaf as u16),
                Applied::NotYet => {
                    let is_new = self.parked.insert(&entry, leaf, known.fetched_from);
                    settling.settled.has_parked |= is_new;
                }
            }
        }

        self.wake_parked(&mut settling);
        settling.settled
    }

    /// Applies one certified transfer if the ledger allows it, and then drops what its slot no longer needs.
    fn apply(
        &mut self,
        transfer: &Transfer,
        rows: Rows,
        record: LogIndex,
        settling: &mut Settling,
    ) -> Applied {
        let applied = self.ledger.apply(transfer, rows);
        if applied != Applied::Now {
            return applied;
        }

        // The slot's lock goes, and its history takes over. We vote for one transfer in a slot at most, so we may
        // vote for the winner again only if we never voted for another. In a replay we cannot tell, since the record
        // of a lock that lost may have been pruned.
        let is_beaten = self.locks.release(transfer);
        let is_votable = !is_beaten && settling.origin == Origin::Network;
        self.history.push(transfer, record, is_votable);
        settling.settled.beaten += usize::from(is_beaten);

        if let Some(proof) = self.equivocations.resolve(transfer) {
            settling.settled.resolved.push(proof);
        }
        if self.forgotten.has(&transfer.sender) {
            self.bound_forgotten(transfer.sender);
        }

        // The sender's next transfer may have waited for this one, and the recipient's for this credit.
        for account in [transfer.sender, transfer.recipient] {
            if self.parked.has(&account) {
                settling.to_wake.push(account);
            }
        }
        Applied::Now
    }

    /// Applies parked transfers until none of those that might have become possible is.
    fn wake_parked(&mut self, settling: &mut Settling) {
        while let Some(sender) = settling.to_wake.pop() {
            let Some((entry, leaf)) = self.parked.first(&sender) else {
                continue;
            };
            let entry = entry.clone();

            let transfer = &entry.entry.transfers()[leaf];
            match self.apply(transfer, Rows::UNKNOWN, entry.index, settling) {
                Applied::NotYet => continue,
                // Another entry brought the same transfer once it could be applied. Look at the next.
                Applied::Before => settling.to_wake.push(sender),
                Applied::Now => settling.settled.woken.push((entry, leaf)),
            }
            self.parked.remove_first(&sender);
        }
    }
}

#[cfg(test)]
mod tests;
