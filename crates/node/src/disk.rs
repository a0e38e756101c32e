//! The store, as the rules see it. A disk that fails stops the process: after a failed sync, nobody knows
//! what it holds. One that is full is waited for.

use crate::{hub::Hub, system::halt};
use lantern_protocol::{Digest, encode};
use lantern_store::{Error, LogReader, Store};
use lantern_validator_rules::{Disk, Snapshot, Threads};
use rayon::prelude::*;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

/// How often a write that found no room is tried again.
const ROOM_RETRY: Duration = Duration::from_millis(200);

/// The disk, as opened for one load of the ledger. Installing a checkpoint reloads the ledger, and
/// makes a new one of these with the next `load` number.
pub(crate) struct Storage {
    pub hub: Arc<Hub>,
    pub load: u64,
    pub store: Arc<Store>,
    pub log: Arc<LogReader>,
}

pub(crate) fn or_halt<T>(outcome: Result<T, Error>) -> T {
    outcome.unwrap_or_else(|error| halt(error))
}

/// Repeats `write` until the file system has room for it, or the process is told to stop. The pruner and the copier never
/// wait so, since they may be the ones to make that room.
pub(crate) fn with_room<T>(hub: &Hub, mut write: impl FnMut() -> Result<T, Error>) -> T {
    let mut outcome = write();
    if let Err(Error::Full(path)) = &outcome {
        tracing::error!(path = %path.display(), "the disk is full; no votes until there is room");
        hub.waiting_for_room.fetch_add(1, Relaxed);
        while matches!(outcome, Err(Error::Full(_))) && !hub.verified.is_closed() {
            std::thread::sleep(ROOM_RETRY);
            outcome = write();
        }
        hub.waiting_for_room.fetch_sub(1, Relaxed);
    }
    or_halt(outcome)
}

/// The same for a `step` of a start, which can fail in other ways too.
pub(crate) fn start_with_room<T>(
    hub: &Hub,
    mut step: impl FnMut() -> Result<T, crate::Error>,
) -> Result<T, crate::Error> {
    with_room(hub, || match step() {
        Err(crate::Error::Store(full @ Error::Full(_))) => Err(full),
        outcome => Ok(outcome),
    })
}

/// Restores the store's small files from their spares, if need be, and renews those.
pub(crate) fn mend(store: &Store) -> Result<(), Error> {
    if store.mend()? {
        tracing::error!(
            "the store's `base` or `label` was damaged, and is restored; check the disk"
        );
    }
    Ok(())
}

impl Threads for Storage {
    /// It uses the pool in which the job runs.
    fn for_each(&self, count: usize, work: &(dyn Fn(usize) + Sync)) {
        (0..count).into_par_iter().for_each(work);
    }
}

impl Disk for Storage {
    fn threads(&self) -> Option<&dyn Threads> {
        Some(self)
    }

    fn first(&self) -> u64 {
        self.log.held().start
    }

    fn record(&self, index: u64) -> Option<Vec<u8>> {
        match self.log.read(index..index + 1) {
            // Only this lookup fails. The locks are in memory, so voting is still safe. If a later
            // start needs this record, it finds the damage and recovers from the peers.
            Err(error @ Error::Damaged { .. }) => {
                if (self.hub.metrics.damaged.inc() + 1).is_power_of_two() {
                    tracing::error!(index, %error, "a record cannot be served; check the disk");
                }
                None
            }
            outcome => or_halt(outcome).pop(),
        }
    }

    fn blob(&self, name: &Digest) -> Option<Vec<u8>> {
        or_halt(self.store.blobs().get(name))
    }

    fn put_blob(&self, name: &Digest, bytes: &[u8]) {
        with_room(&self.hub, || self.store.blobs().put(name, bytes));
    }

    fn sync_blobs(&self) {
        with_room(&self.hub, || self.store.blobs().sync());
    }

    fn retain_blobs(&self, keep: &[Digest]) {
        or_halt(
            self.store
                .blobs()
                .retain(|name| keep.binary_search(name).is_ok()),
        );
    }

    fn private_snapshot(&self) -> Option<Vec<u8>> {
        self.store.private()
    }

    fn set_private_snapshot(&self, bytes: &[u8]) {
        with_room(&self.hub, || self.store.set_private(bytes));
    }

    fn set_snapshot(&self, snapshot: &Snapshot) {
        with_room(&self.hub, || self.store.set_snapshot(&encode(snapshot)));
        // Damage that this cannot mend is for the next load to find.
        match mend(&self.store) {
            Err(Error::Damaged { .. }) => {}
            outcome => or_halt(outcome),
        }
    }
}

#[cfg(test)]
impl Storage {
    /// A new store in `folder`, and its log.
    pub fn for_test(
        hub: Hub,
        folder: &std::path::Path,
        segment_bytes: u32,
    ) -> (Arc<Self>, lantern_store::Log) {
        let setup = lantern_store::Setup {
            folder: folder.join("store"),
            owner: Digest::default(),
            genesis_state: folder.join("state"),
            segment_bytes,
        };
        let store = Store::create(setup).unwrap();
        let log = store.open_log().unwrap();
        let storage = Self {
            hub: hub.into(),
            load: 0,
            store: store.into(),
            log: log.reader().clone(),
        };
        (storage.into(), log)
    }
}
