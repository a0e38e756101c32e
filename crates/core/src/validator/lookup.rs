//! Answers that are read from the disk: receipts, entries, payments and blobs.
//!
//! There is no index by recipient. A merchant's payments are found by reading the feed, as an indexer
//! would, and each request reads a bounded stretch of it.

use super::{
    Disk,
    record::{entry_weight, read_entry},
};
use lantern_protocol::{
    Address, Bundle, Digest, Entry, Network, Position, Prover, Slot, Transfer,
    wire::{Export, MAX_PAGE, Payments, Rejection, Reply},
};
use std::collections::BTreeSet;

/// A reply holds one item, and then more while they stay within this many bytes.
const REPLY_BYTES: usize = 2 << 20;
/// The most bytes of entries that one request may have read.
const SCAN_BYTES: usize = 8 << 20;
/// About what one transfer takes in a bundle, with its path.
const INCLUSION_BYTES: usize = 560;

#[derive(Debug)]
pub(super) enum Lookup {
    /// The receipt for a slot, from the record at an index.
    Receipt(Slot, u64),
    /// The entries in the records at these indexes.
    Entries(Vec<u64>),
    Payments(Vec<Address>, Stretch),
    Export(Stretch),
    Blob(Digest),
}

/// The part of the feed that a client has yet to read.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stretch {
    pub from: u64,
    pub end: Position,
    /// Whether it misses transfers that came in a checkpoint.
    pub gap: bool,
}

impl Lookup {
    pub fn run(self, network: &Network, disk: &dyn Disk) -> Reply {
        let entry = |index| read_entry(disk, index).ok().flatten();
        let not_kept = Reply::Rejected(Rejection::NotKept);
        match self {
            Self::Receipt(slot, index) => entry(index)
                .and_then(|entry| {
                    bundle(network, &entry, |transfer| transfer.slot() == slot)?.receipts().next()
                })
                .map_or(not_kept, |receipt| Reply::Receipt(Box::new(receipt))),
            Self::Entries(indexes) => {
                let mut room = Room::default();
                Reply::Entries(
                    indexes
                        .into_iter()
                        .filter_map(entry)
                        .take_while(|it| room.take(entry_weight(it)))
                        .collect(),
                )
            }
            Self::Payments(accounts, stretch) => {
                let accounts: BTreeSet<_> = accounts.into_iter().collect();
                let (wanted, mut is_unproved) = (|it: &Transfer| accounts.contains(&it.recipient), false);
                let (bundles, until, gap) = stretch.scan(disk, |entry| {
                    // Only the last transfer of an excerpt has a receipt. The others must not pass in silence.
                    is_unproved |= matches!(entry, Entry::Excerpt(_))
                        && entry.transfers().iter().rev().skip(1).any(wanted);
                    let bundle = bundle(network, &entry, wanted)?;
                    let votes = entry_weight(&entry) - size_of_val(entry.transfers());
                    Some((votes + bundle.inclusions.len() * INCLUSION_BYTES, bundle))
                });
                Reply::Payments(Payments { bundles, until, end: stretch.end, gap: gap || is_unproved })
            }
            Self::Export(stretch) => {
                let (entries, until, gap) = stretch.scan(disk, |entry| Some((entry_weight(&entry), entry)));
                Reply::Export(Export { entries, until, end: stretch.end, gap })
            }
            Self::Blob(name) => disk.blob(&name).map_or(not_kept, Reply::Blob),
        }
    }
}

impl Stretch {
    /// Reads entries in order, and collects what `pick` makes of them, with its size, while there is room.
    /// Also returns where it stopped, and whether it missed anything.
    fn scan<T>(
        self,
        disk: &dyn Disk,
        mut pick: impl FnMut(Entry) -> Option<(usize, T)>,
    ) -> (Vec<T>, Position, bool) {
        let (mut index, mut gap) = (self.from.max(disk.first()), self.gap || self.from < disk.first());
        let last = self.end.index.min(index + MAX_PAGE as u64);
        let (mut picked, mut room, mut scanned) = (Vec::new(), Room::default(), 0);
        while index < last && scanned < SCAN_BYTES {
            let entry = read_entry(disk, index);
            gap |= entry.is_err();
            if let Ok(Some(entry)) = entry {
                scanned += entry_weight(&entry);
                match pick(entry) {
                    Some((size, _)) if !room.take(size) => break,
                    item => picked.extend(item.map(|(_, item)| item)),
                }
            }
            index += 1;
        }
        (picked, Position { index, ..self.end }, gap)
    }
}

#[derive(Default)]
struct Room {
    used: usize,
}

impl Room {
    fn take(&mut self, bytes: usize) -> bool {
        let is_first = self.used == 0;
        self.used += bytes;
        is_first || self.used <= REPLY_BYTES
    }
}

/// Receipts for the certified transfers of `entry` that are `wanted`, if there are any.
fn bundle(network: &Network, entry: &Entry, wanted: impl Fn(&Transfer) -> bool) -> Option<Bundle> {
    let (inclusions, certificate) = match entry {
        Entry::Batch(batch, certificate) => {
            let certified = entry.certified(network).into_iter().flatten();
            let leaves: Vec<_> = certified.filter(|&leaf| wanted(&batch.transfers()[leaf])).collect();
            let prover = (!leaves.is_empty()).then(|| Prover::new(batch))?;
            (leaves.into_iter().map(|leaf| prover.inclusion(leaf)).collect(), certificate)
        }
        Entry::Excerpt(excerpt) if wanted(excerpt.receipt.transfer()) => {
            (vec![excerpt.receipt.inclusion.clone()], &excerpt.receipt.certificate)
        }
        Entry::Excerpt(_) => return None,
    };
    Some(Bundle { inclusions, certificate: certificate.clone() })
}
