//! Sifting: finding how much of our log a fetched checkpoint holds, while we go on voting.
//!
//! First the ledger is compared with the checkpoint, a few shards at a time. That shows whether we lack any
//! of it, and which accounts have gone beyond it. Then the log is read, up to the first transfer beyond it.
//!
//! The ledger moves on meanwhile, and that is safe. It only grows, so what it held once it holds still. And
//! only entries that had wholly settled before the comparison began are read, so it saw all their transfers.

use super::{
    Disk, Hasher, Map,
    ledger::{SHARDS, shard_of},
    record::read_entry,
};
use lantern_protocol::{Account, Digest, Entry, Manifest, Network, decode, decode_chunk};
use std::{collections::VecDeque, ops::Range};

/// How many records one job reads.
const RECORDS: usize = 256;

#[derive(Debug)]
pub(super) struct Sifter {
    hasher: Hasher,
    manifest: Digest,
    /// The chunks that are yet to be read, and the accounts that have been read and not compared.
    chunks: Option<VecDeque<Digest>>,
    theirs: VecDeque<Account>,
    /// For each shard compared so far: the checkpoint's next sequence, of each account that is beyond it. The
    /// key is a hash, to save memory. Of two that collide the lower is kept, which only keeps more log.
    beyond: Vec<Map<u64, u64>>,
    is_held: bool,
    unread: Range<u64>,
}

#[derive(Debug)]
pub(super) enum Sifted {
    Partly(Box<Sifter>),
    Wholly {
        /// The checkpoint holds every transfer that was listed before this index.
        covered: u64,
        /// Whether our ledger holds all of the checkpoint.
        is_held: bool,
    },
    /// A blob was damaged since it was stored.
    Lost,
}

impl Sifter {
    /// Sifts the `records`, which must be durable and have nothing parked, against the state with `manifest`.
    pub fn new(hasher: Hasher, manifest: Digest, records: Range<u64>) -> Self {
        let (chunks, theirs, beyond) = Default::default();
        Self {
            hasher,
            manifest,
            chunks,
            theirs,
            beyond,
            is_held: true,
            unread: records,
        }
    }

    pub fn next_shard(&self) -> usize {
        self.beyond.len()
    }

    /// Compares `ours`, which are the shards up to `end`. Once all are compared, reads some of the log.
    pub fn sift(
        mut self: Box<Self>,
        ours: Vec<Account>,
        end: usize,
        network: &Network,
        disk: &dyn Disk,
    ) -> Sifted {
        if self.next_shard() < SHARDS {
            return self
                .compare(ours, end, disk)
                .map_or(Sifted::Lost, |()| Sifted::Partly(self));
        }
        let is_news = |&index: &u64| match read_entry(disk, index) {
            Ok(entry) => entry.is_some_and(|entry| self.goes_beyond(&entry, network)),
            Err(_) => true,
        };
        let news = self.unread.clone().take(RECORDS).find(is_news);
        if let Some(covered) = news.or(self
            .unread
            .nth(RECORDS - 1)
            .is_none()
            .then_some(self.unread.end))
        {
            disk.sync_blobs();
            return Sifted::Wholly {
                covered,
                is_held: self.is_held,
            };
        }
        Sifted::Partly(self)
    }

    fn compare(&mut self, mut ours: Vec<Account>, end: usize, disk: &dyn Disk) -> Option<()> {
        if self.chunks.is_none() {
            self.chunks = Some(decode::<Manifest>(&disk.blob(&self.manifest)?).ok()?.into());
        }
        while self
            .theirs
            .back()
            .is_none_or(|last| shard_of(&last.address) < end)
            && let Some(chunk) = self.chunks.as_mut()?.pop_front()
        {
            self.theirs.extend(decode_chunk(&disk.blob(&chunk)?).ok()?);
        }
        self.beyond
            .resize_with(end, || Map::with_hasher(self.hasher.clone()));
        ours.sort_by_key(|account| account.address);
        for account in ours {
            let mut next = 0;
            while let Some(theirs) = self.theirs.pop_front_if(|it| it.address <= account.address) {
                let is_same = theirs.address == account.address;
                self.is_held &= is_same && theirs.next <= account.next;
                next = if is_same { theirs.next } else { 0 };
            }
            if account.next > next {
                let key = self.hasher.hash_one(account.address);
                let kept = self.beyond[shard_of(&account.address)]
                    .entry(key)
                    .or_insert(next);
                *kept = next.min(*kept);
            }
        }
        while self
            .theirs
            .pop_front_if(|it| shard_of(&it.address) < end)
            .is_some()
        {
            self.is_held = false;
        }
        Some(())
    }

    fn goes_beyond(&self, entry: &Entry, network: &Network) -> bool {
        entry.certified(network).into_iter().any(|run| {
            let last = &entry.transfers()[run.end - 1];
            let next = self.beyond[shard_of(&last.sender)].get(&self.hasher.hash_one(last.sender));
            next.is_some_and(|next| last.sequence >= *next)
        })
    }
}
