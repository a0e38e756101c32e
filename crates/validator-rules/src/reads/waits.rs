//! What round one of a read waits for: the open locks from or to an account.
//!
//! They are looked up in a *pass*, for all the reads that have arrived since the last. A late pass is as safe as a prompt one, since
//! a lock goes only when its slot settles. So the more that a pass finds, the later the next, and a backlog does not add to the time
//! that they take. Of a busy account's recent locks, a pass goes over only those that have come since the one before.
//!
//! Most of those locks are still with their gateways, and settle by themselves (`unlisted.rs`). The finisher is told of the rest.
//! But a stranger who sent a batch may never send its certificate, and nobody answers for it. So a stranger's lock is
//! overdue as soon as a read waits for it. At worst the stranger was about to certify it, and that is done twice.
//!
//! An account has one list, however many reads wait for it. Each lock is listed once, with the first pass that found it,
//! and a read waits for those of its own pass and earlier ones. So the lists take no more memory than the locks do.

use super::unlisted::Unlisted;
use crate::{
    caller::Source,
    replica::{Contest, Replica, Serial},
    tuning::{
        reads::{FEW_BATCHES, FIRST_TRY_OF_FROZEN, LOCKS_PER_MILLI, MAX_PASS_INTERVAL},
        replica::PROMPT_CERTIFICATE,
    },
};
use lantern_protocol::{Address, Batch, Lane, Slot, Transfer};
use lantern_safety::{Duration, Hasher, Instant, Locks, Map};
use prefetch_index::prefetch_index;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// A pass's number. The first is one.
pub(super) type Pass = u64;

/// When something was found.
#[derive(Clone, Copy, Debug)]
struct When {
    pass: Pass,
    at: Instant,
    /// The same, by the time for which finishing has worked.
    finishing_time: Duration,
}

/// It stands for all of its sender's locks through `slot`.
#[derive(Clone, Copy, Debug)]
struct Awaited {
    slot: Slot,
    found: When,
    /// Whether the finisher has been told of it.
    is_reported: bool,
}

/// The locks that one account's reads still wait for.
#[derive(Debug)]
struct Wait {
    /// Oldest first.
    locks: VecDeque<Awaited>,
    /// The slots of those, each with its earliest pass.
    listed: Map<Slot, Pass>,
    /// The locks that have yet to join them, oldest first.
    unlisted: VecDeque<(When, Unlisted)>,
    /// How many there were when those that had settled were last taken out.
    swept: usize,
    /// Each recent lock before this is among either, or has settled, or is indexed as overdue.
    found_until: Serial,
    /// The passes that found anything, from the oldest that a read still waits for.
    passes: VecDeque<Pass>,
    /// Which pass was the latest when a lock was last passed over as contested.
    skipped_through: Pass,
}

/// What one pass found for one account.
#[derive(Default)]
struct Found {
    slots: Vec<Slot>,
    unlisted: Vec<Unlisted>,
    has_skipped: bool,
}

/// How a wait stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Waited {
    /// It has ended, and says whether any lock was passed over as contested.
    Out { has_skipped: bool },
    /// It has met a lock whose certificate is probably on its way.
    ForGateway,
    /// It has met one that must be finished, which takes several times as long.
    ForFinishing,
}

#[derive(Debug)]
pub(super) struct Waits {
    /// An account for which no pass has found anything is left out.
    accounts: BTreeMap<Address, Wait>,
    /// The accounts of the passes whose reads may still be under way at our peers, each with its latest pass's time.
    lately_read: Map<Address, Instant>,
    sweep_at: Instant,
    last: Pass,
    next_at: Instant,
}

impl Waits {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            accounts: BTreeMap::new(),
            lately_read: Map::with_hasher(hasher),
            sweep_at: Instant::ZERO,
            last: 0,
            next_at: Instant::ZERO,
        }
    }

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

        let mut found = Map::with_hasher(replica.hasher().clone());
        let (mut work, mut unattended) = (0, Vec::new());
        for account in accounts {
            found.entry(account).or_insert_with(|| {
                let mut found = own_and_overdue_locks(replica, account);
                let since = (self.accounts.get(&account)).map(|wait| wait.found_until);
                work += found.slots.len();
                work += found.add_recent(replica, account, since, &mut unattended);
                found
            });
        }

        for (slot, recipient) in replica.overdue().newly_frozen() {
            work += 1;
            if let Some(Found { slots, .. }) = found.get_mut(recipient) {
                slots.push(slot);
            }
        }

        let interval = Duration((work / LOCKS_PER_MILLI) as u64) + replica.queue_delay() / 2;
        self.next_at = now + interval.min(MAX_PASS_INTERVAL);
        self.last += 1;

        if now >= self.sweep_at {
            self.sweep_at = now + PROMPT_CERTIFICATE;
            self.lately_read
                .retain(|_, at| now < *at + PROMPT_CERTIFICATE);
        }
        (self.lately_read).extend(found.keys().map(|&account| (account, now)));

        // In an order that does not depend on the hasher.
        found.retain(|account, found| {
            let is_empty = found.slots.is_empty() && found.unlisted.is_empty();
            found.has_skipped || !is_empty || self.accounts.contains_key(account)
        });
        for (account, found) in BTreeMap::from_iter(found) {
            self.list(replica, account, found);
        }
        for (source, slot) in unattended {
            replica.hurry(source, slot);
        }
        Some(self.last)
    }

    /// Hurries a `stranger`'s payments that came just after a read of their recipient. A peer may have got them just before, and
    /// be waiting. As its collector, we would otherwise take them to be under way, and cost that read a second try.
    pub fn on_strangers_batch(&self, replica: &mut Replica, stranger: Source, batch: &Batch) {
        let since = replica.now().steady - PROMPT_CERTIFICATE;
        for transfer in batch.transfers() {
            if self.lately_read.get(&transfer.recipient) > Some(&since) {
                replica.hurry(stranger, transfer.slot());
            }
        }
    }

    /// Adds what the last pass `found` to the account's list.
    fn list(&mut self, replica: &mut Replica, account: Address, found: Found) {
        let wait = self.accounts.entry(account).or_insert_with(|| Wait {
            locks: VecDeque::new(),
            listed: Map::with_hasher(replica.hasher().clone()),
            unlisted: VecDeque::new(),
            swept: 0,
            found_until: 0,
            passes: VecDeque::new(),
            skipped_through: 0,
        });
        wait.passes.push_back(self.last);
        wait.found_until = replica.next_recent_lock();
        if found.has_skipped {
            wait.skipped_through = self.last;
        }

        let when = When {
            pass: self.last,
            at: replica.now().steady,
            finishing_time: replica.overdue().finishing_time(),
        };
        (wait.unlisted).extend(found.unlisted.into_iter().map(|batch| (when, batch)));
        wait.list(replica, found.slots, when);
    }

    /// Lists all that was found by `time`, as [`Self::take_stuck`] needs.
    pub fn list_old(&mut self, replica: &mut Replica, time: Instant) {
        for (&account, wait) in &mut self.accounts {
            wait.list_while(replica, account, |_, found, _| found.at <= time);
        }
    }

    /// Goes on with the wait for one account of a pass, until it ends or meets a lock that may yet settle.
    ///
    /// What `is_list` shows the locks that it passes over, so it need not sit out an outage for their first tries. It leaves them for reads.
    pub fn wait(
        &mut self,
        replica: &mut Replica,
        pass: Pass,
        account: Address,
        is_list: bool,
    ) -> Waited {
        let Some(wait) = self.accounts.get_mut(&account) else {
            return Waited::Out { has_skipped: false };
        };
        // A busy account has a new batch in front at every tick, so a closer look is left until few remain, or they are old.
        let is_ours = |found: &When| found.pass <= pass;
        wait.list_while(replica, account, |replica, found, batch| {
            is_ours(&found) && !batch.is_open(replica)
        });
        if (wait.unlisted.get(FEW_BATCHES)).is_some_and(|(found, _)| is_ours(found)) {
            return Waited::ForGateway;
        }
        wait.list_while(replica, account, |replica, found, batch| {
            is_ours(&found) && !batch.is_with_its_gateway(replica, account)
        });
        let mut left = 0;
        while let Some(&Awaited { slot, found, .. }) = wait
            .locks
            .get(left)
            .filter(|first| first.found.pass <= pass)
        {
            if replica.safety().locks().has(slot) {
                // A frozen sender must be indexed as such by the time that the reader asks what was skipped.
                if replica.index_if_frozen(slot.lane()) {
                    // A rival that nobody accepted must not hide a payment. One try shows whether that is so.
                    let frozen_at = replica.overdue().newly_frozen_at(&slot.lane());
                    let until = found.finishing_time + FIRST_TRY_OF_FROZEN;
                    let is_worth_a_try = (replica.overdue().finishing_time() < until
                        || replica.overdue().awaits_first_votes(&slot.lane(), until))
                        && replica.live_locks(&slot.lane()).next().is_some();
                    if let Some(frozen_at) = frozen_at.filter(|_| is_worth_a_try) {
                        let lists_until = found.at.min(frozen_at) + FIRST_TRY_OF_FROZEN;
                        if !is_list || replica.now().steady < lists_until {
                            return Waited::ForFinishing;
                        }
                        left += 1;
                        continue;
                    }
                    if replica.retry_opening(slot.lane())
                        && replica.now().steady < found.at + FIRST_TRY_OF_FROZEN * 2
                    {
                        return Waited::ForFinishing;
                    }
                    wait.skipped_through = self.last;
                } else if replica.may_be_certified(&slot.lane()) {
                    return match replica.overdue().through(&slot.lane()) {
                        Some(_) => Waited::ForFinishing,
                        None => Waited::ForGateway,
                    };
                } else {
                    // A credit may wake it, so the next pass must find it again.
                    wait.found_until = 0;
                }
            }
            wait.locks.remove(left);
            wait.listed.remove(&slot);
            if wait.locks.len().is_multiple_of(Locks::GROUP) {
                let next = wait.locks.iter().map(|one| one.slot.lane());
                replica.safety().locks().prefetch(next);
            }
        }
        if (wait.unlisted.front()).is_some_and(|(first, _)| first.pass <= pass) {
            return Waited::ForGateway;
        }
        Waited::Out {
            has_skipped: left > 0 || pass <= wait.skipped_through,
        }
    }

    /// The locks that are still open though a pass found them by `time`: the oldest, and at `most` so many, which the
    /// accounts that are read share alike. Each is given only once.
    ///
    /// No more could be finished in a period. When certificates are late nearly every lock is stuck, and to make them all
    /// overdue would take the time that the backlog needs.
    pub fn take_stuck(&mut self, time: Instant, locks: &Locks, most: usize) -> Vec<Slot> {
        let mut stuck = Vec::new();
        let mut lists = Vec::from_iter(self.accounts.values_mut().filter_map(|wait| {
            let reported = wait.locks.partition_point(|one| one.is_reported);
            let old = wait.locks.partition_point(|one| one.found.at <= time);
            (reported < old).then(|| wait.locks.range_mut(reported..old))
        }));

        // The short lists go first, and leave the rest of their shares to the long ones.
        lists.sort_by_key(|list| std::cmp::Reverse(list.len()));
        while let Some(list) = lists.pop() {
            let share = (most - stuck.len()).div_ceil(lists.len() + 1);
            let slots = list.map(|one| {
                one.is_reported = true;
                one.slot
            });
            stuck.extend(slots.filter(|&slot| locks.has(slot)).take(share));
        }
        stuck
    }

    /// Forgets the accounts that none of the `wanted` passes found anything for.
    pub fn keep(&mut self, wanted: &BTreeSet<Pass>) {
        self.accounts.retain(|_, wait| {
            while wait
                .passes
                .pop_front_if(|pass| !wanted.contains(pass))
                .is_some()
            {}
            !wait.passes.is_empty()
        });
    }

    /// About how much memory the lists take.
    pub fn bytes(&self) -> usize {
        let bytes = |wait: &Wait| {
            wait.locks.capacity() * size_of::<Awaited>()
                + wait.listed.capacity() * size_of::<(Slot, Pass)>()
                + wait.unlisted.capacity() * size_of::<(When, Unlisted)>()
        };
        self.accounts.values().map(bytes).sum()
    }
}

impl Wait {
    /// Lists the locks of the oldest batches, for as long as one `is_due`.
    fn list_while(
        &mut self,
        replica: &mut Replica,
        account: Address,
        is_due: impl Fn(&Replica, When, &Unlisted) -> bool,
    ) {
        while let Some((found, batch)) =
            (self.unlisted).pop_front_if(|(found, batch)| is_due(replica, *found, batch))
        {
            self.list(replica, batch.slots(replica, account), found);
        }
    }

    /// Lists `slots` behind all others of the pass that `found` them. Whatever is overdue already is hurried at once.
    fn list(&mut self, replica: &mut Replica, slots: Vec<Slot>, found: When) {
        if slots.is_empty() {
            return;
        }
        // Behind one lock that is stuck, any number may have settled.
        if self.locks.len() > 2 * self.swept {
            let locks = replica.safety().locks();
            let mut are_open = Vec::with_capacity(self.locks.len());
            for group in self.locks.make_contiguous().chunks(Locks::GROUP) {
                locks.prefetch(group.iter().map(|one| one.slot.lane()));
                are_open.extend(group.iter().map(|one| locks.has(one.slot)));
            }
            let mut are_open = are_open.into_iter();
            (self.locks).retain(|one| {
                let is_open = are_open.next() == Some(true);
                if !is_open {
                    self.listed.remove(&one.slot);
                }
                is_open
            });
            self.swept = self.locks.len() + slots.len();
        }

        let place = self
            .locks
            .partition_point(|one| one.found.pass <= found.pass);
        let later = Vec::from_iter(self.locks.drain(place..));
        for slot in slots {
            // A later pass may have found it overdue, and an earlier read does not wait for that one's.
            if self
                .listed
                .get(&slot)
                .is_some_and(|&pass| pass <= found.pass)
            {
                continue;
            }
            self.listed.insert(slot, found.pass);
            self.locks.push_back(Awaited {
                slot,
                found,
                is_reported: false,
            });
            if let Some(through) = replica.overdue().through(&slot.lane()) {
                // All of an account's openings are tried at once, so that the waits for them do not add up.
                replica.retry_opening(slot.lane());
                replica.hurry(Source::GATEWAYS, slot.lane().slot(through));
            }
        }
        self.locks.extend(later);
    }
}

impl Found {
    /// Adds the recent locks that pay `account`, from number `since` on if it has a list, and notes those of its locks that strangers
    /// have left `unattended`. Returns how many steps that took.
    fn add_recent(
        &mut self,
        replica: &Replica,
        account: Address,
        since: Option<Serial>,
        unattended: &mut Vec<(Source, Slot)>,
    ) -> usize {
        let (older, mut steps, mut recent) = (self.slots.len(), 0, Vec::new());
        let all = replica.recent_locks(&account, since.unwrap_or(0));
        for (batch, leaf, source) in all.inspect(|_| steps += 1).flatten() {
            // A walk that has begun again finds what is there already, and only the list can tell.
            if !matches!(source, Source::Gateway(_)) || since == Some(0) {
                recent.push((&batch.transfers()[usize::from(leaf)], source));
            } else if let Some(last) = self.unlisted.last_mut()
                && Arc::ptr_eq(&last.batch, batch)
            {
                last.leaves.push(leaf);
            } else {
                let (batch, leaves) = (batch.clone(), vec![leaf]);
                self.unlisted.push(Unlisted { batch, leaves });
            }
        }
        self.unlisted.reverse();
        for &(transfer, source) in recent
            .chunks(Locks::GROUP)
            .inspect(|group| prefetch(group))
            .flatten()
        {
            let is_credit = transfer.recipient == account;
            if matches!(source, Source::Stranger(_)) && (is_credit || transfer.sender == account) {
                unattended.push((source, transfer.slot()));
            }
            // A run's last lock settles after its others, so it stands for them.
            let stands_for_it =
                |last: &Slot| last.lane() == transfer.lane() && last.sequence > transfer.sequence;
            if is_credit && !self.slots[older..].last().is_some_and(stands_for_it) {
                self.slots.push(transfer.slot());
            }
        }
        self.slots[older..].reverse();
        steps
    }
}

/// Starts to load some transfers, which each lie in a different part of a batch.
fn prefetch(group: &[(&Transfer, Source)]) {
    for (transfer, _) in group {
        prefetch_index(transfer.sender.0.as_slice(), 0);
        prefetch_index(transfer.recipient.0.as_slice(), 31);
    }
}

/// The account's own locks in every lane, and the overdue ones that pay it.
fn own_and_overdue_locks(replica: &Replica, account: Address) -> Found {
    let paying = |contest| replica.overdue().paying(account, contest, Lane::default());
    let locks = replica.safety().locks();
    let payers = paying(Contest::None).chain(paying(Contest::Thawed));
    let locked = (payers.filter_map(|payer| locks.of(&payer))).chain(locks.of_account(account));
    let mut frozen = paying(Contest::Frozen).chain(paying(Contest::Blocked));

    // A transfer that recovery dropped may pay any account.
    let may_have_dropped = replica.largest_dropped_amount() > 0;
    Found {
        slots: locked.map(|all| all.sender().slot(all.last())).collect(),
        unlisted: Vec::new(),
        has_skipped: frozen.next().is_some() || may_have_dropped,
    }
}

#[test]
fn the_accounts_that_are_read_share_what_a_period_can_finish() {
    use crate::replica::tests::{ALICE, BOB, batch, pay, voting};
    let mut replica = voting();
    let mut lock = |sender, count| {
        let run = Vec::from_iter((0..count).map(|sequence| pay(sender, sequence, 1)));
        drop(replica.vote(&batch(&run), Source::GATEWAYS).unwrap());
        let slots = Vec::from_iter(run.iter().map(|one| one.transfer.slot()));
        (run[0].transfer.recipient, slots)
    };
    let (many, few) = (lock(BOB, 12), lock(ALICE, 4));

    let mut waits = Waits::new(replica.hasher().clone());
    for (account, slots) in [many.clone(), few.clone()] {
        waits.list(
            &mut replica,
            account,
            Found {
                slots,
                ..Found::default()
            },
        );
    }
    let mut take = |most| waits.take_stuck(replica.now().steady, replica.safety().locks(), most);
    assert_eq!(take(6), [&few.1[..3], &many.1[..3]].concat());
    assert_eq!(take(6), [&few.1[3..], &many.1[3..8]].concat());
    assert_eq!(take(6), many.1[8..]);
}

#[test]
fn a_lock_that_a_later_pass_has_listed_is_listed_again_for_an_earlier_one() {
    use crate::replica::tests::{ALICE, batch, pay, voting};
    let (mut replica, signed) = (voting(), pay(ALICE, 0, 1));
    drop(replica.vote(&batch(&[signed]), Source::GATEWAYS).unwrap());
    let (account, slots) = (signed.transfer.recipient, vec![signed.transfer.slot()]);
    let mut waits = Waits::new(replica.hasher().clone());
    let first = waits
        .begin_pass(&mut replica, [account].into_iter())
        .unwrap();

    waits.last += 1;
    waits.list(
        &mut replica,
        account,
        Found {
            slots,
            ..Found::default()
        },
    );
    let now = replica.now().steady;
    waits.list_old(&mut replica, now);
    assert_eq!(
        waits.wait(&mut replica, first, account, false),
        Waited::ForGateway
    );
}
