//! Names for a point in the log: its index and, if the log is [anchored](crate::anchor), its running hash there.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::Digest;

/// The number of a record in this validator's log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LogIndex(pub u64);

/// One point in one log. Logs with the same head are the same up to there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// Names the latest claim in the log, or its founding.
    claim: u64,
    pub(crate) index: LogIndex,
    hash: Digest,
}

impl Head {
    /// A number that changes with each claim.
    pub fn claim(&self) -> u64 {
        self.claim
    }

    /// How many records come before it.
    pub fn index(&self) -> u64 {
        self.index.0
    }
}

/// What the row has shown of a log, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It has every vote that has left.
    Whole,
    /// Nothing shows whether it has.
    Doubted,
    /// Another log has got further.
    Old,
}

/// The running hash of a log. It is logged to begin the hash, to claim the row, and before older records are pruned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub(crate) claim: u64,
    pub(crate) hash: Digest,
    /// This lasts until the validator joins, or begins a recovery.
    pub(crate) standing: Standing,
}

impl Mark {
    /// The first mark of a log that is known to be whole, from random bytes. Only an operator's command writes it.
    pub fn founding(entropy: [u8; 32]) -> Self {
        Self::claiming(Digest(entropy), Standing::Whole)
    }

    pub(crate) fn claiming(hash: Digest, standing: Standing) -> Self {
        let claim = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has eight bytes"));
        Self {
            claim,
            hash,
            standing,
        }
    }

    /// The head of a log that has this mark after so many records.
    pub fn head_at(&self, end: LogIndex) -> Head {
        Head {
            claim: self.claim,
            index: end,
            hash: self.hash,
        }
    }

    /// This mark, with `bytes` hashed in.
    pub(crate) fn with(self, bytes: &[u8]) -> Self {
        let hash = Digest::of(&[&self.hash.0, bytes]);
        Self { hash, ..self }
    }
}

/// A request to make the log durable and anchored, up to where it ended when this was made.
#[derive(Debug)]
pub struct Round {
    pub(crate) number: u64,
    pub(crate) head: Head,
}

impl Round {
    /// The records before this index must be durable first.
    pub fn end(&self) -> u64 {
        self.head.index()
    }
}

/// A round that the row has confirmed. Only a [`Holder`](crate::anchor::Holder) makes one.
#[derive(Debug)]
pub struct Confirmed(pub(crate) Round);
