//! Pruning the log, which both the pruner's thread and the writer's do.

use crate::{
    copier::{Copier, Progress},
    disk::{Storage, or_halt, with_room},
    fair::Lane,
    hub::Work,
};
use lantern_store::{Error, Log};
use lantern_validator_rules::{DiskBudget, Input, Snapshot};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// What the rules last said, and the answer.
#[derive(Default)]
pub(crate) struct Told {
    pub progress: Arc<Progress>,
    pub is_indispensable: AtomicBool,
    pub do_payments_wait: AtomicBool,
    /// All the bytes that they have appended, what that was at the last look, and what it may come to.
    pub appended: AtomicU64,
    pub looked_at: AtomicU64,
    pub ceiling: AtomicU64,
    /// The size of an entry that they have just refused.
    pub wanted: AtomicU64,
    pub private_bytes: AtomicU64,
    pub pruning: Mutex<()>,
}

impl Told {
    /// Old records may take all but an eighth of the budget. So if much has come since the last look, they go before it is written.
    pub fn prune_before_a_burst(&self, storage: &Storage) {
        let unseen = (self.appended.load(Relaxed)).saturating_sub(self.looked_at.load(Relaxed));
        if let Some(budget) = (storage.hub.budget()).filter(|budget| unseen > budget / 32) {
            let reserved = storage.store.blobs().bytes() + storage.hub.unsynced_bytes.load(Relaxed);
            self.prune(storage, reserved, budget, u64::MAX);
        }
    }

    /// Prunes until the log and what is `reserved` fit in the `budget`, or the rules or the vault need all the rest.
    pub fn prune(&self, storage: &Storage, reserved: u64, budget: u64, available: u64) {
        let _alone = self.pruning.lock();
        let (log, keep_from) = (&storage.log, self.progress.keep_from());
        let room = DiskBudget::pruned_size(budget, available);
        while reserved + log.bytes_from(0) > room
            && let Some(start) = log.next_start().filter(|start| *start <= keep_from)
        {
            or_halt(log.prune(start));
            let pruned = Work::Disk(storage.load, Input::Pruned(start));
            storage.hub.verified.push(Lane::OWN, Duration::ZERO, pruned);
        }
    }
}

/// Syncs the `log` before the pruner runs. If that takes room, it copies and prunes what the `snapshot` does not need.
pub(crate) fn sync_at_start(storage: &Arc<Storage>, snapshot: Option<&Snapshot>, log: &mut Log) {
    match log.sync() {
        Err(Error::Full(_)) => {}
        outcome => return or_halt(outcome),
    }
    let told = Told::default();
    snapshot.inspect(|it| told.progress.permit(it.keep_from, it.covered));
    let copier = Copier::start(storage.clone(), told.progress.clone(), snapshot);
    with_room(&storage.hub, || {
        if let Some(budget) = storage.hub.budget() {
            let blobs = storage.store.blobs().bytes();
            let available = blobs + storage.log.bytes_from(0) + storage.store.free_bytes()?;
            told.prune(storage, blobs, budget, available);
        }
        log.sync()
    });
    if let Some(copier) = copier {
        copier.finish();
    }
}
