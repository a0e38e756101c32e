//! What round one of a read waits for: the open locks from or to an account.
//!
//! Overdue locks are indexed by recipient, but recent ones are not. They are found by a *pass* over all of them, for all
//! the reads that have arrived since the last. A late pass is as safe as a prompt one, since a lock goes only when its
//! slot settles. So the more locks there are, the rarer the passes, and a backlog does not add to the time that they take.
//!
//! Most of those locks are still with their gateways, and settle by themselves. The finisher is told of the rest.
//! But a stranger who sent a batch may never send its certificate, and nobody answers for it. So a stranger's lock is
//! overdue as soon as a read waits for it. At worst the stranger was about to certify it, and that is done twice.
//!
//! Each pass lists an account's locks afresh. Once those lists take much memory, passes share the long ones: see [`Shared`].

use crate::{
    replica::{Contest, Replica},
    tuning::reads::{
        FIRST_TRY_OF_FROZEN, LOCKS_PER_MILLI, MAX_PASS_INTERVAL, MAX_UNSHARED_SLOTS, SHORT_WAIT,
    },
};
use lantern_protocol::{Address, Lane, Slot};
use lantern_safety::{Duration, Instant, Locks, Map};
use std::collections::{BTreeMap, BTreeSet};

/// A pass's number.
pub(super) type Pass = u64;

/// One account's locks, as a pass found them.
#[derive(Debug, Default)]
struct Wait {
    /// Those that are still waited for: of each sender, all through one slot. The newest is last.
    slots: Vec<Slot>,
    has_skipped: bool,
    /// Whether its locks are among the [`Shared`] ones instead.
    is_shared: bool,
}

/// A wait that serves every pass up to its own, since a late pass is as safe as a prompt one.
///
/// An account has at most two that have not ended. The older is left alone, and each new pass takes over the newer. So a read
/// waits for at most two lists, however fast locks come.
#[derive(Debug)]
struct Shared {
    pass: Pass,
    at: Instant,
    wait: Wait,
    is_reported: bool,
}

/// How a wait ended.
pub(super) struct Waited {
    /// Whether any lock was passed over as contested.
    pub has_skipped: bool,
}

/// What one pass found. The reads of that pass share it.
#[derive(Debug)]
struct Found {
    at: Instant,
    waits: Map<Address, Wait>,
    /// How many slots those had room for at first.
    slots: usize,
}

#[derive(Debug, Default)]
pub(super) struct Waits {
    passes: BTreeMap<Pass, Found>,
    /// Oldest first.
    shared: BTreeMap<Address, Vec<Shared>>,
    /// The finisher has been told of the stuck locks of every pass up to this one.
    reported: Pass,
    last: Pass,
    next_at: Instant,
}

impl Waits {
    /// Finds the open locks of `accounts`, if there are any accounts and a pass is due.
    pub fn begin_pass(
        &mut self,
        replica: &mut Replica,
        accounts: impl Iterator<Item = Address>,
    ) -> Option<Pass> {
        let now = replica.now().steady;
        let mut accounts = accounts.peekable();
        if now < self.next_at || accounts.peek().is_none() {
            return None;
        }

        let mut waits = Map::with_hasher(replica.hasher().clone());
        for account in accounts {
            waits
                .entry(account)
                .or_insert_with(|| own_and_overdue_locks(replica, account));
        }

        let mut work: usize = waits.values().map(|wait| wait.slots.len()).sum();
        let mut unattended = Vec::new();
        for (transfer, is_strangers) in replica.recent_locks() {
            work += 1;
            let is_read = |account| waits.contains_key(account);
            if is_strangers && (is_read(&transfer.recipient) || is_read(&transfer.sender)) {
                unattended.push(transfer.slot());
            }
            if let Some(wait) = waits.get_mut(&transfer.recipient) {
                // A run's last lock settles after its others, so it stands for them.
                wait.slots.pop_if(|last| {
                    last.lane() == transfer.lane() && last.sequence < transfer.sequence
                });
                wait.slots.push(transfer.slot());
            }
        }

        for (slot, recipient) in replica.overdue().newly_frozen() {
            work += 1;
            if let Some(wait) = waits.get_mut(recipient) {
                wait.slots.push(slot);
            }
        }

        for slot in unattended {
            let is_overdue = replica.overdue().through(&slot.lane()) >= Some(slot.sequence);
            if !is_overdue
                && replica.safety().locks().has(slot)
                && !replica.index_if_frozen(slot.lane())
            {
                replica.make_overdue(slot.lane());
                replica.overdue_mut().hurry(slot.lane(), Duration::ZERO);
            }
        }

        let interval = Duration((work / LOCKS_PER_MILLI) as u64) + replica.queue_delay() / 2;
        self.next_at = now + interval.min(MAX_PASS_INTERVAL);
        self.last += 1;
        if self.passes.values().map(|found| found.slots).sum::<usize>() > MAX_UNSHARED_SLOTS {
            let long = waits
                .iter_mut()
                .filter(|(_, wait)| wait.slots.len() > SHORT_WAIT);
            // In an order that does not depend on the hasher.
            for (account, wait) in long.collect::<BTreeMap<_, _>>() {
                self.share(replica, *account, std::mem::take(wait));
                wait.is_shared = true;
            }
        }
        let slots = waits.values().map(|wait| wait.slots.capacity()).sum();
        self.passes.insert(
            self.last,
            Found {
                at: now,
                waits,
                slots,
            },
        );
        Some(self.last)
    }

    /// Makes the last pass's `wait` for `account` a shared one.
    fn share(&mut self, replica: &mut Replica, account: Address, mut wait: Wait) {
        let list = self.shared.entry(account).or_default();

        // One stands for all that have ended. Nobody may be waiting for the oldest any more, so it is moved on from here.
        let has_ended = |one: &mut Shared| one.wait.go_on(replica, one.at).is_some();
        let ended = list
            .iter_mut()
            .map(has_ended)
            .take_while(|ended| *ended)
            .count();
        if let Some(last) = ended.checked_sub(1) {
            let has_skipped = list.drain(..last).any(|one| one.wait.has_skipped);
            list[0].wait.has_skipped |= has_skipped;
            list[0].wait.slots = Vec::new();
        }

        if list.len() >= ended.min(1) + 2 {
            wait.has_skipped |= list.pop().is_some_and(|newer| newer.wait.has_skipped);
        }
        list.push(Shared {
            pass: self.last,
            at: replica.now().steady,
            wait,
            is_reported: false,
        });
    }

    /// Goes on with the wait for one account of a pass, until it ends or meets a lock that may yet settle.
    pub fn wait(&mut self, replica: &mut Replica, pass: Pass, account: Address) -> Option<Waited> {
        let found = self.passes.get_mut(&pass);
        let (found_at, wait) = found
            .and_then(|found| Some((found.at, found.waits.get_mut(&account)?)))
            .expect("a pass is kept for as long as one of its reads waits");

        if !wait.is_shared {
            return wait.go_on(replica, found_at);
        }

        let mut list = self.shared.get_mut(&account).into_iter().flatten();
        let shared = (list.find(|shared| shared.pass >= pass))
            .expect("a shared wait is kept for as long as any pass that it serves");
        shared.wait.go_on(replica, shared.at)
    }

    /// The locks that are still open though a pass found them by `time`: the oldest, at `most` so many for each account
    /// that is read. Each pass gives its locks only once.
    pub fn take_stuck(&mut self, time: Instant, locks: &Locks, most: usize) -> Vec<Slot> {
        let mut stuck = Vec::new();
        let unreported = self.passes.range_mut(self.reported + 1..);
        for (&pass, found) in unreported.take_while(|(_, found)| found.at <= time) {
            self.reported = pass;
            for wait in found.waits.values_mut() {
                wait.slots.retain(|&slot| locks.has(slot));
                stuck.extend(wait.slots.iter().take(most));
            }
        }
        for shared in self.shared.values_mut().flatten() {
            if shared.at <= time && !std::mem::replace(&mut shared.is_reported, true) {
                shared.wait.slots.retain(|&slot| locks.has(slot));
                stuck.extend(shared.wait.slots.iter().take(most));
            }
        }
        stuck
    }

    /// Forgets all other passes.
    pub fn keep(&mut self, wanted: &BTreeSet<Pass>) {
        self.passes.retain(|pass, _| wanted.contains(pass));
        self.shared.retain(|_, list| {
            list.retain(|shared| wanted.first().is_some_and(|first| *first <= shared.pass));
            !list.is_empty()
        });
    }

    /// How many slots it has room for.
    pub fn slots(&self) -> usize {
        let shared = self
            .shared
            .values()
            .flatten()
            .map(|shared| shared.wait.slots.capacity());
        shared
            .chain(self.passes.values().map(|found| found.slots))
            .sum()
    }
}

impl Wait {
    fn go_on(&mut self, replica: &mut Replica, found_at: Instant) -> Option<Waited> {
        while let Some(&slot) = self.slots.last() {
            if replica.safety().locks().has(slot) {
                // A frozen sender must be indexed as such by the time that the reader asks what was skipped.
                if replica.index_if_frozen(slot.lane()) {
                    // A rival that nobody accepted must not hide a payment. One try shows whether that is so.
                    let is_worth_a_try = replica.overdue().is_newly_frozen(&slot.lane())
                        && replica.now().steady < found_at + FIRST_TRY_OF_FROZEN
                        && replica.live_locks(&slot.lane()).next().is_some();
                    if is_worth_a_try {
                        return None;
                    }
                    self.has_skipped = true;
                } else if may_be_certified(replica, &slot.lane()) {
                    return None;
                }
            }
            self.slots.pop();
        }
        Some(Waited {
            has_skipped: self.has_skipped,
        })
    }
}

/// The account's own locks in every lane, and the overdue ones that pay it.
fn own_and_overdue_locks(replica: &Replica, account: Address) -> Wait {
    let paying = |contest| replica.overdue().paying(account, contest, Lane::default());
    let locks = replica.safety().locks();
    let payers = paying(Contest::None).chain(paying(Contest::Thawed));
    let locked = (payers.filter_map(|payer| locks.of(&payer))).chain(locks.of_account(account));
    let mut frozen = paying(Contest::Frozen).chain(paying(Contest::Blocked));

    // A transfer that recovery dropped may pay any account.
    let may_have_dropped = replica.largest_dropped_amount() > 0;
    Wait {
        slots: locked.map(|all| all.sender().slot(all.last())).collect(),
        has_skipped: frozen.next().is_some() || may_have_dropped,
        is_shared: false,
    }
}

/// Whether the sender's first lock will settle or be found contested, and so is worth waiting for.
///
/// If not, its locks are all dormant: they follow a gap, or are unfunded, or pay too little to open their recipient's
/// account. To pass over those is safe, because a read relies on us only for the certified transfers that we voted for, and
/// none of those is dormant here:
///
/// - When we voted, our balance paid for it and for the unsettled transfers before it in its run. Those are certified with
///   it, so no others can take their slots. Nothing else lowers that balance, and no account is ever closed.
/// - If we have since lost our disk, we adopted the lock from another honest voter, and first followed that one's feed. So
///   we have settled all that it had, and the same holds.
fn may_be_certified(replica: &Replica, sender: &Lane) -> bool {
    let safety = replica.safety();
    let locked = safety.locks().of(sender);
    let first = locked.and_then(|locked| locked.get(safety.ledger().next(sender)));
    // An opening that may be certified counts as frozen, so it does not come here.
    first.is_some_and(|lock| lock.equivocation().is_some() && !lock.signed.transfer.slot().opens())
        || replica.live_locks(sender).next().is_some()
}
