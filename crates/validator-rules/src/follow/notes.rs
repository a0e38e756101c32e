//! Notes: what is kept of a fetched entry that the gate has turned away.
//!
//! A note holds only the entry's runs that have news, and only in memory. It moves no cursor. We ask the peers that list the entry to have that
//! news sealed, and the note lets us sign for the seal. A feed has room for one offer's worth of notes. While that is full, we fetch
//! from it only what is sure to be let in, so a Byzantine feed holds up nothing but itself.

use super::peer::Peer;
use crate::{
    replica::{Bulk, Replica, Toll},
    tuning::{
        follow::{SEARCHED_PER_MILLI, SWEEP_INTERVAL},
        gate::SEAL_LIFE,
    },
};
use lantern_protocol::{
    Address, Entry, EntryId, MAX_BATCH, ValidatorId,
    wire::{MAX_FRAME, MAX_PAGE, MAX_WANTED_LEAVES},
};
use lantern_safety::{Duration, Instant, Proven};
use std::collections::BTreeMap;

#[derive(Debug)]
struct Note {
    /// In rising order of first leaf, and so of sender.
    news: Vec<(u16, Proven)>,
    bulk: Bulk,
    /// How much of its feed's room it takes.
    load: usize,
    /// When a feed was last seen to list it.
    listed_at: Instant,
}

#[derive(Debug, Default)]
struct NotedFeed {
    /// The entries that were noted as they came from this feed.
    ids: Vec<EntryId>,
    load: usize,
    review_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Notes {
    notes: BTreeMap<EntryId, Note>,
    feeds: BTreeMap<ValidatorId, NotedFeed>,
}

impl Notes {
    /// Notes a verified `entry` that took so many `bytes` to fetch from `peer`. One answer may overfill the room, but not twice over.
    pub(super) fn add(
        &mut self,
        replica: &Replica,
        peer: ValidatorId,
        (id, entry): (EntryId, &Entry),
        bytes: usize,
        bulk: Bulk,
    ) {
        let feed = self.feeds.entry(peer).or_default();
        if let Some(note) = self.notes.get_mut(&id) {
            note.bulk = bulk;
        } else if feed.load < 2 * MAX_FRAME {
            // So the room also holds at most a page of entries, and a batch of transfers.
            let runs = Proven::by(replica.network(), entry);
            let news: Vec<_> = runs.filter(|(_, run)| replica.has_news(run)).collect();
            let load = (bytes.max(MAX_FRAME / MAX_PAGE))
                .max(count_transfers(&news) * (MAX_FRAME / MAX_BATCH));
            let listed_at = replica.now().steady;
            feed.ids.push(id);
            feed.load += load;
            self.notes.insert(
                id,
                Note {
                    news,
                    bulk,
                    load,
                    listed_at,
                },
            );
        }
    }

    /// Whether the entry is worth fetching from `peer`: it would be let in, or could be noted.
    pub(super) fn may_fetch(
        &self,
        replica: &Replica,
        peer: ValidatorId,
        id: &EntryId,
        toll: impl FnOnce() -> Toll,
    ) -> bool {
        match self.notes.get(id) {
            Some(note) => replica.affords_fetched(peer, note.bulk, toll()),
            None => match self
                .feeds
                .get(&peer)
                .map_or(0, |feed| feed.load / MAX_FRAME)
            {
                0 => true,
                1 => toll() != Toll::Whole,
                _ => false,
            },
        }
    }

    /// The run of `sender`, if that is among the news of that entry.
    pub fn run_of(&self, id: &EntryId, sender: Address) -> Option<&Proven> {
        let news = &self.notes.get(id)?.news;
        let place = news.binary_search_by_key(&sender, |(_, run)| run.sender());
        Some(&news[place.ok()?].1)
    }

    /// If it is time, drops the notes from `peer` that are of no more use, and returns the noted leaves that its `feed` lists.
    pub(super) fn review(
        &mut self,
        replica: &Replica,
        peer: ValidatorId,
        feed: &Peer,
    ) -> Vec<(EntryId, Vec<u16>)> {
        let now = replica.now().steady;
        let mut wanted = Vec::new();
        if self.notes.is_empty() {
            return wanted;
        }
        let noted = self.feeds.entry(peer).or_default();
        if now < noted.review_at {
            return wanted;
        }

        let mut work = feed.lacking.len();
        noted.ids.retain(|id| {
            let note = self.notes.get_mut(id).expect("each note is of one feed");
            work += count_transfers(&note.news);
            note.news.retain(|(_, run)| replica.has_news(run));
            // It ages by the feed's pages, since those may wait long in our own queue.
            let is_kept = !note.news.is_empty() && feed.listed_at < note.listed_at + SEAL_LIFE;
            if !is_kept {
                noted.load -= note.load;
                self.notes.remove(id);
            }
            is_kept
        });

        let mut room = MAX_WANTED_LEAVES;
        for lacking in &feed.lacking {
            let Some(note) = self.notes.get_mut(&lacking.id) else {
                continue;
            };
            note.listed_at = now;
            if room > 0 && wanted.len() < MAX_PAGE {
                let leaves: Vec<_> = note.news.iter().take(room).map(|&(leaf, _)| leaf).collect();
                room -= leaves.len();
                work += leaves.len();
                wanted.push((lacking.id, leaves));
            }
        }

        let rest = Duration((work * replica.network().size() / SEARCHED_PER_MILLI) as u64);
        noted.review_at = now + rest.clamp(SWEEP_INTERVAL, SEAL_LIFE / 3);
        wanted
    }
}

fn count_transfers(runs: &[(u16, Proven)]) -> usize {
    runs.iter().map(|(_, run)| run.transfers().len()).sum()
}
