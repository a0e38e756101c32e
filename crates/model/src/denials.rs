//! Whose answers let a process vote after a break, when its peers may have forgotten its successor.
//!
//! Any honest validator may be replaced by a standby, whose tenure `2f + 1` voters then hold. The takeover may be undone, which
//! brings back the old process with all that it knew. Any may also have a harmless break, or doubt a disk that has forgotten all.
//! Liars answer everyone, and show nothing. Each step takes its answers at one moment: [`crate::tenure`] has them arrive in turn.

use crate::{Set, members};
use stateright::{Model, Property};

/// No process that was replaced votes again.
pub const STAYS_OUT: &str = "a replaced process stays out";

/// What the adversary has to work with. `f` validators lie.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many validators there are.
    pub size: usize,
    /// How many of them may be replaced, once each.
    pub takeovers: usize,
    /// How many times a disk may go back.
    pub old_disks: usize,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A doubter counts, however many are silent (bug A15).
    CountsDoubters,
    /// A peer counts after a break of its own, though another shows its successor (bug Z1100).
    CountsTheReplaced,
    /// Both count if one peer is silent (bug V1b).
    OneMayBeMissing,
    /// A roll call needs only `2f` peers, at any size. That would end bug A10's wait among `3f + 2`.
    FewConsents,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Voting,
    /// It has had a break.
    Asking,
    Doubting,
}

/// The process that answers for one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    stage: Stage,
    /// The keys whose successors it knows of.
    knows: Set,
    /// If it is a standby: what the process that it replaced knows.
    sleeper: Option<Set>,
    is_replaced: bool,
}

/// The honest validators.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: Vec<Node>,
    taken_over: Set,
    gone_back: usize,
}

/// What happens to one of them. A set is of the honest peers that answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A standby recovers in its place.
    TakeOver(Set),
    /// The standby ends, and the row is restored.
    Undo,
    /// Its database restarts.
    Break,
    /// It reboots on its first disk.
    GoBack,
    /// It ends its roll call, or its doubt.
    Join(Set),
}

impl Scenario {
    fn faults(&self) -> usize {
        (self.size - 1) / 3
    }

    /// How many answers count, those of the liars among them.
    fn count(&self, peers: Set, is_sure: impl Fn(usize) -> bool) -> usize {
        let silent = self.size - 1 - self.faults() - members(peers).count();
        let is_everyone = silent <= usize::from(self.flaw == Some(Flaw::OneMayBeMissing));
        let counted = members(peers).filter(|&peer| is_everyone || is_sure(peer));
        counted.count() + self.faults()
    }

    fn is_whole(&self, peer: Node, has_successor: bool) -> bool {
        match peer.stage {
            Stage::Voting => true,
            Stage::Asking => {
                !(peer.is_replaced && has_successor) || self.flaw == Some(Flaw::CountsTheReplaced)
            }
            Stage::Doubting => self.flaw == Some(Flaw::CountsDoubters),
        }
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World {
            nodes: vec![Node::default(); self.size - self.faults()],
            taken_over: 0,
            gone_back: 0,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        for me in 0..world.nodes.len() {
            actions.extend([Step::Undo, Step::Break, Step::GoBack].map(|step| (me, step)));
            for peers in (0..1 << world.nodes.len()).filter(|peers| peers & 1 << me == 0) {
                actions.extend([(me, Step::TakeOver(peers)), (me, Step::Join(peers))]);
            }
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let (mut next, node, key) = (world.clone(), world.nodes[me], 1 << me);
        let shown = |peers| members(peers).fold(0, |all, peer| all | world.nodes[peer].knows);
        let votes = |peer: usize| world.nodes[peer].stage == Stage::Voting;
        let is_whole =
            |knows: Set, peer: usize| self.is_whole(world.nodes[peer], knows & 1 << peer != 0);
        let keepers = self.size - self.faults() - 1;
        match step {
            Step::TakeOver(peers)
                if me < self.takeovers
                    && world.taken_over & key == 0
                    && members(peers).filter(|&peer| votes(peer)).count() > self.faults()
                    && self.count(peers, |peer| is_whole(shown(peers), peer)) >= keepers =>
            {
                next.taken_over |= key;
                members(peers).for_each(|peer| next.nodes[peer].knows |= key);
                next.nodes[me] = Node {
                    knows: shown(peers) | key,
                    sleeper: (node.stage != Stage::Doubting).then_some(node.knows),
                    ..Node::default()
                };
            }
            Step::Undo => {
                next.nodes[me] = Node {
                    stage: Stage::Asking,
                    knows: node.sleeper?,
                    sleeper: None,
                    is_replaced: true,
                };
            }
            Step::Break if votes(me) => next.nodes[me].stage = Stage::Asking,
            Step::GoBack if world.gone_back < self.old_disks => {
                next.gone_back += 1;
                next.nodes[me] = Node {
                    stage: Stage::Doubting,
                    sleeper: node.sleeper,
                    ..Node::default()
                };
            }
            Step::Join(peers) if !votes(me) => {
                let knows = node.knows | shown(peers);
                let needed = match node.stage {
                    Stage::Doubting => keepers,
                    _ if self.flaw == Some(Flaw::FewConsents) => 2 * self.faults(),
                    _ => keepers.min(2 * self.faults() + 1),
                };
                let may_join = match node.stage {
                    Stage::Doubting => self.count(peers, votes) > 2 * self.faults(),
                    _ => shown(peers) & key == 0,
                };
                if !may_join || self.count(peers, |peer| is_whole(knows, peer)) < needed {
                    return None;
                }
                (next.nodes[me].stage, next.nodes[me].knows) = (Stage::Voting, knows);
            }
            _ => return None,
        }
        Some(next)
    }

    /// No rule survives more than `f` that have forgotten at once.
    fn within_boundary(&self, world: &World) -> bool {
        let has_forgotten = |node: &&Node| node.is_replaced || node.stage == Stage::Doubting;
        // The process that asks need not be among them.
        let asker = usize::from(world.nodes.iter().any(|node| node.is_replaced));
        world.nodes.iter().filter(has_forgotten).count() <= self.faults() + asker
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(STAYS_OUT, |_, world: &World| {
            !(world.nodes.iter()).any(|node| node.is_replaced && node.stage == Stage::Voting)
        })]
    }
}
