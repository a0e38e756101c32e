//! The thread that keeps the directory, by which verifying threads expand the names in gateways' batches.
//!
//! After a load and after each checkpoint, it copies the addresses that the ledger has gained. Nothing waits for that:
//! gateways send whole addresses until the validator says that it can name them.

use crate::{
    fair::Lane,
    hub::{Hub, Work},
};
use lantern_compact::Directory;
use lantern_net::give_way;
use lantern_protocol::Address;
use lantern_validator_rules::Validator;
use parking_lot::Mutex;
use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

/// The rules' thread copies this many addresses at a time, in about a third of a millisecond.
const COPIED_AT_ONCE: usize = 16_384;
/// The directory takes this many at a time, since it rebuilds each shard that gains any.
const ADDED_AT_ONCE: usize = 1 << 20;

const POLL: Duration = Duration::from_millis(100);

/// The directory, as threads share it.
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

    fn change(&self, change: impl FnOnce(&mut Directory)) {
        // Kept, so that its tables are not freed under the lock.
        let old = self.latest();
        let mut directory = Directory::clone(&old);
        change(&mut directory);
        *self.latest.lock() = directory.into();
    }

    fn copy(&self, validator: &Validator, mut shard: usize) -> Slice {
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

/// The life of the thread.
pub(crate) fn run(hub: &Arc<Hub>) -> Result<(), mpsc::RecvError> {
    give_way(10);
    let mut covered = None;
    loop {
        if hub.status().map(|status| status.checkpoint) > covered {
            let checkpoint = copy_ledger(hub)?;
            (hub.directory).change(|directory| directory.cover(checkpoint));
            covered = Some(checkpoint);
        }
        std::thread::sleep(POLL);
    }
}

/// Adds every account that has not been copied. Returns how many transfers a checkpoint holds that is then covered.
fn copy_ledger(hub: &Arc<Hub>) -> Result<u64, mpsc::RecvError> {
    let (mut next, mut covered, mut waiting) = (Some(0), u64::MAX, Vec::new());
    while let Some(shard) = next {
        let ((sender, answer), theirs) = (mpsc::channel(), hub.clone());
        let question = Work::Inspect(Box::new(move |validator| {
            let checkpoint = validator.status().checkpoint;
            drop(sender.send((theirs.directory.copy(validator, shard), checkpoint)))
        }));
        hub.verified.push(Lane::OWN, Duration::ZERO, question);

        let ((addresses, resume_at), checkpoint) = answer.recv()?;
        (next, covered) = (resume_at, covered.min(checkpoint));
        waiting.extend(addresses);
        if waiting.len() >= ADDED_AT_ONCE || next.is_none() {
            (hub.directory).change(|directory| directory.add(std::mem::take(&mut waiting)));
        }
    }
    Ok(covered)
}
