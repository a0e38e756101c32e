//! Paying an id once, across lanes.
//!
//! Within one lane, a hidden transfer and its repeat compete for a slot. Across lanes they do not, and nobody can show all
//! that was signed in a closed one. So what gateways show counts for nothing here. Nor does an id's age, which only its maker
//! knows. A wallet signs for an id that it does not know only if no closed lane can afford it. Such a lane gets no more money.

use crate::{Row, Rules};

impl Rules {
    /// Whether a closed `row` may yet pay a transfer that another copy of the key signed for an id and its `amount`.
    pub fn may_hide(&self, row: &Row, amount: u64) -> bool {
        self.spare(row) >= amount.into()
    }

    /// The next slot of the first of the `closed` rows that may.
    pub fn hiding_place(&self, closed: &[Row], amount: u64) -> Option<u64> {
        let row = closed.iter().find(|row| self.may_hide(row, amount))?;
        Some(row.next)
    }
}
