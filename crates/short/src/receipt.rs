//! What a short receipt holds.

use crate::KeyHints;
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    BlsSignature, Digest, Millis, Network, Occasion, Receipt, Transfer, encode,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a share says: "I have settled this transfer". Every validator that is shown one receipt and occasion says the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settled {
    /// The epoch of the committee that says so.
    pub epoch: u64,
    /// The transfer.
    pub transfer: Transfer,
    /// When a batch that certified it was issued. A transfer can be certified again, so it may be older than this.
    pub issued: Millis,
    /// When the shares were asked for, or the hash of the lineup that they were asked under.
    pub occasion: Occasion<Digest>,
}

impl Settled {
    /// What validators say of `receipt`, when they are asked on that `occasion`.
    pub fn of(network: &Network, receipt: &Receipt, occasion: &Occasion) -> Self {
        Self {
            epoch: network.committee().epoch(),
            transfer: *receipt.transfer(),
            issued: receipt.certificate.header.issued,
            occasion: occasion.hashed(),
        }
    }

    pub(crate) fn message(&self, network: &Network) -> Vec<u8> {
        encode(&(*b"lantern/settled", network.id(), self))
    }
}

/// A quorum's shares, added up. Among 100 validators it takes 372 bytes, or 404 if it names a lineup.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortReceipt {
    /// What each signed.
    pub settled: Settled,
    /// The sum of their shares.
    pub signature: BlsSignature,
    /// Their keys, salted with that sum.
    pub signers: KeyHints,
}

/// A short receipt, in JSON.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Shortened {
    /// The text for a QR code.
    #[schema(pattern = "^lpr1:[A-Za-z0-9_-]+$")]
    pub code: String,
}
