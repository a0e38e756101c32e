//! The reasons for which a check fails.

use borsh::{BorshDeserialize, BorshSerialize};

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
    #[error(
        "this is signed by validators that are newer than any roster known here; fetch the rosters"
    )]
    Committee,
    #[error("this is signed by validators whose keys have since changed; ask again")]
    Replaced,
}

/// Fails with `error` unless `condition` holds.
pub(crate) fn require(condition: bool, error: Invalid) -> Result<(), Invalid> {
    if condition { Ok(()) } else { Err(error) }
}
