//! Anchors: each operator's database, and what a validator's process does with it. The rules are the ones that ship, in
//! [`Anchoring`] and [`Holder`]. This only carries their requests, which may be slow, or outlive their sender.

use super::{
    Action, Cluster, Party,
    host::{Host, Load, Loaded, Task},
};
use lantern_protocol::{Digest, Millis, ValidatorId};
use lantern_validator_rules::{
    Anchoring, Continuity, Input, LogIndex, Record, Restore, RowVersions, Step, Testimony,
    anchor::{Displaced, Holder, Mark, Round, Row, Standing, Swap},
    end_of_log,
};

/// How long a process waits for an answer, and how long after a failure it asks again or is started again.
const TIMEOUT: Millis = 2_000;
const RETRY: Millis = 100;

/// One validator's anchor. Its twins share it.
pub(super) struct Server {
    row: Row,
    /// Changes with each write of the row, and each start of the server.
    version: Digest,
    /// Changes with each start.
    run: Digest,
    is_down: bool,
    /// How long a request may take, and as long its answer.
    latency: Millis,
    /// The latest time of day that any of those processes has read.
    pub latest_wall: Millis,
    /// The machine that last ran on it, whatever has become of the row since.
    last_holder: Party,
}

impl Server {
    fn write(&mut self, row: Row) {
        self.row = row;
        self.version = Digest::of(&[&self.version.0]);
    }
}

/// How far a process has got with its anchor.
pub(super) enum Hold {
    /// It is stopped, or has no anchor.
    Nothing,
    Starting(Box<(Loaded, Anchoring)>),
    /// It has given way to another process.
    Yielded,
    Running {
        holder: Holder,
        is_asking: bool,
        /// Whether it is a snapshot of memory that the anchor has yet to confirm. It may think that it votes, but it cannot.
        is_imagined: bool,
    },
}

impl Hold {
    pub fn is_imagined(&self) -> bool {
        matches!(self, Self::Running { is_imagined, .. } if *is_imagined)
    }
}

pub(super) enum AnchorTask {
    Ask(Option<Swap>),
    Answer(Row, RowVersions),
    Restart,
}

pub(super) struct Request {
    id: ValidatorId,
    swap: Option<Swap>,
    /// Who waits for the answer, in which life, and how long that takes.
    asker: Option<(Party, u32, Millis)>,
}

/// How its settings name its anchor.
fn address(host: &Host) -> String {
    format!("database-{}", host.database)
}

/// What a test can do with anchors.
impl Cluster {
    /// Gives a validator an anchor. One that has yet to log a life is founded with it, as by `lantern init`. One that is running is restarted.
    pub fn anchor(&mut self, validator: ValidatorId) {
        let was_running = self.is_running(validator);
        if was_running {
            self.crash(validator);
        }
        let mark = Mark::founding(self.dice.bytes());
        self.set_up_anchor(validator);
        let named = self.named_anchor(validator);
        let host = self.host_mut(validator);
        host.disk.anchors.extend(named);
        let end = end_of_log(host.disk.end(), host.disk.latest_first());
        let has_lived = (host.disk.latest_first()).any(|it| matches!(it, Record::Life(_)));
        if host.testimony.vouches_for(end) && !has_lived {
            host.disk.append(&Record::Anchor(mark));
            let row = Row::Held(mark.head_at(LogIndex(host.disk.end())), 0);
            host.disk.append(&mark.founding_keeper(&address(host)));
            host.disk.sync(host.disk.end());
            host.testimony = Testimony::Word(host.disk.end());
            self.server(validator).row = row;
        }
        if was_running {
            self.start(validator);
        }
    }

    /// Gives a validator an empty table, as `lantern anchor setup` does, and names that in its settings.
    pub fn set_up_anchor(&mut self, validator: ValidatorId) {
        let server = Server {
            row: Row::Empty,
            version: Digest::default(),
            run: Digest::default(),
            is_down: false,
            latency: 1,
            latest_wall: 0,
            last_holder: validator,
        };
        self.anchors.insert(validator, server);
        self.name_anchor(validator);
    }

    /// Gives a stopped process a database of its own, at the same address, with this `row`: a second primary.
    pub fn split_anchor(&mut self, twin: Party, row: Row) {
        self.set_up_anchor(twin);
        self.server(twin).row = row;
    }

    /// Changes the address by which a stopped process finds its anchor, as after a move of the database's files.
    pub fn rename_anchor(&mut self, validator: Party) {
        self.host_mut(validator).database += 1;
    }

    /// Whose server a process reaches.
    pub(super) fn anchor_of(&self, validator: Party) -> Party {
        match self.anchors.contains_key(&validator) {
            true => validator,
            false => self.host(validator).id,
        }
    }

    /// Undoes [`Self::forget_anchor`].
    pub fn name_anchor(&mut self, validator: Party) {
        self.host_mut(validator).shuns_anchor = false;
    }

    /// Whether a validator, or the one whose twin this is, has an anchor.
    pub fn is_anchored(&self, validator: Party) -> bool {
        let host = self.host(validator);
        self.anchors.contains_key(&host.id) && !host.shuns_anchor
    }

    /// Gives a stopped process settings that name no anchor.
    pub fn forget_anchor(&mut self, validator: Party) {
        self.host_mut(validator).shuns_anchor = true;
    }

    pub(crate) fn has_anchors(&self) -> bool {
        !self.anchors.is_empty()
    }

    /// Whether a process has found that it must not run, and has given up until it is next started.
    pub fn has_yielded(&self, validator: Party) -> bool {
        matches!(self.host(validator).hold, Hold::Yielded)
    }

    /// What a validator's anchor holds. A copy of it is a backup.
    pub fn anchor_row(&self, validator: ValidatorId) -> Row {
        self.anchors[&validator].row
    }

    /// Restores an anchor from a backup, or empties it. With the row that it has, this is a restart of its server.
    pub fn set_anchor_row(&mut self, validator: ValidatorId, row: Row) {
        let server = self.server(validator);
        server.write(row);
        server.run = server.version;
    }

    /// Puts an anchor out of reach, or brings it back with all that it had confirmed.
    pub fn set_anchor_down(&mut self, validator: ValidatorId, is_down: bool) {
        self.server(validator).is_down = is_down;
    }

    /// Sets how long a request to an anchor may take, and as long its answer.
    pub fn set_anchor_latency(&mut self, validator: ValidatorId, latency: Millis) {
        self.server(validator).latency = latency;
    }

    /// Ends the pause of a process whose twin has run meanwhile.
    pub(crate) fn wake_after_twin(&mut self, validator: Party) {
        self.pause(validator, 0);
        self.host_mut(validator).follows_twin = true;
    }

    fn server(&mut self, id: ValidatorId) -> &mut Server {
        self.anchors.get_mut(&id).expect("it has an anchor")
    }
}

/// The process's side.
impl Cluster {
    /// The server that its settings name, and by which address.
    pub(super) fn named_anchor(&self, validator: Party) -> Option<(Party, u32)> {
        let named = (self.anchor_of(validator), self.host(validator).database);
        self.is_anchored(validator).then_some(named)
    }

    /// Does as `former.rs` in the node does, in no time.
    pub(super) fn close_former_rows(&mut self, validator: Party, restore: &mut Restore) {
        let named = self.named_anchor(validator);
        let host = self.host_mut(validator);
        host.disk.anchors.extend(named);
        if !restore.needs_rows_closed(host.testimony, host.trusts_disk) {
            return;
        }
        let kept = host.disk.anchors.clone();
        for (id, _) in kept.into_iter().filter(|&it| Some(it) != named) {
            let server = self.server(id);
            if server.is_down || !restore.may_close(server.row) {
                restore.note_open_row();
            } else {
                server.write(Row::Empty);
            }
        }
    }

    pub(super) fn begin_anchoring(&mut self, validator: Party, loaded: Loaded) {
        let host = self.host_mut(validator);
        let is_reload = !matches!(loaded.load, Load::Start);
        let entropy = loaded.identity.entropy;
        let (trusts_disk, address) = (host.trusts_disk, address(host));
        let anchoring = Anchoring::new(host.testimony, trusts_disk, is_reload, entropy, address);

        // A snapshot of memory believes that it still holds the row.
        let believed = (loaded.restore.head()).filter(|_| matches!(loaded.load, Load::Memory(_)));
        match loaded.load {
            Load::Start => host.continuity = Continuity::default(),
            // It has seen no break, but its first answer will show one.
            Load::Memory(_) if !host.continuity.is_unbroken() => {
                host.continuity = Continuity::default();
                host.continuity.on_held();
            }
            Load::Memory(_) | Load::Reload(_) => {}
        }
        host.hold = Hold::Starting(Box::new((loaded, anchoring)));
        match believed {
            Some(head) => (0..2).for_each(|_| self.on_row(validator, Row::Held(head, 0), true)),
            None => self.ask_anchor(validator, None),
        }
    }

    /// The records of `round` are durable.
    pub(super) fn anchor_round(&mut self, validator: Party, round: Round) {
        if let Hold::Running { holder, .. } = &mut self.host_mut(validator).hold {
            holder.on_durable(round);
        }
        self.swap_if_idle(validator);
    }

    fn swap_if_idle(&mut self, validator: Party) {
        if let Hold::Running {
            holder, is_asking, ..
        } = &mut self.host_mut(validator).hold
            && !*is_asking
            && let Some(swap) = holder.swap()
        {
            *is_asking = true;
            self.ask_anchor(validator, Some(swap));
        }
    }

    pub(super) fn do_anchor_task(&mut self, validator: Party, task: AnchorTask) {
        match task {
            AnchorTask::Ask(swap) => self.ask_anchor(validator, swap),
            AnchorTask::Answer(row, versions) => self.on_anchors_answer(validator, row, versions),
            AnchorTask::Restart => self.start(validator),
        }
    }

    fn on_anchors_answer(&mut self, validator: Party, row: Row, versions: RowVersions) {
        let (network, now) = (self.founding.network.clone(), self.time(validator));
        let life = self.party_state(validator).life;
        let host = self.host_mut(validator);
        if let Hold::Starting(starting) = &mut host.hold {
            let (loaded, anchoring) = &mut **starting;
            anchoring.on_versions(&loaded.restore, &mut host.continuity, now, versions);
        } else if host.continuity.is_break(&network, now, versions) {
            self.narrate(format_args!("validator {validator}: a break"));
            self.handle(validator, Input::AnchorBreak);
        }
        if self.party_state(validator).life == life {
            self.on_row(validator, row, false);
        }
    }

    fn on_row(&mut self, validator: Party, row: Row, is_imagined: bool) {
        let host = self.host_mut(validator);
        match &mut host.hold {
            Hold::Starting(starting) => {
                let (loaded, anchoring) = &mut **starting;
                match anchoring.on_row(&mut loaded.restore, &mut host.continuity, row) {
                    Step::Ask(..) if is_imagined => {}
                    step => self.take_step(validator, step, is_imagined),
                }
            }
            Hold::Running {
                holder,
                is_asking,
                is_imagined,
            } => match holder.on_answer(row) {
                Ok(confirmed) => {
                    (*is_asking, *is_imagined) = (false, false);
                    self.swap_if_idle(validator);
                    self.handle(validator, Input::Anchored(confirmed));
                }
                Err(Displaced) => {
                    self.narrate(format_args!("validator {validator}: displaced"));
                    self.reach("displaced");
                    self.crash(validator);
                    self.after(validator, RETRY, AnchorTask::Restart);
                }
            },
            Hold::Nothing | Hold::Yielded => unreachable!("it has asked nothing in this life"),
        }
    }

    fn take_step(&mut self, validator: Party, step: Step, is_imagined: bool) {
        let id = self.anchor_of(validator);
        let follows_twin = self.server(id).last_holder != validator;
        let host = self.host_mut(validator);
        // Its twin may have voted, even if the row no longer shows that.
        host.follows_twin |= follows_twin;
        match step {
            Step::Ask(wait, swap) => self.after(validator, wait, AnchorTask::Ask(swap)),
            Step::Claim(record, swap) => {
                host.disk.append(&record);
                host.disk.sync(host.disk.end());

                if matches!(&host.hold, Hold::Starting(it) if it.1.standing() == Standing::Old) {
                    host.is_amnesiac = true;
                    self.watch.forget(validator);
                }
                self.narrate(format_args!("validator {validator}: claims its anchor"));
                self.reach("claimed_an_anchor");
                self.after(validator, self.conditions.sync, AnchorTask::Ask(Some(swap)));
            }
            Step::Hold(held) => {
                let running = Hold::Running {
                    holder: held.holder,
                    is_asking: false,
                    is_imagined,
                };
                let Hold::Starting(starting) = std::mem::replace(&mut host.hold, running) else {
                    unreachable!("only a start takes steps");
                };
                if !is_imagined {
                    self.server(id).last_holder = validator;
                }
                self.run_loaded(validator, starting.0, held.witness, held.start);
            }
            Step::Yield => {
                host.hold = Hold::Yielded;
                self.narrate(format_args!("validator {validator}: yields"));
                self.reach("yielded_to_a_twin");
            }
        }
    }

    fn ask_anchor(&mut self, validator: Party, swap: Option<Swap>) {
        let id = self.anchor_of(validator);
        let latency = self.anchors[&id].latency;
        let [there, back] = [(); 2].map(|()| self.dice.within(1..=latency));
        let life = self.party_state(validator).life;
        let asker = (there + back <= TIMEOUT).then_some((validator, life, back));
        if asker.is_none() {
            self.reach("anchor_timed_out");
            self.after(validator, TIMEOUT, AnchorTask::Ask(swap));
        }
        let request = Action::AtAnchor(Request { id, swap, asker });
        self.schedule(self.now + there, self.client(), request);
    }

    pub(super) fn serve_at_anchor(&mut self, Request { id, swap, asker }: Request) {
        let server = self.server(id);
        let (delay, outcome) = if server.is_down {
            (RETRY, AnchorTask::Ask(swap))
        } else {
            let found = server.version;
            let row = swap.map_or(server.row, |swap| swap.apply(server.row));
            if row != server.row {
                server.write(row);
            }
            let (left, run) = (server.version, server.run);
            (0, AnchorTask::Answer(row, RowVersions { found, left, run }))
        };
        if let Some((validator, life, back)) = asker
            && self.party_state(validator).life == life
        {
            self.after(validator, back + delay, outcome);
        }
    }

    fn after(&mut self, validator: Party, wait: Millis, task: AnchorTask) {
        self.schedule(self.now + wait, validator, Action::Task(Task::Anchor(task)));
    }
}
