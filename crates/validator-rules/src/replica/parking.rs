//! The memory that parked entries take. Each is counted against whoever brought it, so that nobody can crowd out the rest.

use crate::weight::entry_weight;
use lantern_protocol::ValidatorId;
use lantern_safety::{LogIndex, Settled};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(super) struct ParkedBytes {
    /// The weight of each parked entry, and the peer that it was fetched from, unless it came unasked.
    entries: BTreeMap<LogIndex, (usize, Option<ValidatorId>)>,
    by_source: BTreeMap<Option<ValidatorId>, usize>,
    total: usize,
}

impl ParkedBytes {
    /// The bytes of the entries that came unasked.
    pub fn unasked(&self) -> usize {
        self.brought_by(None)
    }

    /// The bytes of the entries that were fetched from peers.
    pub fn fetched(&self) -> usize {
        self.total - self.unasked()
    }

    /// The bytes of those that were fetched from `peer`.
    pub fn fetched_from(&self, peer: ValidatorId) -> usize {
        self.brought_by(Some(peer))
    }

    fn brought_by(&self, source: Option<ValidatorId>) -> usize {
        self.by_source.get(&source).copied().unwrap_or(0)
    }

    pub fn on_settled(&mut self, settled: &Settled, fetched_from: Option<ValidatorId>) {
        if settled.has_parked {
            let weight = entry_weight(&settled.entry.entry);
            self.entries
                .insert(settled.entry.index, (weight, fetched_from));
            *self.by_source.entry(fetched_from).or_default() += weight;
            self.total += weight;
        }

        for index in &settled.unparked {
            let (weight, source) = self.entries.remove(index).expect("it was parked");
            *self.by_source.entry(source).or_default() -= weight;
            self.total -= weight;
        }
    }
}
