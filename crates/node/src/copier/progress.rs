//! How much of the log a vault still needs. A record may hold the batch of a much later one, so it is not enough that it is copied.

use crate::disk::Storage;
use lantern_validator_rules::{Disk as _, LogIndex, earlier_record_needed};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

const RECORDS_AT_ONCE: u64 = 256;

/// What the copier and the pruner tell each other.
pub(crate) struct Progress {
    /// The rules need no record before this.
    permitted: AtomicU64,
    /// Nor does the vault need any before this. With no vault, that is all of them.
    pub(super) released: AtomicU64,
    /// Places that the copier has yet to pass, in order, each as a checkpoint's `keep_from` and `covered`.
    awaited: Mutex<VecDeque<(u64, u64)>>,
}

impl Default for Progress {
    fn default() -> Self {
        Self {
            permitted: 0.into(),
            released: u64::MAX.into(),
            awaited: Mutex::default(),
        }
    }
}

impl Progress {
    /// Says that neither the rules, nor any record from `covered` on, need those before `keep_from`.
    pub fn permit(&self, keep_from: u64, covered: u64) {
        if self.permitted.swap(keep_from, Relaxed) != keep_from {
            let mut awaited = self.awaited.lock();
            awaited.retain(|&(earlier, _)| earlier > self.released.load(Relaxed));
            awaited.push_back((keep_from, covered));
        }
    }

    pub fn permitted(&self) -> u64 {
        self.permitted.load(Relaxed)
    }

    /// The records before this may be pruned.
    pub fn keep_from(&self) -> u64 {
        self.permitted().min(self.released.load(Relaxed))
    }

    /// Whether a checkpoint covers records that are not copied yet.
    pub(super) fn is_awaited(&self) -> bool {
        !self.awaited.lock().is_empty()
    }

    /// Finds what each segment of the `backlog` needs, if the records after that need none before `keep_from`. Only the
    /// last checkpoint is known at a start, so nothing could otherwise be pruned until all of the backlog was copied.
    pub(super) async fn survey(&self, storage: &Storage, backlog: Range<u64>, mut keep_from: u64) {
        let mut end = backlog.end;
        while end > backlog.start.max(storage.first()) {
            let segment = storage.log.segment_of(end - 1).start;
            let start = end
                .saturating_sub(RECORDS_AT_ONCE)
                .max(segment.min(end - 1));
            let together = storage.log.read(start..end).unwrap_or_default();
            let mut together = together.into_iter();
            for index in start..end {
                let bytes = together.next().or_else(|| storage.record(index));
                let oldest =
                    bytes.and_then(|it| earlier_record_needed(storage, LogIndex(index), &it));
                keep_from = keep_from.min(oldest.map_or(index, |oldest| oldest.0));
            }
            if start == segment {
                self.awaited.lock().push_front((keep_from, start));
                tokio::task::yield_now().await;
            }
            end = start;
        }
    }

    /// The first record that the vault needs, once all before `copied` are there.
    pub(super) fn pass(&self, copied: u64) -> u64 {
        let mut awaited = self.awaited.lock();
        let passed = awaited.partition_point(|&(_, covered)| covered <= copied);
        let passed = awaited.drain(..passed).map(|(keep_from, _)| keep_from);
        passed.fold(self.released.load(Relaxed), u64::max)
    }
}

/// Z1091. Each record has a segment of its own, and the sixth is a certificate for the batch in the third.
#[tokio::test]
async fn a_backlog_is_released_as_it_is_copied_but_for_the_batches_that_later_certificates_need() {
    use lantern_validator_rules::Record;
    let certificate = borsh::BorshDeserialize::deserialize(&mut [0; 512].as_slice()).unwrap();
    let mut records = vec![Record::Founded; 8];
    records[5] = Record::Certified(LogIndex(2), certificate);
    let folder = tempfile::TempDir::new().unwrap();
    let (storage, mut log) = Storage::for_test(crate::verify::tests::hub(), folder.path(), 1);
    for record in &records {
        crate::writer::append(&mut log, record);
        log.sync().unwrap();
    }

    let progress = Progress::default();
    progress.released.store(0, Relaxed);
    progress.permit(8, 8);
    progress.survey(&storage, 0..8, 8).await;
    let released = Vec::from_iter((0..=8).map(|copied| progress.pass(copied)));
    assert_eq!(released, [0, 1, 2, 2, 2, 2, 6, 7, 8]);
}
