//! The runs of the last entries that were fetched while few peers listed them.
//!
//! Several makers may offer one run, and a note of it goes once it has settled. Without these, each offer would cost another
//! fetch of the padded entry. To forget one costs only that.

use crate::tuning::gate::PROVEN_TRANSFERS;
use lantern_protocol::{Slot, Transfer};
use lantern_safety::Proven;
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug, Default)]
pub(super) struct Proofs {
    runs: BTreeMap<(Slot, usize), Proven>,
    /// Their first slots and lengths, oldest first.
    order: VecDeque<(Slot, usize)>,
    transfers: usize,
}

impl Proofs {
    pub fn add(&mut self, run: Proven) {
        let (first, length) = key(run.transfers());
        if self.runs.insert((first, length), run).is_none() {
            self.order.push_back((first, length));
            self.transfers += length;
        }
        while let Some(oldest) = (self.order).pop_front_if(|_| self.transfers > PROVEN_TRANSFERS) {
            self.runs.remove(&oldest);
            self.transfers -= oldest.1;
        }
    }

    /// The proven run in the same slots as `run`, which is not empty.
    pub fn in_slots_of(&self, run: &[Transfer]) -> Option<&Proven> {
        self.runs.get(&key(run))
    }
}

fn key(run: &[Transfer]) -> (Slot, usize) {
    (run[0].slot(), run.len())
}
