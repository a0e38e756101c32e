//! What the replica does for checkpoints: it lends its shards and its undo log, signs a state, and moves its snapshot.

use super::{Listed, Replica, Step, Unfetched, undo::UndoLog};
use crate::{
    disk::{PrivateSnapshot, Snapshot},
    event::Event,
};
use lantern_protocol::{Signed, State, StateClaim};
use lantern_safety::{Attempt, Cursors, LentShard, LogIndex, Pending, SHARDS, WallTime};
use std::ops::Range;

/// How far the log may be pruned, once a state has become a checkpoint.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PrunePoint {
    /// Replay will start here.
    pub covered: LogIndex,
    /// A little earlier, so as to keep the batches of the certificates after `covered`.
    pub keep_from: LogIndex,
    /// The log's weight that will not count towards the next checkpoint.
    pub weight: u64,
}

impl Replica {
    pub fn snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref()
    }

    /// The state that the log is replayed on.
    pub fn snapshot_state(&self) -> State {
        Snapshot::state_of(self.snapshot(), &self.network)
    }

    /// The first record that is replayed on it.
    pub fn snapshot_index(&self) -> LogIndex {
        Snapshot::index_of(self.snapshot())
    }

    pub fn private_snapshot(&self) -> Option<&PrivateSnapshot> {
        self.private.as_ref()
    }

    /// The feed must not hear of it, or peers would skip entries that no checkpoint holds.
    pub fn set_private_snapshot(&mut self, private: Option<PrivateSnapshot>) {
        self.private = private;
    }

    /// The first record that a start would replay.
    pub fn replay_index(&self) -> LogIndex {
        (self.private.as_ref()).map_or(self.snapshot_index(), |private| private.from)
    }

    /// The date of the first entry on top of the state that was loaded.
    pub fn first_entry_date(&self) -> Option<WallTime> {
        self.indexes.first_date
    }

    /// Takes a snapshot that is on the disk.
    pub fn set_snapshot(&mut self, snapshot: Snapshot) {
        let transfers = snapshot.checkpoint.claim.state.transfers;
        self.feed.cover(LogIndex(snapshot.covered), transfers);
        self.snapshot = Some(snapshot);
        self.private = None;
        self.observations.on_checkpoint();
    }

    pub fn on_pruned(&mut self, first: LogIndex) {
        self.feed.on_pruned(first);
    }

    /// Lends the ledger's shards `at_least`, and more until they have `accounts` or all. The last loan ends.
    pub fn lend_shards(&mut self, at_least: Range<usize>, accounts: u32) -> Vec<LentShard> {
        self.end_loans();
        let (mut shards, mut rows) = (Vec::new(), 0);
        for shard in at_least.start..SHARDS {
            if shard >= at_least.end && rows >= accounts as usize {
                break;
            }
            let lent = self.safety.lend_shard(shard);
            rows += lent.count();
            shards.push(lent);
        }
        shards
    }

    pub fn end_loans(&mut self) {
        self.safety.end_loans();
    }

    pub fn undo(&self) -> &UndoLog {
        &self.undo
    }

    /// The entries that were lately passed over for their certified sets.
    pub fn unfetched(&self) -> impl Iterator<Item = &Unfetched> {
        self.certified_sets.unfetched()
    }

    /// Starts, or starts again, to collect what settles for [`Self::take_new_steps`].
    pub fn collect_new_steps(&mut self) {
        self.undo.new_steps = Some(Vec::new());
    }

    /// All that has settled since the last call.
    pub fn take_new_steps(&mut self) -> Vec<Step> {
        let steps = self.undo.new_steps.replace(Vec::new());
        steps.expect("steps are being collected")
    }

    pub fn stop_collecting_steps(&mut self) {
        self.undo.new_steps = None;
    }

    pub fn sign_state(
        &mut self,
        attempt: Attempt,
        state: State,
    ) -> (StateClaim, Pending<Signed<StateClaim>>) {
        self.count(Event::Endorsed);
        self.safety.forget_early_endorsements(self.now.wall);
        self.safety.sign_state(attempt, state)
    }

    pub fn add_endorsement(&mut self, endorsement: Signed<StateClaim>) {
        self.safety.forget_early_endorsements(self.now.wall);
        self.observations.of(endorsement.signer).endorsed_at = self.now.wall.0;
        self.safety.add_endorsement(endorsement);
    }

    /// The snapshot is about to be a downloaded checkpoint that the ledger already holds.
    pub fn adopt_checkpoint(&mut self) {
        self.safety.adopt_checkpoint(self.now.steady);
    }

    /// Logs again all that must outlive the records before `covered`, except the locks.
    pub fn relog_state(&mut self, covered: LogIndex, cursors: Cursors) -> PrunePoint {
        let covered = covered.max(self.snapshot_index());
        for parked in self.safety.relog_state(covered, cursors) {
            self.feed.push(Listed {
                index: parked.index,
                id: parked.id,
                listing: parked.entry.listing(&self.network),
                batch_record: None,
            });
        }

        // From now on, a late certificate for a batch in those records is logged with its batch.
        self.batches.release_records(covered);
        self.long_runs.release_records(covered);
        self.certified_sets.release_records(covered);

        PrunePoint {
            covered,
            keep_from: self.feed.oldest_record_needed(covered),
            weight: self.log_weight(),
        }
    }

    /// Logs again the locks, the proofs of equivocation, and which receipts an archive is missing.
    ///
    /// That does not count towards the next checkpoint, or enough locks would make one due for ever.
    pub fn relog_locks(&mut self, mut point: PrunePoint) -> PrunePoint {
        let before = self.log_weight();
        self.safety.relog_locks(point.covered);
        self.relog_equivocations();
        self.relog_missing();
        point.weight += self.log_weight() - before;
        point
    }
}
