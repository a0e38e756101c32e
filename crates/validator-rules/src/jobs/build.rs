//! Computing the state at a cut, off the validator's thread, while its ledger moves on.
//!
//! The builder gets the ledger a few shards at a time, each with all that has settled since the last.
//! It undoes that, and whatever had settled before but lies beyond the cut. What remains is the ledger of
//! one set of certified transfers. If that leaves a balance negative, the cut holds a
//! debit without the credit that funded it, and no state is signed.

use crate::{
    disk::Disk,
    replica::{Step, Unfetched},
};
use lantern_protocol::{
    Account, Address, ChunkWriter, Digest, Entry, Lane, Leaves, Network, Slot, State, Transfer,
};
use lantern_safety::{Hasher, Map, SHARDS, WallTime, shard_of};
use std::sync::Arc;

/// One side of a transfer that is to be undone.
#[derive(Clone, Copy, Debug)]
struct Undo {
    address: Address,
    amount: u64,
    /// The number of the lane that it debits. A credit has none.
    debits: Option<u16>,
}

/// A cut, with the entries that it names.
#[derive(Debug)]
pub(crate) struct Hint {
    pub undoable: Vec<Step>,
    pub listed: Vec<Arc<Entry>>,
    pub unfetched: Vec<Unfetched>,
    pub parked: Vec<Slot>,
}

/// Some shards of the ledger, for the state at the cut that has this `time`.
#[derive(Debug)]
pub(crate) struct Slice {
    pub time: WallTime,
    /// All that settled since the last slice.
    pub steps: Vec<Step>,
    /// The shards up to `end`, as they were after those.
    pub accounts: Vec<Account>,
    pub end: usize,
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
        let Slice {
            steps,
            mut accounts,
            end,
            ..
        } = slice;
        if let Some(hint) = self.hint.take() {
            self.undo_beyond(&hint);
        }
        steps
            .iter()
            .flat_map(Step::settled)
            .for_each(|transfer| self.undo(transfer));

        // A stable sort is quick here: all but the accounts opened since the start are in order already.
        accounts.sort_by_key(Account::lane);
        let mut undo: Vec<_> = self.undo[self.next_shard..end]
            .iter_mut()
            .flat_map(std::mem::take)
            .collect();
        undo.sort_unstable_by_key(|undo| undo.address);
        let mut undo = undo.into_iter().peekable();

        let put = &mut |name: Digest, bytes: &[u8]| disk.put_blob(&name, bytes);
        let mut balances = Vec::new();
        for rows in accounts.chunk_by_mut(|a, b| a.address == b.address) {
            balances.clear();
            balances.extend(rows.iter().map(|row| i128::from(row.balance)));
            while let Some(Undo { amount, debits, .. }) =
                undo.next_if(|undo| undo.address == rows[0].address)
            {
                if let Some(number) = debits {
                    let at = rows.partition_point(|row| row.lane().number < number);
                    rows[at].next -= 1;
                    rows[at].debited -= u128::from(amount);
                    balances[at] += i128::from(amount);
                } else {
                    balances[rows.len() - 1] -= i128::from(amount);
                }
            }

            // A row whose opening was undone goes back into the one below.
            for at in (1..rows.len()).rev() {
                if rows[at].next_slot().opens() {
                    balances[at - 1] += balances[at];
                }
            }

            let rows = rows.iter_mut().zip(&balances);
            for (account, &balance) in rows.filter(|(row, _)| !row.next_slot().opens()) {
                let Ok(balance) = balance.try_into() else {
                    return Built::Wholly(None);
                };
                account.balance = balance;

                // An account exists once it has been paid.
                if account.credited() > 0 {
                    self.writer.push(account, put);
                }
            }
        }
        assert!(
            undo.next().is_none(),
            "both sides of a settled transfer have accounts"
        );

        self.next_shard = end;
        if end < SHARDS {
            return Built::Partly(self);
        }

        assert_eq!(
            self.writer.supply(),
            self.network.genesis().supply.into(),
            "the supply never changes"
        );
        let state = self.writer.finish(put);
        disk.sync_blobs();
        Built::Wholly(Some(state))
    }

    /// The cut holds each account's transfers up to the last that a listed entry certifies, short of any
    /// that the proposer had parked.
    fn undo_beyond(&mut self, hint: &Hint) {
        let mut frontier: Map<Lane, u64> = Map::with_hasher(self.hasher.clone());
        let undoable = || hint.undoable.iter().flat_map(Step::settled);
        frontier.extend(undoable().map(|transfer| (transfer.lane(), 0)));
        let mut advance = |certified: &Transfer| {
            if let Some(next) = frontier.get_mut(&certified.lane()) {
                *next = (certified.sequence + 1).max(*next);
            }
        };

        for entry in &hint.listed {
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

        for slot in &hint.parked {
            frontier
                .entry(slot.lane())
                .and_modify(|next| *next = slot.sequence.min(*next));
        }

        undoable()
            .filter(|transfer| transfer.sequence >= frontier[&transfer.lane()])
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
