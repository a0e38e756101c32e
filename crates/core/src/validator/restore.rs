//! Starting: a checkpoint's accounts, then the log on top.
//!
//! Replay runs the rules that wrote the log, without their checks. It may meet transfers that the
//! checkpoint already holds, and those do nothing. A restored validator never votes at once: it rejoins.

use super::{
    Base, Disk, Hasher, Map, Record, Validator,
    batches::Batches,
    feed::Feed,
    follow::{Follower, Peer},
    history::History,
    ledger::Ledger,
    locks::Locks,
    outbox::Outbox,
    outlines::Outlines,
    parked::Parked,
    post::Post,
    record::read_batch,
    settle::Learnt,
    stakes::StakeAddresses,
};
use crate::Time;
use lantern_protocol::{
    Account, Batch, Digest, Entry, Manifest, Network, SecretKey, State, ValidatorId, decode,
    decode_chunk,
};
use std::{collections::BTreeMap, sync::Arc};

/// How many batches are kept at hand for the certificates that follow them. Others are read again.
const BODIES: usize = 512;

/// What a validator is, apart from its disk.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The network.
    pub network: Arc<Network>,
    /// Its index in the committee.
    pub me: ValidatorId,
    /// The key that the genesis lists at that index.
    pub key: SecretKey,
    /// Secret random bytes, new for each start. They key its hash tables against flooding.
    pub entropy: [u8; 32],
    /// How many bytes of entries it has room for, while they wait for a predecessor or a credit.
    pub parked_bytes: usize,
}

/// The disk does not hold what it should. The store must be replaced by an empty one, and recover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the store is damaged: {0}")]
pub struct Damaged(pub &'static str);

/// A validator being rebuilt. Give it all the [`accounts`](Self::accounts) of its [`state`](Self::state),
/// then every [`record`](Self::record) from [`replay_from`](Self::replay_from) on, then
/// [`finish`](Self::finish). The driver must first have synced whatever it found in the log.
#[derive(Debug)]
pub struct Restore {
    validator: Validator,
    bodies: BTreeMap<u64, Arc<Batch>>,
    /// Whether the log vouches for itself: it has a standing, and no operator has since cast doubt on it.
    is_trusted: bool,
    /// Where an earlier start placed the jump to the base's checkpoint.
    jump: Option<u64>,
}

impl Restore {
    /// Begins on `base`, or on the genesis if there is none.
    pub fn new(identity: Identity, base: Option<Base>) -> Self {
        let Identity {
            network,
            me,
            key,
            entropy,
            parked_bytes,
        } = identity;
        assert_eq!(
            network.key(me),
            Some(&key.address()),
            "the key is this validator's"
        );
        let secret = |purpose: &[u8]| Digest::of(&[purpose, &entropy]).0;
        let [a, b, c, d]: [u64; 4] = decode(&secret(b"tables")).expect("32 bytes are four numbers");
        let first_id = decode(&secret(b"asks")[..8]).expect("eight bytes are a number");
        let fingerprints = secret(b"history");
        let hasher = Hasher::with_seeds(a, b, c, d);
        let state = base
            .as_ref()
            .map_or(network.genesis().state, |base| base.checkpoint.claim.state);
        let covered = base.as_ref().map_or(0, |base| base.covered);
        let mut outbox = Outbox::default();
        outbox.resume_at(covered);
        let validator = Validator {
            me,
            key,
            now: Time::default(),
            ledger: Ledger::new(hasher.clone(), state.accounts),
            stake_addresses: StakeAddresses::new(hasher.clone()),
            locks: Locks::new(hasher.clone()),
            forgotten: Default::default(),
            parked: Parked::new(hasher.clone(), network.size(), parked_bytes),
            contested: Map::with_hasher(hasher.clone()),
            unlogged_proofs: Vec::new(),
            history: History::new(
                hasher.clone(),
                fingerprints.first_chunk().expect("a hash has 16 bytes"),
            ),
            batches: Batches::new(hasher.clone()),
            recent: Default::default(),
            outlines: Outlines::new(hasher.clone()),
            feed: Feed::new(hasher.clone(), covered, state.transfers),
            follower: Follower::new(network.size()),
            finisher: Default::default(),
            reads: Vec::new(),
            waits: Default::default(),
            showing: Default::default(),
            standing: Default::default(),
            rejoin: None,
            joined_at: 0,
            replaying: true,
            base,
            room: Default::default(),
            queue_ms: 0,
            turns: Default::default(),
            checkpointer: Default::default(),
            installer: None,
            post: Post::new(network.size(), first_id),
            outbox,
            synced_at: 0,
            hasher,
            network,
        };
        Self {
            validator,
            bodies: BTreeMap::new(),
            is_trusted: false,
            jump: None,
        }
    }

    /// The state to load.
    pub fn state(&self) -> State {
        self.validator.state()
    }

    /// The index of the next record to replay.
    pub fn replay_from(&self) -> u64 {
        self.validator.outbox.end()
    }

    /// Loads the accounts of one chunk. Chunks come in order.
    pub fn accounts(&mut self, accounts: &[Account]) {
        accounts
            .iter()
            .for_each(|account| self.validator.ledger.insert(*account));
    }

    /// Takes note of the receipts in a record from before [`Self::replay_from`]. This is optional, and comes before
    /// any replay. A checkpoint can be seconds old, and a wallet may still be waiting for what it holds.
    pub fn recall(&mut self, index: u64, record: Record, disk: &dyn Disk) {
        let entry = match record {
            Record::Voted(signed, _) => return self.keep_body(index, signed.batch),
            Record::Certified(body, certificate) => match self.body(body, disk) {
                Some(batch) => Arc::new(Entry::Batch(batch, certificate)),
                None => return,
            },
            Record::Learnt(entry) => entry,
            _ => return,
        };
        for leaf in entry
            .certified(&self.validator.network)
            .into_iter()
            .flatten()
        {
            self.validator
                .history
                .push(&entry.transfers()[leaf], index, false);
        }
    }

    fn keep_body(&mut self, index: u64, batch: Arc<Batch>) {
        self.bodies.insert(index, batch);
        if self.bodies.len() > BODIES {
            self.bodies.pop_first();
        }
    }

    fn body(&self, index: u64, disk: &dyn Disk) -> Option<Arc<Batch>> {
        self.bodies
            .get(&index)
            .cloned()
            .or_else(|| read_batch(disk, index).ok())
    }

    /// Replays the next record.
    pub fn record(&mut self, record: Record, disk: &dyn Disk) -> Result<(), Damaged> {
        let (index, validator) = (self.replay_from(), &mut self.validator);
        validator.outbox.replayed(index, record.weight());
        match record {
            Record::Voted(signed, shortfalls) => {
                let transfers = signed.batch.transfers();
                let rows = validator.locate(transfers);
                validator.ledger.warm(
                    transfers
                        .iter()
                        .zip(rows)
                        .map(|(transfer, rows)| (&transfer.sender, rows.sender)),
                );
                for prefix in signed
                    .batch
                    .prefixes(&shortfalls)
                    .filter(|prefix| !prefix.is_empty())
                {
                    let next = validator
                        .ledger
                        .next(&signed.batch.transfers()[prefix.start].sender);
                    validator.lock_run(&signed, prefix, next);
                }
                self.keep_body(index, signed.batch);
            }
            Record::Certified(body, certificate) => {
                let batch = self
                    .body(body, disk)
                    .ok_or(Damaged("a certificate's batch is missing from the log"))?;
                self.entry(
                    index,
                    Arc::new(Entry::Batch(batch, certificate)),
                    Some(body),
                );
            }
            Record::Learnt(entry) => {
                if let Entry::Batch(batch, _) = &*entry {
                    self.keep_body(index, batch.clone());
                }
                self.entry(index, entry, None);
            }
            Record::Locks(locks) => {
                for lock in locks {
                    if lock.sequence() >= validator.ledger.next(&lock.signed.transfer.sender) {
                        validator.locks.restore(lock);
                    }
                }
            }
            Record::Proofs(proofs) => proofs
                .into_iter()
                .for_each(|proof| _ = validator.contest(proof)),
            Record::Cursors(cursors) => {
                let peers = validator.follower.peers.iter_mut().zip(cursors);
                peers.for_each(|(peer, (cursor, end))| *peer = Peer::resume(cursor, end));
            }
            Record::Standing(standing) => (validator.standing, self.is_trusted) = (standing, true),
            Record::Jump(to) => {
                self.jump = (to == validator.checkpoint_transfers()).then_some(index)
            }
            Record::Founded => self.is_trusted = true,
            Record::Suspect => self.is_trusted = false,
        }
        // Whatever replay counted was counted when it first happened.
        while self.validator.outbox.poll().is_some() {}
        Ok(())
    }

    fn entry(&mut self, index: u64, entry: Arc<Entry>, body: Option<u64>) {
        let validator = &mut self.validator;
        let certified = entry.certified(&validator.network);
        let listing = entry.listing_from(&certified);
        let learnt = Learnt {
            id: listing.id(),
            entry,
            index,
        };
        validator.absorb(&learnt, certified, None);
        validator.feed.push(index, learnt.id, listing, body);
        validator.recent.forget_before(u64::MAX);
    }

    /// The validator, about to rejoin.
    pub fn finish(self, now: Time) -> Validator {
        let mut validator = self.validator;
        (validator.now, validator.replaying) = (now, false);
        validator.post.hear_all(now.steady);
        let end = validator.outbox.end();
        if !self.is_trusted {
            validator.begin_recovery();
        } else {
            if !validator.standing.recovering {
                validator.standing.found.get_or_insert(end);
            }
            validator.begin_rejoin();
        }
        for sender in validator
            .locks
            .iter()
            .map(|(sender, _)| *sender)
            .collect::<Vec<_>>()
        {
            validator.make_overdue(sender);
            validator.bound_forgotten(sender);
        }
        if let Some(base) = validator
            .base
            .as_mut()
            .filter(|base| base.installed.is_pending())
        {
            // The log keeps its place until the next base does. A jump that moved would be reported twice.
            let jump = Record::Jump(base.installed.transfers);
            base.installed.index = self.jump.unwrap_or_else(|| validator.outbox.append(jump));
        }
        validator
    }
}

impl Validator {
    /// Restores from `disk` on one thread. `end` is the index after its last record.
    pub fn restore(
        identity: Identity,
        base: Option<Base>,
        disk: &dyn Disk,
        end: u64,
        now: Time,
    ) -> Result<Self, Damaged> {
        let mut restore = Restore::new(identity, base);
        let blob = |name: &Digest| {
            disk.blob(name)
                .ok_or(Damaged("a blob of the checkpoint is missing"))
        };
        let malformed = |_| Damaged("something in it is malformed");
        for chunk in decode::<Manifest>(&blob(&restore.state().manifest)?).map_err(malformed)? {
            restore.accounts(&decode_chunk(&blob(&chunk)?).map_err(malformed)?);
        }
        let record = |index| {
            let bytes = disk
                .record(index)
                .ok_or(Damaged("a record is missing from the log"))?;
            decode(&bytes).map_err(malformed)
        };
        for index in disk.first()..restore.replay_from() {
            record(index)
                .into_iter()
                .for_each(|record| restore.recall(index, record, disk));
        }
        for index in restore.replay_from()..end {
            restore.record(record(index)?, disk)?;
        }
        Ok(restore.finish(now))
    }
}
