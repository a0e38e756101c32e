//! How processes begin and end, and their operators' words (rules 2 and 6).

use super::{
    Flaw,
    search::Search,
    world::{Life, Process, SEATS, Stage, State, Step},
};

impl Search<'_> {
    pub fn alive_at(&self, state: &State, seat: usize) -> Vec<usize> {
        let runs = |q: &usize| !matches!(state.processes[*q].stage, Stage::Unborn | Stage::Dead);
        (0..self.scenario.processes.len())
            .filter(|&q| self.scenario.processes[q].0 == seat)
            .filter(runs)
            .collect()
    }

    /// Each way in which process `p` can begin.
    pub fn start(&self, state: &State, p: usize, next: &mut Vec<(Step, State)>) {
        let (seat, life) = self.scenario.processes[p];
        let alive = self.alive_at(state, seat);
        let mut begin = |how, process: Process, ends: &[usize]| {
            // `trust --alone` promises that no other process has the key until this one votes.
            if alive.iter().any(|q| {
                state.processes[*q].has_word && state.processes[*q].line == 0 && !ends.contains(q)
            }) {
                return;
            }
            let mut after = *state;
            for &q in ends {
                after.processes[q] = Process {
                    stage: Stage::Dead,
                    ..Process::default()
                };
            }
            for asker in &mut after.processes {
                if self.case.has(Flaw::OneRound)
                    && asker.stage == Stage::Doubts
                    && asker.heard != [0; SEATS]
                {
                    asker.late |= 1 << p;
                }
            }
            after.processes[p] = process;
            next.push((Step::Start(p, how), after));
        };
        if self.case.has(Flaw::CloneKeepsLife) {
            return begin(
                "as a clone that passes for whole",
                state.processes[alive[0]],
                &[],
            );
        }
        let may_tie = self.case.may_tie() && is_unheard(state, seat, 1);
        let empty = |stage| Process {
            stage,
            jumped_from_zero: may_tie && stage == Stage::Lost,
            ..Process::default()
        };
        // An old disk can do all that a lost one can. The larger cases leave out the lost one where it costs the attacker as much.
        if self.case.n == 4 || self.case.impaired.is_none() {
            begin("on an empty disk", empty(Stage::Lost), &alive);
            if self.case.twins {
                begin("as a twin on an empty disk", empty(Stage::Lost), &[]);
            }
        }
        if self.case.impaired.is_none() {
            return;
        }
        if self.case.old_disks {
            let is_copy = self.case.copies;
            let old = Process {
                is_copy,
                ..empty(Stage::Doubts)
            };
            begin("in doubt on an old disk", old, &alive);
        }
        if self.case.twins {
            begin("in doubt as a twin", empty(Stage::Doubts), &[]);
        }
        let may_follow = |old: Life| old < life && (old / 8 == life / 8 || self.case.keeps_store);
        for &q in alive
            .iter()
            .filter(|&&q| may_follow(self.scenario.processes[q].1))
        {
            let Process {
                stage,
                is_full,
                is_copy,
                locks,
                floors,
                replaced,
                line,
                ..
            } = state.processes[q];
            let stage = if stage == Stage::Lost && !self.case.has(Flaw::CrashEndsLoss) {
                stage
            } else {
                Stage::Doubts
            };
            let line = if line != 0 && self.is_no_jump(state, q, p) {
                line | 1 << (life % 8)
            } else {
                0
            };
            begin(
                "after a reboot",
                Process {
                    is_full,
                    is_copy,
                    locks,
                    floors,
                    replaced,
                    line,
                    ..empty(stage)
                },
                &[q],
            );
        }
    }

    /// Whether the store of process `q` can go on in the life of `p` with no jump, and so keep its word.
    ///
    /// Another store's life jumps. So one that passes it has been shown it, and has jumped too.
    fn is_no_jump(&self, state: &State, q: usize, p: usize) -> bool {
        let ((_, old), (seat, life)) = (self.scenario.processes[q], self.scenario.processes[p]);
        let ties = |it: usize| state.processes[it].jumped_from_zero;
        old + 1 == life
            || match self.case.flaw {
                Some(Flaw::NoJump | Flaw::WordIgnoresTwins) => true,
                _ if self.case.may_tie() => {
                    old + 2 == life && ties(q) && ties(q + 1) && is_unheard(state, seat, old + 1)
                }
                Some(Flaw::NewKeyIsNoJump) => life % 8 == 0,
                _ => false,
            }
    }

    /// An operator ends a process, which may free its seat from the bound, or vouches for one.
    pub fn operate(&self, state: &State, p: usize, next: &mut Vec<(Step, State)>) {
        let (me, case) = (&state.processes[p], self.case);
        if case.impaired.is_none() || matches!(me.stage, Stage::Unborn | Stage::Dead) {
            return;
        }
        let is_alone = self.alive_at(state, self.scenario.processes[p].0).len() == 1;
        let mut after = *state;
        let is_true = me.line != 0 || (me.is_full && is_alone);
        if case.trust
            && me.stage == Stage::Doubts
            && !me.has_word
            && (is_true || case.has(Flaw::FalseWord))
        {
            after.processes[p].has_word = true;
            next.push((Step::Other(p, "gets its operator's word"), after));
        }
        if !is_alone && (me.stage != Stage::Votes || case.trust) {
            after.processes[p] = Process {
                stage: Stage::Dead,
                ..Process::default()
            };
            next.push((Step::Other(p, "is ended"), after));
        }
    }
}

/// Whether even a survey that reached everyone would show no claim as high as `life`.
fn is_unheard(state: &State, seat: usize, life: Life) -> bool {
    state.processes.iter().all(|it| it.floors[seat] < life)
}
