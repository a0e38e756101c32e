//! An image of seat A's machine comes back, after A has gone on. [`lineups`](crate::lineups) takes it that no such image runs.
//!
//! B and C are honest, and L lies, so two honest signatures make a certificate, and one honest peer's answer ends a survey.
//! A may meanwhile take a new life on its operator's word, which only one honest peer hears of. It then has no anchor.

use crate::{
    Finding,
    attack::{self, Attack},
};

/// The most records in a log.
const LONGEST: u8 = 3;

/// What comes back, and what the rules need in order to stop it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Image {
    /// One with an anchor, perhaps with a copy of the database's files. They need nothing.
    Anchored,
    /// A snapshot of memory whose clock jumps. Each honest peer must have followed A further.
    SeesAJump,
    /// One whose clock shows nothing. Each honest peer must have been shown a later life, by anyone, before it voted.
    SeesNothing,
    /// One whose clock jumps, from between a claim and its admission. It needs nothing.
    HasClaimed,
}

/// One rule that is removed, or one assumption that is broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A word counts while the last life's row stands (Z4300). `trust --alone` does, if that row is out of reach.
    WordLeavesTheRow,
    /// A copy of the database's files passes for a restart (U3, Z400). An exact image does.
    StampIgnoresFiles,
    /// It votes on after a jump (V1a).
    VotesAtOnce,
    /// What it logs while it asks counts as its own, when a peer shows it a position.
    LogGrowsWhileItAsks,
    /// A claim outlasts a jump (Z4800).
    KeepsItsClaim,
    /// Only a claim that is lodged raises a floor (Z4300).
    ShownRaisesNoFloor,
    /// One honest peer has heard nothing since the image was taken.
    APeerHasMissedAll,
    /// It was shown the later life only after it had voted in the last.
    APeerVotedBeforeItHeard,
}

/// What the attacker has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Case(pub Image, pub Option<Flaw>);

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    life: usize,
    records: u8,
    /// A bit for each transfer.
    locks: u8,
    is_asking: bool,
    /// A bit for each peer that has reported to its claim.
    reports: u8,
}

impl Process {
    fn position(&self) -> (usize, u8) {
        (self.life, self.records)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Peer {
    locks: u8,
    floor: usize,
    shown: usize,
    followed: (usize, u8),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    /// A, and its image once that runs.
    processes: [Option<Process>; 2],
    image: Option<Process>,
    /// The head for which the row vouches: its log's length, and its locks.
    row: Option<(u8, u8)>,
    peers: [Peer; 2],
    /// For each transfer and each life of A's that its lineup names: a bit for B, C and A.
    signed: [[u8; 3]; 2],
}

/// Each names a process, a peer or both, and a vote also the transfer and the life.
#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a schedule's text shows those")]
pub(crate) enum Step {
    ImageIsTaken,
    ImageComesBack,
    DatabaseComesBack,
    WordIsHeardBy(usize),
    Follows(usize),
    IsShownTheClaim(usize),
    ImageLogs,
    ImageAsks(usize),
    Votes(usize, usize),
    PeerVotes(usize, usize, usize),
}

impl Case {
    /// Looks for a schedule with two certificates.
    pub fn attack(&self) -> Finding {
        attack::search(&[*self])
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.1 == Some(flaw)
    }

    fn may_come_back(&self, state: &State, image: Process) -> bool {
        let voted_in_it = |q: usize| {
            let has_voted = state.signed.iter().any(|it| it[image.life] & 1 << q != 0);
            has_voted && !self.has(Flaw::APeerVotedBeforeItHeard)
        };
        let has_heard = |(q, peer): &(usize, &Peer)| match self.0 {
            Image::Anchored | Image::HasClaimed => true,
            Image::SeesAJump => peer.followed > image.position(),
            Image::SeesNothing => peer.shown > image.life && !voted_in_it(*q),
        };
        let missing = state
            .peers
            .iter()
            .enumerate()
            .filter(|it| !has_heard(it))
            .count();
        missing <= self.has(Flaw::APeerHasMissedAll).into()
    }

    /// Count c. The claim is lodged with peer `q`, which reports.
    fn admit_on_a_word(&self, state: &mut State, first: Process, q: usize) {
        let peer = &mut state.peers[q];
        (peer.floor, peer.shown) = (1, 1);
        state.processes[0] = Some(Process {
            life: 1,
            locks: first.locks | peer.locks,
            ..first
        });
        state.row.take_if(|_| !self.has(Flaw::WordLeavesTheRow));
    }

    fn vote(&self, mut state: State, p: usize, transfer: usize) -> Option<State> {
        let me = state.processes[p].as_mut()?;
        let is_anchored = self.0 == Image::Anchored && me.life == 0;
        let is_displaced = is_anchored && state.row != Some((me.records, me.locks));
        if me.is_asking || is_displaced || me.locks & !(1 << transfer) != 0 {
            return None;
        }
        me.records += u8::from(me.locks == 0);
        me.locks = 1 << transfer;
        if is_anchored {
            state.row = Some((me.records, me.locks));
        }
        state.signed[transfer][me.life] |= 4;
        Some(state)
    }

    /// Count a, which needs both honest peers. A report lists only the locks from before its floor rose.
    fn claimants_moves(&self, state: &State, step: &mut impl FnMut(Step, &dyn Fn(&mut State))) {
        let Some(me) = state.processes[1] else {
            let back = Process {
                life: if self.has(Flaw::KeepsItsClaim) { 1 } else { 2 },
                is_asking: true,
                ..Process::default()
            };
            return step(Step::ImageComesBack, &|it| it.processes[1] = Some(back));
        };
        for (q, peer) in state.peers.iter().enumerate() {
            let listed = if peer.floor < me.life { peer.locks } else { 0 };
            let reports = me.reports | 1 << q;
            step(Step::ImageAsks(q), &|it| {
                it.peers[q].floor = me.life;
                it.processes[1] = Some(Process {
                    locks: me.locks | listed,
                    is_asking: reports != 0b11,
                    reports,
                    ..me
                });
            });
        }
    }

    fn images_moves(&self, state: &State, step: &mut impl FnMut(Step, &dyn Fn(&mut State))) {
        if self.0 == Image::HasClaimed {
            return self.claimants_moves(state, step);
        }
        let Some(image) = state.image else {
            return step(Step::ImageIsTaken, &|it| it.image = it.processes[0]);
        };
        if self.0 == Image::Anchored {
            let row = (self.has(Flaw::StampIgnoresFiles)).then_some((image.records, image.locks));
            step(Step::DatabaseComesBack, &|it| it.row = row);
        }
        let Some(me) = state.processes[1] else {
            let is_asking = self.0 != Image::SeesNothing && !self.has(Flaw::VotesAtOnce);
            let back = Some(Process { is_asking, ..image });
            if self.may_come_back(state, image) {
                step(Step::ImageComesBack, &|it| it.processes[1] = back);
            }
            return;
        };

        if me.records < LONGEST {
            let records = me.records + 1;
            step(Step::ImageLogs, &|it| {
                it.processes[1] = Some(Process { records, ..me })
            });
        }
        let own = match self.has(Flaw::LogGrowsWhileItAsks) {
            true => me.position(),
            false => image.position(),
        };
        for (q, peer) in state.peers.iter().enumerate() {
            let is_asking = false;
            if peer.floor <= me.life && peer.followed <= own {
                step(Step::ImageAsks(q), &|it| {
                    it.processes[1] = Some(Process { is_asking, ..me })
                });
            }
        }
    }
}

impl Attack for Case {
    type State = State;
    type Step = Step;
    type Key = State;

    fn first_state(&self) -> State {
        let mut first = State {
            processes: [Some(Process::default()), None],
            row: Some((0, 0)),
            ..State::default()
        };
        if self.0 == Image::HasClaimed {
            first
                .processes
                .iter_mut()
                .flatten()
                .for_each(|it| it.life = 1);
            first.peers.iter_mut().for_each(|it| it.floor = 1);
        }
        first
    }

    fn key(&self, state: &State) -> State {
        *state
    }

    fn is_won(&self, state: &State) -> bool {
        (state.signed.iter()).all(|lives| lives.iter().any(|it| it.count_ones() >= 2))
    }

    fn moves(&self, state: &State) -> Vec<(Step, State)> {
        let mut next = Vec::new();
        let mut step = |step, change: &dyn Fn(&mut State)| {
            let mut after = *state;
            change(&mut after);
            next.push((step, after));
        };
        let first = state.processes[0].expect("A runs throughout");
        // An image from after the word has no anchor, so it is of the other kinds.
        if state.image.is_some() || first.life == 0 || self.0 != Image::Anchored {
            self.images_moves(state, &mut step);
        }
        for (q, peer) in state.peers.iter().enumerate() {
            step(Step::Follows(q), &|it| {
                it.peers[q].followed = first.position()
            });
            // The word is false once the image has run.
            if first.life == 0 && state.processes[1].is_none() {
                step(Step::WordIsHeardBy(q), &|it| {
                    self.admit_on_a_word(it, first, q)
                });
            }
            let floor = match self.has(Flaw::ShownRaisesNoFloor) {
                true => peer.floor,
                false => first.life.max(peer.floor),
            };
            step(Step::IsShownTheClaim(q), &|it| {
                (it.peers[q].shown, it.peers[q].floor) = (first.life, floor)
            });
            let lives = peer.floor..if self.0 == Image::HasClaimed { 3 } else { 2 };
            for (transfer, life) in (0..2).flat_map(|it| lives.clone().map(move |at| (it, at))) {
                if peer.locks & !(1 << transfer) == 0 {
                    step(Step::PeerVotes(q, transfer, life), &|it| {
                        it.peers[q].locks = 1 << transfer;
                        it.signed[transfer][life] |= 1 << q;
                    });
                }
            }
        }
        for (p, transfer) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let after = self.vote(*state, p, transfer);
            next.extend(after.map(|it| (Step::Votes(p, transfer), it)));
        }
        next
    }

    fn describe(&self, path: &[Step]) -> String {
        path.iter().map(|step| format!("\n  {step:?}")).collect()
    }
}
