//! This validator's feed: the entries of its log, in the order that it learnt them.
//!
//! Whoever holds every entry before a position, and the checkpoint that the page names, holds all that
//! this validator held there. A page lists only what is durable, so a position never changes its meaning.

mod saving;
mod tables;

use crate::tuning::replica::{MAX_CERTIFIED_SET_BYTES, MAX_PASSED_OVER};
use crate::{disk::FeedItem as Item, tuning::checkpoint::PATIENT_TURNS};
use lantern_protocol::{CertifiedSet, EntryId, Listing, Millis, Position, wire::PAGE_SET_BYTES};
use lantern_safety::{Hasher, LogIndex};
use std::collections::{BTreeMap, VecDeque};
use tables::{BLOCK, Items, Known};

/// An entry that is in the log, as the feed needs to know it.
#[derive(Debug)]
pub(crate) struct Listed {
    /// The index of its record.
    pub index: LogIndex,
    /// Its id.
    pub id: EntryId,
    /// How a feed names it.
    pub listing: Listing,
    /// The earlier record that holds its batch, or the start of its receipt, if its own does not.
    pub batch_record: Option<LogIndex>,
}

/// A checkpoint with this many `transfers` holds all that was listed before `index`.
#[derive(Clone, Copy, Debug)]
struct Cover {
    index: LogIndex,
    transfers: u64,
}

#[derive(Debug)]
pub(crate) struct Feed {
    /// Oldest first, and the last is the snapshot's. Every entry from the first on is listed.
    covers: VecDeque<Cover>,
    items: Items,
    /// The newest entries' listings, each with its index.
    listings: VecDeque<(LogIndex, Listing)>,
    listing_bytes: usize,
    /// How many listings have been dropped, and by [`place_of`] its batch, how many came before each of the very newest.
    dropped: usize,
    newest: Vec<usize>,
    /// The entries that need not be fetched, with the index of those that are listed.
    known: Known,
    /// Those of them that are not listed, oldest first.
    passed_over: VecDeque<EntryId>,
    /// For each incarnation that restarted on this log: where the log ended at the last such restart.
    restarts: BTreeMap<Millis, LogIndex>,
}

/// Batches that share a place cost only time.
fn place_of(set: &CertifiedSet) -> usize {
    let [low, high, ..] = set.header.root.0;
    usize::from(u16::from_le_bytes([low, high])) % BLOCK
}

impl Feed {
    /// A feed that begins at `index`, on top of a state with this many `transfers`.
    pub fn new(hasher: Hasher, index: LogIndex, transfers: u64) -> Self {
        Self {
            covers: [Cover { index, transfers }].into(),
            items: Items::default(),
            listings: VecDeque::new(),
            listing_bytes: 0,
            dropped: 0,
            newest: vec![0; BLOCK],
            known: Known::with_hasher(hasher),
            passed_over: VecDeque::new(),
            restarts: BTreeMap::new(),
        }
    }

    /// Notes that a restart began `at` a position, if one did. They come in order.
    pub fn note_restart(&mut self, at: Option<Position>) {
        (self.restarts).extend(at.map(|at| (at.incarnation, LogIndex(at.index))));
    }

    /// Where a reader goes on, if its `cursor` says that it is of a former incarnation, and this log holds that one's records.
    /// The disk may have gone back, so an index beyond the restart may have been used twice.
    pub fn resume_former(&self, cursor: Position) -> Option<LogIndex> {
        let restart = self.restarts.get(&cursor.former_incarnation()?)?;
        Some(LogIndex(cursor.index).min(*restart))
    }

    /// Whether the entry is listed, or was found to hold no news.
    pub fn knows(&self, id: &EntryId) -> bool {
        self.known.contains_key(id)
    }

    /// If this is true, it [knows](Self::knows) the entry. Every peer lists nearly every entry, and this spares a hash and a cache miss.
    pub fn has_just_listed(&self, listing: &Listing) -> bool {
        let number = (listing.certified_set()).map(|set| self.newest[place_of(set)]);
        let ours = number.and_then(|number| self.listings.get(number.checked_sub(self.dropped)?));
        ours.is_some_and(|(index, ours)| ours == listing && *index >= self.covers[0].index)
    }

    /// The record of a listed entry.
    pub fn record_of(&self, id: &EntryId) -> Option<LogIndex> {
        (*self.known.get(id)?).filter(|index| *index >= self.covers[0].index)
    }

    pub fn push(&mut self, listed: Listed) {
        let Listed { index, id, .. } = listed;
        let oldest_record = listed.batch_record.unwrap_or(index);
        self.items.push_back(Item {
            index,
            id,
            oldest_record,
            is_late: false,
        });
        self.known.insert(id, Some(index));

        let weight = |listing: &Listing| {
            (listing.certified_set()).map_or(size_of::<Listing>(), CertifiedSet::weight)
        };
        self.listing_bytes += weight(&listed.listing);
        if let Some(set) = listed.listing.certified_set() {
            self.newest[place_of(set)] = self.dropped + self.listings.len();
        }
        self.listings.push_back((index, listed.listing));
        while let Some((_, oldest)) = self
            .listings
            .pop_front_if(|_| self.listing_bytes > MAX_CERTIFIED_SET_BYTES)
        {
            self.listing_bytes -= weight(&oldest);
            self.dropped += 1;
        }
    }

    /// Takes note of a [`Record::Late`](lantern_safety::Record::Late).
    pub fn push_late(&mut self, index: LogIndex, id: EntryId) {
        self.items.push_back(Item {
            index,
            id,
            oldest_record: index,
            is_late: true,
        });
        self.known.insert(id, Some(index));
    }

    /// Remembers an entry that held no news.
    pub(super) fn pass_over(&mut self, id: EntryId) {
        self.known.insert(id, None);
        self.passed_over.push_back(id);

        if self.passed_over.len() > MAX_PASSED_OVER
            && let Some(oldest) = self.passed_over.pop_front()
            && self.known.get(&oldest) == Some(&None)
        {
            self.known.remove(&oldest);
        }
    }

    /// At `most` so many of the entries from `from` until `end`, and the index at which the next page begins.
    pub fn page(
        &self,
        from: LogIndex,
        end: LogIndex,
        most: usize,
        with_late: bool,
    ) -> (Vec<(u64, Listing)>, LogIndex) {
        let first = self.listings.partition_point(|(index, _)| *index < from);
        let mut listings = self.listings.range(first..).peekable();

        let mut entries = Vec::new();
        let mut bytes = 0;
        let items = self.items_from(from).take_while(|item| item.index < end);
        for item in items.filter(|item| with_late || !item.is_late) {
            if entries.len() == most || bytes >= PAGE_SET_BYTES {
                return (entries, item.index);
            }

            while listings.next_if(|(index, _)| *index < item.index).is_some() {}
            let kept = listings.next_if(|(index, _)| *index == item.index);
            let listing = kept.map_or(Listing::Id(item.id), |(_, listing)| listing.clone());
            bytes += listing.certified_set().map_or(0, CertifiedSet::weight);
            entries.push((item.index.0, listing));
        }
        (entries, end)
    }

    /// The index of every entry from `index` on, unless the list no longer reaches back that far.
    pub fn indexes_from(&self, index: LogIndex) -> Option<impl Iterator<Item = LogIndex>> {
        (index >= self.covers[0].index).then(|| self.items_from(index).map(|item| item.index))
    }

    /// The first late entry that is listed from `from` until `end`.
    pub fn first_late(&self, from: LogIndex, end: LogIndex) -> Option<LogIndex> {
        let mut items = self.items_from(from).take_while(|item| item.index < end);
        items.find(|item| item.is_late).map(|item| item.index)
    }

    /// How much of the feed a peer can skip, if its checkpoint has this many `transfers`. Checkpoints form a chain, so
    /// that one holds all that any smaller one does.
    pub fn index_covered_by(&self, transfers: u64) -> LogIndex {
        let held = self
            .covers
            .iter()
            .rfind(|cover| cover.transfers <= transfers);
        held.map_or(LogIndex(0), |cover| cover.index)
    }

    /// How large a checkpoint a reader needs, if it reads on from `index`, to make up for what is no longer listed.
    pub fn transfers_needed_from(&self, index: LogIndex) -> u64 {
        let first = self.covers[0];
        if index < first.index {
            first.transfers
        } else {
            0
        }
    }

    /// The oldest record that it takes to read every entry from `index` on.
    pub(super) fn oldest_record_needed(&self, index: LogIndex) -> LogIndex {
        self.items_from(index)
            .map(|item| item.oldest_record)
            .fold(index, Ord::min)
    }

    /// Takes note of a new snapshot.
    pub(super) fn cover(&mut self, index: LogIndex, transfers: u64) {
        self.covers.push_back(Cover { index, transfers });
        if self.covers.len() > PATIENT_TURNS as usize {
            self.drop_oldest_cover();
        }
    }

    /// Stops listing whatever needs a record before `first`.
    pub(super) fn on_pruned(&mut self, first: LogIndex) {
        let is_cut = |feed: &Self| {
            let start = feed.covers[0].index;
            start < first || feed.oldest_record_needed(start) < first
        };
        while self.covers.len() > 1 && is_cut(self) {
            self.drop_oldest_cover();
        }
    }

    fn drop_oldest_cover(&mut self) {
        self.covers.pop_front();
        self.forget_unlisted();
    }

    /// Frees some of what is no longer listed. After an attack that can be millions.
    pub(super) fn forget_unlisted(&mut self) {
        let start = self.covers[0].index;
        let unlisted = std::iter::from_fn(|| self.items.pop_before(start));
        for Item { index, id, .. } in unlisted.take(BLOCK) {
            // An entry that was logged again for the checkpoint is listed further on, and stays known.
            if self.known.get(&id) == Some(&Some(index)) {
                self.known.remove(&id);
            }
        }
    }

    fn items_from(&self, index: LogIndex) -> impl Iterator<Item = &Item> {
        self.items.from(index.max(self.covers[0].index))
    }
}
