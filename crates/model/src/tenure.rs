//! One process tells its peers of a tenure, while they lose their disks and recover without hearing from it.
//!
//! Liars answer everyone, and show nothing. A lost disk begins a tenure too, which is passed on in the same way.

use crate::{Set, members};
use stateright::{Model, Property};

/// Once the process has joined, no recovery with its key can miss the tenure.
pub const NO_RECOVERY_MISSES_IT: &str = "no recovery misses it";
/// Nor can a roll call, if the tenure came with a fence.
pub const NO_ROLL_CALL_MISSES_IT: &str = "no roll call misses it";

/// The process's own tenure. Each further bit is that of one lost disk.
const TENURE: Set = 1;

/// What the adversary has to work with. `f` validators lie.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many validators there are.
    pub size: usize,
    /// How many times an honest peer may lose its disk.
    pub disks: usize,
    /// Whether the process recovers. Otherwise it has just been enrolled, and restarts.
    pub has_fence: bool,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A peer that recovers takes on nobody's tenure.
    NotPassedOn,
    /// An answer counts though its sender has begun another tenure.
    AnswersLast,
    /// A recovery needs only `2f + 1` answers, at any size.
    FewAnswers,
    /// The process counts a peer that recovers, since that will keep its tenure.
    CountsRecovering,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    knows: Set,
    /// The tenures that it has begun.
    own: Set,
    /// Who has answered, until it joins.
    answers: Option<Set>,
}

/// The process, and then its honest peers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: Vec<Node>,
    lost: usize,
}

/// What happens to one of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// This peer logs its tenure, and answers.
    Tell(usize),
    /// It has enough answers.
    Join,
    /// It forgets, and begins a tenure.
    LoseDisk,
}

impl Scenario {
    fn faults(&self) -> usize {
        (self.size - 1) / 3
    }

    fn for_a_recovery(&self) -> usize {
        2 * self.faults() + 1
    }

    fn for_a_roll_call(&self) -> usize {
        self.size - self.faults() - 1
    }

    fn may_join(&self, world: &World, me: usize, answers: Set) -> bool {
        let has_heard = members(answers).count() + self.faults() >= self.for_a_recovery();
        let is_kept = members(answers).count() + self.faults() >= self.for_a_roll_call();
        match (world.nodes[me].own, self.has_fence) {
            (TENURE, true) => has_heard && (is_kept || self.flaw == Some(Flaw::FewAnswers)),
            (TENURE, false) => is_kept,
            _ => has_heard,
        }
    }

    /// How many peers would say that there is no such tenure, and be believed, though the process votes.
    fn deniers(&self, world: &World) -> usize {
        let denies = |node: &&Node| node.answers.is_none() && node.knows & TENURE == 0;
        match world.nodes[0].answers {
            None => world.nodes.iter().filter(denies).count() + self.faults(),
            Some(_) => 0,
        }
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        let mut nodes = vec![Node::default(); self.size - self.faults()];
        nodes[0] = Node {
            knows: TENURE,
            own: TENURE,
            answers: Some(0),
        };
        vec![World { nodes, lost: 0 }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        for me in 0..world.nodes.len() {
            let peers = (1..world.nodes.len()).filter(|&peer| peer != me);
            let steps = peers.map(Step::Tell).chain([Step::Join, Step::LoseDisk]);
            actions.extend(steps.map(|step| (me, step)));
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let (mut next, node) = (world.clone(), world.nodes[me]);
        match step {
            Step::Tell(peer)
                if (me == 0 && self.flaw == Some(Flaw::CountsRecovering))
                    || world.nodes[peer].answers.is_none() =>
            {
                let mut answers = node.answers?;
                next.nodes[peer].knows |= node.own;
                let mut news = world.nodes[peer].knows & !node.knows;
                if me != 0 && self.flaw == Some(Flaw::NotPassedOn) {
                    news = 0;
                }
                for other in members(answers) {
                    if world.nodes[other].own & news != 0 && self.flaw != Some(Flaw::AnswersLast) {
                        answers &= !(1 << other);
                    }
                }
                next.nodes[me].knows |= news;
                next.nodes[me].answers = Some(answers | 1 << peer);
            }
            Step::Join if self.may_join(world, me, node.answers?) => next.nodes[me].answers = None,
            Step::LoseDisk if me != 0 && world.lost < self.disks => {
                next.lost += 1;
                let own = node.own | TENURE << next.lost;
                next.nodes[me] = Node {
                    knows: own,
                    own,
                    answers: Some(0),
                };
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_RECOVERY_MISSES_IT, |it: &Self, world| {
                it.deniers(world) < it.for_a_recovery()
            }),
            Property::always(NO_ROLL_CALL_MISSES_IT, |it: &Self, world| {
                !it.has_fence || it.deniers(world) < it.for_a_roll_call()
            }),
        ]
    }
}
