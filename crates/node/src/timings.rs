//! How long each of a listed gateway's batches spends in each stage here, to be reported beside its vote.
//!
//! This only observes. The rules never see it, and a batch whose timestamps are missing gets its vote all the same.

use lantern_protocol::wire::{Reply, ReplyFrame, Timing};
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Instant};

/// The most batches that are timed at once on one connection. An honest gateway's window holds far fewer.
const MAX_BATCHES: usize = 1_024;

/// The timestamps of one connection's batches that have been verified and not yet answered, by request id.
pub(crate) struct Timings {
    /// The zero of the clock that this connection is shown.
    opened: Instant,
    batches: Mutex<BTreeMap<u64, Timestamps>>,
}

/// When a batch passed from each stage to the next.
struct Timestamps {
    arrived: Instant,
    verifying: Instant,
    verified: Instant,
    handling: Instant,
    handled: Instant,
}

impl Timings {
    pub fn new() -> Self {
        Self {
            opened: Instant::now(),
            batches: Mutex::default(),
        }
    }

    /// A thread has just verified batch `id`, which `arrived` and then waited until that thread `began`.
    pub fn verified(&self, id: u64, arrived: Instant, began: Instant) {
        let now = Instant::now();
        let timestamps = Timestamps {
            arrived,
            verifying: began,
            verified: now,
            handling: now,
            handled: now,
        };

        let mut batches = self.batches.lock();
        batches.insert(id, timestamps);
        if batches.len() > MAX_BATCHES {
            batches.pop_first();
        }
    }

    /// The rules have just handled batch `id`, on which they `began` then.
    pub fn handled(&self, id: u64, began: Instant) {
        if let Some(timestamps) = self.batches.lock().get_mut(&id) {
            timestamps.handling = began;
            timestamps.handled = Instant::now();
        }
    }

    /// Notes that `answer` is leaving. If it is the vote on a timed batch, returns the report to send ahead of it.
    pub fn answered(&self, answer: &ReplyFrame) -> Option<ReplyFrame> {
        let timestamps = self.batches.lock().remove(&answer.id)?;
        if !matches!(answer.reply, Reply::Vote { .. }) {
            return None;
        }

        let micros = |from: Instant, to: Instant| (to - from).as_micros() as u64;
        let timing = Timing {
            arrived_us: micros(self.opened, timestamps.arrived),
            verify_wait_us: micros(timestamps.arrived, timestamps.verifying),
            verify_us: micros(timestamps.verifying, timestamps.verified),
            rules_wait_us: micros(timestamps.verified, timestamps.handling),
            rules_us: micros(timestamps.handling, timestamps.handled),
            sync_us: micros(timestamps.handled, Instant::now()),
        };
        Some(ReplyFrame {
            id: answer.id,
            reply: Reply::Timing(timing),
        })
    }
}

#[test]
fn batches_that_are_never_answered_take_bounded_memory() {
    let timings = Timings::new();
    for id in 0..2 * MAX_BATCHES as u64 {
        timings.verified(id, Instant::now(), Instant::now());
    }
    assert_eq!(timings.batches.lock().len(), MAX_BATCHES);
}
