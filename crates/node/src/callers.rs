//! Who is connected, and who pays for what each connection asks.

use crate::{
    answers::{Answers, Priority, Room},
    budgets::{Budgets, Payer},
    fair::{Class, FairQueue, Lane},
    timings::Timings,
};
use ahash::AHashMap;
use lantern_net::{Frame, Grant, Identity};
use lantern_protocol::{
    ValidatorId,
    wire::{Reply, ReplyFrame, Request},
};
use lantern_validator_rules::{Caller, Connection, Input, Job, Source};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Set in a connection's number to make a second lane, for the messages that it relays at its own
/// cost.
const RELAYED_LANE: u64 = 1 << 63;

/// One incoming connection whose handshake has ended.
pub(crate) struct Connected {
    pub caller: Caller,
    pub lane: Lane,
    pub payer: Payer,
    pub answers: Answers,
    /// Only a listed gateway's batches are timed.
    pub timings: Option<Timings>,
    /// Lookups wait in the connection's own task, so that they are dropped when it closes. The
    /// channel needs no bound, since each lookup in it is charged to a budget.
    pub lookups: UnboundedSender<Lookup>,
}

impl Connected {
    /// It is open for as long as the receiver of its lookups lives.
    pub fn new(
        budgets: &Budgets,
        caller: Caller,
        identity: Identity,
    ) -> (Arc<Self>, UnboundedReceiver<Lookup>) {
        let (class, source) = match caller.source {
            Source::Gateway(gateway) => (Class::Gateway, gateway.into()),
            Source::Validator(peer) => (Class::Peer, peer.into()),
            Source::Stranger(address) => (Class::Stranger, address),
        };
        let (lookups, receiver) = unbounded_channel();
        let connected = Self {
            caller,
            lane: Lane {
                class,
                source,
                connection: caller.connection,
            },
            payer: budgets.payer(caller.source, identity),
            answers: Answers::new(class == Class::Gateway),
            timings: (class == Class::Gateway).then(Timings::new),
            lookups,
        };
        (Arc::new(connected), receiver)
    }

    pub fn is_closed(&self) -> bool {
        self.lookups.is_closed()
    }

    /// Who is charged, in processor time and in memory, when this connection relays a message by
    /// `author`.
    ///
    /// If the relay is a listed gateway, the author is. Otherwise one Byzantine validator could
    /// send a flood through every gateway, and their batches would wait behind it. Any other relay
    /// is charged itself, in a lane beside its own requests, since it could be replaying an honest
    /// validator's messages to use up that validator's share.
    pub fn bill_for_relayed(&self, budgets: &Budgets, author: ValidatorId) -> (Lane, Payer) {
        match budgets.author(author) {
            Some(payer) if self.lane.class == Class::Gateway => (
                Lane {
                    class: Class::Peer,
                    source: author.into(),
                    ..self.lane
                },
                payer,
            ),
            _ => (
                Lane {
                    connection: self.lane.connection | RELAYED_LANE,
                    ..self.lane
                },
                self.payer.clone(),
            ),
        }
    }

    /// Queues `answer`, in the `room` that was set aside for it if it was looked up.
    ///
    /// With no such reservation it is charged now, and cannot wait, since its memory exists
    /// already. An urgent answer is short, and is always queued. A bulk one can be a thousand times
    /// as long as its request, so it is dropped if its payer is far over its share.
    pub fn answer(&self, budgets: &Budgets, answer: &ReplyFrame, room: Option<Room>) {
        let report = self
            .timings
            .as_ref()
            .and_then(|timings| timings.answered(answer));
        let frame = match report {
            Some(report) => Frame::new(&report).and(&Frame::new(answer)),
            None => Frame::new(answer),
        };
        let priority = Priority::of(&answer.reply);
        if let Some(mut room) = room {
            room.grant.resize(frame.size());
            return self.answers.push(priority, frame, room);
        }

        let Payer {
            identity, traffic, ..
        } = match &answer.reply {
            Reply::Relayed(relayed) => &self.bill_for_relayed(budgets, relayed.statement.to).1,
            _ => &self.payer,
        };
        let grant = match priority {
            Priority::Urgent => Some(traffic.charge(*identity, frame.size())),
            Priority::Bulk => traffic.try_overdraw(*identity, frame.size()),
        };
        if let Some(grant) = grant {
            self.answers
                .push(priority, frame, Room { grant, _turn: None });
        }
    }
}

/// Sends one bulk `answer` to all of `peers`, but for any that is far over its share.
pub(crate) fn answer_all(peers: &[Arc<Connected>], answer: &ReplyFrame) {
    let frame = Frame::new(answer);
    for peer in peers {
        if let Some(grant) = (peer.payer.traffic).try_overdraw(peer.payer.identity, frame.size()) {
            (peer.answers).push(Priority::Bulk, frame.clone(), Room { grant, _turn: None });
        }
    }
}

/// A lookup, on its way from the rules to a thread.
pub(crate) struct Lookup {
    pub job: Job,
    pub lane: Lane,
    pub payer: Payer,
    /// The room that the job itself takes.
    pub _grant: Grant,
    pub queue: Arc<FairQueue<Ready>>,
}

/// A lookup that has room for its answer.
pub(crate) struct Ready {
    pub lookup: Lookup,
    pub room: Room,
    pub connected: Arc<Connected>,
}

/// The open connections.
#[derive(Default)]
pub(crate) struct Callers(Mutex<AHashMap<Connection, Arc<Connected>>>);

/// Keeps a connection among the [`Callers`], until it is dropped.
pub(crate) struct Registered<'a>(&'a Callers, Connection);

impl Callers {
    pub fn register(&self, connected: Arc<Connected>) -> Registered<'_> {
        let connection = connected.caller.connection;
        self.0.lock().insert(connection, connected);
        Registered(self, connection)
    }

    pub fn get(&self, connection: Connection) -> Option<Arc<Connected>> {
        self.0.lock().get(&connection).cloned()
    }

    /// If `input` asks for a vote: its connection, and the request's id.
    pub fn batch_in(&self, input: &Input) -> Option<(Arc<Connected>, u64)> {
        match input {
            Input::Request(caller, frame) if matches!(frame.request, Request::Vote(_)) => {
                Some((self.get(caller.connection)?, frame.id))
            }
            _ => None,
        }
    }

    pub fn count(&self, class: Class) -> usize {
        self.0
            .lock()
            .values()
            .filter(|connected| connected.lane.class == class)
            .count()
    }
}

impl Drop for Registered<'_> {
    fn drop(&mut self) {
        // Requests that are still queued keep the `Connected` alive. Its unsent answers can never
        // be sent now, so their memory is freed at once.
        let connected = self.0.0.lock().remove(&self.1);
        if let Some(connected) = connected {
            connected.answers.clear();
        }
    }
}
