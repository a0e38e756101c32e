//! Locks: the transfers that this validator has voted for and not yet seen settled.
//!
//! A slot's lock is never replaced, and goes only when the slot settles (P3). Even a contested slot stays
//! locked: one honest vote in sight may belong to a certificate that a merchant already holds.
//!
//! So locks can last for ever, and what bounds them is depth. An account's locks lie within its depth of its next
//! sequence, and each holds at most two transfers. That is at most 32 transfers for each reserve that was given up.

use super::Hasher;
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use lantern_protocol::{Address, Millis, SignedTransfer, Slot, Transfer, wire::Held};
use std::{collections::VecDeque, hint::black_box};

/// What a signed transfer takes in the log, and what a lock takes beside its transfers.
const SIGNED_BYTES: usize = Transfer::SIZE + 64;
const LOCK_BYTES: usize = 10;

/// What binds this validator's votes in one slot.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    pub(super) signed: SignedTransfer,
    /// A second transfer that a forgotten vote may have been for. Then no transfer gets a vote here, so a third could
    /// bind us no further.
    pub(super) rival: Option<Box<SignedTransfer>>,
    /// Whether a third was reported and dropped. It may be the certified one, and reads must allow for that (P8).
    has_more: bool,
    /// No later than the issue of any batch in which it got a vote. A recovering peer needs only old locks.
    pub(super) issued: Millis,
}

impl Lock {
    pub(super) fn sequence(&self) -> u64 {
        self.signed.transfer.sequence
    }

    /// The locked transfer, and its rival.
    pub(super) fn candidates(&self) -> impl Iterator<Item = &SignedTransfer> {
        std::iter::once(&self.signed).chain(self.rival.as_deref())
    }

    /// What stops `transfer` from getting a vote.
    pub(super) fn against(&self, transfer: &Transfer) -> Option<&SignedTransfer> {
        self.candidates().find(|candidate| candidate.transfer != *transfer)
    }

    /// How many bytes it takes in the log.
    pub(super) fn bytes(&self) -> usize {
        LOCK_BYTES + SIGNED_BYTES * self.candidates().count()
    }

    /// What a report says of it.
    pub(super) fn held(&self) -> Held {
        Held { signed: self.signed, rival: self.rival.as_deref().copied(), has_more: self.has_more }
    }

    /// Takes in what a peer holds in the same slot. Returns whether that changed anything.
    fn merge(&mut self, held: &Held) -> bool {
        let before = (self.rival.is_some(), self.has_more, self.issued);
        for candidate in held.candidates() {
            if self.candidates().any(|kept| kept.transfer == candidate.transfer) {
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
        Self { signed: held.signed, rival: held.rival.map(Box::new), has_more: held.has_more, issued: 0 }
    }
}

/// One account's open locks, in order of sequence.
#[derive(Debug, Default)]
pub(super) struct Locked {
    pub(super) locks: VecDeque<Lock>,
    /// When they were last in a batch, by the steady clock.
    pub(super) tried_at: Millis,
}

impl Locked {
    pub(super) fn get(&self, sequence: u64) -> Option<&Lock> {
        self.search(sequence).ok().map(|at| &self.locks[at])
    }

    /// The lock on the slot of `new`, which becomes that lock if there was none. Also says whether it did.
    fn get_or_insert(&mut self, new: Lock) -> (&mut Lock, bool) {
        match self.search(new.sequence()) {
            Ok(at) => (&mut self.locks[at], false),
            Err(at) => {
                if self.locks.len() == self.locks.capacity() {
                    // Most accounts have one lock, and some keep theirs for ever, so doubling would waste too much.
                    self.locks.reserve_exact(1 + self.locks.len() / 4);
                }
                self.locks.insert(at, new);
                (&mut self.locks[at], true)
            }
        }
    }

    /// The sequence of the last lock.
    pub(super) fn last(&self) -> u64 {
        self.locks.back().map_or(0, Lock::sequence)
    }

    pub(super) fn candidates(&self) -> impl Iterator<Item = &SignedTransfer> {
        self.locks.iter().flat_map(Lock::candidates)
    }

    fn search(&self, sequence: u64) -> Result<usize, usize> {
        self.locks.binary_search_by_key(&sequence, Lock::sequence)
    }
}

/// What locking one run did.
#[derive(Default)]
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
    with_more: usize,
}

impl Totals {
    fn add(&mut self, lock: &Lock) {
        self.bytes += lock.bytes();
        self.with_more += usize::from(lock.has_more);
    }

    fn remove(&mut self, lock: &Lock) {
        self.bytes -= lock.bytes();
        self.with_more -= usize::from(lock.has_more);
    }
}

/// Every account that has an open lock.
#[derive(Debug)]
pub(super) struct Locks {
    hasher: Hasher,
    /// Boxed, so that the table stays in the cache, and a new account takes memory that another has just left.
    accounts: HashTable<Box<(Address, Locked)>>,
    totals: Totals,
}

impl Locks {
    pub fn new(hasher: Hasher) -> Self {
        Self { hasher, accounts: HashTable::new(), totals: Totals::default() }
    }

    pub fn len(&self) -> usize {
        self.accounts.len()
    }

    /// How many bytes it takes to write them all to the log.
    pub fn bytes(&self) -> usize {
        self.totals.bytes
    }

    /// Whether some open slot had more candidates than were kept. Nothing says whom those pay.
    pub fn is_incomplete(&self) -> bool {
        self.totals.with_more > 0
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Address, &Locked)> {
        self.accounts.iter().map(|it| (&it.0, &it.1))
    }

    pub fn of(&self, sender: &Address) -> Option<&Locked> {
        self.accounts.find(self.hasher.hash_one(sender), |it| it.0 == *sender).map(|it| &it.1)
    }

    pub fn set_tried_at(&mut self, sender: &Address, at: Millis) {
        if let Some(account) =
            self.accounts.find_mut(self.hasher.hash_one(sender), |account| account.0 == *sender)
        {
            account.1.tried_at = at;
        }
    }

    /// Whether `slot` is locked. Of one that ever was, this says whether it has yet to settle, and unlike the
    /// ledger it is seldom a cache miss.
    pub fn has(&self, slot: Slot) -> bool {
        self.of(&slot.sender).is_some_and(|locked| locked.get(slot.sequence).is_some())
    }

    /// Brings the locks of `senders` into the processor's cache, as `Ledger::warm` does their accounts.
    pub fn warm<'a>(&self, senders: impl Iterator<Item = &'a Address>) {
        let mut accounts = Vec::with_capacity(senders.size_hint().0);
        accounts.extend(senders.filter_map(|it| self.accounts.iter_hash(self.hasher.hash_one(it)).next()));
        black_box(accounts.iter().fold(0, |sum, it| sum ^ u64::from(it.0.0[0]) ^ it.1.tried_at));
        let locks = accounts.iter().filter_map(|it| it.1.locks.front());
        // A lock lies across several cache lines.
        black_box(locks.fold(0, |sum, Lock { signed: SignedTransfer { transfer, .. }, issued, .. }| {
            sum ^ u64::from(transfer.sender.0[0]) ^ transfer.amount ^ transfer.sequence ^ issued
        }));
    }

    /// The locks of `sender`, for adding at least one, and the totals that must count it.
    fn open(&mut self, sender: Address) -> (&mut Locked, &mut Totals) {
        let hash = |address| self.hasher.hash_one::<Address>(address);
        let account = self.accounts.entry(hash(sender), |kept| kept.0 == sender, |kept| hash(kept.0));
        let account = account.or_insert_with(|| Box::new((sender, Locked::default()))).into_mut();
        (&mut account.1, &mut self.totals)
    }

    /// Locks `run`, which is one or more of `sender`'s transfers from a batch issued at `issued`. Each comes with its leaf.
    pub fn lock(
        &mut self,
        sender: Address,
        run: impl Iterator<Item = (usize, SignedTransfer)>,
        issued: Millis,
        now: Millis,
    ) -> Locking {
        let (locked, totals) = self.open(sender);
        locked.tried_at = now;

        let mut locking = Locking::default();
        for (leaf, signed) in run {
            let (lock, is_new) = locked.get_or_insert(Lock { signed, rival: None, has_more: false, issued });
            assert!(lock.signed.transfer == signed.transfer, "a vote is only ever for the locked transfer");
            if is_new {
                totals.add(lock);
                locking.first_new.get_or_insert(leaf);
                locking.is_changed = true;
            } else if issued < lock.issued {
                // Straight to zero, or ever older batches could each cost a record.
                lock.issued = 0;
                locking.is_changed = true;
            }
        }
        locking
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
        let Ok(mut account) = self.accounts.find_entry(hash, |it| it.0 == settled.sender) else {
            return false;
        };
        let locked = &mut account.get_mut().1;
        let lock = locked.locks.pop_front_if(|lock| lock.sequence() == settled.sequence);
        if locked.locks.is_empty() {
            account.remove();
        }

        let Some(lock) = lock else { return false };
        self.totals.remove(&lock);
        lock.against(settled).is_some()
    }
}
