//! This validator's feed: the entries of its log, in the order that it learnt them.
//!
//! Whoever holds every entry before a position, and the checkpoint that the page names, holds all that
//! this validator held there. A page lists only what is durable, so a position never changes its meaning.

use super::{Hasher, Map, Validator, lookup::Lookup, post::Return};
use lantern_protocol::{
    EntryId, Position, Signed,
    wire::{MAX_PAGE, Page, Phase, Reply},
};
use std::collections::VecDeque;

/// How many entries that held no news are remembered, so as not to fetch them again.
const MAX_PASSED_OVER: usize = 1 << 17;

#[derive(Debug)]
struct Listed {
    index: u64,
    id: EntryId,
    /// The oldest record that it takes to read the entry.
    body: u64,
}

#[derive(Debug)]
pub(super) struct Feed {
    /// Every entry from this index on is listed.
    start: u64,
    listed: VecDeque<Listed>,
    /// The entries that need not be fetched, with the index of those that are listed.
    known: Map<EntryId, Option<u64>>,
    passed_over: VecDeque<EntryId>,
    signed_end: Option<Signed<Position>>,
}

impl Feed {
    pub fn new(hasher: Hasher, start: u64) -> Self {
        let known = Map::with_hasher(hasher);
        Self { start, listed: VecDeque::new(), known, passed_over: VecDeque::new(), signed_end: None }
    }

    pub fn knows(&self, id: &EntryId) -> bool {
        self.known.contains_key(id)
    }

    pub fn push(&mut self, index: u64, id: EntryId, body: Option<u64>) {
        self.listed.push_back(Listed { index, id, body: body.unwrap_or(index) });
        self.known.insert(id, Some(index));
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
        self.from(index).map(|listed| listed.body).fold(index, u64::min)
    }

    /// Whether an entry that is listed needs a record before `first`.
    pub fn needs_before(&self, first: u64) -> bool {
        self.oldest_body(self.start) < first
    }

    /// Stops listing the entries before `start`, which a checkpoint covers.
    pub fn start_at(&mut self, start: u64) {
        self.start = self.start.max(start);
        while let Some(Listed { index, id, .. }) = self.listed.pop_front_if(|listed| listed.index < start) {
            // An entry that was carried past the checkpoint is listed again, further on.
            if self.known.get(&id) == Some(&Some(index)) {
                self.known.remove(&id);
            }
        }
    }

    fn from(&self, index: u64) -> impl Iterator<Item = &Listed> {
        self.listed.range(self.listed.partition_point(|listed| listed.index < index)..)
    }
}

impl Validator {
    /// Lists the feed from a follower's cursor. `theirs` is the size of the follower's checkpoint.
    pub(super) fn on_follow(&mut self, to: Return, cursor: Position, theirs: u64) {
        let end = Position { index: self.outbox.synced(), ..self.position() };
        let mut from = if cursor.incarnation == end.incarnation && cursor <= end { cursor.index } else { 0 };
        let (mut needs, mut checkpoint) = (0, None);
        if let Some(base) = &self.base {
            let ours = base.checkpoint.claim.state.transfers;
            if theirs >= ours {
                // Checkpoints form a chain, so theirs holds all that ours covers.
                from = from.max(base.covered);
            } else {
                needs = if from < self.feed.start { ours } else { base.installed.transfers };
                checkpoint = Some(base.checkpoint.clone());
            }
        }
        let mut durable = self.feed.from(from).take_while(|listed| listed.index < end.index);
        let wanted = if needs > theirs { 0 } else { MAX_PAGE };
        let entries = durable.by_ref().take(wanted).map(|listed| (listed.index, listed.id)).collect();
        let until = Position { index: durable.next().map_or(end.index, |listed| listed.index), ..end };
        drop(durable);
        let page = Page { entries, until, needs, checkpoint, end: self.signed_end(end) };
        self.reply_at_once(to, Reply::Page(Box::new(page)));
    }

    /// Until it has joined, a validator signs no position: its disk may be old, and a position signed now
    /// would hide the one that shows it.
    fn signed_end(&mut self, end: Position) -> Option<Signed<Position>> {
        let has_joined = self.phase() == Phase::Voting && end.index > self.joined_at;
        if has_joined && self.feed.signed_end.as_ref().is_none_or(|signed| signed.statement != end) {
            self.feed.signed_end = Some(self.sign(end));
        }
        self.feed.signed_end.clone()
    }

    pub(super) fn on_fetch(&mut self, to: Return, ids: &[EntryId]) {
        let records = ids.iter().filter_map(|id| *self.feed.known.get(id)?).collect();
        self.look_up(to, Lookup::Entries(records));
    }
}
