//! A *private snapshot*: a state that no quorum has signed, from which a start may replay while there is no checkpoint.
//!
//! It is only a cache. Before it is written, all else that the older records hold is logged again, just as for a checkpoint.
//! So a start on it comes to what a replay of the whole log would. Nothing is pruned for it, and no peer hears of it: the feed
//! goes on listing every entry since the checkpoint, from a copy of that list. A start that finds any fault with it does without.

use super::{Disk, Snapshot};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Digest, EntryId, Millis, State, decode, encode};
use lantern_safety::LogIndex;

/// Change this with the layout, or with what must be logged again. Older caches are then dropped.
const LAYOUT: &[u8] = b"lantern private snapshot 1";

/// An entry of the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FeedItem {
    pub index: LogIndex,
    pub id: EntryId,
    /// The oldest record that it takes to read the entry: its own, or the one that holds its batch.
    pub oldest_record: LogIndex,
    /// Whether it was logged only for its receipts. It is listed to indexers, but no peer need follow it.
    pub is_late: bool,
}

/// A state of the validator's own, and what a replay of the records before it would have left beside the ledger.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PrivateSnapshot {
    pub(crate) state: State,
    /// Replay starts here. What came before is in the state, or was logged again before `end`.
    pub(crate) from: LogIndex,
    pub(crate) end: LogIndex,
    /// Binds it to one checkpoint and one log: see [`Self::seal_on`].
    pub(crate) seal: Option<Digest>,
    /// The weight of the log from the checkpoint until `from`.
    pub(crate) weight: u64,
    /// The record that stands for the last checkpoint that was fetched.
    pub(crate) jump: Option<LogIndex>,
    /// For each incarnation that restarted on this log: where the log ended then.
    pub(crate) restarts: Vec<(Millis, LogIndex)>,
    /// The blobs that list the feed from the checkpoint until `from`, and how many entries that is.
    pub(crate) lists: Vec<Digest>,
    pub(crate) entries: u64,
}

impl PrivateSnapshot {
    /// The one on `disk`, if that was made on this `snapshot` and this log.
    pub fn find(disk: &dyn Disk, snapshot: Option<&Snapshot>) -> Option<Self> {
        let private: Self = decode(&disk.private_snapshot()?).ok()?;
        (private.seal? == private.seal_on(disk, snapshot)?).then_some(private)
    }

    /// A hash of the checkpoint and of the last record that it relies on, which holds peers' signed positions. So a log that
    /// was cut, or that another build has written to from an older copy, does not pass.
    pub(crate) fn seal_on(&self, disk: &dyn Disk, snapshot: Option<&Snapshot>) -> Option<Digest> {
        let base = snapshot.map(|it| (it.checkpoint.claim.state, it.covered));
        let last = disk.record(self.end.0.checked_sub(1)?)?;
        Some(Digest::of(&[LAYOUT, &encode(&base), &last]))
    }
}
