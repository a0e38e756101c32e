//! What is left of a record once it has been read: all that judging the final states takes.

use crate::{
    Address, Comparison, Fault, Ledger, Micros, Promise, Setup, ValidatorId, Verdict,
    bytes::{Counters, Slot, Transfer},
    doubts::Doubt,
    watch::Watch,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::RangeInclusive;

/// The outcome of one record, or of several shards merged.
///
/// With a fingerprint it takes under 700 kB, and 230 bytes more for each equivocation left undecided.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub(crate) verdict: Verdict,
    pub(crate) supply: u64,
    /// The transfers that must be in every final state.
    pub(crate) expected: Ledger,
    /// How many transfers are owed only because validators must finish what a sender abandoned.
    abandoned: u64,
    /// The transfers that may be in a final state.
    pub(crate) doubts: Vec<Doubt>,
    pub(crate) faults: Vec<(ValidatorId, Fault, Micros)>,
    /// The slots that were certified twice.
    pub(crate) doubled: Vec<Slot>,
    pub(crate) watch: Watch,
    pub(crate) merged_watches: Vec<Watch>,
    pub(crate) detail: Detail,
}

/// What only an exact comparison keeps.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Detail {
    /// The expected transfers, each sender's in order.
    pub transfers: Vec<Transfer>,
    /// The promise that breaks if a slot is not settled, where that is not P2.
    pub blame: Vec<(Slot, Promise)>,
    /// The most that reads showed of each account.
    pub shown: Vec<(Address, Counters)>,
}

impl Summary {
    pub(crate) fn new(setup: &Setup, supply: u64) -> Self {
        Self {
            verdict: Verdict::default(),
            supply,
            expected: Ledger::new(setup.comparison),
            abandoned: 0,
            doubts: Vec::new(),
            faults: Vec::new(),
            doubled: Vec::new(),
            watch: Watch::new(setup),
            merged_watches: Vec::new(),
            detail: Detail::default(),
        }
    }

    /// Adds another shard of the same run.
    pub fn merge(&mut self, other: Self) {
        self.verdict.merge(other.verdict);
        self.expected.absorb(&other.expected);
        self.abandoned += other.abandoned;
        self.doubts.extend(other.doubts);
        self.faults.extend(other.faults);
        self.merged_watches.push(other.watch);
        self.merged_watches.extend(other.merged_watches);
        self.detail.transfers.extend(other.detail.transfers);
        self.detail.blame.extend(other.detail.blame);
        self.detail.shown.extend(other.detail.shown);
    }

    pub(crate) fn is_exact(&self) -> bool {
        self.expected.comparison == Comparison::Exact
    }

    /// Notes that `transfer` must be in every final state for `promise` to hold.
    pub(crate) fn expect(&mut self, transfer: &Transfer, promise: Promise) {
        self.expected.settle(transfer);
        self.blame(transfer.slot(), promise);
        if self.is_exact() {
            self.detail.transfers.push(*transfer);
        }
    }

    pub(crate) fn blame(&mut self, slot: Slot, promise: Promise) {
        self.abandoned += u64::from(promise == Promise::Finishable);
        if self.is_exact() && promise != Promise::Durable {
            self.detail.blame.push((slot, promise));
        }
    }

    /// The promise to blame if so many transfers are `missing`, and nothing shows which. Abandoned ones wait for a
    /// quorum, so a mere halt leaves them unsettled. Only more than those show that something confirmed was lost.
    pub(crate) fn blame_for(&self, missing: u128) -> Promise {
        match (1..=self.abandoned.into()).contains(&missing) {
            true => Promise::Finishable,
            false => Promise::Durable,
        }
    }

    pub(crate) fn suffered(
        &self,
        validator: ValidatorId,
        fault: Fault,
        when: RangeInclusive<Micros>,
    ) -> bool {
        self.faults
            .iter()
            .any(|(who, what, at)| (*who, *what) == (validator, fault) && when.contains(at))
    }
}
