//! One validator's anchor: a row, two machines with its key, and one slot with two rival transfers.
//!
//! A machine may lose power at any step, and the second may be given a copy of the first one's disk or memory. That
//! stands for a restored snapshot too, since the first need never take another step. A swap may
//! lose its answer, and arrive after its sender has died. A hash stands for the whole log up to it.
//!
//! Recovery is taken as correct, and at its weakest: it takes on no lock, and only closes the batches of every vote that was
//! signed before its fence. So a displaced process that signs later can still do harm.

use stateright::{Model, Property};

/// Votes that can still count never leave for both rivals.
pub const ONE_VOTE: &str = "one vote";
/// A read barrier waits for the lock of every vote that had left when the read arrived.
pub const FRESH: &str = "fresh";
/// A power cut alone never makes it recover.
pub const NO_NEEDLESS_RECOVERY: &str = "no needless recovery";

/// What can go wrong.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The most records in a log.
    pub longest: usize,
    /// Whether a copy may be made.
    pub has_copy: bool,
    /// What may happen to the row, once.
    pub row: RowFault,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// What may happen to the row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFault {
    /// Nothing.
    Sound,
    /// It is emptied.
    Emptied,
    /// It goes back to any earlier head of its log.
    Restored,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The row moves while the records are being synced.
    BesideTheSync,
    /// The same, and a start forgives a log that lacks one record.
    ForgiveOneCommit,
    /// Logs are compared by their lengths.
    NoHashes,
    /// A vote leaves once its swap is sent.
    VoteBeforeTheAnswer,
    /// A swap whose answer did not come is taken to have succeeded.
    TimeoutIsSuccess,
    /// With the anchor out of reach, the disk is enough.
    GoOnWhenUnreachable,
    /// A swap overwrites whatever is there.
    NoCompare,
    /// A swap that fails is tried again, from whatever is there.
    RetryFromAnyHead,
    /// Votes for the locks that a start finds need no round.
    TrustTheTail,
    /// An empty row vouches for any log.
    BelieveAnEmptyRow,
    /// A read needs no round.
    NoRoundForReads,
    /// A read looks at the locks, and then waits for a round.
    LookBeforeTheRound,
    /// A vote that logs nothing needs no round.
    RoundsOnlyForRecords,
    /// A recovery takes its fence before the row has confirmed its claim.
    FenceBeforeTheClaim,
}

/// A set of the two rivals.
type Rivals = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Lock(Rivals),
    /// No two are alike.
    Claim(u8),
    Fence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([Option<Record>; 5]);

impl Log {
    fn records(&self) -> impl Iterator<Item = Record> {
        self.0.into_iter().flatten()
    }

    fn len(&self) -> usize {
        self.records().count()
    }

    fn and(mut self, record: Record) -> Self {
        self.0[self.len()] = Some(record);
        self
    }

    fn cut_to(mut self, length: usize) -> Self {
        self.0[length..].fill(None);
        self
    }

    fn locks(&self) -> Rivals {
        self.records().fold(0, |locks, record| match record {
            Record::Lock(rival) => locks | rival,
            _ => locks,
        })
    }

    fn is_recovering(&self) -> bool {
        matches!(self.records().last(), Some(Record::Claim(_)))
    }
}

/// A vote or a read that waits: for a round to begin, or for the one under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Waiting {
    /// What the vote is for, or which locks the read lacked when it arrived.
    rivals: Rivals,
    is_in_round: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Swap {
    expects: Option<Log>,
    new: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    log: Log,
    /// The row as it last saw it, and whether that has confirmed its start.
    row: Option<Log>,
    is_holder: bool,
    /// The head that it is swapping to, and the answer if that is on its way.
    call: Option<(Log, Option<Option<Log>>)>,
    vote: Option<Waiting>,
    read: Option<Waiting>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    disk: Log,
    process: Option<Process>,
}

/// The machines, the row, and all that has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    machines: [Option<Machine>; 2],
    row: Option<Log>,
    /// A swap whose sender has died or given up.
    stray: Option<Swap>,
    voted: Rivals,
    has_row_failed: bool,
    claims: u8,
    was_stale: bool,
}

/// One step. A number names a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "a schedule reads as they are named")]
pub enum Action {
    On(usize, Step),
    StrayArrives,
    EmptyRow,
    RestoreRow(usize),
}

/// What one machine does, or suffers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "a schedule reads as they are named")]
pub enum Step {
    Start,
    Fence,
    Vote(Rivals),
    Read,
    SyncAndSwap,
    Sync,
    SwapArrives,
    Answer,
    TimeOut,
    LosePower,
    CopyDisk,
    CopyMemory,
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_same(&self, one: Option<Log>, other: Option<Log>) -> bool {
        let length = |head: Option<Log>| head.map(|log| log.len());
        one == other || self.has(Flaw::NoHashes) && length(one) == length(other)
    }

    fn apply(&self, state: &mut State, Swap { expects, new }: Swap) {
        if self.is_same(state.row, expects) || self.has(Flaw::NoCompare) {
            state.row = Some(new);
        }
    }

    fn is_whole(&self, disk: Log, row: Option<Log>) -> bool {
        let Some(head) = row else {
            return self.has(Flaw::BelieveAnEmptyRow);
        };
        self.is_same(Some(disk.cut_to(head.len())), row)
            || self.has(Flaw::ForgiveOneCommit) && head.cut_to(head.len() - 1) == disk
    }

    fn on_machine(&self, mut state: State, at: usize, step: Step) -> Option<State> {
        let mut machine = state.machines[at];
        let process = machine.and_then(|machine| machine.process);
        // The rivals are alike, so until there is a copy only one is voted for.
        if (at, step) == (0, Step::Vote(2)) && state.machines[1].is_none() {
            return None;
        }
        if matches!(step, Step::LosePower | Step::TimeOut)
            && let Some(Process {
                call: Some((new, None)),
                row: expects,
                ..
            }) = process
        {
            state.stray = Some(Swap { expects, new });
        }

        match step {
            Step::CopyDisk | Step::CopyMemory => {
                (self.has_copy && machine.is_none()).then_some(())?;
                let mut copy = state.machines[0]?;
                copy.process = copy.process.filter(|_| step == Step::CopyMemory);
                machine = Some(copy);
            }
            Step::LosePower => machine.as_mut()?.process = None,
            Step::Start if process.is_none() => self.start(&mut state, machine.as_mut()?)?,
            _ => {
                let machine = machine.as_mut()?;
                machine.process = self.on_process(&mut state, &mut machine.disk, process?, step)?;
            }
        }
        state.machines[at] = machine;
        Some(state)
    }

    fn start(&self, state: &mut State, machine: &mut Machine) -> Option<()> {
        if !self.is_whole(machine.disk, state.row) {
            (machine.disk.len() < self.longest && state.claims < 2).then_some(())?;
            machine.disk = machine.disk.and(Record::Claim(state.claims));
            state.claims += 1;
        } else if self.has(Flaw::TrustTheTail) {
            state.voted |= machine.disk.locks();
        }
        machine.process = Some(Process {
            log: machine.disk,
            row: state.row,
            ..Process::default()
        });
        Some(())
    }

    /// Returns none if the step cannot be taken, and otherwise the process, unless it has ended.
    fn on_process(
        &self,
        state: &mut State,
        disk: &mut Log,
        mut it: Process,
        step: Step,
    ) -> Option<Option<Process>> {
        let has_room = it.log.len() < self.longest;
        let is_voting = it.is_holder && !it.log.is_recovering();
        let may_fence = it.is_holder || self.has(Flaw::FenceBeforeTheClaim);
        let waiting = |rivals| {
            Some(Waiting {
                rivals,
                is_in_round: false,
            })
        };

        match (step, it.call) {
            (Step::Fence, _) if may_fence && it.log.is_recovering() && has_room => {
                it.log = it.log.and(Record::Fence);
                state.close_old_batches();
            }
            (Step::Vote(rival), _) if is_voting && it.vote.is_none() && it.log.locks() == rival => {
                match self.has(Flaw::RoundsOnlyForRecords) && it.row == Some(it.log) {
                    true => state.voted |= rival,
                    false => it.vote = waiting(rival),
                }
            }
            (Step::Vote(rival), _) if is_voting && it.log.locks() == 0 && has_room => {
                it.log = it.log.and(Record::Lock(rival));
                it.vote = waiting(rival);
            }
            // Only a read that could be stale is followed.
            (Step::Read, _)
                if is_voting && it.read.is_none() && state.voted & !it.log.locks() != 0 =>
            {
                state.was_stale |= self.has(Flaw::NoRoundForReads);
                it.read = waiting(state.voted & !it.log.locks());
            }
            (Step::Sync, _) => *disk = it.log,
            (Step::SyncAndSwap, None) => {
                if !self.has(Flaw::BesideTheSync) && !self.has(Flaw::ForgiveOneCommit) {
                    *disk = it.log;
                }
                it.call = Some((it.log, None));
                (it.vote.iter_mut().chain(&mut it.read)).for_each(|waits| waits.is_in_round = true);
                if self.has(Flaw::VoteBeforeTheAnswer) {
                    state.voted |= it.vote.map_or(0, |vote| vote.rivals);
                }
            }
            (Step::SwapArrives, Some((new, None))) => {
                self.apply(
                    state,
                    Swap {
                        expects: it.row,
                        new,
                    },
                );
                it.call = Some((new, Some(state.row)));
            }
            (Step::TimeOut, Some(_)) if self.has(Flaw::TimeoutIsSuccess) => {
                self.confirm(state, &mut it)
            }
            (Step::TimeOut, Some((_, None))) if self.has(Flaw::GoOnWhenUnreachable) => {
                state.voted |= it.vote.map_or(0, |vote| vote.rivals);
            }
            (Step::TimeOut, Some((new, _))) => it.call = Some((new, None)),
            (Step::Answer, Some((new, Some(row)))) if self.is_same(row, Some(new)) => {
                // Its records may not have been durable until now.
                if disk.len() < new.len() {
                    *disk = new;
                }
                self.confirm(state, &mut it)
            }
            (Step::Answer, Some((new, Some(row)))) if self.has(Flaw::RetryFromAnyHead) => {
                (it.row, it.call) = (row, Some((new, None)));
            }
            (Step::Answer, Some((_, Some(_)))) => return Some(None),
            _ => return None,
        }
        Some(Some(it))
    }

    /// The round under way has succeeded, so what waited for it leaves.
    fn confirm(&self, state: &mut State, it: &mut Process) {
        it.row = it.call.take().map(|(new, _)| new);
        it.is_holder = true;
        if let Some(vote) = it.vote.take_if(|vote| vote.is_in_round) {
            state.voted |= vote.rivals;
        }
        if let Some(read) = it.read.take_if(|read| read.is_in_round) {
            let has_gained = read.rivals & !it.log.locks() == 0;
            state.was_stale |= !has_gained || self.has(Flaw::LookBeforeTheRound);
        }
    }
}

impl State {
    fn close_old_batches(&mut self) {
        self.voted = 0;
        let machines = self.machines.iter_mut().flatten();
        for process in machines.filter_map(|machine| machine.process.as_mut()) {
            (process.vote, process.read) = (None, None);
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            machines: [Some(Machine::default()), None],
            row: Some(Log::default()),
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Step::*;
        let steps = [
            Start,
            Fence,
            Vote(1),
            Vote(2),
            Read,
            SyncAndSwap,
            Sync,
            SwapArrives,
            Answer,
            TimeOut,
            LosePower,
            CopyDisk,
            CopyMemory,
        ];
        actions.extend((0..2).flat_map(|at| steps.map(|step| Action::On(at, step))));
        actions.push(Action::StrayArrives);
        match (self.row, state.row) {
            (RowFault::Emptied, _) if !state.has_row_failed => actions.push(Action::EmptyRow),
            (RowFault::Restored, Some(head)) if !state.has_row_failed => {
                actions.extend((0..head.len()).map(Action::RestoreRow))
            }
            _ => {}
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::On(at, step) => next = self.on_machine(next, at, step)?,
            Action::StrayArrives => {
                let stray = next.stray.take()?;
                self.apply(&mut next, stray);
            }
            Action::EmptyRow => (next.row, next.has_row_failed) = (None, true),
            Action::RestoreRow(length) => {
                (next.row, next.has_row_failed) = (Some(next.row?.cut_to(length)), true)
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_VOTE, |_, state: &State| state.voted != 3),
            Property::always(FRESH, |_, state: &State| !state.was_stale),
            Property::always(NO_NEEDLESS_RECOVERY, |_, state: &State| {
                state.claims == 0 || state.machines[1].is_some() || state.has_row_failed
            }),
        ]
    }
}
