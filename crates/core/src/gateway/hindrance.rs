//! Overload that liars hide, by voting for most of each batch.
//!
//! The rest is *held up*: it lacks the vote of a validator with a queue, which must work through whole batches
//! to give it. The window sees most transfers confirmed at once, and would bury that validator. So a second
//! window counts a transfer as finished only when nothing in its batch is held up any more.
//!
//! That one cannot be trusted. A client can have an honest validator refuse its runs, and a liar can then claim
//! a queue and be as slow as it likes. But a client can do so only to its own runs. So the second window binds
//! only those who are *hindered*, with many of their own held up, and whoever feigns this throttles itself.

use super::{
    Client, Settings,
    context::Context,
    flight::Flight,
    pace::{Wait, Window},
    pool::Pool,
};
use lantern_protocol::Millis;
use std::collections::BTreeMap;

/// A client is hindered by this many runs that are held up, if they are one in `PART` of what it holds.
const LEAST: usize = 16;
const PART: usize = 8;

const REVIEW_EVERY: Millis = 100;

/// It stays so while the queue drains, or it would fill that again before the validator next says how long it is.
const REMEMBERED: Millis = 2_000;

pub struct Hindrance {
    pub window: Window,
    /// The transfers that are confirmed, and whose batches are still in that queue.
    in_the_way: usize,
    /// Who is hindered, and until when.
    hindered: BTreeMap<Client, Millis>,
    next_review: Millis,
}

impl Hindrance {
    pub fn new(settings: &Settings) -> Self {
        Self { window: Window::new(settings), in_the_way: 0, hindered: BTreeMap::new(), next_review: 0 }
    }

    /// What the second window leaves to `client`, if that binds it.
    pub fn limit(&self, client: Client) -> Option<usize> {
        self.hindered.contains_key(&client).then(|| self.window.size().saturating_sub(self.in_the_way))
    }

    /// Takes note of one flight, which may be about to end.
    pub fn follow(&mut self, now: Millis, flight: &mut Flight) {
        self.window.confirmed(flight.clear());
        if !flight.held_up.is_empty() {
            self.window.waited(Wait { queued: now - flight.issued, quorum: now - flight.issued });
        }
    }

    pub fn tick<'a>(
        &mut self,
        context: &Context,
        pool: &Pool,
        flights: impl Iterator<Item = &'a Flight> + Clone,
    ) {
        self.in_the_way = flights.clone().map(|flight| flight.in_the_way).sum();
        self.window.tick(context.now);
        if context.now < self.next_review {
            return;
        }
        self.next_review = context.now + REVIEW_EVERY;
        let mut held_up = BTreeMap::<Client, usize>::new();
        for client in flights.flat_map(|flight| &flight.held_up).filter_map(|&slot| pool.client(slot)) {
            *held_up.entry(client).or_default() += 1;
        }
        held_up.retain(|&client, runs| *runs >= LEAST.max(context.clients.held_by(client) / PART));
        self.hindered.retain(|_, until| context.now < *until);
        self.hindered.extend(held_up.into_keys().map(|client| (client, context.now + REMEMBERED)));
    }
}
