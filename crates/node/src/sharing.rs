//! The thread that makes this validator's shares of short receipts.
//!
//! It has its own queue, memory and part of a core, so no batch waits for it, however many ask.
//!
//! A short receipt cannot be delivered. If its certificate stayed hidden, and its sender had split the other votes, the
//! transfer would never settle. So the rules are handed the request, which they take as a delivery, and the share leaves only
//! on their answer that it has settled, which waits for the disk. They refuse a date on which they could not vote.

use crate::{callers::Connected, hub::Hub, shares::Question, work::Work};
use lantern_net::{Grant, give_way, thread_time};
use lantern_protocol::{
    Invalid, Verify as _, decode,
    wire::{Reply, Request, RequestFrame},
};
use lantern_short::{Settled, Sharer};
use lantern_validator_rules::{Caller, Connection, Input};
use std::time::Duration;

/// The rules answer this thread's deliveries here. No caller has this number, so none can pass off another delivery's answer.
pub(crate) const CONNECTION: Connection = Connection::MAX;

/// The thread rests this many times as long as it works, so it takes a quarter of a core at most.
const REST: u32 = 3;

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
                asker.answer(&hub.budgets, Reply::ShortKey(sharer.key().clone().into()));
                return Ok(());
            };
            let settled = Settled::of(&hub.network, receipt, occasion);
            let work = delivery(hub, &from, number, request, room)?;
            (hub.shares).hold(number, asker.clone(), sharer.share(&hub.network, &settled));
            hub.verified.push(from.lane, Duration::ZERO, work);
            Ok(())
        });
        if let Err(invalid) = outcome {
            asker.answer(&hub.budgets, Reply::Rejected(invalid.into()));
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
