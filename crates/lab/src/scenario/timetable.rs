//! A scenario's faults, as they are written, and as a plan.

use crate::{
    faults::{AFTER_LOAD, Episode, Fault, spread},
    measure::{Micros, SECOND},
    testnet::{Conduct, Node, Spec},
};
use anyhow::{Context, Result, ensure};
use lantern_protocol::ValidatorId;
use serde::Deserialize;

/// One line of a timetable: one fault, which strikes some nodes at once.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// In seconds from the start of the load.
    from: f64,
    /// By default it lasts for the rest of the load.
    until: Option<f64>,
    fault: Fault,
    #[serde(default)]
    validators: Vec<ValidatorId>,
    /// So many honest validators too, spread evenly over the ids.
    #[serde(default)]
    honest: usize,
    #[serde(default)]
    gateways: Vec<u16>,
    /// For `starve`.
    busy_loops: Option<u8>,
    /// For `steal`, `slow_disk`, `skew` and `lossy`.
    amount: Option<i32>,
}

impl Entry {
    /// Multiplies its times by `factor`.
    pub fn scale(&mut self, factor: f64) {
        self.from *= factor;
        self.until = self.until.map(|until| until * factor);
    }

    fn episodes(&self, spec: &Spec, span: Micros) -> Result<Vec<Episode>> {
        let micros = |seconds: f64| (seconds * SECOND as f64) as Micros;
        let from = micros(self.from);
        let until = self.until.map_or(span + AFTER_LOAD, micros);
        ensure!(from < span, "it is due after the load has ended");
        ensure!(from <= until, "it ends before it begins");
        ensure!(
            self.amount.is_some() == self.fault.has_amount(),
            "steal, slow_disk, skew and lossy need an amount, and no other fault has one"
        );

        let honest = spec.with(Conduct::Honest);
        ensure!(
            self.honest <= honest.len(),
            "there are too few honest validators"
        );
        let validators = self
            .validators
            .iter()
            .copied()
            .chain(spread(&honest, self.honest));
        let nodes: Vec<_> = validators
            .map(Node::Validator)
            .chain(self.gateways.iter().copied().map(Node::Gateway))
            .collect();
        ensure!(!nodes.is_empty(), "it strikes nobody");
        nodes
            .iter()
            .try_for_each(|&node| self.check_victim(node, spec))?;

        let busy_loops = self.busy_loops.unwrap_or(1);
        Ok(nodes
            .into_iter()
            .map(|node| Episode {
                busy_loops,
                amount: self.amount,
                ..Episode::new(node, self.fault, from, until)
            })
            .collect())
    }

    fn check_victim(&self, node: Node, spec: &Spec) -> Result<()> {
        match node {
            Node::Validator(id) => {
                ensure!(id < spec.validators, "there is no {node}");
                // It would silently test less than it says, if the validator is dark.
                let is_honest = spec.conduct(id) == Conduct::Honest;
                ensure!(
                    is_honest || matches!(self.fault, Fault::Partition | Fault::Split),
                    "{node} is faulty already"
                );
            }
            Node::Gateway(_) => {
                ensure!(
                    spec.gateways().any(|gateway| gateway == node),
                    "there is no {node}"
                );
                ensure!(
                    !self.fault.loses_data() && !self.fault.makes_copy(),
                    "a gateway has no store"
                );
            }
        }
        Ok(())
    }
}

/// The episodes of `entries`, on the network of `spec`, for a load that lasts `span`.
pub fn plan(entries: &[Entry], spec: &Spec, span: Micros) -> Result<Vec<Episode>> {
    let mut plan = Vec::new();
    for entry in entries {
        let episodes = entry.episodes(spec, span);
        plan.extend(
            episodes.with_context(|| format!("the {:?} at {} s", entry.fault, entry.from))?,
        );
    }
    plan.sort_by_key(|episode| episode.from);

    for (index, episode) in plan.iter().enumerate() {
        let (node, at) = (episode.node, episode.from / SECOND);
        let earlier = || plan[..index].iter().filter(|earlier| earlier.node == node);
        // What befalls a machine does not depend on the state of its processes, so it may overlap anything.
        let is_apart = |earlier: &Episode| {
            earlier.until < episode.from
                || earlier.fault.strikes_machine()
                || episode.fault.strikes_machine()
        };
        ensure!(
            earlier().all(is_apart),
            "two faults overlap on {node} at {at} s"
        );

        let copies =
            earlier().rfind(|earlier| earlier.fault.makes_copy() || earlier.fault.uses_copy());
        let has_copy = copies.is_some_and(|last| last.fault.makes_copy());
        ensure!(
            has_copy || !episode.fault.uses_copy(),
            "{node} has no copy to go back to at {at} s"
        );
    }
    Ok(plan)
}
