//! As a source of entries, it is as slow as it can be without being passed over.
//!
//! A peer asks nobody else for what it has asked of one source, until that claim runs out. A source that sends
//! nothing by then must rest, and one that sends anything need not. So it sends one entry, at the last moment.

use super::{Mouth, To};
use lantern_protocol::{
    Entry, EntryId, Millis,
    wire::{Page, Reply},
};
use std::collections::VecDeque;

/// Just under the two seconds for which a claim stands.
const DELAY: Millis = 1_800;
/// Beyond this many, answers are dropped. Each peer has only one fetch open at a time.
const MAX_HELD: usize = 1_024;
/// How many of the entries that it listed it remembers: under load, enough to fill an answer.
const MAX_LISTED: usize = 64;

#[derive(Default)]
pub struct Drip {
    held: VecDeque<(Millis, To, Vec<Entry>)>,
    listed: Vec<EntryId>,
}

impl Drip {
    pub fn hold(&mut self, mouth: &Mouth, to: To, mut entries: Vec<Entry>) {
        entries.truncate(1);
        if self.held.len() < MAX_HELD {
            self.held.push_back((mouth.now.steady + DELAY, to, entries));
        }
    }

    pub fn tick(&mut self, mouth: &mut Mouth) {
        while let Some((_, to, entries)) =
            self.held.pop_front_if(|(due, ..)| *due <= mouth.now.steady)
        {
            mouth.reply(to, Reply::Entries(entries));
        }
    }

    /// Remembers the entries of a `page` that it is about to send.
    pub fn note(&mut self, page: &Page) {
        for (_, listing) in page.entries.iter().rev().take(MAX_LISTED) {
            let id = listing.id();
            if !self.listed.contains(&id) {
                self.listed.insert(0, id);
            }
        }
        self.listed.truncate(MAX_LISTED);
    }

    /// Entries that it has lately listed, which its peers most likely hold too.
    pub fn listed(&self) -> &[EntryId] {
        &self.listed
    }
}
