//! The indexer's place in a validator's feed.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::Position;

/// How far one validator's feed has been followed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// Every entry before this has been taken in, or skipped.
    pub listed: Position,
    /// What was skipped lies within the checkpoint of this many transfers.
    pub skipped_checkpoint: u64,
    /// The start and the end of what was skipped, and has yet to be exported.
    pub skipped: Option<(Position, Position)>,
}
