//! Verification, and the type that proves it happened.
//!
//! The rules accept only [`Verified`] input, and only a check in this crate makes one. So the costly
//! checks can run on any thread, and none can be forgotten.

use crate::{
    Claim, Committee, Network, SecretKey, Signature, SignedTransfer, ValidatorId, claims::Claims,
    encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why something can never be valid, whatever the state of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Invalid {
    #[error("the bytes are malformed")]
    Encoding,
    #[error("a signature is wrong, or was made for another network")]
    Signature,
    #[error("the amount is zero")]
    ZeroAmount,
    #[error("the sequence number is out of range")]
    Sequence,
    #[error("a key has small order, so anyone could sign for it")]
    WeakKey,
    #[error("a list is empty or too long")]
    Size,
    #[error("a list is out of order, or repeats itself")]
    Order,
    #[error("the contents do not match the hash that was signed")]
    Root,
    #[error("a signer is not in the committee")]
    Signer,
    #[error("fewer than a quorum of validators signed this")]
    Quorum,
    #[error("the two transfers do not conflict")]
    NoConflict,
    #[error("the balances do not add up to the supply")]
    Supply,
    #[error("this version of the format is unknown; upgrade")]
    Version,
    #[error("a parameter of the network is out of range")]
    Parameter,
    #[error("it is of a committee that is unknown here, or has handed over; fetch the rosters")]
    Committee,
}

/// Fails with `error` unless `condition` holds.
pub(crate) fn require(condition: bool, error: Invalid) -> Result<(), Invalid> {
    if condition { Ok(()) } else { Err(error) }
}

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

impl Verified<Vec<SignedTransfer>> {
    /// Splits off the transfers from `at` on. Each was checked for itself, so both parts stay verified.
    pub fn split_off(&mut self, at: usize) -> Self {
        Self(self.0.split_off(at))
    }
}

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// In which committee a signature counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mandate {
    /// In any where its key holds the seat.
    Key,
    /// Only in the one that it was signed in, which must hold the seats now.
    Serving,
    /// Only in the one with this number, and there for ever.
    Named(u16),
}

/// Something that a validator signs.
pub trait Statement: BorshSerialize {
    /// The domain that keeps it apart from every other kind of statement.
    const DOMAIN: &'static str;

    /// In which committee it counts.
    fn mandate(&self) -> Mandate {
        Mandate::Key
    }

    /// The committee whose keys count for it.
    fn signers<'a>(&self, network: &'a Network) -> Result<&'a Committee, Invalid> {
        match self.mandate() {
            Mandate::Key | Mandate::Serving => Ok(network.committee()),
            Mandate::Named(number) => network.committee_named(number),
        }
    }

    /// The bytes that are signed under the domain: an id, then the statement. The founders' id is the network's, and a client
    /// that knows of no other committee can verify nothing that is signed under another.
    fn message(&self, network: &Network, committee: &Committee) -> Vec<u8> {
        match self.mandate() {
            Mandate::Key => encode(&(network.id(), self)),
            Mandate::Serving | Mandate::Named(_) => encode(&(committee.id(), self)),
        }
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
    /// Signs `statement` as `signer`. If it names a committee that is unknown, the signature is worthless.
    pub fn new(network: &Network, signer: ValidatorId, key: &SecretKey, statement: T) -> Self {
        let committee = statement.signers(network).unwrap_or(network.founders());
        Self::in_committee(network, committee, signer, key, statement)
    }

    /// The same, as a member of `committee`.
    pub fn in_committee(
        network: &Network,
        committee: &Committee,
        signer: ValidatorId,
        key: &SecretKey,
        statement: T,
    ) -> Self {
        Self {
            signer,
            signature: key.sign(T::DOMAIN, &statement.message(network, committee)),
            statement,
        }
    }

    /// Whether `key` signed it, whoever holds the seat.
    pub fn is_by(&self, network: &Network, key: &crate::Address) -> bool {
        let claim = Claim {
            signer: key,
            message: &self.statement.message(network, network.committee()),
            signature: &self.signature,
        };
        network.holds(&[(T::DOMAIN, claim)])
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

    fn mandate(&self) -> Mandate {
        T::mandate(self)
    }

    fn message(&self, network: &Network, committee: &Committee) -> Vec<u8> {
        T::message(self, network, committee)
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
    // Looked up once, so that a roster which opens meanwhile cannot mix two committees.
    let mut signers = None;
    for (signer, statement, signature) in signed {
        require(previous.replace(signer) < Some(signer), Invalid::Order)?;
        let committee = (*signers.get_or_insert_with(|| statement.signers(network)))?;
        let claim = Claim {
            signer: committee.key(signer).ok_or(Invalid::Signer)?,
            message: &statement.message(network, committee),
            signature: &signature,
        };
        claims.push(T::DOMAIN, claim);
    }
    Ok(claims)
}
