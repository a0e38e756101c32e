//! Starting from the disk, and making sure that pruning it loses nothing (invariant 5, P2).
//!
//! The disk holds a checkpoint's accounts, and the log on top of them. Replay runs the code that wrote each record,
//! without its checks. It may meet transfers that the checkpoint already holds, and those do nothing.
//!
//! A checkpoint holds only accounts. So before the log below one is pruned, everything else that only those records
//! hold is logged again: the fence, the parked transfers, the locks and the proofs of equivocation.

use crate::{
    CertifiedEntry, Cursors, Hasher, Instant, Known, Ledger, Locks, LogIndex, Parked, Record,
    Safety, Wal, WallTime,
    equivocation::Equivocations,
    settle::Origin,
    state::{history::History, prefetch::Prefetcher, stakes::StakeAddresses},
};
use lantern_protocol::{
    Account, Batch, Entry, EntryId, Equivocation, Listing, Network, SecretKey, ValidatorId,
};
use std::sync::Arc;

/// This keeps a record of locks under 1.4 MB, well within what the store takes.
const LOCKS_PER_RECORD: usize = 4096;

/// What a validator is, apart from its disk.
#[derive(Debug)]
pub struct Setup {
    /// The network.
    pub network: Arc<Network>,
    /// Its index in the committee.
    pub me: ValidatorId,
    /// The key that the genesis lists at that index.
    pub key: SecretKey,
    /// The hasher for its tables.
    pub hasher: Hasher,
    /// Secret random bytes, new for each start, which key the fingerprints of settled transfers.
    pub secret: [u8; 16],
    /// The sizes of its caches.
    pub caches: CacheSizes,
}

/// How much to remember, of what can be forgotten without harm.
#[derive(Clone, Copy, Debug)]
pub struct CacheSizes {
    /// How many generations of settled slots are remembered. Each has up to 700,000.
    pub history_generations: usize,
    /// The most transfers in the batches that locks refer into, before the oldest locks are copied out.
    pub pinned_transfers: usize,
    /// How many senders' stake addresses are remembered.
    pub stake_addresses: usize,
}

/// An entry that is in the log, as the feed needs to know it.
#[derive(Debug)]
pub struct Listed {
    /// The index of its record.
    pub index: LogIndex,
    /// Its id.
    pub id: EntryId,
    /// How a feed names it.
    pub listing: Listing,
    /// The earlier record that holds its batch, if its own does not.
    pub batch_record: Option<LogIndex>,
}

/// The log holds a certificate, and not the batch that it is for.
#[derive(Debug, PartialEq, Eq)]
pub struct MissingBatch;

/// A [`Safety`] that is being rebuilt. It can sign nothing.
#[derive(Debug)]
pub struct Replay {
    safety: Safety,
    is_trusted: bool,
}

impl Replay {
    /// Begins on a checkpoint that has about this many `accounts`, and whose log is replayed `from` that index.
    pub fn new(setup: Setup, accounts: u64, from: LogIndex) -> Self {
        let Setup {
            network,
            me,
            key,
            hasher,
            secret,
            caches,
        } = setup;
        assert_eq!(
            network.key(me),
            Some(&key.address()),
            "the key is this validator's"
        );

        let safety = Safety {
            ledger: Ledger::new(hasher.clone(), accounts),
            locks: Locks::new(hasher.clone(), caches.pinned_transfers),
            parked: Parked::new(hasher.clone(), network.size()),
            history: History::new(hasher.clone(), &secret, caches.history_generations),
            equivocations: Equivocations::new(hasher.clone()),
            forgotten: Default::default(),
            stake_addresses: StakeAddresses::new(hasher, caches.stake_addresses),
            expected: None,
            recovery: Default::default(),
            chain: Default::default(),
            wal: Wal::new(from),
            network,
            me,
            key,
        };
        Self {
            safety,
            is_trusted: false,
        }
    }

    /// The index of the next record to replay.
    pub fn next_index(&self) -> LogIndex {
        self.safety.wal.end()
    }

    /// Whether the log so far can be relied on: it has an operator's first record or a recovery state, and no operator
    /// has cast doubt on it since. If it ends untrusted, as an empty one does, the validator must recover.
    pub fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    /// Loads some of the checkpoint's accounts. All of them come before any record.
    pub fn load_accounts(&mut self, accounts: &[Account]) {
        for account in accounts {
            self.safety.ledger.insert(*account);
        }
    }

    /// Notes where the receipts are for an `entry` that the checkpoint already holds. They get no new votes.
    pub fn recall(&mut self, index: LogIndex, entry: &Entry) {
        for leaf in entry.certified(&self.safety.network).into_iter().flatten() {
            let transfer = &entry.transfers()[leaf];
            self.safety.history.push(transfer, index, false);
        }
    }

    /// Replays the next record. `batch_at` finds the batch in an earlier one. Returns the entry, if the record is one.
    pub fn record(
        &mut self,
        record: Record,
        batch_at: impl FnOnce(LogIndex) -> Option<Arc<Batch>>,
    ) -> Result<Option<Listed>, MissingBatch> {
        let safety = &mut self.safety;
        let index = safety.wal.replayed(&record);

        match record {
            Record::Voted(signed, shortfalls) => {
                let transfers = signed.batch.transfers();
                let rows = safety.take_rows(&signed.batch);
                let mut prefetcher = Prefetcher::for_voting(transfers, &rows, 0);

                let prefixes = signed.batch.prefixes(&shortfalls);
                for prefix in prefixes.filter(|prefix| !prefix.is_empty()) {
                    prefetcher.advance(safety, prefix.start);
                    let next = safety.ledger.next(&transfers[prefix.start].sender);
                    safety.lock_run(Instant::ZERO, &signed, prefix, next);
                }
            }
            Record::Certified(batch_record, certificate) => {
                let batch = batch_at(batch_record).ok_or(MissingBatch)?;
                let entry = Arc::new(Entry::Batch(batch, certificate));
                return Ok(Some(self.entry(index, entry, Some(batch_record))));
            }
            Record::Learnt(entry) => return Ok(Some(self.entry(index, entry, None))),
            Record::Locks(locks) => {
                for lock in locks {
                    if lock.sequence() >= safety.ledger.next(&lock.signed.transfer.sender) {
                        safety.locks.restore(lock);
                    }
                }
            }
            Record::Proofs(proofs) => {
                for proof in proofs {
                    safety.keep_equivocation(proof);
                }
            }
            Record::Recovery(state) => {
                safety.recovery.state = state;
                self.is_trusted = true;
            }
            Record::Founded => self.is_trusted = true,
            Record::Suspect => self.is_trusted = false,
            // These are the caller's.
            Record::Cursors(_) | Record::Jump(_) => {}
        }
        Ok(None)
    }

    fn entry(
        &mut self,
        index: LogIndex,
        entry: Arc<Entry>,
        batch_record: Option<LogIndex>,
    ) -> Listed {
        let safety = &mut self.safety;
        let certified = CertifiedEntry::new(&safety.network, entry);
        let settled = safety.apply_entry(certified, index, Known::default(), Origin::Replay);

        // The checkpoint holds these transfers already, but only this record has their receipts.
        for &leaf in &settled.repeated {
            let transfer = &settled.entry.entry.transfers()[usize::from(leaf)];
            safety.history.push(transfer, index, false);
        }

        Listed {
            index,
            id: settled.entry.id,
            listing: settled.listing,
            batch_record,
        }
    }

    /// Ends the replay. The validator does not vote until it has [joined](Safety::try_join).
    pub fn finish(self, now: WallTime) -> Safety {
        let mut safety = self.safety;
        if self.is_trusted {
            safety.begin_restart();
        } else {
            safety.begin_recovery(now);
        }

        let senders: Vec<_> = safety.locks.iter().map(|(sender, _)| *sender).collect();
        for sender in senders {
            safety.bound_forgotten(sender);
        }
        safety
    }
}

impl Safety {
    /// The first half of preparing to prune the records before `covered`: logs again the recovery state, the caller's
    /// `cursors`, and each of those records' entries that still has a transfer parked. Returns those entries.
    pub fn relog_state(&mut self, covered: LogIndex, cursors: Cursors) -> Vec<Listed> {
        self.log_recovery_state();
        self.log_cursors(cursors);

        let parked = self.parked.entries();
        let mut relogged = Vec::new();
        for parked in parked.filter(|parked| parked.index < covered) {
            relogged.push(Listed {
                index: self.wal.append(Record::Learnt(parked.entry.clone())),
                id: parked.id,
                listing: parked.entry.listing(&self.network),
                batch_record: None,
            });
        }
        relogged
    }

    /// The second half: logs again every lock and every proof of equivocation.
    ///
    /// These can last for ever, and be many. So this half is apart, to be done only once a checkpoint is certain.
    /// The old records may be pruned when the records of both halves are durable.
    pub fn relog_locks(&mut self) {
        let mut locks = (self.locks.iter())
            .flat_map(|(_, locked)| locked.iter())
            .map(|lock| lock.into_owned())
            .peekable();
        while locks.peek().is_some() {
            let chunk = locks.by_ref().take(LOCKS_PER_RECORD).collect();
            self.wal.append(Record::Locks(chunk));
        }
        drop(locks);

        let proofs: Vec<_> = self.equivocations.by_sender.values().copied().collect();
        self.log_equivocations(&proofs);
    }

    /// About how many bytes [`Self::relog_locks`] would write now. The disk must keep that much free.
    pub fn relog_bytes(&self) -> u64 {
        (self.locks.bytes() + self.contested_accounts() * size_of::<Equivocation>()) as u64
    }

    /// Logs how far the caller has followed its peers.
    pub fn log_cursors(&mut self, cursors: Cursors) {
        self.wal.append(Record::Cursors(cursors));
    }

    /// Logs that the records from here on lie on a downloaded checkpoint of this many `transfers`.
    pub fn log_jump(&mut self, transfers: u64) -> LogIndex {
        self.wal.append(Record::Jump(transfers))
    }
}

#[cfg(test)]
mod tests;
