//! One log, and whether it has all that its store had. It must go on from the store's `base`, and end at its watermark.

use crate::{
    source::{BLOCK, Entries},
    unread::UnreadList,
};
use anyhow::Result;
use lantern_protocol::{Digest, MAX_RUN, ProvedRoster, SignedBatch, Transfer, decode};
use lantern_safety::Record;
use lantern_store::LogRemains;
use lantern_validator_rules::{Disk, LogIndex, Snapshot, read_entry};
use rayon::prelude::*;
use std::{
    cell::Cell,
    path::{Path, PathBuf},
};

/// The first bytes of the records that hold batches or their certificates. Decoding a batch hashes it.
const VOTED: u8 = 0;
const CERTIFIED: u8 = 1;
const LEARNT: u8 = 2;

const UNKNOWN_RECORD: &str = "it has a record that this release cannot read";

/// What a store's `base` says of its log.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Base {
    /// Whatever came before this record is in the checkpoint, or was logged again.
    pub covered: u64,
    /// How many the checkpoint has.
    pub transfers: u64,
}

pub struct Log {
    pub folder: PathBuf,
    records: LogRemains,
    base: Option<Base>,
    /// The records above the checkpoint that took locks. Older locks were logged again.
    locking: Vec<u64>,
}

impl Log {
    /// Reads the log in `folder`, and gives `roster` each of its rosters.
    pub fn scan(
        folder: PathBuf,
        base: Option<Base>,
        mut roster: impl FnMut(ProvedRoster),
        unread: &mut UnreadList,
    ) -> Result<Self> {
        let Base { covered, transfers } = base.unwrap_or_default();
        let mut lacks = |why| unread.add(&folder, why);
        let mut locking = Vec::new();
        let records = LogRemains::scan(&folder, |index, bytes| {
            match bytes {
                [VOTED, ..] if index >= covered => return locking.push(index),
                [VOTED | CERTIFIED | LEARNT, ..] => return,
                _ => {}
            }
            match decode(bytes) {
                Ok(Record::Locks(_)) if index >= covered => locking.push(index),
                Ok(Record::Roster(proved)) => roster(*proved),
                Ok(Record::Jump(later)) if later > transfers => {
                    lacks("it goes on from a later checkpoint than its store has")
                }
                Ok(Record::Cut) if index >= covered => lacks("it was cut short, at damage"),
                Ok(_) => {}
                Err(_) => lacks(UNKNOWN_RECORD),
            }
        })?;
        if base.is_none() {
            lacks("no store's `base` says where it should begin");
        } else if records.first() > covered {
            lacks("its first records are gone");
        }
        (records.damage().iter()).for_each(|(path, damage)| unread.add(path, damage));
        Ok(Self {
            folder,
            records,
            base,
            locking,
        })
    }

    /// Gives `each` all its entries, some at a time. What was set aside may refer to what was kept, in another of the `logs`.
    pub fn entries(
        &self,
        logs: &[Self],
        mut each: impl FnMut(Entries) -> Result<()>,
    ) -> Result<()> {
        let store = self.folder.parent().unwrap_or(Path::new(""));
        let kept = (logs.iter()).filter(|it| self.base.is_none() && it.folder.starts_with(store));
        let logs = Vec::from_iter([self].into_iter().chain(kept).map(|it| &it.records));
        let covered = self.base.unwrap_or_default().covered;

        let read = |&index: &u64| {
            let (logs, reads) = (&logs[..], Cell::new(0));
            match read_entry(&Records { logs, reads }, LogIndex(index)) {
                Ok(entry) => entry.map(Some),
                // Below the checkpoint, its batch may have been pruned.
                Err(_) => (index >= covered).then_some(None),
            }
        };
        (Vec::from_iter(self.records.indexes()).chunks(BLOCK))
            .try_for_each(|indexes| each(indexes.par_iter().filter_map(read).collect()))
    }

    /// The transfers that it has locked, and that are `wanted`. Nothing is verified.
    pub fn locks(
        &self,
        wanted: impl Fn(&Transfer) -> bool + Sync,
        unread: &mut UnreadList,
    ) -> Vec<Transfer> {
        let locks_in = |index: &u64| {
            let mut locks = match decode(&self.records.record(*index)?).ok()? {
                Record::Voted(SignedBatch { batch, .. }, shortfalls) => {
                    let leaves = batch.prefixes(&shortfalls).flatten();
                    Vec::from_iter(leaves.map(|leaf| batch.transfers()[leaf]))
                }
                Record::Locks(locks) => Vec::from_iter(locks.iter().map(|it| it.signed.transfer)),
                _ => return None,
            };
            locks.retain(&wanted);
            locks.shrink_to_fit();
            Some(locks)
        };
        let locks: Vec<_> = self.locking.par_iter().map(locks_in).collect();
        if locks.contains(&None) {
            unread.add(&self.folder, UNKNOWN_RECORD);
        }
        locks.into_iter().flatten().flatten().collect()
    }
}

/// The records that one entry is read from.
struct Records<'a> {
    logs: &'a [&'a LogRemains],
    /// A forged log could chain its records without end.
    reads: Cell<usize>,
}

impl Disk for Records<'_> {
    fn first(&self) -> u64 {
        0
    }

    fn record(&self, index: u64) -> Option<Vec<u8>> {
        if self.reads.replace(self.reads.get() + 1) > MAX_RUN {
            return None;
        }
        self.logs.iter().find_map(|log| log.record(index))
    }

    fn blob(&self, _: &Digest) -> Option<Vec<u8>> {
        None
    }

    fn put_blob(&self, _: &Digest, _: &[u8]) {}

    fn sync_blobs(&self) {}

    fn retain_blobs(&self, _: &[Digest]) {}

    fn set_snapshot(&self, _: &Snapshot) {}
}
