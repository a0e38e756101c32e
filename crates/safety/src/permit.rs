//! Voting again in a slot that has settled (the second half of invariant 1).
//!
//! A sender who missed its receipt sends the same transfer again, and needs new votes for it. But settling has dropped the
//! slot's lock, and the ledger does not say which transfer won. So settling issues a *permit* to vote for the winner,
//! and a settled slot gets no vote without one. The caller stores the permits, since to lose one or mix them up can only
//! cause a refusal.

use crate::Safety;
use lantern_protocol::Transfer;
use std::num::NonZeroU64;

/// Says that a transfer has settled, and that this validator held no lock on another in its slot. It may have
/// voted for another before it lost a disk, but that one has lost, so the vote is harmless.
///
/// It is a hash of the transfer, keyed with a secret. So its 63 bits are enough: a sender cannot search for a second transfer
/// that matches, but only guess, one request at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permit(NonZeroU64);

impl Safety {
    /// Only settling may let the result out of this crate.
    pub(crate) fn permit_for(&self, transfer: &Transfer) -> Permit {
        Permit(NonZeroU64::MIN | self.permit_key.hash(&transfer.to_bytes()))
    }
}
