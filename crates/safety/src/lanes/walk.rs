//! Which of a batch's openings get their rows' locks walked.
//!
//! A *deep* row has more locks than an unstaked account can. One vote walks as many of those as two of the deepest rows have,
//! so an opening that goes alone always gets its vote. An opening that fails costs nothing, and can be put in every batch. So
//! the places go by lot. Validators draw the same lots for one batch, and new ones for the next.

use crate::{Row, Safety};
use lantern_protocol::{Account, Address, BASE_DEPTH, Batch, Digest, MAX_RUN, Transfer};
use std::{cell::OnceCell, collections::BTreeSet};

pub(crate) struct Walk<'a> {
    batch: &'a Batch,
    /// The owners of the deep rows that won. Few batches need them.
    winners: OnceCell<BTreeSet<Address>>,
}

impl<'a> Walk<'a> {
    pub fn new(batch: &'a Batch) -> Self {
        let winners = OnceCell::new();
        Self { batch, winners }
    }

    /// Whether to walk the locks of `row`, which an opening in the batch would cut.
    pub(super) fn allows(&self, safety: &Safety, row: &Account) -> bool {
        deep_locks(safety, row).is_none()
            || (self.winners.get_or_init(|| self.draw(safety))).contains(&row.address)
    }

    fn draw(&self, safety: &Safety) -> BTreeSet<Address> {
        let header = self.batch.header();
        let is_new_opening = |one: &&Transfer| {
            one.slot().opens() && safety.ledger.row(&one.lane(), Row::UNKNOWN).is_none()
        };
        let enter = |opening: &Transfer| {
            let locks = deep_locks(safety, safety.ledger.below(&opening.lane())?)?;
            let owner = opening.sender;
            let lot = Digest::of(&[&header.issued.to_le_bytes(), &header.root.0, &owner.0]);
            Some((lot, owner, locks))
        };
        let openings = self.batch.transfers().iter().filter(is_new_opening);
        let by_lot: BTreeSet<_> = openings.filter_map(enter).collect();

        let mut left = 2 * MAX_RUN;
        let win = |(_, owner, locks)| {
            left = left.checked_sub(locks)?;
            Some(owner)
        };
        by_lot.into_iter().filter_map(win).collect()
    }
}

/// How many locks `row` has, if it is deep.
fn deep_locks(safety: &Safety, row: &Account) -> Option<usize> {
    let count = safety.locks.of(&row.lane())?.count();
    (count > BASE_DEPTH.into()).then_some(count)
}
