//! How many reports end a recovery or a doubt, and how many forgetful disks that survives.
//!
//! A payment has been certified by `f` liars and `n - 2f` honest voters, and withheld. The liars, and the `f` honest validators
//! that never saw it, always report as voters with no lock, which is the worst case. Each honest voter may go back or lose its
//! disk at any time, within a total budget, and its operator may begin a needless recovery. Fences are left to [`crate::payments`].

use crate::{Set, members};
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
    /// How many times a disk may go back or be lost.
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
}

/// One honest voter of the payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Voter {
    /// Any report of its own holds the lock.
    HasLock,
    /// It recovers on a store that has the lock, and gives no report.
    RecoversNeedlessly,
    Forgot {
        /// Whether its store is empty or proved old. Otherwise it doubts.
        knows: bool,
        /// The other forgetful voters that have reported to it in doubt.
        doubters: Set,
        /// The voters that it does not count as missing, though they gave no report.
        excused: Set,
    },
}

/// The honest voters, and how many more of their disks may fail.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    voters: Vec<Voter>,
    disks: usize,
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
    /// It gets this voter's answer.
    Hear(usize),
}

impl Scenario {
    fn faults(&self) -> usize {
        (self.size - 1) / 3
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_join_without_lock(&self, voter: &Voter) -> bool {
        let Voter::Forgot {
            knows,
            doubters,
            excused,
        } = *voter
        else {
            return false;
        };
        let voters = 2 * self.faults();
        let needed = voters + usize::from(!self.has(Flaw::FewVoters));
        let missing = self.size - 1 - voters - members(doubters | excused).count();
        let reports = voters + members(doubters).count();
        voters >= needed || (!knows && reports >= needed && missing <= self.missing)
    }

    /// What `voter` becomes on the answer of another, `peer`, which has this `index`.
    fn hear(&self, mut voter: Voter, index: usize, peer: Voter) -> Option<Voter> {
        let Voter::Forgot {
            doubters, excused, ..
        } = &mut voter
        else {
            return None;
        };
        match peer {
            Voter::HasLock => return Some(Voter::HasLock),
            Voter::RecoversNeedlessly if !self.has(Flaw::ExcuseAnyRecovery) => return None,
            Voter::RecoversNeedlessly | Voter::Forgot { knows: true, .. } => *excused |= 1 << index,
            Voter::Forgot { .. } => *doubters |= 1 << index,
        }
        Some(voter)
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World {
            voters: vec![Voter::HasLock; self.size - 2 * self.faults()],
            disks: self.disks,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        let voters = 0..world.voters.len();
        for me in voters.clone() {
            actions.extend([Step::GoBack, Step::LoseDisk, Step::Recover].map(|step| (me, step)));
            let others = voters.clone().filter(|peer| *peer != me);
            actions.extend(others.map(|peer| (me, Step::Hear(peer))));
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let mut next = world.clone();
        let voter = world.voters[me];
        next.voters[me] = match step {
            Step::GoBack | Step::LoseDisk => {
                next.disks = world.disks.checked_sub(1)?;
                Voter::Forgot {
                    knows: step == Step::LoseDisk,
                    doubters: 0,
                    excused: 0,
                }
            }
            Step::Recover => (voter == Voter::HasLock).then_some(Voter::RecoversNeedlessly)?,
            Step::Hear(peer) => self.hear(voter, peer, world.voters[peer])?,
        };
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(
            LOCK_KEPT,
            |scenario: &Self, world: &World| {
                !(world.voters.iter()).any(|voter| scenario.may_join_without_lock(voter))
            },
        )]
    }
}
