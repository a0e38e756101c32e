//! Chaos: faults drawn from a seed, several at once, until shortly before the load ends.
//!
//! Kills, pauses and cuts may hit any number of nodes, since no promise of safety limits those. Each
//! kind of blow is dealt once before any is dealt again, so a short run meets them all.

use super::{Episode, Fault};
use crate::{
    measure::{Micros, SECOND},
    testnet::Node,
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::collections::BTreeMap;

/// How long a node is left alone after a fault.
const RESPITE: Micros = SECOND / 2;

#[derive(Clone, Copy)]
enum Target {
    Validator,
    /// Up to a third of the validators.
    Several,
    Gateway,
    Everything,
}

const BLOWS: [(Fault, Target); 11] = [
    (Fault::Kill, Target::Validator),
    (Fault::Kill, Target::Several),
    (Fault::Kill, Target::Gateway),
    (Fault::Kill, Target::Everything),
    (Fault::Pause, Target::Several),
    (Fault::Pause, Target::Gateway),
    (Fault::Cut, Target::Validator),
    (Fault::Cut, Target::Several),
    (Fault::Cut, Target::Gateway),
    (Fault::Wipe, Target::Validator),
    (Fault::Rollback, Target::Validator),
];

/// The faults that `seed` draws for a load that lasts `span`.
pub fn plan(seed: u64, validators: &[Node], gateways: &[Node], span: Micros) -> Vec<Episode> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut plan, mut deck, mut free_at) = (Vec::new(), Vec::new(), BTreeMap::new());
    let (gap, end) = ((span / 12).clamp(SECOND / 2, 3 * SECOND), span - span / 10);
    let mut now = gap;
    while now < end {
        if deck.is_empty() {
            deck.extend(BLOWS);
            deck.shuffle(&mut rng);
        }
        let (fault, target) = deck.pop().expect("the deck was just filled");
        let (mut nodes, count) = match target {
            Target::Validator => (validators.to_vec(), 1),
            Target::Several => (
                validators.to_vec(),
                rng.random_range(1..=validators.len().div_ceil(3)),
            ),
            Target::Gateway => (gateways.to_vec(), 1),
            Target::Everything => ([validators, gateways].concat(), usize::MAX),
        };
        nodes.retain(|node| free_at.get(node).is_none_or(|&free| free <= now));
        nodes.shuffle(&mut rng);
        for node in nodes.into_iter().take(count) {
            let mut from = now;
            if fault == Fault::Rollback {
                plan.push(Episode::new(node, Fault::Backup, from, from));
                from += rng.random_range(gap..2 * gap);
            }
            let longest = if matches!(target, Target::Everything) {
                gap / 2
            } else {
                3 * gap / 2
            };
            let until = from + rng.random_range(0..longest);
            plan.push(Episode::new(node, fault, from, until));
            free_at.insert(node, until + RESPITE);
        }
        now += rng.random_range(gap / 2..3 * gap / 2);
    }
    plan
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minute_meets_every_fault_and_none_overlap_on_a_node() {
        let validators: Vec<_> = (0..10).map(Node::Validator).collect();
        for seed in 0..50 {
            let plan = plan(
                seed,
                &validators,
                &[Node::Gateway(0), Node::Gateway(1)],
                60 * SECOND,
            );
            for (index, a) in plan.iter().enumerate() {
                assert!(
                    plan[index + 1..]
                        .iter()
                        .all(|b| b.node != a.node || a.until < b.from)
                );
            }
            for (fault, _) in BLOWS {
                assert!(
                    plan.iter().any(|episode| episode.fault == fault),
                    "seed {seed} has no {fault:?}"
                );
            }
        }
    }
}
