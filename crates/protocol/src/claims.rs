//! Checking the signatures of several messages in one equation.
//!
//! Ed25519 batch verification has a large fixed cost, and decodes each key only once. So a
//! certificate's 67 votes cost over a third less when they are checked with a batch's signatures
//! than alone. Verifying a message therefore has two steps: check its form and list the signatures
//! that it relies on, and then check that list, alone or joined with others.

use crate::{Address, Claim, Invalid, Network, Signature, invalid::require};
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

    pub fn len(&self) -> usize {
        self.listed.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, Claim<'_>)> {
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
