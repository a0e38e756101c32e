//! Reconciling: finding how much of our log a fetched checkpoint holds, while we go on voting.
//!
//! First the ledger is compared with the checkpoint, a few shards at a time. That shows whether we lack any
//! of it, and which accounts have gone beyond it. Then the log is read, up to the first transfer beyond it.
//!
//! The ledger moves on meanwhile, and that is safe. It only grows, so what it held once it holds still. And
//! only entries that had wholly settled before the comparison began are read, so it saw all their transfers.

use crate::{
    disk::{Disk, read_entry},
    tuning::jobs::RECORDS_PER_JOB,
};
use lantern_protocol::{Account, Address, Digest, Entry, Manifest, Network, decode, decode_chunk};
use lantern_safety::{Hasher, LogIndex, Map, SHARDS, shard_of};
use std::{collections::VecDeque, ops::Range};

#[derive(Debug)]
pub(crate) struct Reconciler {
    hasher: Hasher,
    manifest: Digest,
    /// The chunks that are yet to be read, and the accounts that have been read and not compared.
    chunks: Option<VecDeque<Digest>>,
    theirs: VecDeque<Account>,
    /// For each shard compared so far: the checkpoint's next sequence, of each account that is beyond it. The
    /// key is a hash, to save memory. Of two that collide the lower is kept, which only keeps more log.
    beyond: Vec<Map<u64, u64>>,
    is_held: bool,
    /// Kept only for an archive.
    ahead: Option<Vec<(Address, u64)>>,
    unread: Range<u64>,
}

#[derive(Debug)]
pub(crate) enum Reconciled {
    Partly(Box<Reconciler>),
    Wholly {
        /// The checkpoint holds every transfer that was listed before this index.
        covered: LogIndex,
        /// Whether our ledger holds all of the checkpoint.
        is_held: bool,
        /// For an archive: the checkpoint's next sequence, of each account in which it is ahead of our ledger.
        ahead: Vec<(Address, u64)>,
    },
    /// A blob was damaged since it was stored.
    Lost,
}

impl Reconciler {
    /// Compares the `records`, which must be durable and have nothing parked, against the state with `manifest`.
    pub fn new(hasher: Hasher, manifest: Digest, records: Range<u64>, is_archive: bool) -> Self {
        Self {
            hasher,
            manifest,
            chunks: None,
            theirs: VecDeque::new(),
            beyond: Vec::new(),
            is_held: true,
            ahead: is_archive.then(Vec::new),
            unread: records,
        }
    }

    pub fn next_shard(&self) -> usize {
        self.beyond.len()
    }

    /// Compares `ours`, which are the shards up to `end`. Once all are compared, reads some of the log.
    pub fn reconcile(
        mut self: Box<Self>,
        ours: Vec<Account>,
        end: usize,
        network: &Network,
        disk: &dyn Disk,
    ) -> Reconciled {
        if self.next_shard() < SHARDS {
            return self
                .compare(ours, end, disk)
                .map_or(Reconciled::Lost, |()| Reconciled::Partly(self));
        }

        // A record that cannot be read is kept, as one that goes beyond the checkpoint would be.
        let is_news = |&index: &u64| match read_entry(disk, LogIndex(index)) {
            Ok(entry) => entry.is_some_and(|entry| self.goes_beyond(&entry, network)),
            Err(_) => true,
        };
        let stop = self
            .unread
            .end
            .min(self.unread.start + RECORDS_PER_JOB as u64);
        let covered = match (self.unread.start..stop).find(is_news) {
            Some(first_news) => first_news,
            None if self.unread.start + RECORDS_PER_JOB as u64 > self.unread.end => self.unread.end,
            None => {
                self.unread.start = stop;
                return Reconciled::Partly(self);
            }
        };

        disk.sync_blobs();
        Reconciled::Wholly {
            covered: LogIndex(covered),
            is_held: self.is_held,
            ahead: self.ahead.unwrap_or_default(),
        }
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
        ours.sort_by_key(Account::lane);
        for account in ours {
            let first = account.lane().first();
            let mut next = first;
            while let Some(theirs) = self
                .theirs
                .pop_front_if(|theirs| theirs.lane() <= account.lane())
            {
                let is_same = theirs.lane() == account.lane();
                if !is_same || theirs.next > account.next {
                    self.note_ahead(&theirs);
                }
                next = if is_same { theirs.next } else { first };
            }
            if account.next > next {
                let key = self.hasher.hash_one(account.lane());
                let kept = self.beyond[shard_of(&account.address)]
                    .entry(key)
                    .or_insert(next);
                *kept = next.min(*kept);
            }
        }

        // Any account of theirs that is left in these shards is one that we lack.
        while let Some(theirs) =
            (self.theirs).pop_front_if(|theirs| shard_of(&theirs.address) < end)
        {
            self.note_ahead(&theirs);
        }
        Some(())
    }

    fn note_ahead(&mut self, theirs: &Account) {
        self.is_held = false;
        if let Some(ahead) = &mut self.ahead {
            ahead.push((theirs.address, theirs.next));
        }
    }

    fn goes_beyond(&self, entry: &Entry, network: &Network) -> bool {
        entry.certified(network).into_iter().any(|run| {
            let last = &entry.transfers()[run.end - 1];
            let next = self.beyond[shard_of(&last.sender)].get(&self.hasher.hash_one(last.lane()));
            next.is_some_and(|next| last.sequence >= *next)
        })
    }
}
