//! The table of locked accounts: open addressing, with linear probing.
//!
//! Every transfer enters it and leaves it, each time at a place that is not in the cache. A library's table does not
//! say where a hash will land, so that place could not be [prefetched](crate::state::prefetch).

use super::account::Account;
use crate::state::prefetch::prefetch;

const FIRST_SIZE: usize = 8;
/// A table this small is not worth shrinking, and a few batches would make it grow again.
const SMALL_SIZE: usize = 1 << 13;

/// An account is in the first cell, from the one that its hash names, that was empty when it came. No cell between the
/// two is ever empty, and at least three eighths of all cells are.
#[derive(Debug)]
pub(super) struct Table {
    cells: Vec<Option<Account>>,
    len: usize,
}

/// Where an account is, until the next one is inserted or removed.
#[derive(Clone, Copy)]
pub(super) struct Place(usize);

impl Table {
    pub fn new() -> Self {
        Self {
            cells: empty_cells(FIRST_SIZE),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        self.cells.iter().flatten()
    }

    /// A search usually ends within the first two cells, which may lie across two cache lines.
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.cells[self.wrap(hash as usize)]);
        prefetch(&self.cells[self.wrap((hash as usize).wrapping_add(2))]);
    }

    /// The account that has `hash`, and `is_wanted`.
    pub fn find(&self, hash: u64, is_wanted: impl Fn(&Account) -> bool) -> Option<Place> {
        let mut at = self.wrap(hash as usize);
        loop {
            let account = self.cells[at].as_ref()?;
            if account.hash == hash && is_wanted(account) {
                return Some(Place(at));
            }
            at = self.wrap(at + 1);
        }
    }

    pub fn get(&self, Place(at): Place) -> &Account {
        self.cells[at].as_ref().expect("a place holds an account")
    }

    pub fn get_mut(&mut self, Place(at): Place) -> &mut Account {
        self.cells[at].as_mut().expect("a place holds an account")
    }

    /// Adds an account that is not here yet.
    pub fn insert(&mut self, account: Account) -> Place {
        self.len += 1;
        if self.len * 8 > self.cells.len() * 5 {
            self.resize(self.cells.len() * 2);
        }
        self.put(account)
    }

    pub fn remove(&mut self, Place(mut hole): Place) {
        self.cells[hole] = None;
        self.len -= 1;

        // A search stops at an empty cell. So an account whose search passes the hole moves back into it.
        let mut at = self.wrap(hole + 1);
        while let Some(account) = &self.cells[at] {
            let from_its_start = self.wrap(at.wrapping_sub(account.hash as usize));
            if from_its_start >= self.wrap(at.wrapping_sub(hole)) {
                self.cells.swap(hole, at);
                hole = at;
            }
            at = self.wrap(at + 1);
        }

        // After a backlog, listing the locks should not go on costing what it did then.
        if self.cells.len() > SMALL_SIZE && self.len * 16 < self.cells.len() {
            self.resize(self.cells.len() / 2);
        }
    }

    fn put(&mut self, account: Account) -> Place {
        let mut at = self.wrap(account.hash as usize);
        while self.cells[at].is_some() {
            at = self.wrap(at + 1);
        }
        self.cells[at] = Some(account);
        Place(at)
    }

    fn resize(&mut self, size: usize) {
        let old = std::mem::replace(&mut self.cells, empty_cells(size));
        for account in old.into_iter().flatten() {
            self.put(account);
        }
    }

    /// The size is a power of two.
    fn wrap(&self, at: usize) -> usize {
        at & (self.cells.len() - 1)
    }
}

fn empty_cells(size: usize) -> Vec<Option<Account>> {
    std::iter::repeat_with(|| None).take(size).collect()
}

#[cfg(test)]
mod tests {
    use super::{super::account::Form, *};
    use crate::Hasher;
    use std::collections::BTreeSet;

    fn is_numbered(wanted: u64) -> impl Fn(&Account) -> bool {
        move |account| matches!(account.form, Form::InBatch { number, .. } if number == wanted)
    }

    fn account(hash: u64, number: u64) -> Account {
        let leaves = 0..1;
        let form = Form::InBatch { number, leaves };
        Account { hash, form }
    }

    #[test]
    fn it_holds_what_a_set_would_however_hashes_collide_and_wrap_round() {
        let hasher = Hasher::with_seeds(1, 2, 3, 4);
        let hashes: [&dyn Fn(u64) -> u64; 3] = [
            &|_| u64::MAX,
            &|number| (number % 7).wrapping_sub(4),
            &|number| hasher.hash_one(number),
        ];

        for hash in hashes {
            let mut table = Table::new();
            let mut model = BTreeSet::new();
            for step in 0..5_000_u64 {
                let number = hasher.hash_one((step, 0)) % 70;
                let found = table.find(hash(number), is_numbered(number));
                assert_eq!(found.is_some(), model.remove(&number));

                if let Some(place) = found {
                    table.remove(place);
                } else {
                    table.insert(account(hash(number), number));
                    model.insert(number);
                }
                assert_eq!(
                    (table.len(), table.iter().count()),
                    (model.len(), model.len())
                );
            }
        }
    }

    #[test]
    fn it_shrinks_again_and_loses_nothing() {
        let hasher = Hasher::with_seeds(1, 2, 3, 4);
        let numbers = 0..4 * SMALL_SIZE as u64;
        let mut table = Table::new();
        for number in numbers.clone() {
            table.insert(account(hasher.hash_one(number), number));
        }

        for number in numbers {
            let place = table.find(hasher.hash_one(number), is_numbered(number));
            table.remove(place.unwrap());
        }
        assert_eq!(table.cells.len(), SMALL_SIZE);
    }
}
