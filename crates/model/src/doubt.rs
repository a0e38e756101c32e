//! How many reports end a recovery or a doubt, and how many forgetful disks that survives.
//!
//! A payment has been certified by `f` liars and `n - 2f` honest voters, and withheld. The liars, and the `f` honest validators
//! that never saw it, always report as voters with no lock, which is the worst case. Each honest voter may go back or lose its
//! disk any number of times, and its operator may begin a needless recovery. The budget is of disks that have failed *at once*: each
//! counts until its validator votes again. Fences are left to [`crate::payments`].
//!
//! The voters are alike, and until one votes without its lock, what it has heard affects no other. So only the first keeps a roll.

use stateright::{Model, Property};

/// No voter of the payment ever votes again without its lock.
pub const LOCK_KEPT: &str = "lock kept";

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many validators there are.
    pub size: usize,
    /// How many peers may be missing when a doubt ends.
    pub missing: usize,
    /// How many disks may be old or lost at once.
    pub disks: usize,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Reports from `2f` voters are enough.
    FewVoters,
    /// Any peer that recovers is excused, even on a whole store.
    ExcuseAnyRecovery,
    /// A word counts as soon as it is given, and for good. This was bug Z301.
    NoRollCall,
    /// Each word must be confirmed, but not for the same moment as the others.
    NoCommonMoment,
    /// A spell is something that a restored disk can repeat, such as a position.
    SpellsRepeat,
    /// A word takes the spell that its peer names next, and not one that it had named before.
    SpellAfterWord,
}

/// One honest voter of the payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Voter {
    /// Any report of its own holds the lock.
    HasLock,
    /// It recovers on a store that has the lock, and gives no report.
    RecoversNeedlessly,
    /// Its disk has gone back unnoticed.
    Doubts,
    /// Its store is empty, or proved old.
    Lost,
}

impl Voter {
    fn has_forgotten(self) -> bool {
        matches!(self, Self::Doubts | Self::Lost)
    }
}

/// An excuse, or a report in doubt with no lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Word {
    is_report: bool,
    /// Whether its spell is the one that its peer would name now.
    is_current: bool,
    /// Whether it was taken before the moment.
    is_in_time: bool,
    /// Whether its peer has named that spell again since the moment.
    is_confirmed: bool,
}

/// What the first voter has heard from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Heard {
    knows_spell: bool,
    has_reported: bool,
    word: Option<Word>,
}

/// The honest voters, and the first one's roll.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    voters: Vec<Voter>,
    roll: Vec<Heard>,
}

/// One voter's step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Its disk goes back unnoticed.
    GoBack,
    /// It loses its disk, or is shown that it is old.
    LoseDisk,
    /// Its operator runs `lantern recover` for no reason.
    Recover,
    /// It votes again, with the lock.
    Join,
    /// It tells the first voter its spell.
    NameSpell,
    /// It answers the first voter's question.
    Answer,
    /// The first voter picks the moment at which all words must have held. The real rule tries every one.
    PickMoment,
}

impl Scenario {
    fn faults(&self) -> usize {
        (self.size - 1) / 3
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_join_without_lock(&self, world: &World) -> bool {
        let count =
            |is_so: &dyn Fn(&Heard) -> bool| world.roll.iter().filter(|one| is_so(one)).count();
        let holds = |word: Word| word.is_confirmed || self.has(Flaw::NoRollCall);
        let voters = 2 * self.faults();
        let needed = voters + usize::from(!self.has(Flaw::FewVoters));
        let missing = self.size - 1 - voters - count(&|heard| heard.word.is_some_and(holds));
        let reports = voters + count(&|heard| heard.has_reported);
        match world.voters[0] {
            Voter::HasLock | Voter::RecoversNeedlessly => false,
            Voter::Lost => voters >= needed,
            Voter::Doubts => voters >= needed || (reports >= needed && missing <= self.missing),
        }
    }

    /// Ends the spell of voter `me`, if it was in one.
    fn change(&self, world: &mut World, me: usize, voter: Voter) {
        world.voters[me] = voter;
        if me == 0 {
            world.roll.fill(Heard::default());
        } else if !self.has(Flaw::SpellsRepeat) {
            let heard = &mut world.roll[me];
            heard.knows_spell = false;
            if let Some(word) = &mut heard.word {
                word.is_current = false;
            }
        }
    }

    /// An answer that holds the lock is left out, since it can only help.
    fn answer(&self, heard: &mut Heard, peer: Voter) -> Option<()> {
        let is_report = match peer {
            Voter::HasLock => return None,
            Voter::RecoversNeedlessly if !self.has(Flaw::ExcuseAnyRecovery) => return None,
            Voter::RecoversNeedlessly | Voter::Lost => false,
            Voter::Doubts => true,
        };
        heard.has_reported |= is_report;
        heard.word = Some(Word {
            is_report,
            is_current: heard.knows_spell,
            is_in_time: self.has(Flaw::NoCommonMoment),
            is_confirmed: false,
        });
        Some(())
    }

    fn name_spell(&self, heard: &mut Heard) {
        heard.knows_spell = true;
        if let Some(word) = &mut heard.word {
            word.is_confirmed |= word.is_current && word.is_in_time;
            word.is_current |= self.has(Flaw::SpellAfterWord) && !word.is_in_time;
        }
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        let voters = self.size - 2 * self.faults();
        vec![World {
            voters: vec![Voter::HasLock; voters],
            roll: vec![Heard::default(); voters],
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        use Step::*;
        for me in 0..world.voters.len() {
            actions.extend([GoBack, LoseDisk, Recover, Join].map(|step| (me, step)));
            match me {
                0 => actions.push((me, PickMoment)),
                _ if world.voters[0] == Voter::Doubts => {
                    actions.extend([(me, NameSpell), (me, Answer)])
                }
                _ => {}
            }
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let mut next = world.clone();
        let voter = world.voters[me];
        match step {
            Step::GoBack => self.change(&mut next, me, Voter::Doubts),
            Step::LoseDisk => self.change(&mut next, me, Voter::Lost),
            Step::Recover if voter.has_forgotten() => return None,
            Step::Recover => self.change(&mut next, me, Voter::RecoversNeedlessly),
            Step::Join if world.voters.iter().all(|one| one.has_forgotten()) => return None,
            Step::Join => self.change(&mut next, me, Voter::HasLock),
            Step::NameSpell if voter == Voter::HasLock => return None,
            Step::NameSpell => self.name_spell(&mut next.roll[me]),
            Step::Answer => self.answer(&mut next.roll[me], voter)?,
            Step::PickMoment => {
                for word in next.roll.iter_mut().flat_map(|heard| &mut heard.word) {
                    (word.is_in_time, word.is_confirmed) = (true, false);
                }
            }
        }
        let failed = next.voters.iter().filter(|one| one.has_forgotten()).count();
        (failed <= self.disks).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(
            LOCK_KEPT,
            |scenario: &Self, world: &World| !scenario.may_join_without_lock(world),
        )]
    }
}
