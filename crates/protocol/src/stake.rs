//! Depth, and the stake that buys it.
//!
//! A lock never times out, and a sender can leave locks at a minority of validators, where the
//! quorum that moves its money never sees them. Only a price that is paid in the ledger can bound
//! such locks. An account's *depth* is the longest run that a vote will cover, and so the most
//! slots that it can have locked at once. It buys more by paying whole reserves to its *stake
//! address*.
//!
//! That address is not a point of the curve, so no signature is ever valid for it. Its balance can only grow, and
//! depth never falls: a validator that lags behind merely accepts less.

use crate::{Address, Digest, MAX_RUN, Parameters, crypto::tag};

/// The depth of an account with no stake, and what each reserve in its stake adds.
pub const BASE_DEPTH: u16 = 16;

/// The depth beyond which a stake buys nothing.
pub const MAX_DEPTH: u16 = MAX_RUN as u16;

impl Address {
    /// Where this account's stake is held. Anyone may pay into it, and nobody can ever spend from it.
    ///
    /// It does not depend on the network, whose id hashes the opening balances, so a genesis can hold stakes.
    pub fn stake_address(&self) -> Self {
        let mut candidate = Self(Digest::of(&[tag::STAKE, &self.0]).0);
        // Half of all hashes are points, so this takes two tries on average.
        while candidate.is_point() {
            candidate = Self(Digest::of(&[tag::STAKE_RETRY, &candidate.0]).0);
        }
        candidate
    }
}

impl Parameters {
    /// The depth of an account whose stake address holds `stake`. With no reserve, depth is free.
    pub fn depth(&self, stake: u64) -> u16 {
        let Some(reserves) = stake.checked_div(self.reserve) else {
            return MAX_DEPTH;
        };

        let bought = reserves.saturating_mul(BASE_DEPTH.into());
        bought
            .saturating_add(BASE_DEPTH.into())
            .min(MAX_DEPTH.into()) as u16
    }

    /// The least stake that gives `depth`, or [`MAX_DEPTH`] if that is less. It is always whole reserves.
    pub fn stake_for(&self, depth: usize) -> u64 {
        let steps = depth.min(MAX_RUN).div_ceil(BASE_DEPTH.into());
        let reserves = steps.saturating_sub(1) as u64;
        reserves.saturating_mul(self.reserve)
    }
}
