//! A checkpoint and the entries on top of it, settled by a validator's own rules.

use crate::{source::Entries, states::States};
use anyhow::{Result, ensure};
use lantern_protocol::{
    Account, Address, Digest, Entry, Lane, Network, SecretKey, Slot, State, Transfer, Verify as _,
    encode,
};
use lantern_safety::{
    Hasher, Hints, Permit, Record, Replay, Row, Rows, SHARDS, Safety, Setup, WallTime,
};
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

type Fingerprint = [u8; 16];

pub struct Ledger<'a> {
    network: &'a Network,
    replay: Replay,
    /// The transfer in each slot above the checkpoint.
    seen: HashMap<Fingerprint, Fingerprint>,
}

/// What came of some entries.
#[derive(Default)]
pub struct Taken {
    pub added: u64,
    pub refused: u64,
    pub is_any_ours: bool,
}

pub struct Ended {
    pub balances: Vec<(Address, u64)>,
    pub transfers: u64,
    pub missing: u64,
    pub unfunded: Vec<Transfer>,
}

impl<'a> Ledger<'a> {
    /// Begins on `state`, if all its blobs are there.
    pub fn load(network: &'a Network, state: &State, states: &States) -> Option<Self> {
        let manifest = states.manifest(state)?;
        let mut replay = Replay::new(keyless(network), state.accounts, Default::default());
        replay.load_accounts(|load| {
            (manifest.par_iter()).try_for_each(|name| states.chunk(name).map(|rows| load(&rows)))
        })?;
        Some(Self {
            network,
            replay,
            seen: HashMap::new(),
        })
    }

    /// Verifies and settles `entries`. Every store has much the same ones, so those with no news are passed over first.
    pub fn take(&mut self, entries: Entries) -> Result<Taken> {
        let mut taken = Taken::default();
        let (network, ledger, seen) = (self.network, self.replay.ledger(), &self.seen);
        let is_known = |transfer: &Transfer| match seen.get(&slot_of(transfer)) {
            Some(known) => *known == fingerprint(&transfer.id()),
            None => transfer.sequence < ledger.next(&transfer.lane()),
        };
        let judge = |entry: Option<Entry>| match entry? {
            entry if entry.transfers().iter().all(is_known) => Some(None),
            entry => entry.verify(network).ok().map(|()| Some(entry)),
        };
        for judged in entries.into_par_iter().map(judge).collect::<Vec<_>>() {
            taken.refused += u64::from(judged.is_none());
            taken.is_any_ours |= judged.is_some();
            if let Some(Some(entry)) = judged {
                taken.added += self.settle(entry)?;
            }
        }
        Ok(taken)
    }

    /// Returns how many of the entry's transfers are new.
    fn settle(&mut self, entry: Entry) -> Result<u64> {
        let before = self.seen.len();
        for leaf in entry.certified(self.network).into_iter().flatten() {
            let transfer = &entry.transfers()[leaf];
            let (slot, id) = (slot_of(transfer), fingerprint(&transfer.id()));
            if transfer.sequence >= self.replay.ledger().next(&transfer.lane()) {
                self.seen.entry(slot).or_insert(id);
            }
            ensure!(
                self.seen.get(&slot).is_none_or(|known| *known == id),
                "two transfers are certified for sequence {} of {}, so the sources hold two histories; leave one out",
                transfer.sequence,
                transfer.sender
            );
        }
        let record = Record::Learnt(Arc::new(entry));
        let replayed = self.replay.record(record, |_| None, &mut NoHints);
        replayed.expect("a whole entry needs no other record");
        Ok((self.seen.len() - before) as u64)
    }

    /// Adds up each owner's rows. `signed` are rows of other checkpoints, which show what is missing.
    pub fn end(self, signed: impl Iterator<Item = Account>) -> Ended {
        let safety = self.replay.finish(WallTime::default());
        let ledger = safety.ledger();
        let parked = parked(&safety);

        // Each lane has sent at least as far as the furthest that anything shows.
        let mut furthest = BTreeMap::<Lane, u64>::new();
        let parked_ends = parked.iter().map(|it| (it.lane(), it.sequence + 1));
        for (lane, next) in signed.map(|it| (it.lane(), it.next)).chain(parked_ends) {
            if next > ledger.next(&lane) {
                let known = furthest.entry(lane).or_default();
                *known = next.max(*known);
            }
        }
        let beyond = (furthest.iter()).map(|(lane, next)| next - ledger.next(lane));
        let missing = beyond.sum::<u64>() - parked.len() as u64;

        let rows = (0..SHARDS).flat_map(|shard| ledger.shard(shard));
        let mut balances = Vec::from_iter(rows.map(|row| (row.address, row.balance)));
        balances.extend(parked.iter().map(|it| (it.recipient, 0)));
        balances.par_sort_unstable();
        balances.dedup_by(|(address, more), (owner, sum)| {
            *sum += if address == owner { *more } else { 0 };
            address == owner
        });

        let waited = parked.len();
        let unfunded = pay_over_gaps(&mut balances, parked);
        Ended {
            balances,
            transfers: ledger.transfers() + (waited - unfunded.len()) as u64,
            missing,
            unfunded,
        }
    }
}

/// The transfers that wait for a predecessor or a credit, in order of slot.
fn parked(safety: &Safety) -> Vec<Transfer> {
    let parked = safety.parked();
    let all = parked.entries().flat_map(|it| it.entry.transfers());
    let waiting = all.filter_map(|transfer| parked.get(transfer.slot()));
    let by_slot = BTreeMap::from_iter(waiting.map(|it| (it.slot(), *it)));
    by_slot.into_values().collect()
}

/// Pays each of `waiting` that its sender can afford, and returns the others. A lost predecessor leaves its money with the
/// sender, so it is no reason to break the promise of a later receipt.
fn pay_over_gaps(balances: &mut [(Address, u64)], mut waiting: Vec<Transfer>) -> Vec<Transfer> {
    loop {
        let before = waiting.len();
        waiting.retain(|transfer| {
            let place = |address| balances.binary_search_by_key(&address, |(it, _)| *it);
            match (place(transfer.sender), place(transfer.recipient)) {
                (Ok(from), Ok(to)) if from == to => false,
                (Ok(from), Ok(to)) if balances[from].1 >= transfer.amount => {
                    balances[from].1 -= transfer.amount;
                    balances[to].1 += transfer.amount;
                    false
                }
                _ => true,
            }
        });
        if waiting.len() == before {
            return waiting;
        }
    }
}

/// Replay wants a seat's key, though it signs and verifies nothing. So it gets a network in which a new key has seat 0.
fn keyless(network: &Network) -> Setup {
    let key = SecretKey::from_seed(&rand::random());
    let mut genesis = network.genesis().clone();
    genesis.validators[0].key = key.address();
    let [a, b, c, d] = rand::random();
    Setup {
        network: Arc::new(Network::new(genesis).expect("a key is as good as another")),
        me: 0,
        key,
        hasher: Hasher::with_seeds(a, b, c, d),
        secret: rand::random(),
        max_pinned: 0,
    }
}

fn slot_of(transfer: &Transfer) -> Fingerprint {
    fingerprint(&Digest::of(&[&encode(&transfer.slot())]))
}

fn fingerprint(hash: &Digest) -> Fingerprint {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

struct NoHints;

impl Hints for NoHints {
    fn rows(&mut self, _: &Safety, _: &[Transfer], _: usize) -> Rows {
        [Row::UNKNOWN; 2]
    }

    fn permit(&self, _: Slot) -> Option<Permit> {
        None
    }

    fn stake_address(&mut self, sender: &Address) -> Address {
        sender.stake_address()
    }
}
