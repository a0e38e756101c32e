//! The accounts. Supply never changes, and no balance goes below zero (P4): [`Ledger::apply`] is the
//! only way to change one, and it debits and credits in one step.
//!
//! Accounts are split into shards by their first bits. Growing an index then never stalls a vote, and a
//! checkpoint can walk the accounts in order of address, a shard at a time.

use super::{Hasher, index::Index};
use lantern_protocol::{Account, Address, Transfer};
use std::hint::black_box;

pub(super) const SHARDS: usize = 1024;

/// How many transfers' accounts to warm at a time. Many more, and the first are cold again when used.
pub(super) const WARM: usize = 64;

pub(super) fn shard_of(address: &Address) -> usize {
    usize::from(u16::from_be_bytes([address.0[0], address.0[1]]) >> 6)
}

/// A dense list and an index into it take two thirds of the memory of one table of accounts.
#[derive(Clone, Debug)]
struct Shard {
    accounts: Pages,
    index: Index,
}

/// A list that grows without moving. Shards fill at the same pace, so if each moved to a larger block, none
/// would fit in a block that another had left, and the allocator would keep gigabytes of them.
#[derive(Clone, Debug, Default)]
struct Pages(Vec<Vec<Account>>);

impl Pages {
    const SIZE: usize = 512;

    fn get(&self, at: usize) -> &Account {
        &self.0[at / Self::SIZE][at % Self::SIZE]
    }

    fn get_mut(&mut self, at: usize) -> &mut Account {
        &mut self.0[at / Self::SIZE][at % Self::SIZE]
    }

    fn push(&mut self, account: Account) {
        if self.0.last().is_none_or(|page| page.len() == Self::SIZE) {
            // The first page starts small, so that a small ledger is small.
            self.0.push(Vec::with_capacity(if self.0.is_empty() { 1 } else { Self::SIZE }));
        }
        self.0.last_mut().expect("there is a page with room").push(account);
    }
}

#[derive(Debug)]
pub(super) struct Ledger {
    hasher: Hasher,
    shards: Vec<Shard>,
    accounts: u64,
    transfers: u64,
}

/// What became of a certified transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Applied {
    Now,
    Before,
    /// It lacks a predecessor or a credit.
    NotYet,
}

impl Ledger {
    /// An empty ledger, with room for about `accounts`.
    pub fn new(hasher: Hasher, accounts: u64) -> Self {
        let room = accounts as usize / SHARDS * 33 / 32;
        let shard = |_| Shard { accounts: Pages::default(), index: Index::new(room) };
        Self { hasher, shards: (0..SHARDS).map(shard).collect(), accounts: 0, transfers: 0 }
    }

    /// How many accounts exist.
    pub fn len(&self) -> u64 {
        self.accounts
    }

    /// How many transfers have settled since the genesis.
    pub fn transfers(&self) -> u64 {
        self.transfers
    }

    /// The accounts of one shard, a page at a time.
    pub fn shard(&self, shard: usize) -> impl Iterator<Item = &[Account]> {
        self.shards[shard].accounts.0.iter().map(Vec::as_slice)
    }

    /// A copy of the shards from `start` on, until it has `accounts` or all. Also returns where it stopped.
    pub fn copy(&self, start: usize, accounts: u32) -> (Vec<Account>, usize) {
        let (mut copy, mut end) = (Vec::new(), start);
        while end < SHARDS && copy.len() < accounts as usize {
            copy.reserve(self.shards[end].index.len());
            self.shard(end).for_each(|page| copy.extend_from_slice(page));
            end += 1;
        }
        (copy, end)
    }

    pub fn get(&self, address: &Address) -> Option<&Account> {
        self.find(address).map(|at| self.shards[shard_of(address)].accounts.get(at))
    }

    /// The account's next sequence.
    pub fn next(&self, address: &Address) -> u64 {
        self.get(address).map_or(0, |account| account.next)
    }

    /// Brings accounts into the processor's cache. One lookup is two cache misses in a row. In short loops
    /// that never branch on what they read, the misses of many lookups overlap.
    pub fn warm<'a>(&self, addresses: impl Iterator<Item = &'a Address>) {
        let hashed: Vec<_> =
            addresses.map(|it| (&self.shards[shard_of(it)], self.hasher.hash_one(it))).collect();
        black_box(hashed.iter().fold(0, |sum, (shard, hash)| sum ^ shard.index.first_cell(*hash)));
        let mut found = Vec::with_capacity(hashed.len());
        found.extend(
            hashed.iter().filter_map(|(shard, hash)| Some((shard, shard.index.places(*hash).next()?))),
        );
        let accounts: Vec<_> = found.iter().map(|&(shard, at)| shard.accounts.get(at)).collect();
        // An account may lie across two cache lines.
        black_box(accounts.iter().fold(0, |sum, it| sum ^ it.next ^ u64::from(it.address.0[0])));
    }

    /// Adds an account that does not exist yet.
    pub fn insert(&mut self, account: Account) {
        let Shard { accounts, index } = &mut self.shards[shard_of(&account.address)];
        if index.is_full() {
            *index = Index::new(index.len() + 1);
            accounts.0.iter().flatten().for_each(|it| index.push(self.hasher.hash_one(it.address)));
        }
        index.push(self.hasher.hash_one(account.address));
        accounts.push(account);
        self.accounts += 1;
        self.transfers += account.next;
    }

    /// Applies a certified transfer, if it is next in its account and the balance covers it.
    pub fn apply(&mut self, transfer: &Transfer) -> Applied {
        let Some(sender) = self.get_mut(&transfer.sender) else { return Applied::NotYet };
        if transfer.sequence < sender.next {
            return Applied::Before;
        }
        if transfer.sequence > sender.next || transfer.amount > sender.balance {
            return Applied::NotYet;
        }
        sender.next += 1;
        sender.balance -= transfer.amount;
        sender.debited += u128::from(transfer.amount);
        self.transfers += 1;
        match self.get_mut(&transfer.recipient) {
            // No balance exceeds the supply, which fits.
            Some(recipient) => recipient.balance += transfer.amount,
            None => self.insert(Account {
                address: transfer.recipient,
                balance: transfer.amount,
                next: 0,
                debited: 0,
            }),
        }
        Applied::Now
    }

    fn get_mut(&mut self, address: &Address) -> Option<&mut Account> {
        self.find(address).map(|at| self.shards[shard_of(address)].accounts.get_mut(at))
    }

    fn find(&self, address: &Address) -> Option<usize> {
        let Shard { accounts, index } = &self.shards[shard_of(address)];
        index.places(self.hasher.hash_one(address)).find(|&at| accounts.get(at).address == *address)
    }
}
