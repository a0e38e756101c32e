//! The proof that an account's money has left it, which is the only thing that shuts a holder out.
//!
//! Validators know only the address, so any threshold of shares from one time sign for it for ever.

use crate::{Error, require};
use lantern_client::Draft;
use lantern_protocol::{Address, Invalid, Network, Receipt, Verify as _};

/// A final transfer of all that its account could pay.
pub struct Move(Address);

impl Move {
    /// Checks that `draft` left too little for another, and that `receipt` is its receipt. What came later does not count,
    /// or a trickle of payments could keep a leaver in.
    pub fn check(network: &Network, draft: &Draft, receipt: &Receipt) -> Result<Self, Error> {
        // The draft speaks of the past, so the keys of its time vouch for it, unless too many have been retired since.
        let then = network.at_genesis();
        let (counters, transfer) = (draft.check(&then)?, draft.transfer);
        (network.learn(then.rosters().open().to_vec())).map_err(lantern_client::Error::from)?;
        require(
            !network.could_be_forged(then.committee().number()),
            "too many validators' keys have changed since that draft. Pay the old address a little, and move that",
        )?;
        let spent = counters.debited + u128::from(transfer.amount);
        let reserve = u128::from(network.parameters().reserve);
        require(
            counters.credited.saturating_sub(spent) <= 2 * reserve
                && !transfer.is_opening()
                && transfer.sequence == counters.next
                && transfer.recipient != transfer.sender,
            "that draft leaves money in the account, which old shares could take. Move all but the reserve",
        )?;
        let verdict = receipt.verify(network).map(drop);
        require(
            !matches!(verdict, Err(Invalid::Committee)),
            "that receipt names validators' keys that this machine does not know. Put the network's rosters.json beside its genesis.json",
        )?;
        require(
            verdict.is_ok() && *receipt.transfer() == transfer,
            "that is no valid receipt for the draft",
        )?;
        Ok(Self(transfer.sender))
    }

    pub(crate) fn account(&self) -> Address {
        self.0
    }
}
