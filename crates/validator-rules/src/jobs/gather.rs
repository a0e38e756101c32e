//! Reading from the log the transfers that a peer wants sealed.

use crate::{
    disk::{Disk, read_batch, read_entry_with},
    weight::entry_weight,
};
use lantern_protocol::{Batch, EntryId, Network, Seal, wire::MAX_FRAME};
use lantern_safety::{LogIndex, Proven};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Entries of our feed by their records, each with some of its leaves in rising order.
pub(crate) type WantedLeaves = BTreeMap<LogIndex, (EntryId, Vec<u16>)>;

/// As much of what is wanted as one offer can hold. It draws on a frame's worth of entries.
#[derive(Debug, Default)]
pub(crate) struct Gathered {
    /// The leaves that were gone over, whether or not they are certified.
    pub leaves: WantedLeaves,
    pub parts: Vec<(EntryId, Vec<Proven>)>,
    /// The size of the entries, which a signer may have to fetch.
    pub bytes: usize,
}

pub(super) fn gather(network: &Network, disk: &dyn Disk, wanted: WantedLeaves) -> Gathered {
    let mut gathered = Gathered::default();
    let mut room = Seal::max_transfers(network);
    let mut batches = BTreeMap::<LogIndex, Arc<Batch>>::new();
    let mut slots = BTreeSet::new();
    for (index, (id, mut leaves)) in wanted {
        if room == 0 || gathered.bytes >= MAX_FRAME {
            break;
        }
        leaves.truncate(room);

        let mut shared = 0;
        let read = read_entry_with(disk, index, |record| {
            if let Some(batch) = batches.get(&record) {
                shared = size_of_val(batch.transfers());
                return Ok(batch.clone());
            }
            Ok(batches
                .entry(record)
                .or_insert(read_batch(disk, record)?)
                .clone())
        });
        if let Ok(Some(entry)) = read {
            gathered.bytes += entry_weight(&entry) - shared;
            let proven: Vec<_> = Proven::by(network, &entry)
                .filter_map(|(leaf, proven)| leaves.binary_search(&leaf).is_ok().then_some(proven))
                .filter(|proven| slots.insert(proven.transfer().slot()))
                .collect();
            room -= proven.len();
            gathered
                .parts
                .extend((!proven.is_empty()).then_some((id, proven)));
        }
        gathered.leaves.insert(index, (id, leaves));
    }
    gathered
}
