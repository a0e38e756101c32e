//! Answers that are read from the disk: receipts, entries, payments and blobs.
//!
//! There is no index by recipient. A merchant's payments are found by reading the feed, as an indexer
//! would, and each request reads a bounded stretch of it. The last few seconds are still in memory, so a
//! gateway that keeps up costs one [bit's test](super::watched) for each transfer.

use super::watched::Watched;
use crate::weight::entry_weight;
use crate::{
    disk::{Disk, read_batch, read_entry, read_entry_with},
    tuning::jobs::{MEMORY_SPEEDUP, REPLY_BYTES, SCAN_BYTES},
};
use lantern_protocol::{
    Address, Batch, Bundle, Digest, Entry, InclusionBuilder, Network, Position, Receipt, Slot,
    Transfer,
    wire::{
        Delivery, Export, MAX_NOTICES, MAX_PAGE, Notice, Notices, Payments, Reply, RequestError,
    },
};
use lantern_safety::LogIndex;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Debug)]
pub(crate) enum Lookup {
    /// The receipt for a slot, from the record at an index.
    Receipt(Slot, LogIndex),
    /// Whether the record at an index certifies this very transfer.
    Settled(Box<Transfer>, LogIndex),
    /// The entries in the records at these indexes, and whether they may share their batches.
    Entries(Vec<LogIndex>, bool),
    Payments(Vec<Address>, Stretch),
    Notices(Vec<u64>, Stretch),
    Export(Stretch),
    Blob(Digest),
}

/// The part of the feed that a client has yet to read.
#[derive(Debug)]
pub(crate) struct Stretch {
    pub from: LogIndex,
    pub end: Position,
    /// Whether it misses transfers that came in a checkpoint.
    pub gap: bool,
    /// Which of its first records are entries, if that is known, each with the entry if that is still in memory.
    pub listed: Option<Vec<(LogIndex, Option<Arc<Entry>>)>>,
}

impl Lookup {
    /// If it is for entries: the record of the first.
    pub fn first_entry(&self) -> Option<LogIndex> {
        match self {
            Self::Entries(indexes, _) => indexes.first().copied(),
            _ => None,
        }
    }

    pub fn run(self, network: &Network, disk: &dyn Disk) -> Reply {
        let not_kept = Reply::Rejected(RequestError::NotKept);
        match self {
            Self::Receipt(slot, index) => {
                let found = receipt(network, disk, slot, index);
                found.map_or(not_kept, |receipt| Reply::Receipt(Box::new(receipt)))
            }
            Self::Settled(transfer, index) => receipt(network, disk, transfer.slot(), index)
                .filter(|receipt| *receipt.transfer() == *transfer)
                .map_or(not_kept, |_| Reply::Delivered(Delivery::Settled)),
            Self::Entries(indexes, may_share) => entries(disk, indexes, may_share),
            Self::Payments(accounts, mut stretch) => {
                let watched = Watched::accounts(accounts);
                let (bundles, until, gap) = stretch.scan(disk, |entry| {
                    let bundle =
                        bundle(network, entry, watched.leaves(entry), |it| watched.has(it))?;
                    Some((bundle.size(), bundle))
                });
                Reply::Payments(Payments {
                    bundles,
                    until,
                    end: stretch.end,
                    gap,
                })
            }
            Self::Notices(recipients, mut stretch) => {
                let watched = Watched::prefixes(recipients);
                let (found, until, gap) = stretch.scan(disk, |entry| {
                    let leaves = certified(network, entry, watched.leaves(entry)).into_iter();
                    let found = Vec::from_iter(leaves.map(|it| Notice::of(&entry.transfers()[it])));
                    Some((found.len() * REPLY_BYTES / MAX_NOTICES, found))
                });
                Reply::Notices(Notices {
                    notices: found.concat(),
                    until,
                    end: stretch.end,
                    gap,
                })
            }
            Self::Export(mut stretch) => {
                let (entries, until, gap) =
                    stretch.scan(disk, |entry| Some((entry_weight(entry), entry.clone())));
                Reply::Export(Export {
                    entries,
                    until,
                    end: stretch.end,
                    gap,
                })
            }
            Self::Blob(name) => disk.blob(&name).map_or(not_kept, Reply::Blob),
        }
    }
}

impl Stretch {
    /// Reads entries in order, and collects what `pick` makes of them, with its size, while there is room.
    /// Also returns where it stopped, and whether it missed anything.
    fn scan<T>(
        &mut self,
        disk: &dyn Disk,
        mut pick: impl FnMut(&Entry) -> Option<(usize, T)>,
    ) -> (Vec<T>, Position, bool) {
        let first = self.from.max(LogIndex(disk.first()));
        let mut gap = self.gap || self.from < first;
        let records = self.listed.take().unwrap_or_else(|| {
            (first.0..self.end.index)
                .take(MAX_PAGE + 1)
                .map(|index| (LogIndex(index), None))
                .collect()
        });

        let mut picked = Vec::new();
        let mut budget = ReplyBudget::default();
        let mut scanned = 0;
        let mut until = self.end;
        for (count, (index, at_hand)) in records.into_iter().enumerate() {
            if count == MAX_PAGE || scanned >= SCAN_BYTES {
                until.index = index.0;
                break;
            }

            let speed = if at_hand.is_some() { MEMORY_SPEEDUP } else { 1 };
            let entry = match at_hand {
                Some(entry) => Ok(Some(entry)),
                None => read_entry(disk, index).map(|it| it.map(Arc::new)),
            };
            gap |= entry.is_err();
            let Ok(Some(entry)) = entry else { continue };
            scanned += entry_weight(&entry) / speed;

            match pick(&entry) {
                Some((size, _)) if !budget.take(size) => {
                    until.index = index.0;
                    break;
                }
                item => picked.extend(item.map(|(_, item)| item)),
            }
        }
        (picked, until, gap)
    }
}

#[derive(Default)]
struct ReplyBudget {
    used: usize,
}

impl ReplyBudget {
    fn take(&mut self, bytes: usize) -> bool {
        let is_first = self.used == 0;
        self.used += bytes;
        is_first || self.used <= REPLY_BYTES
    }
}

/// The receipt for `slot`, from the record at `index`.
fn receipt(network: &Network, disk: &dyn Disk, slot: Slot, index: LogIndex) -> Option<Receipt> {
    let entry = read_entry(disk, index).ok()??;
    let is_wanted = |transfer: &Transfer| transfer.slot() == slot;
    let transfers = entry.transfers();
    let found = (0..transfers.len()).filter(|&leaf| is_wanted(&transfers[leaf]));
    let bundle = bundle(network, &entry, found.collect(), is_wanted)?;
    bundle.receipts().next()
}

/// As many entries as fit in a reply. Liars can certify one batch in thousands of parts, so if they `may_share` it, it is
/// read and sent only once.
fn entries(disk: &dyn Disk, indexes: Vec<LogIndex>, may_share: bool) -> Reply {
    let mut budget = ReplyBudget::default();
    let mut batches = BTreeMap::<LogIndex, Arc<Batch>>::new();
    let mut found = Vec::new();
    let mut has_shared = false;
    for index in indexes {
        let mut batch_record = index;
        let mut is_shared = false;
        let read = read_entry_with(disk, index, |record| {
            batch_record = record;
            let at_hand = batches.get(&record).cloned();
            is_shared = at_hand.is_some();
            at_hand.map_or_else(|| read_batch(disk, record), Ok)
        });
        let Ok(Some(entry)) = read else { continue };

        let spared = usize::from(is_shared) * size_of_val(entry.transfers());
        if !budget.take(entry_weight(&entry) - spared) {
            break;
        }
        if may_share && let Entry::Batch(batch, _) = &entry {
            batches.insert(batch_record, batch.clone());
        }
        has_shared |= is_shared;
        found.push(entry);
    }
    match has_shared {
        true => Reply::SharedEntries(found),
        false => Reply::Entries(found),
    }
}

/// Those `leaves` of `entry` that are certified.
fn certified(network: &Network, entry: &Entry, mut leaves: Vec<usize>) -> Vec<usize> {
    if !leaves.is_empty() {
        let certified = entry.certified(network);
        leaves.retain(|leaf| {
            let at = certified.partition_point(|range| range.end <= *leaf);
            certified.get(at).is_some_and(|range| range.contains(leaf))
        });
    }
    leaves
}

/// Receipts for the certified transfers of `entry` that are `wanted`, if there are any. They are at these `leaves`.
fn bundle(
    network: &Network,
    entry: &Entry,
    leaves: Vec<usize>,
    wanted: impl Fn(&Transfer) -> bool,
) -> Option<Bundle> {
    match entry {
        Entry::Batch(batch, certificate) => {
            let leaves = certified(network, entry, leaves);
            let builder = (!leaves.is_empty()).then(|| InclusionBuilder::new(batch))?;
            let inclusions = leaves
                .into_iter()
                .map(|leaf| builder.inclusion(leaf))
                .collect();
            Some(Bundle {
                inclusions,
                certificate: certificate.clone(),
            })
        }
        Entry::Receipt(run) => run.receipt().bundle(wanted),
    }
}
