//! Signing a seal: only for transfers that are known to be certified (invariant 11).
//!
//! A seal settles transfers without their certificates. It has a quorum's signatures, and so an honest validator's. That one
//! signed only what was [`Proven`] to it, so a seal adds nothing to the set of certified transfers.
//!
//! The whole transfer must be proven, and not only its slot. That a slot has settled does not say which transfer won it.
//!
//! A certified transfer stays certified, whatever becomes of this log. So the signature waits for no sync, needs no fence, and
//! may be given in any phase.

use crate::{Permit, Safety};
use lantern_protocol::{Entry, Millis, Network, SealClaim, Signed, Transfer};

/// A transfer that is known to be certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proven(Transfer);

impl Proven {
    /// Each transfer that a verified `entry` certifies, with its leaf, in rising order of slot.
    pub fn by<'a>(
        network: &Network,
        entry: &'a Entry,
    ) -> impl Iterator<Item = (u16, Self)> + use<'a> {
        let leaves = entry.certified(network).into_iter().flatten();
        leaves.map(|leaf| (leaf as u16, Self(entry.transfers()[leaf])))
    }

    /// The transfer.
    pub fn transfer(&self) -> &Transfer {
        &self.0
    }
}

impl Safety {
    /// Proves `transfer` if it is parked here, or if `permit` shows that it is the one that settled in its slot.
    pub fn prove(&self, transfer: &Transfer, permit: Option<Permit>) -> Option<Proven> {
        let is_held = permit == Some(self.permit_for(transfer))
            || self.parked.get(transfer.slot()) == Some(transfer);
        is_held.then_some(Proven(*transfer))
    }

    /// Signs for the seal of these transfers, in this order.
    pub fn sign_seal(
        &self,
        issued: Millis,
        proven: impl Iterator<Item = Proven>,
    ) -> Signed<SealClaim> {
        let transfers: Vec<_> = proven.map(|Proven(transfer)| transfer).collect();
        self.sign(SealClaim::new(issued, &transfers))
    }
}
