//! The thread that makes this validator's shares of short receipts.
//!
//! It has its own queue, memory and part of a core, so no batch waits for it, however many ask.
//!
//! A short receipt cannot be delivered. If its certificate stayed hidden, and its sender had split the other votes, the
//! transfer would never settle. So the rules are handed the request, which they take as a delivery, and the share leaves only
//! on their answer that it has settled, which waits for the disk. They refuse a date on which they could not vote.

use crate::{
    callers::Connected,
    fair::{Class, FairQueue},
    hub::{Hub, Work},
};
use lantern_net::{Budget, Grant, give_way, thread_time};
use lantern_protocol::{
    BlsSignature, Invalid, Verify as _, decode,
    wire::{Delivery, MAX_FRAME, Reply, ReplyFrame, Request, RequestFrame},
};
use lantern_short::{Settled, Sharer};
use lantern_validator_rules::{Caller, Connection, Input};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

/// The rules answer this thread's deliveries here. No caller has this number, so none can pass off another delivery's answer.
pub(crate) const CONNECTION: Connection = Connection::MAX;

/// The thread rests this many times as long as it works, so it takes a quarter of a core at most.
const REST: u32 = 3;

/// The most shares that wait for the rules, which may never answer. The oldest make room.
const MAX_HELD: usize = 1024;

pub(crate) struct Shares {
    queue: FairQueue<Question>,
    /// The room for listed gateways' questions, and for everyone else's.
    rooms: [Budget; 2],
    /// By the id of the delivery that each waits for.
    held: Mutex<BTreeMap<u64, (Asker, BlsSignature)>>,
}

struct Question {
    asker: Asker,
    frame: Vec<u8>,
    room: Grant,
}

/// A connection, and the id of its request.
#[derive(Clone)]
struct Asker(Weak<Connected>, u64);

impl Asker {
    fn answer(&self, hub: &Hub, reply: Reply) {
        if let Some(connected) = self.0.upgrade() {
            connected.answer(hub, &ReplyFrame { id: self.1, reply }, None);
        }
    }
}

impl Shares {
    pub fn new() -> Self {
        Self {
            queue: FairQueue::new(),
            rooms: [(); 2].map(|()| Budget::new(MAX_FRAME, MAX_FRAME / 4)),
            held: Mutex::default(),
        }
    }

    /// Queues the request with this `id`, or else refuses it. Returns whether there was room.
    pub fn ask(&self, hub: &Hub, from: &Arc<Connected>, id: u64, frame: Vec<u8>) -> bool {
        let asker = Asker(Arc::downgrade(from), id);
        let budget = &self.rooms[usize::from(from.lane.class != Class::Gateway)];
        let Some(room) = budget.try_take(from.payer.identity, frame.len()) else {
            asker.answer(hub, Reply::Share(None));
            return false;
        };
        (self.queue).push(from.lane, Duration::ZERO, Question { asker, frame, room });
        true
    }

    /// Takes the rules' `answer` to one of this thread's deliveries.
    pub fn hear(&self, hub: &Hub, answer: &ReplyFrame) {
        let Some((asker, share)) = self.held.lock().remove(&answer.id) else {
            return;
        };
        let is_settled = answer.reply == Reply::Delivered(Delivery::Settled);
        asker.answer(hub, Reply::Share(is_settled.then_some(share)));
    }

    fn hold(&self, delivery: u64, asker: Asker, share: BlsSignature) {
        let mut held = self.held.lock();
        held.insert(delivery, (asker, share));
        if held.len() > MAX_HELD {
            held.pop_first();
        }
    }
}

/// The life of the thread.
pub(crate) fn run(hub: &Hub, sharer: &Sharer) {
    give_way(5);
    let questions = std::iter::from_fn(|| hub.shares.queue.pop(None).ok()?);
    for (number, Question { asker, frame, room }) in (0..).zip(questions) {
        let Some(from) = asker.0.upgrade().filter(|from| !from.is_closed()) else {
            continue;
        };

        let began = thread_time();
        let outcome = decode(&frame).and_then(|RequestFrame { request, .. }| {
            let Request::Shorten(receipt, occasion) = &request else {
                asker.answer(hub, Reply::ShortKey(sharer.key().clone().into()));
                return Ok(());
            };
            let settled = Settled::of(&hub.network, receipt, occasion);
            let work = delivery(hub, &from, number, request, room)?;
            (hub.shares).hold(number, asker.clone(), sharer.share(&hub.network, &settled));
            hub.verified.push(from.lane, Duration::ZERO, work);
            Ok(())
        });
        if let Err(invalid) = outcome {
            asker.answer(hub, Reply::Rejected(invalid.into()));
        }

        let took = thread_time() - began;
        hub.shares.queue.charge(from.lane, took);
        std::thread::sleep(REST * took);
    }
}

/// Verifies `request`, and makes it work for the rules, for which the asker is charged.
fn delivery(
    hub: &Hub,
    from: &Connected,
    id: u64,
    request: Request,
    room: Grant,
) -> Result<Work, Invalid> {
    let frame = RequestFrame { id, request }.verified(&hub.network)?;
    let caller = Caller {
        connection: CONNECTION,
        ..from.caller
    };
    let input = Input::Request(caller, frame);
    Ok(Work::Message(from.lane, input, room, None, None))
}
