//! What a validator may sign for a seal, and how many seals the liar can keep back.
//!
//! There are two slots, each with a certified transfer and a rival. The liar makes every offer. It shows any validator any entry,
//! whose batch may carry the other slot's rival uncertified, and it delivers any seal to anyone or nobody.
//! One more entry certifies both transfers. If they are one run, only it can certify the second.

use crate::{ENOUGH, HONEST, Set, contains};
use stateright::{Model, Property};

/// No validator settles a transfer that is not certified.
pub const ONLY_CERTIFIED: &str = "only certified transfers settle";

/// Unless a signer restarts, the liar has at most one fresh seal with a transfer that no honest validator holds.
pub const ONE_HIDDEN: &str = "one hidden seal";

/// Whoever holds a seal can settle all of it, though every other entry is withheld.
pub const SETTLES_ALONE: &str = "a seal's receipts settle by themselves";

/// A validator has a receipt for all that it has settled.
pub const RECEIPTED: &str = "all that settles has a receipt";

/// A transfer is a bit, and its rival is the next.
const CERTIFIED: Set = 0b0101;
const SECOND: Set = 0b0100;

/// Every set with at most one transfer for each slot.
const OFFERS: [Set; 8] = [
    0b0001, 0b0010, 0b0100, 0b1000, 0b0101, 0b0110, 0b1001, 0b1010,
];

/// Each entry's batch. Its certificate covers only what is certified.
const BATCHES: [Set; 3] = [0b1001, 0b0110, 0b0101];

/// The rules that are searched.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
    /// Whether the two slots are one sender's run.
    pub is_one_run: bool,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A transfer counts as proven if its slot has settled.
    SlotIsProof,
    /// All that an entry carries counts as proven.
    CarriedIsProof,
    /// A maker's next offer is signed while its last may be hidden.
    NoWait,
    /// `f + 1` signatures make a seal.
    FewSigners,
    /// Any part of a certified run is signed.
    PartOfARun,
    /// A seal settles transfers, and is no receipt for them (Z471).
    NoReceipt,
}

/// One honest validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    noted: Set,
    settled: Set,
    receipts: Set,
    /// The last offer that it signed, while that is fresh.
    last: Set,
    /// The fresh offers that the liar has its signature for, by their places in [`OFFERS`].
    signed: Set,
}

/// The honest validators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    validators: [Validator; HONEST],
}

/// What happens at one validator.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It verifies the entry with this batch, and only notes it.
    Note(Set),
    /// It logs that entry.
    Learn(Set),
    /// It signs the offer at this place.
    Sign(usize),
    /// It is given the seal of that offer.
    TakeSeal(usize),
}

impl Scenario {
    fn is_sealed(&self, world: &World, offer: usize) -> bool {
        let signers = (world.validators.iter()).filter(|one| contains(one.signed, 1 << offer));
        signers.count() >= ENOUGH - usize::from(self.flaw == Some(Flaw::FewSigners))
    }

    fn lacks_its_start(&self, transfers: Set) -> bool {
        self.is_one_run && transfers & CERTIFIED == SECOND
    }

    fn may_sign(&self, validator: &Validator, offer: Set) -> bool {
        let mut proven = validator.noted | validator.settled;
        if self.flaw == Some(Flaw::SlotIsProof) {
            proven |= (validator.settled & CERTIFIED) << 1;
        }
        contains(proven, offer)
            && (!self.lacks_its_start(offer) || self.flaw == Some(Flaw::PartOfARun))
            && (contains(validator.settled, validator.last) || self.flaw == Some(Flaw::NoWait))
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Self::Action>) {
        let entries = BATCHES
            .into_iter()
            .filter(|&batch| !self.lacks_its_start(batch))
            .flat_map(|batch| [Step::Note(batch), Step::Learn(batch)]);
        let offers = (0..OFFERS.len()).flat_map(|offer| [Step::Sign(offer), Step::TakeSeal(offer)]);
        for step in entries.chain(offers) {
            actions.extend((0..HONEST).map(|me| (me, step)));
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let mut next = world.clone();
        let validator = &mut next.validators[me];
        match step {
            Step::Note(batch) if self.flaw == Some(Flaw::CarriedIsProof) => {
                validator.noted |= batch
            }
            Step::Note(batch) => validator.noted |= batch & CERTIFIED,
            Step::Learn(batch) => validator.settled |= batch & CERTIFIED,
            Step::Sign(offer) if self.may_sign(validator, OFFERS[offer]) => {
                validator.last = OFFERS[offer];
                validator.signed |= 1 << offer;
            }
            Step::TakeSeal(offer) if self.is_sealed(world, offer) => {
                validator.settled |= OFFERS[offer]
            }
            Step::Sign(_) | Step::TakeSeal(_) => return None,
        }
        if !matches!(
            (step, self.flaw),
            (Step::TakeSeal(_), Some(Flaw::NoReceipt))
        ) {
            validator.receipts |= validator.settled & !world.validators[me].settled;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn held(world: &World) -> Set {
            world
                .validators
                .iter()
                .fold(0, |held, one| held | one.settled)
        }
        vec![
            Property::always(ONLY_CERTIFIED, |_, world| contains(CERTIFIED, held(world))),
            Property::always(RECEIPTED, |_, world: &World| {
                (world.validators.iter()).all(|one| contains(one.receipts, one.settled))
            }),
            Property::always(SETTLES_ALONE, |scenario: &Self, world: &World| {
                let mut sealed =
                    (0..OFFERS.len()).filter(|&offer| scenario.is_sealed(world, offer));
                !sealed.any(|offer| scenario.lacks_its_start(OFFERS[offer]))
            }),
            Property::always(ONE_HIDDEN, |scenario: &Self, world: &World| {
                let is_hidden = |&offer: &usize| {
                    scenario.is_sealed(world, offer) && !contains(held(world), OFFERS[offer])
                };
                (0..OFFERS.len()).filter(is_hidden).count() <= 1
            }),
        ]
    }
}
