//! A *paying opening*, which would pay an account's stuck transfers to their payees in place of holding the money. It is not built.
//!
//! It names a *start*, which is a slot and what the row had been debited before that, and a *list* of payments from there on, rivals
//! included. To settle it pays each of those that is not yet paid, and spends the row. What is left goes to the owner's new lane.
//!
//! One row can spend [`FUNDS`]. The owner has signed a few items, and shows them to any validator at any time. Any certificate may
//! be hidden. Each opening has a lane of its own, so only the rules here keep two apart. Runs, reserves, credits, reads, and
//! payments in the new lanes are left out, and a recovery is one step.

mod ledger;
mod rules;

use crate::{HONEST, Set, members};
use ledger::Ledger;
use stateright::{Model, Property};

/// What the row can spend.
pub const FUNDS: u8 = 8;

/// Validators that hold the same certificates have the same ledger, in whatever order those came.
pub const ONE_LEDGER: &str = "one ledger";
/// Each payment that is certified, or listed in a certified opening, is paid once, and no other is.
pub const PAID_ONCE: &str = "paid once";
/// The row never pays with what the owner's new lane has been given.
pub const NO_OVERDRAFT: &str = "no overdraft";
/// With the liar silent, an owner that lists all its payments can have an opening certified. Only a strict scenario asks this
/// after a recovery, or once an opening has a vote.
pub const NOTHING_IS_HELD: &str = "nothing is held";
/// A payment whose rival is certified is never paid. Today's rules keep this, and only a strict scenario asks for it.
pub const LOSERS_STAY_UNPAID: &str = "losers stay unpaid";

/// Something that the owner has signed. Each payment has a payee of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    /// A payment, by its slot and its amount.
    Payment(u8, u8),
    /// An opening of today, which leaves the row this much in all.
    Opening(u8),
    /// A paying opening.
    Paying(List),
}

/// What a paying opening names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct List {
    /// The first slot that it speaks for.
    pub start: u8,
    /// What the row had been debited before that.
    pub debited: u8,
    /// The payments, by their places among the items.
    pub payments: Set,
}

/// What the adversary has to work with.
#[derive(Clone, Debug, Default)]
pub struct Scenario {
    /// At most eight.
    pub items: Vec<Item>,
    /// How many disks may be lost.
    pub disks: u8,
    /// Whether it asks for what the design cannot give.
    pub is_strict: bool,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It votes for a list that leaves out one of its locks.
    IgnoresLocks,
    /// It goes on voting for payments that a locked list leaves out.
    VotesOutsideTheList,
    /// The list need not hold what has settled from its start on. The sketch had this.
    IgnoresSettled,
    /// It judges by the counters alone whether what has settled is listed.
    TrustsCounters,
    /// The opening settles before the row has reached its start. The sketch had no start.
    DoesNotAwaitTheStart,
    /// Two choices of winners may add up to the same, even where no two rivals are equal. The sketch had this.
    SumsMayRepeat,
    /// The base covers only the heaviest rival of each slot, as today.
    BaseCoversTheHeaviest,
    /// Settling pays the whole list, whatever has been paid.
    PaysAgain,
    /// The row is not spent, so a late certificate is applied too.
    RowStaysOpen,
    /// A second list may differ from a locked one, if it holds all of that.
    SecondListMayGrow,
    /// An opening of today may leave less than a locked list needs.
    OpeningIgnoresLists,
    /// A list may need more than a locked opening of today leaves.
    ListIgnoresOpenings,
    /// It votes for a list though its lock has dropped a rival.
    IgnoresDroppedRivals,
    /// A recovery does not take on locked lists.
    RecoveryOmitsLists,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Validator {
    ledger: Ledger,
    locks: Set,
    has_more: bool,
    /// The payments that it can still find in its log.
    remembered: Set,
    /// Its votes that may yet join another honest one.
    votes: Set,
}

/// The honest validators, which are sorted since they are alike, and the certificates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    validators: [Validator; HONEST],
    certified: Set,
    lost: u8,
}

/// One validator's step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It votes for an item.
    Vote(usize),
    /// It is shown an item's certificate.
    Settle(usize),
    /// It loses its disk, settles all that the others have, and adopts their locks and these of the liar's.
    Recover(Set),
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn all(&self) -> Set {
        Set::MAX >> (8 - self.items.len())
    }

    /// The payments in `set`, each as itself, its slot and its amount.
    fn payments(&self, set: Set) -> impl Iterator<Item = (Set, u8, u8)> {
        members(set).filter_map(|at| match self.items[at] {
            Item::Payment(slot, amount) => Some((1 << at, slot, amount)),
            _ => None,
        })
    }

    /// The payments of the slots that pass `test`.
    fn in_slots(&self, test: impl Fn(u8) -> bool) -> Set {
        let payments = self.payments(self.all()).filter(|it| test(it.1));
        payments.map(|it| it.0).sum()
    }

    fn sum(&self, set: Set) -> u8 {
        self.payments(set).map(|it| it.2).sum()
    }

    fn lists(&self, set: Set) -> impl Iterator<Item = List> {
        members(set).filter_map(|at| match self.items[at] {
            Item::Paying(list) => Some(list),
            _ => None,
        })
    }

    /// Each validator's ledger, once it has been shown every certificate.
    fn ends(&self, world: &World) -> [Ledger; HONEST] {
        (world.validators).map(|it| self.catch_up(it, world.certified).ledger)
    }

    fn can_pay_out(&self, world: &World) -> bool {
        let shown = world
            .validators
            .iter()
            .fold(0, |all, it| all | it.ledger.held);
        let validators = world.validators.map(|it| self.catch_up(it, shown));
        let row = validators[0].ledger;
        let whole = List {
            start: row.next,
            debited: row.debited,
            payments: self.in_slots(|slot| slot >= row.next),
        };
        let openings = self.all() & !self.in_slots(|_| true);
        let is_plain = world.lost == 0
            && validators
                .iter()
                .all(|it| (it.locks | shown) & openings == 0)
            && self.is_sound(whole);
        let mut lists = self.lists(self.all()).chain([whole]);
        row.is_spent
            || !(is_plain || self.is_strict)
            || lists.any(|list| {
                validators
                    .iter()
                    .all(|it| self.may_vote(it, 0, Item::Paying(list)))
            })
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        let lies = (0..=self.all()).filter(|it| world.lost < self.disks && it.count_ones() <= 2);
        let steps = (members(self.all()).map(Step::Vote))
            .chain(members(world.certified).map(Step::Settle))
            .chain(lies.map(Step::Recover));
        actions.extend(steps.flat_map(|step| (0..HONEST).map(move |me| (me, step))));
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let (mut next, mut own) = (*world, world.validators[me]);
        match step {
            Step::Vote(at) => {
                self.may_vote(&own, 1 << at, self.items[at]).then_some(())?;
                own.locks |= 1 << at;
                own.votes |= 1 << at;
            }
            Step::Settle(at) => own = self.settle(own, at)?,
            Step::Recover(lie) => {
                let [one, other] = [1, 2].map(|offset| world.validators[(me + offset) % HONEST]);
                own = self.recover([one, other], lie);
                // The new lineup voids what is not yet a quorum.
                next.validators.iter_mut().for_each(|it| it.votes = 0);
                next.lost += 1;
            }
        }
        next.validators[me] = own;

        let [one, two, three] = next.validators.map(|it| it.votes);
        next.certified |= one & two | one & three | two & three;
        (next.validators.iter_mut()).for_each(|it| it.votes &= !next.certified);
        next.validators.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEDGER, |it: &Self, world: &World| {
                let ends = it.ends(world).map(|end| (end.paid, end.debited));
                ends.iter().all(|end| *end == ends[0])
            }),
            Property::always(PAID_ONCE, |it: &Self, world: &World| {
                let certified = world.certified & it.in_slots(|_| true);
                let owed = (it.lists(world.certified)).fold(certified, |all, it| all | it.payments);
                (it.ends(world).iter()).all(|end| (end.paid, end.debited) == (owed, it.sum(owed)))
            }),
            Property::always(NO_OVERDRAFT, |it: &Self, world: &World| {
                (it.ends(world).iter()).all(|end| end.debited + end.given <= FUNDS)
            }),
            Property::always(NOTHING_IS_HELD, Self::can_pay_out),
            Property::always(LOSERS_STAY_UNPAID, |it: &Self, world: &World| {
                let paid = it.ends(world)[0].paid;
                let mut winners = it.payments(world.certified).filter(|_| it.is_strict);
                winners.all(|(won, slot, _)| paid & it.in_slots(|other| other == slot) == won)
            }),
        ]
    }
}
