//! Judging a batch that a peer lists by its transfers, without fetching it.
//!
//! A Byzantine validator can vary its own vote, and so make any number of certificates for one batch, and a different
//! one for each validator. Honest feeds then list them all. But a feed gives each one's *certified set*, which says which
//! transfers it certifies. Whoever has the batch can see from that whether the entry would settle anything. If not, the
//! entry is *redundant*, and as good as held.

use crate::memory::Scale;
use crate::tuning::replica::{BATCH_OVERHEAD, MAX_BATCHED_TRANSFERS};
use lantern_core::BoundedMap;
use lantern_protocol::{Batch, CertifiedSet, Entry, EntryId, Header, Leaves};
use lantern_safety::{Hasher, IndexedEntry, Instant, Ledger, LogIndex};
use std::{collections::VecDeque, sync::Arc};

/// A batch that we lately voted on or settled.
#[derive(Debug)]
pub(super) struct KnownBatch {
    pub batch: Arc<Batch>,
    /// The leaves that have not been seen to be settled.
    pub open: Leaves,
    /// The `Learnt` record that holds it, if one does. Its later certificates are logged without it.
    pub record: Option<LogIndex>,
    at: Instant,
}

/// A redundant entry that was never fetched. A cut may still name it.
#[derive(Clone, Debug)]
pub(crate) struct Unfetched {
    pub id: EntryId,
    pub batch: Arc<Batch>,
    pub certified_set: CertifiedSet,
}

#[derive(Debug)]
pub(super) struct CertifiedSets {
    batches: BoundedMap<Header, KnownBatch>,
    /// Oldest first. Each peer's certified sets are remembered at a limited rate, which bounds this.
    unfetched: VecDeque<(Instant, Unfetched)>,
}

impl CertifiedSets {
    pub fn new(hasher: Hasher, scale: Scale) -> Self {
        Self {
            batches: BoundedMap::new(hasher, scale.times(MAX_BATCHED_TRANSFERS)),
            unfetched: VecDeque::new(),
        }
    }

    /// Keeps `batch`, unless an equal one is kept already.
    pub fn keep(&mut self, now: Instant, batch: &Arc<Batch>) -> &KnownBatch {
        let header = batch.header();
        let weight = batch.transfers().len() + BATCH_OVERHEAD;
        self.batches
            .get_or_insert_with(header, weight, || KnownBatch {
                batch: batch.clone(),
                open: Leaves::all(&header),
                record: None,
                at: now,
            });

        while self.batches.pop_oldest_if(|_| false).is_some() {}
        self.batches
            .get(&header)
            .expect("only a new batch makes others go, and it goes last")
    }

    /// Takes note that an entry was logged whole.
    pub fn on_logged(&mut self, logged: &IndexedEntry) {
        if let Entry::Batch(batch, _) = &*logged.entry
            && let Some(kept) = self.batches.get_mut(&batch.header())
        {
            kept.record = Some(logged.index);
        }
    }

    /// Stops referring to the records before `index`, so that they can be pruned.
    pub fn release_records(&mut self, index: LogIndex) {
        for kept in self.batches.values_mut() {
            kept.record.take_if(|record| *record < index);
        }
    }

    /// Takes note that some `leaves` of a batch have settled. Returns those that are still open, if the batch is kept.
    pub fn mark_settled(
        &mut self,
        header: &Header,
        leaves: impl Iterator<Item = u16>,
    ) -> Option<&Leaves> {
        let open = &mut self.batches.get_mut(header)?.open;
        for leaf in leaves {
            open.remove(leaf.into());
        }
        Some(open)
    }

    /// The leaves that have not been seen to be settled, if the batch is kept.
    pub fn open(&self, header: &Header) -> Option<&Leaves> {
        Some(&self.batches.get(header)?.open)
    }

    pub fn is_logged(&self, header: &Header) -> bool {
        (self.batches.get(header)).is_some_and(|kept| kept.record.is_some())
    }

    pub fn can_judge(&self, certified_set: &CertifiedSet) -> bool {
        self.batches.get(&certified_set.header).is_some()
    }

    /// Whether all that `certified_set` covers is known to be settled.
    pub fn is_redundant(&mut self, ledger: &Ledger, certified_set: &CertifiedSet) -> bool {
        let Some(KnownBatch { batch, open, .. }) = self.batches.get_mut(&certified_set.header)
        else {
            return false;
        };

        // A leaf is found settled only once, so this costs little however many certified sets name the batch.
        certified_set.covered(open.clone()).all(|leaf| {
            let transfer = &batch.transfers()[leaf];
            let is_settled = transfer.sequence < ledger.next(&transfer.lane());
            if is_settled {
                open.remove(leaf);
            }
            is_settled
        })
    }

    /// Remembers an entry that has just been found redundant.
    pub fn note_unfetched(&mut self, now: Instant, id: EntryId, certified_set: &CertifiedSet) {
        let kept = self.batches.get(&certified_set.header);
        let unfetched = Unfetched {
            id,
            batch: kept.expect("it was judged by its batch").batch.clone(),
            certified_set: certified_set.clone(),
        };
        self.unfetched.push_back((now, unfetched));
    }

    pub fn unfetched(&self) -> impl Iterator<Item = &Unfetched> {
        self.unfetched.iter().map(|(_, unfetched)| unfetched)
    }

    pub fn forget_before(&mut self, time: Instant) {
        while self.batches.pop_oldest_if(|kept| kept.at < time).is_some() {}
        while self.unfetched.pop_front_if(|(at, _)| *at < time).is_some() {}
    }
}
