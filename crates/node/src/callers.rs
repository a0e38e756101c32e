//! Who is connected, and who pays for what each connection asks.

use crate::{
    answers::{Answers, Priority, Room},
    budgets::Payer,
    fair::{Class, Lane},
    hub::Hub,
    jobs::Lookup,
    timings::Timings,
};
use lantern_core::validator::{Caller, Connection, Input, Source};
use lantern_net::{Frame, Identity};
use lantern_protocol::{
    ValidatorId,
    wire::{Reply, ReplyFrame, Request},
};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Marks the lane of a connection's relayed messages, where those are not charged to their authors.
const LETTERS: u64 = 1 << 63;

/// One incoming connection whose handshake has ended.
pub(crate) struct Connected {
    pub caller: Caller,
    pub lane: Lane,
    pub payer: Payer,
    pub answers: Answers,
    /// Only a listed gateway's batches are timed.
    pub timings: Option<Timings>,
    /// To the connection's task, so that waiting lookups end with it. Each holds room, which bounds this.
    pub lookups: UnboundedSender<Lookup>,
}

impl Connected {
    /// It is open for as long as the receiver of its lookups lives.
    pub fn new(
        hub: &Hub,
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
            payer: hub.budgets.payer(caller.source, identity),
            answers: Answers::new(class == Class::Gateway),
            timings: (class == Class::Gateway).then(Timings::new),
            lookups,
        };
        (Arc::new(connected), receiver)
    }

    pub fn is_closed(&self) -> bool {
        self.lookups.is_closed()
    }

    /// Whose time and whose room a relayed message by `author` takes, when this connection carries it.
    ///
    /// A listed gateway's relayed messages are charged to their authors, or one Byzantine validator could have every
    /// gateway's batches wait. Anyone else could be repeating an honest validator's relayed messages to use up its share.
    /// So those stay on the relay's bill, in a lane beside its other requests.
    pub fn bill_for_letter(&self, hub: &Hub, author: ValidatorId) -> (Lane, Payer) {
        match hub.budgets.author(&hub.network, author) {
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
                    connection: self.lane.connection | LETTERS,
                    ..self.lane
                },
                self.payer.clone(),
            ),
        }
    }

    /// Queues `answer`, in the `room` that was set aside for it if it was looked up.
    ///
    /// Otherwise it is charged now, when its memory exists already. An urgent answer is short, and always goes. A
    /// bulk one can be a thousand times its request, so it is dropped if its payer is deep in debt.
    pub fn answer(&self, hub: &Hub, answer: &ReplyFrame, room: Option<Room>) {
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
            Reply::Relayed(relayed) => &self.bill_for_letter(hub, relayed.statement.to).1,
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

/// The open connections.
#[derive(Default)]
pub(crate) struct Callers(Mutex<HashMap<Connection, Arc<Connected>>>);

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
            Input::Request(caller, ask) if matches!(ask.request, Request::Vote(_)) => {
                Some((self.get(caller.connection)?, ask.id))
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
        // Its queued messages keep it alive until their turn, and its unsent answers should not wait for that.
        let connected = self.0.0.lock().remove(&self.1);
        if let Some(connected) = connected {
            connected.answers.clear();
        }
    }
}
