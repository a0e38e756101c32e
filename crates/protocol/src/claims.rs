//! Checking the signatures of several messages in one equation.
//!
//! Ed25519 batch verification has a large fixed cost, and decodes each key only once. So a
//! certificate's 67 votes cost over a third less when they are checked with a batch's signatures
//! than alone. Verifying a message therefore has two steps: check its form and list the signatures
//! that it relies on, and then check that list, alone or joined with others.

use crate::{
    Address, Claim, Invalid, Network, ReadBarrier, Signature, Verified, Verify,
    verify::require,
    wire::{Request, RequestFrame},
};
use std::ops::Range;

/// Signatures that have yet to be checked.
#[derive(Debug, Default)]
#[must_use = "no signature has been checked yet"]
pub(crate) struct Claims {
    listed: Vec<Listed>,
    /// What they sign, end to end.
    messages: Vec<u8>,
}

#[derive(Debug)]
struct Listed {
    domain: &'static str,
    signer: Address,
    message: Range<usize>,
    signature: Signature,
}

impl Claims {
    /// An empty list, with room for `count` messages of `message_bytes` each.
    pub fn with_capacity(count: usize, message_bytes: usize) -> Self {
        Self {
            listed: Vec::with_capacity(count),
            messages: Vec::with_capacity(count * message_bytes),
        }
    }

    pub fn push(&mut self, domain: &'static str, claim: Claim<'_>) {
        let start = self.messages.len();
        self.messages.extend_from_slice(claim.message);
        self.listed.push(Listed {
            domain,
            signer: *claim.signer,
            message: start..self.messages.len(),
            signature: *claim.signature,
        });
    }

    /// Checks every signature.
    pub fn check(&self, network: &Network) -> Result<(), Invalid> {
        let claims: Vec<_> = self.iter().collect();
        require(network.holds(&claims), Invalid::Signature)
    }

    fn iter(&self) -> impl Iterator<Item = (&str, Claim<'_>)> {
        self.listed.iter().map(|listed| {
            let claim = Claim {
                signer: &listed.signer,
                message: &self.messages[listed.message.clone()],
                signature: &listed.signature,
            };
            (listed.domain, claim)
        })
    }
}

/// A request that is valid if the signatures listed with it are. It cannot be read until they have been checked.
#[derive(Debug)]
pub struct WellFormed {
    pub(crate) frame: RequestFrame,
    pub(crate) claims: Claims,
}

impl RequestFrame {
    /// Makes all the checks of [`Verify::verify`], except that the signatures of a batch, a certificate or barriers are only listed.
    pub fn well_formed(self, network: &Network) -> Result<WellFormed, Invalid> {
        let claims = match &self.request {
            Request::Vote(signed) => signed.claims(network)?,
            Request::Certify(certificate) => certificate.claims(network)?,
            Request::AwaitBarriers(barriers) => ReadBarrier::claims(network, barriers)?,
            _ => {
                self.verify(network)?;
                Claims::default()
            }
        };
        Ok(WellFormed {
            frame: self,
            claims,
        })
    }
}

impl WellFormed {
    /// How many signatures remain to be checked.
    pub fn signatures(&self) -> usize {
        self.claims.listed.len()
    }

    /// Checks its signatures.
    pub fn verified(self, network: &Network) -> Result<Verified<RequestFrame>, Invalid> {
        self.claims.check(network)?;
        Ok(Verified(self.frame))
    }

    /// Gives each of `frames` the verdict of [`Self::verified`]. That is quicker if all are valid. If one is not, the
    /// joint check cannot say which, so each is then checked alone.
    pub fn verify_all(
        network: &Network,
        frames: Vec<Self>,
    ) -> Vec<Result<Verified<RequestFrame>, Invalid>> {
        let all_hold = frames.len() > 1 && {
            let mut claims = Vec::with_capacity(frames.iter().map(Self::signatures).sum());
            for frame in &frames {
                claims.extend(frame.claims.iter());
            }
            network.holds(&claims)
        };

        let verdict = |well_formed: Self| {
            if all_hold {
                Ok(Verified(well_formed.frame))
            } else {
                well_formed.verified(network)
            }
        };
        frames.into_iter().map(verdict).collect()
    }
}
