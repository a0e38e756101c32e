//! What the two kinds of read's counters have in common, so that [a proposal](crate::Proposal) can be made of either.

use borsh::{BorshDeserialize, BorshSerialize};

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
