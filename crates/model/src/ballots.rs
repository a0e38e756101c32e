//! Rosters do not fork across lives (rule 10 of `journal/decisions/lineups.md`).
//!
//! Of four seats, one lies and signs everything. The other three have up to three new lives between them, which all run side by
//! side from empty disks, and are admitted by voters as in [`crate::lineups`]. The attacker wants four quorums, each under a lineup of its
//! choice: backings and commitments for draft X in turn 1, and both for draft Y in turn 1 or 2. Every operator approves both.

use crate::{
    ENOUGH, Finding, HONEST,
    attack::{self, Attack, letter},
};

/// The life that no process has. It leaves the seat out of a lineup.
const OUT: u8 = 7;

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A new life does not take on the latest bond in its reports.
    AdoptsNoBond,
    /// A new life signs in a turn that a reporter has signed in, as it can if most clocks have gone back to before that.
    AdoptsNoTurn,
    /// A ballot's lineup need not pass the floors.
    BallotsIgnoreFloors,
}

/// Looks for a fork, where each honest seat has so many new `lives`. They are at most three in all.
pub fn fork(lives: [u8; HONEST], flaw: Option<Flaw>) -> Finding {
    let processes = Vec::from_iter(
        (0..HONEST).flat_map(|seat| (0..=lives[seat]).map(move |life| (seat, life))),
    );
    let mut lineups = Vec::new();
    for (first, second) in processes
        .iter()
        .flat_map(|a| processes.iter().map(move |b| (a, b)))
        .filter(|(a, b)| a.0 < b.0)
    {
        let mut lineup = [OUT; HONEST];
        (lineup[first.0], lineup[second.0]) = (first.1, second.1);
        lineups.push(lineup);
    }
    let goals = (0..lineups.len().pow(4)).flat_map(|choice| [(choice, 1), (choice, 2)]);
    let searches = goals.map(|(choice, turn)| Search {
        flaw,
        processes: &processes,
        lineups: std::array::from_fn(|it| {
            lineups[choice / lineups.len().pow(it as u32) % lineups.len()]
        }),
        turns: [1, 1, turn, turn],
    });
    attack::search(&Vec::from_iter(searches))
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    votes: bool,
    floors: [u8; HONEST],
    /// The life that reported for each seat, plus one.
    heard: [u8; HONEST],
    /// Which of the four ballots it has signed.
    signed: u8,
    /// The turn and the draft of its latest bond.
    bond: Option<(u8, u8)>,
    /// It signs only in later turns.
    closed_turn: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    processes: [Process; 6],
    signatures: [u8; 4],
}

impl State {
    fn is_quorum(&self, ballot: usize) -> bool {
        self.signatures[ballot].count_ones() as usize == ENOUGH
    }
}

#[derive(Clone, Copy)]
enum Step {
    Sign { by: usize, ballot: usize },
    Report { by: usize, to: usize },
}

struct Search<'a> {
    flaw: Option<Flaw>,
    /// The seat and the life of each.
    processes: &'a [(usize, u8)],
    /// Ballot `b` is for draft `b / 2`. It is a commitment if `b` is odd.
    lineups: [[u8; HONEST]; 4],
    turns: [u8; 4],
}

impl Attack for Search<'_> {
    type State = State;
    type Step = Step;
    type Key = State;

    fn first_state(&self) -> State {
        let mut first = State::default();
        for (process, &(_, life)) in first.processes.iter_mut().zip(self.processes) {
            process.votes = life == 0;
        }
        first
    }

    fn key(&self, state: &State) -> State {
        *state
    }

    fn is_won(&self, state: &State) -> bool {
        state.is_quorum(1) && state.is_quorum(3)
    }

    fn moves(&self, state: &State) -> Vec<(Step, State)> {
        let mut next = Vec::new();
        if !self.is_hopeless(state) {
            for p in 0..self.processes.len() {
                match state.processes[p].votes {
                    true => self.sign(state, p, &mut next),
                    false => self.ask(state, p, &mut next),
                }
            }
        }
        next
    }

    fn describe(&self, path: &[Step]) -> String {
        const BALLOTS: [&str; 4] = ["backs X", "commits to X", "backs Y", "commits to Y"];
        let name = |p: usize| format!("{}{}", letter(self.processes[p].0), self.processes[p].1);
        let steps = Vec::from_iter(path.iter().map(|&step| match step {
            Step::Sign { by, ballot } => format!("{} {}", name(by), BALLOTS[ballot]),
            Step::Report { by, to } => format!("{} reports to {}", name(by), name(to)),
        }));
        format!("Y in turn {}: {}", self.turns[2], steps.join(", "))
    }
}

impl Search<'_> {
    /// Whether a ballot passes the floors, is in a turn that is not closed, and is above all that were signed for the rival.
    fn is_open(&self, me: &Process, ballot: usize) -> bool {
        let passes = self.flaw == Some(Flaw::BallotsIgnoreFloors)
            || (0..HONEST).all(|it| self.lineups[ballot][it] >= me.floors[it]);
        let is_above =
            |rival: usize| (self.turns[ballot], ballot % 2) > (self.turns[rival], rival % 2);
        let rises = (0..4)
            .filter(|it| it / 2 != ballot / 2 && me.signed & 1 << it != 0)
            .all(is_above);
        passes && rises && self.turns[ballot] > me.closed_turn
    }

    /// Floors and turns only rise. So nothing lies beyond a state in which they refuse a signature that is still needed.
    fn is_hopeless(&self, state: &State) -> bool {
        state
            .processes
            .iter()
            .zip(self.processes)
            .any(|(me, &(seat, life))| {
                let is_needed =
                    |it: &usize| self.lineups[*it][seat] == life && me.signed & 1 << it == 0;
                (0..4)
                    .filter(is_needed)
                    .any(|ballot| !self.is_open(me, ballot))
            })
    }

    fn sign(&self, state: &State, p: usize, next: &mut Vec<(Step, State)>) {
        let ((seat, life), me) = (self.processes[p], state.processes[p]);
        for ballot in (0..4).filter(|&it| me.signed & 1 << it == 0) {
            let (lineup, turn, draft, commits) = (
                self.lineups[ballot],
                self.turns[ballot],
                ballot as u8 / 2,
                ballot % 2 == 1,
            );
            // It may be shown this draft's bond, once that exists. A later bond replaces an earlier one.
            let shown = state.is_quorum(ballot & 2).then_some((turn, draft));
            let bond = if me.bond.is_none_or(|it| it.0 < turn) {
                shown.or(me.bond)
            } else {
                me.bond
            };
            let is_free = if commits {
                bond == Some((turn, draft))
            } else {
                bond.is_none_or(|it| it.1 == draft)
            };
            if lineup[seat] == life && self.is_open(&me, ballot) && is_free {
                let mut after = *state;
                after.signatures[ballot] |= 1 << seat;
                after.processes[p].signed |= 1 << ballot;
                after.processes[p].bond = if commits { bond } else { me.bond };
                next.push((Step::Sign { by: p, ballot }, after));
            }
        }
    }

    /// Each report that process `p` can get next. With the liar's, two admit it.
    fn ask(&self, state: &State, p: usize, next: &mut Vec<(Step, State)>) {
        let ((seat, life), me) = (self.processes[p], state.processes[p]);
        for (q, &(other, their_life)) in self.processes.iter().enumerate() {
            let peer = state.processes[q];
            if !peer.votes || other == seat || me.heard[other] != 0 || life < peer.floors[seat] {
                continue;
            }
            let mut after = *state;
            after.processes[q].floors[seat] = life;
            let asker = &mut after.processes[p];
            asker.heard[other] = their_life + 1;
            asker.floors = std::array::from_fn(|it| me.floors[it].max(peer.floors[it]));
            if self.flaw != Some(Flaw::AdoptsNoBond)
                && peer.bond.map(|it| it.0) > me.bond.map(|it| it.0)
            {
                asker.bond = peer.bond;
            }
            if self.flaw != Some(Flaw::AdoptsNoTurn) {
                let turns = (0..4)
                    .filter(|it| peer.signed & 1 << it != 0)
                    .map(|it| self.turns[it]);
                asker.closed_turn = turns
                    .chain([me.closed_turn, peer.closed_turn])
                    .max()
                    .unwrap();
            }
            let counts = |it: &usize| asker.heard[*it] > asker.floors[*it];
            if (0..HONEST).filter(counts).count() == ENOUGH {
                (asker.votes, asker.heard) = (true, [0; HONEST]);
            }
            next.push((Step::Report { by: q, to: p }, after));
        }
    }
}
