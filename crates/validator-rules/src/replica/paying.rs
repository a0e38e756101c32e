//! The recent locks, by whom they pay.
//!
//! Every transfer is entered here and few are looked up, so this is a chained hash table in a ring, as in a compressor. Each entry
//! names the one before it in its bucket, and none is ever unlinked: a chain just ends where the ring does.

use super::prefetch::GROUP;
use crate::Source;
use lantern_protocol::{Address, Batch, Header};
use lantern_safety::Hasher;
use prefetch_index::prefetch_index;
use std::{collections::VecDeque, ops::Range};

/// An entry's number. They rise from one.
pub(crate) type Serial = u64;

#[derive(Clone, Copy, Debug)]
struct Entry {
    hash: u32,
    /// How far back the one before it in its bucket is.
    back: u32,
    leaf: u16,
}

/// The entries that one vote made.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stretch {
    first: Serial,
    pub header: Header,
    pub source: Source,
}

#[derive(Debug)]
pub(super) struct Paying {
    hasher: Hasher,
    /// Each bucket's latest entry. Their number is a power of two.
    heads: Vec<Serial>,
    entries: VecDeque<Entry>,
    first: Serial,
    stretches: VecDeque<Stretch>,
}

impl Paying {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            hasher,
            heads: vec![0],
            entries: VecDeque::new(),
            first: 1,
            stretches: VecDeque::new(),
        }
    }

    /// The number of the next entry.
    pub fn end(&self) -> Serial {
        self.first + self.entries.len() as Serial
    }

    /// Enters the leaves of `runs`. A stranger's are entered under their senders too, since a read of either account hurries them.
    pub fn add(&mut self, batch: &Batch, runs: &[Range<usize>], source: Source) {
        if runs.is_empty() {
            return;
        }
        let (first, header) = (self.end(), batch.header());
        self.stretches.push_back(Stretch {
            first,
            header,
            source,
        });
        let mut new = Vec::with_capacity(batch.transfers().len());
        for leaf in runs.iter().cloned().flatten() {
            let transfer = &batch.transfers()[leaf];
            new.push((self.hash(&transfer.recipient), leaf as u16));
            if matches!(source, Source::Stranger(_)) && transfer.sender != transfer.recipient {
                new.push((self.hash(&transfer.sender), leaf as u16));
            }
        }
        for group in new.chunks(2 * GROUP) {
            for &(hash, _) in group {
                prefetch_index(&self.heads, hash as usize & (self.heads.len() - 1));
            }
            group.iter().for_each(|&(hash, leaf)| self.push(hash, leaf));
        }
        if self.entries.len() > 4 * self.heads.len() {
            self.rebuild();
        }
    }

    /// Drops the oldest stretches, for as long as they are of batches that have nothing `is_recent`.
    pub fn forget(&mut self, is_recent: impl Fn(&Header) -> bool) {
        while (self.stretches.pop_front_if(|one| !is_recent(&one.header))).is_some() {}
        let first = self.stretches.front().map_or(self.end(), |one| one.first);
        self.entries.drain(..(first - self.first) as usize);
        self.first = first;
    }

    /// Every leaf that was entered under `account` from number `since` on, newest first, and rarely another.
    /// It gives `None` for each other entry of that bucket, so that the caller can count its work.
    pub fn find(
        &self,
        account: &Address,
        since: Serial,
    ) -> impl Iterator<Item = Option<(&Stretch, u16)>> {
        let (hash, since) = (self.hash(account), since.max(self.first));
        let mut serial = self.heads[hash as usize & (self.heads.len() - 1)];
        let mut after = self.stretches.len();
        std::iter::from_fn(move || {
            let own = Some(serial).filter(|&serial| serial >= since)?;
            let entry = self.entries[(own - self.first) as usize];
            serial = own.saturating_sub(entry.back.into());
            Some((entry.hash == hash).then(|| {
                if self.stretches[after - 1].first > own {
                    after = self.stretches.partition_point(|one| one.first <= own);
                }
                (&self.stretches[after - 1], entry.leaf)
            }))
        })
    }

    fn hash(&self, account: &Address) -> u32 {
        self.hasher.hash_one(account) as u32
    }

    #[inline]
    fn push(&mut self, hash: u32, leaf: u16) {
        let (serial, bucket) = (self.end(), hash as usize & (self.heads.len() - 1));
        let before = std::mem::replace(&mut self.heads[bucket], serial);
        let back = u32::try_from(serial - before).unwrap_or(u32::MAX);
        self.entries.push_back(Entry { hash, back, leaf });
    }

    fn rebuild(&mut self) {
        self.heads = vec![0; self.entries.len().next_power_of_two()];
        for entry in std::mem::take(&mut self.entries) {
            self.push(entry.hash, entry.leaf);
        }
    }
}
