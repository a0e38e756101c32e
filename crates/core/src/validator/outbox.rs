//! The one way out: nothing that depends on the log leaves before the log is durable (P2).
//!
//! The rule is blunt on purpose. A message waits for *every* record appended before it was made, so no
//! handler has to work out which ones it relies on.

use super::{Effect, Event, Record, Source};
use std::collections::VecDeque;

/// With more messages than this waiting for the disk, or more bytes of answers, all asks are dropped.
const MAX_HELD: usize = 16_384;
const MAX_HELD_BYTES: usize = 64 << 20;

#[derive(Debug, Default)]
pub(super) struct Outbox {
    /// The index that the next record gets.
    end: u64,
    /// Records before this are durable.
    synced: u64,
    /// A sync has been asked for up to here.
    syncing: u64,
    /// The weight of all records since the base at start.
    written: u64,
    ready: VecDeque<Effect>,
    held: VecDeque<Held>,
    held_bytes: usize,
}

#[derive(Debug)]
struct Held {
    /// It leaves once the records before this index are durable.
    needs: u64,
    bytes: usize,
    effect: Effect,
}

impl Outbox {
    /// Takes note of a record that was found on the disk.
    pub fn replayed(&mut self, index: u64, weight: u64) {
        self.resume_at(index + 1);
        self.written += weight;
    }

    pub fn resume_at(&mut self, end: u64) {
        (self.end, self.synced, self.syncing) = (end, end, end);
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn synced(&self) -> u64 {
        self.synced
    }

    pub fn written(&self) -> u64 {
        self.written
    }

    /// Whether so much waits for the disk that asks from `source` must be dropped. Strangers' go first, and then
    /// validators', so neither can use a slow sync to shut out listed gateways.
    pub fn is_full_for(&self, source: Source) -> bool {
        let fraction = match source {
            Source::Gateway(_) => 1,
            Source::Validator(_) => 2,
            Source::Stranger(_) => 4,
        };
        self.held.len() >= MAX_HELD / fraction || self.held_bytes >= MAX_HELD_BYTES / fraction
    }

    /// Appends `record`, and returns its index.
    pub fn append(&mut self, record: Record) -> u64 {
        self.written += record.weight();
        self.ready.push_back(Effect::Append(record));
        self.end += 1;
        self.end - 1
    }

    /// Releases `effect` once all that has been appended so far is durable.
    pub fn after_sync(&mut self, effect: Effect) {
        if self.synced == self.end {
            self.ready.push_back(effect);
        } else {
            let bytes = match &effect {
                Effect::Answer(_, answer) => {
                    borsh::object_length(answer).expect("counting cannot fail")
                }
                Effect::Job(job) => job.lookup_bytes(),
                _ => 0,
            };
            self.held_bytes += bytes;
            self.held.push_back(Held {
                needs: self.end,
                bytes,
                effect,
            });
            self.sync();
        }
    }

    /// Releases `effect` now. It must reveal nothing beyond [`Self::synced`].
    pub fn at_once(&mut self, effect: Effect) {
        self.ready.push_back(effect);
    }

    pub fn count(&mut self, event: Event) {
        self.ready.push_back(Effect::Event(event));
    }

    pub fn sync(&mut self) {
        if self.syncing < self.end {
            self.syncing = self.end;
            self.ready.push_back(Effect::Sync);
        }
    }

    pub fn on_synced(&mut self, synced: u64) {
        assert!(synced <= self.end, "only what was appended can be synced");
        self.synced = self.synced.max(synced);
        while let Some(held) = self.held.pop_front_if(|held| held.needs <= synced) {
            self.held_bytes -= held.bytes;
            self.ready.push_back(held.effect);
        }
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.ready.pop_front()
    }
}
