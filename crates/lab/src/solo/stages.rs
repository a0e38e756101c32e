//! Where batches spent their time in the real validator, by its own reports.

use crate::{measure::Latencies, report::round};
use lantern_protocol::wire::Timing;
use serde_json::{Value, json};

const NAMES: [&str; 6] = [
    "verify_wait",
    "verify",
    "rules_wait",
    "rules",
    "sync",
    "all",
];

/// Each stage's times, and their sum in µs.
#[derive(Default)]
pub struct Stages([(Latencies, u64); NAMES.len()]);

impl Stages {
    pub fn add(&mut self, timing: &Timing) {
        let times = [
            timing.verify_wait_us,
            timing.verify_us,
            timing.rules_wait_us,
            timing.rules_us,
            timing.sync_us,
        ];
        let times = times.into_iter().chain([times.iter().sum()]);
        for ((latencies, sum), time) in self.0.iter_mut().zip(times) {
            latencies.due += 1;
            latencies.finish(time);
            *sum += time;
        }
    }

    /// Each stage's mean and p99, in ms.
    pub fn figures(&self) -> Value {
        let figures = self.0.iter().map(|(latencies, sum)| {
            let mean = *sum as f64 / 1e3 / latencies.due.max(1) as f64;
            json!({ "mean": round(mean), "p99": latencies.spread().p99 })
        });
        NAMES.into_iter().zip(figures).collect()
    }
}
