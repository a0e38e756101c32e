//! Asking for an account's locks, less those that the asker has already been shown.
//!
//! Any one validator may hold a lock that no other does, so a gateway must hear them all. But a hundred whole answers could
//! take 64 MB, nearly all of it copies. So locks are named by the *stretch*, and a stretch that the asker names is left out.

use crate::{Address, Digest, SignedTransfer, encode};
use borsh::{BorshDeserialize, BorshSerialize};

/// A question about an account, whose answer leaves out the stretches of locks that the asker has seen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unseen {
    /// The account.
    pub account: Address,
    /// Whether it asks for the account's lanes, and not for account information.
    pub lanes: bool,
    /// The names of at most [`Self::MAX_SEEN`] stretches.
    pub seen: Vec<Digest>,
}

impl Unseen {
    /// A stretch is the neighbouring locks of an answer whose sequences, divided by this, are the same.
    pub const STRETCH: u64 = 64;
    /// The most stretches that can be named: those of two longest runs.
    pub const MAX_SEEN: usize = 2 * crate::MAX_RUN / Self::STRETCH as usize;

    /// Keeps the stretches of `locks` that are wanted, going by each one's name and length.
    pub fn retain(
        locks: &mut Vec<SignedTransfer>,
        mut is_wanted: impl FnMut(Digest, usize) -> bool,
    ) {
        let number = |lock: &SignedTransfer| lock.transfer.sequence / Self::STRETCH;
        let name = |stretch: &[SignedTransfer]| {
            let transfers: Vec<_> = stretch.iter().map(|lock| lock.transfer).collect();
            Digest::of(&[b"lantern/stretch", &encode(&transfers)])
        };
        let stretches = locks.chunk_by(|a, b| number(a) == number(b));
        let wanted = stretches.filter(|stretch| is_wanted(name(stretch), stretch.len()));
        *locks = wanted.flatten().copied().collect();
    }

    /// Leaves the stretches that have been `seen` out of `locks`.
    pub fn abridge(locks: &mut Vec<SignedTransfer>, seen: &[Digest]) {
        if !seen.is_empty() {
            Self::retain(locks, |name, _| !seen.contains(&name));
        }
    }
}
