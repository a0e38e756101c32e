//! An honest validator that is short of processor time. The simulator's work is otherwise free.
//!
//! As in a process, it ticks seldom, and its peers' requests share what time there is with a third of 100 that never stop asking.

use lantern_protocol::{Millis, ValidatorId, wire::Request};
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};
use std::collections::{BTreeMap, VecDeque};

/// The liars among 100.
const FLOODERS: usize = 33;

/// One peer's requests. They are served in order, each once the last has been paid for.
#[derive(Default)]
struct Lane {
    /// Each with the end of its lag.
    requests: VecDeque<(Millis, Input)>,
    /// In thousandths of a transfer.
    debt: u64,
}

/// A validator with little time for its peers.
pub struct Strained {
    inner: Box<dyn Machine>,
    rate: u64,
    lag: Millis,
    tick: Millis,
    lanes: BTreeMap<ValidatorId, Lane>,
    served_at: Millis,
    tick_at: Millis,
}

impl Strained {
    /// Gives `inner` time for its peers' transfers at this `rate` a second, each after a `lag` at least. Its ticks are `tick` apart.
    pub fn wrap(inner: Box<dyn Machine>, rate: u64, lag: Millis, tick: Millis) -> Box<dyn Machine> {
        Box::new(Self {
            inner,
            rate,
            lag,
            tick,
            lanes: BTreeMap::new(),
            served_at: 0,
            tick_at: 0,
        })
    }

    fn serve(&mut self, now: Time) {
        let elapsed = now.steady - std::mem::replace(&mut self.served_at, now.steady);
        let busy = self.lanes.values().filter(|lane| lane.debt > 0).count();
        let share = elapsed * self.rate / (FLOODERS + busy) as u64;
        for lane in self.lanes.values_mut() {
            lane.debt = lane.debt.saturating_sub(share);
            while lane.debt == 0
                && let Some((_, input)) = lane.requests.pop_front_if(|(due, _)| *due <= now.steady)
            {
                if let Input::Request(_, ask) = &input
                    && let Request::Vote(batch) | Request::Finish(batch) = &ask.request
                {
                    lane.debt = 1_000 * batch.signatures.len() as u64;
                }
                self.inner.handle(now, input);
            }
        }
    }
}

impl Machine for Strained {
    fn handle(&mut self, now: Time, input: Input) {
        match &input {
            Input::Request(caller, _) if let Some(peer) = caller.source.validator() => {
                let lane = self.lanes.entry(peer).or_default();
                lane.requests.push_back((now.steady + self.lag, input));
            }
            Input::Tick => {
                self.serve(now);
                if now.steady >= self.tick_at {
                    self.tick_at = now.steady + self.tick;
                    self.inner.handle(now, input);
                }
            }
            _ => self.inner.handle(now, input),
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.inner.poll()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}
