//! Which counters may witness a read. Liars can make any one honest witness the median, so each must be right by itself.
//!
//! Two payments of one unit each were certified before the read began, and each has two honest voters. During the read the account
//! may spend a unit, and be paid it back. A gateway may propose any counters at any time, and the liar signs all of them.
//! [`parts`](crate::parts) has reads of several queries, and [`payments`](crate::payments) has recovery.

use crate::{ENOUGH, HONEST, Set, contains};
use stateright::{Model, Property};

/// A proof counts both payments.
pub const FRESH: &str = "a compact proof is fresh";
/// It counts nothing that is not certified.
pub const CERTIFIED: &str = "a compact proof counts only what is certified";
/// The account has had its balance.
pub const HELD: &str = "a compact proof's balance is one that was held";

const EARLIER: Set = 0b0011;
const SPENT: Set = 0b0100;
const REPAID: Set = 0b1000;
const TRANSFERS: [Set; 4] = [0b0001, 0b0010, SPENT, REPAID];

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// There are no barriers. A validator with no open lock signs its counters, and a whole quorum must sign alike.
    OneRound,
    /// A proposal is signed for a query that has not been answered.
    SignsUnanswered,
    /// It may have fewer credits than the first answer.
    SignsBelowFirst,
    /// It may have more than the ledger.
    SignsAboveNow,
    /// Each of its counters need only lie between its own two.
    MixesMoments,
}

/// What to check.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The rule that is weakened, if any.
    pub flaw: Option<Flaw>,
}

/// Credits and debits.
type Counters = (u32, u32);

fn counters(settled: Set) -> Counters {
    let [credits, debits] = [!SPENT, SPENT].map(|kind| (settled & kind).count_ones());
    (credits, debits)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    voted: Set,
    settled: Set,
    /// What lies before its barrier.
    barrier: Option<Set>,
}

/// The honest validators. The first is the one that answers, but for [`Flaw::OneRound`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; HONEST],
    certified: Set,
    /// Whose barriers the first has followed, and what it first answered.
    followed: Set,
    first: Option<Counters>,
}

/// What may happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A later transfer is certified.
    Certify(Set),
    /// A validator settles a transfer.
    Settle(usize, Set),
    /// It gives its barrier.
    Give(usize),
    /// The first follows that validator's.
    Follow(usize),
    /// The first answers.
    Answer,
}

impl Scenario {
    /// Whether the first validator would sign `proposed` now.
    fn signs(&self, world: &World, proposed: Counters) -> bool {
        let now = counters(world.nodes[0].settled);
        let unanswered = (self.flaw == Some(Flaw::SignsUnanswered)).then_some(now);
        let Some(first) = world.first.or(unanswered) else {
            return false;
        };
        let has_debits = match self.flaw {
            Some(Flaw::MixesMoments) => (first.1..=now.1).contains(&proposed.1),
            _ => first.1 == now.1 && proposed.1 == now.1,
        };
        let has_credits = (proposed.0 >= first.0 || self.flaw == Some(Flaw::SignsBelowFirst))
            && (proposed.0 <= now.0 || self.flaw == Some(Flaw::SignsAboveNow));
        proposed == first || proposed == now || has_debits && has_credits
    }

    /// All the counters of which a gateway could get a proof now.
    fn provable(&self, world: &World) -> impl Iterator<Item = Counters> {
        let all = (0..=4).flat_map(|credits| [(credits, 0), (credits, 1)]);
        all.filter(|&proposed| match self.flaw {
            Some(Flaw::OneRound) => {
                let is_quiet = |node: &&Node| contains(node.settled, node.voted);
                let quiet = world.nodes.iter().filter(is_quiet);
                quiet.filter(|it| counters(it.settled) == proposed).count() >= ENOUGH
            }
            _ => self.signs(world, proposed),
        })
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let all_voted_but = |choice: usize| {
            let mut nodes = [Node::default(); HONEST];
            nodes.iter_mut().for_each(|node| node.voted = EARLIER);
            nodes[choice % HONEST].voted ^= TRANSFERS[0];
            nodes[choice / HONEST].voted ^= TRANSFERS[1];
            World {
                nodes,
                certified: EARLIER,
                ..World::default()
            }
        };
        (0..HONEST * HONEST).map(all_voted_but).collect()
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Certify(SPENT), Step::Certify(REPAID), Step::Answer]);
        for id in 0..HONEST {
            steps.extend(TRANSFERS.map(|transfer| Step::Settle(id, transfer)));
            steps.extend([Step::Give(id), Step::Follow(id)]);
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        // The debit needs the earlier credits, and the repayment needs the debit.
        let may_follow =
            |held: Set, transfer: Set| contains(EARLIER, transfer) || contains(held, transfer - 1);
        let mut world = before.clone();
        match step {
            Step::Certify(transfer) if may_follow(world.certified, transfer) => {
                world.certified |= transfer
            }
            Step::Settle(id, transfer)
                if contains(world.certified, transfer)
                    && may_follow(world.nodes[id].settled, transfer) =>
            {
                world.nodes[id].settled |= transfer
            }
            Step::Give(id) if contains(world.nodes[id].settled, world.nodes[id].voted) => {
                let node = &mut world.nodes[id];
                node.barrier.get_or_insert(node.settled);
            }
            Step::Follow(id) => {
                world.nodes[0].settled |= world.nodes[id].barrier?;
                world.followed |= 1 << id;
            }
            Step::Answer if world.followed.count_ones() as usize >= ENOUGH => {
                (world.first).get_or_insert(counters(world.nodes[0].settled));
            }
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_fresh = |scenario: &Self, world: &World| {
            (scenario.provable(world)).all(|(credits, _)| credits >= counters(EARLIER).0)
        };
        let is_certified = |scenario: &Self, world: &World| {
            let most = counters(world.certified);
            (scenario.provable(world))
                .all(|(credits, debits)| credits <= most.0 && debits <= most.1)
        };
        let was_held = |scenario: &Self, world: &World| {
            (scenario.provable(world)).all(|(credits, debits)| credits <= debits + 2)
        };
        vec![
            Property::always(FRESH, is_fresh),
            Property::always(CERTIFIED, is_certified),
            Property::always(HELD, was_held),
        ]
    }
}
