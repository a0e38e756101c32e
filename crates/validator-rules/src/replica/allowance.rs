//! How many bytes of news that few validators hold may be taken in, in each turn (`gate.rs`).
//!
//! The allowance shrinks fourfold with each turn that a checkpoint is overdue. It is then also open only early in the turn, so that
//! what it let in has spread before the next cut. Nothing carries over.
//!
//! No source may have taken more than is left. So one gets half at most, and `m` that come together leave one part in `m + 1`.
//! But `m` that come in turn leave only one part in `2^m`. So receipts have another way in (`waiting_list.rs`).

use crate::{
    caller::Source,
    tuning::gate::{ALLOWANCES_PER_CHECKPOINT, LEAST_ALLOWANCE},
};
use lantern_protocol::Parameters;
use lantern_safety::WallTime;
use std::collections::BTreeMap;

#[derive(Debug)]
pub(super) struct Allowance {
    /// Its size while no checkpoint is overdue.
    pub usual: u64,
    /// The turn, and whether this is its open part.
    period: (u64, bool),
    size: u64,
    spent: u64,
    spent_by: BTreeMap<Source, u64>,
}

impl Allowance {
    pub fn new(parameters: &Parameters) -> Self {
        let log = (parameters.checkpoint_bytes).max(Parameters::default().checkpoint_bytes);
        Self {
            usual: log / ALLOWANCES_PER_CHECKPOINT,
            period: (0, false),
            size: 0,
            spent: 0,
            spent_by: BTreeMap::new(),
        }
    }

    /// Moves on to `now`, when a checkpoint is `overdue` by so many turns.
    pub fn renew(&mut self, parameters: &Parameters, now: WallTime, overdue: u64) {
        let turn = parameters.checkpoint_turn_ms;
        let is_open = overdue == 0 || (turn / 10..turn / 2).contains(&(now.0 % turn));
        let period = (now.0 / turn, is_open);
        if std::mem::replace(&mut self.period, period) != period {
            self.spent = 0;
            self.spent_by.clear();
        }

        let least = LEAST_ALLOWANCE.min(self.usual / 32);
        let open = (self.usual >> (2 * overdue.min(31))).max(least);
        self.size = if is_open {
            open
        } else {
            (open / 32).min(least / 4)
        };
    }

    /// The turn, and the allowance's size if this is its open part.
    pub fn opening(&self) -> (u64, Option<u64>) {
        let (turn, is_open) = self.period;
        (turn, is_open.then_some(self.size))
    }

    pub fn affords(&self, source: Source, bytes: u64) -> bool {
        let own = self.spent_by.get(&source).copied().unwrap_or(0);
        bytes == 0 || (own + bytes) + (self.spent + bytes) <= self.size
    }

    /// Takes `bytes` for `source`, if it can afford them.
    pub fn take(&mut self, source: Source, bytes: u64) -> bool {
        let is_affordable = self.affords(source, bytes);
        if is_affordable && bytes > 0 {
            self.spent += bytes;
            *self.spent_by.entry(source).or_default() += bytes;
        }
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many KiB `source` can take, one at a time.
    fn drain(allowance: &mut Allowance, source: u64) -> usize {
        let takes = |_: &_| allowance.take(Source::Stranger(source), 1 << 10);
        (0..u32::MAX).take_while(takes).count()
    }

    #[test]
    fn each_source_leaves_as_much_as_it_takes_and_nothing_carries_over() {
        let parameters = Parameters::default();
        let mut allowance = Allowance::new(&parameters);
        for now in [0, 90_000] {
            allowance.renew(&parameters, WallTime(now), 0);
            let taken = [1, 2, 1, 3].map(|source| drain(&mut allowance, source) >> 10);
            assert_eq!(taken, [24, 12, 0, 6]);
        }
    }

    #[test]
    fn an_overdue_checkpoint_shrinks_it_and_all_but_shuts_it_before_a_cut() {
        let parameters = Parameters::default();
        let at = |now| {
            [1, 2, 3, 4, 99].map(|overdue| {
                let mut allowance = Allowance::new(&parameters);
                allowance.renew(&parameters, WallTime(now), overdue);
                2 * drain(&mut allowance, 1)
            })
        };
        assert_eq!(at(3_000), [12 << 10, 3 << 10, 768, 512, 512]);
        assert_eq!(at(15_000), [128, 96, 24, 16, 16]);
        assert_eq!(at(2_999), at(15_000));
    }
}
