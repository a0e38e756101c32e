//! Telling an overload from a dip.
//!
//! Few receipts do not show that the load is too much: a needed validator may be short of time for a moment, and the backlog will
//! then drain. So new transfers are compared with the *best* of the last seconds' receipts. A *shortfall* is a run of seconds in
//! which more came than that. It is an overload once it has lasted, and has at least doubled the backlog. A load that has
//! risen is then soon an overload, a network that has become slower is one later, and the drain after an outage is none.
//!
//! An overload ends with the first second whose own receipts match what came.

use super::tuning::overload as tuning;
use lantern_safety::{Duration, Instant};

/// What has come and gone since it `began`.
#[derive(Clone, Copy, Default)]
struct Sample {
    began: Instant,
    new: usize,
    receipts: usize,
}

#[derive(Default)]
pub struct Shortfall {
    sample: Sample,
    last_receipt: Instant,
    /// The receipts of the latest samples, newest first.
    carried: [usize; tuning::BEST_OF],
    /// When the run began, and how many transfers waited then.
    began: (Instant, usize),
    /// How many more have come in it than had receipts.
    excess: usize,
    is_overload: bool,
}

impl Shortfall {
    /// A transfer has come for the first time.
    pub fn came(&mut self) {
        self.sample.new += 1;
    }

    pub fn served(&mut self, now: Instant, receipts: usize) {
        self.sample.receipts += receipts;
        self.last_receipt = now;
    }

    /// When the overload began, if there is one.
    pub fn overload(&self) -> Option<Instant> {
        self.is_overload.then_some(self.began.0)
    }

    /// Whether the whole excess could be served in this `time`.
    pub fn is_within(&self, time: Duration) -> bool {
        self.excess <= self.best() * (time.0 / tuning::SAMPLE.0) as usize
    }

    fn best(&self) -> usize {
        self.carried.into_iter().fold(0, usize::max)
    }

    /// So many transfers are `held` now.
    pub fn tick(&mut self, now: Instant, held: usize) {
        // An outage says nothing of what the network can carry.
        let is_outage = now >= self.last_receipt + tuning::SAMPLE;
        if !is_outage && now < self.sample.began + tuning::SAMPLE {
            return;
        }
        let Sample { new, receipts, .. } = std::mem::take(&mut self.sample);
        self.sample.began = now;
        if !is_outage {
            self.carried.rotate_right(1);
            self.carried[0] = receipts;
        }

        let bearable = match self.is_overload {
            true => receipts,
            false => self.best() + tuning::slack(self.best()),
        };
        if is_outage || new <= bearable {
            (self.began, self.excess, self.is_overload) = ((now, held), 0, false);
            return;
        }
        let (began, backlog) = self.began;
        self.excess += new - receipts;
        self.is_overload |= now >= began + tuning::SHORTEST && self.excess > backlog.max(receipts);
    }
}
