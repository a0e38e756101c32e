//! Lanes: openings, and the payments below and above them.
//!
//! The liar votes for everything, so two honest votes on one run make a certificate, which reaches each validator at any
//! time or never. The owner has signed a few transfers, and offers them in any order, alone or in runs of two, to any
//! validator. One credit may arrive. Once, an honest validator may lose its disk: old batches are fenced, it settles all that
//! the two others have, and it adopts their locks and up to two that the liar plants, in any order.
//!
//! A certificate that would be parked is simply not delivered yet. Checkpoints, depth, clocks and the rounds of a read are
//! left out. One validator has few states, so this model has a search of its own, which works out each one's moves once.

mod promises;
mod rules;
mod search;

use std::fmt;

const RESERVE: i8 = 1;
const FUNDS: i8 = 6;
const CREDIT: i8 = 1;

/// The last is only for the thaw that is tried from every state.
const LANES: usize = 4;

/// How many slots of each lane are used.
const SLOTS: usize = 2;

/// A set of the scenario's transfers, or of its runs, one bit each.
type Set = u16;

/// The promise that was broken, if one was.
type Verdict<T = ()> = Result<T, &'static str>;

/// P3.
pub const SIGNED_TWICE: &str =
    "a validator signs twice in a slot, or two transfers are certified there";
/// P4, P7.
pub const OVERDRAWN: &str = "a certified transfer is not paid, or takes its row below the reserve";
/// P4.
pub const WRONG_SUMS: &str =
    "the balances do not agree with the transfers, or depend on their order";
/// P8, for a client that knows nothing of lanes.
pub const FALSELY_SETTLED: &str =
    "a read's `next` has passed a certified transfer that has not settled";
/// With the liar silent, an opening that covers all that the owner signed gets every honest vote.
pub const STAYS_FROZEN: &str = "the account stays frozen";
/// A closed row pays back what nothing can claim.
pub const NO_REFUND: &str = "held money that nothing can claim is not given back";

/// What the adversary has to work with.
#[derive(Clone, Debug, Default)]
pub struct Scenario {
    /// What the owner has signed, in order of slot.
    pub signed: Vec<Transfer>,
    /// Whether a validator may lose its disk, once.
    pub loss: bool,
    /// Whether a credit may arrive.
    pub credit: bool,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each name says it")]
pub enum Flaw {
    ReachOmitsLockedPayments,
    ReachCountsOnlyTheFirstSlot,
    ReachOmitsWhatSettled,
    ReachOmitsLockedOpenings,
    ReachOmitsAnOpeningsUnit,
    ReachCountsOnlyTheFirstRival,
    ReachCountsUnfundedLocks,
    ReachFundsAfterTheHeaviest,
    ReachOmitsDroppedRivals,
    /// This was bug Z321.
    DroppedRivalMayBeTheHeaviest,
    NoCeilingForPayments,
    NoCeilingForOpenings,
    BaseMayPassTheCredits,
    PassedOpeningStaysACeiling,
    DroppedOpeningIsNoCeiling,
    FailedOpeningIsForgotten,
    ClosedLanesLocksAreDropped,
    LateReceiptIsTakenForARepeat,
    OpeningPaysNothing,
    ReadShowsTheHighestLane,
    MergeKeepsTheFirstTwo,
    MergeKeepsOnlyTheHeaviest,
    MergeDropsTheLightestOpening,
    /// It keeps the heaviest rival that the row can fund just then, and a reach counts only what was kept.
    MergeKeepsTheHeaviestFunded,
    MergeSkipsOpenings,
}

/// A payment to a stranger, or an opening.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Transfer {
    lane: usize,
    count: usize,
    /// Its amount, or its base.
    weight: i8,
}

/// A payment of `amount`, in the slot of `lane` that has this `count`.
pub const fn pay(lane: usize, count: usize, amount: i8) -> Transfer {
    Transfer {
        lane,
        count,
        weight: amount,
    }
}

/// An opening of `lane`.
pub const fn open(lane: usize, base: i8) -> Transfer {
    pay(lane, 0, base)
}

impl Transfer {
    fn opens(self) -> bool {
        self.lane > 0 && self.count == 0
    }

    fn slot(self) -> (usize, usize) {
        (self.lane, self.count)
    }
}

impl fmt::Debug for Transfer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            lane,
            count,
            weight,
        } = self;
        match self.opens() {
            true => write!(f, "open({lane}, {weight})"),
            false => write!(f, "pay({lane}, {count}, {weight})"),
        }
    }
}

/// A promise, and the fewest steps that break it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counterexample {
    /// The promise.
    pub broken: &'static str,
    /// The steps.
    pub steps: Vec<String>,
}

impl Scenario {
    /// Visits every reachable state. Returns how many there are, up to the naming of validators.
    pub fn explore(&self) -> Result<usize, Counterexample> {
        search::run(self)
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn members(&self, set: Set) -> impl Iterator<Item = (usize, Transfer)> {
        let all = self.signed.iter().copied().enumerate();
        all.filter(move |(index, _)| set >> index & 1 == 1)
    }

    fn in_slot(&self, slot: (usize, usize)) -> Set {
        let same = self.members(!0).filter(|(_, one)| one.slot() == slot);
        same.map(|(index, _)| 1 << index).sum()
    }

    fn has_rivals(&self, set: Set) -> bool {
        (self.members(set)).any(|(_, one)| (self.in_slot(one.slot()) & set).count_ones() > 1)
    }
}

/// Every choice of `size` transfers from a pool of 19, in which each payment has something in the slot before it.
pub fn choices(size: u32) -> Vec<Vec<Transfer>> {
    let slots: [(usize, usize, &[i8]); 6] = [
        (0, 0, &[1, 2, 3, 6]),
        (0, 1, &[1, 2, 4]),
        (1, 0, &[1, 2, 3, 4]),
        (1, 1, &[1, 3]),
        (2, 0, &[2, 3, 4, 5]),
        (2, 1, &[1, 2]),
    ];
    let signed = (slots.iter()).flat_map(|&(lane, count, weights)| {
        weights.iter().map(move |&weight| pay(lane, count, weight))
    });
    let pool: Vec<_> = signed.collect();

    let chosen = |set: u32| {
        Vec::from_iter(
            (0..pool.len())
                .filter(|at| set >> at & 1 == 1)
                .map(|at| pool[at]),
        )
    };
    let has_no_gap = |all: &Vec<Transfer>| {
        (all.iter()).all(|one| all.iter().any(|before| before.slot() == (one.lane, 0)))
    };
    let sets = (0..1u32 << pool.len()).filter(|set| set.count_ones() == size);
    sets.map(chosen).filter(has_no_gap).collect()
}
