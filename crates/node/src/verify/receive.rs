//! Where a message goes as it comes off the socket: into the queue, ahead of a batch, or aside to wait for its vouch.

use super::{
    BATCH, CERTIFICATE, LEAST_PENALTY, SHORT_BYTES, VOUCH, author_of_relayed, estimate, peek,
};
use crate::{
    callers::Connected,
    fair::{Class, Lane},
    hub::Hub,
    inbound::{Batch, FastPath, Inbound, Origin, Place, Unverified, Waiting},
    slack::is_queue_long,
    sleepers::Urgency,
};
use lantern_compact::Arrived;
use lantern_net::Grant;
use lantern_protocol::{
    ValidatorId, decode,
    wire::{Request, RequestError, RequestFrame},
};
use std::{
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
    time::{Duration, Instant},
};

/// What a message and its reply cost in the kernel and on the threads that read sockets, where no stopwatch runs.
const RECEIVING: Duration = Duration::from_micros(15);
const RECEIVING_PER_BYTE: Duration = Duration::from_nanos(5);

fn receiving(bytes: usize) -> Duration {
    RECEIVING + RECEIVING_PER_BYTE * bytes as u32
}

impl Inbound {
    pub fn receive(self: &Arc<Self>, hub: &Hub, bytes: Vec<u8>, mut grant: Grant) {
        hub.metrics.received(self.lane.class, bytes.len());
        if let (Origin::Caller(from), Some((id, Request::SHORT_KEY | Request::SHORTEN))) =
            (&self.origin, peek(&bytes))
        {
            // A listed gateway asks for its clients, and its batches must not wait for what they do.
            if !hub.shares.ask(&hub.budgets, from, id, bytes) && self.lane.class != Class::Gateway {
                *self.penalty.lock() += LEAST_PENALTY;
            }
            return;
        }
        if matches!(peek(&bytes), Some((_, BATCH))) && hub.barred.has(self.lane) {
            *self.penalty.lock() += hub.barred.charge(Instant::now(), receiving(bytes.len()));
            return self.reject(hub, &bytes, RequestError::Busy);
        }
        let Some(bytes) = self.unpack(hub, bytes, &mut grant) else {
            return;
        };
        if let (Origin::Caller(relay), Some(author)) = (&self.origin, author_of_relayed(&bytes)) {
            return self.receive_relayed(hub, relay, author, bytes, grant);
        }

        // If more than f validators ever lie, they still cannot forge a sender's signature without a gateway that may vouch.
        let request = peek(&bytes).filter(|_| self.lane.class == Class::Gateway);
        let may_vouch = || hub.config.takes_vouches_from(self.lane.source as usize);
        match request {
            Some((id, BATCH)) => self.receive_batch(hub, id, bytes, grant),
            Some((_, VOUCH | Request::MAY_WAIT)) if !may_vouch() => {}
            Some((id, kind @ (VOUCH | CERTIFICATE))) => {
                self.receive_votes(hub, id, kind, bytes, grant)
            }
            Some((id, Request::MAY_WAIT)) if self.takes_leave_to_wait(hub, id, &bytes) => {}
            _ => self.queue_in_turn(hub, bytes, grant),
        }
    }

    /// Decides whether the batch with this `id` will wait for its vouch. Returns whether `frame` could be read.
    fn takes_leave_to_wait(&self, hub: &Hub, id: u64, frame: &[u8]) -> bool {
        let Ok(Request::MayWait(ms)) = decode(frame).map(|it: RequestFrame| it.request) else {
            return false;
        };
        let (now, round_trip) = (Instant::now(), Duration::from_millis(ms.into()));
        let waits = hub.slack.is_short(now, round_trip)
            || is_queue_long(hub.verify_ahead.queue(now), round_trip);
        self.put_off.lock().next = waits.then_some(id);
        true
    }

    fn receive_batch(self: &Arc<Self>, hub: &Hub, id: u64, bytes: Arrived, grant: Grant) {
        let came = Instant::now();
        *hub.last_listed_batch.lock() = Some(came);
        let batch = Batch {
            id,
            came,
            bytes,
            grant,
        };
        // With no room left, the connection would go unread, and so would their vouches.
        let room = hub.budgets.gateway_traffic / 2;
        let due = self.put_off.lock().keep(batch, room);
        if let Some(batch) = due {
            self.queue_batch(hub, batch, None);
        }
    }

    /// Takes a vouch or a certificate, which is of this `kind`.
    fn receive_votes(self: &Arc<Self>, hub: &Hub, id: u64, kind: u8, bytes: Arrived, grant: Grant) {
        let put_off = self.put_off.lock().take(id);
        if let Some(batch) = put_off {
            return self.queue_batch(hub, batch, Some((bytes, grant)));
        }

        let mut waiting = self.waiting.lock();
        match waiting.get_mut(&id) {
            Some(batch) if batch.fast_path.is_none() || kind == CERTIFICATE => {
                return batch.fast_path = Some((bytes, grant));
            }
            _ if kind == VOUCH => return,
            _ => {}
        }
        match waiting.first_key_value().filter(|(next, _)| id < **next) {
            Some((_, oldest)) => _ = self.overtake(hub, oldest, bytes, grant, None),
            None => self.queue_in_turn(hub, bytes, grant),
        }
    }

    /// Queues the batches whose vouches have not come in time.
    pub fn give_up_waiting(self: &Arc<Self>, hub: &Hub, now: Instant) {
        let overdue = || self.put_off.lock().take_overdue(now);
        while let Some(batch) = overdue() {
            self.queue_batch(hub, batch, None);
        }
    }

    /// One that was put off goes ahead of the later batches that wait, as its certificate will.
    fn queue_batch(self: &Arc<Self>, hub: &Hub, batch: Batch, fast_path: Option<FastPath>) {
        let Batch {
            id,
            came,
            bytes,
            grant,
        } = batch;
        let mut waiting = self.waiting.lock();
        let (place, arrived) = match waiting.range((Excluded(id), Unbounded)).next() {
            Some((_, later)) => {
                let place = self.overtake(hub, later, bytes, grant, Some(came));
                (place, later.arrived)
            }
            None => {
                let place = self.order.lock().add(None);
                self.queue(hub, self.lane, Some(place), bytes, grant, came.elapsed());
                (place, Instant::now())
            }
        };
        waiting.entry(id).or_insert(Waiting {
            place,
            arrived,
            fast_path,
        });
    }

    fn queue_in_turn(self: &Arc<Self>, hub: &Hub, bytes: Arrived, grant: Grant) {
        let place = self.order.lock().add(None);
        self.queue(hub, self.lane, Some(place), bytes, grant, Duration::ZERO);
    }

    /// A few bytes of a compact frame can stand for many. So only listed gateways may send one, and it takes the room of those.
    fn unpack(&self, hub: &Hub, frame: Vec<u8>, grant: &mut Grant) -> Option<Arrived> {
        if self.lane.class != Class::Gateway {
            return Some(frame.into());
        }
        let arrived = self.unpacker.lock().receive(frame);
        let arrived = arrived.map_err(|(id, why)| self.reject(hub, &id.to_le_bytes(), why));
        arrived.ok().inspect(|frame| grant.resize(frame.weight()))
    }

    /// Queues a message just ahead of `batch`. It is dated as that is, since gateways size their windows by how long
    /// we say that their messages wait.
    fn overtake(
        self: &Arc<Self>,
        hub: &Hub,
        batch: &Waiting,
        bytes: Arrived,
        grant: Grant,
        put_off_at: Option<Instant>,
    ) -> Place {
        let place = self.order.lock().add(Some(batch.place));
        let message = Unverified {
            inbound: self.clone(),
            lane: self.lane,
            place: Some(place),
            arrived: batch.arrived,
            put_off_for: put_off_at.map_or(Duration::ZERO, |at| batch.arrived - at),
            bytes,
            grant,
            unread: None,
        };
        hub.unverified
            .push_first(self.lane, estimate(&message.bytes), message);
        place
    }

    /// Moves a relayed message to the bill of whoever pays for it. To wait for that room would hold up the relay's own
    /// requests, so a message that has none is dropped.
    fn receive_relayed(
        self: &Arc<Self>,
        hub: &Hub,
        relay: &Connected,
        author: ValidatorId,
        bytes: Arrived,
        relays_grant: Grant,
    ) {
        let (lane, payer) = relay.bill_for_relayed(&hub.budgets, author);
        let is_relays = payer.identity == relay.payer.identity;
        let grant = if is_relays {
            Some(relays_grant)
        } else {
            payer.traffic.try_take(payer.identity, bytes.len())
        };
        if let Some(grant) = grant {
            self.queue(hub, lane, None, bytes, grant, Duration::ZERO);
        }
    }

    fn queue(
        self: &Arc<Self>,
        hub: &Hub,
        lane: Lane,
        place: Option<Place>,
        bytes: Arrived,
        grant: Grant,
        put_off_for: Duration,
    ) {
        let urgency = match peek(&bytes) {
            Some((_, BATCH)) if lane.class == Class::Gateway => Urgency::Batch,
            _ if bytes.weight() > SHORT_BYTES => Urgency::Now,
            _ => Urgency::WithNextBatch,
        };
        let unread = match (&self.origin, peek(&bytes)) {
            (&Origin::Callee(peer, _), Some((id, _))) => {
                hub.unread.add(peer, id, bytes.len() > SHORT_BYTES)
            }
            _ => None,
        };

        let message = Unverified {
            inbound: self.clone(),
            lane,
            place,
            arrived: Instant::now(),
            put_off_for,
            bytes,
            grant,
            unread,
        };
        let receiving = receiving(message.bytes.weight());
        hub.unverified
            .push_with(urgency, lane, estimate(&message.bytes) + receiving, message);
    }
}
