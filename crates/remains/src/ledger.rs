//! A checkpoint and the entries on top of it, settled by a validator's own rules.

use crate::{history::History, source::Entries, states::States};
use anyhow::Result;
use lantern_protocol::{
    Account, Address, Entry, Header, Invalid, Lane, Network, SecretKey, Slot, State, Transfer,
    Verify as _,
};
use lantern_safety::{Hasher, Hints, Permit, Record, Replay, Row, Rows, SHARDS, Safety, Setup};
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

pub struct Ledger<'a> {
    network: &'a Network,
    replay: Replay,
}

/// What came of some entries.
#[derive(Default)]
pub struct Taken {
    pub added: u64,
    pub refused: Vec<Invalid>,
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
        Some(Self { network, replay })
    }

    /// Whether it could have come from a ledger that had the `earlier` row.
    pub fn follows(&self, earlier: &Account) -> bool {
        let ledger = self.replay.ledger();
        let has_sent = |row: &Account| {
            row.next >= earlier.next
                && row.next.cmp(&earlier.next) == row.debited.cmp(&earlier.debited)
        };
        (ledger.row(&earlier.lane(), Row::UNKNOWN)).is_some_and(has_sent)
            && (ledger.get(&earlier.address)).is_some_and(|it| it.credited() >= earlier.credited())
    }

    /// Whether a certificate for the slot of `transfer` would be news, and could exist.
    pub fn is_open(&self, transfer: &Transfer, history: &History) -> bool {
        let (ledger, lane) = (self.replay.ledger(), transfer.lane());
        transfer.sequence >= ledger.next(&lane)
            && !ledger.is_spent(&lane)
            && !history.has_slot(transfer)
    }

    /// Verifies and settles the `entries` of that `source`. Every store has much the same ones, so those with no news are
    /// passed over first.
    pub fn take(
        &mut self,
        entries: Entries,
        source: usize,
        history: &mut History,
    ) -> Result<Taken> {
        let (mut taken, network) = (Taken::default(), self.network);
        let judge = |entry: Option<Entry>| {
            let entry = entry.ok_or(Invalid::Encoding)?;
            let header = header_of(&entry);
            match entry.transfers().iter().all(|it| history.has(it, &header)) {
                true => Ok(None),
                false => entry.verify(network).map(|()| Some(entry)),
            }
        };
        for judged in entries.into_par_iter().map(judge).collect::<Vec<_>>() {
            taken.is_any_ours |= judged.is_ok();
            match judged {
                Ok(Some(entry)) => taken.added += self.settle(entry, source, history)?,
                Ok(None) => {}
                Err(invalid) => taken.refused.push(invalid),
            }
        }
        Ok(taken)
    }

    /// Returns how many of the entry's transfers are new.
    fn settle(&mut self, entry: Entry, source: usize, history: &mut History) -> Result<u64> {
        let (header, mut added) = (header_of(&entry), 0);
        for leaf in entry.certified(self.network).into_iter().flatten() {
            let transfer = &entry.transfers()[leaf];
            let is_settled = transfer.sequence < self.replay.ledger().next(&transfer.lane());
            added += u64::from(history.add(transfer, &header, is_settled, source)?);
        }
        let record = Record::Learnt(Arc::new(entry));
        let replayed = self.replay.record(record, |_| None, &mut NoHints);
        replayed.expect("a whole entry needs no other record");
        Ok(added)
    }

    /// Adds up each owner's rows. `signed` are rows of other checkpoints, which show what is missing.
    pub fn end(self, signed: impl Iterator<Item = Account>) -> Ended {
        let safety = self.replay.finish();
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
        let missing = beyond.fold(0, u64::saturating_add) - parked.len() as u64;

        let rows = || (0..SHARDS).flat_map(|shard| ledger.shard(shard));
        let mut balances = Vec::from_iter(rows().map(|row| (row.address, row.balance)));
        balances.extend(parked.iter().map(|it| (it.recipient, 0)));
        add_up(&mut balances);

        let lanes = rows().map(Account::lane);
        let stakes = first_stakes(lanes.chain(parked.iter().map(Transfer::lane)));
        let waited = parked.len();
        let unfunded = pay_over_gaps(&mut balances, parked);
        for (address, _) in &mut balances {
            *address = *stakes.get(address).unwrap_or(address);
        }
        add_up(&mut balances);
        Ended {
            balances,
            transfers: ledger.transfers() + (waited - unfunded.len()) as u64,
            missing,
            unfunded,
        }
    }
}

/// Leaves one row for each address, in order.
fn add_up(balances: &mut Vec<(Address, u64)>) {
    balances.par_sort_unstable();
    balances.dedup_by(|(address, more), (owner, sum)| {
        *sum += if address == owner { *more } else { 0 };
        address == owner
    });
}

/// For the stake of each of `lanes` but the first: that of its owner's first, in which every account begins again.
fn first_stakes(lanes: impl Iterator<Item = Lane>) -> HashMap<Address, Address> {
    let later = lanes.filter(|lane| lane.number > 0);
    (later.map(|lane| (lane.stake_address(), lane.owner.stake_address()))).collect()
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

fn header_of(entry: &Entry) -> Header {
    match entry {
        Entry::Batch(_, certificate) => certificate.header,
        Entry::Receipt(run) => run.receipt().certificate.header,
    }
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
