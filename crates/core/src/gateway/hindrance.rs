//! Overload that liars hide, by voting for most of each batch.
//!
//! The rest is *held up*: it lacks the vote of a validator with a queue, which must work through whole batches
//! to give it. The window sees most transfers confirmed at once, and would bury that validator. So a second
//! window counts a transfer as finished only when the rest of its batch is.
//!
//! That one cannot be trusted. A sender can have an honest validator refuse its runs, and a liar can then claim
//! a queue and be as slow as it likes. So the second window binds only a client that is *hindered*, with an eighth
//! of its transfers of the last second or two held up. Whoever feigns that must send or fund so many, for each
//! few seconds that the client is throttled.

use super::{
    Client, Settings,
    context::{AskId, Context},
    flight::{Flight, MANY},
    pace::{Wait, Window},
    pool::Pool,
};
use std::collections::BTreeMap;

/// What the second window knows of one flight.
#[derive(Default)]
struct Watch {
    /// How many of its transfers are covered, and how many of those are counted as finished.
    covered: usize,
    finished: usize,
    /// Whether any of it is held up, once it is old enough to say.
    is_held_up: Option<bool>,
}

pub struct Hindrance {
    pub window: Window,
    watches: BTreeMap<AskId, Watch>,
    /// The transfers that are confirmed, and not finished.
    in_the_way: usize,
}

impl Hindrance {
    pub fn new(settings: &Settings) -> Self {
        Self { window: Window::new(settings), watches: BTreeMap::new(), in_the_way: 0 }
    }

    /// What the second window leaves to `client`, if that binds it.
    pub fn limit(&self, context: &Context, client: Client) -> Option<usize> {
        context.clients.is_hindered(client).then(|| self.window.size().saturating_sub(self.in_the_way))
    }

    /// Takes note of a flight. It must be told of each once more when that `is_over`.
    pub fn follow(
        &mut self,
        context: &mut Context,
        pool: &mut Pool,
        id: AskId,
        flight: &Flight,
        is_over: bool,
    ) {
        let (watch, age) = (self.watches.entry(id).or_default(), context.now - flight.issued);
        if watch.is_held_up.is_none() && flight.covered > 0 && 3 * age > 2 * context.settings.target_ms {
            let mut held_up: Vec<_> = flight.held_up(context).collect();
            held_up.retain(|&slot| pool.hold_up(context, slot));
            watch.is_held_up = Some(!held_up.is_empty());
        }
        self.in_the_way += flight.covered - std::mem::replace(&mut watch.covered, flight.covered);
        let is_held_up = watch.is_held_up == Some(true) && !flight.is_covered();
        if is_held_up {
            self.window.waited(Wait { queued: age, quorum: age });
        }
        if is_over || !(is_held_up || flight.flying >= MANY) {
            let finished = watch.covered - std::mem::replace(&mut watch.finished, watch.covered);
            self.in_the_way -= finished;
            self.window.confirmed(finished);
        }
        if is_over {
            self.watches.remove(&id);
        }
    }
}
