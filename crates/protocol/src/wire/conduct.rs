//! What a validator has seen of its peers. It is that validator's word, and proves nothing.

use crate::{Digest, Millis};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// No blob has this name. Anyone may ask for it, and gets the bytes of a [`Conduct`]. Builds before 0.3.0 refuse.
pub const ASK_CONDUCT: Digest = Digest([0xfd; 32]);

/// What bears on a validator's checkpoints, since it last loaded its store.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Conduct {
    /// For how long a checkpoint has been due.
    pub due_ms: Millis,
    /// By seat.
    pub peers: Vec<PeerConduct>,
}

/// What it has seen of one peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PeerConduct {
    /// How many transfers the peer signed for someone else, while it answered our polls and none of our batches.
    pub withheld: u64,
    /// How many of those were found since the last checkpoint, and since it last answered a batch.
    pub lately_withheld: u64,
    /// How many receipts were fetched from it.
    pub receipts_fetched: u64,
    /// When its signature on a state last came, or zero.
    pub endorsed_at: Millis,
    /// Whether the operator has it shunned.
    pub is_shunned: bool,
}
