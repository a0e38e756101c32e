//! The wires. Every message is encoded, decoded and verified, once for all who get it.

use super::{Action, Cluster, Party};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Millis, Step, ValidatorId, Verified, Verify, decode, encode,
    wire::{MAX_FRAME, Reply, ReplyFrame, Request, RequestFrame},
};
use lantern_validator_rules::{Caller, Connection, Input, Record, Source};
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hasher},
    rc::Rc,
};

const STRAGGLE: Millis = 2_000;

/// The round trips between four regions: east, west, Europe and Asia.
const ROUND_TRIPS: [[Millis; 4]; 4] = [
    [0, 65, 80, 160],
    [65, 0, 140, 110],
    [80, 140, 0, 220],
    [160, 110, 220, 0],
];

#[derive(Default)]
pub(super) struct Wires {
    /// From whom, and to whom, nothing gets through.
    pub cuts: BTreeSet<(Party, Party)>,
    /// Who reaches a validator's twin when it dials the validator.
    pub diverted: BTreeMap<(Party, ValidatorId), Party>,
    /// Who dials a seat without checking its key.
    pub kept: BTreeSet<(Party, ValidatorId)>,
    /// The clients that validators know as listed gateways.
    listed: BTreeSet<Party>,
    /// When the last message arrives, by sender and then by receiver. Only stragglers are out of order.
    arrivals: Vec<Vec<Millis>>,
    has_regions: bool,
    reported_locks: usize,
    frame: Vec<u8>,
    trace: DefaultHasher,
}

impl Cluster {
    /// Adds a record that `validator` appends to the [trace](Self::trace).
    pub(super) fn trace_record(&mut self, validator: Party, record: &Record) {
        let traced = (self.now, validator, record);
        self.wires.trace.write(&encode(&traced));
    }

    /// A hash of every message and record so far, and of when it was sent or appended.
    pub(crate) fn trace(&self) -> u64 {
        self.wires.trace.finish()
    }

    /// How many locks have been sent in reports.
    pub fn reported_locks(&self) -> usize {
        self.wires.reported_locks
    }

    /// Has every validator treat `client` as a gateway that its operator listed.
    pub fn list(&mut self, client: Party) {
        self.wires.listed.insert(client);
    }

    /// From now on the parties are in four regions, by turns, and messages take as long as across the world.
    pub fn spread_over_regions(&mut self) {
        self.wires.has_regions = true;
    }

    /// The oldest answer that has reached any client: for whom, and from whom.
    pub fn take_reply(&mut self) -> Option<(Party, ValidatorId, Verified<ReplyFrame>)> {
        self.inbox.pop_front()
    }

    /// The process that `caller` reaches when it dials `validator`.
    pub(super) fn reached(&self, caller: Party, validator: ValidatorId) -> Party {
        let diverted = self.wires.diverted.get(&(caller, validator));
        diverted.copied().unwrap_or(validator)
    }

    /// Sends a request under an id that the caller chose.
    pub fn send(
        &mut self,
        from: Party,
        to: impl IntoIterator<Item = ValidatorId>,
        ask: &RequestFrame,
    ) {
        self.watch_ask(from, ask);
        let opens = matches!(&ask.request, Request::Ballot(it) if it.statement.step == Step::Open);
        let finishes = matches!(ask.request, Request::Finish(_) | Request::Vote(_))
            && self.party_state(from).host.is_some();
        let is_spoiled = match ask.request {
            Request::Endorse(_) => self.conditions.loses_endorsements,
            Request::Propose(_) => self.conditions.loses_cuts,
            _ => false,
        };
        if is_spoiled || (opens && self.loses_votes_to_open) || (finishes && self.loses_finishing) {
            return;
        }
        let action: Box<dyn Fn(Caller) -> Action> = match ask.request {
            Request::Compact(_) => {
                let frame: Rc<[u8]> = encode(ask).into();
                self.wires.trace.write(&frame);
                Box::new(move |caller| Action::Compact(caller, frame.clone()))
            }
            Request::Coverage => Box::new(|caller| Action::Coverage(caller, ask.id)),
            _ => match self.frame(from, ask).map(Rc::new) {
                Some(ask) => Box::new(move |caller| Action::Request(caller, ask.clone())),
                None => return,
            },
        };

        let is_listed = self.wires.listed.contains(&from);
        let party_state = self.party_state(from);
        let connection = Connection::from(party_state.life) << Party::BITS | Connection::from(from);
        let source = match &party_state.host {
            Some(host) => Source::Validator(host.id),
            None if is_listed => Source::Gateway(from),
            None => Source::Stranger(from.into()),
        };
        let caller = Caller {
            generation: party_state.host.as_ref().map_or(0, |host| host.generation),
            connection,
            source,
        };
        for validator in to {
            let Some(to) = self.callee(from, validator) else {
                continue;
            };
            for at in self.arrivals(from, to).into_iter().flatten() {
                self.schedule(at, to, action(caller));
            }
        }
    }

    /// Hands a request to a validator, unless it lacks the roster that would let it verify that.
    pub(super) fn take_request(&mut self, to: Party, caller: Caller, ask: Verified<RequestFrame>) {
        match self.check_at(to, &*ask) {
            Ok(()) => self.handle(to, Input::Request(caller, ask)),
            Err(invalid) if self.is_running(to) => {
                let (id, reply) = (ask.id, Reply::Rejected(invalid.into()));
                self.answer(to, caller.connection, &ReplyFrame { id, reply });
            }
            Err(_) => {}
        }
    }

    pub(super) fn answer(&mut self, from: Party, connection: Connection, answer: &ReplyFrame) {
        if let Reply::LifeReport(report) = &answer.reply {
            self.wires.reported_locks += (report.page)
                .held
                .iter()
                .map(|held| held.candidates().count())
                .sum::<usize>();
        }

        let to = connection as Party;
        let (id, generation) = (self.host(from).id, self.host(from).generation);
        if Connection::from(self.party_state(to).life) != connection >> Party::BITS {
            return;
        }
        let [Some(at), again] = self.arrivals(from, to) else {
            return;
        };

        let Some(answer) = self.frame(from, answer) else {
            return;
        };
        if let Some(at) = again {
            self.schedule(at, to, Action::Reply(id, answer.clone(), generation));
        }
        self.schedule(at, to, Action::Reply(id, answer, generation));
    }

    /// Breaks every connection of `party`.
    pub(crate) fn hang_up(&mut self, party: Party) {
        self.party_state(party).life += 1;
    }

    /// What the receiver makes of `message`.
    pub(crate) fn frame<T>(&mut self, from: Party, message: &T) -> Option<Verified<T>>
    where
        T: BorshSerialize + BorshDeserialize + Verify,
    {
        let network = self.network_for(from).clone();
        let Wires { frame, trace, .. } = &mut self.wires;
        frame.clear();
        message
            .serialize(frame)
            .expect("writing to a vector cannot fail");
        assert!(frame.len() <= MAX_FRAME, "party {from} overfilled a frame");
        trace.write_u64(self.now);
        trace.write(frame);

        let verified = decode::<T>(frame).and_then(|message| message.verified(&network));
        if let Err(invalid) = &verified {
            assert!(
                !self.is_watched(from),
                "honest validator {from} sent something invalid: {invalid}"
            );
            self.reach("invalid_message");
        }
        verified.ok()
    }

    /// When a message arrives, if it does, and when it arrives again.
    fn arrivals(&mut self, from: Party, to: Party) -> [Option<Millis>; 2] {
        let conditions = self.conditions;
        let parties = self.party_states.len();
        if self.wires.cuts.contains(&(from, to)) || self.dice.percent(conditions.loss) {
            return [None; 2];
        }

        self.wires.arrivals.resize(parties, Vec::new());
        let arrivals = &mut self.wires.arrivals[usize::from(from)];
        arrivals.resize(parties, 0);
        let last = &mut arrivals[usize::from(to)];
        let round_trip = ROUND_TRIPS[usize::from(from % 4)][usize::from(to % 4)];
        let distance = Millis::from(self.wires.has_regions) * round_trip / 2;
        *last = (self.now + distance + self.dice.within(1..=conditions.latency)).max(*last);

        let late = *last + self.dice.within(1..=STRAGGLE);
        let at = if self.dice.percent(conditions.straggling) {
            late
        } else {
            *last
        };
        [
            Some(at),
            self.dice.percent(conditions.duplication).then_some(late),
        ]
    }
}
