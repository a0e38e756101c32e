//! Choosing one roster from two drafts, with lost disks.
//!
//! Operators approve either draft at any time, and the liar shows any bond to anyone, or to nobody. A roster's opening is left
//! out, since it follows a final roster and so cannot fork.

use crate::{ENOUGH, HONEST, Set};
use stateright::{Model, Property};

/// At most one draft is ever final.
pub const NO_FORK: &str = "no fork";

/// Whenever the honest validators all vote, they can make a draft final in one more turn, with the liar silent.
pub const NEVER_STUCK: &str = "never stuck";

/// The most turns that a scenario may have.
const TURNS: usize = 4;

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many turns pass.
    pub turns: u8,
    /// How many disks may be lost.
    pub disks: u8,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A validator backs a second draft in a turn.
    BacksTwice,
    /// It backs a rival of its bond's draft.
    BondDoesNotBind,
    /// An earlier bond replaces a later one.
    TakesAnyBond,
    /// No bond replaces its first.
    KeepsFirstBond,
    /// It commits in a turn that it has left.
    CommitsLate,
    /// After a lost disk, it signs in turns that it may have signed in.
    NoOwnFence,
    /// A report carries no bond.
    ReportsOmitBonds,
    /// A reporter goes on signing in the turns that the asker fenced.
    ReportersDoNotFence,
}

/// A turn, from one up, and a draft.
type Ballot = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    /// For each draft: the turn of its highest ballot, and whether that was a commitment.
    highest: [(u8, bool); 2],
    bond: Option<Ballot>,
    /// It signs in no turn up to this.
    fence: u8,
    /// While it recovers: the honest peers that have reported.
    reporters: Option<Set>,
}

/// The honest validators, and all that they have signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    validators: [Validator; HONEST],
    backings: Signers,
    commitments: Signers,
    turn: u8,
    disks: u8,
}

/// For each turn and draft: who has signed. A quorum is written as everyone, since it no longer matters who.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Signers([[Set; 2]; TURNS + 2]);

impl Signers {
    fn add(&mut self, (turn, draft): Ballot, signer: usize) {
        let signers = &mut self.0[usize::from(turn)][usize::from(draft)];
        *signers |= 1 << signer;
        if signers.count_ones() as usize >= ENOUGH {
            *signers = Set::MAX;
        }
    }

    fn has_quorum(&self, (turn, draft): Ballot) -> bool {
        self.0[usize::from(turn)][usize::from(draft)] == Set::MAX
    }
}

/// One validator's step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The next turn begins, for everyone.
    Wait,
    /// It backs a draft. Its clock may be slow, so that can be in any turn so far.
    Back(Ballot),
    /// It is shown a bond.
    Learn(Ballot),
    /// It commits to the draft of its bond.
    Commit,
    /// It loses its disk.
    LoseDisk,
    /// It gets this peer's report.
    Hear(usize),
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn learn(&self, validator: &mut Validator, bond: Option<Ballot>) {
        validator.bond = match self.flaw {
            Some(Flaw::TakesAnyBond) => bond.or(validator.bond),
            Some(Flaw::KeepsFirstBond) => validator.bond.or(bond),
            _ => validator.bond.max(bond),
        };
    }

    /// Whether all three can learn the latest bond, and then back and commit to its draft.
    fn can_finish(&self, world: &World) -> bool {
        let latest = world.validators.iter().filter_map(|it| it.bond).max();
        let ballot = (world.turn + 1, latest.map_or(0, |(_, draft)| draft));
        let steps = latest.map(Step::Learn).into_iter();
        let steps = steps.chain([Step::Back(ballot), Step::Learn(ballot), Step::Commit]);
        let mut actions = steps.flat_map(|step| (0..HONEST).map(move |me| (me, step)));
        let end = actions.try_fold(*world, |world, action| self.next_state(&world, action));
        end.is_some()
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        assert!(usize::from(self.turns) <= TURNS);
        vec![World {
            turn: 1,
            disks: self.disks,
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        actions.extend((world.turn < self.turns).then_some((0, Step::Wait)));
        for me in 0..HONEST {
            let ballots = (1..=world.turn).flat_map(|turn| [(turn, 0), (turn, 1)]);
            let steps = ballots.flat_map(|ballot| [Step::Back(ballot), Step::Learn(ballot)]);
            let steps = steps.chain([Step::Commit, Step::LoseDisk]);
            let steps = steps.chain((0..HONEST).map(Step::Hear));
            actions.extend(steps.map(|step| (me, step)));
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let (mut next, mut own) = (*world, world.validators[me]);
        let may_sign = |turn| own.reporters.is_none() && turn > own.fence;
        match step {
            Step::Wait => next.turn += 1,
            Step::Back((turn, draft)) => {
                let [ours, rival] = [draft, 1 - draft].map(usize::from);
                let rises = own.highest[rival] < (turn, false)
                    || (own.highest[rival] == (turn, false) && self.has(Flaw::BacksTwice));
                let is_free = own.bond.is_none_or(|(_, bound)| bound == draft)
                    || self.has(Flaw::BondDoesNotBind);
                (may_sign(turn) && rises && is_free).then_some(())?;
                own.highest[ours] = own.highest[ours].max((turn, false));
                next.backings.add((turn, draft), me);
            }
            Step::Learn(bond) => {
                world.backings.has_quorum(bond).then_some(())?;
                self.learn(&mut own, Some(bond));
            }
            Step::Commit => {
                let (turn, draft) = own.bond?;
                let [ours, rival] = [draft, 1 - draft].map(usize::from);
                let rises = own.highest[rival] < (turn, true) || self.has(Flaw::CommitsLate);
                (may_sign(turn) && rises).then_some(())?;
                own.highest[ours] = own.highest[ours].max((turn, true));
                next.commitments.add((turn, draft), me);
            }
            Step::LoseDisk => {
                next.disks = world.disks.checked_sub(1)?;
                own = Validator::default();
                own.reporters = Some(0);
                if !self.has(Flaw::NoOwnFence) {
                    own.fence = world.turn;
                }
            }
            Step::Hear(id) => {
                let peer = &mut next.validators[id];
                let reporters = own.reporters.filter(|_| peer.reporters.is_none())? | 1 << id;
                own.reporters = ((reporters.count_ones() as usize) < ENOUGH).then_some(reporters);
                if !self.has(Flaw::ReportersDoNotFence) {
                    peer.fence = peer.fence.max(own.fence);
                }
                if !self.has(Flaw::ReportsOmitBonds) {
                    self.learn(&mut own, peer.bond);
                }
            }
        }
        next.validators[me] = own;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, world: &World| {
                let is_final = |draft| {
                    (1..=world.turn).any(|turn| world.commitments.has_quorum((turn, draft)))
                };
                !(is_final(0) && is_final(1))
            }),
            Property::always(NEVER_STUCK, |scenario: &Self, world: &World| {
                world.validators.iter().any(|it| it.reporters.is_some())
                    || scenario.can_finish(world)
            }),
        ]
    }
}
