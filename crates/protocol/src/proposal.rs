//! Getting validators that have answered a read to sign one root.
//!
//! Each answers at its own moment, so their trees differ at every account that is moving, and each witness needs a path of its
//! own. But all that a reader is promised is an answer between what was certified before the read and what was certified by its
//! end. A validator's first answer is at least the one, and its present counters are at most the other. So it may sign anything
//! between those two, and a gateway can propose counters that many will sign.

use crate::{Counters, Digest, Invalid, LaneCounters, MAX_QUERIES, verify::require};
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

/// What a validator says of an account.
pub trait Reading: Copy + Default + PartialEq + BorshSerialize + BorshDeserialize {
    /// The highest row's next sequence and credits. Of two honest readings, one that counts all that the other does has no less.
    fn progress(&self) -> (u64, u128);

    /// What it becomes if payments to the account, and nothing else, bring its credits to `credited`.
    fn with_credits(&self, credited: u128) -> Option<Self>;

    /// Whether it may be signed by a validator that `first` answered so, and whose counters are `now` these.
    ///
    /// It is one of the two, unless only credits came between them. Otherwise late credits could be paired with early debits,
    /// for a balance that the account never had.
    fn is_between(&self, first: &Self, now: &Self) -> bool {
        let (credited, most) = (self.progress().1, now.progress().1);
        self == first
            || self == now
            || credited <= most
                && first.with_credits(most) == Some(*now)
                && first.with_credits(credited) == Some(*self)
    }
}

impl Reading for Counters {
    fn progress(&self) -> (u64, u128) {
        (self.next, self.credited)
    }

    fn with_credits(&self, credited: u128) -> Option<Self> {
        (credited >= self.credited).then_some(Self { credited, ..*self })
    }
}

impl Reading for LaneCounters {
    fn progress(&self) -> (u64, u128) {
        (self.next, self.credited)
    }

    fn with_credits(&self, credited: u128) -> Option<Self> {
        let gain = u64::try_from(credited.checked_sub(self.credited)?).ok()?;
        let is_highest = self.lane_next == self.next;
        Some(Self {
            credited,
            lane_balance: (self.lane_balance).checked_add(if is_highest { gain } else { 0 })?,
            ..*self
        })
    }
}
