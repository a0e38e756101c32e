//! Judging a listed batch by its transfers, without fetching it.
//!
//! A liar can vary its own vote, and so make any number of entries for one batch, and a different one for
//! each validator. Honest feeds then list them all. But a page gives each one's outline, and whoever has the
//! batch can see from that whether the entry would settle anything. If not, it is as good as held.

use super::{Hasher, Map, ledger::Ledger};
use hashbrown::hash_map::Entry::Vacant;
use lantern_protocol::{Batch, Entry, EntryId, Header, Leaves, Millis, Outline};
use std::{collections::VecDeque, sync::Arc};

/// The most transfers in the batches that are kept. Other parts of the validator keep nearly all of them too.
const MAX_TRANSFERS: usize = 2 << 20;
/// What a batch costs beyond its transfers, counted in transfers.
const OVERHEAD: usize = 8;

#[derive(Debug)]
struct Kept {
    batch: Arc<Batch>,
    /// The leaves that have not been seen to be settled.
    open: Leaves,
    /// The `Learnt` record that holds it, if one does. Its later certificates are logged without it.
    record: Option<u64>,
}

/// An entry that was never fetched. A cut may still name it.
#[derive(Clone, Debug)]
pub(super) struct Unfetched {
    pub id: EntryId,
    pub batch: Arc<Batch>,
    pub outline: Outline,
}

#[derive(Debug)]
pub(super) struct Outlines {
    batches: Map<Header, Kept>,
    /// Oldest first, as is `unfetched`.
    order: VecDeque<(Millis, Header)>,
    transfers: usize,
    /// Each peer's outlines are remembered at a limited rate, which bounds this.
    unfetched: VecDeque<(Millis, Unfetched)>,
}

impl Outlines {
    pub fn new(hasher: Hasher) -> Self {
        let (order, unfetched) = Default::default();
        Self {
            batches: Map::with_hasher(hasher),
            order,
            transfers: 0,
            unfetched,
        }
    }

    pub fn keep(&mut self, now: Millis, batch: &Arc<Batch>) {
        if let Vacant(place) = self.batches.entry(batch.header()) {
            place.insert(Kept {
                batch: batch.clone(),
                open: Leaves::all(&batch.header()),
                record: None,
            });
            self.order.push_back((now, batch.header()));
            self.transfers += batch.transfers().len() + OVERHEAD;
            self.forget_before(0);
        }
    }

    /// The copy that is kept of `batch`, and the record that holds it.
    pub fn kept(&self, batch: &Batch) -> Option<(Arc<Batch>, Option<u64>)> {
        self.batches
            .get(&batch.header())
            .map(|kept| (kept.batch.clone(), kept.record))
    }

    /// Takes note that `entry` was logged whole, at `index`.
    pub fn logged(&mut self, entry: &Entry, index: u64) {
        if let Entry::Batch(batch, _) = entry
            && let Some(kept) = self.batches.get_mut(&batch.header())
        {
            kept.record = Some(index);
        }
    }

    /// Lets the records before `index` be pruned.
    pub fn release_records(&mut self, index: u64) {
        for kept in self.batches.values_mut() {
            kept.record.take_if(|record| *record < index);
        }
    }

    /// The leaves of `entry` that have not been seen to be settled, if it is a batch that is kept.
    pub fn open(&mut self, entry: &Entry) -> Option<&mut Leaves> {
        let Entry::Batch(batch, _) = entry else {
            return None;
        };
        self.batches
            .get_mut(&batch.header())
            .map(|kept| &mut kept.open)
    }

    pub fn can_judge(&self, outline: &Outline) -> bool {
        self.batches.contains_key(&outline.header)
    }

    /// Remembers an entry whose `outline` [is stale](Self::is_stale), in case a cut names it.
    pub fn note_unfetched(&mut self, now: Millis, id: EntryId, outline: &Outline) {
        let batch = self.batches[&outline.header].batch.clone();
        self.unfetched.push_back((
            now,
            Unfetched {
                id,
                batch,
                outline: outline.clone(),
            },
        ));
    }

    /// Whether all that `outline` covers is known to be settled.
    pub fn is_stale(&mut self, ledger: &Ledger, outline: &Outline) -> bool {
        let Some(Kept { batch, open, .. }) = self.batches.get_mut(&outline.header) else {
            return false;
        };
        // A leaf is found settled only once, so this costs little however many outlines name the batch.
        outline.covered(open.clone()).all(|leaf| {
            let transfer = &batch.transfers()[leaf];
            let is_settled = transfer.sequence < ledger.next(&transfer.sender);
            if is_settled {
                open.remove(leaf);
            }
            is_settled
        })
    }

    pub fn unfetched(&self) -> impl Iterator<Item = &Unfetched> {
        self.unfetched.iter().map(|(_, unfetched)| unfetched)
    }

    pub fn forget_before(&mut self, time: Millis) {
        while let Some((_, header)) = self
            .order
            .pop_front_if(|it| it.0 < time || self.transfers > MAX_TRANSFERS)
        {
            self.transfers -= header.leaves as usize + OVERHEAD;
            self.batches.remove(&header);
        }
        while self.unfetched.pop_front_if(|it| it.0 < time).is_some() {}
    }
}
