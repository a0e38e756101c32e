//! The accounts whose locks have stayed open too long: when to try each again, and whom they pay.
//!
//! A read must find every lock that pays an account. The young ones it finds in their batches, and all
//! others here. A row may outlive its lock, which costs a reader one lookup. Frozen senders are listed
//! apart, so that any number of them costs a reader nothing.

use super::locks::Locked;
use lantern_protocol::{Address, Millis};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
struct Account {
    /// It is overdue until this sequence has settled.
    through: u64,
    due: Millis,
    tries: u32,
    recipients: Vec<Address>,
    is_frozen: bool,
}

#[derive(Debug, Default)]
pub(super) struct Overdue {
    accounts: BTreeMap<Address, Account>,
    schedule: BTreeSet<(Millis, Address)>,
    /// Whether the sender is frozen, the recipient, and the sender.
    rows: BTreeSet<(bool, Address, Address)>,
    frozen: usize,
}

impl Overdue {
    /// Makes all of an account's present locks overdue.
    pub fn insert(&mut self, sender: Address, locked: &Locked, is_frozen: bool, now: Millis) {
        let (due, tries) = self.remove(&sender).map_or((now, 0), |old| (old.due, old.tries));
        let recipients = locked.candidates().map(|signed| signed.transfer.recipient).collect();
        self.put(sender, Account { through: locked.last(), due, tries, recipients, is_frozen });
    }

    /// The next account whose time has come, with its `through` and its tries so far.
    pub fn next_due(&self, now: Millis) -> Option<(Address, u64, u32)> {
        let &(_, sender) = self.schedule.first().filter(|(due, _)| *due <= now)?;
        Some((sender, self.accounts[&sender].through, self.accounts[&sender].tries))
    }

    /// How many are listed as frozen.
    pub fn frozen(&self) -> usize {
        self.frozen
    }

    pub fn tries(&self, sender: &Address) -> u32 {
        self.accounts.get(sender).map_or(0, |account| account.tries)
    }

    pub fn forget(&mut self, sender: &Address) {
        self.remove(sender);
    }

    pub fn try_again(&mut self, sender: &Address, due: Millis, is_frozen: bool) {
        if let Some(account) = self.remove(sender) {
            self.put(*sender, Account { due, tries: account.tries + 1, is_frozen, ..account });
        }
    }

    /// The account's contested slot has settled, so its later locks must be waited for again.
    pub fn thaw(&mut self, sender: &Address, now: Millis) {
        if let Some(account) = self.remove(sender) {
            self.put(*sender, Account { due: now, tries: 0, is_frozen: false, ..account });
        }
    }

    /// The senders, frozen or not, that may have an overdue lock to `recipient`, in order from `from`.
    pub fn paying(
        &self,
        recipient: Address,
        is_frozen: bool,
        from: Address,
    ) -> impl Iterator<Item = Address> {
        self.rows
            .range((is_frozen, recipient, from)..=(is_frozen, recipient, Address([0xff; 32])))
            .map(|row| row.2)
    }

    fn put(&mut self, sender: Address, account: Account) {
        self.frozen += usize::from(account.is_frozen);
        self.schedule.insert((account.due, sender));
        self.rows.extend(account.recipients.iter().map(|&recipient| (account.is_frozen, recipient, sender)));
        self.accounts.insert(sender, account);
    }

    fn remove(&mut self, sender: &Address) -> Option<Account> {
        let account = self.accounts.remove(sender)?;
        self.frozen -= usize::from(account.is_frozen);
        self.schedule.remove(&(account.due, *sender));
        for &recipient in &account.recipients {
            self.rows.remove(&(account.is_frozen, recipient, *sender));
        }
        Some(account)
    }
}
