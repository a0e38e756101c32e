//! Locks: the transfers that this validator has voted for and not yet seen settled.
//!
//! A slot's lock is never replaced, and goes only when the slot settles (P3). Even a contested slot stays
//! locked: one honest vote in sight may belong to a certificate that a merchant already holds.

use super::{
    Hasher,
    spares::{Place, Spares, place},
    trail,
};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use lantern_protocol::{
    Address, MAX_RUN, Millis, SignedTransfer, Slot, Transfer,
    wire::{Held, Trail},
};
use std::{collections::VecDeque, hint::black_box};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Lock {
    pub signed: SignedTransfer,
    /// A second transfer that a forgotten vote may have been for. Then neither gets a vote.
    /// Any more are among the spares.
    pub rival: Option<Box<SignedTransfer>>,
    /// No later than the issue of any batch in which it got a vote. A recovering peer needs only old locks.
    pub issued: Millis,
}

impl Lock {
    pub fn sequence(&self) -> u64 {
        self.signed.transfer.sequence
    }

    /// The locked transfer, and its rival.
    pub fn candidates(&self) -> impl Iterator<Item = &SignedTransfer> {
        std::iter::once(&self.signed).chain(self.rival.as_deref())
    }

    /// What stops `transfer` from getting a vote.
    pub fn against(&self, transfer: &Transfer) -> Option<&SignedTransfer> {
        self.candidates().find(|candidate| candidate.transfer != *transfer)
    }
}

/// One account's open locks, in order of sequence.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Locked {
    pub(super) locks: VecDeque<Lock>,
    pub(super) trails: Vec<Trail>,
    /// When they were last in a batch, by the steady clock.
    #[borsh(skip)]
    pub(super) tried_at: Millis,
}

impl Locked {
    pub(super) fn get(&self, sequence: u64) -> Option<&Lock> {
        self.search(sequence).ok().map(|at| &self.locks[at])
    }

    /// The lock on the slot of `new`, which becomes that lock if there was none. Also says whether it did.
    pub(super) fn get_or_insert(&mut self, new: Lock) -> (&mut Lock, bool) {
        match self.search(new.sequence()) {
            Ok(at) => (&mut self.locks[at], false),
            Err(at) => {
                if self.locks.is_empty() {
                    // Nearly every account has a single lock, and the default is room for four.
                    self.locks.reserve_exact(1);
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

/// Every account that has an open lock.
#[derive(Debug)]
pub(super) struct Locks {
    hasher: Hasher,
    /// Boxed, so that the table stays in the cache, and a new account takes memory that another has just left.
    accounts: HashTable<Box<(Address, Locked)>>,
    pub spares: Spares,
}

impl Locks {
    pub fn new(hasher: Hasher) -> Self {
        Self { hasher, accounts: HashTable::new(), spares: Spares::default() }
    }

    pub fn len(&self) -> usize {
        self.accounts.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Address, &Locked)> {
        self.accounts.iter().map(|it| (&it.0, &it.1))
    }

    pub fn of(&self, sender: &Address) -> Option<&Locked> {
        self.accounts.find(self.hasher.hash_one(sender), |it| it.0 == *sender).map(|it| &it.1)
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

    /// The account's locks, for adding at least one.
    pub fn open(&mut self, sender: Address) -> &mut Locked {
        let hash = |address| self.hasher.hash_one::<Address>(address);
        let account = self.accounts.entry(hash(sender), |it| it.0 == sender, |it| hash(it.0));
        &mut account.or_insert_with(|| Box::new((sender, Locked::default()))).into_mut().1
    }

    /// What a report says of an account: its candidates beyond `after`, in order, as many as fit.
    pub fn held(&self, sender: Address, next: u64, after: Option<Place>) -> Option<Held> {
        let locked = self.of(&sender)?;
        let candidates = locked.candidates().chain(self.spares.of(sender, after).take(2 * MAX_RUN));
        let mut later: Vec<_> =
            candidates.map(|it| (place(&it.transfer), it)).filter(|it| Some(it.0) > after).collect();
        later.sort_unstable_by_key(|it| it.0);
        let locks: Vec<_> = later.into_iter().map(|it| *it.1).take(2 * MAX_RUN).collect();
        let mut trails = locked.trails.clone();
        trail::trim(&mut trails, next);
        (!locks.is_empty()).then_some(Held { locks, trails })
    }

    /// Keeps `signed` as a spare, if its slot has a lock with two others. Returns whether it was new.
    pub fn keep_spare(&mut self, signed: SignedTransfer) -> bool {
        let lock = self.of(&signed.transfer.sender).and_then(|locked| locked.get(signed.transfer.sequence));
        let is_third =
            |lock: &Lock| lock.candidates().filter(|it| it.transfer != signed.transfer).count() == 2;
        lock.is_some_and(is_third) && self.spares.insert(signed)
    }

    /// Puts back an account's locks from the log, but for those before `next`.
    pub fn restore(&mut self, sender: Address, mut locked: Locked, next: u64) {
        locked.locks.retain(|lock| lock.sequence() >= next);
        if !locked.locks.is_empty() {
            *self.open(sender) = locked;
        }
    }

    /// Drops the lock on the slot that `settled` took. Returns whether that lock was on another transfer.
    pub fn release(&mut self, settled: &Transfer) -> bool {
        let hash = self.hasher.hash_one(settled.sender);
        let Ok(mut account) = self.accounts.find_entry(hash, |it| it.0 == settled.sender) else {
            return false;
        };
        let locked = &mut account.get_mut().1;
        let lock = locked.locks.front().filter(|lock| lock.sequence() == settled.sequence);
        let is_beaten = lock.is_some_and(|lock| lock.against(settled).is_some());
        if lock.is_some_and(|lock| lock.rival.is_some()) {
            self.spares.release(settled.slot());
        }
        if lock.is_some() {
            locked.locks.pop_front();
        }
        if locked.locks.is_empty() {
            account.remove();
        } else if settled.sequence.is_multiple_of(256) {
            trail::trim(&mut locked.trails, settled.sequence + 1);
        }
        is_beaten
    }
}
