//! Vouching: how a validator that has fallen behind is spared the senders' signatures.
//!
//! An honest validator votes on a batch only if every sender's signature in it is good, even on the
//! transfers that it refuses. Its vote signs the header, which holds a hash of those signatures.
//! Among `f + 1` voters one is honest, so their votes prove the signatures good, at a thirtieth of
//! the cost of checking them. The argument is not circular: the first honest voter had no such
//! proof, and checked for itself. A vouch spares nothing else: the batch still comes with its lineup, for each voter to judge.

use crate::{
    Invalid, Network, Verified, Vote, WellFormed,
    invalid::require,
    wire::{Request, RequestFrame},
};

impl Network {
    /// A gateway lets `f` validators wait for a batch's vouch. It chooses this many by plan, and the rest for being slow.
    pub fn most_spared(&self) -> usize {
        self.faults() * 5 / 6
    }
}

impl RequestFrame {
    /// Checks a request for a vote by the votes of others, in rising order of voter. Whatever passes would
    /// also pass [`Verify::verify`](crate::Verify::verify), unless more than `f` validators are Byzantine.
    pub fn vouched(self, network: &Network, vouch: &[Vote]) -> Result<Verified<Self>, Invalid> {
        self.well_formed_with_vouch(network, vouch)?
            .verified(network)
    }

    /// Makes all the checks of [`Self::vouched`], except that the votes' signatures are only listed.
    pub fn well_formed_with_vouch(
        self,
        network: &Network,
        vouch: &[Vote],
    ) -> Result<WellFormed, Invalid> {
        let Request::Vote(signed) = &self.request else {
            return Err(Invalid::Encoding);
        };
        require(vouch.len() > network.faults(), Invalid::Quorum)?;
        signed.check_seal(network)?;
        let claims = Vote::claims(network, &signed.batch.header(), vouch)?;
        Ok(WellFormed {
            frame: self,
            claims,
        })
    }
}
