//! Seals: certified runs, certified again without their padding.
//!
//! An attacker can wrap each certified run in a megabyte of padding, and show that to one validator. The others need not log it
//! all. Each checks the certificates once, and signs a new batch of only those runs. A quorum of those signatures is a seal.
//!
//! A seal has the form of any other batch and certificate, so whoever settles from one has receipts, and every verifier accepts
//! them. A mark in its header says that its signatures are no votes: they lock nothing, and say only that the runs are certified.
//!
//! [`Seal`] and [`SealClaim`] are a form that gives no receipts. Wire 5 and store 6 have places for it, but no validator signs it.

use crate::{
    Batch, Digest, Entry, EntryId, Header, Invalid, MAX_BATCH, MAX_RUN, Millis, Network, Signature,
    Statement, Transfer, ValidatorId, Verify,
    crypto::tag,
    encode,
    verify::{require, verify_distinct},
};
use borsh::{BorshDeserialize, BorshSerialize};

/// What a seal's header has in place of the hash of its senders' signatures. No signatures have this hash, so nobody can ask
/// for a vote on such a batch.
const MARK: Digest = Digest(*b"lantern: each run was certified.");

impl Header {
    /// Whether signatures on it are for a seal.
    pub fn is_seal(&self) -> bool {
        self.signatures_hash == MARK
    }
}

impl Batch {
    /// The batch of a seal of `transfers`, which are already in order.
    pub fn to_seal(issued: Millis, transfers: Vec<Transfer>) -> Result<Self, Invalid> {
        Self::new(issued, transfers, MARK)
    }
}

impl Entry {
    /// Whether it is a whole seal. Byzantine signers can give shortfalls, to pad one or to cut it into parts. That is still
    /// a valid entry, but an ordinary one.
    pub fn is_seal(&self) -> bool {
        matches!(self, Self::Batch(_, certificate) if certificate.header.is_seal()
            && certificate.votes.iter().all(|vote| vote.shortfalls.is_empty()))
    }
}

/// "I have seen proof that each of these transfers is certified."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealClaim {
    /// When the seal was offered.
    pub issued: Millis,
    /// The hash of the transfers, which is also the seal's id as an entry.
    pub id: EntryId,
}

impl SealClaim {
    /// The claim about `transfers`.
    pub fn new(issued: Millis, transfers: &[Transfer]) -> Self {
        let id = Digest::of(&[tag::ENTRY, &encode(&(2u8, transfers))]);
        Self { issued, id }
    }
}

impl Statement for SealClaim {
    const DOMAIN: &'static str = "lantern/seal";
}

/// Transfers that a quorum has found to be certified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// When it was offered.
    pub issued: Millis,
    /// The transfers, in rising order of slot.
    pub transfers: Vec<Transfer>,
    /// The signatures on its [`SealClaim`], in rising order of signer.
    pub signatures: Vec<(ValidatorId, Signature)>,
}

impl Seal {
    /// The most transfers in a seal. Each Byzantine validator can keep one back, and spring it just before a cut. All of
    /// those together are four batches, which peers fetch from each other in time.
    pub fn max_transfers(network: &Network) -> usize {
        (4 * MAX_BATCH).div_ceil(network.faults().max(4))
    }

    /// What its signers signed.
    pub fn claim(&self) -> SealClaim {
        SealClaim::new(self.issued, &self.transfers)
    }
}

impl Verify for Seal {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        check_count(network, self.transfers.len())?;
        self.transfers.iter().try_for_each(Transfer::check_fields)?;
        let is_in_order = self.transfers.is_sorted_by(|a, b| a.slot() < b.slot());
        require(is_in_order, Invalid::Order)?;
        require(network.quorum() <= self.signatures.len(), Invalid::Quorum)?;

        let (claim, signatures) = (self.claim(), self.signatures.iter());
        verify_distinct(
            network,
            signatures.map(|&(signer, signature)| (signer, claim, signature)),
        )
    }
}

/// Transfers that a validator asks its peers to seal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealOffer {
    /// When it was made.
    pub issued: Millis,
    /// Entries of its feed, each with some of the runs that it certifies.
    pub parts: Vec<(EntryId, Vec<Transfer>)>,
}

impl Verify for SealOffer {
    /// Checks only its size. Each signer must find out for itself whether the transfers are certified.
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        let counts = self.parts.iter().map(|(_, transfers)| transfers.len());
        require(counts.clone().all(|count| count > 0), Invalid::Size)?;

        // A run cannot be divided, so one that is too long goes alone.
        if let [(_, run)] = &self.parts[..]
            && run.len() <= MAX_RUN
            && run.is_sorted_by(|a, b| b.follows(a))
        {
            return Ok(());
        }
        check_count(network, counts.sum())
    }
}

fn check_count(network: &Network, transfers: usize) -> Result<(), Invalid> {
    require(
        (1..=Seal::max_transfers(network)).contains(&transfers),
        Invalid::Size,
    )
}
