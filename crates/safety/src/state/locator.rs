//! Finding where a batch's accounts are in the ledger, on any thread.
//!
//! Finding an account misses the cache twice: in the index, and in the list of accounts. The first half needs nothing
//! but the index, so the threads that verify a batch can do it, and spare the one thread that runs the rules.
//!
//! A [`Row`] is only a hint. The ledger compares the address that it finds there, and searches again if that differs.
//! So a locator that is out of date, or that races with the ledger, costs time and changes no answer.

use super::{index::Index, ledger::shard_of};
use crate::{Hasher, Safety};
use lantern_protocol::{Address, Batch, Header, Transfer};

/// How many searches are begun before the first is finished, so that their cache misses overlap.
const TOGETHER: usize = 256;

/// Where an account probably is in its shard.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Row(pub(super) u32);

impl Row {
    pub(crate) const UNKNOWN: Self = Self(u32::MAX);
}

/// The rows of a transfer's two accounts.
#[derive(Clone, Copy, Debug)]
pub struct Rows {
    pub(crate) sender: Row,
    pub(crate) recipient: Row,
}

impl Rows {
    pub(crate) const UNKNOWN: Self = Self {
        sender: Row::UNKNOWN,
        recipient: Row::UNKNOWN,
    };
}

/// The rows of every transfer in one batch.
#[derive(Debug)]
pub struct Located {
    header: Header,
    rows: Vec<Rows>,
}

/// The ledger's index of each shard. A clone goes on seeing the accounts that are opened later, except in a shard that
/// has since outgrown its index.
#[derive(Clone, Debug)]
pub struct Locator {
    pub(super) hasher: Hasher,
    pub(super) shards: Vec<Index>,
}

impl Locator {
    /// Finds the accounts of `batch`, for [`Safety::expect`].
    pub fn locate(&self, batch: &Batch) -> Located {
        Located {
            header: batch.header(),
            rows: self.rows(batch.transfers()),
        }
    }

    pub(crate) fn rows(&self, transfers: &[Transfer]) -> Vec<Rows> {
        let mut rows = Vec::with_capacity(transfers.len());
        for transfers in transfers.chunks(TOGETHER / 2) {
            let addresses = transfers
                .iter()
                .flat_map(|transfer| [&transfer.sender, &transfer.recipient]);
            let found = self.find_each(addresses);
            let (pairs, _) = found.as_chunks();
            rows.extend(
                pairs
                    .iter()
                    .map(|&[sender, recipient]| Rows { sender, recipient }),
            );
        }
        rows
    }

    /// The row of each of up to a few hundred `addresses`.
    pub(super) fn find_each<'a>(&self, addresses: impl Iterator<Item = &'a Address>) -> Vec<Row> {
        let mut searches = Vec::with_capacity(TOGETHER);
        addresses.for_each(|address| searches.push(self.search(address)));
        for (index, hash) in &searches {
            index.prefetch(*hash);
        }

        let first_row = |(index, hash): (&Index, u64)| match index.places(hash).next() {
            Some(place) => Row(place as u32),
            None => Row::UNKNOWN,
        };
        searches.into_iter().map(first_row).collect()
    }

    /// The index to search for `address`, and the hash to search it for.
    pub(super) fn search(&self, address: &Address) -> (&Index, u64) {
        (
            &self.shards[shard_of(address)],
            self.hasher.hash_one(address),
        )
    }
}

impl Safety {
    /// Keeps the rows of a batch that is about to be voted on, or settled.
    pub fn expect(&mut self, located: Located) {
        self.expected = Some(located);
    }

    /// The rows of `batch`, which are found now unless it was expected.
    pub(crate) fn take_rows(&mut self, batch: &Batch) -> Vec<Rows> {
        match self.expected.take() {
            Some(located) if located.header == batch.header() => located.rows,
            _ => self.ledger.locator().rows(batch.transfers()),
        }
    }
}
