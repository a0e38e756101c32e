//! The feed that the played peers share. An entry's index is its place in the order of certification.

use super::audit::Step;
use lantern_protocol::{
    Batch, Certificate, Cut, Entry, EntryId, Lineup, Listing, Millis, Position, SignedTransfer,
    Transfer,
    wire::{MAX_FRAME, MAX_PAGE},
};
use std::{
    collections::HashMap,
    sync::{Arc, mpsc::SyncSender},
};

/// About what one vote takes in a log.
const VOTE_BYTES: usize = 70;

struct Listed {
    listing: Listing,
    at_ms: Millis,
    /// How many transfers the feed holds, up to and including this entry.
    through: u64,
    entry: Option<Entry>,
}

pub struct Feed {
    listed: Vec<Listed>,
    indexes: HashMap<EntryId, usize>,
    /// The first entry that can still be fetched.
    kept: usize,
    /// About how much log a validator has written for all this.
    pub written: u64,
    auditor: Option<SyncSender<Step>>,
}

impl Feed {
    pub fn new(auditor: SyncSender<Step>) -> Self {
        Self {
            listed: Vec::new(),
            indexes: HashMap::new(),
            kept: 0,
            written: 0,
            auditor: Some(auditor),
        }
    }

    pub fn transfers(&self) -> u64 {
        self.listed.last().map_or(0, |last| last.through)
    }

    pub fn end(&self) -> Position {
        Position {
            incarnation: 0,
            index: self.listed.len() as u64,
        }
    }

    pub fn knows(&self, id: &EntryId) -> bool {
        self.indexes.contains_key(id)
    }

    pub fn push(
        &mut self,
        at_ms: Millis,
        listing: Listing,
        batch: Arc<Batch>,
        certificate: Certificate,
        news: Vec<Transfer>,
    ) {
        let through = self.transfers() + news.len() as u64;
        self.written += weight(&batch, &certificate) as u64;
        self.audit(Step::Settle(news));
        self.indexes.insert(listing.id(), self.listed.len());
        self.listed.push(Listed {
            listing,
            at_ms,
            through,
            entry: Some(Entry::Batch(batch, certificate)),
        });
    }

    /// The page after `from`, and where it ends.
    pub fn page(&self, from: Position) -> (Vec<(u64, Listing)>, Position) {
        let from = self.listed.len().min(from.index as usize);
        let listings = self.listed[from..]
            .iter()
            .take(MAX_PAGE)
            .map(|listed| listed.listing.clone());
        let entries: Vec<_> = (from as u64..).zip(listings).collect();
        let until = Position {
            index: (from + entries.len()) as u64,
            ..self.end()
        };
        (entries, until)
    }

    /// As many of the entries that have `ids` as fit in a reply.
    pub fn fetch(&self, ids: &[EntryId]) -> Vec<Entry> {
        let mut bytes = 0;
        let found = ids
            .iter()
            .filter_map(|id| self.listed[*self.indexes.get(id)?].entry.as_ref());
        let fits = |entry: &&Entry| {
            if let Entry::Batch(batch, certificate) = entry {
                bytes += weight(batch, certificate);
            }
            bytes < MAX_FRAME / 2
        };
        found.take_while(fits).cloned().collect()
    }

    /// A cut through the end of the feed, which lists the entries since `since`.
    pub fn cut(&self, time: Millis, since: Millis) -> Cut {
        self.audit(Step::Cut(time));
        let recent = self
            .listed
            .iter()
            .rev()
            .take_while(|listed| listed.at_ms >= since);
        Cut {
            time,
            position: self.end(),
            entries: recent.map(|listed| listed.listing.id()).collect(),
            parked: vec![],
            lineup: Lineup::ZERO,
        }
    }

    pub fn forget(&mut self, transfers: u64) {
        while let Some(listed) = self
            .listed
            .get_mut(self.kept)
            .filter(|listed| listed.through <= transfers)
        {
            listed.entry = None;
            self.kept += 1;
        }
    }

    pub fn close(&mut self) {
        self.auditor = None;
    }

    fn audit(&self, step: Step) {
        if let Some(auditor) = &self.auditor {
            auditor
                .send(step)
                .expect("the auditor runs until the feed closes");
        }
    }
}

fn weight(batch: &Batch, certificate: &Certificate) -> usize {
    batch.transfers().len() * size_of::<SignedTransfer>() + certificate.votes.len() * VOTE_BYTES
}
