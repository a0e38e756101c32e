//! One process tells its peers of a tenure, while they lose their disks and recover without hearing from it.
//!
//! Liars answer everyone, and show nothing. A lost disk begins a tenure too, which is passed on in the same way.
//! A peer on an old disk *doubts*: it answers, having forgotten all, until it has done as a recovery does. An older build keeps nothing.
//! A *copy* of the key, with no anchor, may recover meanwhile. Neither process joins once it has been shown the other's tenure.

use crate::{Set, members};
use stateright::{Model, Property};

/// Once the process has joined, no recovery with its key can miss the tenure.
pub const NO_RECOVERY_MISSES_IT: &str = "no recovery misses it";
/// Nor can a roll call, if the tenure came with a fence.
pub const NO_ROLL_CALL_MISSES_IT: &str = "no roll call misses it";
/// Nor can a doubt, with as many old or lost disks at once as any doubt survives.
pub const NO_DOUBT_MISSES_IT: &str = "no doubt misses it";
/// The process and a copy do not both join.
pub const ONE_VOTES: &str = "one votes";

/// The process's own tenure. Each further bit is that of one lost disk.
const TENURE: Set = 1;
/// The copy's.
const COPY: Set = 1 << 7;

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
    /// Whether the process and the copy need answers that held at one moment. They do, but most properties hold even if not,
    /// as long as no peer that recovers is counted.
    pub asks_again: bool,
    /// Whether there is a copy.
    pub has_copy: bool,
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
    /// A recovery needs only `2f + 1` answers, at any size (bug Z765).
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
    /// The process joins though it was shown a copy (bug Z761).
    IgnoresCopies,
    /// A peer keeps only the greater of the two tenures.
    ErasesCopies,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    knows: Set,
    /// The tenures that it has begun.
    own: Set,
    /// Who has answered, until it joins.
    answers: Option<Set>,
    /// Which of them count for less than a voter.
    doubters: Set,
    is_doubting: bool,
    /// Who had answered when it began to ask again.
    earlier: Option<Set>,
}

/// The process, then its honest peers, and then any copy.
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
    /// The process or the copy has enough answers, and needs them again.
    AskAgain,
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
            is_doubting,
            ..Node::beginning(own)
        };
    }
}

impl Node {
    fn beginning(own: Set) -> Self {
        Self {
            knows: own,
            own,
            answers: Some(0),
            ..Self::default()
        }
    }
}

impl Scenario {
    fn faults(&self) -> usize {
        (self.size - 1) / 3
    }

    fn peers(&self) -> std::ops::Range<usize> {
        1..self.size - self.faults()
    }

    fn must_ask_again(&self, node: Node) -> bool {
        matches!(node.own, TENURE | COPY) && node.earlier.is_none() && self.asks_again
    }

    fn for_a_recovery(&self) -> usize {
        2 * self.faults() + 1
    }

    fn for_a_roll_call(&self) -> usize {
        self.size - self.faults() - 1
    }

    fn nearly_all(&self) -> usize {
        self.size - 1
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
            0 if self.has_fence && self.asks_again => true,
            0 => answers.is_none() || is_doubting || self.flaw == Some(Flaw::CountsRecovering),
            _ => answers.is_none() || world.nodes[me].own == COPY,
        }
    }

    fn may_join(&self, world: &World, me: usize, answers: Set) -> bool {
        let all = members(answers).count() + self.faults();
        let voters = all - members(answers & world.nodes[me].doubters).count();
        let has_heard = voters >= self.for_a_recovery();
        let counts_doubters = all >= self.nearly_all() || self.flaw == Some(Flaw::CountsDoubters);
        let is_kept = if counts_doubters { all } else { voters } >= self.for_a_roll_call();
        let knows = |tenure| world.nodes[me].knows & tenure != 0;
        match (world.nodes[me].own, self.has_fence) {
            (TENURE, _) if knows(COPY) && self.flaw != Some(Flaw::IgnoresCopies) => false,
            (COPY, _) if knows(TENURE) => false,
            (TENURE, true) | (COPY, _) => {
                has_heard && (all >= self.for_a_roll_call() || self.flaw == Some(Flaw::FewAnswers))
            }
            (TENURE, false) => is_kept || self.flaw == Some(Flaw::TrustsItsDisk),
            _ => has_heard,
        }
    }

    /// How many peers would say that there is no such tenure, and be believed, though the process votes.
    fn deniers(&self, world: &World, in_doubt: bool) -> usize {
        let denies =
            |node: &&Node| (node.answers.is_none() || in_doubt) && node.knows & TENURE == 0;
        match world.nodes[0].answers {
            None => world.nodes[self.peers()].iter().filter(denies).count() + self.faults(),
            Some(_) => 0,
        }
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        let mut nodes = vec![Node::default(); self.size - self.faults()];
        nodes[0] = Node::beginning(TENURE);
        nodes.extend(self.has_copy.then(|| Node::beginning(COPY)));
        vec![World {
            nodes,
            lost: 0,
            gone_back: 0,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        for me in 0..world.nodes.len() {
            let peers = self.peers().filter(|&peer| peer != me);
            let steps = peers.map(Step::Tell).chain([
                Step::AskAgain,
                Step::Join,
                Step::LoseDisk,
                Step::GoBack,
            ]);
            actions.extend(steps.map(|step| (me, step)));
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let (mut next, node) = (world.clone(), world.nodes[me]);
        let may_forget = me > self.older && self.peers().contains(&me);
        match step {
            Step::Tell(peer) if self.counts(world, me, peer) => {
                let mut answers = node.answers?;
                if peer > self.older {
                    next.nodes[peer].knows |= node.own;
                }
                if self.flaw == Some(Flaw::ErasesCopies) && next.nodes[peer].knows & TENURE != 0 {
                    next.nodes[peer].knows &= !COPY;
                }
                let mut news = next.nodes[peer].knows & !node.knows;
                if self.peers().contains(&me) && self.flaw == Some(Flaw::NotPassedOn) {
                    news = 0;
                }
                let lapses = |&other: &usize| {
                    world.nodes[other].own & news != 0 && self.flaw != Some(Flaw::AnswersLast)
                };
                let lapsed: Set = self.peers().filter(lapses).map(|other| 1 << other).sum();
                let earlier = node.earlier.map(|earlier| earlier & !lapsed);
                answers = (answers & !lapsed | 1 << peer) & earlier.unwrap_or(Set::MAX);
                let has_fence = node.own == COPY || (me == 0 && self.has_fence);
                let is_away = has_fence && world.nodes[peer].answers.is_some();
                let doubts = Set::from(world.nodes[peer].is_doubting || is_away) << peer;
                next.nodes[me] = Node {
                    knows: node.knows | news,
                    answers: Some(answers),
                    doubters: (node.doubters & !(1 << peer) | doubts) & answers,
                    earlier,
                    ..node
                };
            }
            Step::AskAgain
                if self.must_ask_again(node) && self.may_join(world, me, node.answers?) =>
            {
                next.nodes[me] = Node {
                    knows: node.knows,
                    earlier: node.answers,
                    ..Node::beginning(node.own)
                };
            }
            Step::Join if !self.must_ask_again(node) && self.may_join(world, me, node.answers?) => {
                next.nodes[me] = Node {
                    knows: node.knows,
                    own: node.own,
                    ..Node::default()
                };
            }
            Step::LoseDisk if may_forget && world.lost < self.disks => {
                next.lost += 1;
                next.forget(me, false);
            }
            Step::GoBack if may_forget && world.gone_back < self.old_disks => {
                next.gone_back += 1;
                next.forget(me, true);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_VOTES, |_, world: &World| {
                let votes =
                    |own| (world.nodes.iter()).any(|it| it.own == own && it.answers.is_none());
                !(votes(TENURE) && votes(COPY))
            }),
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
