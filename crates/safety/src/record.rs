//! The records of the write-ahead log. `fuzz/golden/records.txt` pins their bytes.

use crate::{Lock, LogIndex, RecoveryState};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Batch, Certificate, Entry, Equivocation, Position, Shortfall, Signed, SignedBatch,
};
use std::sync::Arc;

/// For each validator: how far we have followed its feed, and the latest position that it signed.
pub type Cursors = Vec<(Position, Option<Signed<Position>>)>;

/// One record of the log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// The validator locked the transfers of this batch, except those that the shortfalls leave out.
    Voted(SignedBatch, Vec<Shortfall>),
    /// An entry of its feed: a certificate for the batch in the `Voted` or `Learnt` record at this index.
    Certified(LogIndex, Certificate),
    /// An entry of its feed, whole.
    Learnt(Arc<Entry>),
    /// Some locks as they now stand: adopted from a peer, or logged again before their old records are pruned.
    Locks(Vec<Lock>),
    /// How far it has followed its peers.
    Cursors(Cursors),
    /// Its fence or its progress in recovery changed.
    Recovery(RecoveryState),
    /// The first record of a validator that has never voted. Only an operator writes it, once. An empty log means
    /// recovery, so no crash and no lost file can pass for a fresh start.
    Founded,
    /// An operator declared that this disk may be old.
    Suspect,
    /// The first record on top of a downloaded checkpoint that has this many transfers.
    Jump(u64),
    /// Proofs of equivocation: new, or logged again before their old records are pruned.
    Proofs(Vec<Equivocation>),
}

impl Record {
    /// The batch that it holds, if it holds one.
    pub fn batch(&self) -> Option<&Arc<Batch>> {
        match self {
            Self::Voted(signed, _) => Some(&signed.batch),
            Self::Learnt(entry) => match &**entry {
                Entry::Batch(batch, _) => Some(batch),
                Entry::Receipt(_) => None,
            },
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests;
