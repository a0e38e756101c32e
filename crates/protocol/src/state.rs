//! States of the ledger.
//!
//! A state is every account in order of address, cut into chunks. A chunk, and the manifest that lists
//! the chunks, are *blobs*: each is named by the plain SHA-256 of its bytes, so anyone can serve one.

use crate::{Address, Digest};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One account of the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// Its owner's key.
    pub address: Address,
    /// How many transfers it has sent.
    pub next: u64,
    /// What it holds.
    pub balance: u64,
    /// All that it ever sent.
    pub debited: u128,
}

impl Account {
    /// All that it ever received, its opening balance included.
    pub fn credited(&self) -> u128 {
        // A real account is far from overflowing, but a Byzantine validator can put any numbers in
        // an `AccountInfo`.
        self.debited.saturating_add(self.balance.into())
    }
}

/// Names the ledger that one set of transfers leads to.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct State {
    /// How many transfers the set has. Checkpoints form a chain, so the greater contains the lesser.
    pub transfers: u64,
    /// How many accounts exist.
    pub accounts: u64,
    /// The name of the [`Manifest`].
    pub manifest: Digest,
}

/// The names of a state's chunks, in order.
pub type Manifest = Vec<Digest>;
