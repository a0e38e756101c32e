//! A shop's proof that an invoice was not paid.
//!
//! Every payment is of one unit, so any can pass for any other in a sum. Each is certified, settled at each validator and
//! shown to the shop at any time, or never. The shop makes read after read. The gateway picks the witnesses, and whose
//! word on places gets through. A read is taken to be fresh, which [`payments`](crate::payments) shows.

use crate::{ENOUGH, HONEST, Set, contains, members};
use stateright::{Model, Property};

/// No invoice expires that was paid before the read began.
pub const NO_WRONG_EXPIRY: &str = "no wrong expiry";
/// Books that are whole are proved so, however busy the shop is and whatever the liar says.
pub const NO_ENDLESS_HOLD: &str = "no endless hold";

/// A payment that the opening balance holds.
const OLD: Set = 1;
/// One that names no invoice.
const TOP_UP: Set = 2;
/// One for the invoice.
const PAYMENT: Set = 4;
/// One for an invoice that is opened after a loss has been found.
const LATER: Set = 8;

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// Whether there is an opening balance, and validators restart. If not, there is a later invoice.
    pub opening: bool,
    /// Whether the top-up's sender has equivocated, so that a read may leave it out.
    pub contest: bool,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Whatever the books hold when the read ends is taken as counted (Z194).
    SumsOnly,
    /// Nothing that they got after it began is (Z194's first attempt).
    NoPlaces,
    /// One witness's sum is enough.
    OneWitness,
    /// Every witness's is needed.
    EveryWitness,
    /// A flagged read is taken to have counted all that the books held.
    FlagIgnored,
    /// A payment that `f + 1` have settled is taken to be in every later read.
    SettledByFew,
    /// A payment is new if its date says so (Z170, Z258).
    DatesBelieved,
    /// No payment that names no invoice is ever new (Z244).
    AlwaysSuspect,
    /// A place is compared with a mark from before a restart.
    NumberingIgnored,
    /// A later invoice expires whenever no more is lacking than before.
    NothingFound,
    /// A payment is not one that was missing if `f + 1` say that it came later.
    FoundByFew,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    settled: Set,
    /// What it counted in the read that is under way.
    answer: Option<Set>,
    /// What it had settled at the shop's marks: the first, and that of the loss.
    opening_mark: Option<Set>,
    loss_mark: Option<Set>,
}

/// A read that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reading {
    /// What the books held when it began, what was certified, and what every honest witness must count.
    held: Set,
    certified: Set,
    fresh: Set,
}

/// The shop, and the three honest validators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; HONEST],
    certified: Set,
    books: Set,
    /// What the shop knows that every read counts.
    settled: Set,
    reading: Option<Reading>,
    /// How much was found missing before the later invoice was opened, and what the books held then.
    loss: Option<(i32, Set)>,
    has_expired_wrongly: bool,
    has_held_needlessly: bool,
}

/// Something that happens.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A payment is certified.
    Certify(Set),
    /// A feed shows it.
    Show(Set),
    /// A validator settles it.
    Settle(usize, Set),
    /// A validator restarts, and numbers what it has settled anew.
    Restart(usize),
    /// The shop begins a read.
    Begin,
    /// A validator answers it.
    Answer(usize),
    /// It ends, with the liar and all but this validator as witnesses, and with places from these.
    End(usize, Set),
}

fn count(set: Set) -> i32 {
    set.count_ones() as i32
}

/// An honest witness, and whether its places were heard.
type Witness = (Node, Set, bool);

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let is_certified = |payment| contains(world.certified, payment).then_some(payment);
        match step {
            Step::Certify(LATER) => world.certified |= world.loss.map(|_| LATER)?,
            Step::Certify(payment) => world.certified |= payment,
            Step::Show(payment) => world.books |= is_certified(payment)?,
            Step::Settle(me, payment) => world.nodes[me].settled |= is_certified(payment)?,
            Step::Restart(me) => {
                let node = &mut world.nodes[me];
                let stale = node
                    .opening_mark
                    .filter(|_| self.has(Flaw::NumberingIgnored));
                (node.answer, node.opening_mark) = (None, stale.map(|_| 0));
            }
            Step::Begin => {
                // A quorum of barriers includes one of any two honest validators.
                let holders = world.nodes.iter().filter(|it| it.settled & TOP_UP != 0);
                let is_skipped = self.contest && holders.count() < ENOUGH;
                world.reading = Some(Reading {
                    held: world.books,
                    certified: world.certified,
                    fresh: world.certified & !if is_skipped { TOP_UP } else { 0 },
                });
                world.nodes.iter_mut().for_each(|node| node.answer = None);
            }
            Step::Answer(me) => {
                let (node, fresh) = (&mut world.nodes[me], world.reading?.fresh);
                node.settled |= fresh;
                node.answer.get_or_insert(node.settled);
            }
            Step::End(absent, heard) => self.end(world, absent, heard)?,
        }
        Some(())
    }

    fn end(&self, world: &mut World, absent: usize, heard: Set) -> Option<()> {
        let reading = world.reading.take()?;
        let mut witnesses = Vec::new();
        for (id, node) in (world.nodes.iter_mut().enumerate()).filter(|(id, _)| *id != absent) {
            let (answer, is_heard) = (node.answer?, contains(heard, 1 << id));
            if is_heard && self.opening {
                node.opening_mark.get_or_insert(answer);
            }
            witnesses.push((*node, answer, is_heard));
        }
        world.nodes[absent].answer = None;
        self.judge(world, reading, &witnesses);

        let holders = members(heard).filter(|&id| world.nodes[id].settled & TOP_UP != 0);
        let needed = if self.has(Flaw::SettledByFew) {
            1
        } else {
            ENOUGH
        };
        if self.contest && holders.count() >= needed {
            world.settled |= TOP_UP & world.books;
        }
        world.nodes.iter_mut().for_each(|node| node.answer = None);
        Some(())
    }

    /// The upper bound on what the books lack of one honest witness's answer.
    fn lack(&self, world: &World, reading: Reading, &(_, answer, is_heard): &Witness) -> i32 {
        let is_flagged = self.contest && !self.has(Flaw::FlagIgnored);
        let sure = reading.held & (world.settled | if is_flagged { !TOP_UP } else { !0 });
        let counted = match self.flaw {
            Some(Flaw::SumsOnly) => world.books,
            Some(Flaw::NoPlaces) => sure,
            _ => sure | if is_heard { world.books & answer } else { 0 },
        };
        count(answer) - count(counted) - i32::from(self.opening)
    }

    /// What the books' payments could cover, if it takes so many honest witnesses to call one new.
    fn cover(&self, world: &World, witnesses: &[Witness], needed: usize) -> i32 {
        let is_new = |payment: Set| match self.flaw {
            Some(Flaw::DatesBelieved) => true,
            Some(Flaw::AlwaysSuspect) => false,
            _ => came_later(witnesses, payment, |node| node.opening_mark) >= needed,
        };
        let is_suspect = |payment| contains(world.books, payment) && !is_new(payment);
        i32::from(self.opening && [OLD, TOP_UP].into_iter().any(is_suspect))
    }

    /// The liar can side with either honest witness. So the shop is judged by the one that hurts most, each way.
    fn judge(&self, world: &mut World, reading: Reading, witnesses: &[Witness]) {
        let [one, other] = [0, 1].map(|at| self.lack(world, reading, &witnesses[at]));
        let (least, most) = (one.min(other), one.max(other));
        let unseen = reading.certified & !world.books;

        let is_whole = self.has(Flaw::OneWitness) || least + self.cover(world, witnesses, 1) <= 0;
        world.has_expired_wrongly |= is_whole && contains(unseen, PAYMENT);

        let are_heard = witnesses.iter().all(|&(_, _, is_heard)| is_heard);
        let is_marked = !self.opening
            || !contains(world.books, TOP_UP)
            || came_later(witnesses, TOP_UP, |node| node.opening_mark) == ENOUGH;
        let is_proved =
            !self.has(Flaw::EveryWitness) && most + self.cover(world, witnesses, ENOUGH) <= 0;
        let lacks_nothing = contains(world.books | OLD, world.certified);
        world.has_held_needlessly |= are_heard && is_marked && lacks_nothing && !is_proved;

        if let Some((missing, held)) = world.loss {
            let needed = if self.has(Flaw::FoundByFew) {
                1
            } else {
                ENOUGH
            };
            let is_found =
                |&bit: &usize| came_later(witnesses, 1 << bit, |it| it.loss_mark) < needed;
            let found = members(world.books & !held).filter(is_found).count() as i32;
            let found = if self.has(Flaw::NothingFound) {
                0
            } else {
                found.min(missing)
            };
            world.has_expired_wrongly |= least + found <= missing && contains(unseen, LATER);
        } else if are_heard && most > 0 && !self.opening && !self.contest {
            world.loss = Some((most, world.books));
            for node in &mut world.nodes {
                node.loss_mark = node.answer;
            }
        }
    }
}

/// How many of `witnesses` were heard to say that they had not settled `payment` at their `mark`.
fn came_later(witnesses: &[Witness], payment: Set, mark: impl Fn(&Node) -> Option<Set>) -> usize {
    let says_so = |(node, _, is_heard): &&Witness| {
        *is_heard && mark(node).is_some_and(|mark| !contains(mark, payment))
    };
    witnesses.iter().filter(says_so).count()
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let certified = if self.opening { OLD } else { 0 };
        let node = Node {
            settled: certified,
            ..Node::default()
        };
        vec![World {
            certified,
            nodes: [node; HONEST],
            ..World::default()
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Step>) {
        let payments = [if self.opening { OLD } else { LATER }, TOP_UP, PAYMENT];
        actions.push(Step::Begin);
        actions.extend(payments.map(Step::Certify));
        actions.extend(payments.map(Step::Show));
        for me in 0..HONEST {
            actions.push(Step::Answer(me));
            actions.extend(self.opening.then_some(Step::Restart(me)));
            actions.extend(payments.map(|payment| Step::Settle(me, payment)));
            actions.extend((0..1 << HONEST).map(|heard| Step::End(me, heard)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_WRONG_EXPIRY, |_, world: &World| {
                !world.has_expired_wrongly
            }),
            Property::always(NO_ENDLESS_HOLD, |_, world: &World| {
                !world.has_held_needlessly
            }),
        ]
    }
}
