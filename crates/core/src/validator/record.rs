//! What a validator keeps on its disk: a log of records, on top of a base.
//!
//! An empty log means recovery. Only [`Record::Founded`], which an operator writes once, lets a
//! validator start without it. So no crash and no lost file can pass for a fresh start.

use super::{Disk, locks::Lock};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Batch, Certificate, Checkpoint, Entry, Equivocation, Millis, Position, Shortfall, Signed,
    SignedBatch, decode,
};
use std::sync::Arc;

/// One record of the log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// It locked these transfers, but for the shortfalls.
    Voted(SignedBatch, Vec<Shortfall>),
    /// An entry of its feed: a certificate for the batch in the `Voted` or `Learnt` record at this index.
    Certified(u64, Certificate),
    /// An entry of its feed, whole.
    Learnt(Arc<Entry>),
    /// Some locks as they now stand: adopted from a peer, or carried past a checkpoint.
    Locks(Vec<Lock>),
    /// How far it has followed each peer, and the latest position that each signed.
    Cursors(Vec<(Position, Option<Signed<Position>>)>),
    /// Its standing changed.
    Standing(Standing),
    /// The first record of a validator that has never voted.
    Founded,
    /// An operator declared that this disk may be old.
    Suspect,
    /// The first record on top of an installed checkpoint that has this many transfers.
    Jump(u64),
    /// Proofs of equivocation: new, or carried past a checkpoint.
    Proofs(Vec<Equivocation>),
}

/// What decides whether a validator may vote, and on which batches.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    pub(super) incarnation: Millis,
    /// It votes on nothing issued at or before this.
    pub(super) fence: Millis,
    pub(super) recovering: bool,
    /// Until it has joined: where its log ended at start. A second crash must not move this.
    pub(super) found: Option<u64>,
}

/// The checkpoint that the log is replayed on.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Base {
    /// The checkpoint. The store holds its blobs.
    pub checkpoint: Checkpoint,
    /// Replay starts here. Whatever came before is in the checkpoint, or was carried past this index.
    pub covered: u64,
    /// Records before this are not needed. It is a little before `covered`, for the batches' sake.
    pub keep_from: u64,
    /// The last checkpoint that was fetched rather than computed.
    pub installed: Installed,
}

/// A jump in the feed: transfers that arrived as a state, and so are listed in no entry.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Installed {
    pub(super) transfers: u64,
    /// The index of the first record that was written on top of them.
    pub(super) index: u64,
}

impl Installed {
    /// The old ledger serves its feed until the last moment, so only the next start can place the jump.
    pub(super) fn pending(transfers: u64) -> Self {
        Self {
            transfers,
            index: u64::MAX,
        }
    }

    pub(super) fn is_pending(&self) -> bool {
        self.index == u64::MAX
    }

    /// Whether a reader whose next record is `from` has yet to pass the jump.
    pub(super) fn is_after(&self, from: u64) -> bool {
        self.transfers > 0 && from <= self.index
    }
}

impl Record {
    /// Roughly how many bytes it takes.
    pub fn weight(&self) -> u64 {
        let bytes = match self {
            Self::Voted(signed, _) => signed.signatures.len() * 160,
            Self::Certified(_, certificate) => certificate_weight(certificate),
            Self::Learnt(entry) => entry_weight(entry),
            Self::Locks(locks) => locks.iter().map(Lock::bytes).sum(),
            Self::Proofs(proofs) => size_of_val(proofs.as_slice()),
            Self::Cursors(cursors) => cursors.len() * 100,
            Self::Standing(_) | Self::Founded | Self::Suspect | Self::Jump(_) => 0,
        };
        bytes as u64 + 64
    }
}

fn certificate_weight(certificate: &Certificate) -> usize {
    certificate
        .votes
        .iter()
        .map(|vote| 70 + 4 * vote.shortfalls.len())
        .sum()
}

/// Roughly how many bytes an entry takes, on disk or in memory.
pub(super) fn entry_weight(entry: &Entry) -> usize {
    size_of_val(entry.transfers())
        + match entry {
            Entry::Batch(_, certificate) => certificate_weight(certificate),
            Entry::Receipt(run) => {
                let receipt = run.receipt();
                let inclusion = &receipt.inclusion;
                let run = size_of_val(&*inclusion.earlier) + size_of_val(&*inclusion.first_path);
                certificate_weight(&receipt.certificate) + run + 600
            }
        }
}

/// An entry was recorded, but it or its batch has been pruned.
pub(super) struct Gone;

/// The entry in the record at `index`, if that record is one.
pub(super) fn read_entry(disk: &dyn Disk, index: u64) -> Result<Option<Entry>, Gone> {
    let bytes = disk.record(index).ok_or(Gone)?;
    // Decoding a batch hashes it, so pass over `Voted` records by their tag.
    if bytes.first() == Some(&0) {
        return Ok(None);
    }
    Ok(match decode(&bytes).map_err(|_| Gone)? {
        Record::Certified(body, certificate) => {
            Some(Entry::Batch(read_batch(disk, body)?, certificate))
        }
        Record::Learnt(entry) => Some(Arc::unwrap_or_clone(entry)),
        _ => None,
    })
}

/// The batch in the `Voted` or `Learnt` record at `index`.
pub(super) fn read_batch(disk: &dyn Disk, index: u64) -> Result<Arc<Batch>, Gone> {
    match decode(&disk.record(index).ok_or(Gone)?) {
        Ok(Record::Voted(signed, _)) => Ok(signed.batch),
        Ok(Record::Learnt(entry)) => match &*entry {
            Entry::Batch(batch, _) => Ok(batch.clone()),
            Entry::Receipt(_) => Err(Gone),
        },
        _ => Err(Gone),
    }
}
