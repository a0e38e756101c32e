//! The thread that keeps the [directory](crate::directory), by which verifying threads expand the names in gateways' batches.
//!
//! After a load and after each checkpoint, it copies the addresses that the ledger has gained. Nothing waits for that:
//! gateways send whole addresses until the validator says that it can name them.

use crate::{fair::Lane, hub::Hub, work::Work};
use lantern_net::give_way;
use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

/// The directory takes this many at a time, since it rebuilds each shard that gains any.
const ADDED_AT_ONCE: usize = 1 << 20;

const POLL: Duration = Duration::from_millis(100);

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
