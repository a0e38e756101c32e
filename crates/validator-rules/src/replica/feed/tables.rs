//! The feed's two tables. With no checkpoint they gain 40 million entries a day, so neither ever moves all that it holds:
//! that would stop every validator for seconds, at about the same moment.

use crate::disk::FeedItem;
use lantern_protocol::EntryId;
use lantern_safety::{Hasher, LogIndex, Map, SHARDS};
use std::collections::VecDeque;

/// How many items are kept together, and how many are forgotten at once.
pub(super) const BLOCK: usize = 4_096;

/// Items, in order of index.
#[derive(Debug, Default)]
pub(super) struct Items(VecDeque<VecDeque<FeedItem>>);

impl Items {
    pub fn push_back(&mut self, item: FeedItem) {
        match self.0.back_mut().filter(|block| block.len() < BLOCK) {
            Some(block) => block.push_back(item),
            None => self.0.push_back([item].into()),
        }
    }

    pub fn pop_before(&mut self, index: LogIndex) -> Option<FeedItem> {
        let item = self.0.front_mut()?.pop_front_if(|item| item.index < index);
        self.0.pop_front_if(|block| block.is_empty());
        item
    }

    pub fn from(&self, index: LogIndex) -> impl Iterator<Item = &FeedItem> {
        let is_before = move |item: &FeedItem| item.index < index;
        let first = (self.0).partition_point(|block| block.back().is_some_and(is_before));
        (self.0.range(first..))
            .flat_map(move |block| block.range(block.partition_point(is_before)..))
    }
}

/// A map from entries' ids, in parts that each grow by themselves.
#[derive(Debug)]
pub(super) struct Known {
    hasher: Hasher,
    parts: Vec<Map<EntryId, Option<LogIndex>>>,
}

impl Known {
    pub fn with_hasher(hasher: Hasher) -> Self {
        let parts = vec![Map::with_hasher(hasher.clone()); SHARDS];
        Self { hasher, parts }
    }

    /// The maps themselves use a hash's lowest and highest bits.
    fn part_of(&self, id: &EntryId) -> usize {
        (self.hasher.hash_one(id) >> 32) as usize % SHARDS
    }

    pub fn reserve(&mut self, more: usize) {
        (self.parts.iter_mut()).for_each(|part| part.reserve(more / SHARDS));
    }

    pub fn get(&self, id: &EntryId) -> Option<&Option<LogIndex>> {
        self.parts[self.part_of(id)].get(id)
    }

    pub fn contains_key(&self, id: &EntryId) -> bool {
        self.get(id).is_some()
    }

    pub fn insert(&mut self, id: EntryId, index: Option<LogIndex>) {
        let part = self.part_of(&id);
        self.parts[part].insert(id, index);
    }

    pub fn remove(&mut self, id: &EntryId) {
        let part = self.part_of(id);
        self.parts[part].remove(id);
    }
}

#[test]
fn a_long_list_is_unlisted_at_once_and_forgotten_a_block_at_a_time() {
    use lantern_protocol::{Digest, Listing};
    const COUNT: u64 = 3 * BLOCK as u64;
    let id = |index: u64| Digest::of(&[&index.to_le_bytes()]);
    let mut feed = super::Feed::new(Hasher::with_seeds(1, 2, 3, 4), LogIndex(0), 0);
    for index in 0..COUNT {
        feed.push(super::Listed {
            index: LogIndex(index),
            id: id(index),
            listing: Listing::Id(id(index)),
            batch_record: None,
        });
    }
    let listed = |feed: &super::Feed, from| {
        Vec::from_iter(feed.items_from(LogIndex(from)).map(|item| item.index.0))
    };
    for from in [0, 1, BLOCK as u64 - 1, BLOCK as u64, COUNT - 1, COUNT] {
        assert_eq!(listed(&feed, from), Vec::from_iter(from..COUNT));
    }

    feed.cover(LogIndex(COUNT - 2), 1);
    feed.on_pruned(LogIndex(COUNT - 2));
    assert_eq!(listed(&feed, 0), [COUNT - 2, COUNT - 1]);
    assert_eq!(feed.record_of(&id(COUNT - 3)), None);
    let known = |feed: &super::Feed| (0..COUNT).filter(|&it| feed.knows(&id(it))).count();
    assert_eq!(known(&feed), 2 * BLOCK);
    (0..2).for_each(|_| feed.forget_unlisted());
    assert_eq!(known(&feed), 2);
}

#[test]
fn only_the_very_listing_of_an_entry_that_is_still_listed_passes_for_just_listed() {
    use lantern_protocol::{CertifiedSet, Digest, Header, Leaves, Listing};
    let listing = |issued, leaves_out: bool| {
        let header = Header {
            issued,
            leaves: 1,
            committee: 0,
            root: Digest::default(),
            signatures_hash: Digest::default(),
        };
        let mut left_out = Leaves::all(&header);
        if !leaves_out {
            left_out.remove(0);
        }
        Listing::CertifiedSet(CertifiedSet { header, left_out })
    };
    let mut feed = super::Feed::new(Hasher::with_seeds(1, 2, 3, 4), LogIndex(0), 0);
    assert!(!feed.has_just_listed(&listing(1, false)));
    feed.push(super::Listed {
        index: LogIndex(0),
        id: listing(1, false).id(),
        listing: listing(1, false),
        batch_record: None,
    });
    let asked = [listing(1, false), listing(1, true), listing(2, false)];
    let answers = asked.each_ref().map(|one| feed.has_just_listed(one));
    assert_eq!(answers, [true, false, false]);

    feed.cover(LogIndex(1), 1);
    feed.on_pruned(LogIndex(1));
    assert!(!feed.has_just_listed(&asked[0]));
}
