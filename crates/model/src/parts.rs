//! A read of two queries, whose barriers come in parts.
//!
//! Each query has a payment that was certified before the read began, and that its two honest voters have locked. A validator may
//! give a barrier at any time, which covers the queries that it has no open lock for. One validator answers. It may
//! reach the barriers in any order, or never, and the liar's covers everything. [`payments`](crate::payments) has the rest of a read.

use crate::{ENOUGH, HONEST, Set, contains};
use stateright::{Model, Property};

/// No query is answered without its payment.
pub const FRESH: &str = "an answer in part is fresh";
/// A query that no honest validator waits for is answered, whatever the liar and the other query do.
pub const NOT_HELD_UP: &str = "one query does not hold up another";

const QUERIES: [Set; 2] = [0b01, 0b10];
const BOTH: Set = 0b11;

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A barrier in part counts for every query.
    PartCountsAsWhole,
    /// Each of a validator's barriers counts by itself.
    SignerCountsTwice,
    /// Once one of a validator's barriers has been reached, its others count without being followed.
    FollowedOnce,
    /// Only whole barriers count.
    NoParts,
}

/// What to check.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The rule that is weakened, if any.
    pub flaw: Option<Flaw>,
}

/// What a barrier covers, and the payments that lie before it in its signer's feed.
type Barrier = (Set, Set);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    voted: Set,
    settled: Set,
    /// Its barriers, each with whether the one that answers has counted it.
    barriers: Vec<(Barrier, bool)>,
}

/// The honest validators. The first is the one that answers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World([Node; HONEST]);

/// What may happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A validator settles a payment.
    Settle(usize, Set),
    /// It gives a barrier.
    Give(usize),
    /// The one that answers counts the barrier of this validator that has this number.
    Count(usize, usize),
}

impl Scenario {
    /// How many honest validators count towards `query`.
    fn count(&self, world: &World, query: Set) -> usize {
        let covers = |&&((covered, _), is_counted): &&(Barrier, bool)| match self.flaw {
            Some(Flaw::PartCountsAsWhole) => is_counted,
            Some(Flaw::NoParts) => is_counted && covered == BOTH,
            _ => is_counted && contains(covered, query),
        };
        let most = 1 + usize::from(self.flaw == Some(Flaw::SignerCountsTwice));
        let of_node = |node: &Node| node.barriers.iter().filter(covers).count().min(most);
        world.0.iter().map(of_node).sum()
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let all_voted_but = |choice: usize| {
            let mut world = World::default();
            world.0.iter_mut().for_each(|node| node.voted = BOTH);
            world.0[choice % HONEST].voted ^= QUERIES[0];
            world.0[choice / HONEST].voted ^= QUERIES[1];
            world
        };
        (0..HONEST * HONEST).map(all_voted_but).collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (id, node) in world.0.iter().enumerate() {
            steps.extend(QUERIES.map(|payment| Step::Settle(id, payment)));
            steps.push(Step::Give(id));
            steps.extend((0..node.barriers.len()).map(|nth| Step::Count(id, nth)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut nodes = world.0.clone();
        match step {
            Step::Settle(id, payment) => nodes[id].settled |= payment,
            Step::Give(id) => {
                let node = &mut nodes[id];
                let barrier = (BOTH & (node.settled | !node.voted), node.settled);
                if node.barriers.iter().all(|(given, _)| *given != barrier) {
                    node.barriers.push((barrier, false));
                }
            }
            Step::Count(id, nth) => {
                let is_known = nodes[id].barriers.iter().any(|(_, is_counted)| *is_counted);
                let ((_, feed), _) = nodes[id].barriers[nth];
                nodes[id].barriers[nth].1 = true;
                if !(is_known && self.flaw == Some(Flaw::FollowedOnce)) {
                    nodes[0].settled |= feed;
                }
            }
        }
        Some(World(nodes))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_fresh = |scenario: &Self, world: &World| {
            let mut answered = QUERIES
                .into_iter()
                .filter(|&query| scenario.count(world, query) >= ENOUGH);
            answered.all(|query| contains(world.0[0].settled, query))
        };
        let is_not_held_up = |scenario: &Self, world: &World| {
            QUERIES.into_iter().all(|query| {
                let is_ready = |node: &Node| {
                    (node.barriers.iter())
                        .any(|&((covered, _), is_counted)| is_counted && contains(covered, query))
                };
                !world.0.iter().all(is_ready) || scenario.count(world, query) >= HONEST
            })
        };
        vec![
            Property::always(FRESH, is_fresh),
            Property::always(NOT_HELD_UP, is_not_held_up),
        ]
    }
}
