//! Reconciling: finding how much of our log a fetched checkpoint holds, while we go on voting.
//!
//! First the ledger is compared with the checkpoint, a few shards at a time. That shows whether we lack any
//! of it, and which accounts have gone beyond it. Then the log is read, up to the first transfer beyond it.
//!
//! The ledger moves on meanwhile, and that is safe. It only grows, so what it held once it holds still. And
//! only entries that had wholly settled before the comparison began are read, so it saw all their transfers.
//!
//! Our own checkpoint is compared with it too. An accepted loss breaks the chain, and a checkpoint of the history that was
//! given up would reverse all that has settled since. Where the disk has damaged ours, the log must show instead that it holds
//! each slot at which the ledger goes beyond the checkpoint.
//!
//! After an attack the log can take hours to read. So if the checkpoint holds our private snapshot, reading begins at that.

use super::{
    shards::{in_order, side_by_side},
    state_rows::StateRows,
};
use crate::{
    disk::{Disk, PrivateSnapshot, read_entry},
    tuning::jobs::RECORDS_PER_JOB,
};
use lantern_protocol::{Account, Address, Digest, Entry, Network, Slot};
use lantern_safety::{Hasher, LentShard, LogIndex, Map, SHARDS, shard_of};
use std::{collections::BTreeSet, ops::Range};

#[derive(Debug)]
pub(crate) struct Reconciler {
    hasher: Hasher,
    theirs: StateRows,
    /// Our own checkpoint, unless we have none or it is damaged.
    snapshot: Option<StateRows>,
    /// If it is damaged: the first slot beyond the checkpoint, of each lane since, until an entry is found for it.
    unproved: Option<BTreeSet<Slot>>,
    /// Our private snapshot and its place in the log, while the checkpoint seems to hold it.
    private: Option<(StateRows, LogIndex)>,
    /// For each shard compared so far: the checkpoint's next sequence, of each account that is beyond it. The
    /// key is a hash, to save memory. Of two that collide the lower is kept, which only keeps more log.
    beyond: Vec<Map<u64, u64>>,
    is_held: bool,
    /// Kept only for an archive.
    ahead: Option<Vec<(Address, u64)>>,
    unread: Range<u64>,
    /// The records that are yet to be searched for the `unproved`.
    unsearched: Range<u64>,
}

/// How one shard differs from the checkpoint. The fields are as in [`Reconciler`].
struct Difference {
    beyond: Map<u64, u64>,
    is_held: bool,
    ahead: Vec<(Address, u64)>,
    unproved: Vec<Slot>,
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
    /// It lacks transfers that our own checkpoint has, or does not add up to the supply.
    Forked,
}

impl Reconciler {
    /// Compares the `records`, which must be durable and have nothing parked, against the state with `manifest`.
    pub fn new(
        hasher: Hasher,
        manifest: Digest,
        snapshot: Option<Digest>,
        private: Option<&PrivateSnapshot>,
        records: Range<u64>,
        is_archive: bool,
    ) -> Self {
        Self {
            hasher,
            theirs: StateRows::new(manifest),
            snapshot: snapshot.map(StateRows::new),
            unproved: None,
            private: private.map(|it| (StateRows::new(it.state.manifest), it.from)),
            unsearched: records.start..records.end,
            beyond: Vec::new(),
            is_held: true,
            ahead: is_archive.then(Vec::new),
            unread: records,
        }
    }

    pub fn next_shard(&self) -> usize {
        self.beyond.len()
    }

    /// Says where the log ends as the next shards are lent. Returns whether the next step needs all of it to be durable.
    pub fn reach(&mut self, end: LogIndex) -> bool {
        if self.next_shard() < SHARDS {
            self.unsearched.end = end.0;
        }
        self.unproved.is_some()
    }

    /// Compares `ours`, which are the next shards. Once all are compared, reads some of the log.
    pub fn reconcile(
        mut self: Box<Self>,
        ours: Vec<LentShard>,
        network: &Network,
        disk: &dyn Disk,
    ) -> Reconciled {
        if self.next_shard() < SHARDS {
            return self.compare(&ours, disk);
        }
        // Every honest signer has checked this, but retired keys can sign anything.
        if self.theirs.supply != network.genesis().supply.into() {
            return Reconciled::Forked;
        }

        if let Some((_, from)) = self.private.take() {
            self.unread.start = from.0.min(self.unread.end);
            self.unproved = None;
        }
        if self
            .unproved
            .as_ref()
            .is_some_and(|slots| !slots.is_empty())
        {
            return self.search(network, disk);
        }
        self.unproved = None;

        // A record that cannot be read is kept, as one that goes beyond the checkpoint would be.
        let start = self.unread.start;
        let is_news = |nth, disk: &dyn Disk| match read_entry(disk, LogIndex(start + nth as u64)) {
            Ok(entry) => entry.is_some_and(|entry| self.goes_beyond(&entry, network)),
            Err(_) => true,
        };
        let stop = self
            .unread
            .end
            .min(self.unread.start + RECORDS_PER_JOB as u64);
        let news = side_by_side(disk, (stop - start) as usize, is_news);
        let covered = match (start..stop).find(|index| news[(index - start) as usize]) {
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

    /// Strikes off the `unproved` slots that the next records certify.
    fn search(mut self: Box<Self>, network: &Network, disk: &dyn Disk) -> Reconciled {
        if self.unsearched.is_empty() {
            return Reconciled::Forked;
        }
        let unproved = self.unproved.as_mut().expect("some are sought");
        for index in self.unsearched.by_ref().take(RECORDS_PER_JOB) {
            if let Ok(Some(entry)) = read_entry(disk, LogIndex(index)) {
                for leaf in entry.certified(network).into_iter().flatten() {
                    unproved.remove(&entry.transfers()[leaf].slot());
                }
            }
        }
        Reconciled::Partly(self)
    }

    fn compare(mut self: Box<Self>, ours: &[LentShard], disk: &dyn Disk) -> Reconciled {
        let (start, end) = (self.next_shard(), self.next_shard() + ours.len());
        if self.theirs.read_to(end, disk).is_none() {
            return Reconciled::Lost;
        }
        // Installing is how a damaged checkpoint is replaced, so that must not stand in its way.
        if let Some(snapshot) = &mut self.snapshot {
            match self.theirs.extends(snapshot, start..end, disk) {
                Some(true) => {}
                Some(false) => return Reconciled::Forked,
                None => (self.snapshot, self.unproved) = (None, Some(BTreeSet::new())),
            }
        }
        (self.private)
            .take_if(|(rows, _)| self.theirs.extends(rows, start..end, disk) != Some(true));

        for shard in side_by_side(disk, ours.len(), |nth, _| {
            self.compare_shard(start + nth, &ours[nth])
        }) {
            self.beyond.push(shard.beyond);
            self.is_held &= shard.is_held;
            if let Some(unproved) = &mut self.unproved {
                unproved.extend(shard.unproved);
            }
            if let Some(ahead) = &mut self.ahead {
                ahead.extend(shard.ahead);
            }
        }
        self.theirs.forget_before(end);
        Reconciled::Partly(self)
    }

    fn compare_shard(&self, shard: usize, ours: &LentShard) -> Difference {
        let mut theirs = self.theirs.of(shard).peekable();
        let (mut beyond, mut is_held, mut ahead) =
            (Map::with_hasher(self.hasher.clone()), true, Vec::new());
        let mut unproved = Vec::new();
        let mut note_ahead = |theirs: &Account| {
            is_held = false;
            ahead.extend(
                self.ahead
                    .is_some()
                    .then_some((theirs.address, theirs.next)),
            );
        };

        for account in in_order(ours) {
            let first = account.lane().first();
            let mut next = first;
            while let Some(theirs) = theirs.next_if(|theirs| theirs.lane() <= account.lane()) {
                let is_same = theirs.lane() == account.lane();
                if !is_same || theirs.next > account.next {
                    note_ahead(theirs);
                }
                next = if is_same { theirs.next } else { first };
            }
            if account.next > next {
                let kept = beyond
                    .entry(self.hasher.hash_one(account.lane()))
                    .or_insert(next);
                *kept = next.min(*kept);
                unproved.extend(self.unproved.as_ref().map(|_| account.lane().slot(next)));
            }
        }

        // Any account of theirs that is left is one that we lack.
        theirs.for_each(note_ahead);
        Difference {
            beyond,
            is_held,
            ahead,
            unproved,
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
