//! Pruning the log, which both the pruner's thread and a start do.

use crate::{
    copier::{Copier, Progress},
    disk::{Storage, or_halt, with_room},
    fair::Lane,
    work::Work,
};
use lantern_store::{Error, Log};
use lantern_validator_rules::{DiskBudget, Input, Snapshot};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};

/// What the rules last said.
#[derive(Default)]
pub(crate) struct Told {
    pub progress: Arc<Progress>,
    pub is_indispensable: AtomicBool,
    pub is_anchor_silent: AtomicBool,
    pub do_payments_wait: AtomicBool,
    pub private_bytes: AtomicU64,
}

impl Told {
    /// Prunes until the log and what is `reserved` fit in the `budget`, or the rules or the vault need all the rest.
    pub fn prune(&self, storage: &Storage, reserved: u64, budget: u64, available: u64) {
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
    write_at_start(storage, snapshot, || log.sync());
}

/// The same, for any `write`.
pub(crate) fn write_at_start(
    storage: &Arc<Storage>,
    snapshot: Option<&Snapshot>,
    mut write: impl FnMut() -> Result<(), Error>,
) {
    match write() {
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
        write()
    });
    if let Some(copier) = copier {
        copier.finish();
    }
}
