//! Computing the state at a cut, off the validator's thread, while its ledger moves on.
//!
//! The builder borrows the ledger a few shards at a time, each with all that has settled since the last.
//! It undoes that, and whatever had settled before but lies beyond the cut. What remains is the ledger of
//! one set of certified transfers. If that leaves a balance negative, the cut holds a
//! debit without the credit that funded it, and no state is signed.

use super::shards::{in_order, side_by_side};
use crate::{
    disk::Disk,
    replica::{Step, Unfetched},
};
use lantern_protocol::{
    Account, Address, ChunkWriter, Digest, EncodedAccounts, Entry, EntryId, Lane, Leaves, Network,
    Slot, State, Transfer,
};
use lantern_safety::{Hasher, LentShard, Map, SHARDS, WallTime, shard_of};
use std::{collections::BTreeMap, sync::Arc};

/// One side of a transfer that is to be undone.
#[derive(Clone, Copy, Debug)]
struct Undo {
    address: Address,
    amount: u64,
    /// The number of the lane that it debits. A credit has none.
    debits: Option<u16>,
}

/// A cut, with the entries that it names.
#[derive(Debug, Default)]
pub(crate) struct Hint {
    pub undoable: Vec<Step>,
    pub listed: BTreeMap<EntryId, Arc<Entry>>,
    pub unfetched: Vec<Unfetched>,
    /// The last slot of each receipt that was never fetched.
    pub passed_receipts: Vec<Slot>,
    pub parked: Vec<Slot>,
}

/// Some shards of the ledger, for the state at the cut that has this `time`.
#[derive(Debug)]
pub(crate) struct Slice {
    pub time: WallTime,
    /// All that settled since the last slice.
    pub steps: Vec<Step>,
    /// The next shards, as they were after those.
    pub shards: Vec<LentShard>,
    pub can_wait: bool,
}

#[derive(Debug)]
pub(crate) struct Builder {
    network: Arc<Network>,
    hasher: Hasher,
    hint: Option<Hint>,
    undo: Vec<Vec<Undo>>,
    next_shard: usize,
    writer: ChunkWriter,
}

#[derive(Debug)]
pub(crate) enum Built {
    Partly(Box<Builder>),
    /// The state, with its blobs durable, unless the cut left a balance negative.
    Wholly(Option<State>),
}

impl Builder {
    pub fn new(network: Arc<Network>, hasher: Hasher, hint: Hint) -> Self {
        let writer = ChunkWriter::new(network.parameters().chunk_accounts);
        Self {
            network,
            hasher,
            hint: Some(hint),
            undo: vec![Vec::new(); SHARDS],
            next_shard: 0,
            writer,
        }
    }

    pub fn next_shard(&self) -> usize {
        self.next_shard
    }

    /// Writes out the next slice.
    pub fn build(mut self: Box<Self>, slice: Slice, disk: &dyn Disk) -> Built {
        let Slice { steps, shards, .. } = slice;
        if let Some(hint) = self.hint.take() {
            self.undo_beyond(&hint);
        }
        steps
            .iter()
            .flat_map(Step::settled)
            .for_each(|transfer| self.undo(transfer));

        let start = self.next_shard;
        self.next_shard += shards.len();
        let undo = Vec::from_iter(
            self.undo[start..self.next_shard]
                .iter_mut()
                .map(std::mem::take),
        );
        let encoded = side_by_side(disk, shards.len(), |nth, _| {
            encode(&shards[nth], &undo[nth])
        });
        let Some(encoded) = Option::<Vec<_>>::from_iter(encoded) else {
            return Built::Wholly(None);
        };
        self.writer.extend(&encoded, |chunks| {
            side_by_side(disk, chunks.len(), |nth, disk| {
                let name = Digest::of(&[&chunks[nth]]);
                disk.put_blob(&name, &chunks[nth]);
                name
            })
        });
        if self.next_shard < SHARDS {
            return Built::Partly(self);
        }

        assert_eq!(
            self.writer.supply(),
            self.network.genesis().supply.into(),
            "the supply never changes"
        );
        let state = self
            .writer
            .finish(&mut |name, bytes| disk.put_blob(&name, bytes));
        disk.sync_blobs();
        Built::Wholly(Some(state))
    }

    /// The cut holds each account's transfers up to the last that a listed entry certifies, short of any
    /// that the proposer had parked.
    fn undo_beyond(&mut self, hint: &Hint) {
        let mut frontier: Map<Lane, u64> = Map::with_hasher(self.hasher.clone());
        let undoable = || hint.undoable.iter().flat_map(Step::settled);

        // What settled from a listed entry is within the cut, unless its lane is parked. That leaves few lanes in doubt.
        let unlisted =
            (hint.undoable.iter()).filter(|step| !hint.listed.contains_key(&step.entry.id));
        let in_doubt = unlisted.flat_map(Step::settled).map(Transfer::lane);
        frontier.extend(
            in_doubt
                .chain(hint.parked.iter().map(Slot::lane))
                .map(|lane| (lane, 0)),
        );
        let mut advance = |certified: &Transfer| {
            if let Some(next) = frontier.get_mut(&certified.lane()) {
                *next = (certified.sequence + 1).max(*next);
            }
        };

        for entry in hint.listed.values() {
            entry
                .certified(&self.network)
                .into_iter()
                .for_each(|run| advance(&entry.transfers()[run.end - 1]));
        }

        // Each leaf only once: a Byzantine proposer can make up any number of certified sets for a batch, and name them all.
        let mut unseen = Map::with_hasher(self.hasher.clone());
        for Unfetched {
            batch,
            certified_set,
            ..
        } in &hint.unfetched
        {
            let unseen = unseen
                .entry(certified_set.header)
                .or_insert_with(|| Leaves::all(&certified_set.header));
            for leaf in certified_set.covered(unseen.clone()) {
                unseen.remove(leaf);
                advance(&batch.transfers()[leaf]);
            }
        }

        for last in &hint.passed_receipts {
            frontier
                .entry(last.lane())
                .and_modify(|next| *next = last.sequence.saturating_add(1).max(*next));
        }

        for slot in &hint.parked {
            frontier
                .entry(slot.lane())
                .and_modify(|next| *next = slot.sequence.min(*next));
        }

        undoable()
            .filter(|transfer| {
                frontier
                    .get(&transfer.lane())
                    .is_some_and(|next| transfer.sequence >= *next)
            })
            .for_each(|transfer| self.undo(transfer));
    }

    fn undo(&mut self, transfer: &Transfer) {
        let amount = transfer.amount;
        let debit = (transfer.sender, Some(transfer.lane().number));
        for (address, debits) in [debit, (transfer.recipient, None)] {
            // A shard that was copied before the transfer settled never saw it.
            if shard_of(&address) >= self.next_shard {
                self.undo[shard_of(&address)].push(Undo {
                    address,
                    amount,
                    debits,
                });
            }
        }
    }
}

/// The rows of `shard` once `undo` is undone, unless that leaves a balance negative.
fn encode(shard: &LentShard, undo: &[Undo]) -> Option<EncodedAccounts> {
    let mut undo = Vec::from_iter(undo.iter().map(|undo| (undo.address.prefix(), undo)));
    undo.sort_unstable_by_key(|&(prefix, undo)| (prefix, &undo.address));
    let mut undo = undo.chunk_by(|a, b| a.1.address == b.1.address).peekable();

    let mut encoded = EncodedAccounts::with_capacity(shard.count());
    // An account exists once it has been paid, and a higher row once its opening has settled.
    let exists = |row: &&Account| row.credited() > 0 && !row.next_slot().opens();
    let (mut rows, mut changed) = (in_order(shard).peekable(), Vec::new());
    while let Some(row) = rows.next() {
        if let Some(undo) = undo.next_if(|undo| undo[0].1.address == row.address) {
            let higher = std::iter::from_fn(|| rows.next_if(|next| next.address == row.address));
            changed.clear();
            changed.extend(
                [row]
                    .into_iter()
                    .chain(higher)
                    .map(|row| (*row, row.balance.into())),
            );
            take_back(&mut changed, undo.iter().map(|(_, undo)| **undo))?;
            (changed.iter().map(|(row, _)| row).filter(exists)).for_each(|row| encoded.push(row));
        } else if exists(&row) {
            encoded.push(row);
        }
    }
    assert!(
        undo.next().is_none(),
        "both sides of a settled transfer have accounts"
    );
    Some(encoded)
}

/// Undoes transfers in one account's `rows`, unless that leaves a balance negative. Meanwhile each row has its balance beside it.
fn take_back(rows: &mut [(Account, i128)], undo: impl Iterator<Item = Undo>) -> Option<()> {
    for Undo { amount, debits, .. } in undo {
        if let Some(number) = debits {
            let (row, balance) =
                &mut rows[rows.partition_point(|(row, _)| row.lane().number < number)];
            row.next -= 1;
            row.debited -= u128::from(amount);
            *balance += i128::from(amount);
        } else {
            rows[rows.len() - 1].1 -= i128::from(amount);
        }
    }

    for at in (0..rows.len()).rev() {
        let (row, balance) = rows[at];
        match row.next_slot().opens() {
            // A row whose opening was undone goes back into the one below.
            true => rows[at - 1].1 += balance,
            false => rows[at].0.balance = balance.try_into().ok()?,
        }
    }
    Some(())
}
