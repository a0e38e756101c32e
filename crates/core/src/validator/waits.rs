//! What round one of a read waits for: the open locks from or to an account.
//!
//! They are found by a *pass* over the young locks, for all the reads that have arrived since the last. A late
//! pass is as safe, since a lock goes only when its slot settles. So the more locks there are, the rarer the
//! passes, and a backlog does not lengthen the time that they take. The reads of one pass share what it found.
//!
//! Most of those locks are still with their gateways, and settle by themselves. The finisher is told of the rest.

use super::{Map, Validator, locks::Locks, overdue::Contest};
use lantern_protocol::{Address, Millis, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// For each so many locks that a pass goes over, the next waits a millisecond. It waits longer beside a queue.
const LOCKS_PER_MILLI: usize = 1_000;
const LONGEST_GAP: Millis = 1_000;

/// A pass's number.
pub(super) type Pass = u64;

/// One account's locks, as a pass found them.
#[derive(Debug, Default)]
struct Wait {
    /// Those that are still waited for: of each sender, all through one slot. The newest is last.
    slots: Vec<Slot>,
    has_skipped: bool,
}

/// How a wait ended.
pub(super) struct Waited {
    /// Whether any lock was passed over as contested.
    pub has_skipped: bool,
}

/// What one pass found.
#[derive(Debug)]
struct Found {
    at: Millis,
    waits: Map<Address, Wait>,
}

#[derive(Debug, Default)]
pub(super) struct Waits {
    passes: BTreeMap<Pass, Found>,
    /// The finisher has been told of the stuck locks of every pass up to this one.
    reported: Pass,
    last: Pass,
    next_at: Millis,
}

impl Waits {
    /// Forgets all other passes.
    pub fn keep(&mut self, wanted: &BTreeSet<Pass>) {
        self.passes.retain(|pass, _| wanted.contains(pass));
    }

    /// The locks that are still open though a pass found them by `time`: the oldest, at `most` so many for each account
    /// that is read. Each pass gives its locks only once.
    pub fn take_stuck(&mut self, time: Millis, locks: &Locks, most: usize) -> Vec<Slot> {
        let mut stuck = Vec::new();
        let unreported = self.passes.range_mut(self.reported + 1..);
        for (&pass, found) in unreported.take_while(|(_, found)| found.at <= time) {
            self.reported = pass;
            for wait in found.waits.values_mut() {
                wait.slots.retain(|&slot| locks.has(slot));
                stuck.extend(wait.slots.iter().take(most));
            }
        }
        stuck
    }
}

impl Validator {
    /// Finds the open locks of `accounts`, if there are any accounts and a pass is due.
    pub(super) fn take_locks(&mut self, accounts: impl Iterator<Item = Address>) -> Option<Pass> {
        let mut accounts = accounts.peekable();
        if self.now.steady < self.waits.next_at || accounts.peek().is_none() {
            return None;
        }
        let mut waits = Map::with_hasher(self.hasher.clone());
        for account in accounts {
            waits
                .entry(account)
                .or_insert_with(|| self.older_locks(account));
        }
        let mut work: usize = waits.values().map(|wait| wait.slots.len()).sum();
        for transfer in self.batches.young().inspect(|_| work += 1) {
            if let Some(wait) = waits.get_mut(&transfer.recipient) {
                // A run's last lock settles after its others, so it stands for them.
                wait.slots.pop_if(|last| {
                    last.sender == transfer.sender && last.sequence < transfer.sequence
                });
                wait.slots.push(transfer.slot());
            }
        }
        self.waits.next_at = self.now.steady
            + LONGEST_GAP.min((work / LOCKS_PER_MILLI) as Millis + self.queue_ms / 2);
        self.waits.last += 1;
        self.waits.passes.insert(
            self.waits.last,
            Found {
                at: self.now.steady,
                waits,
            },
        );
        Some(self.waits.last)
    }

    /// The account's own locks, and those to it that are not young.
    fn older_locks(&self, account: Address) -> Wait {
        let paying = |contest| {
            self.finisher
                .overdue
                .paying(account, contest, Address::default())
        };
        let senders = paying(Contest::None)
            .chain(paying(Contest::Thawed))
            .chain([account]);
        let last = |sender| {
            Some(Slot {
                sender,
                sequence: self.locks.of(&sender)?.last(),
            })
        };
        Wait {
            slots: senders.filter_map(last).collect(),
            // A candidate that recovery dropped may pay any account.
            has_skipped: paying(Contest::Frozen).next().is_some() || self.forgotten.largest() > 0,
        }
    }

    /// Goes on with the wait for one account of a pass, until it ends or meets a lock that may yet settle.
    pub(super) fn wait(&mut self, pass: Pass, account: Address) -> Option<Waited> {
        let mut wait = std::mem::take(self.wait_mut(pass, account));
        while let Some(&slot @ Slot { sender, .. }) = wait.slots.last() {
            if self.locks.has(slot) {
                // A frozen sender must be indexed by the time that the reader asks what was skipped.
                if self.index_if_frozen(sender) {
                    wait.has_skipped = true;
                } else if self.is_waited_for(&sender) {
                    break;
                }
            }
            wait.slots.pop();
        }
        let waited = wait.slots.is_empty().then_some(Waited {
            has_skipped: wait.has_skipped,
        });
        *self.wait_mut(pass, account) = wait;
        waited
    }

    fn wait_mut(&mut self, pass: Pass, account: Address) -> &mut Wait {
        let wait = self
            .waits
            .passes
            .get_mut(&pass)
            .and_then(|found| found.waits.get_mut(&account));
        wait.expect("a pass is kept for as long as one of its reads waits")
    }

    /// Whether the account's first lock will settle or be found contested. If not, all are dormant.
    fn is_waited_for(&self, sender: &Address) -> bool {
        let first = self
            .locks
            .of(sender)
            .and_then(|locked| locked.get(self.ledger.next(sender)));
        first.is_some_and(|lock| lock.rival.is_some()) || self.live_locks(sender).next().is_some()
    }
}
