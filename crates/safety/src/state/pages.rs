//! The list that holds one shard's accounts.

use lantern_protocol::Account;
use std::ops::Range;

/// A list that grows without moving. Shards fill at the same pace, so if each moved to a larger block, none
/// would fit in a block that another had left, and the allocator would keep gigabytes of them.
///
/// Finding a page is a cache miss of its own. So the accounts that were expected at the start share one large page.
#[derive(Clone, Debug)]
pub(super) struct Pages {
    /// It never grows beyond its capacity, and is full before there is any other.
    first: Vec<Account>,
    later: Vec<Vec<Account>>,
    len: u32,
    /// How many of the first accounts are in order of address, as those of a checkpoint are.
    sorted: u32,
}

impl Pages {
    const SIZE: usize = 512;

    pub fn new(expected: usize) -> Self {
        // The allocator rounds odd sizes up by as much as a quarter, and with huge pages all of that is resident.
        let whole_pages = expected / Self::SIZE * Self::SIZE;
        Self {
            first: Vec::with_capacity(whole_pages),
            later: Vec::new(),
            len: 0,
            sorted: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn sorted(&self) -> usize {
        self.sorted as usize
    }

    pub fn place(&self) -> Range<usize> {
        let Range { start, end } = self.first.as_ptr_range();
        start.addr()..end.addr()
    }

    pub fn iter(&self) -> impl Iterator<Item = &[Account]> {
        std::iter::once(&self.first)
            .chain(&self.later)
            .map(Vec::as_slice)
    }

    #[inline]
    pub fn get(&self, at: usize) -> Option<&Account> {
        match at.checked_sub(self.first.len()) {
            None => Some(&self.first[at]),
            Some(at) => self.later.get(at / Self::SIZE)?.get(at % Self::SIZE),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, at: usize) -> Option<&mut Account> {
        match at.checked_sub(self.first.len()) {
            None => Some(&mut self.first[at]),
            Some(at) => self
                .later
                .get_mut(at / Self::SIZE)?
                .get_mut(at % Self::SIZE),
        }
    }

    pub fn push(&mut self, account: Account) {
        let last = || self.get(self.len().checked_sub(1)?);
        if self.sorted == self.len && last().is_none_or(|last| last.address < account.address) {
            self.sorted += 1;
        }
        self.len += 1;

        if self.later.is_empty() && self.first.len() < self.first.capacity() {
            return self.first.push(account);
        }

        match self.later.last_mut() {
            Some(page) if page.len() < Self::SIZE => page.push(account),
            // The first of these starts small, so that a small ledger is small.
            None => self.later.push(vec![account]),
            Some(_) => {
                let mut page = Vec::with_capacity(Self::SIZE);
                page.push(account);
                self.later.push(page);
            }
        }
    }
}

#[cfg(test)]
mod tests;
