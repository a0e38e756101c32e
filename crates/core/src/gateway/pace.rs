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

    fn interval(&self) -> Millis {
        let percent = (10_000 * self.rate.min(self.full_rate) / self.full_rate).isqrt();
        self.longest * percent / 100
    }

    /// When the next may leave, which is no sooner than `least` after the last.
    pub fn due_after(&self, least: Millis) -> Millis {
        self.last + self.interval().max(least)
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

/// Nor is a stall. Unless transfers come half as fast again as they have lately been confirmed, the backlog
/// has this many steps to drain by itself.
const STALL_STEPS: u32 = 50;

/// While half of the committee is prompt, the rest of a quorum may take this many times the target.
const LEEWAY: Millis = 3;

/// The steps in a second, and how many are remembered: enough to see past a stall.
const SECOND: usize = 10;
const REMEMBERED: usize = 8 * SECOND;

/// The window outgrows what finishes only after this many calm steps in a row. Sooner, and the lull that
/// follows shrinking it would be taken for the end of the overload.
const CALM_STEPS: u32 = 30;

/// How many transfers are admitted at once.
///
/// Under overload, the window is what was confirmed in the last `target` milliseconds. By Little's law that
/// brings the wait down to the target, and still keeps the validators busy. Lateness is the time to a
/// *quorum*, so `f` dark or slow validators never look like overload. What a stall confirms says nothing of
/// capacity, so its backlog is queued, in order, and not refused.
///
/// Nor does a smaller window cure a delay that is not a queue of our making, such as one slow link to a
/// validator that every quorum needs. It would only shrink without end. So while half of the committee
/// is prompt, the window allows for a much longer wait, unless a validator that a quorum needs says that
/// it has a queue. Then a long wait would only make wallets try other gateways, and lengthen that queue.
pub struct Window {
    size: usize,
    max: usize,
    target: Millis,
    /// The smoothed time to certify a batch.
    round_trip: Option<Millis>,
    /// The last steps, the current one first.
    steps: VecDeque<Step>,
    is_overloaded: bool,
    /// The longest waits that this step has seen, and that the last did.
    worst: Wait,
    last: Wait,
    late_steps: u32,
    calm_steps: u32,
    next_step: Millis,
}

/// How long a batch has waited.
#[derive(Clone, Copy, Default)]
pub struct Wait {
    /// What may be a queue of our making: the time to half of the committee's votes, or all of the wait if that is for
    /// a validator that says that it has one.
    pub queued: Millis,
    /// The time to a quorum.
    pub quorum: Millis,
}

impl Wait {
    pub const FOR_EVER: Self = Self { queued: Millis::MAX, quorum: Millis::MAX };
}

/// How many transfers arrived in one step, and how many were confirmed.
#[derive(Default)]
struct Step {
    arrived: usize,
    confirmed: usize,
}

impl Window {
    pub fn new(settings: &Settings) -> Self {
        Self {
            size: settings.max_window,
            max: settings.max_window,
            target: settings.target_ms,
            round_trip: None,
            steps: [Step::default()].into(),
            is_overloaded: false,
            worst: Wait::default(),
            last: Wait::default(),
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
        self.last.quorum > self.target
    }

    pub fn is_calm(&self) -> bool {
        self.last.quorum < self.target / 2
    }

    /// Most of a batch was certified after `elapsed`.
    pub fn certified(&mut self, elapsed: Millis) {
        self.round_trip = Some(self.round_trip.map_or(elapsed, |old| (3 * old + elapsed) / 4));
        self.worst.quorum = self.worst.quorum.max(elapsed);
    }

    pub fn waited(&mut self, Wait { queued, quorum }: Wait) {
        self.worst = Wait { queued: self.worst.queued.max(queued), quorum: self.worst.quorum.max(quorum) };
    }

    pub fn confirmed(&mut self, count: usize) {
        self.steps[0].confirmed += count;
    }

    pub fn arrived(&mut self, count: usize) {
        self.steps[0].arrived += count;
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
        self.last = std::mem::take(&mut self.worst);
        let Wait { queued, quorum } = self.last;
        let wait = queued.max(quorum / LEEWAY);
        self.late_steps = if wait > self.target { self.late_steps.saturating_add(1) } else { 0 };
        self.calm_steps = if wait < self.target / 2 { self.calm_steps.saturating_add(1) } else { 0 };
        self.is_overloaded |=
            self.late_steps >= STALL_STEPS || (self.late_steps >= LATE_STEPS && self.is_flooded());
        self.is_overloaded &= self.calm_steps < CALM_STEPS;
        let within_target =
            |steps| self.confirmed_in(0, steps) * self.target as usize / (steps * STEP as usize);
        let finishes = within_target(SECOND / 2).max(within_target(2 * SECOND));
        let finishes = if queued < self.target / 2 && quorum > self.target {
            LEEWAY as usize * finishes
        } else {
            finishes
        };
        let size = match self.late_steps {
            0 if self.calm_steps >= CALM_STEPS => finishes.max(self.size + self.size / 16),
            0 => finishes.max(self.size),
            LATE_STEPS.. if self.is_overloaded => finishes,
            _ => self.size,
        };
        self.size = size.max(MIN_WINDOW).min(self.max);
        self.steps.push_front(Step::default());
        self.steps.truncate(REMEMBERED);
    }

    fn is_flooded(&self) -> bool {
        let arrived: usize = self.steps.iter().take(SECOND).map(|step| step.arrived).sum();
        (0..self.steps.len()).all(|ago| 2 * arrived > 3 * self.confirmed_in(ago, SECOND))
    }

    fn confirmed_in(&self, ago: usize, steps: usize) -> usize {
        self.steps.iter().skip(ago).take(steps).map(|step| step.confirmed).sum()
    }
}
