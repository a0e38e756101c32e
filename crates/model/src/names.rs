//! Leaving life 0 under a name, while voting. `lives/leaving.rs` in `lantern-safety` has the rules.
//!
//! Seat A has two processes in life 0, which the older rules let both vote. B and C are honest, and L lies, so two honest
//! signatures make a certificate. Neither process ever hears of the other, except in a survey. The attacker wins with two
//! certificates, of which one has a vote that a process gave after it had left.

use crate::{
    Finding,
    attack::{self, Attack},
};

/// One rule that is removed, or one assumption that is broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A process takes its name unasked.
    NeedsNoDenials,
    /// It does not take on the locks in its reports.
    AdoptsNoLocks,
    /// It leaves on `n - f - 1` reports.
    OneReportFewer,
    /// Both processes pass their surveys before either has left.
    Race,
}

/// What the attacker has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Case(pub Option<Flaw>);

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    /// A bit for each transfer.
    locks: u8,
    is_named: bool,
    /// A bit for each honest peer that has reported.
    reports: u8,
    has_left: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Peer {
    locks: u8,
    floor: usize,
}

/// Process `p` has the name `p + 1`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    processes: [Process; 2],
    peers: [Peer; 2],
    /// For each transfer and each life of A's that its lineup names: a bit for B, C and A, and one for a vote after leaving.
    signed: [[u8; 3]; 2],
}

const BY_A: u8 = 4;
const AFTER_LEAVING: u8 = 8;

/// Each names a process, a peer or both, and a vote also the transfer and the life.
#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a schedule's text shows those")]
pub(crate) enum Step {
    TakesName(usize),
    GetsReport(usize, usize),
    Votes(usize, usize, usize),
    PeerVotes(usize, usize, usize),
}

impl Case {
    /// Looks for a schedule that wins.
    pub fn attack(&self) -> Finding {
        attack::search(&[*self])
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// Peer `q` raises its floor to the name of process `p`, and reports.
    fn report(&self, state: &mut State, p: usize, q: usize) {
        let (me, peer) = (&mut state.processes[p], &mut state.peers[q]);
        peer.floor = p + 1;
        me.reports |= 1 << q;
        if !self.has(Flaw::AdoptsNoLocks) {
            me.locks |= peer.locks;
        }
        me.has_left = me.reports == 3 || self.has(Flaw::OneReportFewer);
    }
}

impl Attack for Case {
    type State = State;
    type Step = Step;
    type Key = State;

    fn first_state(&self) -> State {
        State::default()
    }

    fn key(&self, state: &State) -> State {
        *state
    }

    fn is_won(&self, state: &State) -> bool {
        let has = |transfer: usize, mark: u8| {
            let counts = |&it: &u8| (it & !AFTER_LEAVING).count_ones() >= 2 && it & mark == mark;
            state.signed[transfer].iter().any(counts)
        };
        (0..2).any(|transfer| has(transfer, AFTER_LEAVING) && has(1 - transfer, 0))
    }

    fn moves(&self, state: &State) -> Vec<(Step, State)> {
        let mut next = Vec::new();
        let mut step = |step, change: &dyn Fn(&mut State)| {
            let mut after = *state;
            change(&mut after);
            next.push((step, after));
        };
        for (p, me) in state.processes.iter().enumerate() {
            let twin = state.processes[1 - p];
            let is_denied = state.peers.iter().any(|peer| peer.floor == 0);
            let races = twin.is_named && !twin.has_left;
            if (is_denied || self.has(Flaw::NeedsNoDenials)) && (!races || self.has(Flaw::Race)) {
                step(Step::TakesName(p), &|it| it.processes[p].is_named = true);
            }
            for q in
                (0..2).filter(|&q| me.is_named && !me.has_left && state.peers[q].floor <= p + 1)
            {
                step(Step::GetsReport(p, q), &|it| self.report(it, p, q));
            }
        }

        for (transfer, life) in (0..2).flat_map(|it| (0..3).map(move |life| (it, life))) {
            let (lock, rival) = (1 << transfer, 1 << (1 - transfer));
            for (p, me) in state.processes.iter().enumerate() {
                let is_named = (life == 0 && !me.has_left) || (life == p + 1 && me.is_named);
                if is_named && me.locks & rival == 0 {
                    step(Step::Votes(p, transfer, life), &|it| {
                        it.processes[p].locks |= lock;
                        it.signed[transfer][life] |= BY_A | (u8::from(me.has_left) * AFTER_LEAVING);
                    });
                }
            }
            for (q, peer) in state.peers.iter().enumerate() {
                if life >= peer.floor && peer.locks & rival == 0 {
                    step(Step::PeerVotes(q, transfer, life), &|it| {
                        it.peers[q].locks |= lock;
                        it.signed[transfer][life] |= 1 << q;
                    });
                }
            }
        }
        next
    }

    fn describe(&self, path: &[Step]) -> String {
        path.iter().map(|step| format!("\n  {step:?}")).collect()
    }
}
