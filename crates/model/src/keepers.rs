//! One life has one history, whichever way its seat's stores, witnesses and anchors are moved about. [`lineups`](crate::lineups)
//! takes that for granted.
//!
//! A seat has two machines, and two addresses at which an anchor may be. A *run* is one step: a start, an admission if it needs
//! one, and a vote. [`anchor`](crate::anchor) has two processes that race for one row. Peers are left out, so no signed position helps.

use crate::{
    Finding,
    attack::{self, Attack},
};

const VOTES: u8 = 4;

/// One rule that is removed, or one assumption that is broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Only an admission notes the keeper, so a founder has none (Z4060).
    FounderHasNoKeeper,
    /// A row is known by its claim alone, so the copy of a database at another address passes for it.
    IgnoresAddress,
    /// A start that finds its head in a row leaves a witness, though that row is not its keeper.
    AnyRowLeavesAWitness,
    /// A machine's memory goes back with its disk (V1a).
    WitnessGoesBack,
    /// A database's files go back, at its own address (U3, Z400).
    RowGoesBack,
}

/// What the attacker has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Case(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Keeper {
    Witness,
    /// An address, and a claim.
    Row(usize, u8),
}

/// A log's latest claim of a row, and a bit for each vote in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Head {
    claim: u8,
    votes: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Store {
    life: u8,
    keeper: Option<Keeper>,
    head: Head,
}

/// Both machines, both anchors, and the votes so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    stores: [Store; 2],
    /// The votes in the log that each machine remembers.
    witnesses: [Option<u8>; 2],
    rows: [Option<Head>; 2],
    /// The life of each vote.
    lives: [u8; VOTES as usize],
    cast: u8,
    has_forked: bool,
}

/// Each names a machine or an address.
#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a schedule's text shows those")]
pub(crate) enum Step {
    Run(usize, Option<usize>),
    StartAndCrash(usize, usize),
    Reboot(usize),
    CloneDiskOf(usize),
    CloneMachine(usize),
    CopyDatabaseOf(usize),
}

impl Case {
    /// Looks for a schedule in which a store votes in a life, and lacks an earlier vote of that life.
    pub fn attack(&self) -> Finding {
        attack::search(&[*self])
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn keeper(&self, store: &Store, anchor: Option<usize>) -> Keeper {
        let address = |at| {
            if self.has(Flaw::IgnoresAddress) {
                0
            } else {
                at
            }
        };
        anchor.map_or(Keeper::Witness, |at| {
            Keeper::Row(address(at), store.head.claim)
        })
    }

    fn run(&self, mut state: State, machine: usize, anchor: Option<usize>) -> State {
        let mut store = state.stores[machine];
        let is_witnessed = state.witnesses[machine] == Some(store.head.votes);
        let is_first = store.keeper.is_none() && store.head.votes == 0 && is_witnessed;
        let is_whole = anchor.map_or(is_witnessed, |at| state.vouches(at, &store));
        if anchor.is_some() && !is_whole {
            store.head.claim = state.cast + 1;
        }

        let keeper = self.keeper(&store, anchor);
        let is_exempt = self.has(Flaw::FounderHasNoKeeper) && store.life == 0;
        if !is_first && !(is_whole && (is_exempt || store.keeper == Some(keeper))) {
            store.life = state.cast + 1;
        }
        store.keeper = Some(keeper);

        let lacks = |vote: u8| {
            state.lives[usize::from(vote)] == store.life && store.head.votes & 1 << vote == 0
        };
        state.has_forked = (0..state.cast).any(lacks);
        state.lives[usize::from(state.cast)] = store.life;
        store.head.votes |= 1 << state.cast;
        state.cast += 1;
        (state.stores[machine], state.witnesses[machine]) = (store, Some(store.head.votes));
        anchor
            .into_iter()
            .for_each(|at| state.rows[at] = Some(store.head));
        state
    }
}

impl State {
    fn vouches(&self, anchor: usize, store: &Store) -> bool {
        let is_in_log =
            |row: Head| row.claim == store.head.claim && row.votes & !store.head.votes == 0;
        self.rows[anchor].is_some_and(is_in_log)
    }
}

impl Attack for Case {
    type State = State;
    type Step = Step;
    type Key = State;

    /// `lantern init` has left its word on the first machine.
    fn first_state(&self) -> State {
        State {
            witnesses: [Some(0), None],
            ..State::default()
        }
    }

    fn key(&self, state: &State) -> State {
        *state
    }

    fn is_won(&self, state: &State) -> bool {
        state.has_forked
    }

    fn moves(&self, state: &State) -> Vec<(Step, State)> {
        let mut next = Vec::new();
        let mut step = |step, change: &dyn Fn(&mut State)| {
            let mut after = *state;
            change(&mut after);
            next.push((step, after));
        };
        for (one, other) in [(0, 1), (1, 0)] {
            let store = state.stores[one];
            for anchor in [None, Some(0), Some(1)]
                .into_iter()
                .filter(|_| state.cast < VOTES)
            {
                step(Step::Run(one, anchor), &|it| {
                    *it = self.run(*it, one, anchor)
                });
            }
            for at in (0..2).filter(|&at| state.vouches(at, &store)) {
                let is_keeper = store.keeper == Some(self.keeper(&store, Some(at)));
                let leaves_one = is_keeper || self.has(Flaw::AnyRowLeavesAWitness);
                step(Step::StartAndCrash(one, at), &|it| {
                    it.witnesses[one] = leaves_one.then_some(store.head.votes)
                });
            }
            step(Step::Reboot(one), &|it| it.witnesses[one] = None);
            step(Step::CloneDiskOf(one), &|it| it.stores[other] = store);
            if self.has(Flaw::WitnessGoesBack) {
                step(Step::CloneMachine(one), &|it| {
                    (it.stores[other], it.witnesses[other]) = (store, it.witnesses[one])
                });
            }
            if state.rows[other].is_none() || self.has(Flaw::RowGoesBack) {
                step(Step::CopyDatabaseOf(one), &|it| {
                    it.rows[other] = it.rows[one]
                });
            }
        }
        next
    }

    fn describe(&self, path: &[Step]) -> String {
        path.iter().map(|step| format!("\n  {step:?}")).collect()
    }
}
