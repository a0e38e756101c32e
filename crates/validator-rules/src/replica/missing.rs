//! The receipts that an archive skipped by installing a checkpoint, and has yet to fetch (`checkpoint/backfill.rs`).
//!
//! They are listed by slot, so an entry is logged late only if it adds one, and no peer can fill the log with repeats. The list
//! is in the log, as the locks are, so it outlives the reload and any restart. Nothing that is voted on or settled depends on it.

use super::Replica;
use lantern_protocol::{Address, Entry, Network, Position, ValidatorId};
use lantern_safety::{Ledger, LogIndex, Record, SHARDS};
use std::collections::BTreeMap;

/// This keeps a record under 1 MB.
const STRETCHES_PER_RECORD: usize = 16_384;

/// A checkpoint points to so many copies of the list, each logged at a different time, since the disk may damage one.
const COPIES: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct Missing {
    /// For each sender and first sequence: the sequence after the last. No two overlap.
    stretches: BTreeMap<(Address, u64), u64>,
    /// For each validator: we have every receipt that its log holds before this.
    exported: Vec<Position>,
    /// The records of the last copies that were logged since the ledger was loaded and slots were last added, newest first.
    copies: Vec<(LogIndex, LogIndex)>,
    /// Whether slots have been struck off since the newest.
    has_shrunk: bool,
    /// The weight of the copies of the list that were logged since the ledger was loaded.
    logged: u64,
    /// Whether the last list ended because no peer had the rest.
    is_lost: bool,
}

impl Missing {
    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn exported(&self) -> &[Position] {
        &self.exported
    }

    /// Replays a [`Record::Missing`].
    pub fn replay(&mut self, exported: &[Position], stretches: &[(Address, u64, u64)]) {
        if stretches.is_empty() {
            *self = Self::default();
        }
        self.exported = exported.to_vec();
        for &(sender, from, until) in stretches {
            self.add(sender, from, until);
        }
    }

    /// Any receipt may be missing, from beyond these positions in peers' logs, or from anywhere if there are none.
    pub fn list_all(&mut self, network: &Network, ledger: &Ledger, exported: Vec<Position>) {
        self.exported = exported;
        self.exported.resize(network.size(), Position::default());
        let accounts = (0..SHARDS).flat_map(|shard| ledger.shard(shard));
        for account in accounts.filter(|account| account.next > 0) {
            self.add(account.address, account.lane().first(), account.next);
        }
    }

    fn add(&mut self, sender: Address, from: u64, until: u64) {
        self.remove(sender, from, until);
        self.stretches.insert((sender, from), until);
    }

    /// Returns how many of those slots were listed.
    fn remove(&mut self, sender: Address, from: u64, until: u64) -> u64 {
        let mut removed = 0;
        while let Some((&(_, first), &end)) =
            (self.stretches.range((sender, 0)..(sender, until))).next_back()
            && end > from
        {
            self.stretches.remove(&(sender, first));
            if first < from {
                self.stretches.insert((sender, first), from);
            }
            if until < end {
                self.stretches.insert((sender, until), end);
            }
            removed += end.min(until) - first.max(from);
        }
        self.has_shrunk |= removed > 0;
        removed
    }

    /// Strikes off what `entry` certifies. Returns how many receipts that is.
    pub fn strike(&mut self, network: &Network, entry: &Entry) -> u64 {
        if self.is_empty() {
            return 0;
        }
        let leaves = entry.certified(network).into_iter().flatten();
        let slots = leaves.map(|leaf| entry.transfers()[leaf].slot());
        slots
            .map(|slot| self.remove(slot.sender, slot.sequence, slot.sequence.saturating_add(1)))
            .sum()
    }
}

impl Replica {
    pub fn missing(&self) -> &Missing {
        &self.indexes.missing
    }

    /// Lists what a checkpoint holds and the log lacks. `ahead` gives its next sequence, for each account that was behind.
    /// The list is logged with the locks, as the checkpoint is installed.
    pub fn note_missing(&mut self, exported: Vec<Position>, ahead: Vec<(Address, u64)>) {
        let missing = &mut self.indexes.missing;
        missing.exported = exported;
        missing.copies.clear();
        for (sender, until) in ahead {
            let from = self
                .safety
                .ledger()
                .next(&sender.lane(0).slot(until).lane());
            if from < until {
                missing.add(sender, from, until);
            }
        }
        for parked in self.safety.parked().entries() {
            missing.strike(&self.network, &parked.entry);
        }
    }

    /// A peer may be gone for good, and an archive's log is never pruned. So this only points to the last copies, unless the list
    /// has changed. A liar can make it shrink at every checkpoint, so copies for that may weigh no more than the rest of the log,
    /// and one checkpoint's worth. After a restart, an older copy can only make it fetch some receipts again.
    pub(super) fn relog_missing(&mut self) {
        let before = self.log_weight();
        let missing = &self.indexes.missing;
        let weight = (missing.stretches.len() * size_of::<(Address, u64, u64)>()) as u64;
        let affordable = (before.saturating_sub(missing.logged))
            .saturating_add(self.network.parameters().checkpoint_bytes);
        if missing.is_empty() {
            return;
        }
        if missing.copies.len() == COPIES
            && (!missing.has_shrunk || missing.logged + weight > affordable)
        {
            for &(first, end) in &missing.copies {
                self.safety.log_note(Record::StillMissing(first, end));
            }
            return;
        }

        let first = self.safety.wal().end();
        let mut stretches = (missing.stretches.iter())
            .map(|(&(sender, from), &until)| (sender, from, until))
            .peekable();
        while stretches.peek().is_some() {
            let chunk = stretches.by_ref().take(STRETCHES_PER_RECORD).collect();
            (self.safety).log_note(Record::Missing(missing.exported.clone(), chunk));
        }
        let weight = self.log_weight() - before;
        let missing = &mut self.indexes.missing;
        missing.copies.insert(0, (first, self.safety.wal().end()));
        missing.copies.truncate(COPIES);
        missing.has_shrunk = false;
        missing.logged += weight;
    }

    /// Does without the rest.
    pub fn forget_missing(&mut self) {
        self.indexes.missing = Missing {
            is_lost: true,
            ..Missing::default()
        };
        (self.safety).log_note(Record::Missing(Vec::new(), Vec::new()));
    }

    /// Takes in a verified entry from a peer's log. Returns how many missing receipts it brought.
    pub fn learn_late(&mut self, entry: Entry, peer: ValidatorId) -> u64 {
        let found = self.indexes.missing.strike(&self.network, &entry);
        let is_news = self.learn(entry.clone(), Some(peer));

        // If it was thinned, only the runs with news are in the log.
        let is_logged = || is_news && self.feed.record_of(&entry.id(&self.network)).is_some();
        if found > 0 && !is_logged() {
            let index = self.safety.wal().end();
            self.indexes.recall(&self.network, index, &entry);
            self.feed.push_late(index, entry.id(&self.network));
            self.safety.log_note(Record::Late(entry.into()));
        }
        found
    }
}

#[test]
fn each_slot_is_struck_off_once_however_often_it_was_listed() {
    let [sender, other] =
        [1, 2].map(|seed| lantern_protocol::SecretKey::from_seed(&[seed; 32]).address());
    let mut missing = Missing::default();
    missing.replay(&[], &[(sender, 2, 6), (other, 0, 1), (sender, 4, 9)]);
    let mut strike = |from, until| missing.remove(sender, from, until);
    assert_eq!([strike(0, 2), strike(9, 10), strike(5, 6)], [0, 0, 1]);
    assert_eq!([strike(5, 6), strike(0, 99), strike(0, 99)], [0, 6, 0]);
    assert_eq!(missing.remove(other, 0, 1), 1);
    assert!(missing.is_empty());
}
