//! A thread that only reads the clocks. The rules take a long gap between two inputs for a pause, which may be a snapshot of
//! memory. These readings show when the gap was only their own work, such as a load of the store.

use crate::hub::Hub;
use lantern_protocol::Millis;
use lantern_validator_rules::Time;
use parking_lot::Mutex;
use std::time::Duration;

/// Far below the shortest gap that counts as a pause.
const EVERY: Millis = 250;

/// 18 hours' worth. Any longer work counts as a pause.
const MOST_KEPT: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Vigil {
    /// Oldest first.
    pub readings: Mutex<Vec<Time>>,
}

impl Vigil {
    /// The readings so far, if they are `due`. They are after any long gap.
    pub fn take(&self, now: Time, due: &mut Millis) -> Option<Vec<Time>> {
        (now.steady >= *due).then(|| {
            *due = now.steady + EVERY;
            std::mem::take(&mut *self.readings.lock())
        })
    }
}

pub(crate) fn run(hub: &Hub) -> ! {
    loop {
        std::thread::sleep(Duration::from_millis(EVERY));
        let mut readings = hub.vigil.readings.lock();
        if readings.len() < MOST_KEPT {
            readings.push(hub.now());
        }
    }
}
