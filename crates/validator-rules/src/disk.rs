//! What a validator keeps on its disk: a log of [`Record`]s, on top of a [`Snapshot`].

mod private;

pub(crate) use private::FeedItem;
pub use private::PrivateSnapshot;

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Batch, Certificate, Checkpoint, Digest, Entry, Network, Receipt, State, decode,
};
use lantern_safety::{Extension, LogIndex, Record};
use std::sync::Arc;

/// The disk, as jobs see it. A driver stops the process if the disk fails, so nothing here can.
pub trait Disk {
    /// The index of the oldest record that is kept.
    fn first(&self) -> u64;

    /// The bytes of a durable record, unless it was pruned.
    fn record(&self, index: u64) -> Option<Vec<u8>>;

    /// A blob of the store or of the genesis, if one with this hash is there.
    fn blob(&self, name: &Digest) -> Option<Vec<u8>>;

    /// Stores a blob. It is durable by the time that the next [`Disk::sync_blobs`] returns.
    fn put_blob(&self, name: &Digest, bytes: &[u8]);

    /// Makes every stored blob durable.
    fn sync_blobs(&self);

    /// Deletes the store's blobs other than `keep`, which is sorted.
    fn retain_blobs(&self, keep: &[Digest]);

    /// Replaces the snapshot, atomically and durably.
    fn set_snapshot(&self, snapshot: &Snapshot);

    /// What [`Disk::set_private_snapshot`] was last given, unless the disk has dropped that, as it may at any time.
    fn private_snapshot(&self) -> Option<Vec<u8>> {
        None
    }

    /// Replaces the bytes of the [`PrivateSnapshot`], atomically.
    fn set_private_snapshot(&self, _bytes: &[u8]) {}

    /// The same disk, if a job may use it from several threads.
    fn threads(&self) -> Option<&dyn Threads> {
        None
    }
}

/// A disk whose driver has threads to spare.
pub trait Threads: Disk + Sync {
    /// Calls `work` with each number below `count`, side by side, and waits for all.
    fn for_each(&self, count: usize, work: &(dyn Fn(usize) + Sync));
}

/// How much of its disk a validator has left. With less it does less, so that it lives to see the next checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskPressure {
    /// It does everything.
    #[default]
    Normal,
    /// It votes only from its [`VotingReserve`]. It still settles what the others certify, so it can sign their next cut.
    High,
    /// It is beyond its budget, since the next checkpoint may need it. That room is for catching up, so it refuses what
    /// anyone may deliver.
    OverBudget,
    /// It takes in no entry either, and waits to install their next checkpoint.
    Full,
}

/// Who may still get votes from a validator that is short of room, once payments fail without them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum VotingReserve {
    /// Anyone, at a slow pace.
    #[default]
    ForAll,
    /// Only collectors, whose certificates release locks.
    ForCollectors,
    /// Nobody. What is left of the file system is for catching up.
    Spent,
}

/// The snapshot that the log is replayed on: a checkpoint, and where in the log it lies.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// The checkpoint. The store holds its blobs.
    pub checkpoint: Checkpoint,
    /// Replay starts here. Whatever came before is in the checkpoint, or was logged again after this index.
    pub covered: u64,
    /// Records before this are not needed. It is a little before `covered`, for the batches' sake.
    pub keep_from: u64,
    /// The last checkpoint that was fetched rather than computed.
    pub installed: Installed,
}

impl Snapshot {
    /// The same log, on a `checkpoint` that is no earlier. Replay passes over whatever that holds already.
    pub fn moved_to(&self, checkpoint: Checkpoint) -> Self {
        let [old, new] = [&self.checkpoint, &checkpoint].map(|one| one.claim.state.transfers);
        assert!(new >= old, "a settled slot never reopens");
        Self {
            installed: if new > old {
                Installed::pending(new)
            } else {
                self.installed
            },
            checkpoint,
            ..*self
        }
    }

    /// The record that stands for the last checkpoint that was fetched, whose receipts the log never held.
    pub fn jump(&self) -> Option<u64> {
        (self.installed.transfers > 0).then_some(self.installed.index.0)
    }

    /// The state of `snapshot`, or of the genesis if there is none.
    pub(super) fn state_of(snapshot: Option<&Self>, network: &Network) -> State {
        snapshot.map_or(network.genesis().state, |snapshot| {
            snapshot.checkpoint.claim.state
        })
    }

    /// The first record that is replayed on `snapshot`, or on the genesis if there is none.
    pub(super) fn index_of(snapshot: Option<&Self>) -> LogIndex {
        LogIndex(snapshot.map_or(0, |snapshot| snapshot.covered))
    }
}

/// A jump in the feed: transfers that arrived as a state, and so are listed in no entry.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Installed {
    pub(super) transfers: u64,
    /// The index of the first record that was written on top of them.
    pub(super) index: LogIndex,
}

impl Installed {
    /// The old ledger serves its feed until the last moment, so only the next start can place the jump.
    pub(super) fn pending(transfers: u64) -> Self {
        Self {
            transfers,
            index: LogIndex(u64::MAX),
        }
    }

    pub(super) fn is_pending(&self) -> bool {
        self.index == LogIndex(u64::MAX)
    }

    /// Whether a reader whose next record is `from` has yet to pass the jump.
    pub(super) fn is_after(&self, from: LogIndex) -> bool {
        self.transfers > 0 && from <= self.index
    }
}

/// An entry was recorded, but it or its batch has been pruned.
pub struct Gone;

/// The entry in the record at `index`, if that record is one.
pub fn read_entry(disk: &dyn Disk, index: LogIndex) -> Result<Option<Entry>, Gone> {
    read_entry_with(disk, index, |record| read_batch(disk, record))
}

/// The same, but there is none if the record holds only a certificate, and that `suffices`. Its batch is then not read.
pub fn read_entry_unless(
    disk: &dyn Disk,
    index: LogIndex,
    suffices: impl FnOnce(&Certificate) -> bool,
) -> Result<Option<Entry>, Gone> {
    read(disk, index, suffices, |record| read_batch(disk, record))
}

/// As [`read_entry`], for a caller that may have the batch of an earlier record at hand.
pub(super) fn read_entry_with(
    disk: &dyn Disk,
    index: LogIndex,
    batch_in: impl FnOnce(LogIndex) -> Result<Arc<Batch>, Gone>,
) -> Result<Option<Entry>, Gone> {
    read(disk, index, |_| false, batch_in)
}

fn read(
    disk: &dyn Disk,
    index: LogIndex,
    suffices: impl FnOnce(&Certificate) -> bool,
    batch_in: impl FnOnce(LogIndex) -> Result<Arc<Batch>, Gone>,
) -> Result<Option<Entry>, Gone> {
    let bytes = disk.record(index.0).ok_or(Gone)?;
    if is_vote(&bytes) {
        return Ok(None);
    }

    Ok(match decode(&bytes).map_err(|_| Gone)? {
        Record::Certified(batch_record, certificate) => match suffices(&certificate) {
            true => None,
            false => Some(Entry::Batch(batch_in(batch_record)?, certificate)),
        },
        Record::Learnt(entry) | Record::Late(entry) => Some(Arc::unwrap_or_clone(entry)),
        Record::Extends(extension) => Some(read_extended(disk, index, *extension)?.0.into()),
        _ => None,
    })
}

/// The oldest other record that it takes to read the entry in the one at `index`, which has these `bytes`.
pub fn earlier_record_needed(disk: &dyn Disk, index: LogIndex, bytes: &[u8]) -> Option<LogIndex> {
    match (!is_vote(bytes)).then(|| decode(bytes))?.ok()? {
        Record::Certified(batch_record, _) => Some(batch_record),
        Record::Extends(extension) => Some(read_extended(disk, index, *extension).ok()?.1),
        _ => None,
    }
}

/// Decoding a batch hashes it, so `Voted` records are passed over by their tag.
fn is_vote(record: &[u8]) -> bool {
    record.first() == Some(&0)
}

/// The whole receipt whose record at `index` is `extension`, and the oldest record that it takes to read that.
pub(super) fn read_extended(
    disk: &dyn Disk,
    index: LogIndex,
    extension: Extension,
) -> Result<(Receipt, LogIndex), Gone> {
    let base = extension.base;
    let bytes = disk.record(base.0).filter(|_| base < index).ok_or(Gone)?;
    let (shorter, oldest) = match decode(&bytes).map_err(|_| Gone)? {
        Record::Extends(earlier) => read_extended(disk, base, *earlier)?,
        Record::Learnt(entry) => match &*entry {
            Entry::Receipt(run) => (run.receipt().clone(), base),
            Entry::Batch(..) => return Err(Gone),
        },
        _ => return Err(Gone),
    };
    Ok((extension.onto(shorter).ok_or(Gone)?, oldest))
}

/// The batch in the `Voted` or `Learnt` record at `index`.
pub(super) fn read_batch(disk: &dyn Disk, index: LogIndex) -> Result<Arc<Batch>, Gone> {
    let bytes = disk.record(index.0).ok_or(Gone)?;
    let record: Record = decode(&bytes).map_err(|_| Gone)?;
    record.batch().cloned().ok_or(Gone)
}
