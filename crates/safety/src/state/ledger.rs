//! The accounts. Supply never changes, and no balance goes below zero (invariant 6, P4): once a checkpoint's
//! accounts are loaded, [`Ledger::apply`] is the only way to change one, and it debits and credits in one step.
//!
//! Accounts are split into shards by their first bits. Growing an index then never stalls a vote, and a
//! checkpoint can walk the accounts in order of address, a shard at a time.

use super::{Hasher, index::Index, pages::Pages};
use crate::{Row, Rows};
use lantern_protocol::{Account, Address, Transfer};

/// How many shards there are.
pub const SHARDS: usize = 1024;

/// The shard that holds `address`. Shards are in order of address.
pub fn shard_of(address: &Address) -> usize {
    usize::from(u16::from_be_bytes([address.0[0], address.0[1]]) >> 6)
}

/// Every account.
#[derive(Debug)]
pub struct Ledger {
    /// A dense list and an index into it take two thirds of the memory of one table of accounts.
    shards: Vec<Pages>,
    locator: Locator,
    accounts: u64,
    transfers: u64,
}

/// The index of each shard.
#[derive(Debug)]
pub struct Locator {
    hasher: Hasher,
    shards: Vec<Index>,
}

impl Locator {
    /// A locator for another thread. It goes on seeing new accounts, until their shard outgrows its index.
    pub fn share(&self) -> Self {
        Self {
            hasher: self.hasher.clone(),
            shards: self.shards.iter().map(Index::share).collect(),
        }
    }

    /// The index to search for `address`, and the hash to search it for.
    #[inline]
    pub fn search(&self, address: &Address) -> (&Index, u64) {
        let hash = self.hasher.hash_one(address);
        (&self.shards[shard_of(address)], hash)
    }
}

/// What became of a certified transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Applied {
    Now,
    Before,
    /// It lacks a predecessor or a credit.
    NotYet,
}

impl Ledger {
    /// An empty ledger, with room for about `accounts`.
    pub(crate) fn new(hasher: Hasher, accounts: u64) -> Self {
        let expected = accounts as usize / SHARDS;
        let index = |_| Index::new(expected * 33 / 32);
        Self {
            shards: (0..SHARDS).map(|_| Pages::new(expected)).collect(),
            locator: Locator {
                hasher,
                shards: (0..SHARDS).map(index).collect(),
            },
            accounts: 0,
            transfers: 0,
        }
    }

    /// Applies a certified transfer, if it is next in its account and the balance pays for it.
    pub(crate) fn apply(&mut self, transfer: &Transfer, rows: Rows) -> Applied {
        let [senders_row, recipients_row] = rows;
        let Some(sender) = self.get_mut(&transfer.sender, senders_row) else {
            return Applied::NotYet;
        };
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

        match self.get_mut(&transfer.recipient, recipients_row) {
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

    /// How many accounts exist.
    pub fn accounts(&self) -> u64 {
        self.accounts
    }

    /// How many transfers have settled since the genesis.
    pub fn transfers(&self) -> u64 {
        self.transfers
    }

    /// The accounts of one shard, a page at a time.
    pub fn shard(&self, shard: usize) -> impl Iterator<Item = &[Account]> {
        self.shards[shard].iter()
    }

    /// The account, if it exists.
    pub fn get(&self, address: &Address) -> Option<&Account> {
        self.get_at(address, Row::UNKNOWN)
    }

    /// The same as [`Self::get`], and quicker if `row` is right.
    pub fn get_at(&self, address: &Address, row: Row) -> Option<&Account> {
        self.shards[shard_of(address)].get(self.find(address, row)?)
    }

    /// The account's next sequence.
    pub fn next(&self, address: &Address) -> u64 {
        self.get(address).map_or(0, |account| account.next)
    }

    /// What finds accounts' rows.
    pub fn locator(&self) -> &Locator {
        &self.locator
    }

    /// Whichever account is at `row` in the shard of `address`. This does not read it, so that it can be prefetched.
    #[inline]
    pub fn peek(&self, address: &Address, Row(at): Row) -> Option<&Account> {
        self.shards[shard_of(address)].get(at as usize)
    }

    /// Adds an account that does not exist yet.
    pub(crate) fn insert(&mut self, account: Account) {
        let shard = shard_of(&account.address);
        let accounts = &mut self.shards[shard];
        let index = &mut self.locator.shards[shard];
        let hasher = &self.locator.hasher;

        if index.is_full() {
            *index = Index::new(index.count() + 1);
            for earlier in accounts.iter().flatten() {
                index.push(hasher.hash_one(earlier.address));
            }
        }
        index.push(hasher.hash_one(account.address));
        accounts.push(account);
        self.accounts += 1;
        self.transfers += account.next;
    }

    fn get_mut(&mut self, address: &Address, row: Row) -> Option<&mut Account> {
        let at = self.find(address, row)?;
        self.shards[shard_of(address)].get_mut(at)
    }

    fn find(&self, address: &Address, Row(probable): Row) -> Option<usize> {
        let accounts = &self.shards[shard_of(address)];
        let is_at = |at: usize| {
            accounts
                .get(at)
                .is_some_and(|account| account.address == *address)
        };
        if is_at(probable as usize) {
            return Some(probable as usize);
        }

        let (index, hash) = self.locator.search(address);
        index.places(hash).find(|&at| is_at(at))
    }
}

#[cfg(test)]
mod tests;
