//! A newcomer's word that it has caught up. Validators wait for that before they back the draft that gives it a seat.

use crate::{
    Address, Claim, Invalid, Millis, Network, SecretKey, Signature, Verify, encode, verify::require,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// "I run, and hold nearly all that the validators do." It names its key, which no committee has yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    /// The newcomer.
    pub key: Address,
    /// When it said so.
    pub time: Millis,
    /// Its signature.
    pub signature: Signature,
}

impl Readiness {
    const DOMAIN: &str = "lantern/ready";

    /// Signs it.
    pub fn new(network: &Network, key: &SecretKey, time: Millis) -> Self {
        Self {
            key: key.address(),
            time,
            signature: key.sign(Self::DOMAIN, &encode(&(network.id(), time))),
        }
    }
}

impl Verify for Readiness {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        let claim = Claim {
            signer: &self.key,
            message: &encode(&(network.id(), self.time)),
            signature: &self.signature,
        };
        require(network.holds(&[(Self::DOMAIN, claim)]), Invalid::Signature)
    }
}
