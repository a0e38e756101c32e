//! This validator's feed: the entries of its log, in the order that it learnt them.
//!
//! Whoever holds every entry before a position, and the checkpoint that the page names, holds all that
//! this validator held there. A page lists only what is durable, so a position never changes its meaning.

use super::{Hasher, Map, Validator, lookup::Lookup, post::Return};
use lantern_protocol::{
    EntryId, Listing, Outline, Position, Signed,
    wire::{MAX_PAGE, PAGE_OUTLINES, Page, Phase, Reply},
};
use std::collections::VecDeque;

/// How many entries that held no news are remembered, so as not to fetch them again.
const MAX_PASSED_OVER: usize = 1 << 17;

/// The newest entries are listed by their outlines, up to this many bytes of those.
const MAX_OUTLINES: usize = 16 << 20;

/// The feed stays listed from this many checkpoints back. A peer that is fetching one, or has just installed
/// it, must not be made to start again because another has been made meanwhile.
const MAX_COVERS: usize = 4;

/// A checkpoint with this many `transfers` holds all that was listed before `index`.
#[derive(Clone, Copy, Debug)]
struct Cover {
    index: u64,
    transfers: u64,
}

#[derive(Debug)]
struct Listed {
    index: u64,
    id: EntryId,
    /// The oldest record that it takes to read the entry.
    body: u64,
}

#[derive(Debug)]
pub(super) struct Feed {
    /// Oldest first, and the last is the base's. Every entry from the first on is listed.
    covers: VecDeque<Cover>,
    listed: VecDeque<Listed>,
    /// Each with its entry's index.
    outlines: VecDeque<(u64, Outline)>,
    outline_bytes: usize,
    /// The entries that need not be fetched, with the index of those that are listed.
    known: Map<EntryId, Option<u64>>,
    passed_over: VecDeque<EntryId>,
    signed_end: Option<Signed<Position>>,
}

impl Feed {
    /// A feed that begins at `index`, on top of a state with this many `transfers`.
    pub fn new(hasher: Hasher, index: u64, transfers: u64) -> Self {
        let (covers, known) = (
            [Cover { index, transfers }].into(),
            Map::with_hasher(hasher),
        );
        let (listed, outlines, passed_over) = Default::default();
        Self {
            covers,
            listed,
            outlines,
            outline_bytes: 0,
            known,
            passed_over,
            signed_end: None,
        }
    }

    pub fn knows(&self, id: &EntryId) -> bool {
        self.known.contains_key(id)
    }

    pub fn push(&mut self, index: u64, id: EntryId, listing: Listing, body: Option<u64>) {
        self.listed.push_back(Listed {
            index,
            id,
            body: body.unwrap_or(index),
        });
        self.known.insert(id, Some(index));
        if let Listing::Outline(outline) = listing {
            self.outline_bytes += outline.weight();
            self.outlines.push_back((index, outline));
        }
        while let Some((_, oldest)) = self
            .outlines
            .pop_front_if(|_| self.outline_bytes > MAX_OUTLINES)
        {
            self.outline_bytes -= oldest.weight();
        }
    }

    /// A page of the entries from `from` until `end`, and the index at which the next page begins.
    fn page(&self, from: u64, end: u64, most: usize) -> (Vec<(u64, Listing)>, u64) {
        let mut outlines = self
            .outlines
            .range(self.outlines.partition_point(|it| it.0 < from)..)
            .peekable();
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for &Listed { index, id, .. } in self.from(from).take_while(|listed| listed.index < end) {
            if entries.len() == most || bytes >= PAGE_OUTLINES {
                return (entries, index);
            }
            while outlines.next_if(|it| it.0 < index).is_some() {}
            let outline = outlines
                .next_if(|it| it.0 == index)
                .map(|(_, outline)| outline);
            bytes += outline.map_or(0, Outline::weight);
            entries.push((
                index,
                outline.cloned().map_or(Listing::Id(id), Listing::Outline),
            ));
        }
        (entries, end)
    }

    pub fn pass_over(&mut self, id: EntryId) {
        self.known.insert(id, None);
        self.passed_over.push_back(id);
        if self.passed_over.len() > MAX_PASSED_OVER
            && let Some(oldest) = self.passed_over.pop_front()
            && self.known.get(&oldest) == Some(&None)
        {
            self.known.remove(&oldest);
        }
    }

    /// The oldest record that it takes to read every entry from `index` on.
    pub fn oldest_body(&self, index: u64) -> u64 {
        self.from(index)
            .map(|listed| listed.body)
            .fold(index, u64::min)
    }

    /// Takes note of a new base.
    pub fn cover(&mut self, index: u64, transfers: u64) {
        self.covers.push_back(Cover { index, transfers });
        if self.covers.len() > MAX_COVERS {
            self.shorten();
        }
    }

    /// Stops listing whatever needs a record before `first`.
    pub fn on_pruned(&mut self, first: u64) {
        while self.covers.len() > 1 && self.oldest_body(self.covers[0].index) < first {
            self.shorten();
        }
    }

    fn shorten(&mut self) {
        self.covers.pop_front();
        let start = self.covers[0].index;
        while let Some(Listed { index, id, .. }) =
            self.listed.pop_front_if(|listed| listed.index < start)
        {
            // An entry that was carried past the checkpoint is listed again, further on.
            if self.known.get(&id) == Some(&Some(index)) {
                self.known.remove(&id);
            }
        }
    }

    /// The index of every entry from `index` on, unless the list no longer reaches back that far.
    pub fn indexes_from(&self, index: u64) -> Option<impl Iterator<Item = u64>> {
        (index >= self.covers[0].index).then(|| self.from(index).map(|listed| listed.index))
    }

    fn from(&self, index: u64) -> impl Iterator<Item = &Listed> {
        self.listed
            .range(self.listed.partition_point(|listed| listed.index < index)..)
    }
}

impl Validator {
    /// Lists the feed from a follower's cursor. `theirs` is the size of the follower's checkpoint.
    pub(super) fn on_follow(&mut self, to: Return, cursor: Position, theirs: u64) {
        let end = Position {
            index: self.outbox.synced(),
            ..self.position()
        };
        let mut from = if cursor.incarnation == end.incarnation && cursor <= end {
            cursor.index
        } else {
            0
        };
        // Checkpoints form a chain, so theirs holds all that any smaller one covers.
        let held = self
            .feed
            .covers
            .iter()
            .rfind(|cover| cover.transfers <= theirs);
        from = from.max(held.map_or(0, |cover| cover.index));
        let (mut needs, mut checkpoint) = (0, None);
        if let Some(base) = self
            .base
            .as_ref()
            .filter(|_| theirs < self.checkpoint_transfers())
        {
            let first = self.feed.covers[0];
            needs = base.installed.transfers.max(if from < first.index {
                first.transfers
            } else {
                0
            });
            checkpoint = Some(base.checkpoint.clone());
        }
        let (entries, index) =
            self.feed
                .page(from, end.index, if needs > theirs { 0 } else { MAX_PAGE });
        let until = Position { index, ..end };
        let page = Page {
            entries,
            until,
            needs,
            checkpoint,
            end: self.signed_end(end),
        };
        self.reply_at_once(to, Reply::Page(Box::new(page)));
    }

    /// Until it has joined, a validator signs no position: its disk may be old, and a position signed now
    /// would hide the one that shows it.
    fn signed_end(&mut self, end: Position) -> Option<Signed<Position>> {
        let has_joined = self.phase() == Phase::Voting && end.index > self.joined_at;
        if has_joined
            && self
                .feed
                .signed_end
                .as_ref()
                .is_none_or(|signed| signed.statement != end)
        {
            self.feed.signed_end = Some(self.sign(end));
        }
        self.feed.signed_end.clone()
    }

    pub(super) fn on_fetch(&mut self, to: Return, ids: &[EntryId]) {
        let records = ids
            .iter()
            .filter_map(|id| *self.feed.known.get(id)?)
            .collect();
        self.look_up(to, Lookup::Entries(records));
    }
}
