//! The last few seconds of settling, which is all that it takes to agree on a cut.
//!
//! Validators that follow each other differ only in what they settled lately. A proposer lists the
//! entries that it lately settled from, and a signer undoes what it lately settled beyond those.

use super::settle::Learnt;
use lantern_protocol::{Millis, Transfer};
use std::collections::VecDeque;

/// However fast a validator catches up, it remembers no more transfers than this.
const MAX_TRANSFERS: usize = 4 << 20;
/// What a step costs beyond its transfers, counted in transfers.
const OVERHEAD: usize = 64;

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

    /// A step that settled nothing is kept in case a cut names its entry, and so costs the whole of it.
    fn cost(&self) -> usize {
        OVERHEAD
            + if self.leaves.is_empty() { self.learnt.entry.transfers().len() } else { self.leaves.len() }
    }
}

#[derive(Debug, Default)]
pub(super) struct Recent {
    steps: VecDeque<Step>,
    cost: usize,
    /// While a state is being computed: all that settled since its last slice was taken.
    pub since_slice: Option<Vec<Step>>,
}

impl Recent {
    pub fn push(&mut self, at: Millis, learnt: &Learnt, leaves: &[u16]) {
        let step = Step { at, learnt: learnt.clone(), leaves: leaves.to_vec() };
        if let Some(steps) = &mut self.since_slice {
            steps.push(step.clone());
        }
        self.cost += step.cost();
        self.steps.push_back(step);
        self.forget_before(0);
    }

    /// Forgets from the oldest on, so that what remains is always all that settled since some moment.
    pub fn forget_before(&mut self, time: Millis) {
        while let Some(step) = self.steps.pop_front_if(|step| step.at < time || self.cost > MAX_TRANSFERS) {
            self.cost -= step.cost();
        }
    }

    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter()
    }
}
