//! Two processes with one key, a row that can be given back to either at any time, and the peers that remember fences.
//!
//! [`crate::anchor`] shows that only the row's holder votes, and [`crate::payments`] that a recovery makes up for every vote from
//! before its fence. So a process is *stale* here if the other has voted since its fence. Liars report, and know of no successor.
//! A request for a report may arrive at any later time. A start is a break like any other.

use crate::{Set, Time, members};
use stateright::{Model, Property};

/// No process votes while it is stale.
pub const NO_STALE_VOTE: &str = "no stale vote";
/// A process that has joined with the latest fence gets every honest peer's consent, and those are enough.
pub const NEVER_SHUT_OUT: &str = "never shut out";

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many validators there are.
    pub size: usize,
    /// How many of them lie.
    pub liars: usize,
    /// How many times an honest peer may forget a successor, as on an older build. [`crate::tenure`] shows that no other does.
    pub disks: usize,
    /// How many fences may be taken.
    pub fences: Time,
    /// Whether the second process has a whole copy of the first one's store.
    pub is_copy: bool,
    /// Whether a restored row gives itself away, so that it must be claimed.
    pub sees_restores: bool,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A row with the right head is no break.
    HeadIsEnough,
    /// A roll call needs one answer fewer.
    FewAnswers,
    /// Answers from before a break count after it.
    KeepAnswers,
    /// A recovery goes on with its fence after a break.
    KeepFence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    fence: Time,
    /// Who has reported, while it recovers.
    reports: Option<Set>,
    has_joined: bool,
    /// Who has consented, during a roll call.
    answers: Option<Set>,
    is_stale: bool,
}

/// The processes, the row, and the honest peers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    processes: [Process; 2],
    holder: usize,
    /// The latest fence that each honest peer was asked for.
    asked: Vec<Time>,
    clock: Time,
    disks: usize,
    has_stale_vote: bool,
}

/// What happens to one process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It claims the row, and takes a fence.
    Claim,
    /// The row is restored to its head.
    Restore,
    /// This peer logs its fence, and reports.
    Report(usize),
    /// The row confirms that it has joined.
    Join,
    /// This peer answers its roll call.
    Answer(usize),
    /// A vote leaves.
    Vote,
    /// This peer forgets.
    LoseDisk(usize),
}

impl Scenario {
    fn faults(&self) -> usize {
        (self.size - 1) / 3
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn answers_needed(&self) -> usize {
        self.size - self.faults() - 1 - usize::from(self.has(Flaw::FewAnswers))
    }

    fn on_break(&self, process: &mut Process) {
        let kept = process.answers.filter(|_| self.has(Flaw::KeepAnswers));
        process.answers = Some(kept.unwrap_or(0));
        process.reports = process.reports.filter(|_| self.has(Flaw::KeepFence));
    }
}

impl World {
    /// Honest peers are all alike, so worlds that differ only in their order are one.
    fn with_peers_sorted(mut self) -> Self {
        let mut sets: Vec<_> = (self.processes.iter_mut())
            .flat_map(|process| [&mut process.reports, &mut process.answers])
            .flatten()
            .collect();
        let mut order: Vec<_> = (0..self.asked.len()).collect();
        order.sort_by_key(|&peer| {
            (
                self.asked[peer],
                sets.iter().fold(0, |key, set| key << 1 | **set >> peer & 1),
            )
        });
        for set in &mut sets {
            **set = (order.iter().rev()).fold(0, |sorted, peer| sorted << 1 | **set >> peer & 1);
        }
        self.asked.sort_unstable();
        self
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World {
            processes: [true, self.is_copy].map(|has_joined| Process {
                has_joined,
                ..Process::default()
            }),
            holder: 0,
            asked: vec![0; self.size - 1 - self.liars],
            clock: 0,
            disks: self.disks,
            has_stale_vote: false,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        for me in 0..2 {
            actions.extend(
                [Step::Claim, Step::Restore, Step::Join, Step::Vote].map(|step| (me, step)),
            );
            for peer in 0..world.asked.len() {
                actions.extend(
                    [Step::Report, Step::Answer, Step::LoseDisk].map(|step| (me, step(peer))),
                );
            }
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let mut next = world.clone();
        let (process, holds) = (&mut next.processes[me], world.holder == me);
        let with_liars = |peers: Set| members(peers).count() + self.liars;
        match step {
            Step::Claim if world.clock < self.fences => {
                (next.holder, next.clock) = (me, world.clock + 1);
                *process = Process {
                    fence: next.clock,
                    reports: Some(0),
                    ..Process::default()
                };
            }
            // A copy needs no restore, as long as the row has not moved on.
            Step::Restore
                if !self.sees_restores || holds || (world.clock == 0 && !process.is_stale) =>
            {
                next.holder = me;
                if !self.has(Flaw::HeadIsEnough) {
                    self.on_break(process);
                }
            }
            Step::Report(peer) => {
                next.asked[peer] = world.asked[peer].max(process.fence);
                process.reports = process.reports.map(|peers| peers | 1 << peer);
            }
            Step::Join if holds && with_liars(process.reports?) > 2 * self.faults() => {
                (process.reports, process.has_joined) = (None, true);
            }
            Step::Answer(peer) if world.asked[peer] <= process.fence => {
                *process.answers.as_mut()? |= 1 << peer;
            }
            Step::Vote if holds && process.has_joined => {
                if (process.answers.take())
                    .is_some_and(|peers| with_liars(peers) < self.answers_needed())
                {
                    return None;
                }
                next.has_stale_vote |= process.is_stale;
                next.processes[1 - me].is_stale = true;
            }
            Step::LoseDisk(peer) => {
                (next.disks, next.asked[peer]) = (world.disks.checked_sub(1)?, 0)
            }
            _ => return None,
        }
        Some(next.with_peers_sorted())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_VOTE, |_, world: &World| !world.has_stale_vote),
            Property::always(NEVER_SHUT_OUT, |scenario: &Self, world: &World| {
                let [first, second] = world.processes.map(|process| process.fence);
                let consents = world
                    .asked
                    .iter()
                    .filter(|&&asked| asked <= first.max(second));
                consents.count() >= scenario.answers_needed()
            }),
        ]
    }
}
