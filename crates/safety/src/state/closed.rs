//! The closed rows: each account's rows but its highest. An account can have thousands, so what a vote or a read needs of
//! them all is kept up to date here.

use lantern_protocol::{Account, Address, Lane};
use std::collections::{BTreeMap, BTreeSet};

/// What is left in one account's closed rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Left {
    /// Their balances.
    pub balance: u64,
    /// What they can still pay: their balances, less a reserve each.
    pub held: u64,
}

#[derive(Debug, Default)]
pub(super) struct Closed {
    reserve: u64,
    rows: BTreeMap<Lane, Account>,
    /// The rows that have more than their reserve.
    unspent: BTreeSet<Lane>,
    left: BTreeMap<Address, Left>,
}

impl Closed {
    pub fn new(reserve: u64) -> Self {
        Self {
            reserve,
            ..Self::default()
        }
    }

    pub fn rows(&self) -> &BTreeMap<Lane, Account> {
        &self.rows
    }

    /// Adds `row`, or replaces that of its lane. Its money must be in no other row, so that the sums stay within the supply.
    pub fn put(&mut self, row: Account) {
        let before = (self.rows.insert(row.lane(), row)).map_or(0, |old| old.balance);
        let held = |balance: u64| balance.saturating_sub(self.reserve);
        let left = self.left.entry(row.address).or_default();
        left.balance = left.balance - before + row.balance;
        left.held = left.held - held(before) + held(row.balance);

        match held(row.balance) {
            0 => self.unspent.remove(&row.lane()),
            _ => self.unspent.insert(row.lane()),
        };
    }

    pub fn left(&self, owner: &Address) -> Left {
        self.left.get(owner).copied().unwrap_or_default()
    }

    pub fn unspent(&self, owner: Address) -> impl Iterator<Item = &Account> {
        let lanes = self.unspent.range(owner.lane(0)..owner.lane(u16::MAX));
        lanes.map(|lane| &self.rows[lane])
    }

    pub fn is_unspent(&self, lane: &Lane) -> bool {
        self.unspent.contains(lane)
    }
}
