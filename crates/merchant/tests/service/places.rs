//! The order in which the tests' committee settles transfers, and so which of them a read counted.

use lantern_protocol::{Credits, CreditsQuery, Digest, Nonce, ReadPlace, Slot};
use std::collections::HashMap;

#[derive(Default)]
pub struct Places {
    numbering: u8,
    slots: HashMap<Slot, u64>,
    reads: HashMap<Digest, u64>,
}

impl Places {
    /// Numbers `slot`, unless it has settled before.
    pub fn settle(&mut self, slot: Slot) {
        let next = self.slots.len() as u64 + 1;
        self.slots.entry(slot).or_insert(next);
    }

    /// Notes that the read with this `root` counted all that has settled.
    pub fn answer(&mut self, root: Digest) {
        self.reads.insert(root, self.slots.len() as u64);
    }

    /// How many reads have been made.
    pub fn reads(&self) -> usize {
        self.reads.len()
    }

    /// Every validator restarts.
    pub fn restart(&mut self) {
        *self = Self {
            numbering: self.numbering + 1,
            ..Self::default()
        };
    }

    pub fn credits(&self, query: &CreditsQuery) -> Credits {
        let read = query.roots.iter().find_map(|&root| {
            let place = *self.reads.get(&root)?;
            Some(ReadPlace { root, place })
        });
        let places = query.slots.iter().map(|slot| self.slots.get(slot).copied());
        Credits {
            asked: query.id(),
            numbering: Nonce([self.numbering; 16]),
            read,
            places: places.collect(),
            committee: 0,
        }
    }
}
