//! A trial of the seal (bug Z4804). It is off: no driver but the simulator takes stock or hands over a list, so none is backed.
//!
//! It would stop a quorum of retired keys from spending what was never signed. It stays off since one account that was frozen
//! beforehand lets them split ledgers: `journal/bugs/Z4804-retired-keys-keep-their-power.md`.
//!
//! A *seal* is a roster that names a *base*, which is a checkpoint's size, and a *list* of signed transfers that were open.
//!
//! 1. After a change of keys, each voter logs its *stock*: its locks, and its log's end.
//! 2. It backs a seal only if the list and the base cover that, but for what has gone out of reach.
//! 3. It first logs the list, apart from its locks. In a listed slot it then votes only for what the list admits.
//! 4. Once the seal is final, it takes an earlier committee's entry only if it holds the base, and the list admits all that is new.
//! 5. It installs no checkpoint of such a committee.
//! 6. It neither commits to a seal nor is admitted without the list.

use crate::{CertifiedEntry, LogIndex, Record, Row, Safety};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Digest, Entry, Life, Protocol, ProvedRoster, Reach, Roster, Seal, SignedTransfer, Slot, Step,
    Transfer, encode, wire::ReportedLock,
};
use std::collections::BTreeMap;

/// What a validator logs for seals.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    stock: Option<Stock>,
    /// Every list that it has backed, or that a bond names.
    lists: Vec<List>,
    /// The rival design, in the one form that changes no format.
    demands_signatures: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Stock {
    /// The committee and the life that it is good for.
    owner: (u16, Option<Life>),
    locks: Vec<ReportedLock>,
    end: Mark,
    /// Where the log ended when each lock was first seen to have passed. A base's rows are not in memory.
    passed: BTreeMap<Slot, Mark>,
}

/// A place in the log, and the size of the first snapshot that covered it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Mark(LogIndex, Option<u64>);

impl Mark {
    fn is_within(self, base: u64) -> bool {
        self.1.is_some_and(|least| least <= base)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct List {
    name: Digest,
    /// In order of slot.
    locks: Vec<ReportedLock>,
}

#[derive(Debug, Default)]
pub(crate) struct Sealing {
    pub kept: Kept,
    /// The list that the operator handed over last. It bars nothing yet.
    offered: Option<List>,
    /// The size of the snapshot, and the committee that signed it.
    snapshot: (u64, u16),
}

/// Why an entry is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sealed {
    /// It cannot be judged without the base and the list.
    NotYet,
    /// It is forged.
    Unlisted,
}

fn find(locks: &[ReportedLock], slot: Slot) -> Option<&ReportedLock> {
    let at = locks.binary_search_by_key(&slot, ReportedLock::slot);
    at.ok().map(|at| &locks[at])
}

fn by_lane(locks: &[ReportedLock]) -> impl Iterator<Item = &[ReportedLock]> {
    locks.chunk_by(|a, b| a.slot().lane() == b.slot().lane())
}

/// Making a seal.
impl Safety {
    /// Logs its stock, unless it has one for this committee and life.
    pub fn take_stock(&mut self) {
        if self.stock().is_none() {
            let locks = self.locks.iter().flat_map(|all| all.iter());
            let mut locks = Vec::from_iter(locks.map(|lock| lock.held()));
            locks.sort_by_key(ReportedLock::slot);
            self.sealing.kept.stock = Some(Stock {
                owner: (self.committee().number(), self.life()),
                locks,
                end: Mark(self.wal.end(), None),
                passed: BTreeMap::new(),
            });
            self.log_sealing();
        }
    }

    fn stock(&self) -> Option<&Stock> {
        let stock = self.sealing.kept.stock.as_ref();
        stock.filter(|it| it.owner == (self.committee().number(), self.life()))
    }

    /// The locks of its stock that a list must cover, beside that `base`.
    pub fn owed_locks(&self, base: u64) -> Vec<ReportedLock> {
        let Some(stock) = self.stock() else {
            return Vec::new();
        };
        let is_in_base = |slot| stock.passed.get(&slot).is_some_and(|it| it.is_within(base));
        let is_too_late = |it: &&ReportedLock| self.has_passed(it.slot()) && !is_in_base(it.slot());
        let open = by_lane(&stock.locks).flat_map(|it| self.within_reach(it));
        (stock.locks.iter().filter(is_too_late).chain(open))
            .cloned()
            .collect()
    }

    /// Those of one lane's `locks` that are open, and may be certified.
    fn within_reach<'a>(&self, locks: &'a [ReportedLock]) -> &'a [ReportedLock] {
        let lane = locks[0].slot().lane();
        let Some(row) = self.ledger.row(&lane, Row::UNKNOWN) else {
            let may_open = locks[0].slot().opens() && !self.is_spent(&lane);
            return &locks[..may_open.into()];
        };
        let open = &locks[locks.partition_point(|it| it.slot().sequence < row.next)..];
        let mut reach = Reach::new(row, self.network.parameters().reserve);
        let reached = open.iter().take_while(|lock| {
            let amounts = lock.candidates().map(|one| one.transfer.amount);
            reach.add_slot(lock.slot().sequence, amounts, lock.has_more)
        });
        &open[..reached.count()]
    }

    /// Its snapshot has so many `transfers`, was signed by that `committee`, and holds the log before `covered`.
    pub fn note_snapshot(&mut self, transfers: u64, committee: u16, covered: LogIndex) {
        let before = std::mem::replace(&mut self.sealing.snapshot, (transfers, committee));
        let stock = self.stock().filter(|_| before != self.sealing.snapshot);
        let Some(mut stock) = stock.cloned() else {
            return;
        };
        for slot in stock.locks.iter().map(ReportedLock::slot) {
            if self.has_passed(slot) {
                (stock.passed.entry(slot)).or_insert(Mark(self.wal.end(), None));
            }
        }
        let marks = stock.passed.values_mut().chain([&mut stock.end]);
        for mark in marks.filter(|it| it.0 <= covered) {
            mark.1.get_or_insert(transfers);
        }
        self.sealing.kept.stock = Some(stock);
        self.log_sealing();
    }

    /// Takes a verified list. It is kept at once only if a quorum has backed it.
    pub fn offer_list(&mut self, locks: Vec<ReportedLock>) {
        let name = Digest::of(&[&encode(&locks)]);
        self.sealing.offered = Some(List { name, locks });
        if self.proved_seals().any(|(_, seal)| seal.list == name) {
            self.keep_offered_list();
        }
    }

    /// Whether it may back `draft`, which has no bond.
    pub(crate) fn may_seal(&self, draft: &Roster) -> bool {
        let Some(seal) = draft.seal() else {
            return true;
        };
        let list = self.sealing.offered.as_ref();
        let (Some(stock), Some(list)) = (self.stock(), list.filter(|it| it.name == seal.list))
        else {
            return false;
        };
        let is_covered = |lock: &ReportedLock| {
            find(&list.locks, lock.slot()).is_some_and(|listed| {
                lock.candidates()
                    .all(|one| self.admits(listed, &one.transfer))
                    && (!lock.has_more || listed.has_more)
            })
        };
        let is_sound = |locks: &[ReportedLock]| {
            let open = locks.iter().filter(|it| !self.has_passed(it.slot()));
            open.count() == self.within_reach(locks).len() && self.is_within_depth(locks)
        };
        let (transfers, committee) = self.sealing.snapshot;

        stock.end.is_within(seal.base)
            && (transfers >= seal.base && committee == self.committee().number())
            && self.owed_locks(seal.base).iter().all(is_covered)
            && by_lane(&list.locks).all(is_sound)
    }

    /// Logs the offered list, if `draft` names it.
    pub(crate) fn keep_list_of(&mut self, draft: &Roster) {
        let offered = self.sealing.offered.as_ref().map(|it| it.name);
        if draft.seal().is_some_and(|it| Some(it.list) == offered) {
            self.keep_offered_list();
        }
    }

    fn keep_offered_list(&mut self) {
        let list = self.sealing.offered.clone();
        if let Some(list) = list.filter(|it| self.list(it.name).is_none()) {
            self.sealing.kept.lists.push(list);
            self.log_sealing();
        }
    }

    pub(crate) fn log_sealing(&mut self) {
        let kept = &self.sealing.kept;
        if kept.stock.is_some() || !kept.lists.is_empty() || kept.demands_signatures {
            self.wal.append(Record::Sealing(Box::new(kept.clone())));
        }
    }
}

/// Obeying one.
impl Safety {
    fn proved_seals(&self) -> impl Iterator<Item = (&ProvedRoster, Seal)> {
        let proved = self.rosters.open().iter().chain(self.rosters.next());
        proved.filter_map(|it| Some((it, it.roster.seal()?)))
    }

    /// The latest final seal, if it covers `committee`.
    pub fn seal_over(&self, committee: u16) -> Option<Seal> {
        let finals = self.proved_seals().filter(|(it, _)| it.step > Step::Back);
        let (proved, seal) = finals.last()?;
        (committee < proved.lineup.committee).then_some(seal)
    }

    fn list(&self, name: Digest) -> Option<&List> {
        self.sealing.kept.lists.iter().find(|it| it.name == name)
    }

    /// Whether it holds the list of the latest seal that a quorum has backed.
    pub(crate) fn has_latest_list(&self) -> bool {
        (self.proved_seals().last()).is_none_or(|(_, seal)| self.list(seal.list).is_some())
    }

    fn has_passed(&self, slot: Slot) -> bool {
        slot.sequence < self.ledger.next(&slot.lane())
    }

    /// Whether `transfer` is in `lock`, or could have been dropped from it.
    fn admits(&self, lock: &ReportedLock, transfer: &Transfer) -> bool {
        let keeps_heaviest = self.network.genesis().protocol() >= Protocol::THAWS;
        let weights = || lock.candidates().map(|one| one.transfer.weight());
        let heavier = weights().filter(|&it| it >= transfer.weight()).count();
        let is_outweighed = match transfer.slot().opens() {
            true => heavier >= 1 && weights().any(|it| it <= transfer.weight()),
            false => heavier >= 2,
        };
        lock.candidates().any(|one| one.transfer == *transfer)
            || (lock.has_more && (is_outweighed || !keeps_heaviest))
    }

    /// The listed transfer that keeps `transfer` from getting a vote: a rival, or a payment that it would cut off as an opening.
    #[inline]
    pub(crate) fn listed_against(&self, transfer: &Transfer) -> Option<SignedTransfer> {
        self.sealing.kept.lists.iter().find_map(|list| {
            let rival = find(&list.locks, transfer.slot());
            let rival = rival.filter(|listed| !self.admits(listed, transfer));
            (rival.map(|it| it.signed)).or_else(|| self.cut_off_by(list, transfer))
        })
    }

    fn cut_off_by(&self, list: &List, opening: &Transfer) -> Option<SignedTransfer> {
        let lane = opening.slot().opens().then(|| opening.lane())?;
        let row = self.ledger.below(&lane)?;
        let own = list
            .locks
            .iter()
            .filter(|it| it.slot().lane() == row.lane());
        let known = Vec::from_iter(own.flat_map(ReportedLock::candidates).copied());
        let reserve = self.network.parameters().reserve;
        let least = row.least_base(reserve, lane.number, known.iter().map(|it| &it.transfer));
        known.last().copied().filter(|_| opening.weight() < least)
    }

    /// From now on, a closed committee's entry needs the senders' signatures from its own locks.
    pub fn demand_signatures(&mut self) {
        self.sealing.kept.demands_signatures = true;
        self.log_sealing();
    }

    /// Whether `certified` may be settled. One by the committee in office costs a comparison.
    pub fn check_seal(&self, certified: &CertifiedEntry) -> Result<(), Sealed> {
        let committee = match certified.entry() {
            Entry::Batch(_, certificate) => certificate.header.committee,
            Entry::Receipt(run) => run.receipt().certificate.header.committee,
        };
        if committee >= self.committee().number() {
            return Ok(());
        }
        let leaves = certified.runs().iter().cloned().flatten();
        let transfers = leaves.map(|leaf| &certified.entry().transfers()[leaf]);
        let mut news = transfers.filter(|it| !self.has_passed(it.slot()));

        let is_sound = if let Some(seal) = self.seal_over(committee) {
            let has_base = self.sealing.snapshot.0 >= seal.base;
            let list = (self.list(seal.list).filter(|_| has_base)).ok_or(Sealed::NotYet)?;
            news.all(|it| find(&list.locks, it.slot()).is_some_and(|lock| self.admits(lock, it)))
        } else {
            let is_locked = |it: &Transfer| {
                let lock = self
                    .locks
                    .of(&it.lane())
                    .and_then(|all| all.get(it.sequence));
                lock.is_some_and(|lock| lock.candidates().any(|one| one.transfer == *it))
            };
            !self.sealing.kept.demands_signatures || news.all(is_locked)
        };
        is_sound.then_some(()).ok_or(Sealed::Unlisted)
    }
}
