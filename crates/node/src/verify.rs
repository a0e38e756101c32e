//! The threads that decode and verify, which is most of a validator's work.
//!
//! One connection's messages are verified side by side, and then put back in order, so that a
//! certificate never overtakes its batch. Only a *shortcut* jumps the queue, to join its batch if that is still
//! waiting. A vouch spares the batch its signatures. The gateway's last certificate spares it the vote too.
//! So a validator that keeps up does everything itself, and one that falls behind as much as it has time for.

use crate::{
    fair::{Class, FairQueue, Lane},
    hub::{Hub, Work, give_way},
};
use lantern_core::validator::{Caller, Input};
use lantern_net::{Frame, Grant, Outbox};
use lantern_protocol::{
    Entry, Invalid, Network, ValidatorId, Verified, Verify, decode,
    wire::{Answer, Ask, Rejection, Reply, Request},
};
use parking_lot::Mutex;
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

/// A low guess at what a byte costs to verify. The rest is charged once it is known.
const TIME_PER_BYTE: Duration = Duration::from_nanos(10);

/// For each invalid message, its connection goes unread for this many times what the message took. Its
/// source is charged as much, so dialling again wins it no time that anyone else wants.
const FINE: u32 = 100;
const LEAST_FINE: Duration = Duration::from_millis(50);

/// A batch that has waited this long with no shortcut is refused unread: the whole network is overloaded.
const SHED_AFTER: Duration = Duration::from_secs(1);

/// The byte after an ask's id, by which these are known without the cost of decoding them.
const BATCH: u8 = 0;
const CERTIFICATE: u8 = 1;
const VOUCH: u8 = 22;

/// Which way a connection was dialled, and so what comes in on it.
pub(crate) enum Origin {
    /// Someone called, and asks. If it is a validator, this is which.
    Caller(Option<ValidatorId>, Outbox),
    /// This validator was called, and answers.
    Callee(ValidatorId),
}

/// The way in from one connection.
pub(crate) struct Inlet {
    pub lane: Lane,
    origin: Origin,
    order: Mutex<Order>,
    /// The batches that no thread has begun on, by the ids of their asks, each with its best shortcut.
    waiting: Mutex<HashMap<u64, Option<Shortcut>>>,
    fine: Mutex<Duration>,
}

/// The messages being verified, oldest first. Each is `None` until it is done, and then what came of it.
#[derive(Default)]
struct Order {
    first: u64,
    messages: VecDeque<Option<Option<Work>>>,
}

/// The room that a message takes, in its connection's budget and perhaps in a shared one.
pub(crate) type Shares = [Option<Grant>; 2];

type Shortcut = (Vec<u8>, Shares);

/// A message that waits to be verified.
pub(crate) struct Unverified {
    inlet: Arc<Inlet>,
    number: u64,
    arrived: Instant,
    bytes: Vec<u8>,
    shares: Shares,
}

impl Inlet {
    pub fn new(lane: Lane, origin: Origin) -> Arc<Self> {
        Arc::new(Self {
            lane,
            origin,
            order: Mutex::default(),
            waiting: Mutex::default(),
            fine: Mutex::default(),
        })
    }

    pub fn receive(self: &Arc<Self>, hub: &Hub, bytes: Vec<u8>, shares: Shares) {
        hub.metrics.received(self.lane.class, bytes.len());
        // Only listed gateways may vouch. If more than f validators ever lie, they still cannot forge a
        // sender's signature without one.
        match peek(&bytes).filter(|_| self.lane.class == Class::Gateway) {
            Some((id, BATCH)) => drop(self.waiting.lock().entry(id).or_default()),
            Some((id, request @ (VOUCH | CERTIFICATE))) => match self.waiting.lock().get_mut(&id) {
                Some(shortcut) if shortcut.is_none() || request == CERTIFICATE => {
                    return *shortcut = Some((bytes, shares));
                }
                _ if request == VOUCH => return,
                _ => {}
            },
            _ => {}
        }
        let mut order = self.order.lock();
        let number = order.first + order.messages.len() as u64;
        order.messages.push_back(None);
        drop(order);
        let message = Unverified { inlet: self.clone(), number, arrived: Instant::now(), bytes, shares };
        hub.unverified.push(self.lane, estimate(&message.bytes), message);
    }

    /// How long the connection must now go unread, for the invalid messages that it has sent.
    pub fn take_fine(&self) -> Duration {
        std::mem::take(&mut self.fine.lock())
    }

    fn finish(&self, number: u64, outcome: Option<Work>, verified: &FairQueue<Work>) {
        let mut order = self.order.lock();
        let place = (number - order.first) as usize;
        order.messages[place] = Some(outcome);
        while let Some(outcome) = order.messages.front_mut().and_then(Option::take) {
            order.messages.pop_front();
            order.first += 1;
            outcome.into_iter().for_each(|work| verified.push(self.lane, Duration::ZERO, work));
        }
    }

    fn reject(&self, ask: &[u8], rejection: Rejection) {
        if let (Origin::Caller(_, outbox), Some(id)) = (&self.origin, ask.first_chunk()) {
            outbox
                .send(Frame::new(&Answer { id: u64::from_le_bytes(*id), reply: Reply::Rejected(rejection) }));
        }
    }
}

/// An ask's id, and which request it is.
fn peek(ask: &[u8]) -> Option<(u64, u8)> {
    let (id, request) = ask.split_first_chunk()?;
    Some((u64::from_le_bytes(*id), *request.first()?))
}

/// Whether an invalid message is a letter that a validator did sign. Its carrier need not have read it, and
/// a fine would let a liar pause any honest gateway's link.
fn is_writers_fault(message: &[u8], network: &Network) -> bool {
    matches!(decode(message), Ok(Ask { request: Request::Letter(letter), .. }) if letter.verify(network).is_ok())
}

fn estimate(bytes: &[u8]) -> Duration {
    TIME_PER_BYTE * bytes.len() as u32
}

fn check<T: borsh::BorshDeserialize + Verify>(
    bytes: &[u8],
    network: &Network,
) -> Result<Verified<T>, Invalid> {
    decode::<T>(bytes)?.verified(network)
}

fn take_shortcut(hub: &Hub, batch: &[u8], shortcut: &[u8]) -> Result<Verified<Ask>, Invalid> {
    match (decode(batch)?, decode::<Ask>(shortcut)?.request) {
        (Ask { id, request: Request::Vote(signed) }, Request::Certify(certificate)) => {
            hub.metrics.unvoted.inc();
            Ask { id, request: Request::Deliver(Entry::Batch(signed.batch, certificate)) }
                .verified(&hub.network)
        }
        (ask, Request::Vouch(votes)) => {
            hub.metrics.vouched.inc();
            ask.vouched(&hub.network, &votes)
        }
        _ => Err(Invalid::Encoding),
    }
}

/// The life of one verifying thread.
pub(crate) fn run(hub: &Hub) {
    // When cores are short the queue must form here, where vouches shorten it, and not before the rules.
    give_way(5);
    while let Ok(Some(message)) = hub.unverified.pop(None) {
        let (inlet, number) = (message.inlet.clone(), message.number);
        inlet.finish(number, verify(hub, message), &hub.verified);
    }
}

fn verify(hub: &Hub, Unverified { inlet, arrived, bytes, shares, .. }: Unverified) -> Option<Work> {
    let (started, lane) = (Instant::now(), inlet.lane);
    hub.metrics.verify_wait.observe((started - arrived).as_secs_f64());
    let batch = peek(&bytes).filter(|&(_, request)| request == BATCH);
    let shortcut = batch.and_then(|(id, _)| inlet.waiting.lock().remove(&id)?);
    // A validator that is catching up needs its cores for that.
    let rejection = batch.and_then(|_| *hub.rejects_batches.lock());
    if let (Origin::Caller(..), Some(rejection)) = (&inlet.origin, rejection) {
        inlet.reject(&bytes, rejection);
        return None;
    }
    let asked = |peer, ask| Input::Ask(Caller { connection: lane.connection, peer }, ask);
    let input = match (&inlet.origin, shortcut) {
        (&Origin::Caller(peer, _), Some((shortcut, _shares))) => {
            take_shortcut(hub, &bytes, &shortcut).map(|ask| asked(peer, ask))
        }
        (Origin::Caller(..), None) if started - arrived > SHED_AFTER && batch.is_some() => {
            hub.metrics.shed.inc();
            inlet.reject(&bytes, Rejection::Busy);
            return None;
        }
        (&Origin::Caller(peer, _), None) => check(&bytes, &hub.network).map(|ask| asked(peer, ask)),
        (&Origin::Callee(peer), _) => check(&bytes, &hub.network).map(|answer| Input::Answer(peer, answer)),
    };
    let took = started.elapsed();
    hub.unverified.charge(lane, took.saturating_sub(estimate(&bytes)));
    hub.metrics.worked("verify", lane.class, took);
    match input {
        Ok(input) => {
            let ahead = (lane.class == Class::Gateway)
                .then(|| hub.headway.add(lane.source as usize, bytes.len(), arrived));
            Some(Work::Message(lane, input, shares, ahead))
        }
        Err(invalid) => {
            // Ever more rarely, so that a liar cannot fill the journal.
            if hub.metrics.invalid(lane.class).is_power_of_two() && lane.class == Class::Peer {
                tracing::warn!(peer = lane.source, %invalid, "a peer sent an invalid message");
            }
            if !is_writers_fault(&bytes, &hub.network) {
                let fine = LEAST_FINE.max(FINE * took);
                *inlet.fine.lock() += fine;
                hub.unverified.fine(lane, fine);
            }
            inlet.reject(&bytes, Rejection::Invalid(invalid));
            None
        }
    }
}

#[cfg(test)]
mod tests;
