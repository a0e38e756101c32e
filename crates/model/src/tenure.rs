//! One process tells its peers of a tenure, while they lose their disks and recover without hearing from it.
//!
//! Liars answer everyone, and show nothing. A lost disk begins a tenure too, which is passed on in the same way.
//! A peer on an old disk *doubts*: it answers, having forgotten all, until it has done as a recovery does. An older build keeps nothing.

use crate::{Set, members};
use stateright::{Model, Property};

/// Once the process has joined, no recovery with its key can miss the tenure.
pub const NO_RECOVERY_MISSES_IT: &str = "no recovery misses it";
/// Nor can a roll call, if the tenure came with a fence.
pub const NO_ROLL_CALL_MISSES_IT: &str = "no roll call misses it";
/// Nor can a doubt, with as many old or lost disks at once as any doubt survives.
pub const NO_DOUBT_MISSES_IT: &str = "no doubt misses it";

/// The process's own tenure. Each further bit is that of one lost disk.
const TENURE: Set = 1;

/// What the adversary has to work with. `f` validators lie.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many validators there are.
    pub size: usize,
    /// How many times an honest peer may lose its disk.
    pub disks: usize,
    /// How many times an honest peer's disk may go back in silence.
    pub old_disks: usize,
    /// How many honest peers run a build from before tenures. They keep their disks.
    pub older: usize,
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
    /// The process counts a doubter, however many are missing (bug Z606).
    CountsDoubters,
    /// The process counts an older build's refusal (bug Z607).
    CountsOlder,
    /// The process joins on its operator's word about its disk (bug Z604).
    TrustsItsDisk,
    /// A doubter counts doubters, however many are missing (bug Z605).
    DoubtNeedsFew,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    knows: Set,
    /// The tenures that it has begun.
    own: Set,
    /// Who has answered, until it joins.
    answers: Option<Set>,
    /// Which of them doubted then.
    doubters: Set,
    is_doubting: bool,
}

/// The process, and then its honest peers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: Vec<Node>,
    lost: usize,
    gone_back: usize,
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
    /// The same, but it only doubts.
    GoBack,
}

impl World {
    fn forget(&mut self, me: usize, is_doubting: bool) {
        let own = self.nodes[me].own | TENURE << (self.lost + self.gone_back);
        self.nodes[me] = Node {
            knows: own,
            own,
            answers: Some(0),
            doubters: 0,
            is_doubting,
        };
    }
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

    fn nearly_all(&self) -> usize {
        self.size - 1 - (self.faults() - 1) / 2
    }

    fn for_a_doubt(&self) -> usize {
        match self.flaw {
            Some(Flaw::DoubtNeedsFew) => self.for_a_recovery(),
            _ => self.nearly_all(),
        }
    }

    /// Whether an answer from `peer` is of any use to `me`.
    fn counts(&self, world: &World, me: usize, peer: usize) -> bool {
        let Node {
            answers,
            is_doubting,
            ..
        } = world.nodes[peer];
        match me {
            0 if peer <= self.older => self.flaw == Some(Flaw::CountsOlder),
            0 => answers.is_none() || is_doubting || self.flaw == Some(Flaw::CountsRecovering),
            _ => answers.is_none(),
        }
    }

    fn may_join(&self, world: &World, me: usize, answers: Set) -> bool {
        let all = members(answers).count() + self.faults();
        let voters = all - members(answers & world.nodes[me].doubters).count();
        let has_heard = voters >= self.for_a_recovery();
        let counts_doubters = all >= self.nearly_all() || self.flaw == Some(Flaw::CountsDoubters);
        let is_kept = if counts_doubters { all } else { voters } >= self.for_a_roll_call();
        match (world.nodes[me].own, self.has_fence) {
            (TENURE, true) => has_heard && (is_kept || self.flaw == Some(Flaw::FewAnswers)),
            (TENURE, false) => is_kept || self.flaw == Some(Flaw::TrustsItsDisk),
            _ => has_heard,
        }
    }

    /// How many peers would say that there is no such tenure, and be believed, though the process votes.
    fn deniers(&self, world: &World, in_doubt: bool) -> usize {
        let denies =
            |node: &&Node| (node.answers.is_none() || in_doubt) && node.knows & TENURE == 0;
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
            ..Node::default()
        };
        vec![World {
            nodes,
            lost: 0,
            gone_back: 0,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        for me in 0..world.nodes.len() {
            let peers = (1..world.nodes.len()).filter(|&peer| peer != me);
            let steps = peers
                .map(Step::Tell)
                .chain([Step::Join, Step::LoseDisk, Step::GoBack]);
            actions.extend(steps.map(|step| (me, step)));
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let (mut next, node) = (world.clone(), world.nodes[me]);
        match step {
            Step::Tell(peer) if self.counts(world, me, peer) => {
                let mut answers = node.answers?;
                if peer > self.older {
                    next.nodes[peer].knows |= node.own;
                }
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
                let doubts = Set::from(world.nodes[peer].is_doubting) << peer;
                next.nodes[me].doubters = (node.doubters & answers & !(1 << peer)) | doubts;
                next.nodes[me].answers = Some(answers | 1 << peer);
            }
            Step::Join if self.may_join(world, me, node.answers?) => {
                next.nodes[me] = Node {
                    knows: node.knows,
                    own: node.own,
                    ..Node::default()
                };
            }
            Step::LoseDisk if me > self.older && world.lost < self.disks => {
                next.lost += 1;
                next.forget(me, false);
            }
            Step::GoBack if me > self.older && world.gone_back < self.old_disks => {
                next.gone_back += 1;
                next.forget(me, true);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_RECOVERY_MISSES_IT, |it: &Self, world| {
                it.deniers(world, false) < it.for_a_recovery()
            }),
            Property::always(NO_DOUBT_MISSES_IT, |it: &Self, world: &World| {
                let away = world.nodes.iter().filter(|node| node.answers.is_some());
                let survives = it.nearly_all() - 2 * it.faults();
                // The doubter's own disk is one more.
                away.count() >= survives || it.deniers(world, true) < it.for_a_doubt()
            }),
            Property::always(NO_ROLL_CALL_MISSES_IT, |it: &Self, world| {
                !it.has_fence || it.deniers(world, false) < it.for_a_roll_call()
            }),
        ]
    }
}
