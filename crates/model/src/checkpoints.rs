//! The chain of checkpoints.
//!
//! Some independent transfers are certified, and reach the validators in any order. Every proposer lies,
//! so a signer may be led to any state that its own rule allows. A validator prunes all that its base
//! holds at once, and compares checkpoints only by how many transfers they have.

use crate::{ENOUGH, HONEST, Set, Time, contains, members};
use stateright::{Model, Property};

/// Of any two checkpoints, one contains the other.
pub const CHAIN: &str = "chain";
/// P2, P9: installing a checkpoint loses nothing, and following a peer brings all that it has settled.
pub const NOTHING_LOST: &str = "nothing lost";

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// How many transfers there are: at most three.
    pub transfers: u8,
    /// Whether validator 0 may lose its disk, once. Any validator may restart at any time.
    pub loss: bool,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// `f + 1` signatures make a checkpoint.
    FewSignatures,
    /// A signer may undo what it had settled at its last cut.
    NoFloor,
    /// It may, after a restart.
    RestartForgetsFloor,
    /// A recovered validator may undo what it caught up to.
    RecoveryForgetsFloor,
    /// Fences stop batches, but not cuts.
    CutsNotFenced,
    /// A checkpoint is installed even if it is smaller than the base.
    InstallSmaller,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    settled: Set,
    /// What it may not undo.
    floor: Set,
    base: Set,
    fence: Time,
    /// For cuts at times 1 and 2, the states that it has signed and that are not yet checkpoints.
    signed: [Set; 2],
    /// While it recovers: the honest peers whose reports it has taken.
    heard: Option<Set>,
}

/// The three honest validators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; HONEST],
    /// The states that a quorum has signed.
    checkpoints: Set,
    now: Time,
    lost_something: bool,
}

/// One validator's step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It settles a transfer.
    Settle(usize),
    /// It takes a cut of this time, and signs this state. The real signature comes later, with no further
    /// check, so it can do nothing that this one cannot.
    Sign(Time, Set),
    /// It makes a checkpoint its base, be it its own or fetched.
    Install(Set),
    /// It follows a peer, and has that peer fence first if it is recovering.
    Follow(usize),
    /// It crashes, and starts with its disk.
    Restart,
    /// It starts with no disk.
    LoseDisk,
    /// It ends its recovery.
    Join,
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn sign(&self, world: &mut World, me: usize, time: Time, state: Set) -> Option<()> {
        let node = &mut world.nodes[me];
        let is_timely =
            time <= world.now + 1 && (time > node.fence || self.has(Flaw::CutsNotFenced));
        let is_allowed = contains(node.settled, state) && contains(state, node.floor);
        (is_timely && is_allowed && node.heard.is_none()).then_some(())?;
        if !self.has(Flaw::NoFloor) {
            node.floor = node.settled;
        }

        let cut = usize::from(time - 1);
        let state = 1 << state;
        node.signed[cut] |= state;
        let signers = world
            .nodes
            .iter()
            .filter(|node| contains(node.signed[cut], state))
            .count();
        if signers >= ENOUGH - usize::from(self.has(Flaw::FewSignatures)) {
            world.checkpoints |= state;
        }

        for signed in world.nodes.iter_mut().flat_map(|node| &mut node.signed) {
            *signed &= !world.checkpoints;
        }
        Some(())
    }

    fn follow(&self, world: &mut World, me: usize, peer: usize) -> Option<()> {
        let ours = world.nodes[me];
        let theirs = world.nodes[peer];
        (theirs.heard.is_none() && ours.base.count_ones() >= theirs.base.count_ones())
            .then_some(())?;
        world.nodes[me].settled |= theirs.settled & !theirs.base;
        world.lost_something |= !contains(world.nodes[me].settled, theirs.settled);
        if let Some(heard) = ours.heard {
            world.nodes[me].heard = Some(heard | 1 << peer);
            world.nodes[peer].fence = theirs.fence.max(ours.fence);
        }
        Some(())
    }

    fn take(&self, world: &mut World, me: usize, step: Step) -> Option<()> {
        let node = &mut world.nodes[me];
        match step {
            Step::Settle(transfer) => node.settled |= 1 << transfer,
            Step::Sign(time, state) => self.sign(world, me, time, state)?,
            Step::Install(state) => {
                (state.count_ones() > node.base.count_ones() || self.has(Flaw::InstallSmaller))
                    .then_some(())?;
                let settled = state | (node.settled & !node.base);
                world.lost_something |= !contains(settled, node.settled);
                node.settled = settled;
                node.base = state;
                // One of its own is below its floor already. One that was fetched comes with a restart.
                node.floor |= state;
            }
            Step::Follow(peer) => self.follow(world, me, peer)?,
            Step::Restart => {
                node.heard = node.heard.and(Some(0));
                node.floor = if self.has(Flaw::RestartForgetsFloor) {
                    node.base
                } else {
                    node.settled
                };
            }
            Step::LoseDisk => {
                (self.loss && me == 0 && world.now == 0).then_some(())?;
                world.now = 1;
                *node = Node {
                    fence: world.now,
                    signed: node.signed,
                    heard: Some(0),
                    ..Node::default()
                };
            }
            Step::Join => {
                node.heard
                    .take_if(|heard| members(*heard).count() >= ENOUGH)?;
                node.floor = if self.has(Flaw::RecoveryForgetsFloor) {
                    node.base
                } else {
                    node.settled
                };
            }
        }
        Some(())
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        let mut steps = vec![Step::Restart, Step::LoseDisk, Step::Join];
        steps.extend((0..self.transfers.into()).map(Step::Settle));
        // The empty state is the genesis.
        steps.extend(
            (1..1 << self.transfers).flat_map(|state| [Step::Sign(1, state), Step::Sign(2, state)]),
        );
        steps.extend(members(world.checkpoints).map(|state| Step::Install(state as Set)));
        for me in 0..HONEST {
            let follows = (0..HONEST).filter(|peer| *peer != me).map(Step::Follow);
            actions.extend(steps.iter().copied().chain(follows).map(|step| (me, step)));
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, me, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CHAIN, |_, world: &World| {
                let all = || members(world.checkpoints).map(|state| state as Set);
                all().all(|a| all().all(|b| contains(a, b) || contains(b, a)))
            }),
            Property::always(NOTHING_LOST, |_, world: &World| !world.lost_something),
        ]
    }
}
