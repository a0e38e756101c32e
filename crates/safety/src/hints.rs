//! The caller's caches and indexes, as the rules see them. They get only a `&Safety`, and no answer of theirs can break an
//! invariant, so an audit need not read them.

use crate::{Permit, Safety};
use lantern_protocol::{Address, Slot, Transfer};

/// Where an account probably is in its shard. The ledger compares the address that it finds there, and searches again if
/// that differs, so a wrong row costs time and changes no answer.
#[derive(Clone, Copy, Debug)]
pub struct Row(pub u32);

impl Row {
    /// No account is here.
    pub const UNKNOWN: Self = Self(u32::MAX);
}

/// The rows of a transfer's sender and recipient.
pub type Rows = [Row; 2];

/// Helps with one pass over some transfers.
pub trait Hints {
    /// The pass has come to `leaf`. Returns the rows of its accounts, and may start to load those of the next leaves.
    fn rows(&mut self, safety: &Safety, transfers: &[Transfer], leaf: usize) -> Rows;

    /// The permit that was issued when `slot` settled, if it is still known.
    fn permit(&self, slot: Slot) -> Option<Permit>;

    /// [`Address::stake_address`], which is slow enough to be worth a cache. This answer is not checked. It decides only the
    /// sender's depth, which bounds memory, and no invariant rests on that.
    fn stake_address(&mut self, sender: &Address) -> Address;
}
