//! Locks: the transfers that this validator has voted for and not yet seen settled.
//!
//! A slot's lock is never replaced, and goes only when the slot settles (invariant 2, P3). Even a contested slot stays
//! locked: this vote, with others that we have not seen, may be in a certificate that a merchant already holds.
//!
//! Recovery also takes locks, on what peers report, since a forgotten vote may have been for any of that. If they report
//! a second transfer for a slot, it is added as the lock's *rival*, and then neither gets a vote. So a lock can come to
//! refuse more, but never less.
//!
//! Since locks can last for ever, their number needs a bound. An account's locks lie within its depth (see `vote.rs`) of
//! its next sequence, and each holds at most two transfers. Opening an account, or raising its depth, costs money in
//! units of the genesis's *reserve*. That comes to at most 32 transfers for each reserve that was given up.
//!
//! Usually an account's only locks are those of one vote. They are then kept as a reference into the batch, and copied
//! out only if they change or last. Nothing outside this module can tell which.

mod account;
mod pinned;
mod table;

pub use account::Locked;

use crate::{Hasher, Instant, Safety, WallTime};
use account::{Account, Copies, Form};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Address, Equivocation, SignedBatch, SignedTransfer, Slot, Transfer, wire::ReportedLock,
};
use pinned::{Number, Pinned};
use std::{collections::VecDeque, ops::Range};
use table::{Place, Table};

/// What a signed transfer takes in the log, and what a lock takes beside its transfers.
const SIGNED_BYTES: usize = Transfer::SIZE + 64;
const LOCK_BYTES: usize = 10;
/// What a lock with no rival takes.
const PLAIN_LOCK_BYTES: usize = LOCK_BYTES + SIGNED_BYTES;

/// What binds this validator's votes in one slot.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    /// The locked transfer.
    pub signed: SignedTransfer,
    /// A second transfer that a forgotten vote may have been for. Then no transfer gets a vote here, so a third could
    /// bind us no further.
    pub(crate) conflicting: Option<Box<SignedTransfer>>,
    /// Whether a third was reported and dropped. It may be the certified one, and reads must allow for that (P8).
    pub(crate) has_more: bool,
    /// No later than the issue of any batch in which it got a vote. A recovering peer needs to hear only of locks from
    /// before its fence.
    pub(crate) issued: WallTime,
}

impl Lock {
    /// The lock that a vote takes on one leaf of a batch.
    fn voted(signed: &SignedBatch, leaf: usize) -> Self {
        Self {
            signed: signed.get(leaf),
            conflicting: None,
            has_more: false,
            issued: WallTime(signed.batch.header().issued),
        }
    }

    pub(crate) fn sequence(&self) -> u64 {
        self.signed.transfer.sequence
    }

    /// The locked transfer, and its rival.
    pub(crate) fn candidates(&self) -> impl Iterator<Item = &SignedTransfer> {
        std::iter::once(&self.signed).chain(self.conflicting.as_deref())
    }

    /// What stops `transfer` from getting a vote.
    pub fn against(&self, transfer: &Transfer) -> Option<&SignedTransfer> {
        self.candidates()
            .find(|candidate| candidate.transfer != *transfer)
    }

    /// The proof that its sender equivocated, if it has a rival.
    pub fn equivocation(&self) -> Option<Equivocation> {
        Some(Equivocation {
            first: self.signed,
            second: **self.conflicting.as_ref()?,
        })
    }

    /// How many bytes it takes in the log.
    pub(crate) fn bytes(&self) -> usize {
        LOCK_BYTES + SIGNED_BYTES * self.candidates().count()
    }

    /// What a report says of it.
    pub(crate) fn held(&self) -> ReportedLock {
        ReportedLock {
            signed: self.signed,
            conflicting: self.conflicting.as_deref().copied(),
            has_more: self.has_more,
        }
    }

    /// Takes in what a peer holds in the same slot. Returns whether that changed anything.
    fn merge(&mut self, held: &ReportedLock) -> bool {
        let before = (self.conflicting.is_some(), self.has_more, self.issued);
        for candidate in held.candidates() {
            if self
                .candidates()
                .any(|kept| kept.transfer == candidate.transfer)
            {
                continue;
            }
            match self.conflicting {
                None => self.conflicting = Some(Box::new(*candidate)),
                Some(_) => self.has_more = true,
            }
        }
        self.has_more |= held.has_more;

        // Nothing says when the forgotten vote was cast, so every later recovery must be told of it.
        self.issued = WallTime::ZERO;
        before != (self.conflicting.is_some(), self.has_more, self.issued)
    }
}

impl From<ReportedLock> for Lock {
    fn from(held: ReportedLock) -> Self {
        Self {
            signed: held.signed,
            conflicting: held.conflicting.map(Box::new),
            has_more: held.has_more,
            issued: WallTime::ZERO,
        }
    }
}

/// What locking one run did.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Locking {
    /// Whether it changed what must be remembered.
    pub is_changed: bool,
    /// The first leaf whose slot had no lock.
    pub first_new: Option<usize>,
}

/// Sums over all the locks.
#[derive(Debug, Default)]
struct Totals {
    bytes: usize,
}

impl Totals {
    fn add(&mut self, lock: &Lock) {
        self.bytes += lock.bytes();
    }

    fn remove(&mut self, lock: &Lock) {
        self.bytes -= lock.bytes();
    }
}

/// Every account that has an open lock.
#[derive(Debug)]
pub struct Locks {
    hasher: Hasher,
    accounts: Table,
    pinned: Pinned,
    totals: Totals,
}

impl Locks {
    pub(crate) fn new(hasher: Hasher, max_pinned: usize) -> Self {
        let pinned = Pinned::new(max_pinned);
        Self {
            hasher,
            accounts: Table::new(),
            pinned,
            totals: Totals::default(),
        }
    }

    /// How many accounts have an open lock.
    pub fn accounts(&self) -> usize {
        self.accounts.len()
    }

    /// How many bytes it takes to write them all to the log.
    pub(crate) fn bytes(&self) -> usize {
        self.totals.bytes
    }

    /// Each account that has an open lock, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (&Address, Locked<'_>)> {
        self.accounts
            .iter()
            .map(|account| (account.sender(&self.pinned), account.locked(&self.pinned)))
    }

    /// The open locks of `sender`, if it has any.
    pub fn of(&self, sender: &Address) -> Option<Locked<'_>> {
        let account = self.accounts.get(self.find(sender)?);
        Some(account.locked(&self.pinned))
    }

    #[inline]
    fn find(&self, sender: &Address) -> Option<Place> {
        let is_senders = |account: &Account| account.sender(&self.pinned) == sender;
        self.accounts.find(self.hasher.hash_one(sender), is_senders)
    }

    pub(crate) fn set_tried_at(&mut self, sender: &Address, at: Instant) {
        if let Some(place) = self.find(sender) {
            self.accounts
                .get_mut(place)
                .copies(&mut self.pinned)
                .tried_at = at;
        }
    }

    /// Whether `slot` is locked. Of one that ever was, this says whether it has yet to settle, and unlike the
    /// ledger it is seldom a cache miss.
    pub fn has(&self, slot: Slot) -> bool {
        self.of(&slot.sender)
            .is_some_and(|locked| locked.has(slot.sequence))
    }

    /// At most `limit` locks, in order, of the slots `after` one. It leaves out only accounts whose locks were all
    /// taken in batches issued later than `time`.
    pub(crate) fn page_issued_by(
        &self,
        time: WallTime,
        after: Option<Slot>,
        limit: usize,
    ) -> Vec<ReportedLock> {
        let first_sender = after.map(|slot| slot.sender);
        let mut accounts: Vec<_> = (self.iter())
            .filter(|(sender, _)| Some(**sender) >= first_sender)
            .filter(|(_, locked)| locked.iter().any(|lock| lock.issued <= time))
            .collect();

        // Each account has a lock, so this many fill the page, even if the first was wholly on the last page.
        let enough = limit + 1;
        if accounts.len() > enough {
            accounts.select_nth_unstable_by_key(enough, |(sender, _)| **sender);
            accounts.truncate(enough);
        }
        accounts.sort_unstable_by_key(|(sender, _)| **sender);

        let locks = accounts.into_iter().flat_map(|(_, locked)| locked.iter());
        let later = locks.filter(|lock| Some(lock.signed.transfer.slot()) > after);
        later.take(limit).map(|lock| lock.held()).collect()
    }

    /// Starts to load the places in the table where the senders of `transfers` are, or would be.
    pub(super) fn prefetch(&self, transfers: &[Transfer]) {
        let hash = |transfer: &Transfer| self.hasher.hash_one(transfer.sender);
        let hashes: Vec<_> = transfers.iter().map(hash).collect();
        for hash in hashes {
            self.accounts.prefetch(hash);
        }
    }

    /// The locks of `sender`, for adding at least one, and the totals that must count it.
    fn open(&mut self, sender: Address) -> (&mut Copies, &mut Totals) {
        let place = self.find(&sender).unwrap_or_else(|| {
            let copies = Copies {
                sender,
                locks: VecDeque::new(),
                tried_at: Instant::ZERO,
            };
            self.accounts.insert(Account {
                hash: self.hasher.hash_one(sender),
                form: Form::Copied(Box::new(copies)),
            })
        });

        let copies = self.accounts.get_mut(place).copies(&mut self.pinned);
        (copies, &mut self.totals)
    }

    /// Locks the `leaves` of `signed`, which are one or more of one run.
    pub(crate) fn lock(
        &mut self,
        signed: &SignedBatch,
        leaves: Range<usize>,
        now: Instant,
    ) -> Locking {
        let sender = &signed.batch.transfers()[leaves.start].sender;
        if self.find(sender).is_some() {
            return self.lock_beside_others(signed, leaves, now);
        }

        let hash = self.hasher.hash_one(sender);
        let number = self.pinned.pin(signed, now);
        let form = Form::InBatch {
            number,
            leaves: leaves.start as u16..leaves.end as u16,
        };
        self.accounts.insert(Account { hash, form });
        self.totals.bytes += leaves.len() * PLAIN_LOCK_BYTES;

        while let Some(oldest) = self.pinned.excess() {
            self.copy_out_of(oldest);
        }
        Locking {
            is_changed: true,
            first_new: Some(leaves.start),
        }
    }

    /// As [`Self::lock`], for an account that has locks already.
    fn lock_beside_others(
        &mut self,
        signed: &SignedBatch,
        leaves: Range<usize>,
        now: Instant,
    ) -> Locking {
        let transfers = signed.batch.transfers();
        let (copies, totals) = self.open(transfers[leaves.start].sender);
        copies.tried_at = now;

        let mut locking = Locking::default();
        for leaf in leaves {
            let (lock, is_new) = copies.get_or_insert(Lock::voted(signed, leaf));
            assert!(
                lock.signed.transfer == transfers[leaf],
                "a vote is only ever for the locked transfer"
            );
            if is_new {
                totals.add(lock);
                locking.first_new.get_or_insert(leaf);
                locking.is_changed = true;
            } else if WallTime(signed.batch.header().issued) < lock.issued {
                // The lock has a vote in an older batch, which a recovering peer may have shared. Its time goes straight
                // to zero, since otherwise an attacker could send ever older batches, and have each logged.
                lock.issued = WallTime::ZERO;
                locking.is_changed = true;
            }
        }
        locking
    }

    /// Copies the locks that refer into one batch, which unpins it.
    fn copy_out_of(&mut self, batch_number: Number) {
        let batch = self.pinned.get(batch_number).signed.batch.clone();
        for run in batch.runs() {
            let hash = self.hasher.hash_one(batch.transfers()[run.start].sender);
            let is_in_batch = |account: &Account| matches!(account.form, Form::InBatch { number, .. } if number == batch_number);
            if let Some(place) = self.accounts.find(hash, is_in_batch) {
                self.accounts.get_mut(place).copies(&mut self.pinned);
            }
        }
    }

    /// Takes on what a peer holds in an unsettled slot. Returns the slot's lock, if that changed.
    pub(crate) fn adopt(&mut self, held: &ReportedLock) -> Option<&Lock> {
        let (locked, totals) = self.open(held.slot().sender);
        let (lock, is_new) = locked.get_or_insert(held.clone().into());
        if !is_new {
            totals.remove(lock);
        }

        let is_changed = is_new || lock.merge(held);
        totals.add(lock);
        is_changed.then_some(lock)
    }

    /// Puts back a lock from the log, in place of any that an earlier record left in its slot. That can only be an older
    /// copy of the same lock, so invariant 2 holds.
    pub(crate) fn restore(&mut self, restored: Lock) {
        let (locked, totals) = self.open(restored.signed.transfer.sender);
        totals.add(&restored);
        let (lock, is_new) = locked.get_or_insert(restored.clone());
        if !is_new {
            totals.remove(&std::mem::replace(lock, restored));
        }
    }

    /// Drops the lock on the slot that `settled` took. Returns whether that lock was on another transfer.
    pub(crate) fn release(&mut self, settled: &Transfer) -> bool {
        let Some(place) = self.find(&settled.sender) else {
            return false;
        };

        match &mut self.accounts.get_mut(place).form {
            Form::InBatch { number, leaves } => {
                let locked =
                    &self.pinned.get(*number).signed.batch.transfers()[usize::from(leaves.start)];
                if locked.sequence != settled.sequence {
                    return false;
                }
                let is_beaten = locked != settled;

                self.totals.bytes -= PLAIN_LOCK_BYTES;
                leaves.start += 1;
                if leaves.start == leaves.end {
                    self.pinned.unpin(*number);
                    self.accounts.remove(place);
                }
                is_beaten
            }
            Form::Copied(copies) => {
                let Some(lock) = copies
                    .locks
                    .pop_front_if(|lock| lock.sequence() == settled.sequence)
                else {
                    return false;
                };

                self.totals.remove(&lock);
                if copies.locks.is_empty() {
                    self.accounts.remove(place);
                }
                lock.against(settled).is_some()
            }
        }
    }
}

impl Safety {
    /// Sets the [`Locked::tried_at`] of `sender`'s locks. No rule here reads it.
    pub fn set_tried_at(&mut self, sender: &Address, at: Instant) {
        self.locks.set_tried_at(sender, at);
    }
}

#[cfg(test)]
mod tests;
