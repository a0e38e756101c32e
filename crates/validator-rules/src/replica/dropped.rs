//! How large a payment recovery may have *dropped*: been told of by a peer, and not kept. It matters only to reads.
//!
//! Recovery keeps two conflicting transfers for a slot, and a doubt up to eight. Another that it dropped may be the certified one.
//! Nothing then says whom that pays, so every reader is warned (P8). Anyone can bring this about with one account, and
//! a bare warning would soon mean nothing. So it comes with a bound.
//!
//! A certified transfer was funded at each of its honest voters, and we followed the feed of the one that reported it.
//! So it is no larger than what its sender could spend here when that report was adopted, less what the sender has
//! spent since. To cast doubt on a sum, an attacker must keep that much in a contested account.

use lantern_protocol::Lane;
use lantern_safety::Safety;
use std::collections::{BTreeMap, BTreeSet};

/// Each account with an open slot that had more candidates than were kept, and the most that those can be for.
#[derive(Debug, Default)]
pub(super) struct Dropped {
    by_sender: BTreeMap<Lane, u64>,
    by_amount: BTreeSet<(u64, Lane)>,
}

impl Dropped {
    pub fn has(&self, sender: &Lane) -> bool {
        self.by_sender.contains_key(sender)
    }

    /// The most that any dropped transfer can be for. It is zero if none can be certified.
    pub fn largest(&self) -> u64 {
        self.by_amount.last().map_or(0, |(amount, _)| *amount)
    }

    /// Works out the bound for `sender` afresh. It is due whenever a report names the sender, or one of its slots settles.
    pub fn bound(&mut self, safety: &Safety, sender: Lane) {
        if let Some(amount) = self.by_sender.remove(&sender) {
            self.by_amount.remove(&(amount, sender));
        }

        let locked = safety.locks().of(&sender);
        if locked.is_some_and(|locked| locked.iter().any(|lock| lock.has_more)) {
            let amount = safety.spendable(&sender).amount;
            self.by_sender.insert(sender, amount);
            self.by_amount.insert((amount, sender));
        }
    }
}
