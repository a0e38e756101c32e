//! The last few seconds of settling, which is all that it takes to agree on a cut.
//!
//! Validators that follow each other differ only in what they settled lately. A proposer lists the
//! entries that it lately settled from, and a signer undoes what it lately settled beyond those.
//!
//! Whoever can make a validator forget too soon can spoil any cut. So each thing kept costs about the memory
//! that it takes, and no more, and entries that settled nothing cannot push out those that did.

use super::{record::entry_weight, settle::Learnt};
use lantern_protocol::{Entry, EntryId, Millis, Transfer, wire::MAX_PAGE};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// However fast a validator catches up, it remembers no more transfers than this.
const MAX_TRANSFERS: usize = 4 << 20;
/// What an entry costs beyond its transfers, counted in transfers, and what a transfer that woke costs.
const OVERHEAD: usize = 64;
const WOKEN: usize = 2;

/// Transfers that settled together, from one entry.
#[derive(Clone, Debug)]
pub(super) struct Step {
    pub at: Millis,
    pub learnt: Learnt,
    leaves: Vec<u16>,
}

impl Step {
    pub fn settled(&self) -> impl Iterator<Item = &Transfer> {
        self.leaves.iter().map(|&leaf| &self.learnt.entry.transfers()[usize::from(leaf)])
    }
}

#[derive(Debug, Default)]
pub(super) struct Recent {
    /// Each with its cost.
    steps: VecDeque<(Step, usize)>,
    cost: usize,
    idle: Idle,
    /// While a state is being computed: all that settled since its last slice was taken.
    pub since_slice: Option<Vec<Step>>,
}

impl Recent {
    /// Takes note of an entry, and of the `leaves` that settled at once.
    pub fn push(&mut self, at: Millis, learnt: &Learnt, leaves: &[u16]) {
        if leaves.is_empty() {
            self.idle.push(at, learnt.clone());
        } else {
            self.step(Step { at, learnt: learnt.clone(), leaves: leaves.to_vec() }, OVERHEAD + leaves.len());
        }
    }

    pub fn push_woken(&mut self, at: Millis, learnt: &Learnt, leaf: usize) {
        self.step(Step { at, learnt: learnt.clone(), leaves: vec![leaf as u16] }, WOKEN);
    }

    fn step(&mut self, step: Step, cost: usize) {
        if let Some(steps) = &mut self.since_slice {
            steps.push(step.clone());
        }
        self.cost += cost;
        self.steps.push_back((step, cost));
        self.forget_before(0);
    }

    /// Forgets from the oldest on, so that what remains is always all that settled since some moment.
    pub fn forget_before(&mut self, time: Millis) {
        while let Some((_, cost)) = self.steps.pop_front_if(|it| it.0.at < time || self.cost > MAX_TRANSFERS)
        {
            self.cost -= cost;
        }
        self.idle.forget_before(time);
    }

    pub fn steps(&self) -> impl DoubleEndedIterator<Item = &Step> {
        self.steps.iter().map(|(step, _)| step)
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
        let latest = self.steps().rev().take(2 * MAX_PAGE).map(|step| &step.learnt);
        latest.filter(|learnt| learnt.index >= index).map(|learnt| (learnt.index, &learnt.entry)).collect()
    }

    /// Every entry that came lately, whether it settled anything or not.
    pub fn entries(&self) -> impl Iterator<Item = &Learnt> {
        self.steps().map(|step| &step.learnt).chain(self.idle.entries.iter().map(|(_, learnt)| learnt))
    }
}

/// The entries that settled nothing, kept in case a cut names one. A liar can vary its own vote to make any
/// number for one batch. They share its transfers, so those count once.
#[derive(Debug, Default)]
struct Idle {
    entries: VecDeque<(Millis, Learnt)>,
    /// How many of them hold the transfers at each place in memory.
    sharers: BTreeMap<usize, usize>,
    bytes: usize,
}

impl Idle {
    fn push(&mut self, at: Millis, learnt: Learnt) {
        let sharers = self.sharers.entry(place(&learnt.entry)).or_default();
        self.bytes += bytes(&learnt.entry, *sharers);
        *sharers += 1;
        self.entries.push_back((at, learnt));
        self.forget_before(0);
    }

    fn forget_before(&mut self, time: Millis) {
        const MAX_BYTES: usize = MAX_TRANSFERS * Transfer::SIZE;
        while let Some((_, learnt)) = self.entries.pop_front_if(|it| it.0 < time || self.bytes > MAX_BYTES) {
            let place = place(&learnt.entry);
            let others = self.sharers.remove(&place).expect("each entry is counted") - 1;
            self.sharers.extend((others > 0).then_some((place, others)));
            self.bytes -= bytes(&learnt.entry, others);
        }
    }
}

fn place(entry: &Entry) -> usize {
    entry.transfers().as_ptr().addr()
}

/// What `entry` takes, beside so many `others` that hold its transfers.
fn bytes(entry: &Entry, others: usize) -> usize {
    size_of::<Entry>() + entry_weight(entry) - if others > 0 { size_of_val(entry.transfers()) } else { 0 }
}
