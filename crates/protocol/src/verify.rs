//! Verification, and the type that proves it happened.
//!
//! The rules accept only [`Verified`] input, and only a check in this crate makes one. So the costly
//! checks can run on any thread, and none can be forgotten.

use crate::{
    Address, Claim, Invalid, Network, SecretKey, Signature, ValidatorId, claims::Claims, encode,
    invalid::require,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Something that can be checked against the committee alone.
pub trait Verify: Sized {
    /// Checks the shape of `self`, and every signature in it.
    fn verify(&self, network: &Network) -> Result<(), Invalid>;

    /// Checks `self`, and returns it with the proof that this was done.
    fn verified(self, network: &Network) -> Result<Verified<Self>, Invalid> {
        self.verify(network).map(|()| Verified(self))
    }
}

/// A value that passed [`Verify::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    /// Gives up the proof, and returns the value.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Something that a validator signs.
pub trait Statement: BorshSerialize {
    /// The domain that keeps it apart from every other kind of statement.
    const DOMAIN: &'static str;

    /// The number of the committee that it is signed in.
    fn committee(&self) -> u16 {
        0
    }

    /// The key with which `signer` must have signed it.
    fn key<'a>(&self, network: &'a Network, signer: ValidatorId) -> Result<&'a Address, Invalid> {
        network.key_in(self.committee(), signer)
    }

    /// The bytes that are signed under the domain: the network's id, then the statement.
    fn message(&self, network: &Network) -> Vec<u8> {
        encode(&(network.id(), self))
    }
}

/// A statement with one validator's signature.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Signed<T> {
    /// Who signed.
    #[schema(value_type = u16)]
    pub signer: ValidatorId,
    /// What was signed.
    pub statement: T,
    /// The signature.
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    /// Signs `statement` as `signer`.
    pub fn new(network: &Network, signer: ValidatorId, key: &SecretKey, statement: T) -> Self {
        Self {
            signer,
            signature: key.sign(T::DOMAIN, &statement.message(network)),
            statement,
        }
    }

    /// Checks the signatures of several distinct validators together.
    pub(crate) fn verify_all(network: &Network, all: &[Self]) -> Result<(), Invalid> {
        verify_distinct(
            network,
            all.iter()
                .map(|signed| (signed.signer, &signed.statement, signed.signature)),
        )
    }
}

impl<T: Statement> Verify for Signed<T> {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        Self::verify_all(network, std::slice::from_ref(self))
    }
}

impl<T: Statement> Statement for &T {
    const DOMAIN: &'static str = T::DOMAIN;

    fn committee(&self) -> u16 {
        T::committee(self)
    }

    fn key<'a>(&self, network: &'a Network, signer: ValidatorId) -> Result<&'a Address, Invalid> {
        T::key(self, network, signer)
    }
}

/// Checks statements by members of the committee, in rising order, so that none can count twice.
pub(crate) fn verify_distinct<T: Statement>(
    network: &Network,
    signed: impl Iterator<Item = (ValidatorId, T, Signature)>,
) -> Result<(), Invalid> {
    distinct_claims(network, signed)?.check(network)
}

/// Checks all that [`verify_distinct`] does but the signatures, and lists those.
pub(crate) fn distinct_claims<T: Statement>(
    network: &Network,
    signed: impl Iterator<Item = (ValidatorId, T, Signature)>,
) -> Result<Claims, Invalid> {
    let mut claims = Claims::default();
    let mut previous = None;
    for (signer, statement, signature) in signed {
        require(previous.replace(signer) < Some(signer), Invalid::Order)?;
        let claim = Claim {
            signer: statement.key(network, signer)?,
            message: &statement.message(network),
            signature: &signature,
        };
        claims.push(T::DOMAIN, claim);
    }
    Ok(claims)
}
