//! The directory of the ledger's addresses, as threads share it.

use lantern_compact::Directory;
use lantern_protocol::Address;
use lantern_validator_rules::Validator;
use parking_lot::Mutex;
use std::sync::Arc;

/// The rules' thread copies this many addresses at a time, in about a third of a millisecond.
const COPIED_AT_ONCE: usize = 16_384;

#[derive(Default)]
pub(crate) struct SharedDirectory {
    latest: Mutex<Arc<Directory>>,
    /// How many accounts have been copied from each shard of the ledger. A shard grows only at its end.
    copied: Mutex<Vec<usize>>,
}

/// Some addresses, and the shard in which to go on, unless they were the last.
type Slice = (Vec<Address>, Option<usize>);

impl SharedDirectory {
    pub fn latest(&self) -> Arc<Directory> {
        self.latest.lock().clone()
    }

    /// Notes that the ledger has been loaded, with its accounts in a new order. Only the rules' thread calls this.
    pub fn on_load(&self) {
        self.copied.lock().clear();
    }

    pub fn change(&self, change: impl FnOnce(&mut Directory)) {
        // Kept, so that its tables are not freed under the lock.
        let old = self.latest();
        let mut directory = Directory::clone(&old);
        change(&mut directory);
        *self.latest.lock() = directory.into();
    }

    pub fn copy(&self, validator: &Validator, mut shard: usize) -> Slice {
        let (mut copied, mut addresses) = (self.copied.lock(), Vec::new());
        loop {
            let shards = copied.len().max(shard + 1);
            copied.resize(shards, 0);
            let Some(new) = validator.addresses(shard, copied[shard]) else {
                return (addresses, None);
            };
            let before = addresses.len();
            addresses.extend(new.take(COPIED_AT_ONCE - before));
            copied[shard] += addresses.len() - before;
            if addresses.len() == COPIED_AT_ONCE {
                return (addresses, Some(shard));
            }
            shard += 1;
        }
    }
}
