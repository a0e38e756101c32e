//! The messages of one connection on their way through the [verifying threads](crate::verify), and the order in which they leave.

mod put_off;

pub(crate) use put_off::{Batch, PATIENCE};

use crate::{
    callers::Connected,
    fair::{Class, FairQueue, Lane},
    sleepers::Urgency,
    timings::Timings,
    unread::Unread,
    work::Work,
};
use lantern_compact::{Arrived, Unpacker};
use lantern_net::Grant;
use lantern_protocol::{Generation, ValidatorId, wire::Request};
use lantern_validator_rules::Input;
use parking_lot::Mutex;
use put_off::PutOff;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

/// Which way a connection was dialled, and so what comes in on it.
pub(crate) enum Origin {
    /// Someone called, and asks.
    Caller(Arc<Connected>),
    /// This validator's key of that generation was called, and answers.
    Callee(ValidatorId, Generation),
}

/// The messages that have come in on one connection, and have yet to reach the rules.
pub(crate) struct Inbound {
    pub lane: Lane,
    pub origin: Origin,
    pub order: Mutex<Order>,
    /// The batches that no thread has begun on, by the ids of their requests. A gateway's ids rise.
    pub waiting: Mutex<BTreeMap<u64, Waiting>>,
    pub put_off: Mutex<PutOff>,
    pub penalty: Mutex<Duration>,
    pub unpacker: Mutex<Unpacker>,
}

pub(crate) struct Waiting {
    pub place: Place,
    pub arrived: Instant,
    /// The best that has come: a certificate, or else a vouch.
    pub fast_path: Option<FastPath>,
}

/// The messages being verified. Each is `None` until it is done, and then what came of it.
#[derive(Default)]
pub(crate) struct Order {
    /// How many have ever come.
    count: u64,
    messages: BTreeMap<Place, Option<Option<Work>>>,
}

/// Messages reach the rules in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    /// How many of the connection's messages it follows.
    after: u64,
    /// Whether it came then, and did not overtake the one that did.
    is_in_turn: bool,
    number: u64,
}

impl Order {
    /// The place of a new message: last, or just `ahead_of` another.
    pub fn add(&mut self, ahead_of: Option<Place>) -> Place {
        let place = Place {
            after: ahead_of.map_or(self.count, |other| other.after),
            is_in_turn: ahead_of.is_none(),
            number: self.count,
        };
        self.count += 1;
        self.messages.insert(place, None);
        place
    }
}

/// A vouch or a certificate for a batch that waits, and the room that it takes.
pub(crate) type FastPath = (Arrived, Grant);

/// A message that waits to be verified.
pub(crate) struct Unverified {
    pub inbound: Arc<Inbound>,
    pub lane: Lane,
    /// Its place in its connection's order, unless it is relayed.
    pub place: Option<Place>,
    pub arrived: Instant,
    /// How long it had been put off by then.
    pub put_off_for: Duration,
    pub bytes: Arrived,
    pub grant: Grant,
    /// Set if it is a peer's answer, and the rules are to know that it waits.
    pub unread: Option<Unread>,
}

impl Inbound {
    pub fn new(lane: Lane, origin: Origin) -> Arc<Self> {
        Arc::new(Self {
            lane,
            origin,
            order: Mutex::default(),
            waiting: Mutex::default(),
            put_off: Mutex::default(),
            penalty: Mutex::default(),
            unpacker: Mutex::default(),
        })
    }

    pub fn timings(&self) -> Option<&Timings> {
        match &self.origin {
            Origin::Caller(connected) => connected.timings.as_ref(),
            Origin::Callee(..) => None,
        }
    }

    /// How long the connection must now go unread, for the invalid messages that it has sent.
    pub fn take_penalty(&self) -> Duration {
        std::mem::take(&mut self.penalty.lock())
    }

    pub fn finish(&self, place: Place, outcome: Option<Work>, verified: &FairQueue<Work>) {
        let mut order = self.order.lock();
        order.messages.insert(place, Some(outcome));
        while let Some(first) = order
            .messages
            .first_entry()
            .filter(|first| first.get().is_some())
        {
            if let Some(work) = first.remove().flatten() {
                pass_on(verified, self.lane, work);
            }
        }
    }
}

/// Queues verified `work` for the rules.
pub(crate) fn pass_on(verified: &FairQueue<Work>, lane: Lane, mut work: Work) {
    if let Work::Message(_, _, _, Some(ahead), _) = &mut work {
        ahead.count();
    }

    let is_batch = matches!(&work, Work::Message(_, Input::Request(_, frame), ..) if matches!(frame.request, Request::Vote(_)));
    let urgency = if is_batch && lane.class == Class::Gateway {
        Urgency::Batch
    } else {
        Urgency::WithNextBatch
    };
    verified.push_with(urgency, lane, Duration::ZERO, work);
}
