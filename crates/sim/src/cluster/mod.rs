//! Validators with their disks, clocks and wires, in simulated time.
//!
//! Everything that will happen waits in one queue, in order of time, so a run is a function of its seed.
//! `host` drives each validator as a real process would. `wires` carries messages, through the real
//! encoding and verification, `unpacking` expands compact ones, and `reader` has them wait for a slow validator. `anchor` is each operator's database. `faults` breaks things, `script` lets a test be a gateway by hand, and
//! `watch` holds each honest validator to what it has signed.

mod anchor;
mod budget;
mod faults;
mod gateway;
mod host;
mod keys;
mod reader;
mod restoring;
mod rosters;
mod script;
mod unpacking;
mod watch;
mod wires;

use crate::{Founding, MemoryDisk, dice::Dice};
pub use gateway::ScriptedGateway;
use host::{Host, Task};
use lantern_protocol::{
    Generation, Millis, Network, ValidatorId, Verified,
    wire::{Phase, ReplyFrame, RequestFrame},
};
use lantern_validator_rules::{Caller, Event, Record, TICK, Time, Validator};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    rc::Rc,
    sync::Arc,
};
pub(crate) use watch::Observation;

/// Anything with a clock and wires. A validator's party is its id. Clients and twins come after those.
pub type Party = u16;

/// The time of day at which every run begins.
const START_TIME: Millis = 1_800_000_000_000;

/// How the machines and the wires behave. Each delay is drawn anew, from one millisecond up to its limit.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// How long a message may take.
    pub latency: Millis,
    /// The percentage of messages that are lost.
    pub loss: u64,
    /// The percentage that arrive twice.
    pub duplication: u64,
    /// The percentage that straggle, for up to two seconds, while later ones pass them.
    pub straggling: u64,
    /// How long a sync may take.
    pub sync: Millis,
    /// How long a job may take.
    pub job: Millis,
    /// The time between ticks.
    pub tick: Millis,
    /// How long a log may go unpruned below its checkpoint, unless it is never pruned.
    pub pruning: Option<Millis>,
    /// How many bytes a validator that starts may park, if not the usual.
    pub parked_bytes: Option<usize>,
    /// The bytes of log that each validator has room for, if that is limited.
    pub budget: Option<u64>,
    /// How many bytes of that each byte of log stands for, so that a test can fill a real budget.
    pub scale: u64,
    /// The bytes that it can have by going beyond that budget, if that is limited too.
    pub file_system: Option<u64>,
    /// Whether a validator that starts fetches the receipts of a checkpoint, as an archive does.
    pub archives: bool,
    /// Whether signatures on states are lost, so that every candidate fails.
    pub loses_endorsements: bool,
    /// Whether cuts are lost, so that only their proposers build a state.
    pub loses_cuts: bool,
}

impl Default for Conditions {
    fn default() -> Self {
        let loss = 0;
        let duplication = 0;
        let straggling = 0;
        let pruning = Some(100);
        let parked_bytes = None;
        Self {
            latency: 1,
            loss,
            duplication,
            straggling,
            sync: 1,
            job: 1,
            tick: TICK,
            pruning,
            parked_bytes,
            budget: None,
            scale: 1,
            file_system: None,
            archives: false,
            loses_endorsements: false,
            loses_cuts: false,
        }
    }
}

/// What every party has.
#[derive(Default)]
struct PartyState {
    /// How many times it has stopped. Whatever was meant for an earlier life is dropped.
    life: u32,
    /// How far its clock is ahead.
    skew: i64,
    host: Option<Host>,
    /// What a client has learnt of the network, unless it knows all that anyone does.
    network: Option<Arc<Network>>,
}

enum Action {
    Request(Caller, Rc<Verified<RequestFrame>>),
    /// A compact request, and a question that the driver answers, by its id.
    Compact(Caller, Rc<[u8]>),
    Coverage(Caller, u64),
    Reply(ValidatorId, Verified<ReplyFrame>, Generation),
    Task(Task),
    /// A request reaches an anchor, even if its sender has died.
    AtAnchor(anchor::Request),
}

/// An action, for one life of a party. It is dropped if the party restarts first.
type Scheduled = (Party, u32, Action);

/// Validators with their disks, clocks and wires.
pub struct Cluster {
    /// The network and its keys.
    pub founding: Rc<Founding>,
    /// How the machines and the wires behave. It may be changed at any time.
    pub conditions: Conditions,
    now: Millis,
    dice: Dice,
    party_states: Vec<PartyState>,
    /// When, in which order, and where in `scheduled_actions`.
    event_queue: BinaryHeap<Reverse<(Millis, u64, usize)>>,
    scheduled_actions: Vec<Option<Scheduled>>,
    vacant: Vec<usize>,
    scheduled: u64,
    wires: wires::Wires,
    /// The anchors of those validators that have one.
    anchors: BTreeMap<ValidatorId, anchor::Server>,
    pub(crate) watch: watch::Watch,
    polling: rosters::Polling,
    /// The answers that have reached clients: for whom, and from whom.
    pub(crate) inbox: VecDeque<(Party, ValidatorId, Verified<ReplyFrame>)>,
    /// How often each rare path was taken.
    pub(crate) paths: BTreeMap<&'static str, u64>,
    /// Whether each event is told on standard error.
    pub narrates: bool,
    /// Whether every vote to open a roster is lost, which keeps a final one from opening.
    pub loses_votes_to_open: bool,
    /// Whether validators' requests to finish each other's locks are lost, which keeps a lock with those who voted.
    pub loses_finishing: bool,
}

impl Cluster {
    /// A quiet, quick cluster in which every validator votes.
    pub fn new(founding: Founding) -> Self {
        Self::stopped(founding, Conditions::default(), 0).started()
    }

    /// The same, with an anchor for every validator.
    pub fn anchored(founding: Founding) -> Self {
        let mut cluster = Self::stopped(founding, Conditions::default(), 0);
        cluster.validators().for_each(|id| cluster.anchor(id));
        cluster.started()
    }

    /// Starts every validator, and waits until all vote.
    pub fn started(self) -> Self {
        let mut cluster = self;
        // A founder that lost its first records with its witness would need a new life.
        let has_joined =
            |it: &Self, id| it.is_voting(id) && it.validator(id).safety().has_joined_durably();
        cluster
            .validators()
            .for_each(|validator| cluster.start(validator));
        assert!(
            cluster.run_until(5_000, |it| it.validators().all(|id| has_joined(it, id))),
            "all join"
        );
        cluster
    }

    /// Validators whose stores are founded, and which have not started.
    pub fn stopped(founding: Founding, conditions: Conditions, seed: u64) -> Self {
        let mut cluster = Self {
            founding: Rc::new(founding),
            conditions,
            now: 0,
            dice: Dice::new(seed),
            party_states: Vec::new(),
            event_queue: BinaryHeap::new(),
            scheduled_actions: Vec::new(),
            vacant: Vec::new(),
            scheduled: 0,
            wires: Default::default(),
            anchors: BTreeMap::new(),
            watch: Default::default(),
            polling: Default::default(),
            inbox: VecDeque::new(),
            paths: BTreeMap::new(),
            narrates: false,
            loses_votes_to_open: false,
            loses_finishing: false,
        };
        for validator in cluster.validators() {
            cluster.add_machine(validator);
            cluster.set_folder(validator, true);
        }

        // The party that a script asks from.
        cluster.add_client();
        cluster
    }

    /// A new party that can [tell](Self::tell) validators things.
    pub fn add_client(&mut self) -> Party {
        self.party_states.push(PartyState::default());
        self.party_states.len() as Party - 1
    }

    /// A stopped machine with the key of validator `id`, and a store that is founded.
    pub(crate) fn add_machine(&mut self, id: ValidatorId) -> Party {
        let party = self.add_client();
        let mut disk = MemoryDisk::empty(self.founding.clone());
        disk.append(&Record::Founded);
        disk.sync(disk.end());
        self.party_state(party).host = Some(Host::new(id, disk));
        party
    }

    /// Every validator's id.
    pub fn validators(&self) -> std::ops::Range<ValidatorId> {
        self.founding.network.validators()
    }

    /// Whether a validator runs, and doubts its disk.
    pub fn is_doubting(&self, validator: Party) -> bool {
        self.is_running(validator) && self.validator(validator).status().phase == Phase::Doubting
    }

    /// How long the cluster has run.
    pub fn now(&self) -> Millis {
        self.now
    }

    /// What the clocks of `party` say.
    pub fn time(&self, party: Party) -> Time {
        let wall =
            (START_TIME + self.now).strict_add_signed(self.party_states[usize::from(party)].skew);
        Time {
            wall,
            steady: self.now,
        }
    }

    /// A validator that is running.
    pub fn validator(&self, validator: Party) -> &Validator {
        self.host(validator)
            .machine
            .as_ref()
            .expect("the validator is running")
            .validator()
    }

    /// A validator's disk. A clone of it is a backup.
    pub fn disk(&self, validator: Party) -> &MemoryDisk {
        &self.host(validator).disk
    }

    /// Whether a validator is running.
    pub fn is_running(&self, validator: Party) -> bool {
        self.host(validator).machine.is_some()
    }

    /// Whether a validator is running, and has joined.
    pub fn is_voting(&self, validator: Party) -> bool {
        self.is_running(validator) && self.validator(validator).status().phase == Phase::Voting
    }

    /// How often `event` has happened at a validator, in all its lives.
    pub fn count(&self, validator: Party, event: Event) -> u64 {
        self.host(validator)
            .events
            .get(&event)
            .copied()
            .unwrap_or(0)
    }

    /// What honest validators have been seen to do wrong.
    pub fn violations(&self) -> &[String] {
        &self.watch.violations
    }

    /// Lets `span` pass.
    pub fn run(&mut self, span: Millis) {
        self.run_until(span, |_| false);
    }

    /// Lets time pass until `is_done`, for at most `span`. Returns whether it was done.
    pub fn run_until(&mut self, span: Millis, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + span;
        while !is_done(self) {
            if !self.step(end) {
                return false;
            }
        }
        true
    }

    /// Does the next thing that is due by `end`. If there is none, moves to `end` and returns false.
    pub(crate) fn step(&mut self, end: Millis) -> bool {
        let Some(&Reverse((at, _, place))) = self.event_queue.peek().filter(|next| next.0.0 <= end)
        else {
            self.now = self.now.max(end);
            return false;
        };

        self.event_queue.pop();
        self.vacant.push(place);
        self.now = at;

        let (party, life, action) = self.scheduled_actions[place]
            .take()
            .expect("the event_queue lists it");
        let party_state = self.party_state(party);
        match (
            party_state.host.as_ref().map(|host| host.paused_until),
            action,
        ) {
            _ if party_state.life != life => {}
            (_, Action::AtAnchor(request)) => self.serve_at_anchor(request),
            (Some(until), action) if until > at => self.schedule(until, party, action),
            (_, Action::Reply(_, answer, _)) if self.check_at(party, &*answer).is_err() => {}
            (None, Action::Reply(from, answer, generation)) => {
                // A gateway's driver passes on only what the keys of its committee say.
                let network = self.party_state(party).network.as_ref();
                if network.is_none_or(|it| it.committee().generation(from) == generation) {
                    self.inbox.push_back((party, from, answer))
                }
            }
            (_, Action::Request(caller, ask)) => {
                self.take_request(party, caller, Rc::unwrap_or_clone(ask))
            }
            (_, Action::Compact(caller, frame)) => self.unpack(party, caller, &frame),
            (_, Action::Coverage(caller, id)) => self.tell_coverage(party, caller, id),
            (_, Action::Reply(from, answer, generation)) => {
                self.receive(party, from, answer, generation)
            }
            (_, Action::Task(task)) => self.do_chore(party, task),
        }
        true
    }

    pub(crate) fn parties(&self) -> usize {
        self.party_states.len()
    }

    pub(crate) fn is_amnesiac(&self, validator: Party) -> bool {
        self.host(validator).is_amnesiac
    }

    pub(crate) fn narrate(&self, what: std::fmt::Arguments) {
        if self.narrates {
            eprintln!("{:>6} {what}", self.now);
        }
    }

    /// Tells of each running validator's stage, life and floors.
    pub fn narrate_lives(&self) {
        for (party, state) in self.party_states.iter().enumerate() {
            let machine = state.host.as_ref().and_then(|host| host.machine.as_ref());
            let safety = machine.map(|machine| machine.validator().safety());
            if let Some(safety) = safety {
                let floors = Vec::from_iter(self.validators().map(|it| safety.floor(it).number()));
                let (stage, life) = (safety.life_stage(), safety.life().map(|it| it.number()));
                self.narrate(format_args!(
                    "validator {party}: {stage:?} in life {life:x?}, with floors {floors:x?}"
                ));
            }
        }
    }

    pub(crate) fn reach(&mut self, path: &'static str) {
        *self.paths.entry(path).or_default() += 1;
    }

    fn schedule(&mut self, at: Millis, party: Party, action: Action) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.scheduled_actions.push(None);
            self.scheduled_actions.len() - 1
        });
        self.scheduled_actions[place] = Some((party, self.party_state(party).life, action));
        self.scheduled += 1;
        self.event_queue.push(Reverse((at, self.scheduled, place)));
    }

    fn party_state(&mut self, party: Party) -> &mut PartyState {
        &mut self.party_states[usize::from(party)]
    }

    fn host(&self, party: Party) -> &Host {
        self.party_states[usize::from(party)]
            .host
            .as_ref()
            .expect("the party is a validator")
    }

    fn host_mut(&mut self, party: Party) -> &mut Host {
        self.party_state(party)
            .host
            .as_mut()
            .expect("the party is a validator")
    }
}
