//! The keys and shares of short receipts, as bytes. `lantern-short` makes and checks them.

use crate::{Statement, text::hex_bytes};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

hex_bytes! {
    /// A BLS12-381 public key: a compressed point of G2.
    BlsKey, 96
}

hex_bytes! {
    /// A BLS12-381 signature, or the sum of several: a compressed point of G1.
    BlsSignature, 48
}

/// A validator's word that it signs short receipts with this key.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct ShortKey {
    /// The epoch of the committee that it sits in.
    pub epoch: u64,
    /// The key.
    pub key: BlsKey,
    /// The proof that someone holds its secret. Without one, a key could be chosen to cancel the others in a sum.
    pub possession: BlsSignature,
}

impl Statement for ShortKey {
    const DOMAIN: &'static str = "lantern/short-key";
}
