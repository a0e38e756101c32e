//! The accounts whose locks have stayed open too long: which to try next, and whom they pay.
//!
//! **Which to try.** An account rests until its next try is due, and then stands in one of three [`Line`]s. A sender can leave
//! behind any number of locks that will never settle, so those have a line of their own, where they delay nothing else. Within
//! a line, the callers that brought the locks take turns, and so do the recipients of each caller's. So a flood waits behind itself.
//!
//! **Whom they pay.** A read must find every lock that pays an account. It finds the recent ones in their batches, and
//! all others here. A row may outlive its lock, which costs a reader one lookup. Rows are grouped by [`Contest`], so
//! that any number of frozen senders costs a reader nothing.

use super::{
    candidates,
    finishing_time::FinishingTime,
    turns::{Queue, Turns},
};
use crate::{
    Source,
    tuning::{
        finish::{TRIES_BEFORE_BACKOFF, TRIES_BEFORE_FAILING},
        reads::{FIRST_TRY_OF_FROZEN, MAX_FIRST_TRIES},
    },
};
use lantern_core::READ_LIFETIME;
use lantern_protocol::{Address, Batch, Equivocation, Lane, Slot};
use lantern_safety::{Duration, Hasher, Instant, Locked, Map};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Where an account waits for its next try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Line {
    /// A read is waiting for it.
    Awaited,
    Usual,
    /// It is frozen, or had only dormant locks at its last try. Another try will probably change nothing.
    Hopeless,
}

/// Whether an account's next slot was contested when its locks were indexed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Contest {
    None,
    Frozen,
    /// It was frozen, and that slot has settled since.
    Thawed,
    /// An opening held it up, or it is one. No proof lists its locks, so it stays so until those have gone.
    Blocked,
}

/// The end of an account's latest contest.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Thaw {
    pub at: Instant,
    pub proof: Equivocation,
    /// The last sequence that was locked behind the contested slot.
    pub through: u64,
}

#[derive(Debug)]
struct Account {
    /// It is overdue until this sequence has settled.
    through: u64,
    /// The [`extent`] of its locks when they were indexed.
    locks: (u64, usize),
    recipients: Vec<Address>,
    contest: Contest,
    thaw: Option<Box<Thaw>>,
    /// Who brought the first of those locks.
    source: Source,
    line: Line,
    /// When its next try is due, unless it stands in its line already.
    due: Option<Instant>,
    tries: u32,
    tried_at: Option<Instant>,
    /// When a reader last began to wait for a try of its opening.
    woken_at: Option<Instant>,
    /// Until when its next try was put off for one that was under way, if it was.
    put_off: Option<Instant>,
    /// The first sequence of its last try that ought to have settled something, and how many such tries began with that one.
    stuck_at: (u64, u32),
}

impl Account {
    /// The earliest time for its next try, if tries are at least a `wait` apart.
    fn soonest(&self, wait: Duration) -> Instant {
        let after_last = self.tried_at.map(|at| at + wait);
        self.put_off.or(after_last).unwrap_or(Instant::ZERO)
    }

    fn is_frozen(&self) -> bool {
        matches!(self.contest, Contest::Frozen | Contest::Blocked)
    }
}

/// The first try of an account that was lately indexed as frozen.
#[derive(Debug)]
struct FirstTry {
    at: Instant,
    /// The same moment, in [`FinishingTime`].
    began: Duration,
    /// Whether a quorum has since voted on a batch with that account in it. A blocked payment needs no such votes, since a
    /// peer has refused it already.
    has_had_votes: bool,
}

impl FirstTry {
    /// Whether it goes on beyond the usual `time`, as one of so `many`.
    fn lacks_votes(&self, time: Duration, many: usize) -> bool {
        !self.has_had_votes && many <= MAX_FIRST_TRIES && time < self.began + READ_LIFETIME
    }
}

type ByRecipient = Turns<Option<Address>, VecDeque<Lane>>;

#[derive(Debug)]
pub(crate) struct Overdue {
    /// Boxed, since up to half of a table is empty.
    accounts: Map<Lane, Box<Account>>,
    resting: BTreeSet<(Instant, Lane)>,
    /// An account that has left its line is still listed there, and is passed over in its turn.
    lines: [Turns<Source, ByRecipient>; 3],
    /// The sender's contest, the recipient, and the sender.
    rows: BTreeSet<(Contest, Address, Lane)>,
    frozen: usize,
    newly_frozen: BTreeMap<Lane, FirstTry>,
    pub(super) time: FinishingTime,
    failed_at: Option<Instant>,
}

impl Overdue {
    pub(super) fn new(hasher: Hasher) -> Self {
        Self {
            accounts: Map::with_hasher(hasher),
            resting: BTreeSet::new(),
            lines: Default::default(),
            rows: BTreeSet::new(),
            frozen: 0,
            newly_frozen: BTreeMap::new(),
            time: FinishingTime::default(),
            failed_at: None,
        }
    }

    /// Makes all of an account's present locks overdue.
    pub(super) fn insert(
        &mut self,
        locked: &Locked,
        source: Source,
        contest: Contest,
        now: Instant,
    ) {
        let sender = locked.sender();
        let new = || Account {
            through: 0,
            locks: (0, 0),
            recipients: Vec::new(),
            contest: Contest::None,
            thaw: None,
            source,
            line: Line::Usual,
            due: Some(now),
            tries: 0,
            tried_at: None,
            woken_at: None,
            put_off: None,
            stuck_at: (0, 0),
        };
        let mut account = self.remove(&sender).unwrap_or_else(|| new().into());

        // Its tries succeeded, so its new locks need not back off.
        if (account.tries > 0 || account.put_off.is_some()) && account.through < extent(locked).0 {
            account.put_off = None;
            (account.tries, account.tried_at, account.due) = (0, None, Some(now));
        }
        account.through = locked.last();
        account.locks = extent(locked);
        // A read finds an account's own openings among its own locks.
        account.recipients = candidates(locked)
            .filter(|signed| !signed.transfer.slot().opens())
            .map(|signed| signed.transfer.recipient)
            .collect();
        if contest != Contest::None {
            if !account.is_frozen() {
                // Every validator may hold the same lock, whatever else its sender has signed.
                account.due = Some(now);
                let first = FirstTry {
                    at: now,
                    began: self.time.elapsed,
                    has_had_votes: contest == Contest::Blocked
                        && !sender.slot(account.locks.0).opens(),
                };
                self.newly_frozen.insert(sender, first);
            } else if account.line != Line::Hopeless {
                account.due.get_or_insert(now);
            }
            account.contest = contest;
            account.line = Line::Hopeless;
        }
        self.put(sender, account);
    }

    /// Whether the account is indexed with that `contest`, and with all of `locked`.
    pub(super) fn has_as(&self, contest: Contest, sender: &Lane, locked: &Locked) -> bool {
        let account = self.accounts.get(sender);
        account.is_some_and(|account| (account.contest, account.locks) == (contest, extent(locked)))
    }

    /// The contest with which the account is indexed.
    pub fn contest(&self, sender: &Lane) -> Contest {
        (self.accounts.get(sender)).map_or(Contest::None, |account| account.contest)
    }

    /// Puts in line the accounts whose tries are due. Forgets those that are overdue through a slot that no longer `is_open`.
    pub(super) fn line_up(&mut self, now: Instant, is_open: impl Fn(Slot) -> bool) {
        while let Some(&(_, sender)) = self.resting.first().filter(|(due, _)| *due <= now) {
            self.resting.pop_first();
            let account = self.accounts.get_mut(&sender).expect("it is overdue");
            account.due = None;
            if !is_open(sender.slot(account.through)) {
                self.forget(&sender);
                continue;
            }

            // The hopeless may be millions, so they are spared the memory of a queue for each recipient.
            let recipient = (account.recipients.first()).filter(|_| account.line != Line::Hopeless);
            let callers = self.lines[account.line as usize].part(account.source);
            callers.part(recipient.copied()).push_back(sender);
        }
    }

    /// Takes the next account out of `line`, and returns the slot through which it is overdue. It must then be
    /// [tried again](Self::try_again), [put off](Self::put_off), [given up](Self::give_up) or [forgotten](Self::forget).
    pub fn take_next(&mut self, line: Line) -> Option<Slot> {
        std::iter::from_fn(|| self.lines[line as usize].pop()).find_map(|sender| {
            let account = self.accounts.get(&sender)?;
            (account.line == line && account.due.is_none()).then(|| sender.slot(account.through))
        })
    }

    /// How many are indexed as frozen.
    pub fn frozen(&self) -> usize {
        self.frozen
    }

    /// Whether the account was indexed as frozen so lately that its first try may yet settle it.
    pub fn is_newly_frozen(&self, sender: &Lane) -> bool {
        self.newly_frozen.contains_key(sender)
    }

    /// When such an account was indexed as frozen.
    pub fn newly_frozen_at(&self, sender: &Lane) -> Option<Instant> {
        self.newly_frozen.get(sender).map(|first| first.at)
    }

    /// Whether the account was frozen `before` that finishing time, and no quorum has voted on it yet.
    pub fn awaits_first_votes(&self, sender: &Lane, before: Duration) -> bool {
        self.newly_frozen.get(sender).is_some_and(|first| {
            first.began < before && first.lacks_votes(self.time.elapsed, self.newly_frozen.len())
        })
    }

    /// Whether collectors have long finished others, and left this account out. They batch only what they can lock.
    pub fn is_passed_over(&self, sender: &Lane) -> bool {
        self.awaits_first_votes(
            sender,
            self.time.elapsed + Duration(1) - FIRST_TRY_OF_FROZEN,
        )
    }

    /// A quorum has voted on a collector's `batch`, for or against.
    pub(super) fn on_quorum(&mut self, batch: &Batch) {
        if self.newly_frozen.is_empty() {
            return;
        }
        for transfer in batch.transfers() {
            if let Some(first) = self.newly_frozen.get_mut(&transfer.lane()) {
                first.has_had_votes = true;
            }
        }
    }

    /// Each such account, with each recipient of its locks.
    pub fn newly_frozen(&self) -> impl Iterator<Item = (Slot, &Address)> {
        let accounts =
            (self.newly_frozen.keys()).filter_map(|sender| self.accounts.get_key_value(sender));
        accounts.flat_map(|(&sender, account)| {
            let sequence = account.through;
            (account.recipients.iter()).map(move |recipient| (sender.slot(sequence), recipient))
        })
    }

    /// For how long collectors have had a quorum's votes.
    pub fn finishing_time(&self) -> Duration {
        self.time.elapsed
    }

    /// The account has nothing that a try could settle.
    pub fn end_first_try(&mut self, sender: &Lane) {
        self.newly_frozen.remove(sender);
    }

    pub(super) fn end_first_tries(&mut self) {
        let (time, many) = (self.time.elapsed, self.newly_frozen.len());
        self.newly_frozen.retain(|sender, first| {
            let goes_on = time < first.began + FIRST_TRY_OF_FROZEN || first.lacks_votes(time, many);
            if !goes_on && let Some(account) = self.accounts.get_mut(sender) {
                // Its tries have not backed off, so an outage may have added any number.
                account.tries = account.tries.min(TRIES_BEFORE_BACKOFF + 1);
            }
            goes_on
        });
    }

    pub fn tries(&self, sender: &Lane) -> u32 {
        self.accounts.get(sender).map_or(0, |account| account.tries)
    }

    /// When an account that ought to settle was last tried, after many tries in vain. A quorum may not be voting.
    pub fn failed_at(&self) -> Option<Instant> {
        self.failed_at
    }

    /// The sequence through which the account is overdue, if it is.
    pub fn through(&self, sender: &Lane) -> Option<u64> {
        self.accounts.get(sender).map(|account| account.through)
    }

    pub fn forget(&mut self, sender: &Lane) {
        self.remove(sender);
        self.end_first_try(sender);
    }

    /// Counts a try that was made `now`, with the account's `next` slot open, and schedules another.
    pub fn try_again(&mut self, next: Slot, line: Line, due: Instant, now: Instant) {
        let (sender, sequence) = (next.lane(), next.sequence);
        let Some(account) = self.accounts.get_mut(&sender) else {
            return;
        };

        // A sender can stay overdue for ever by leaving new locks, so a try was in vain only if nothing has settled since.
        if line != Line::Hopeless {
            let (stuck_at, tries) = account.stuck_at;
            let in_vain = if stuck_at == sequence { tries } else { 0 };
            if in_vain >= TRIES_BEFORE_FAILING {
                self.failed_at = Some(now);
            }
            account.stuck_at = (sequence, in_vain + 1);
        }
        account.tries += 1;
        account.tried_at = Some(now);
        account.put_off = None;
        self.reschedule(sender, line, due);
    }

    /// Puts off a try that is due, unless it has been put off before. Returns whether it did.
    pub fn put_off(&mut self, sender: Lane, until: Instant) -> bool {
        let account = self.accounts.get_mut(&sender);
        let Some(account) = account.filter(|account| account.put_off.is_none()) else {
            return false;
        };
        account.put_off = Some(until);
        let line = account.line;
        self.reschedule(sender, line, until);
        true
    }

    /// Moves a frozen account to the line where it belongs.
    pub fn give_up(&mut self, sender: Lane) {
        self.reschedule(sender, Line::Hopeless, Instant::ZERO);
    }

    /// A read waits for the account. That cuts its backoff short, but to no less than `least_wait` after its last try.
    pub fn hurry(&mut self, sender: Lane, least_wait: Duration) {
        let Some(account) = self.accounts.get(&sender) else {
            return;
        };
        let soonest = account.soonest(least_wait);
        match account.due {
            Some(due) => self.reschedule(sender, Line::Awaited, due.min(soonest)),
            None if account.line == Line::Awaited => {}
            None => self.reschedule(sender, Line::Awaited, Instant::ZERO),
        }
    }

    /// Brings the account's next try forward to `least_wait` after its last. It keeps its line.
    ///
    /// Returns whether that try is worth waiting for. That is true for at most half of the time, so no wait is long.
    pub(super) fn bring_forward(
        &mut self,
        sender: Lane,
        now: Instant,
        least_wait: Duration,
    ) -> bool {
        let Some(account) = self.accounts.get_mut(&sender) else {
            return false;
        };
        if account.woken_at.is_none_or(|at| now >= at + least_wait * 4) {
            account.woken_at = Some(now);
        }
        let is_awaited = account.woken_at.is_some_and(|at| now < at + least_wait * 2);
        let (line, soonest) = (account.line, account.soonest(least_wait));
        if let Some(due) = account.due {
            self.reschedule(sender, line, due.min(soonest));
        }
        is_awaited
    }

    /// Ends the backoff of all that is due `by` a time and ought to settle. Each is due `least_wait` after its last try.
    pub fn wake(&mut self, by: Instant, least_wait: Duration) {
        let resting = self.resting.range(..=(by, LAST_LANE));
        let woken = resting.filter_map(|&(due, sender)| {
            let account = &self.accounts[&sender];
            let soonest = account.soonest(least_wait);
            (account.line != Line::Hopeless && soonest < due).then_some((
                sender,
                account.line,
                soonest,
            ))
        });
        for (sender, line, due) in woken.collect::<Vec<_>>() {
            self.accounts.get_mut(&sender).expect("it is overdue").tries = 1;
            self.reschedule(sender, line, due);
        }
    }

    /// Makes due `now` the first account that is due `by` a time and ought to settle.
    pub fn wake_one(&mut self, now: Instant, by: Instant) {
        let resting = self.resting.range(..=(by, LAST_LANE));
        let mut lines = resting.map(|(_, sender)| (*sender, self.accounts[sender].line));
        if let Some((sender, line)) = lines.find(|(_, line)| *line != Line::Hopeless) {
            self.reschedule(sender, line, now);
        }
    }

    /// The slot that was contested by a `proof`, or blocked, has settled. So the account's later locks must be tried again.
    pub(super) fn thaw(&mut self, sender: Lane, proof: Option<Equivocation>, now: Instant) {
        let Some(mut account) = self.remove(&sender) else {
            return;
        };
        if let Some(proof) = proof.filter(|_| account.contest == Contest::Frozen) {
            account.contest = Contest::Thawed;
            account.thaw = Some(Box::new(Thaw {
                at: now,
                proof,
                through: account.through,
            }));
        }
        (account.line, account.due) = (Line::Usual, Some(now));
        (account.tries, account.tried_at) = (0, None);
        self.put(sender, account);
    }

    pub fn last_thaw(&self, sender: &Lane) -> Option<&Thaw> {
        self.accounts.get(sender)?.thaw.as_deref()
    }

    /// The senders with this `contest` that may have an overdue lock to `recipient`, in order from `from`.
    pub fn paying(
        &self,
        recipient: Address,
        contest: Contest,
        from: Lane,
    ) -> impl Iterator<Item = Lane> {
        let rows = self
            .rows
            .range((contest, recipient, from)..=(contest, recipient, LAST_LANE));
        rows.map(|&(.., sender)| sender)
    }

    fn reschedule(&mut self, sender: Lane, line: Line, due: Instant) {
        let account = self
            .accounts
            .get_mut(&sender)
            .expect("only an overdue account is scheduled");
        if let Some(before) = account.due.replace(due) {
            self.resting.remove(&(before, sender));
        }
        self.resting.insert((due, sender));
        account.line = line;
    }

    fn put(&mut self, sender: Lane, account: Box<Account>) {
        self.frozen += usize::from(account.is_frozen());
        self.resting.extend(account.due.map(|due| (due, sender)));
        self.rows.extend(
            account
                .recipients
                .iter()
                .map(|&recipient| (account.contest, recipient, sender)),
        );
        self.accounts.insert(sender, account);
    }

    fn remove(&mut self, sender: &Lane) -> Option<Box<Account>> {
        let account = self.accounts.remove(sender)?;
        self.frozen -= usize::from(account.is_frozen());
        if let Some(due) = account.due {
            self.resting.remove(&(due, *sender));
        }
        for &recipient in &account.recipients {
            self.rows.remove(&(account.contest, recipient, *sender));
        }
        Some(account)
    }
}

/// The first sequence of `locked`, and how many locks it has. Locks go in order and for good, so while this stays the same,
/// so do they. The last sequence would not do: recovery can leave a gap below it, which later votes fill.
fn extent(locked: &Locked) -> (u64, usize) {
    let first = locked.iter().next().map_or(0, |lock| lock.sequence());
    (first, locked.count())
}

const LAST_LANE: Lane = Lane {
    owner: Address([0xff; 32]),
    number: u16::MAX,
};
