//! Stands in for a gateway: it sends each batch when it is due, however the others fared, and counts acknowledgements.

use super::{GRACE, Plan, key, receiver::BATCH};
use crate::measure::{Clock, Latencies, Micros};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_gateway::{Padding, Settings};
use lantern_net::{Dialer, Frame, Link, LinkEvent, LinkLimits};
use lantern_protocol::{ValidatorId, decode};
use std::time::Instant;
use tokio::{
    sync::mpsc::{UnboundedSender, unbounded_channel},
    time::sleep_until,
};

/// Each batch stands for this many payments, which were due at even steps since the batch before.
const PAYMENTS_PER_BATCH: u64 = 16;

/// What one sender measured.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Measured {
    pub index: usize,
    /// From when each batch was due, until a quorum had acknowledged it.
    pub quorum: Latencies,
    /// The same for payments, which first wait for their batch.
    pub confirm: Latencies,
}

enum Event {
    /// The link with this index has opened.
    Up(ValidatorId),
    /// A step of its padding has arrived.
    Padded(ValidatorId),
    /// The batch with this number was acknowledged, at this time.
    Acknowledged(u64, Micros),
}

/// Plays sender `index` of `plan`.
pub async fn send(plan: Plan, index: usize, clock: Clock) -> Measured {
    // A receiver acknowledges only what we sent, so that bounds this channel.
    let (sink, mut events) = unbounded_channel();
    let links = dial(&plan, clock, &sink);
    let mut padding = Padding::new(Settings::default().padding_kib);

    // Gateways are not in step with each other, so the senders' batches are spread over the interval.
    let offset = plan.interval * index as u64 / plan.senders.len() as u64;
    let due = |number: u64| offset + number * plan.interval;
    let batches = plan.span / plan.interval;
    let mut measured = Measured::expecting(index, batches);

    let filler: Vec<u8> = rand::random_iter().take(plan.batch_bytes).collect();
    let mut counts = Vec::new();
    while measured.quorum.finished < batches {
        let next = counts.len() as u64;
        let pad_at = padding.send(Instant::now(), &links);
        tokio::select! {
            () = clock.reach(due(next)), if next < batches => {
                let frame = Frame::new(&(BATCH, next, &filler));
                links.iter().for_each(|link| link.send(frame.clone()));
                counts.push(0);
            }
            Some(event) = events.recv() => match event {
                Event::Up(link) => padding.set_link(link, true),
                Event::Padded(link) => padding.hear(Instant::now(), link),
                Event::Acknowledged(number, at) => {
                    counts[number as usize] += 1;
                    if counts[number as usize] == plan.quorum() {
                        measured.finish(at - due(number), plan.interval);
                    }
                }
            },
            () = sleep_until(pad_at.unwrap_or_else(Instant::now).into()), if pad_at.is_some() => {}
            () = clock.reach(plan.span + GRACE) => break,
        }
    }
    measured
}

/// Dials every receiver that is present.
fn dial(plan: &Plan, clock: Clock, sink: &UnboundedSender<Event>) -> Vec<Link> {
    let mut links = Vec::new();
    for (id, place) in plan.receivers.iter().enumerate() {
        let Some((host, port)) = place else { continue };
        let dialer = Dialer::new(format!("{host}:{port}"), key(id).address(), None);

        let sink = sink.clone();
        let index = links.len() as ValidatorId;
        links.push(Link::spawn(dialer, LinkLimits::default(), move |event| {
            let event = match event {
                LinkEvent::Up => Event::Up(index),
                LinkEvent::Received(received) => match decode(&received.bytes) {
                    Ok(super::receiver::PADDED) => Event::Padded(index),
                    Ok(number) => Event::Acknowledged(number, clock.now()),
                    Err(_) => return,
                },
                LinkEvent::Down(_) => return,
            };
            sink.send(event).ok();
        }));
    }
    links
}

impl Measured {
    fn expecting(index: usize, batches: u64) -> Self {
        let mut measured = Self {
            index,
            quorum: Latencies::default(),
            confirm: Latencies::default(),
        };
        measured.quorum.due = batches;
        measured.confirm.due = batches * PAYMENTS_PER_BATCH;
        measured
    }

    fn finish(&mut self, took: Micros, interval: Micros) {
        self.quorum.finish(took);
        for payment in 0..PAYMENTS_PER_BATCH {
            let waited = interval * (2 * payment + 1) / (2 * PAYMENTS_PER_BATCH);
            self.confirm.finish(waited + took);
        }
    }
}
