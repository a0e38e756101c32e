//! When the next batch leaves, and how much is admitted.

use super::Settings;
use lantern_protocol::Millis;
use std::collections::VecDeque;

/// How far back the rate of arrivals looks.
const HORIZON: Millis = 500;

/// The time between batches grows with the square root of the load, up to `longest` at `full_rate`. That
/// is the interval at which the wait and the batches' fixed costs are together the least.
pub struct Pace {
    longest: Millis,
    full_rate: u64,
    /// Arrivals a second.
    rate: u64,
    last: Millis,
}

impl Pace {
    pub fn new(longest: Millis, full_rate: u64) -> Self {
        Self { longest, full_rate, rate: 0, last: 0 }
    }

    pub fn interval(&self) -> Millis {
        let percent = (10_000 * self.rate.min(self.full_rate) / self.full_rate).isqrt();
        self.longest * percent / 100
    }

    pub fn due(&self) -> Millis {
        self.last + self.interval()
    }

    pub fn sent(&mut self, now: Millis, count: usize) {
        let elapsed = now - self.last;
        let added = count as u64 * 1_000 / elapsed.max(HORIZON);
        self.rate = self.rate * HORIZON.saturating_sub(elapsed) / HORIZON + added;
        self.last = now;
    }
}

const STEP: Millis = 100;
const FIRST_ROUND_TRIP: Millis = 250;
const MIN_WINDOW: usize = 1_024;

/// One slow disk write is not overload: the window shrinks only after this many late steps in a row.
const LATE_STEPS: u32 = 3;

/// The window outgrows what finishes only after this many calm steps in a row. Sooner, and the lull that
/// follows shrinking it would be taken for the end of the overload.
const CALM_STEPS: u32 = 30;

/// How many transfers are admitted at once.
///
/// While batches are late, the window is what was confirmed in the last `target` milliseconds. By Little's
/// law that brings the wait down to the target, and still keeps the validators busy. Lateness is the time
/// to a *quorum*, so `f` dark or slow validators never look like overload.
pub struct Window {
    size: usize,
    max: usize,
    target: Millis,
    /// The smoothed time to certify a batch.
    round_trip: Option<Millis>,
    /// How many were confirmed in each of the last steps, the current one first.
    confirmed: VecDeque<usize>,
    /// The longest wait that this step has seen.
    worst: Millis,
    late_steps: u32,
    calm_steps: u32,
    next_step: Millis,
}

impl Window {
    pub fn new(settings: &Settings) -> Self {
        Self {
            size: settings.max_window,
            max: settings.max_window,
            target: settings.target_ms,
            round_trip: None,
            confirmed: [0].into(),
            worst: 0,
            late_steps: 0,
            calm_steps: 0,
            next_step: 0,
        }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn round_trip(&self) -> Millis {
        self.round_trip.unwrap_or(FIRST_ROUND_TRIP)
    }

    pub fn is_late(&self) -> bool {
        self.late_steps > 0
    }

    /// Most of a batch was certified after `elapsed`.
    pub fn certified(&mut self, elapsed: Millis) {
        self.round_trip = Some(self.round_trip.map_or(elapsed, |old| (3 * old + elapsed) / 4));
        self.waited(elapsed);
    }

    pub fn waited(&mut self, elapsed: Millis) {
        self.worst = self.worst.max(elapsed);
    }

    pub fn confirmed(&mut self) {
        self.confirmed[0] += 1;
    }

    pub fn tick(&mut self, now: Millis) {
        // After a long idle spell, two hundred quiet steps are as good as any more.
        self.next_step = self.next_step.max(now.saturating_sub(200 * STEP));
        while now >= self.next_step {
            self.step();
            self.next_step += STEP;
        }
    }

    fn step(&mut self) {
        let within_target = |steps: usize| {
            self.confirmed.iter().take(steps).sum::<usize>() * self.target as usize / (steps * STEP as usize)
        };
        let finishes = within_target(5).max(within_target(20));
        self.late_steps = if self.worst > self.target { self.late_steps.saturating_add(1) } else { 0 };
        self.calm_steps = if self.worst < self.target / 2 { self.calm_steps.saturating_add(1) } else { 0 };
        let size = match self.late_steps {
            0 if self.calm_steps >= CALM_STEPS => finishes.max(self.size + self.size / 16),
            0 => finishes.max(self.size),
            1..LATE_STEPS => self.size,
            _ => finishes.min(self.size),
        };
        self.size = size.max(MIN_WINDOW).min(self.max);
        self.worst = 0;
        self.confirmed.push_front(0);
        self.confirmed.truncate(20);
    }
}
