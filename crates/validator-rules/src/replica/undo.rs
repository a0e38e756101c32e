//! The undo log: the last few seconds of settling, which is all that it takes to agree on a cut.
//!
//! Validators that follow each other differ only in what they settled lately. A proposer lists the
//! entries that it lately settled from, and a signer undoes what it lately settled beyond those.
//!
//! Whoever can make a validator forget too soon can spoil any cut. So each thing kept costs about the memory
//! that it takes, and no more, and entries that settled nothing cannot push out those that did. An entry
//! pins its whole batch, however little of that settled, and is counted so: a lost cut is better than a full memory.

use crate::memory::Scale;
use crate::tuning::replica::MAX_UNDO_BYTES;
use crate::weight::entry_weight;
use lantern_protocol::{Entry, EntryId, Transfer, wire::MAX_PAGE};
use lantern_safety::{IndexedEntry, Instant, LogIndex};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
};

/// Transfers that settled together, from one entry.
#[derive(Clone, Debug)]
pub(crate) struct Step {
    pub at: Instant,
    pub entry: IndexedEntry,
    leaves: Vec<u16>,
}

impl Step {
    pub fn settled(&self) -> impl Iterator<Item = &Transfer> {
        self.leaves
            .iter()
            .map(|&leaf| &self.entry.entry.transfers()[usize::from(leaf)])
    }

    /// What it takes beside its entry.
    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(self.leaves.as_slice())
    }
}

#[derive(Debug)]
pub(crate) struct UndoLog {
    max_bytes: usize,
    steps: VecDeque<Step>,
    pinned_by_steps: Pins,
    /// The entries that settled nothing, kept in case a cut names one.
    idle: VecDeque<(Instant, IndexedEntry)>,
    pinned_by_idle: Pins,
    /// Those of both kinds that were logged, in order of their records.
    by_record: VecDeque<(LogIndex, Weak<Entry>)>,
    /// While a state is being computed: all that settled since its last slice was taken.
    pub(super) new_steps: Option<Vec<Step>>,
}

impl UndoLog {
    pub(super) fn new(scale: Scale) -> Self {
        Self {
            max_bytes: scale.times(MAX_UNDO_BYTES),
            steps: VecDeque::new(),
            pinned_by_steps: Pins::default(),
            idle: VecDeque::new(),
            pinned_by_idle: Pins::default(),
            by_record: VecDeque::new(),
            new_steps: None,
        }
    }

    /// Notes that an entry was logged, before it is [pushed](Self::push). One that was not has the index of the next that is.
    pub(super) fn on_logged(&mut self, indexed: &IndexedEntry) {
        (self.by_record).push_back((indexed.index, Arc::downgrade(&indexed.entry)));
    }

    /// Takes note of an entry, and of the `leaves` that settled at once.
    pub(super) fn push(&mut self, at: Instant, indexed: &IndexedEntry, leaves: &[u16]) {
        if leaves.is_empty() {
            self.pinned_by_idle
                .add(&indexed.entry, size_of::<IndexedEntry>());
            self.idle.push_back((at, indexed.clone()));
            self.forget_before(Instant::ZERO);
        } else {
            self.step(Step {
                at,
                entry: indexed.clone(),
                leaves: leaves.to_vec(),
            });
        }
    }

    fn step(&mut self, step: Step) {
        if let Some(steps) = &mut self.new_steps {
            steps.push(step.clone());
        }
        self.pinned_by_steps.add(&step.entry.entry, step.bytes());
        self.steps.push_back(step);
        self.forget_before(Instant::ZERO);
    }

    /// Forgets from the oldest on, so that what remains is always all that settled since some moment.
    pub(super) fn forget_before(&mut self, time: Instant) {
        while let Some(step) = self
            .steps
            .pop_front_if(|step| step.at < time || self.pinned_by_steps.bytes > self.max_bytes)
        {
            self.pinned_by_steps.remove(&step.entry.entry, step.bytes());
        }
        while let Some((_, indexed)) = self
            .idle
            .pop_front_if(|(at, _)| *at < time || self.pinned_by_idle.bytes > self.max_bytes)
        {
            self.pinned_by_idle
                .remove(&indexed.entry, size_of::<IndexedEntry>());
        }
        let kept = self.steps.len() + self.idle.len();
        (self.by_record).drain(..self.by_record.len().saturating_sub(kept));
    }

    pub fn steps(&self) -> impl DoubleEndedIterator<Item = &Step> {
        self.steps.iter()
    }

    /// The newest entries that something has settled from `since` a time. If there are more than `most`, also returns
    /// when the newest step that is left out was.
    pub fn latest(&self, since: Instant, most: usize) -> (BTreeSet<EntryId>, Option<Instant>) {
        let mut ids = BTreeSet::new();
        for step in self.steps().rev().take_while(|step| step.at >= since) {
            if ids.len() == most {
                return (ids, Some(step.at));
            }
            ids.insert(step.entry.id);
        }
        (ids, None)
    }

    /// A page of entries from the record at `index` on, by their records. It spares reading them from the disk, and need
    /// not hold them all.
    pub fn entries_from(&self, index: LogIndex) -> BTreeMap<LogIndex, Arc<Entry>> {
        let first = self.by_record.partition_point(|(at, _)| *at < index);
        let page = self.by_record.range(first..).take(MAX_PAGE);
        (page.filter_map(|(at, entry)| Some((*at, entry.upgrade()?)))).collect()
    }

    /// Every entry that came lately, whether it settled anything or not.
    pub fn entries(&self) -> impl Iterator<Item = &IndexedEntry> {
        self.steps()
            .map(|step| &step.entry)
            .chain(self.idle.iter().map(|(_, indexed)| indexed))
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

        let mut undo = UndoLog::new(Scale::new(0, 0));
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
            undo.push(
                Instant::ZERO,
                &IndexedEntry {
                    entry,
                    id: Digest::default(),
                    index: LogIndex(index),
                },
                &[0],
            );
        }

        let pinned = batches
            .iter()
            .filter(|batch| batch.strong_count() > 0)
            .count();
        assert!(
            pinned * MAX_BATCH * Transfer::SIZE <= MAX_UNDO_BYTES,
            "{pinned} batches are pinned"
        );
    }

    /// Z4500. Only the latest 2,048 steps were at hand, so a poll that was a little late read all of its entries from the disk.
    #[test]
    fn a_page_is_at_hand_however_many_entries_have_come_since() {
        use lantern_protocol::{Address, Batch, Certificate};
        let transfer = Transfer {
            sender: Address([1; 32]),
            sequence: 0,
            recipient: Address([2; 32]),
            amount: 1,
            reference: Default::default(),
        };
        let batch = Batch::new(1, vec![transfer], Default::default()).unwrap();
        let (header, votes) = (batch.header(), Vec::new());
        let entry = Arc::new(Entry::Batch(batch.into(), Certificate { header, votes }));
        let indexed = |index| IndexedEntry {
            index: LogIndex(index),
            id: EntryId::default(),
            entry: entry.clone(),
        };

        let mut undo = UndoLog::new(Scale::new(0, 0));
        // Every fourth is parked for a while.
        for index in 20..8 * MAX_PAGE as u64 {
            let leaves: &[u16] = if index % 4 == 0 { &[] } else { &[0] };
            undo.on_logged(&indexed(index));
            undo.push(Instant::ZERO, &indexed(index), leaves);
            if index % 4 == 0 {
                undo.push(Instant::ZERO, &indexed(index - 20), &[0]);
            }
        }
        for first in (20..7 * MAX_PAGE as u64).step_by(97) {
            let at_hand = undo.entries_from(LogIndex(first));
            let page = (first..).take(MAX_PAGE).map(LogIndex);
            assert!(at_hand.into_keys().eq(page), "from {first}");
        }
        undo.forget_before(Instant(1));
        assert!(undo.entries_from(LogIndex(0)).is_empty());
    }
}
