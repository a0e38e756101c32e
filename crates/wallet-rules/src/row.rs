//! A lane's row, as a quorum read shows it.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Address, Lane, LaneCounters, Slot, decimal};
use serde::Serialize;
use std::ops::Range;

/// Where one lane stands. It has spent up to `debited`, and owns the stretch from there to `credited`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct Row {
    /// Its first sequence that has not settled.
    pub next: u64,
    /// All that it has paid, and all that was left in lower lanes.
    #[serde(with = "decimal")]
    pub debited: u128,
    /// All that the account was credited or, in a closed lane, the base of the lane above.
    #[serde(with = "decimal")]
    pub credited: u128,
    /// Whether a validator said that it skipped a contested transfer of the account, or to it.
    pub undecided: bool,
}

impl Row {
    /// The highest row of the account that was read.
    pub fn top(counters: &LaneCounters) -> Self {
        Self {
            next: counters.next,
            debited: counters.debited,
            credited: counters.credited,
            undecided: counters.undecided,
        }
    }

    /// The number of its lane.
    pub fn lane(&self) -> u16 {
        self.next_slot().lane().number
    }

    /// The sequences of its lane.
    pub fn sequences(&self) -> Range<u64> {
        let first = self.next_slot().lane().first();
        first..first + Lane::LAST_COUNT
    }

    /// Those of `sequences` that lie in its lane, before its `next`. An opening is left out: it pays nobody.
    pub fn used(&self, sequences: &Range<u64>) -> Range<u64> {
        let first = self.sequences().start + u64::from(self.lane() > 0);
        let start = first.max(sequences.start);
        start..self.next.min(sequences.end).max(start)
    }

    fn next_slot(&self) -> Slot {
        Address::default().lane(0).slot(self.next)
    }

    /// The row that over `faults` of a read's `witnesses` give alike, so that an honest validator had it.
    ///
    /// Medians will not do for a closed lane. While a held payment settles, a liar could pair the balance after it with
    /// the sequence before it, and it would seem that it can never be paid.
    pub fn agreed(witnesses: &[Self], faults: usize) -> Option<Self> {
        let alike = |row: &Self| witnesses.iter().filter(|other| *other == row).count();
        let agreed = witnesses.iter().filter(|row| alike(row) > faults);
        agreed.max_by_key(|row| row.next).copied()
    }
}

/// How many of `sequences` the `rows` have [used](Row::used).
pub fn slots_used(rows: &[Row], sequences: Range<u64>) -> u64 {
    let used = rows.iter().map(|row| row.used(&sequences));
    used.map(|used| used.end - used.start).sum()
}
