//! The accounts. Supply never changes, and no balance goes below zero (invariant 6, P4): [`Ledger::apply`] is the
//! only way to change one, and it debits and credits in one step.
//!
//! Accounts are split into shards by their first bits. Growing an index then never stalls a vote, and a
//! checkpoint can walk the accounts in order of address, a shard at a time.

use super::{
    Hasher,
    index::Index,
    locator::{Locator, Row, Rows},
    pages::Pages,
    prefetch::prefetch,
};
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

    /// Applies a certified transfer, if it is next in its account and the balance covers it.
    pub(crate) fn apply(&mut self, transfer: &Transfer, rows: Rows) -> Applied {
        let Some(sender) = self.get_mut(&transfer.sender, rows.sender) else {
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

        match self.get_mut(&transfer.recipient, rows.recipient) {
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

    /// A copy of the shards from `start` on, until it has `accounts` or all. Also returns where it stopped.
    pub fn copy(&self, start: usize, accounts: u32) -> (Vec<Account>, usize) {
        let mut copy = Vec::new();
        let mut end = start;
        while end < SHARDS && copy.len() < accounts as usize {
            copy.reserve(self.locator.shards[end].len());
            self.shard(end)
                .for_each(|page| copy.extend_from_slice(page));
            end += 1;
        }
        (copy, end)
    }

    /// The account, if it exists.
    pub fn get(&self, address: &Address) -> Option<&Account> {
        self.get_at(address, Row::UNKNOWN)
    }

    /// The same as [`Self::get`], and quicker if `row` is right.
    pub(crate) fn get_at(&self, address: &Address, row: Row) -> Option<&Account> {
        self.shards[shard_of(address)].get(self.find(address, row)?)
    }

    /// The account's next sequence.
    pub fn next(&self, address: &Address) -> u64 {
        self.get(address).map_or(0, |account| account.next)
    }

    /// What finds accounts' rows. A clone of it may be used on any thread.
    pub fn locator(&self) -> &Locator {
        &self.locator
    }

    /// Whether every one of up to a few hundred `transfers` has its slot settled.
    pub(crate) fn has_passed(&self, transfers: &[&Transfer]) -> bool {
        let senders = transfers.iter().map(|transfer| &transfer.sender);
        let rows = self.locator.find_each(senders.clone());
        let wanted: Vec<_> = senders.zip(rows).collect();
        self.prefetch(&wanted);

        transfers
            .iter()
            .zip(wanted)
            .all(|(transfer, (sender, row))| {
                self.get_at(sender, row)
                    .is_some_and(|account| transfer.sequence < account.next)
            })
    }

    /// Starts to load the account at each row. Where there is none, it starts on the search for the address instead.
    pub(super) fn prefetch(&self, wanted: &[(&Address, Row)]) {
        for (address, _) in wanted {
            self.shards[shard_of(address)].prefetch();
        }

        let mut accounts = Vec::with_capacity(wanted.len());
        let mut searches = Vec::new();
        for &(address, Row(at)) in wanted {
            match self.shards[shard_of(address)].get(at as usize) {
                Some(account) => accounts.push(account),
                None => searches.push(self.locator.search(address)),
            }
        }

        for (index, hash) in searches {
            index.prefetch(hash);
        }
        for account in accounts {
            // An account may lie across two cache lines.
            prefetch(&account.debited);
            prefetch(&account.address.0[31]);
        }
    }

    /// Adds an account that does not exist yet.
    pub(crate) fn insert(&mut self, account: Account) {
        let shard = shard_of(&account.address);
        let accounts = &mut self.shards[shard];
        let index = &mut self.locator.shards[shard];
        let hasher = &self.locator.hasher;

        if index.is_full() {
            *index = Index::new(index.len() + 1);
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

#[test]
fn a_wrong_row_changes_no_outcome() {
    // These share a shard, so each row but the last two holds someone's account.
    let address = |number: u8| Address(std::array::from_fn(|at| if at == 31 { number } else { 7 }));
    let rows = [Row(0), Row(1), Row(2), Row(3), Row::UNKNOWN];

    for (sender, recipient) in rows
        .into_iter()
        .flat_map(|sender| rows.map(|recipient| (sender, recipient)))
    {
        let mut ledger = Ledger::new(Hasher::with_seeds(1, 2, 3, 4), 0);
        for number in 0..3 {
            ledger.insert(Account {
                address: address(number),
                balance: 10,
                ..Account::default()
            });
        }

        for (sequence, to) in [(0, 1), (1, 3)] {
            let reference = lantern_protocol::Reference::default();
            let transfer = Transfer {
                sender: address(0),
                sequence,
                recipient: address(to),
                amount: 4,
                reference,
            };
            assert_eq!(
                ledger.apply(&transfer, Rows { sender, recipient }),
                Applied::Now
            );
        }

        let balance = |number| {
            ledger
                .get_at(&address(number), sender)
                .map(|account| account.balance)
        };
        assert_eq!(
            [0, 1, 2, 3, 4].map(balance),
            [Some(2), Some(14), Some(10), Some(4), None]
        );
    }
}

#[test]
fn a_clone_of_the_locator_finds_later_accounts_until_their_shard_outgrows_its_index() {
    let account = |number: u8| Account {
        address: Address(std::array::from_fn(|at| if at == 31 { number } else { 7 })),
        ..Account::default()
    };
    let mut ledger = Ledger::new(Hasher::with_seeds(1, 2, 3, 4), 10 * SHARDS as u64);
    let early = ledger.locator().clone();
    (0..100).for_each(|number| ledger.insert(account(number)));

    let row =
        |locator: &Locator, number| locator.find_each([&account(number).address].into_iter())[0].0;
    assert_eq!(
        [5, 99].map(|number| row(&early, number)),
        [5, Row::UNKNOWN.0]
    );
    assert_eq!([5, 99].map(|number| row(ledger.locator(), number)), [5, 99]);
}

#[test]
fn a_copy_walks_the_shards_in_order_of_address() {
    let account = |byte: u8| Account {
        address: Address([byte; 32]),
        ..Account::default()
    };
    let mut ledger = Ledger::new(Hasher::with_seeds(1, 2, 3, 4), 0);
    for byte in [200, 3, 90] {
        ledger.insert(account(byte));
    }

    let (first, end) = ledger.copy(0, 2);
    assert_eq!(first, [account(3), account(90)]);
    assert_eq!(ledger.copy(end, 2), (vec![account(200)], SHARDS));
}
