//! How the engine is, kept where a request can read it without waiting for the engine's thread.

use lantern_protocol::api::Pulse;
use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

/// The thread wakes at least every second, so after this long it is stuck.
const LASTS: Duration = Duration::from_secs(2);

/// The engine's latest word, unless that was that it has no quorum.
#[derive(Clone, Default)]
pub struct LatestPulse(Arc<Mutex<Option<(Instant, Pulse)>>>);

impl LatestPulse {
    pub fn set(&self, now: Instant, pulse: Option<Pulse>) {
        *self.0.lock().expect("no holder panics") = pulse.map(|pulse| (now, pulse));
    }

    pub fn get(&self) -> Option<Pulse> {
        let (at, pulse) = (*self.0.lock().expect("no holder panics"))?;
        (at.elapsed() < LASTS).then_some(pulse)
    }
}
