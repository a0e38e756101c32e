//! What other threads send to the engine's, and where its results go.

use super::{canvass::Canvass, paid::Paid, submission::Findings, watch::Snapshot};
use lantern_compact::Piece;
use lantern_gateway_rules::{
    Call, Client, Cursor, Failure, Response, SiblingId, SiblingMessage, Ticket,
};
use lantern_net::Grant;
use lantern_protocol::{
    Address, Bundle, DoubleVote, Generation, SignedTransfer, Slot, ValidatorId, Verified,
    api::{Outcome, PaymentEvent},
    wire::{Reply, ReplyFrame},
};
use std::time::Instant;
use tokio::sync::{OwnedSemaphorePermit as Room, mpsc, oneshot};

/// Once a subscriber has been given receipts of so many bytes, no more are fetched until it has read those. As JSON
/// they are up to eight times as long.
const FEED_BYTES_AHEAD: usize = 1 << 20;

type Once<T> = oneshot::Sender<Result<T, Failure>>;

pub enum Message {
    Open(Ticket, Sink),
    Close(Ticket),
    Submit {
        client: Client,
        ticket: Ticket,
        /// When the engine was handed them, so that their wait for this thread counts in their time.
        came: Instant,
        transfers: Vec<SignedTransfer>,
        sink: Option<Sink>,
        room: Room,
    },
    Withdraw(Ticket, Vec<Slot>, Option<Room>),
    Call {
        client: Client,
        ticket: Ticket,
        call: Call,
        sink: Once<Response>,
        room: Room,
    },
    Subscribe {
        client: Client,
        ticket: Ticket,
        accounts: Vec<Address>,
        cursor: Option<Cursor>,
        sink: FeedSink,
        admitted: Once<()>,
        room: Room,
    },
    Resume(Ticket),
    Unsubscribe(Ticket),
    Checked(Findings),
    /// With the generation of the key that its link proved.
    Reply(ValidatorId, Verified<ReplyFrame>, Grant, Generation),
    /// Whether it is up.
    Link(ValidatorId, bool),
    Sibling(SiblingId, SiblingMessage, Grant),
    SiblingLink(SiblingId, bool),
    Snapshot(oneshot::Sender<Snapshot>, Room),
    Caught(Box<DoubleVote>),
    /// These need no room in the inbox, since they come at a fixed pace.
    Canvass(Canvass),
    /// A chunk of the genesis state, unless it could not be read.
    Accounts(Option<Piece>),
    /// Each validator's address, and each known client's weight.
    Reload(Vec<String>, std::collections::BTreeMap<Client, u32>),
    Stop,
}

impl Message {
    /// Whether it goes ahead of new work. In a backlog, copies can arrive faster than this thread takes them in. Votes
    /// must not wait behind those, or the gateway would confirm least just when it is offered most. Nor must they wait
    /// behind receipts that are copied for subscribers.
    pub fn is_urgent(&self) -> bool {
        if let Self::Reply(_, answer, ..) = self {
            return !matches!(answer.reply, Reply::Payments(_));
        }
        matches!(
            self,
            Self::Link(..)
                | Self::Sibling(_, SiblingMessage::Status(_), _)
                | Self::SiblingLink(..)
                | Self::Snapshot(..)
        )
    }
}

/// Where a ticket's results go.
pub enum Sink {
    Once(Once<Response>),
    Payment(Once<Paid>),
    Stream(mpsc::Sender<Outcome>),
    /// A subscription, and whoever still waits to hear that it was admitted.
    Feed(FeedSink, Option<Once<()>>),
}

/// Where a subscription's events go, each with whether the feed pauses after it.
pub struct FeedSink {
    events: mpsc::Sender<(PaymentEvent, bool)>,
    /// The bytes of receipts since it last paused.
    ahead: usize,
}

impl FeedSink {
    pub fn new(events: mpsc::Sender<(PaymentEvent, bool)>) -> Self {
        Self { events, ahead: 0 }
    }

    /// Returns whether the feed must now pause, unless nobody reads it.
    pub fn send(&mut self, event: PaymentEvent) -> Option<bool> {
        self.ahead += event.bundles.iter().map(Bundle::size).sum::<usize>();
        let pauses = self.ahead > FEED_BYTES_AHEAD;
        if pauses {
            self.ahead = 0;
        }
        self.events.try_send((event, pauses)).ok().map(|()| pauses)
    }
}
