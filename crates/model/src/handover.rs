//! Seats that go to new keys, as `handover.rs` in `lantern-safety` has it.
//!
//! There is one slot, and two batches for it, or one batch and a read. Each is tried in every committee and at every date, and so
//! is each opening. Hostile keys sign and report whatever helps, and may be in other seats in each committee. Nothing settles,
//! retired processes run for ever, and any disk may be lost. Rosters form one chain. Doubts and checkpoints are left out.

use crate::{Set, Time, members};
use stateright::{Model, Property};

/// No two transfers are certified for the slot, and no quorum of barriers lacks one that was certified before the read.
pub const UNIQUE_AND_FRESH: &str = "unique and fresh";

/// Stands for a hostile key in a committee. Honest ones are numbered from 0 to 6.
pub const LIAR: u8 = 7;

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A validator votes in a committee that it has closed.
    VotesWhenClosed,
    /// Or signs a barrier in one.
    BarriersWhenClosed,
    /// It reports to a newcomer without having logged that one's opening.
    ReportsWithoutClosing,
    /// It reports to a newcomer only the locks that are behind the fence.
    ReportsByTime,
    /// A report does not carry the newest final roster.
    ReportsOmitRosters,
    /// `2f` reports are enough.
    FewReports,
    /// A recovery ends while a change of keys is final and not open.
    JoinsBeforeOpening,
    /// A newcomer that has lost its disk counts its predecessors again.
    TakesOverTwice,
    /// A seat's report still counts once the seat means another key.
    MixesCommittees,
}

/// What is searched.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// Each committee's keys, by seat. There are at most three.
    pub committees: &'static [&'static [u8]],
    /// How many disks may be lost.
    pub disks: u8,
    /// The rule that is weakened, if any.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    TakingOver,
    Recovering,
    Voting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    phase: Phase,
    /// The newest committee that it has logged as open, and as final.
    open: u8,
    decided: u8,
    /// The committee that it counts, and the seats there that have reported.
    peers: u8,
    heard: Set,
    fence: Time,
    locks: Set,
    adopted: Set,
}

/// A batch, a read or an opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Paper {
    committee: u8,
    date: Time,
    /// The seats whose honest keys have signed it.
    signers: Set,
}

/// Every process, and all that has been signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    processes: [Process; LIAR as usize],
    batches: [Paper; 2],
    /// Whether the second of those is a read.
    is_read: bool,
    openings: [Paper; 2],
    now: Time,
}

/// What a key does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Votes on this batch, or signs the read's barrier without the first batch's transfer.
    Sign(usize),
    /// Logs the next roster as final, and signs its opening.
    SignOpening,
    /// Logs that the next roster has opened.
    Learn,
    /// Loses its disk.
    Wipe,
    /// In a handover, turns to the other committee that it may count.
    Turn,
    /// Adopts the report from this seat.
    Hear(usize),
    /// Begins to vote.
    Join,
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn keys(&self, committee: u8) -> &[u8] {
        self.committees[usize::from(committee)]
    }

    fn seat(&self, key: usize, committee: u8) -> Option<usize> {
        (self.keys(committee).iter()).position(|&it| usize::from(it) == key)
    }

    fn born(&self, key: usize) -> Option<u8> {
        (0..self.committees.len() as u8).find(|&it| self.seat(key, it).is_some())
    }

    fn faults(&self) -> usize {
        (self.keys(0).len() - 1) / 3
    }

    /// How many seats of `committee` are hostile, or among these.
    fn with_liars(&self, seats: Set, committee: u8) -> usize {
        let keys = self.keys(committee).iter().enumerate();
        keys.filter(|&(seat, &key)| key == LIAR || seats >> seat & 1 == 1)
            .count()
    }

    fn has_quorum(&self, paper: Paper) -> bool {
        self.with_liars(paper.signers, paper.committee) >= self.keys(0).len() - self.faults()
    }

    fn turn(&self, process: &mut Process, to: u8) {
        let differs = |&seat: &usize| self.keys(to)[seat] != self.keys(process.peers)[seat];
        let stale = members(process.heard)
            .filter(differs)
            .fold(0, |set, seat| set | 1 << seat);
        let liar = self.seat(LIAR.into(), process.peers);
        match self.has(Flaw::MixesCommittees) {
            true => process.heard |= liar.map_or(0, |seat| 1 << seat),
            false => process.heard &= !stale,
        }
        process.peers = to;
    }

    fn sign(&self, state: &mut State, key: usize, which: usize) -> Option<()> {
        let (process, paper) = (&mut state.processes[key], state.batches[which]);
        let is_read = state.is_read && which == 1;
        let flaw = if is_read {
            Flaw::BarriersWhenClosed
        } else {
            Flaw::VotesWhenClosed
        };
        let serves =
            paper.committee == process.open || (paper.committee < process.open && self.has(flaw));
        let is_valid = match is_read {
            true => self.has_quorum(state.batches[0]) && process.locks == 0,
            false => {
                (process.fence + 1..=state.now).contains(&paper.date)
                    && process.locks & !(1 << which) == 0
            }
        };
        process.locks |= u8::from(!is_read) << which;
        state.batches[which].signers |= 1 << self.seat(key, paper.committee)?;
        (serves && is_valid && !self.has_quorum(paper)).then_some(())
    }

    fn hear(&self, state: &mut State, key: usize, seat: usize) -> Option<()> {
        let (mut asker, born) = (state.processes[key], self.born(key)?);
        let reporter = (state.processes).get_mut(usize::from(self.keys(asker.peers)[seat]))?;
        let knows_asker =
            self.seat(key, reporter.open).is_some() || self.has(Flaw::ReportsWithoutClosing);
        (reporter.phase == Phase::Voting && knows_asker && asker.heard >> seat & 1 == 0)
            .then_some(())?;
        if !self.has(Flaw::ReportsOmitRosters) {
            (reporter.open <= asker.open).then_some(())?;
            asker.decided = asker.decided.max(reporter.decided);
        }

        reporter.fence = reporter.fence.max(asker.fence);
        let tells_all = born > 0 && !self.has(Flaw::ReportsByTime);
        let due = (0..2).filter(|&which| tells_all || state.batches[which].date <= asker.fence);
        let told = reporter.locks & due.fold(reporter.adopted, |set, which| set | 1 << which);
        asker.locks |= told;
        asker.adopted |= told;
        asker.heard |= 1 << seat;
        state.processes[key] = asker;
        Some(())
    }

    fn may_join(&self, key: usize, process: &Process) -> bool {
        let reports = self.with_liars(process.heard, process.peers);
        self.seat(key, process.open).is_some()
            && (process.decided == process.open || self.has(Flaw::JoinsBeforeOpening))
            && reports + usize::from(self.has(Flaw::FewReports)) > 2 * self.faults()
    }
}

impl Model for Scenario {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let mut start = State {
            now: 1,
            ..State::default()
        };
        for key in (0..LIAR.into()).filter(|&key| self.born(key) == Some(0)) {
            start.processes[key].phase = Phase::Voting;
        }
        start.openings[1].committee = 1;

        let (committees, dates) = (self.committees.len() as u8, self.disks + 1);
        let mut states = vec![start];
        let mut vary = |count: u8, set: fn(&mut State, u8)| {
            let each = |(mut state, choice)| {
                set(&mut state, choice);
                state
            };
            let choices =
                (states.iter()).flat_map(|it| (0..count).map(|choice| (it.clone(), choice)));
            states = choices.map(each).collect();
        };
        vary(2, |state, it| state.is_read = it == 1);
        vary(committees, |state, it| state.batches[0].committee = it);
        vary(committees, |state, it| state.batches[1].committee = it);
        vary(dates, |state, it| state.batches[0].date = it + 1);
        vary(dates, |state, it| state.batches[1].date = it + 1);
        vary(dates, |state, it| state.openings[0].date = it + 1);
        vary(if committees > 2 { dates } else { 1 }, |state, it| {
            state.openings[1].date = it + 1
        });

        // A read has no date, and two batches can be taken in either order.
        states.retain(
            |State {
                 batches: [a, b],
                 is_read,
                 ..
             }| match is_read {
                true => b.date == 1,
                false => (a.committee, a.date) <= (b.committee, b.date),
            },
        );
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        for key in (0..LIAR.into()).filter(|&key| self.born(key).is_some()) {
            let own = match state.processes[key].phase {
                Phase::Voting => vec![Sign(0), Sign(1), SignOpening],
                _ => (0..self.keys(0).len())
                    .map(Hear)
                    .chain([Turn, Join])
                    .collect(),
            };
            actions.extend(own.into_iter().chain([Learn, Wipe]).map(|it| (key, it)));
        }
    }

    fn next_state(&self, state: &State, (key, action): Self::Action) -> Option<State> {
        let (mut state, born) = (state.clone(), self.born(key)?);
        let process = &mut state.processes[key];
        let opening =
            state.openings[..self.committees.len() - 1].get_mut(usize::from(process.open));
        match action {
            Action::Sign(which) => self.sign(&mut state, key, which)?,
            Action::Hear(seat) => self.hear(&mut state, key, seat)?,
            Action::SignOpening => {
                let opening =
                    opening.filter(|it| (process.fence + 1..=state.now).contains(&it.date))?;
                opening.signers |= 1 << self.seat(key, process.open)?;
                if self.has_quorum(*opening) {
                    opening.signers = Set::MAX;
                }
                process.decided = process.open + 1;
            }
            Action::Learn => {
                opening.filter(|it| self.has_quorum(**it))?;
                process.open += 1;
                process.decided = process.open;
                self.turn(process, process.open);
            }
            Action::Wipe => {
                (state.now <= self.disks).then_some(())?;
                let takes_over = born > 0 && self.has(Flaw::TakesOverTwice);
                *process = Process {
                    phase: if takes_over {
                        Phase::TakingOver
                    } else {
                        Phase::Recovering
                    },
                    fence: state.now,
                    ..Process::default()
                };
                state.now += 1;
            }
            Action::Turn => {
                (process.phase == Phase::TakingOver && process.open == born).then_some(())?;
                self.turn(process, born - u8::from(process.peers == born));
            }
            Action::Join => {
                self.may_join(key, process).then_some(())?;
                (process.phase, process.heard, process.peers) = (Phase::Voting, 0, process.open);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let holds =
            |model: &Self, state: &State| !state.batches.iter().all(|&it| model.has_quorum(it));
        vec![Property::always(UNIQUE_AND_FRESH, holds)]
    }
}
