//! The samples of each node, read as functions of time.

use crate::testnet::{Node, Sample};
use lantern_protocol::Millis;
use std::collections::{BTreeMap, BTreeSet};

/// The history of every node that was sampled.
#[derive(Default)]
pub struct Histories(BTreeMap<Node, History>);

/// One node's samples, in order of time.
#[derive(Default)]
pub struct History {
    samples: Vec<Sample>,
    /// When it said how many transfers it had settled, and how many.
    counts: Vec<(Millis, u64)>,
}

impl Histories {
    /// Adds the next sample of `node`.
    pub fn add(&mut self, node: Node, sample: Sample) {
        let history = self.0.entry(node).or_default();
        history.samples.push(sample);
        history
            .counts
            .extend(sample.settled.map(|(settled, _)| (sample.at_ms, settled)));
    }

    /// The histories of `nodes`.
    pub fn of(&self, nodes: impl IntoIterator<Item = Node>) -> Vec<&History> {
        nodes
            .into_iter()
            .filter_map(|node| self.0.get(&node))
            .collect()
    }
}

impl History {
    /// When it said how many transfers it had settled, and how many.
    pub fn counts(&self) -> impl Iterator<Item = (Millis, u64)> {
        self.counts.iter().copied()
    }

    /// How many transfers it had settled at a time of day, drawn straight between two samples.
    pub fn settled(&self, at_ms: Millis) -> Option<f64> {
        let next = self.counts.partition_point(|&(time, _)| time <= at_ms);
        let &(from_ms, from) = self.counts.get(next.saturating_sub(1))?;
        let Some(&(to_ms, to)) = self.counts.get(next).filter(|to| to.0 > from_ms) else {
            return Some(from as f64);
        };
        let share = at_ms.saturating_sub(from_ms) as f64 / (to_ms - from_ms) as f64;
        Some(from as f64 + (to as f64 - from as f64) * share)
    }

    /// The processor time that it used between two times of day.
    pub fn cpu_ms(&self, from_ms: Millis, to_ms: Millis) -> f64 {
        self.used(from_ms, to_ms, |sample| sample.cpu_ms)
    }

    /// The part of that which its rules' thread used.
    pub fn rules_cpu_ms(&self, from_ms: Millis, to_ms: Millis) -> f64 {
        self.used(from_ms, to_ms, |sample| sample.rules_cpu_ms)
    }

    /// That thread's page faults.
    pub fn rules_page_faults(&self, from_ms: Millis, to_ms: Millis) -> f64 {
        self.used(from_ms, to_ms, |sample| sample.rules_page_faults)
    }

    fn used(&self, from_ms: Millis, to_ms: Millis, since_last: impl Fn(&Sample) -> u32) -> f64 {
        let within = |pair: &[Sample]| {
            let overlap = pair[1]
                .at_ms
                .min(to_ms)
                .saturating_sub(pair[0].at_ms.max(from_ms));
            f64::from(since_last(&pair[1])) * overlap as f64
                / pair[1].at_ms.saturating_sub(pair[0].at_ms).max(1) as f64
        };
        self.samples.windows(2).map(within).sum()
    }

    /// How many checkpoints it was seen to hold, other than the genesis.
    pub fn checkpoints(&self) -> usize {
        let held = self
            .samples
            .iter()
            .filter_map(|sample| Some(sample.settled?.1));
        held.filter(|&transfers| transfers > 0)
            .collect::<BTreeSet<_>>()
            .len()
    }
}

/// The highest that `kib` ever was in any of `histories`.
pub fn peak_mib(histories: &[&History], kib: impl Fn(&Sample) -> u32) -> Option<f64> {
    let peak = histories
        .iter()
        .flat_map(|history| &history.samples)
        .map(kib)
        .max()?;
    Some(f64::from(peak.div_ceil(1 << 10)))
}
