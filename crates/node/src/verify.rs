//! The threads that decode and verify, which is most of a validator's work.
//!
//! One connection's messages are verified side by side, and then put back in order, so that a
//! certificate never overtakes its batch. Only a *shortcut* jumps the queue, to join its batch if that is still
//! waiting. A vouch spares the batch its signatures. The gateway's last certificate spares it the vote too.
//! So a validator that keeps up does everything itself, and one that falls behind as much as it has time for.
//!
//! A last certificate whose own batch has been begun goes ahead of the later batches that wait. Its payments are final,
//! and behind a queue they would stay unspendable for as long as that queue takes.
//!
//! A thread checks the signatures of all the listed gateways' messages that wait, up to a limit, in one equation.
//!
//! A letter is not its carrier's message, so it keeps no order with those, and waits in a lane of its own.

use crate::{
    callers::Connected,
    debts::Stopwatch,
    fair::{Class, FairQueue, Lane},
    hub::{Hub, Work, give_way},
    sleepers::Urgency,
    timings::Timings,
};
use lantern_core::validator::{Caller, Input, Located};
use lantern_net::Grant;
use lantern_protocol::{
    Entry, Invalid, Network, ValidatorId, Verify, WellFormed, decode,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

/// A low guess at what a byte costs to verify. The rest is charged once it is known.
const TIME_PER_BYTE: Duration = Duration::from_nanos(10);

/// For each invalid message, its connection goes unread for this many times what the message took. Its
/// source is charged as much, so dialling again wins it no time that anyone else wants.
const FINE: u32 = 100;
const LEAST_FINE: Duration = Duration::from_millis(50);

/// Strangers get a quarter of one thread while listed gateways have work. That is about 4,000 lone transfers a
/// second, or 35,000 in batches.
const STRANGERS_SHARE: u32 = 4;

/// A batch that has waited this long is refused unread, unless it is a listed gateway's. That gateway's window
/// bounds its queue, and it would only send the same transfers again.
const SHED_AFTER: Duration = Duration::from_secs(1);

/// A thread stops adding messages to a group once it has this many bytes. That makes about 2,000 signatures, beyond
/// which each costs no less, and the first message would only wait longer.
const GROUP_BYTES: usize = 192 << 10;
/// Or this many messages, since a short one can still cost a signature or two.
const GROUP_MESSAGES: usize = 64;

/// A longer message may be slow to verify, so it gets a thread of its own and does not go ahead of the next batch.
const SHORT_BYTES: usize = 32 << 10;

/// The byte after an ask's id, by which these are known without the cost of decoding them.
const BATCH: u8 = 0;
const CERTIFICATE: u8 = 1;
const DELIVERY: u8 = 2;
const LETTER: u8 = 14;
const VOUCH: u8 = 22;

/// Which way a connection was dialled, and so what comes in on it.
pub(crate) enum Origin {
    /// Someone called, and asks.
    Caller(Arc<Connected>),
    /// This validator was called, and answers.
    Callee(ValidatorId),
}

/// The way in from one connection.
pub(crate) struct Inlet {
    pub lane: Lane,
    origin: Origin,
    order: Mutex<Order>,
    /// The batches that no thread has begun on, by the ids of their asks. A gateway's ids rise.
    waiting: Mutex<BTreeMap<u64, Waiting>>,
    fine: Mutex<Duration>,
}

struct Waiting {
    place: Place,
    arrived: Instant,
    /// The best that has come.
    shortcut: Option<Shortcut>,
}

/// The messages being verified. Each is `None` until it is done, and then what came of it.
#[derive(Default)]
struct Order {
    /// How many have ever come.
    count: u64,
    messages: BTreeMap<Place, Option<Option<Work>>>,
}

/// Messages reach the rules in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// How many of the connection's messages it follows.
    after: u64,
    /// Whether it came then, and did not overtake the one that did.
    is_in_turn: bool,
    number: u64,
}

impl Order {
    /// The place of a new message: last, or just `ahead_of` another.
    fn add(&mut self, ahead_of: Option<Place>) -> Place {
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

type Shortcut = (Vec<u8>, Grant);

/// A message that waits to be verified.
pub(crate) struct Unverified {
    inlet: Arc<Inlet>,
    lane: Lane,
    /// Its place in its connection's order, unless it is a letter.
    place: Option<Place>,
    arrived: Instant,
    bytes: Vec<u8>,
    grant: Grant,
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

    pub fn receive(self: &Arc<Self>, hub: &Hub, bytes: Vec<u8>, grant: Grant) {
        hub.metrics.received(self.lane.class, bytes.len());
        if let (Origin::Caller(carrier), Some(author)) = (&self.origin, author_of_letter(&bytes)) {
            return self.receive_letter(hub, carrier, author, bytes, grant);
        }

        // Only listed gateways may vouch. If more than f validators ever lie, they still cannot forge a
        // sender's signature without one.
        let request = peek(&bytes).filter(|_| self.lane.class == Class::Gateway);
        let mut waiting = self.waiting.lock();
        if let Some((id, request @ (VOUCH | CERTIFICATE))) = request {
            match waiting.get_mut(&id) {
                Some(batch) if batch.shortcut.is_none() || request == CERTIFICATE => {
                    return batch.shortcut = Some((bytes, grant));
                }
                _ if request == VOUCH => return,
                _ => {}
            }
            if let Some((_, oldest)) = waiting.first_key_value().filter(|(next, _)| id < **next) {
                return self.overtake(hub, oldest, bytes, grant);
            }
        }

        let place = self.order.lock().add(None);
        if let Some((id, BATCH)) = request {
            let arrived = Instant::now();
            *hub.last_listed_batch.lock() = Some(arrived);
            waiting.entry(id).or_insert(Waiting {
                place,
                arrived,
                shortcut: None,
            });
        }
        drop(waiting);
        self.queue(hub, self.lane, Some(place), bytes, grant);
    }

    /// Queues a certificate just ahead of `batch`. It is dated as that is, since gateways size their windows by how long
    /// we say that their messages wait.
    fn overtake(self: &Arc<Self>, hub: &Hub, batch: &Waiting, bytes: Vec<u8>, grant: Grant) {
        let message = Unverified {
            inlet: self.clone(),
            lane: self.lane,
            place: Some(self.order.lock().add(Some(batch.place))),
            arrived: batch.arrived,
            bytes,
            grant,
        };
        hub.unverified
            .push_first(self.lane, estimate(&message.bytes), message);
    }

    /// Moves a letter to the bill of whoever pays for it. To wait for that room would hold up the carrier's own
    /// requests, so a letter that has none is dropped.
    fn receive_letter(
        self: &Arc<Self>,
        hub: &Hub,
        carrier: &Connected,
        author: ValidatorId,
        bytes: Vec<u8>,
        carriers: Grant,
    ) {
        let (lane, payer) = carrier.bill_for_letter(hub, author);
        let is_carriers = payer.identity == carrier.payer.identity;
        let grant = if is_carriers {
            Some(carriers)
        } else {
            payer.traffic.try_take(payer.identity, bytes.len())
        };
        if let Some(grant) = grant {
            self.queue(hub, lane, None, bytes, grant);
        }
    }

    fn queue(
        self: &Arc<Self>,
        hub: &Hub,
        lane: Lane,
        place: Option<Place>,
        bytes: Vec<u8>,
        grant: Grant,
    ) {
        let urgency = match peek(&bytes) {
            Some((_, BATCH)) if lane.class == Class::Gateway => Urgency::Batch,
            _ if bytes.len() > SHORT_BYTES => Urgency::Now,
            _ => Urgency::WithNextBatch,
        };
        let message = Unverified {
            inlet: self.clone(),
            lane,
            place,
            arrived: Instant::now(),
            bytes,
            grant,
        };
        hub.unverified
            .push_with(urgency, lane, estimate(&message.bytes), message);
    }

    /// Whether `message` is of no use any more, because its caller has hung up. A gateway that dials again sends
    /// its open batches again. But a certificate settles payments whoever hears the answer, and needs its batch.
    fn has_abandoned(&self, message: &[u8]) -> bool {
        let is_closed = matches!(&self.origin, Origin::Caller(connected) if connected.is_closed());
        is_closed
            && match peek(message) {
                Some((_, CERTIFICATE | DELIVERY)) => false,
                Some((id, BATCH)) => self
                    .waiting
                    .lock()
                    .get(&id)
                    .is_none_or(|batch| batch.shortcut.is_none()),
                _ => true,
            }
    }

    fn timings(&self) -> Option<&Timings> {
        match &self.origin {
            Origin::Caller(connected) => connected.timings.as_ref(),
            Origin::Callee(_) => None,
        }
    }

    /// How long the connection must now go unread, for the invalid messages that it has sent.
    pub fn take_fine(&self) -> Duration {
        std::mem::take(&mut self.fine.lock())
    }

    fn finish(&self, place: Place, outcome: Option<Work>, verified: &FairQueue<Work>) {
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

    fn reject(&self, hub: &Hub, ask: &[u8], rejection: RequestError) {
        if let (Origin::Caller(connected), Some(id)) = (&self.origin, ask.first_chunk()) {
            connected.answer(
                hub,
                &ReplyFrame {
                    id: u64::from_le_bytes(*id),
                    reply: Reply::Rejected(rejection),
                },
                None,
            );
        }
    }
}

/// An ask's id, and which request it is.
fn peek(ask: &[u8]) -> Option<(u64, u8)> {
    let (id, request) = ask.split_first_chunk()?;
    Some((u64::from_le_bytes(*id), *request.first()?))
}

/// If `ask` is a batch, when it claims to have been issued. That is its first field.
fn time_of_issue(ask: &[u8]) -> Option<u64> {
    let [_, _, _, _, _, _, _, _, BATCH, ref batch @ ..] = *ask else {
        return None;
    };
    batch.first_chunk().copied().map(u64::from_le_bytes)
}

/// If `ask` is a letter, the validator that it claims to be from. The signer is the first field.
fn author_of_letter(ask: &[u8]) -> Option<ValidatorId> {
    let [_, _, _, _, _, _, _, _, LETTER, low, high, ..] = *ask else {
        return None;
    };
    Some(ValidatorId::from_le_bytes([low, high]))
}

/// Whether an invalid message is a letter that a validator did sign. Its carrier need not have read it, and
/// a fine would let a liar pause any honest gateway's link.
fn is_writers_fault(message: &[u8], network: &Network) -> bool {
    matches!(decode(message), Ok(RequestFrame { request: Request::Relayed(letter), .. }) if letter.verify(network).is_ok())
}

fn estimate(bytes: &[u8]) -> Duration {
    TIME_PER_BYTE * bytes.len() as u32
}

/// Queues verified `work` for the rules.
fn pass_on(verified: &FairQueue<Work>, lane: Lane, mut work: Work) {
    if let Work::Message(_, _, _, Some(ahead), _) = &mut work {
        ahead.count();
    }

    let is_batch = matches!(&work, Work::Message(_, Input::Request(_, ask), ..) if matches!(ask.request, Request::Vote(_)));
    let urgency = if is_batch && lane.class == Class::Gateway {
        Urgency::Batch
    } else {
        Urgency::WithNextBatch
    };
    verified.push_with(urgency, lane, Duration::ZERO, work);
}

fn take_shortcut(hub: &Hub, batch: &[u8], shortcut: &[u8]) -> Result<WellFormed, Invalid> {
    match (decode(batch)?, decode::<RequestFrame>(shortcut)?.request) {
        (
            RequestFrame {
                id,
                request: Request::Vote(signed),
            },
            Request::Certify(certificate),
        ) => {
            hub.metrics.unvoted.inc();
            RequestFrame {
                id,
                request: Request::Deliver(Entry::Batch(signed.batch, certificate)),
            }
            .well_formed(&hub.network)
        }
        (ask, Request::Vouch(votes)) => {
            hub.metrics.vouched.inc();
            ask.well_formed_with_vouch(&hub.network, &votes)
        }
        _ => Err(Invalid::Encoding),
    }
}

/// The life of one verifying thread.
pub(crate) fn run(hub: &Hub) {
    // When cores are short the queue must form here, where vouches shorten it, and not before the rules.
    give_way(5);
    while let Ok(Some(first)) = hub.unverified.pop(None) {
        let stopwatch = Stopwatch::start(first.lane);
        let group = gather(hub, first);
        let places: Vec<_> = group
            .iter()
            .map(|message| (message.inlet.clone(), message.lane, message.place))
            .collect();
        let outcomes = verify_group(hub, group);
        hub.debts.charge(stopwatch, &hub.unverified);

        for ((inlet, lane, place), outcome) in places.into_iter().zip(outcomes) {
            match (place, outcome) {
                (Some(place), outcome) => inlet.finish(place, outcome, &hub.verified),
                (None, Some(work)) => pass_on(&hub.verified, lane, work),
                (None, None) => {}
            }
        }
    }
}

/// The messages to verify together with `first`. One forgery makes a group cost twice as much, so only listed
/// gateways' messages are grouped.
fn gather(hub: &Hub, first: Unverified) -> Vec<Unverified> {
    let is_listed = first.lane.class == Class::Gateway;
    let mut bytes = first.bytes.len();
    let mut group = vec![first];
    while is_listed
        && bytes < GROUP_BYTES
        && group.len() < GROUP_MESSAGES
        && let Some(message) = hub.unverified.pop_class(Class::Gateway)
    {
        bytes += message.bytes.len();
        group.push(message);
    }
    group
}

/// How far the first step of verifying got with a message.
enum Opened {
    /// It was refused unread, or nobody waits for it.
    Dropped,
    /// Only its signatures remain to be checked.
    Request(Caller, Box<WellFormed>),
    /// Nothing remains to be checked.
    Judged(Box<Result<Input, Invalid>>),
}

/// Verifies each of `group`, and returns what the rules are to get of each.
fn verify_group(hub: &Hub, group: Vec<Unverified>) -> Vec<Option<Work>> {
    let started = Instant::now();
    let mut verdicts: Vec<_> = group.iter().map(|_| None).collect();
    let mut times = Vec::with_capacity(group.len());
    let mut asks = Vec::new();
    let mut askers = Vec::new();
    for (at, message) in group.iter().enumerate() {
        let began = Instant::now();
        match open(hub, message, began) {
            Opened::Dropped => {}
            Opened::Judged(verdict) => verdicts[at] = Some(*verdict),
            Opened::Request(caller, ask) => {
                askers.push((at, caller, ask.signatures() as u32));
                asks.push(*ask);
            }
        }
        times.push(began.elapsed());
    }

    let began = Instant::now();
    let signatures: usize = asks.iter().map(WellFormed::signatures).sum();
    let checked = WellFormed::verify_all(&hub.network, asks);
    let took = began.elapsed();
    for ((at, caller, own_signatures), verdict) in askers.into_iter().zip(checked) {
        // A forgery spoilt the joint check, so it is charged for all of that.
        times[at] += match verdict {
            Ok(_) => took * own_signatures / signatures.max(1) as u32,
            Err(_) => took,
        };
        verdicts[at] = Some(verdict.map(|ask| Input::Request(caller, ask)));
    }

    let judged = group.into_iter().zip(verdicts).zip(times);
    judged
        .map(|((message, verdict), took)| conclude(hub, message, verdict?, started, took))
        .collect()
}

/// Decodes `message`, and checks all but the signatures that can be checked with others'.
fn open(hub: &Hub, message: &Unverified, now: Instant) -> Opened {
    let Unverified {
        inlet, lane, bytes, ..
    } = message;
    if inlet.has_abandoned(bytes) {
        return Opened::Dropped;
    }

    let waited = now - message.arrived;
    hub.metrics.verify_wait.observe(waited.as_secs_f64());
    let batch = peek(bytes).filter(|&(_, request)| request == BATCH);
    let shortcut = batch.and_then(|(id, _)| inlet.waiting.lock().remove(&id)?.shortcut);
    // A validator that is catching up needs its cores for that.
    let rejection = batch.and_then(|_| *hub.rejects_batches.lock());
    if let (Origin::Caller(..), Some(rejection)) = (&inlet.origin, rejection) {
        inlet.reject(hub, bytes, rejection);
        return Opened::Dropped;
    }

    // Part of the rest begins now, or strangers' large batches could take every thread at once.
    hub.ration(&hub.unverified, *lane, STRANGERS_SHARE * estimate(bytes));
    let caller = match &inlet.origin {
        Origin::Caller(connected) => connected.caller,
        &Origin::Callee(peer) => {
            let answer =
                decode::<ReplyFrame>(bytes).and_then(|answer| answer.verified(&hub.network));
            return Opened::Judged(Box::new(answer.map(|answer| Input::Reply(peer, answer))));
        }
    };

    let ask = match shortcut {
        Some((shortcut, _grant)) => take_shortcut(hub, bytes, &shortcut),
        None if batch.is_some() && lane.class != Class::Gateway && waited > SHED_AFTER => {
            hub.metrics.shed.inc();
            inlet.reject(hub, bytes, RequestError::Busy);
            return Opened::Dropped;
        }
        // After an outage, Byzantine validators will have fenced off every batch that waited through it.
        None if time_of_issue(bytes).is_some_and(|issued| Some(issued) <= *hub.fence.lock()) => {
            inlet.reject(hub, bytes, RequestError::Fenced);
            return Opened::Dropped;
        }
        None => decode::<RequestFrame>(bytes).and_then(|ask| ask.well_formed(&hub.network)),
    };
    match ask {
        Ok(ask) => Opened::Request(caller, Box::new(ask)),
        Err(invalid) => Opened::Judged(Box::new(Err(invalid))),
    }
}

/// Charges `message` the time that it `took`, and makes it work for the rules if it is valid.
fn conclude(
    hub: &Hub,
    message: Unverified,
    verdict: Result<Input, Invalid>,
    started: Instant,
    took: Duration,
) -> Option<Work> {
    let lane = message.lane;
    let estimate = estimate(&message.bytes);
    let unforeseen = took.saturating_sub(estimate);
    hub.unverified.charge(lane, unforeseen);
    hub.ration(&hub.unverified, lane, STRANGERS_SHARE * unforeseen);
    if lane.class == Class::Stranger {
        hub.unverified
            .shorten_rest(STRANGERS_SHARE * estimate.saturating_sub(took));
    }
    hub.metrics.worked("verify", lane.class, took);

    let input = verdict
        .map_err(|invalid| punish(hub, &message, invalid, took))
        .ok()?;
    if let (Some((id, BATCH)), Some(timings)) = (peek(&message.bytes), message.inlet.timings()) {
        timings.verified(id, message.arrived, started);
    }
    if lane.class != Class::Gateway {
        return Some(Work::Message(lane, input, message.grant, None, None));
    }

    let located = locate(hub, &input);
    let ahead = hub
        .headway
        .add(lane.source as usize, message.bytes.len(), message.arrived);
    Some(Work::Message(
        lane,
        input,
        message.grant,
        Some(ahead),
        located,
    ))
}

/// If `input` carries a batch, finds its accounts, which the rules' one thread would otherwise have to.
fn locate(hub: &Hub, input: &Input) -> Option<Located> {
    let Input::Request(_, ask) = input else {
        return None;
    };
    let batch = match &ask.request {
        Request::Vote(signed) => &signed.batch,
        Request::Deliver(Entry::Batch(batch, _)) => batch,
        _ => return None,
    };

    let locator = hub.locator.lock().clone()?;
    Some(Located::new(&locator, batch))
}

/// Fines whoever is to blame for an `invalid` message, which `took` this long to find out.
fn punish(hub: &Hub, message: &Unverified, invalid: Invalid, took: Duration) {
    let Unverified {
        inlet, lane, bytes, ..
    } = message;
    let fine = LEAST_FINE.max(FINE * took);
    let is_writers_fault = is_writers_fault(bytes, &hub.network);
    let culprit = if is_writers_fault { *lane } else { inlet.lane };
    // Ever more rarely, so that a liar cannot fill the journal.
    let is_validator = matches!(culprit.class, Class::Peer | Class::Callee);
    if hub.metrics.invalid(culprit.class).is_power_of_two() && is_validator {
        tracing::warn!(peer = culprit.source, %invalid, "a peer sent an invalid message");
    }

    if !is_writers_fault {
        *inlet.fine.lock() += fine;
        hub.unverified.fine(inlet.lane, fine);
        inlet.reject(hub, bytes, RequestError::Invalid(invalid));
    } else if lane.class != inlet.lane.class {
        hub.unverified.fine(*lane, fine);
    }
}

#[cfg(test)]
mod tests;
