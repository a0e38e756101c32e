//! A ledger, reduced to what comparing it takes.
//!
//! Each account adds its three counters, times a weight, to a cell. An exact ledger has a cell for each
//! account and a weight of one. A fingerprint hashes the salted address to one of 2,048 cells and to an
//! odd 128-bit weight. Both are linear, so shards add up, and the opening ledger plus the transfers must
//! equal the final one. Sums wrap at 2^128, so errors below 2^64 cancel with a chance of at most 2^-63.
//!
//! Each lane has its own count and debits. An account's credits are those of all its rows together. A closed row's are the
//! base of the row above it, so an opening adds its base to them.

use crate::{
    Address, Comparison,
    bytes::{COUNT, CREDITED, Counters, DEBITED, NEXT, Transfer, hash, lane_key, prefix},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The length of an account's bytes.
const ACCOUNT: usize = 64;

/// An amount to add to one counter of one cell.
pub(crate) type Term = ((Address, usize), u128);

/// The genesis state, or one validator's final state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    pub(crate) comparison: Comparison,
    pub(crate) cells: BTreeMap<Address, Counters>,
    pub(crate) supply: u128,
    pub(crate) transfers: u128,
}

impl Ledger {
    /// A ledger with no accounts.
    pub fn new(comparison: Comparison) -> Self {
        Self {
            comparison,
            cells: BTreeMap::new(),
            supply: 0,
            transfers: 0,
        }
    }

    /// How many transfers it holds.
    pub fn transfers(&self) -> u128 {
        self.transfers
    }

    /// Adds the bytes of any number of `Account`s, end to end and in any order.
    pub fn add(&mut self, accounts: &[u8]) {
        assert!(
            accounts.len().is_multiple_of(ACCOUNT),
            "accounts are added whole"
        );
        for account in accounts.chunks_exact(ACCOUNT) {
            let [next, balance] = [32, 40].map(|at| u64::from_le_bytes(prefix(&account[at..])));
            let (count, balance) = (u128::from(next & COUNT), u128::from(balance));
            let debited = u128::from_le_bytes(prefix(&account[48..]));
            self.supply += balance;
            self.transfers += count;

            let (cell, weight) = self.locate(&prefix(account));
            let credited = balance.wrapping_add(debited);
            if next <= COUNT {
                self.add_cell(cell, weight, [count, credited, debited]);
            } else {
                self.add_cell(cell, weight, [0, credited, 0]);
                let (cell, weight) = self.locate(&lane_key((prefix(account), next)));
                self.add_cell(cell, weight, [count, 0, debited]);
            }
        }
    }

    /// What `transfer` adds: to the sender's sequence, to its debits, and to the recipient's credits.
    pub(crate) fn terms(&self, transfer: &Transfer) -> [Term; 3] {
        let (from, out) = self.locate(&lane_key(transfer.slot()));
        let (to, into) = self.locate(&transfer.recipient);
        let amount = transfer.debit();
        [
            ((from, NEXT), out),
            ((from, DEBITED), out.wrapping_mul(amount)),
            ((to, CREDITED), into.wrapping_mul(amount)),
        ]
    }

    /// Adds the transfer that has these bytes.
    pub fn apply(&mut self, transfer: &[u8; 96]) {
        self.settle(&Transfer::new(transfer));
    }

    pub(crate) fn settle(&mut self, transfer: &Transfer) {
        self.transfers += 1;
        for ((cell, counter), amount) in self.terms(transfer) {
            let sum = &mut self.cells.entry(cell).or_default()[counter];
            *sum = sum.wrapping_add(amount);
        }
    }

    /// Adds `other` to this.
    pub fn absorb(&mut self, other: &Self) {
        assert_eq!(
            self.comparison, other.comparison,
            "one run has one comparison"
        );
        self.supply += other.supply;
        self.transfers += other.transfers;
        other
            .cells
            .iter()
            .for_each(|(cell, counters)| self.add_cell(*cell, 1, *counters));
    }

    /// The cells in which this differs from `other`, and by how much.
    pub(crate) fn less(&self, other: &Self) -> BTreeMap<Address, Counters> {
        assert_eq!(
            self.comparison, other.comparison,
            "one run has one comparison"
        );
        let difference = |cell: &Address| {
            let ours = self.get(cell);
            let theirs = other.get(cell);
            (ours != theirs).then(|| (*cell, [0, 1, 2].map(|at| ours[at].wrapping_sub(theirs[at]))))
        };
        self.cells
            .keys()
            .chain(other.cells.keys())
            .filter_map(difference)
            .collect()
    }

    pub(crate) fn get(&self, cell: &Address) -> Counters {
        self.cells.get(cell).copied().unwrap_or_default()
    }

    fn add_cell(&mut self, cell: Address, weight: u128, counters: Counters) {
        for (sum, counter) in self.cells.entry(cell).or_default().iter_mut().zip(counters) {
            *sum = sum.wrapping_add(counter.wrapping_mul(weight));
        }
    }

    fn locate(&self, address: &Address) -> (Address, u128) {
        let Comparison::Fingerprint(salt) = &self.comparison else {
            return (*address, 1);
        };
        let random = hash(&[salt, address]);
        let mut cell = [0; 32];
        (cell[0], cell[1]) = (random[16], random[17] % 8);
        (cell, u128::from_le_bytes(prefix(&random)) | 1)
    }
}
