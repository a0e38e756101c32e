//! One shard's accounts, which another thread can borrow while the ledger moves on.
//!
//! A checkpoint reads every account. To copy them would take the rules' thread seconds, so their pages are *lent*. Until they
//! are back, an account is copied when it first changes, and the borrower sees the shard as it was.

use super::pages::Pages;
use lantern_protocol::Account;
use std::{collections::BTreeMap, ops::Range, sync::Arc};

#[derive(Debug)]
pub(super) struct Shard {
    /// Empty during a loan.
    own: Pages,
    loan: Option<Box<Loan>>,
}

#[derive(Debug)]
struct Loan {
    pages: Arc<Pages>,
    /// The accounts that have changed or been added since, by their places.
    changed: BTreeMap<usize, Account>,
    len: usize,
}

/// The rows of one shard, as they were when it was lent.
#[derive(Debug)]
pub struct LentShard {
    pub(super) pages: Arc<Pages>,
    pub(super) closed: Vec<Account>,
}

impl LentShard {
    /// How many rows it has.
    pub fn count(&self) -> usize {
        self.pages.len() + self.closed.len()
    }

    /// The rows that are known to be in order of address, and all the others.
    pub fn rows(
        &self,
    ) -> (
        impl Iterator<Item = &Account>,
        impl Iterator<Item = &Account>,
    ) {
        let (rows, sorted) = (|| self.pages.iter().flatten(), self.pages.sorted());
        (rows().take(sorted), rows().skip(sorted).chain(&self.closed))
    }
}

impl Shard {
    pub fn new(expected: usize) -> Self {
        Self {
            own: Pages::new(expected),
            loan: None,
        }
    }

    pub fn len(&self) -> usize {
        self.loan.as_ref().map_or(self.own.len(), |loan| loan.len)
    }

    pub fn place(&self) -> Range<usize> {
        (self.loan.as_ref()).map_or(self.own.place(), |loan| loan.pages.place())
    }

    /// The accounts `from` a place on.
    pub fn iter(&self, from: usize) -> impl Iterator<Item = &Account> {
        (from..self.len()).map(|at| self.get(at).expect("it is below the length"))
    }

    #[inline]
    pub fn get(&self, at: usize) -> Option<&Account> {
        self.own.get(at).or_else(|| self.loan.as_ref()?.get(at))
    }

    #[inline]
    pub fn get_mut(&mut self, at: usize) -> Option<&mut Account> {
        match &mut self.loan {
            None => self.own.get_mut(at),
            Some(loan) => loan.get_mut(at),
        }
    }

    #[inline]
    pub fn push(&mut self, account: Account) {
        let Some(loan) = &mut self.loan else {
            return self.own.push(account);
        };
        loan.changed.insert(loan.len, account);
        loan.len += 1;
    }

    pub fn lend(&mut self) -> Arc<Pages> {
        self.end_loan();
        let pages = Arc::new(std::mem::replace(&mut self.own, Pages::new(0)));
        self.loan = Some(Box::new(Loan {
            pages: pages.clone(),
            changed: BTreeMap::new(),
            len: pages.len(),
        }));
        pages
    }

    /// Takes the pages back, or a copy if the borrower still has them.
    pub fn end_loan(&mut self) {
        let Some(loan) = self.loan.take() else { return };
        self.own = Arc::unwrap_or_clone(loan.pages);
        for (at, account) in loan.changed {
            match self.own.get_mut(at) {
                Some(old) => *old = account,
                None => self.own.push(account),
            }
        }
    }
}

impl Loan {
    #[cold]
    fn get(&self, at: usize) -> Option<&Account> {
        self.changed.get(&at).or_else(|| self.pages.get(at))
    }

    #[cold]
    fn get_mut(&mut self, at: usize) -> Option<&mut Account> {
        let account = *self.get(at)?;
        Some(self.changed.entry(at).or_insert(account))
    }
}

#[cfg(test)]
mod tests;
