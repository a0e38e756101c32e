//! One gateway's batches that wait for their vouches.
//!
//! They are in no queue, so they hold up nothing that the gateway sends later. Each leaves as if it had only then arrived.

use lantern_compact::Arrived;
use lantern_net::Grant;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// A vouch that takes longer was lost, or cannot be made. If this were within the time that a gateway lets a batch queue, a
/// backlog would have everyone check everything, just when that can least be afforded.
pub(crate) const PATIENCE: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(crate) struct PutOff {
    /// The id of the batch that is to wait, which comes next.
    pub next: Option<u64>,
    batches: BTreeMap<u64, Batch>,
    bytes: usize,
}

pub(crate) struct Batch {
    pub id: u64,
    pub came: Instant,
    pub bytes: Arrived,
    pub grant: Grant,
}

impl PutOff {
    /// Keeps `batch`, if it is to wait, and all then fit in so much `room`. Otherwise gives it back.
    pub fn keep(&mut self, batch: Batch, room: usize) -> Option<Batch> {
        let bytes = self.bytes + batch.bytes.weight();
        let is_to_wait = self.next.take() == Some(batch.id);
        if !is_to_wait || bytes > room || self.batches.contains_key(&batch.id) {
            return Some(batch);
        }
        self.bytes = bytes;
        self.batches.insert(batch.id, batch)
    }

    pub fn take(&mut self, id: u64) -> Option<Batch> {
        let batch = self.batches.remove(&id)?;
        self.bytes -= batch.bytes.weight();
        Some(batch)
    }

    /// The oldest, if it has waited long enough.
    pub fn take_overdue(&mut self, now: Instant) -> Option<Batch> {
        let (&id, oldest) = self.batches.first_key_value()?;
        (now >= oldest.came + PATIENCE).then(|| self.take(id))?
    }
}
