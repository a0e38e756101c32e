//! One scenario as an attack: where it begins, who may move, and which states are left out.

use super::{
    Case, Flaw,
    scenarios::{Key, Scenario},
    world::{Life, PROCESSES, Process, Stage, State, Step, fingerprint, highest},
};
use crate::attack::{Attack, letter};

pub struct Search<'a> {
    pub case: &'a Case,
    pub scenario: &'a Scenario,
    /// The goal is to admit every life and complete only the first quorum.
    pub seeks_progress: bool,
}

impl Attack for Search<'_> {
    type State = State;
    type Step = Step;
    type Key = u128;

    fn first_state(&self) -> State {
        let mut state = State::default();
        let processes = &self.scenario.processes;
        for (p, &(seat, life)) in processes.iter().enumerate() {
            let is_founder = life == 0 && !processes[..p].contains(&(seat, 0));
            let skips = self.case.has(Flaw::NewcomerNotAdmitted) && life % 8 == 0;
            state.processes[p].is_full = is_founder && self.case.starts;
            state.processes[p].line = u8::from(is_founder && self.case.word_is_of_disk);
            state.processes[p].stage = match () {
                _ if is_founder || skips => Stage::Votes,
                _ if self.case.starts => Stage::Unborn,
                _ => Stage::Lost,
            };
        }
        state
    }

    fn key(&self, state: &State) -> u128 {
        fingerprint(state, self.scenario.processes.len())
    }

    fn is_won(&self, state: &State) -> bool {
        let processes = &state.processes[..self.scenario.processes.len()];
        let is_complete = |which: usize| state.signed[which] == self.scenario.lineups[which].needs;
        let is_in = |it: &Process| matches!(it.stage, Stage::Votes | Stage::Dead);
        is_complete(0)
            && if self.seeks_progress {
                processes.iter().all(is_in)
            } else {
                is_complete(1)
            }
    }

    fn moves(&self, state: &State) -> Vec<(Step, State)> {
        let mut next = Vec::new();
        for p in 0..self.scenario.processes.len() {
            match state.processes[p].stage {
                Stage::Votes => self.sign(state, p, &mut next),
                Stage::Unborn => self.start(state, p, &mut next),
                Stage::Lost | Stage::Doubts => {
                    next.extend(self.admit(state, p));
                    self.ask(state, p, &mut next);
                    self.lodge(state, p, &mut next);
                }
                Stage::Dead => {}
            }
            self.operate(state, p, &mut next);
        }
        next.retain(|(_, after)| self.is_within_bound(after) && !self.is_hopeless(after));
        next
    }

    fn describe(&self, path: &[Step]) -> String {
        let name_of = |seat: usize, life: Life| match life / 8 {
            0 => format!("{}{life}", letter(seat)),
            since => format!("{}{}(key {since})", letter(seat), life % 8),
        };
        let name = |p: usize| name_of(self.scenario.processes[p].0, self.scenario.processes[p].1);
        let mut lines = Vec::new();
        for (number, keys) in self.scenario.rosters.iter().enumerate() {
            let seats = |pick: &dyn Fn(&Key) -> bool| {
                String::from_iter((0..keys.len()).filter(|&it| pick(&keys[it])).map(letter))
            };
            let new = seats(&|key| number > 0 && usize::from(key.since) == number);
            lines.push(format!(
                "roster {number}: new keys [{new}], liars [{}]",
                seats(&|key| key.lies)
            ));
        }
        lines.extend(path.iter().map(|&step| match step {
            Step::Start(p, how) => format!("{} starts {how}", name(p)),
            Step::Other(p, what) => format!("{} {what}", name(p)),
            Step::Lodge(p, set) => {
                let others = Vec::from_iter((0..PROCESSES).filter(|q| set & 1 << q != 0).map(name))
                    .join(", ");
                format!(
                    "{} lodges a lineup with {others}{}",
                    name(p),
                    if self.case.at_once {
                        ", and is admitted"
                    } else {
                        ""
                    }
                )
            }
            Step::Report { to, by } => format!("{} reports to {}", name(by), name(to)),
            Step::Admit(p, how) => format!("{} is admitted {how}", name(p)),
            Step::Sign(p, 1) if self.case.read => {
                format!("{} signs a barrier that misses T", name(p))
            }
            Step::Sign(p, which) => format!("{} votes for {}", name(p), ["T", "U"][which]),
        }));
        lines.iter().map(|line| format!("\n  {line}")).collect()
    }
}

impl Search<'_> {
    /// A seat is impaired while a process that is not yet admitted runs there on an old or empty store, or beside another.
    fn is_within_bound(&self, state: &State) -> bool {
        let Some(bound) = self.case.impaired else {
            return true;
        };
        let mut seats = 0u8;
        for (it, &(seat, _)) in state.processes.iter().zip(&self.scenario.processes) {
            let counts = it.stage == Stage::Doubts
                || (it.stage == Stage::Lost && self.case.lost_is_impaired);
            seats |= u8::from(counts && !it.is_full) << seat;
        }
        seats.count_ones() as usize <= bound
    }

    /// Whether a signature that is still needed can never be given. Locks and floors only grow, so nothing lies beyond such a state.
    fn is_hopeless(&self, state: &State) -> bool {
        let case = self.case;
        let is_lost = |which: usize, seat: usize| {
            let lineup = &self.scenario.lineups[which];
            let mut named = state
                .processes
                .iter()
                .zip(&self.scenario.processes)
                .filter(|(_, it)| **it == (seat, lineup.lives[seat]));
            named.all(|(it, _)| {
                let mut later = *it;
                later.locks |= if case.has(Flaw::AdoptsNoLocks) {
                    0
                } else {
                    it.told_locks
                };
                later.floors = if case.has(Flaw::AdoptsNoFloors) {
                    it.floors
                } else {
                    highest(it.floors, it.told_floors)
                };
                it.stage == Stage::Dead || !self.accepts(&later, seat, which)
            })
        };
        let is_open = |which: usize, seat: usize| {
            self.scenario.lineups[which].needs & !state.signed[which] & 1 << seat != 0
        };
        let quorums = if self.seeks_progress { 1 } else { 2 };
        case.prunes
            && (0..quorums).any(|which| {
                (0..self.case.n).any(|seat| is_open(which, seat) && is_lost(which, seat))
            })
    }
}
