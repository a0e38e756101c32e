//! The store, as the rules see it. A disk that fails stops the process: after a failed sync, nobody knows
//! what it holds.

use crate::hub::{Hub, halt};
use lantern_protocol::{Digest, encode};
use lantern_store::{Error, LogReader, Store};
use lantern_validator_rules::{Disk, Snapshot, Threads};
use rayon::prelude::*;
use std::sync::Arc;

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
        or_halt(self.store.blobs().put(name, bytes));
    }

    fn sync_blobs(&self) {
        or_halt(self.store.blobs().sync());
    }

    fn retain_blobs(&self, keep: &[Digest]) {
        or_halt(
            self.store
                .blobs()
                .retain(|name| keep.binary_search(name).is_ok()),
        );
    }

    fn set_snapshot(&self, snapshot: &Snapshot) {
        or_halt(self.store.set_snapshot(&encode(snapshot)));
        // Damage that this cannot mend is for the next load to find.
        match mend(&self.store) {
            Err(Error::Damaged { .. }) => {}
            outcome => or_halt(outcome),
        }
    }
}
