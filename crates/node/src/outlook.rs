//! How long the disk and the memory would last with no checkpoint, at the rates at which they now fill.

use crate::machine;
use lantern_protocol::Millis;
use prometheus_client::{metrics::gauge::ConstGauge, registry::Registry};
use serde::Serialize;
use std::collections::VecDeque;

/// The least default budget lasts for eight minutes of the full load, so the log's rate must be a recent one.
const LOG_WINDOW: Millis = 60_000;
/// Memory is taken in large steps, so its rate shows only over a longer time.
const MEMORY_WINDOW: Millis = 600_000;

/// What `/status` and the metrics say. A time is missing while there is no growth.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Outlook {
    /// For how long a checkpoint has been due.
    pub checkpoint_due_s: u64,
    /// Until it stops voting for lack of disk.
    pub disk_lasts_s: Option<u64>,
    /// Until it has taken all the memory that it may use.
    pub memory_lasts_s: Option<u64>,
    /// The memory that it has taken.
    pub memory_bytes: u64,
}

impl Outlook {
    pub fn register(&self, registry: &mut Registry) {
        let mut gauge = |name, help, value: Option<u64>| {
            let value = value.map_or(f64::INFINITY, |it| it as f64);
            registry.register(name, help, ConstGauge::new(value))
        };
        gauge(
            "checkpoint_due_seconds",
            "For how long a checkpoint has been due",
            Some(self.checkpoint_due_s),
        );
        gauge(
            "disk_lasts_seconds",
            "How long it could vote with no checkpoint, at the log's present rate",
            self.disk_lasts_s,
        );
        gauge(
            "memory_lasts_seconds",
            "How long its memory lasts, at the present rate",
            self.memory_lasts_s,
        );
        gauge("memory_bytes", "Resident memory", Some(self.memory_bytes));
    }
}

/// The measurements behind an [`Outlook`].
#[derive(Default)]
pub(crate) struct Trends {
    /// All that the needed log has grown by, and its size at the last look.
    logged: u64,
    needed_log: Option<u64>,
    log: Trend,
    memory: Trend,
}

impl Trends {
    /// Takes one look at the disk, where votes stop after `room` more bytes, and renews the `outlook` once a second.
    pub fn look(&mut self, now: Millis, needed_log: u64, room: u64, outlook: &mut Outlook) {
        let before = self.needed_log.replace(needed_log);
        self.logged += needed_log.saturating_sub(before.unwrap_or(needed_log));
        if self.log.0.back().is_some_and(|(at, _)| now < at + 1_000) {
            return;
        }
        let resident = machine::resident_memory();
        self.log.note(now, self.logged, LOG_WINDOW);
        self.memory.note(now, resident, MEMORY_WINDOW);

        outlook.disk_lasts_s = self.log.seconds_to_grow(room);
        outlook.memory_bytes = resident;
        let spare = machine::memory().checked_sub(resident);
        outlook.memory_lasts_s = spare.and_then(|spare| self.memory.seconds_to_grow(spare));
    }
}

/// The latest readings of one quantity, oldest first.
#[derive(Default)]
struct Trend(VecDeque<(Millis, u64)>);

impl Trend {
    fn note(&mut self, now: Millis, reading: u64, window: Millis) {
        while self.0.pop_front_if(|(at, _)| *at + window < now).is_some() {}
        self.0.push_back((now, reading));
    }

    fn seconds_to_grow(&self, by: u64) -> Option<u64> {
        let ((since, from), (until, to)) = (self.0.front()?, self.0.back()?);
        let (growth, time) = (to.saturating_sub(*from), until - since);
        match by {
            0 => Some(0),
            _ => (growth > 0).then(|| (by as f64 / growth as f64 * time as f64 / 1e3) as u64),
        }
    }
}

#[test]
fn the_disk_lasts_by_the_last_minutes_rate_which_a_checkpoint_does_not_hide() {
    let (mut trends, mut outlook) = (Trends::default(), Outlook::default());
    let mut lasts = |seconds: std::ops::Range<u64>, needed: fn(u64) -> u64, room| {
        seconds.for_each(|at| trends.look(at * 1_000, needed(at), room, &mut outlook));
        outlook.disk_lasts_s
    };
    assert_eq!(lasts(0..100, |_| 5_000, 6_000), None);
    assert_eq!(lasts(100..200, |at| at * 100, 6_000), Some(60));
    // A checkpoint frees most of the log, and costs the rate one look.
    assert_eq!(lasts(200..210, |at| (at - 200) * 100, 5_900), Some(60));
    assert_eq!(lasts(210..300, |_| 900, 6_000), None);
    assert_eq!(lasts(300..301, |_| 900, 0), Some(0));
}
