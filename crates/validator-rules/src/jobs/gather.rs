//! Reading from the log the runs that a peer wants sealed.

use crate::{
    disk::{Disk, read_batch, read_entry_with},
    weight::entry_weight,
};
use lantern_protocol::{Address, Batch, EntryId, Network, Seal, wire::MAX_FRAME};
use lantern_safety::{LogIndex, Proven};
use std::{collections::BTreeMap, sync::Arc};

/// Entries of our feed by their records, each with the first leaves of some of its runs, in rising order.
pub(crate) type WantedLeaves = BTreeMap<LogIndex, (EntryId, Vec<u16>)>;

/// As much of what is wanted as one offer can hold. It draws on a frame's worth of entries.
#[derive(Debug, Default)]
pub(crate) struct Gathered {
    /// The leaves that need no later offer, whether or not they are certified.
    pub leaves: WantedLeaves,
    /// One run for each sender, as in any batch, with the entry that proves it.
    pub runs: BTreeMap<Address, (EntryId, Proven)>,
    /// The size of the entries, which a signer may have to fetch.
    pub bytes: usize,
}

impl Gathered {
    /// Adds `run`, and takes what that needs from `room`. Returns false if it must wait for a later offer.
    fn add(&mut self, id: EntryId, run: Proven, room: &mut usize) -> bool {
        let had = (self.runs.get(&run.sender())).map_or(&[][..], |(_, had)| had.transfers());
        let Some(more) = run.transfers().strip_prefix(had) else {
            return had.starts_with(run.transfers());
        };
        let fits = more.len() <= *room || self.runs.is_empty();
        if fits && !more.is_empty() {
            *room = room.saturating_sub(more.len());
            self.runs.insert(run.sender(), (id, run));
        }
        fits
    }
}

pub(super) fn gather(network: &Network, disk: &dyn Disk, wanted: WantedLeaves) -> Gathered {
    let mut gathered = Gathered::default();
    let mut room = Seal::max_transfers(network);
    let mut batches = BTreeMap::<LogIndex, Arc<Batch>>::new();
    for (index, (id, mut leaves)) in wanted {
        if room == 0 || gathered.bytes >= MAX_FRAME {
            break;
        }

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
            let put_off: Vec<_> = Proven::by(network, &entry)
                .filter(|(leaf, _)| leaves.binary_search(leaf).is_ok())
                .filter_map(|(leaf, run)| (!gathered.add(id, run, &mut room)).then_some(leaf))
                .collect();
            leaves.retain(|leaf| put_off.binary_search(leaf).is_err());
        }
        gathered.leaves.insert(index, (id, leaves));
    }
    gathered
}
