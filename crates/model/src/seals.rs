//! Taking the power from retired keys: the seal, and the sender's signature. Neither is built (bug Z4804).
//!
//! One account can spend 100. Its owner may sign up to three rivals for its first slot, and one transfer for the next. One seat
//! gets a new key, which closes the founders' committee. A *seal* then names a *base*, which is a checkpoint, and a *list* of
//! the transfers that were still open. Once it is open, the attacker can make any certificate or checkpoint of the founders.
//!
//! The drafter is hostile, any certificate or bond may be hidden, and any validator may hear late. The designs that have no
//! list still get a base, and the same moment. Lanes, paging and a second seal are left out, and an admission is one step.

mod promises;
mod rules;
mod steps;

pub use promises::*;
pub use steps::Step;

use crate::{HONEST, Set};

/// A transfer of 1, in the first slot.
pub const A: Set = 1;
/// A rival of 10.
pub const B: Set = 2;
/// A rival of 50.
pub const C: Set = 4;
/// A rival of 1, which the owner never signs.
const STOLEN: Set = 8;
/// A transfer of 95 in the next slot. It is funded only after [`A`].
pub const NEXT: Set = 16;

const FIRST_SLOT: Set = A | B | C | STOLEN;

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// When a sealed committee's certificate is taken.
    pub design: Design,
    /// What the owner may sign.
    pub signs: Set,
    /// How many disks may be lost, besides that of the seat with the new key.
    pub disks: u8,
    /// Whether the founders' keys leak. If not, the owner has signed everything at the start.
    pub leaks: bool,
    /// Whether validators restart.
    pub restarts: bool,
    /// Whether 0.1.1 founded the network, so that a lock may have dropped its heaviest rival.
    pub is_old: bool,
    /// Whether the promises bind even for an owner that had signed rivals before the seal.
    pub is_strict: bool,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// What a sealed committee's certificate needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Design {
    /// Its transfer is listed.
    #[default]
    Seal,
    /// The sender's signature, from this validator's own lock. That alone changes no format.
    OwnSignature,
    /// The same, from any peer. Validators keep the signatures of their stocks, and of all that they settle.
    PeersSignature,
    /// The same, from the receipt, as if every receipt had always held it.
    CarriedSignature,
}

/// A weakened rule. A number is that of the second reading's flaw, whose cure is taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Flaw 1. A backer takes the list on as locks.
    ListBecomesLocks,
    /// Flaw 2. A delivery is called settled only while that very transfer is remembered.
    DeliveryNeedsMemory,
    /// Flaw 3. A sealed receipt is an error, so a shop never delivers it.
    SealedIsAnError,
    /// Flaw 4. On an old network too, `has_more` admits only what is lighter than the two that were kept.
    OldLocksKeptTheHeaviest,
    /// Flaw 5. A lock of the stock must be listed, even once it is out of reach.
    DemandsUnfundedLocks,
    /// Flaw 6. The list may hold slots that the base has passed.
    ListsPassedLocks,
    /// Flaw 6. A restart takes a new stock.
    StockIsNotLogged,
    /// Flaw 7. Building a checkpoint deletes the list.
    BuildDropsList,
    /// Flaw 7. An admission does not wait for the list.
    AdmitsWithoutList,
    /// The cure of 7 as it was written: an admission waits only for the list of a final seal.
    InheritsOnlyAFinalList,
    /// The cure of 1 as it was written: the list bars votes as a lock would, so two listed rivals bar each other.
    RivalsBarEachOther,
    /// The cure of 1 as it was written: only a lock withholds the permit to vote again for what has settled.
    PermitPassesTheList,
    /// The list bars no vote.
    BarsNothing,
    /// The list need not cover the stock's locks.
    ListOmitsLocks,
    /// The base need not cover what had settled.
    BaseOmitsSettled,
    /// A listed entry is taken before the base is held.
    BaseIsNotFirst,
    /// A sealed committee's checkpoint is installed.
    TakesSealedCheckpoint,
    /// One that hears of the seal late does not look at its log again.
    NoRecheck,
}

/// A validator's locks, or a list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Held {
    /// The signed transfers.
    pub set: Set,
    /// Whether a rival for the first slot is said to have been dropped.
    pub has_more: bool,
}

/// What a roster says that the founders may still settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Seal {
    /// What was open.
    pub list: Held,
    /// What had settled.
    pub base: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Seat {
    is_voting: bool,
    has_recovered: bool,
    committee: u8,
    obeys: bool,
    locks: Held,
    settled: Set,
    /// What it settled on the founders' word, and has not yet judged by the seal.
    unchecked: Set,
    permits: Set,
    /// What it can still find in its log. Only one flaw reads this.
    remembered: Set,
    /// The senders' signatures that it keeps beside its locks. Only one design has any.
    signatures: Set,
    /// In each committee, its votes that may yet join another honest one.
    votes: [Set; 2],
    /// What it had locked and settled when it took stock.
    stock: Option<(Held, Set)>,
    has_list: bool,
    /// Whether it has signed for the draft's next stage.
    has_signed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Stage {
    #[default]
    Draft,
    Bound,
    Final,
    Open,
}

/// The honest validators, which are sorted since they are alike, and all that has been signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    seats: [Seat; HONEST],
    committee: u8,
    signed: Set,
    /// Each committee's true certificates, and its largest true checkpoint.
    certified: [Set; 2],
    checkpoints: [Set; 2],
    draft: Option<Seal>,
    stage: Stage,
    disks: u8,
    has_old_rivals: bool,
    has_forged: bool,
    has_lost_by_recheck: bool,
}

fn each(set: Set) -> impl Iterator<Item = Set> + Clone {
    [A, B, C, STOLEN, NEXT]
        .into_iter()
        .filter(move |one| set & one != 0)
}

fn subsets(set: Set) -> impl Iterator<Item = Set> + Clone {
    (0..=set).filter(move |&part| crate::contains(set, part))
}

/// Every transfer in the slots of `set`.
fn slots_of(set: Set) -> Set {
    (set & NEXT) | if set & FIRST_SLOT == 0 { 0 } else { FIRST_SLOT }
}

fn has_rivals(set: Set) -> bool {
    (set & FIRST_SLOT).count_ones() > 1
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}
