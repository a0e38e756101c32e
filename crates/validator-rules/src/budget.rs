//! The disk budget: measurements go in, and what may be written and kept comes out. The node and the simulator both drive this.
//!
//! Old records of the log serve receipts and lagging peers, so as many are kept as fit beside two states: the snapshot's and the
//! next checkpoint's. Nothing is pruned that the rules still need. If what they need nears the budget, the validator stops voting,
//! but for a [`VotingReserve`] that payments may need. Nearer still, it stops settling too, and waits for a checkpoint.
//!
//! But that checkpoint may need this validator's signature, which it cannot give until it has caught up. So it settles again, *over
//! budget*: at once if the others are too few to go on without it, and otherwise if no checkpoint comes in a turn. The last eighth
//! of a real network's budget is kept for that, and the whole is never passed. No budget ever ends the process.
//! One whose anchor is silent can sign nothing, so it stays full.
//!
//! No checkpoint frees what only a vault still needs. One that is full of that waits for the vault, unless payments need it.
//!
//! The margins are shares of the budget. A real network's is [large enough](DiskBudget::least) for them to hold whatever can come
//! between two looks at the disk. A test network may have less, so as to fill quickly. That is all for ordinary use, and can be passed.

use crate::{
    disk::{DiskPressure, VotingReserve},
    tuning::{
        budget::{ACCOUNT_BYTES, LARGE_BUDGET, PRIVATE_SHARE, SPARE_BYTES},
        checkpoint::{DOWNLOAD_AT_LOG_PERCENT, PATIENT_TURNS},
    },
};
use lantern_protocol::{Millis, Parameters};

/// What a driver has measured of its store, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUsage {
    /// The blobs of states.
    pub blobs: u64,
    /// How many accounts the next state will have.
    pub accounts: u64,
    /// The private snapshot, which is kept beside the two states.
    pub private: u64,
    /// The open locks. A checkpoint writes them again before their old records can go, so they need their room twice.
    pub locks: u64,
    /// The records that wait for a sync, and will be written at once.
    pub unsynced: u64,
    /// The log from the snapshot's `keep_from` on, and whatever a vault still needs.
    pub needed_log: u64,
    /// All that the file system could give the store, with what it has.
    pub available: u64,
}

impl DiskUsage {
    /// What is set aside beside the log.
    pub fn reserved(&self) -> u64 {
        let states = 2 * ACCOUNT_BYTES * self.accounts + self.private;
        self.blobs.max(states) + self.locks + self.unsynced
    }

    /// What cannot be pruned.
    pub fn needed(&self) -> u64 {
        self.reserved() + self.needed_log
    }
}

/// What the validator has said since the last look.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskDemand {
    /// Whether the others are too few to go on without it.
    pub is_indispensable: bool,
    /// Whether its anchor has stopped answering, so that it can sign nothing.
    pub is_anchor_silent: bool,
    /// Whether it is downloading a checkpoint.
    pub is_downloading: bool,
    /// Whether some of the log is kept only for a vault.
    pub is_vault_behind: bool,
    /// Whether payments wait for it, and not only a checkpoint.
    pub do_payments_wait: bool,
}

/// What the rules are to be told.
#[derive(Clone, Copy, Debug)]
pub struct DiskVerdict {
    /// The new pressure and reserve, if either has changed.
    pub change: Option<(DiskPressure, VotingReserve)>,
    /// Whether the disk is full and waits for a vault, if that has changed.
    pub awaits_vault: Option<bool>,
    /// Whether it can spare no room for a private snapshot, if that has changed.
    pub is_cramped_for_a_state: Option<bool>,
}

/// One store's budget, for one load of its ledger.
#[derive(Debug)]
pub struct DiskBudget {
    turn: Millis,
    levels: (DiskPressure, VotingReserve),
    awaits_vault: bool,
    is_cramped_for_a_state: bool,
    /// Since when the budget has been spent.
    spent_since: Option<Millis>,
}

impl DiskBudget {
    /// A budget of which nothing is known to be spent.
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            turn: parameters.checkpoint_turn_ms,
            levels: Default::default(),
            awaits_vault: false,
            is_cramped_for_a_state: false,
            spent_since: None,
        }
    }

    /// The least that a real network may have. It holds its own voting reserve, and beside that two states of so many
    /// `accounts` and the log of a validator that has missed checkpoints and is downloading one.
    pub fn least(parameters: &Parameters, accounts: u64) -> u64 {
        let log = (parameters.checkpoint_bytes / 100).saturating_mul(DOWNLOAD_AT_LOG_PERCENT + 100);
        let needed = log.saturating_add(2 * ACCOUNT_BYTES * accounts);
        // Settling stops a little short of the whole, and a sixteenth is for the voting reserve.
        LARGE_BUDGET.max((needed / (15 * 15)).saturating_mul(16 * 16))
    }

    /// What an operator's `budget` leaves for ordinary use. A large one keeps an eighth back, to vote and to catch up in.
    pub fn ordinary_part(budget: u64) -> u64 {
        ordinary_limit(budget, u64::MAX)
    }

    /// What a store is pruned to. The margins are for what is written between two looks.
    pub fn pruned_size(budget: u64, available: u64) -> u64 {
        (budget - budget / 8).min(available.saturating_sub(SPARE_BYTES))
    }

    /// How many more bytes can be needed before ordinary votes stop.
    pub fn room_to_vote(budget: u64, usage: &DiskUsage) -> u64 {
        let limit = ordinary_limit(budget, usage.available);
        (limit - limit / 16).saturating_sub(usage.needed())
    }

    /// Judges one look at the disk, taken at `now` by the steady clock.
    pub fn judge(
        &mut self,
        now: Millis,
        budget: u64,
        usage: &DiskUsage,
        demand: &DiskDemand,
    ) -> DiskVerdict {
        let available = usage.available;
        let needed = usage.needed();
        let mut pressure = pressure_within(ordinary_limit(budget, available), needed);

        self.spent_since =
            (pressure == DiskPressure::Full).then(|| self.spent_since.unwrap_or(now));
        let goes_over_at = (self.spent_since.zip(turns_before_going_over(demand)))
            .map(|(since, turns)| since + self.turn * turns);
        if goes_over_at.is_some_and(|at| now > at) {
            pressure = pressure_within(hard_limit(budget, available), needed)
                .max(DiskPressure::OverBudget);
        }

        let levels = (pressure, voting_reserve(needed, budget, available));
        let awaits_vault = pressure == DiskPressure::Full && demand.is_vault_behind;
        let state = ACCOUNT_BYTES * usage.accounts;
        let is_cramped = Self::room_to_vote(budget, usage) < state * PRIVATE_SHARE;
        DiskVerdict {
            is_cramped_for_a_state: change(&mut self.is_cramped_for_a_state, is_cramped),
            change: change(&mut self.levels, levels),
            awaits_vault: change(&mut self.awaits_vault, awaits_vault),
        }
    }
}

/// Stores `new`, and returns it if that is a change.
fn change<T: Copy + PartialEq>(old: &mut T, new: T) -> Option<T> {
    (std::mem::replace(old, new) != new).then_some(new)
}

/// For how many turns a full validator waits, before it concludes that the next checkpoint needs its signature. Its peers may
/// seem able, but Byzantine ones can answer and never sign.
fn turns_before_going_over(demand: &DiskDemand) -> Option<u64> {
    match (demand.is_indispensable, demand.is_downloading) {
        _ if demand.is_anchor_silent => None,
        _ if demand.is_vault_behind => demand.do_payments_wait.then_some(0),
        (true, _) => Some(0),
        (false, false) => Some(1),
        (false, true) => Some(PATIENT_TURNS),
    }
}

/// What the store may never pass.
fn hard_limit(budget: u64, available: u64) -> u64 {
    match budget {
        LARGE_BUDGET.. => budget.min(available),
        _ => available,
    }
}

/// What is for ordinary use. It leaves an eighth for the voting reserve, and for going over budget.
fn ordinary_limit(budget: u64, available: u64) -> u64 {
    let most = hard_limit(budget, available);
    budget.min(most - most / 8)
}

/// The pressure when `needed` of `limit` bytes are taken. The margins are for what is written between two looks, and by a checkpoint.
fn pressure_within(limit: u64, needed: u64) -> DiskPressure {
    match limit.saturating_sub(needed) {
        left if left < limit / 32 => DiskPressure::Full,
        left if left < limit / 16 => DiskPressure::High,
        _ => DiskPressure::Normal,
    }
}

/// Three quarters of the room beyond the ordinary limit are never voted away.
fn voting_reserve(needed: u64, budget: u64, available: u64) -> VotingReserve {
    let ordinary = ordinary_limit(budget, available);
    let beyond = hard_limit(budget, available) - ordinary;
    match needed.saturating_sub(ordinary) {
        over if over <= (beyond / 8).min(ordinary / 32) => VotingReserve::ForAll,
        over if over <= (beyond / 4).min(ordinary) => VotingReserve::ForCollectors,
        _ => VotingReserve::Spent,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The least use, in whole MiB, at which a store that has been so for a moment has reached some levels.
    fn first(
        budget: u64,
        available: u64,
        is_indispensable: bool,
        is_reached: impl Fn(DiskPressure, VotingReserve) -> bool,
    ) -> u64 {
        let demand = DiskDemand {
            is_indispensable,
            ..DiskDemand::default()
        };
        let has_reached = |&needed_log: &u64| {
            let usage = DiskUsage {
                needed_log,
                available,
                ..DiskUsage::default()
            };
            let mut rule = DiskBudget::new(&Parameters::default());
            rule.judge(0, budget, &usage, &demand);
            rule.judge(1, budget, &usage, &demand);
            is_reached(rule.levels.0, rule.levels.1)
        };
        (0..=available).step_by(1 << 20).find(has_reached).unwrap()
    }

    fn is_full(pressure: DiskPressure, _: VotingReserve) -> bool {
        pressure == DiskPressure::Full
    }

    #[test]
    fn a_file_system_no_larger_than_the_budget_keeps_room_to_help_make_a_checkpoint() {
        const BUDGET: u64 = 1 << 30;
        let stops = first(BUDGET, BUDGET, false, is_full);
        let must_stop = first(BUDGET, BUDGET, true, is_full);
        assert!(must_stop - stops > BUDGET / 10 && must_stop < BUDGET);

        // With room to spare, the whole budget is used.
        let is_high = |pressure, _| pressure >= DiskPressure::High;
        assert!(first(BUDGET, 2 * BUDGET, false, is_high) > BUDGET / 16 * 15);
    }

    #[test]
    fn a_private_snapshot_takes_no_room_from_the_least_default_budget() {
        let is_cramped = |gib: u64| {
            let usage = DiskUsage {
                accounts: 40_000_000,
                needed_log: 5 << 30,
                available: u64::MAX,
                ..DiskUsage::default()
            };
            let mut rule = DiskBudget::new(&Parameters::default());
            let verdict = rule.judge(0, gib << 30, &usage, &DiskDemand::default());
            verdict.is_cramped_for_a_state == Some(true)
        };
        assert_eq!([18, 27].map(is_cramped), [true, false]);
    }

    /// Z1092.
    #[test]
    fn a_late_vault_takes_it_over_budget_only_if_payments_wait_for_it() {
        let pressure = |is_vault_behind, do_payments_wait| {
            let demand = DiskDemand {
                is_vault_behind,
                do_payments_wait,
                // Under load, peers ask for checkpoints all the time.
                is_indispensable: true,
                ..DiskDemand::default()
            };
            let usage = DiskUsage {
                needed_log: 1_000,
                available: 2_000,
                ..DiskUsage::default()
            };
            let mut rule = DiskBudget::new(&Parameters::default());
            for now in [0, 100 * rule.turn] {
                rule.judge(now, 1_000, &usage, &demand);
            }
            rule.levels.0
        };
        assert_eq!(pressure(true, false), DiskPressure::Full);
        assert_eq!(pressure(true, true), DiskPressure::OverBudget);
        assert_eq!(pressure(false, false), DiskPressure::OverBudget);
    }

    #[test]
    fn the_default_budget_holds_its_own_voting_reserve_on_any_file_system() {
        let budget = 17 << 30;
        for available in [budget, budget + budget / 7, 100 * budget] {
            let full = first(budget, available, false, is_full);
            let spent = first(budget, available, false, |_, left| {
                left == VotingReserve::Spent
            });
            assert!(spent < budget - (100 << 20) && spent > full + (900 << 20));
        }
    }

    /// Z12.
    #[test]
    fn one_that_a_checkpoint_needs_stops_settling_within_a_real_budget() {
        let budget = 17 << 30;
        let stops = first(budget, 3 * budget, true, is_full);
        assert!((budget - budget / 16..budget - (500 << 20)).contains(&stops));
    }

    #[test]
    fn most_of_the_room_beyond_the_budget_is_never_voted_away() {
        use VotingReserve::{ForAll, ForCollectors, Spent};
        let left = |needed, available| voting_reserve(needed, 7_000, available);
        let levels = [ForAll, ForCollectors, Spent];
        assert_eq!(
            [7_125, 7_250, 7_251].map(|needed| left(needed, 8_000)),
            levels
        );
        assert_eq!(
            [7_218, 14_000, 14_001].map(|needed| left(needed, u64::MAX)),
            levels
        );
    }
}
