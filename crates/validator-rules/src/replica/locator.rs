//! Finding where a batch's accounts are in the ledger, on any thread.
//!
//! Finding an account misses the cache twice: in the index, and in the list of accounts. The first half needs nothing
//! but the index, so the threads that verify a batch can do it, and spare the one thread that runs the rules.
//!
//! A [`Row`] is only a hint. The ledger compares the address that it finds there, and searches again if that differs.
//! So a locator that is out of date, or that races with the ledger, costs time and changes no answer.

use lantern_protocol::{Address, Batch, Header, Transfer};
use lantern_safety::{Index, Locator, Row, Rows};

/// How many searches are begun before the first is finished, so that their cache misses overlap.
const TOGETHER: usize = 256;

/// What another thread has worked out for the next request.
#[derive(Debug)]
pub struct Located(Found);

#[derive(Debug)]
enum Found {
    /// The rows of every transfer in one batch.
    Rows(Header, Vec<Rows>),
    Stake {
        owner: Address,
        stake: Address,
    },
}

impl Located {
    /// Finds the accounts of `batch`.
    pub fn new(locator: &Locator, batch: &Batch) -> Self {
        let rows = find_rows(locator, batch.transfers());
        Self(Found::Rows(batch.header(), rows))
    }

    /// Finds where `owner` holds its stake, which is most of the work of describing its account.
    pub fn stake(owner: Address) -> Self {
        let stake = owner.stake_address();
        Self(Found::Stake { owner, stake })
    }

    /// The rows, if they are those of `batch`.
    pub(super) fn rows_of(self, batch: &Batch) -> Option<Vec<Rows>> {
        match self.0 {
            Found::Rows(header, rows) if header == batch.header() => Some(rows),
            _ => None,
        }
    }

    /// The stake address, if it is that of `staker`.
    pub(super) fn stake_of(&self, staker: &Address) -> Option<Address> {
        match self.0 {
            Found::Stake { owner, stake } if owner == *staker => Some(stake),
            _ => None,
        }
    }
}

pub(super) fn find_rows(locator: &Locator, transfers: &[Transfer]) -> Vec<Rows> {
    let mut rows = Vec::with_capacity(transfers.len());
    for transfers in transfers.chunks(TOGETHER / 2) {
        let addresses = transfers
            .iter()
            .flat_map(|transfer| [&transfer.sender, &transfer.recipient]);
        rows.extend_from_slice(find_each(locator, addresses).as_chunks().0);
    }
    rows
}

/// The row of each of up to a few hundred `addresses`.
pub(super) fn find_each<'a>(
    locator: &Locator,
    addresses: impl Iterator<Item = &'a Address>,
) -> Vec<Row> {
    let mut searches = Vec::with_capacity(TOGETHER);
    addresses.for_each(|address| searches.push(locator.search(address)));
    for (index, hash) in &searches {
        index.prefetch(*hash);
    }

    let first_row = |(index, hash): (&Index, u64)| match index.places(hash).next() {
        Some(place) => Row(place as u32),
        None => Row::UNKNOWN,
    };
    searches.into_iter().map(first_row).collect()
}
