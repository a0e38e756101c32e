//! The arithmetic of an opening's base, which wallets and validators share.
//!
//! Lay all that an account was ever credited along a line. A row has spent up to its `debited`, and owns the stretch from
//! there to its `credited`. Its *reach* is how far along that line the transfers that may be certified can go. A base must be
//! a reserve above the reach. To know of more transfers never lowers a reach, so a base that covers all that the owner signed
//! suits every validator.

use crate::{Account, Lane, Transfer};
use std::collections::BTreeMap;

/// A walk over the transfers that are known in one row's open slots, and in the openings above it.
#[derive(Clone, Debug)]
pub struct Reach {
    reserve: u128,
    greatest_base: u128,
    /// The slot that comes next, until a gap or an unfunded slot ends the walk.
    next: Option<u64>,
    /// What the row can still spend, after the lightest rival of each slot so far.
    free: u64,
    /// Where the heaviest rivals of those slots end.
    payments_end: u128,
    openings_end: u128,
}

impl Reach {
    /// The reach of `row`, with nothing known.
    pub fn new(row: &Account, reserve: u64) -> Self {
        Self {
            reserve: reserve.into(),
            greatest_base: row.greatest_base(reserve),
            next: Some(row.next),
            free: row.balance.saturating_sub(reserve),
            payments_end: row.debited,
            openings_end: 0,
        }
    }

    /// Counts the `amounts` of the rivals for the row's next slot. If it `has_more`, those may be for anything up to the
    /// second heaviest. Returns whether any could be certified. If not, no later one could be either.
    pub fn add_slot(
        &mut self,
        sequence: u64,
        amounts: impl Iterator<Item = u64>,
        has_more: bool,
    ) -> bool {
        let (mut lightest, mut heaviest) = (u64::MAX, 0);
        let mut top = [0; 2];
        for amount in amounts {
            top = [top[0].max(amount), top[1].max(amount.min(top[0]))];
            if amount <= self.free {
                lightest = lightest.min(amount);
                heaviest = heaviest.max(amount);
            }
        }
        if has_more {
            lightest = 0;
            heaviest = heaviest.max(top[1].min(self.free));
        }

        let goes_on = self.next == Some(sequence) && heaviest > 0;
        self.next = goes_on.then_some(sequence + 1);
        if goes_on {
            self.free -= lightest;
            self.payments_end = self.payments_end.saturating_add(heaviest.into());
        }
        goes_on
    }

    /// Counts an opening that would cut the row, if the row can fund it. If it `has_more`, a lighter rival may be hidden.
    pub fn add_opening(&mut self, opening: &Transfer, has_more: bool) {
        let base = opening.weight();
        if has_more || (opening.is_opening() && base <= self.greatest_base) {
            self.openings_end = self.openings_end.max(base.min(self.greatest_base) + 1);
        }
    }

    /// The least base that leaves room for all that it has counted.
    pub fn least_base(&self) -> u128 {
        let end = self.payments_end.max(self.openings_end);
        // A checkpoint leaves out a row that was never credited, as one cut at zero would be if there is no reserve.
        end.saturating_add(self.reserve).max(1)
    }
}

/// Why an account cannot open a lane just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CannotOpen {
    /// What must be held, and a new reserve, come to more than the balance.
    #[error("the account needs {lacks} more of the smallest unit to open a lane")]
    Unfunded {
        /// The credit that it needs, if that makes no further transfer affordable.
        lacks: u128,
    },
    /// Too many openings have failed for the row's depth, or all lanes are used.
    #[error("no lane is within the account's reach; a larger stake widens that")]
    NoLane,
}

impl Account {
    /// The greatest base at which this row can be cut. The new row needs a reserve, and the unit that the opening pays.
    pub fn greatest_base(&self, reserve: u64) -> u128 {
        self.credited().saturating_sub(u128::from(reserve) + 1)
    }

    /// The least base for an opening of `lane` from this row, given some `known` transfers in any order.
    pub fn least_base<'a>(
        &self,
        reserve: u64,
        lane: u16,
        known: impl IntoIterator<Item = &'a Transfer>,
    ) -> u128 {
        let mut reach = Reach::new(self, reserve);
        let mut slots = BTreeMap::<u64, Vec<u64>>::new();
        for transfer in known {
            let theirs = transfer.lane();
            if theirs == self.lane() && transfer.sequence >= self.next {
                let rivals = slots.entry(transfer.sequence).or_default();
                rivals.push(transfer.amount);
            } else if self.lane() < theirs && theirs < self.address.lane(lane) {
                reach.add_opening(transfer, false);
            }
        }
        for (sequence, amounts) in slots {
            reach.add_slot(sequence, amounts.into_iter(), false);
        }
        reach.least_base()
    }

    /// The highest lane that may be opened from this row, if it has that `depth`. An opening that fails stays locked, so
    /// depth must bound those too. A vote looks at each of them, so there are never more than 64.
    pub fn farthest_lane(&self, depth: u16) -> u16 {
        (self.lane().number.saturating_add((depth / 2).min(64))).min(Lane::HIGHEST)
    }

    /// The opening that goes past all the `known` transfers and openings of this row, which has that `depth`.
    pub fn next_opening<'a>(
        &self,
        reserve: u64,
        depth: u16,
        known: impl IntoIterator<Item = &'a Transfer>,
    ) -> Result<Transfer, CannotOpen> {
        let known: Vec<_> = known.into_iter().collect();
        let is_ours = |one: &&&Transfer| one.sender == self.address && one.slot().opens();
        let tried = known.iter().filter(is_ours).map(|one| one.lane().number);
        let lane = tried.fold(self.lane().number, u16::max).saturating_add(1);
        if lane > self.farthest_lane(depth) {
            return Err(CannotOpen::NoLane);
        }

        let base = self.least_base(reserve, lane, known);
        let needed = base.saturating_add(u128::from(reserve) + 1);
        match needed.saturating_sub(self.credited()) {
            0 => Ok(Transfer::opening(self.address.lane(lane), base)),
            lacks => Err(CannotOpen::Unfunded { lacks }),
        }
    }
}
