//! Formats that wire 5 and store 6 have places for, and that no validator makes or signs. Those versions are frozen, so they are
//! still read. `journal/decisions/seals-that-are-receipts.md` says what they were for.

use crate::{
    Digest, EntryId, Invalid, MAX_BATCH, MAX_RUN, Millis, Network, Signature, Statement, Transfer,
    ValidatorId, Verify,
    crypto::tag,
    encode,
    verify::{require, verify_distinct},
};
use borsh::{BorshDeserialize, BorshSerialize};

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
    /// The most transfers in a seal.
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
