//! The last few seconds of settling, which is all that it takes to agree on a cut.
//!
//! Validators that follow each other differ only in what they settled lately. A proposer lists the
//! entries that it lately settled from, and a signer undoes what it lately settled beyond those.
//!
//! Whoever can make a validator forget too soon can spoil any cut. So each thing kept costs about the memory
//! that it takes, and no more, and entries that settled nothing cannot push out those that did. An entry
//! pins its whole batch, however little of that settled, and is counted so: a lost cut is better than a full memory.

use super::{record::entry_weight, settle::Learnt};
use lantern_protocol::{Entry, EntryId, Millis, Transfer, wire::MAX_PAGE};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// However fast a validator catches up, the entries that settled something take no more than this. Nor do the others.
/// It is four million transfers, where sixteen seconds of the full load are 2.4 million.
const MAX_BYTES: usize = (4 << 20) * Transfer::SIZE;

/// Transfers that settled together, from one entry.
#[derive(Clone, Debug)]
pub(super) struct Step {
    pub at: Millis,
    pub learnt: Learnt,
    leaves: Vec<u16>,
}

impl Step {
    pub fn settled(&self) -> impl Iterator<Item = &Transfer> {
        self.leaves
            .iter()
            .map(|&leaf| &self.learnt.entry.transfers()[usize::from(leaf)])
    }

    /// What it takes beside its entry.
    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(self.leaves.as_slice())
    }
}

#[derive(Debug, Default)]
pub(super) struct Recent {
    steps: VecDeque<Step>,
    pinned_by_steps: Pins,
    /// The entries that settled nothing, kept in case a cut names one.
    idle: VecDeque<(Millis, Learnt)>,
    pinned_by_idle: Pins,
    /// While a state is being computed: all that settled since its last slice was taken.
    pub since_slice: Option<Vec<Step>>,
}

impl Recent {
    /// Takes note of an entry, and of the `leaves` that settled at once.
    pub fn push(&mut self, at: Millis, learnt: &Learnt, leaves: &[u16]) {
        if leaves.is_empty() {
            self.pinned_by_idle.add(&learnt.entry, size_of::<Learnt>());
            self.idle.push_back((at, learnt.clone()));
            self.forget_before(0);
        } else {
            self.step(Step {
                at,
                learnt: learnt.clone(),
                leaves: leaves.to_vec(),
            });
        }
    }

    pub fn push_woken(&mut self, at: Millis, learnt: &Learnt, leaf: usize) {
        self.step(Step {
            at,
            learnt: learnt.clone(),
            leaves: vec![leaf as u16],
        });
    }

    fn step(&mut self, step: Step) {
        if let Some(steps) = &mut self.since_slice {
            steps.push(step.clone());
        }
        self.pinned_by_steps.add(&step.learnt.entry, step.bytes());
        self.steps.push_back(step);
        self.forget_before(0);
    }

    /// Forgets from the oldest on, so that what remains is always all that settled since some moment.
    pub fn forget_before(&mut self, time: Millis) {
        while let Some(step) = self
            .steps
            .pop_front_if(|step| step.at < time || self.pinned_by_steps.is_full())
        {
            self.pinned_by_steps
                .remove(&step.learnt.entry, step.bytes());
        }
        while let Some((_, learnt)) = self
            .idle
            .pop_front_if(|(at, _)| *at < time || self.pinned_by_idle.is_full())
        {
            self.pinned_by_idle
                .remove(&learnt.entry, size_of::<Learnt>());
        }
    }

    pub fn steps(&self) -> impl DoubleEndedIterator<Item = &Step> {
        self.steps.iter()
    }

    /// The newest entries that something has settled from `since` a time. If there are more than `most`, also returns
    /// when the newest step that is left out was.
    pub fn latest(&self, since: Millis, most: usize) -> (BTreeSet<EntryId>, Option<Millis>) {
        let mut ids = BTreeSet::new();
        for step in self.steps().rev().take_while(|step| step.at >= since) {
            if ids.len() == most {
                return (ids, Some(step.at));
            }
            ids.insert(step.learnt.id);
        }
        (ids, None)
    }

    /// Entries from the record at `index` on, by their records. It spares reading them from the disk, and need not
    /// hold them all: it looks only at the latest few steps.
    pub fn since(&self, index: u64) -> BTreeMap<u64, &Arc<Entry>> {
        let latest = self
            .steps()
            .rev()
            .take(2 * MAX_PAGE)
            .map(|step| &step.learnt);
        latest
            .filter(|learnt| learnt.index >= index)
            .map(|learnt| (learnt.index, &learnt.entry))
            .collect()
    }

    /// Every entry that came lately, whether it settled anything or not.
    pub fn entries(&self) -> impl Iterator<Item = &Learnt> {
        self.steps()
            .map(|step| &step.learnt)
            .chain(self.idle.iter().map(|(_, learnt)| learnt))
    }
}

/// Counts the memory that references to entries keep alive. Many may share one entry, and a Byzantine voter can vary
/// its vote to make any number of entries that share one batch. Each allocation is counted once.
#[derive(Debug, Default)]
struct Pins {
    /// How many references there are to the allocation at each address.
    references: BTreeMap<usize, usize>,
    bytes: usize,
}

impl Pins {
    fn is_full(&self) -> bool {
        self.bytes > MAX_BYTES
    }

    /// Counts a reference to `entry`, from something that takes `own_bytes` itself.
    fn add(&mut self, entry: &Arc<Entry>, own_bytes: usize) {
        self.bytes += own_bytes;
        let [of_entry, of_transfers] = addresses(entry);
        if self.refer(of_entry) {
            self.bytes += bytes_beside_transfers(entry);
            if self.refer(of_transfers) {
                self.bytes += size_of_val(entry.transfers());
            }
        }
    }

    fn remove(&mut self, entry: &Arc<Entry>, own_bytes: usize) {
        self.bytes -= own_bytes;
        let [of_entry, of_transfers] = addresses(entry);
        if self.release(of_entry) {
            self.bytes -= bytes_beside_transfers(entry);
            if self.release(of_transfers) {
                self.bytes -= size_of_val(entry.transfers());
            }
        }
    }

    /// Returns whether that was the first reference.
    fn refer(&mut self, address: usize) -> bool {
        let references = self.references.entry(address).or_default();
        *references += 1;
        *references == 1
    }

    /// Returns whether that was the last reference.
    fn release(&mut self, address: usize) -> bool {
        let references = self
            .references
            .get_mut(&address)
            .expect("each reference is counted");
        *references -= 1;
        *references == 0 && self.references.remove(&address).is_some()
    }
}

fn addresses(entry: &Arc<Entry>) -> [usize; 2] {
    [Arc::as_ptr(entry).addr(), entry.transfers().as_ptr().addr()]
}

fn bytes_beside_transfers(entry: &Entry) -> usize {
    size_of::<Entry>() + entry_weight(entry) - size_of_val(entry.transfers())
}

#[cfg(test)]
mod tests {
    use super::*;
    use lantern_protocol::{Batch, Certificate, Digest, MAX_BATCH, MAX_RUN, Reference, SecretKey};

    /// A sender can pad a largest batch round each transfer of its own, collect their certificates at leisure, and
    /// deliver thousands at once.
    #[test]
    fn large_batches_that_each_settle_one_transfer_pin_bounded_memory() {
        let mut senders = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]).address());
        senders.sort_unstable();
        let transfer = |sequence| Transfer {
            sender: senders[sequence as usize / MAX_RUN],
            sequence,
            recipient: senders[0],
            amount: 1,
            reference: Reference::default(),
        };
        let padded = Batch::new(
            0,
            (0..MAX_BATCH as u64).map(transfer).collect(),
            Digest::default(),
        )
        .unwrap();

        let mut recent = Recent::default();
        let mut batches = Vec::new();
        for index in 0..600 {
            let batch = Arc::new(padded.clone());
            batches.push(Arc::downgrade(&batch));
            let entry = Arc::new(Entry::Batch(
                batch,
                Certificate {
                    header: padded.header(),
                    votes: Vec::new(),
                },
            ));
            recent.push(
                0,
                &Learnt {
                    entry,
                    id: Digest::default(),
                    index,
                },
                &[0],
            );
        }

        let pinned = batches
            .iter()
            .filter(|batch| batch.strong_count() > 0)
            .count();
        assert!(
            pinned * MAX_BATCH * Transfer::SIZE <= MAX_BYTES,
            "{pinned} batches are pinned"
        );
    }
}
