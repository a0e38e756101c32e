//! A witness knows only an incarnation and a length. [`keepers`](crate::keepers) lets it know the votes themselves, and this checks
//! that the rules of `witness.rs` and `lives/keeper.rs` make up for that.
//!
//! A seat has two machines, and a shelf for a snapshot. Any volume can be cloned to either machine. A write and its sync are one
//! step, unless the process is killed between telling the witness and writing. A claim and its admission are one step too.

use crate::{
    Finding,
    attack::{self, Attack},
};

/// The most records in a log, and the most lives after the first.
const LONGEST: u8 = 3;
const LIVES: u8 = 1;

/// One rule that is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A start that doubts does not log that the witness has lapsed (Z4308).
    DoubtIsNotLogged,
    /// Nor does the claim of a row (Z4308).
    ClaimIsNotLogged,
    /// A witness follows a lost store as it does any other (Z4302).
    FollowsALostStore,
    /// It keeps the old start of its span, but the end follows the lost store (the first fix of Z4302).
    SpanGrowsWithALostStore,
    /// A start does not compare the log with the start of the span.
    ExposesNothing,
}

/// What the attacker has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Case(pub Option<Flaw>);

/// An incarnation and a length.
type Position = (u8, u8);

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Store {
    life: u8,
    end: Position,
    has_vote: bool,
    is_lost: bool,
    has_lapsed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Stopped,
    /// It doubts, or is lost.
    Waits,
    Votes,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Machine {
    store: Store,
    /// The span in which a whole log ends. An empty one still exposes a shorter log.
    witness: Option<(Position, Option<Position>)>,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    machines: [Machine; 2],
    shelf: Store,
    latest_life: u8,
    /// The life of the one vote that the attacker wants forgotten, once it is cast.
    voted_in: Option<u8>,
}

/// Each names a machine.
#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a schedule's text shows those")]
pub(crate) enum Step {
    Starts(usize),
    ClaimsARowAndIsKilled(usize),
    Logs(usize),
    HearsOfTheLatestLife(usize),
    IsAdmitted(usize),
    Votes(usize),
    IsKilledBeforeAWrite(usize),
    Reboots(usize),
    IsShelved(usize),
    GetsTheShelfsVolume(usize),
    GetsTheOthersVolume(usize),
}

impl Case {
    /// Looks for a schedule in which a store votes in a life, and lacks an earlier vote of that life.
    pub fn attack(&self) -> Finding {
        attack::search(&[*self])
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn start(&self, it: &mut Machine) {
        let end = it.store.end;
        let is_exposed =
            it.witness.is_some_and(|(synced, _)| end < synced) && !self.has(Flaw::ExposesNothing);
        let is_vouched = it.witness.is_some_and(|(_, written)| Some(end) <= written);
        it.stage = Stage::Waits;
        if it.store.is_lost || is_exposed {
            it.store.is_lost = true;
        } else if is_vouched && !it.store.has_lapsed {
            it.stage = Stage::Votes;
        } else {
            it.store.has_lapsed |= !self.has(Flaw::DoubtIsNotLogged);
            it.witness = None;
        }
        self.log(it);
    }

    /// Appends a record, and tells the witness.
    fn log(&self, it: &mut Machine) {
        it.store.end.1 += 1;
        let (end, is_lost) = (it.store.end, it.store.is_lost);
        if it.stage == Stage::Votes || (is_lost && self.has(Flaw::FollowsALostStore)) {
            it.witness = Some((end, Some(end)));
        } else if let Some((_, written)) = &mut it.witness {
            *written = self.has(Flaw::SpanGrowsWithALostStore).then_some(end);
        }
    }

    fn admit(&self, state: &mut State, machine: usize) {
        state.latest_life += 1;
        let it = &mut state.machines[machine];
        let store = &mut it.store;
        (store.life, store.end.0) = (state.latest_life, state.latest_life);
        (store.is_lost, store.has_lapsed, it.stage) = (false, false, Stage::Votes);
        self.log(it);
    }

    fn vote(&self, state: &mut State, machine: usize) {
        let it = &mut state.machines[machine];
        (state.voted_in, it.store.has_vote) = (Some(it.store.life), true);
        self.log(it);
    }
}

impl Attack for Case {
    type State = State;
    type Step = Step;
    type Key = State;

    /// The first machine votes in life 0.
    fn first_state(&self) -> State {
        let mut state = State::default();
        state.machines[0].stage = Stage::Votes;
        state.machines[0].witness = Some(((0, 0), Some((0, 0))));
        state
    }

    fn key(&self, state: &State) -> State {
        *state
    }

    fn is_won(&self, state: &State) -> bool {
        let lacks_it = |store: Store| state.voted_in == Some(store.life) && !store.has_vote;
        (state.machines.iter()).any(|it| it.stage == Stage::Votes && lacks_it(it.store))
    }

    fn moves(&self, state: &State) -> Vec<(Step, State)> {
        let mut next = Vec::new();
        for (m, machine) in state.machines.iter().enumerate() {
            let mut step = |step, change: &dyn Fn(&mut State)| {
                let mut after = *state;
                change(&mut after);
                next.push((step, after));
            };
            let stopped = |store, witness| Machine {
                store,
                witness,
                stage: Stage::Stopped,
            };
            let Machine { store, witness, .. } = *machine;
            step(Step::Reboots(m), &|it| {
                it.machines[m] = stopped(store, None)
            });
            step(Step::IsShelved(m), &|it| it.shelf = store);
            step(Step::GetsTheShelfsVolume(m), &|it| {
                it.machines[m] = stopped(it.shelf, witness)
            });
            step(Step::GetsTheOthersVolume(m), &|it| {
                it.machines[m] = stopped(it.machines[1 - m].store, witness)
            });
            if store.end.1 == LONGEST {
                continue;
            }

            let longer = (store.end.0, store.end.1 + 1);
            step(Step::Starts(m), &|it| self.start(&mut it.machines[m]));
            step(Step::ClaimsARowAndIsKilled(m), &|it| {
                it.machines[m] = stopped(store, witness);
                it.machines[m].store.end = longer;
                it.machines[m].store.has_lapsed |= !self.has(Flaw::ClaimIsNotLogged);
            });
            if machine.stage != Stage::Stopped {
                step(Step::Logs(m), &|it| self.log(&mut it.machines[m]));
            }
            if machine.stage == Stage::Votes && state.voted_in.is_none() {
                step(Step::Votes(m), &|it| self.vote(it, m));
            }
            if machine.stage == Stage::Votes {
                step(Step::IsKilledBeforeAWrite(m), &|it| {
                    it.machines[m] = stopped(store, Some((store.end, Some(longer))))
                });
            }
            if machine.stage == Stage::Waits && state.latest_life < LIVES {
                step(Step::IsAdmitted(m), &|it| self.admit(it, m));
            }
            if machine.stage == Stage::Waits && state.latest_life > store.end.0 {
                step(Step::HearsOfTheLatestLife(m), &|it| {
                    let store = &mut it.machines[m].store;
                    (store.end.0, store.is_lost) = (it.latest_life, true);
                    self.log(&mut it.machines[m]);
                });
            }
        }
        next
    }

    fn describe(&self, path: &[Step]) -> String {
        path.iter().map(|step| format!("\n  {step:?}")).collect()
    }
}
