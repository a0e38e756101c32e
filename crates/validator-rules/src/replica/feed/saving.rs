//! Copying the feed's list to a private snapshot, and back.

use super::Feed;
use crate::disk::{FeedItem, PrivateSnapshot};
use lantern_protocol::Millis;
use lantern_safety::LogIndex;
use std::ops::Range;

impl Feed {
    pub fn items_within(&self, indexes: Range<LogIndex>) -> impl Iterator<Item = &FeedItem> {
        (self.items_from(indexes.start)).take_while(move |item| item.index < indexes.end)
    }

    pub fn restarts(&self) -> Vec<(Millis, LogIndex)> {
        self.restarts.clone().into_iter().collect()
    }

    /// Prepares a new feed for the items that `private` lists.
    pub fn expect(&mut self, private: &PrivateSnapshot) {
        self.restarts.extend(private.restarts.iter().copied());
        self.known.reserve(private.entries as usize);
    }

    /// Lists the next of those, by their ids alone.
    pub fn extend(&mut self, items: Vec<FeedItem>) {
        for item in items {
            self.known.insert(item.id, Some(item.index));
            self.items.push_back(item);
        }
    }
}
