//! Locks: the transfers that this validator has voted for and not yet seen settled.
//!
//! A slot's lock is never replaced, and goes only when the slot settles (P3). Even a contested slot stays
//! locked: one honest vote in sight may belong to a certificate that a merchant already holds.
//!
//! So locks can last for ever, and what bounds them is depth. An account's locks lie within its depth of its next
//! sequence, and each holds at most two transfers. That is at most 32 transfers for each reserve that was given up.
//!
//! Usually an account's only locks are those of one vote. They are then kept as a reference into the batch, and copied
//! out only if they change or last. Nothing outside this module can tell which.

mod account;
mod pinned;

pub(super) use account::Locked;

use super::Hasher;
use account::{Account, Copies, Form};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::{HashTable, hash_table::Entry};
use lantern_protocol::{Address, Millis, SignedBatch, SignedTransfer, Slot, Transfer, wire::Held};
use pinned::{Number, Pinned};
use std::{collections::VecDeque, hint::black_box, ops::Range};

/// The most transfers in the batches that locks refer into: 42 MB, and well over a second of the full load.
const MAX_PINNED: usize = 1 << 18;

/// What a signed transfer takes in the log, and what a lock takes beside its transfers.
const SIGNED_BYTES: usize = Transfer::SIZE + 64;
const LOCK_BYTES: usize = 10;
/// What a lock with no rival takes.
const PLAIN_LOCK_BYTES: usize = LOCK_BYTES + SIGNED_BYTES;

/// What binds this validator's votes in one slot.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    pub(super) signed: SignedTransfer,
    /// A second transfer that a forgotten vote may have been for. Then no transfer gets a vote here, so a third could
    /// bind us no further.
    pub(super) rival: Option<Box<SignedTransfer>>,
    /// Whether a third was reported and dropped. It may be the certified one, and reads must allow for that (P8).
    pub(super) has_more: bool,
    /// No later than the issue of any batch in which it got a vote. A recovering peer needs only old locks.
    pub(super) issued: Millis,
}

impl Lock {
    /// The lock that a vote takes on one leaf of a batch.
    fn voted(signed: &SignedBatch, leaf: usize) -> Self {
        Self {
            signed: signed.get(leaf),
            rival: None,
            has_more: false,
            issued: signed.batch.header().issued,
        }
    }

    pub(super) fn sequence(&self) -> u64 {
        self.signed.transfer.sequence
    }

    /// The locked transfer, and its rival.
    pub(super) fn candidates(&self) -> impl Iterator<Item = &SignedTransfer> {
        std::iter::once(&self.signed).chain(self.rival.as_deref())
    }

    /// What stops `transfer` from getting a vote.
    pub(super) fn against(&self, transfer: &Transfer) -> Option<&SignedTransfer> {
        self.candidates()
            .find(|candidate| candidate.transfer != *transfer)
    }

    /// How many bytes it takes in the log.
    pub(super) fn bytes(&self) -> usize {
        LOCK_BYTES + SIGNED_BYTES * self.candidates().count()
    }

    /// What a report says of it.
    pub(super) fn held(&self) -> Held {
        Held {
            signed: self.signed,
            rival: self.rival.as_deref().copied(),
            has_more: self.has_more,
        }
    }

    /// Takes in what a peer holds in the same slot. Returns whether that changed anything.
    fn merge(&mut self, held: &Held) -> bool {
        let before = (self.rival.is_some(), self.has_more, self.issued);
        for candidate in held.candidates() {
            if self
                .candidates()
                .any(|kept| kept.transfer == candidate.transfer)
            {
                continue;
            }
            match self.rival {
                None => self.rival = Some(Box::new(*candidate)),
                Some(_) => self.has_more = true,
            }
        }
        self.has_more |= held.has_more;
        // Nothing says when the forgotten vote was cast, so every later recovery must be told of it.
        self.issued = 0;
        before != (self.rival.is_some(), self.has_more, self.issued)
    }
}

impl From<Held> for Lock {
    fn from(held: Held) -> Self {
        Self {
            signed: held.signed,
            rival: held.rival.map(Box::new),
            has_more: held.has_more,
            issued: 0,
        }
    }
}

/// What locking one run did.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Locking {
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
pub(super) struct Locks {
    hasher: Hasher,
    accounts: HashTable<Account>,
    pinned: Pinned,
    totals: Totals,
}

impl Locks {
    pub fn new(hasher: Hasher) -> Self {
        let pinned = Pinned::new(MAX_PINNED);
        Self {
            hasher,
            accounts: HashTable::new(),
            pinned,
            totals: Totals::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.accounts.len()
    }

    /// How many bytes it takes to write them all to the log.
    pub fn bytes(&self) -> usize {
        self.totals.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Address, Locked<'_>)> {
        self.accounts
            .iter()
            .map(|account| (account.sender(&self.pinned), account.locked(&self.pinned)))
    }

    pub fn of(&self, sender: &Address) -> Option<Locked<'_>> {
        let hash = self.hasher.hash_one(sender);
        let account = self
            .accounts
            .find(hash, is_of(sender, hash, &self.pinned))?;
        Some(account.locked(&self.pinned))
    }

    pub fn set_tried_at(&mut self, sender: &Address, at: Millis) {
        let hash = self.hasher.hash_one(sender);
        if let Some(account) = self
            .accounts
            .find_mut(hash, is_of(sender, hash, &self.pinned))
        {
            account.copies(&mut self.pinned).tried_at = at;
        }
    }

    /// Whether `slot` is locked. Of one that ever was, this says whether it has yet to settle, and unlike the
    /// ledger it is seldom a cache miss.
    pub fn has(&self, slot: Slot) -> bool {
        self.of(&slot.sender)
            .is_some_and(|locked| locked.has(slot.sequence))
    }

    /// Brings the locks of `senders` into the processor's cache, as `Ledger::warm` does their accounts.
    pub fn warm<'a>(&self, senders: impl Iterator<Item = &'a Address>) {
        let mut accounts = Vec::with_capacity(senders.size_hint().0);
        accounts.extend(
            senders.filter_map(|it| self.accounts.iter_hash(self.hasher.hash_one(it)).next()),
        );
        black_box(accounts.iter().fold(0, |sum, account| sum ^ account.hash));

        let copied = accounts.iter().filter_map(|account| match &account.form {
            Form::InBatch { .. } => None,
            Form::Copied(copies) => copies.locks.front(),
        });
        // A lock lies across several cache lines.
        black_box(copied.fold(
            0,
            |sum,
             Lock {
                 signed: SignedTransfer { transfer, .. },
                 issued,
                 ..
             }| {
                sum ^ u64::from(transfer.sender.0[0]) ^ transfer.amount ^ transfer.sequence ^ issued
            },
        ));
    }

    /// The locks of `sender`, for adding at least one, and the totals that must count it.
    fn open(&mut self, sender: Address) -> (&mut Copies, &mut Totals) {
        let hash = self.hasher.hash_one(sender);
        let entry = self
            .accounts
            .entry(hash, is_of(&sender, hash, &self.pinned), |account| {
                account.hash
            });
        let account = entry.or_insert_with(|| {
            let copies = Copies {
                sender,
                locks: VecDeque::new(),
                tried_at: 0,
            };
            Account {
                hash,
                form: Form::Copied(Box::new(copies)),
            }
        });
        (
            account.into_mut().copies(&mut self.pinned),
            &mut self.totals,
        )
    }

    /// Locks the `leaves` of `signed`, which are one or more of one run.
    pub fn lock(&mut self, signed: &SignedBatch, leaves: Range<usize>, now: Millis) -> Locking {
        let sender = &signed.batch.transfers()[leaves.start].sender;
        let hash = self.hasher.hash_one(sender);
        let place = match self
            .accounts
            .entry(hash, is_of(sender, hash, &self.pinned), |account| {
                account.hash
            }) {
            Entry::Vacant(place) => place,
            Entry::Occupied(_) => return self.lock_beside_others(signed, leaves, now),
        };

        let number = self.pinned.pin(signed, now);
        let form = Form::InBatch {
            number,
            leaves: leaves.start as u16..leaves.end as u16,
        };
        place.insert(Account { hash, form });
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
        now: Millis,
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
            } else if signed.batch.header().issued < lock.issued {
                // Straight to zero, or ever older batches could each cost a record.
                lock.issued = 0;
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
            for account in self
                .accounts
                .iter_hash_mut(hash)
                .filter(|account| is_in_batch(account))
            {
                account.copies(&mut self.pinned);
            }
        }
    }

    /// Takes on what a peer holds in an unsettled slot. Returns the slot's lock, if that changed.
    pub fn adopt(&mut self, held: &Held) -> Option<&Lock> {
        let (locked, totals) = self.open(held.slot().sender);
        let (lock, is_new) = locked.get_or_insert(held.clone().into());
        if !is_new {
            totals.remove(lock);
        }

        let is_changed = is_new || lock.merge(held);
        totals.add(lock);
        is_changed.then_some(lock)
    }

    /// Puts back a lock from the log, in place of any that an earlier record left in its slot.
    pub fn restore(&mut self, restored: Lock) {
        let (locked, totals) = self.open(restored.signed.transfer.sender);
        totals.add(&restored);
        let (lock, is_new) = locked.get_or_insert(restored.clone());
        if !is_new {
            totals.remove(&std::mem::replace(lock, restored));
        }
    }

    /// Drops the lock on the slot that `settled` took. Returns whether that lock was on another transfer.
    pub fn release(&mut self, settled: &Transfer) -> bool {
        let hash = self.hasher.hash_one(settled.sender);
        let Ok(mut account) = self
            .accounts
            .find_entry(hash, is_of(&settled.sender, hash, &self.pinned))
        else {
            return false;
        };

        match &mut account.get_mut().form {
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
                    account.remove();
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
                    account.remove();
                }
                lock.against(settled).is_some()
            }
        }
    }
}

/// The test for the account of `sender`, whose address has that `hash`.
fn is_of(sender: &Address, hash: u64, pinned: &Pinned) -> impl Fn(&Account) -> bool {
    move |account| account.hash == hash && account.sender(pinned) == sender
}

#[cfg(test)]
mod tests;
