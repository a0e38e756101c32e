//! What a replica derives from its log, beside the safety core. Replay builds it, and the replica then keeps it up to date.

use super::{
    contests::Contests, dropped::Dropped, hints::Caches, missing::Missing, parking::ParkedBytes,
};
use crate::weight::repeats_weight;
use lantern_protocol::{Batch, Entry, Equivocation, Network, Transfer, ValidatorId};
use lantern_safety::{Hasher, LogIndex, MissingBatch, Record, Replay, Settled, WallTime};
use std::sync::Arc;

#[derive(Debug)]
pub(crate) struct Indexes {
    pub(super) caches: Caches,
    pub(super) contests: Contests,
    pub(super) dropped: Dropped,
    pub(super) parked_bytes: ParkedBytes,
    pub missing: Missing,
    /// Roughly the bytes of the records that have been replayed, or taken by the driver.
    pub log_weight: u64,
    /// When the batch was issued of the first entry that was replayed or learnt.
    pub(super) first_date: Option<WallTime>,
}

impl Indexes {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            caches: Caches::new(hasher.clone()),
            contests: Contests::new(hasher),
            dropped: Dropped::default(),
            parked_bytes: ParkedBytes::default(),
            missing: Missing::default(),
            log_weight: 0,
            first_date: None,
        }
    }

    pub fn allow_history(&mut self, scale: crate::memory::Scale) {
        self.caches.history.allow(scale);
    }

    /// Notes where the receipts are for an `entry` that the checkpoint already holds.
    pub fn recall(&mut self, network: &Network, index: LogIndex, entry: &Entry) {
        for leaf in entry.certified(network).into_iter().flatten() {
            self.caches
                .history
                .push(entry.transfers()[leaf].slot(), index, None);
        }
    }

    /// Calls [`Replay::record`], and takes note of what it did. The record had this `weight` in the log.
    pub fn replay(
        &mut self,
        replay: &mut Replay,
        record: Record,
        weight: u64,
        batch_at: impl FnOnce(LogIndex) -> Option<Arc<Batch>>,
    ) -> Result<Option<Settled>, MissingBatch> {
        self.log_weight += weight;
        if let Record::Proofs(proofs) = &record {
            for proof in proofs {
                self.contests.keep(replay.ledger(), *proof);
            }
        }

        let mut hints = match record {
            Record::Voted(..) => self.caches.for_voting(None, 0),
            _ => self.caches.for_settling(None, None),
        };
        let is_certificate = matches!(record, Record::Certified(..));
        let Some(settled) = replay.record(record, batch_at, &mut hints)? else {
            return Ok(None);
        };
        if is_certificate {
            self.log_weight += repeats_weight(&settled);
        }
        self.on_settled(&settled, None);

        // The checkpoint holds these transfers already, but only this record has their receipts.
        for &leaf in &settled.repeated {
            let slot = settled.entry.entry.transfers()[usize::from(leaf)].slot();
            self.caches.history.push(slot, settled.entry.index, None);
        }
        Ok(Some(settled))
    }

    /// Takes note of what came of an entry. Returns the equivocations whose slots have now settled.
    pub(super) fn on_settled(
        &mut self,
        settled: &Settled,
        fetched_from: Option<ValidatorId>,
    ) -> Vec<Equivocation> {
        self.parked_bytes.on_settled(settled, fetched_from);
        self.first_date.get_or_insert_with(|| {
            WallTime(match &*settled.entry.entry {
                Entry::Batch(batch, _) => batch.header().issued,
                Entry::Receipt(run) => run.receipt().certificate.header.issued,
            })
        });

        let mut resolved = Vec::new();
        for ((record, transfer), permit) in newly_settled(settled).zip(&settled.permits) {
            self.caches.history.push(transfer.slot(), record, *permit);
            if let Some(proof) = self.contests.resolve(transfer) {
                resolved.push(proof);
            }
        }
        resolved
    }
}

/// The transfers that an entry applied and then those that it woke, each with the index of its own entry.
pub(super) fn newly_settled(settled: &Settled) -> impl Iterator<Item = (LogIndex, &Transfer)> {
    let transfers = settled.entry.entry.transfers();
    let applied =
        (settled.applied.iter()).map(|&leaf| (settled.entry.index, &transfers[usize::from(leaf)]));
    let woken =
        (settled.woken.iter()).map(|(entry, leaf)| (entry.index, &entry.entry.transfers()[*leaf]));
    applied.chain(woken)
}
