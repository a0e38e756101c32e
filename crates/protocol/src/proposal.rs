//! Getting validators that have answered a read to sign one root.
//!
//! Each answers at its own moment, so their trees differ at every account that is moving, and each witness needs a path of its
//! own. But all that a reader is promised is an answer between what was certified before the read and what was certified by its
//! end. A validator's first answer is at least the one, and its present counters are at most the other. So it may sign anything
//! between those two, and a gateway can propose counters that many will sign.

use crate::{Digest, Invalid, MAX_QUERIES, invalid::require};
use borsh::{BorshDeserialize, BorshSerialize};

/// Counters for some queries of a read. What is signed is the result of a read of those queries alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal<C> {
    /// The read's id.
    pub read: Digest,
    /// Each with its query's index, in rising order of those.
    pub counters: Vec<(u16, C)>,
}

impl<C> Proposal<C> {
    pub(crate) fn check_fields(&self) -> Result<(), Invalid> {
        let fits = (1..=MAX_QUERIES).contains(&self.counters.len());
        require(fits, Invalid::Size)?;
        require(self.counters.is_sorted_by(|a, b| a.0 < b.0), Invalid::Order)
    }
}
