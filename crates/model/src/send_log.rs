//! The merchant service's send log, in a table that every instance shares.
//!
//! Two processes hold one key. They share their books, or are twins with a copy each. There is one slot, two payouts
//! that could take it, a cancellation of the first, and an invoice. A hash stands for the whole log up to it.
//!
//! A write locks the books, brings them up to the table, appends its entry by compare-and-set, and commits. Only
//! then does anything leave. Another process may undo a write at any step, and an append may arrive late or lose
//! its reply. Either the machines go back in time, memory and all, or the table does.

use stateright::{Model, Property};

/// No two transfers leave for the slot, and none for a payout whose cancellation was acknowledged.
pub const PAID_ONCE: &str = "paid once";
/// An answer holds all that had left when its request arrived.
pub const FRESH: &str = "fresh";
/// An entry leaves only if it followed all that had left before it, so that the table can bring old books forward.
pub const WHOLE: &str = "whole";

/// What can go wrong.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// Whether each process has its own books.
    pub twins: bool,
    /// What goes back in time.
    pub loss: Loss,
    /// How many times it may.
    pub losses: u8,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// What goes back in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The first process resumes from a snapshot, with its books, its memory and any open transaction.
    Machine,
    /// The table is restored to any earlier length, or emptied.
    Table,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The books commit, and the entry is appended afterwards, as a file's is.
    CommitFirst,
    /// An entry is appended wherever the table ends.
    NoCompare,
    /// An append whose reply did not come is taken to have succeeded.
    TimeoutIsSuccess,
    /// A request that appends nothing is answered from the books alone.
    NoLookForReads,
    /// A look that began before a request arrived serves it too.
    EarlierLook,
    /// Logs are compared by their lengths.
    NoHashes,
    /// An append needs its position to be free, and not the entry before it to be there.
    NoPrevious,
    /// Books that are ahead of the table go on from its end.
    TrustShortTable,
    /// The table is on the machine whose snapshot is resumed.
    TableInSnapshot,
}

/// What a write does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    /// It opens the invoice.
    Invoice,
    /// It cancels the first payout.
    Cancel,
    /// It signs the first payout for the slot.
    SignFirst,
    /// It signs the second.
    SignSecond,
}

const ENTRIES: [Entry; 4] = [
    Entry::Invoice,
    Entry::Cancel,
    Entry::SignFirst,
    Entry::SignSecond,
];

impl Entry {
    fn excludes(self, other: Self) -> bool {
        let rivals = [Self::Cancel, Self::SignSecond];
        (self == Self::SignFirst && rivals.contains(&other))
            || (other == Self::SignFirst && rivals.contains(&self))
    }
}

type Log = Vec<Entry>;

fn holds_all(log: &Log, entries: &Log) -> bool {
    entries.iter().all(|entry| log.contains(entry))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Books {
    records: Log,
    /// The table, as it was at their last entry.
    head: Log,
    /// The process whose write is open, and the head at which that began, which tells its writes apart.
    locked_by: Option<(usize, Log)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Process {
    #[default]
    Idle,
    /// It has looked at the table, which `Flaw::EarlierLook` keeps for a later request.
    Looked,
    /// It has chosen an entry to follow this head.
    Chosen(Log, Entry),
    /// It began at the first, and takes the table to be the second.
    Appended(Log, Log),
}

/// The processes, their books and the table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    table: Log,
    books: [Books; 2],
    processes: [Process; 2],
    /// An append that is still on its way, though its sender has given up.
    late: Option<(Log, Entry)>,
    snapshot: Option<(Books, Process, Log)>,
    losses: u8,
    /// What has been acknowledged or sent.
    left: Log,
    was_stale: bool,
    had_hole: bool,
}

/// One step. The number is a process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It takes the books' lock from whoever has it, catches up, and chooses an entry.
    Begin(usize, Entry),
    /// Its append arrives, and so does the reply.
    Append(usize),
    /// It stops waiting for that reply. The append may still arrive.
    TimeOut(usize),
    /// An append arrives late.
    Arrive,
    /// It commits, unless it has lost the lock.
    Commit(usize),
    /// It acknowledges or sends all that its books hold. Sending again needs no look at the table.
    Send(usize),
    /// It looks at the table, and catches up.
    Look(usize),
    /// A request that changes nothing arrives, and is answered.
    Answer(usize),
    /// It crashes, or gives its write up.
    Crash(usize),
    /// The first process's machine is copied.
    Snapshot,
    /// That copy is resumed in its place.
    Resume,
    /// The table goes back to this length.
    Truncate(usize),
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn books_of(&self, process: usize) -> usize {
        if self.twins { process } else { 0 }
    }

    /// Copies what the books lack, or fails if the table lacks their head.
    fn catch_up(&self, world: &mut World, me: usize) -> Option<()> {
        let (books, table) = (&mut world.books[self.books_of(me)], &world.table);
        let is_shorter = table.len() < books.head.len();
        let is_held = table.starts_with(&books.head)
            || (self.has(Flaw::NoHashes) && !is_shorter)
            || (self.has(Flaw::TrustShortTable) && is_shorter);
        is_held.then_some(())?;
        if books.head != *table {
            books.records.extend(table.iter().skip(books.head.len()));
            books.head = table.clone();
            books.locked_by = None;
        }
        Some(())
    }

    /// Says whether the table took `entry`.
    fn append(&self, table: &mut Log, head: &Log, entry: Entry) -> bool {
        let is_next = table == head
            || self.has(Flaw::NoCompare)
            || (self.has(Flaw::NoPrevious) && table.len() <= head.len());
        if is_next {
            table.push(entry);
        }
        is_next
    }

    fn commit(&self, world: &mut World, me: usize, head: Log, log: Log) {
        let books = &mut world.books[self.books_of(me)];
        if books.locked_by == Some((me, head)) {
            world.had_hole |= !holds_all(&log, &books.records);
            books.records.extend(log.last());
            (books.head, books.locked_by) = (log, None);
        }
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Begin(me, entry) => {
                (world.processes[me] == Process::Idle).then_some(())?;
                self.catch_up(world, me)?;
                let books = &mut world.books[self.books_of(me)];
                let is_barred = |&known: &Entry| known == entry || known.excludes(entry);
                (!books.records.iter().any(is_barred)).then_some(())?;
                let head = books.head.clone();
                books.locked_by = Some((me, head.clone()));
                if self.has(Flaw::CommitFirst) {
                    books.records.push(entry);
                }
                world.processes[me] = Process::Chosen(head, entry);
            }
            Step::Append(me) | Step::TimeOut(me) => {
                let Process::Chosen(head, entry) = std::mem::take(&mut world.processes[me]) else {
                    return None;
                };
                if step == Step::TimeOut(me) {
                    if self.has(Flaw::TimeoutIsSuccess) {
                        world.processes[me] =
                            Process::Appended(head.clone(), [&head[..], &[entry]].concat());
                    }
                    world.late = Some((head, entry));
                } else if self.append(&mut world.table, &head, entry) {
                    world.processes[me] = Process::Appended(head, world.table.clone());
                }
            }
            Step::Arrive => {
                let (head, entry) = world.late.take()?;
                self.append(&mut world.table, &head, entry);
            }
            Step::Commit(me) => {
                let Process::Appended(head, log) = std::mem::take(&mut world.processes[me]) else {
                    return None;
                };
                self.commit(world, me, head, log);
            }
            Step::Send(me) => {
                let records = &world.books[self.books_of(me)].records;
                let has_left =
                    |entry: &Entry| records.contains(entry) || world.left.contains(entry);
                world.left = ENTRIES.into_iter().filter(has_left).collect();
            }
            Step::Look(me) => {
                (world.processes[me] == Process::Idle).then_some(())?;
                self.catch_up(world, me)?;
                if self.has(Flaw::EarlierLook) {
                    world.processes[me] = Process::Looked;
                }
            }
            Step::Answer(me) => {
                if !self.has(Flaw::NoLookForReads) && world.processes[me] != Process::Looked {
                    self.catch_up(world, me)?;
                }
                world.was_stale |= !holds_all(&world.books[self.books_of(me)].records, &world.left);
            }
            Step::Crash(me) => world.processes[me] = Process::Idle,
            Step::Snapshot => {
                let is_of_use = self.loss == Loss::Machine && world.losses < self.losses;
                (is_of_use && world.snapshot.is_none()).then_some(())?;
                let (books, process) = (world.books[0].clone(), world.processes[0].clone());
                let table = self.has(Flaw::TableInSnapshot).then(|| world.table.clone());
                world.snapshot = Some((books, process, table.unwrap_or_default()));
            }
            Step::Resume => {
                let table;
                (world.books[0], world.processes[0], table) = world.snapshot.take()?;
                if self.has(Flaw::TableInSnapshot) {
                    world.table = table;
                }
                world.losses += 1;
            }
            Step::Truncate(length) => {
                (self.loss == Loss::Table && length < world.table.len()).then_some(())?;
                world.table.truncate(length);
                world.losses += 1;
            }
        }
        // Forgetting an append that can never succeed keeps the search small.
        if self.loss == Loss::Machine && self.flaw.is_none() {
            world.late.take_if(|(head, _)| *head != world.table);
        }
        (world.losses <= self.losses && world.table.len() <= ENTRIES.len()).then_some(())
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        for me in 0..2 {
            steps.extend(ENTRIES.map(|entry| Begin(me, entry)));
            steps.extend([Append, TimeOut, Commit, Send, Look, Answer, Crash].map(|step| step(me)));
        }
        steps.extend([Arrive, Snapshot, Resume]);
        steps.extend((0..ENTRIES.len()).map(Truncate));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        self.take(&mut world, step).map(|()| world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAID_ONCE, |_, World { left, .. }| {
                !left
                    .iter()
                    .any(|one| left.iter().any(|&other| one.excludes(other)))
            }),
            Property::always(FRESH, |_, world: &World| !world.was_stale),
            Property::always(WHOLE, |_, world: &World| !world.had_hole),
        ]
    }
}
