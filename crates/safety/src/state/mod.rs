//! The data structures under the rules. Outside this crate they can be read, and not changed.
//!
//! `ledger` with `closed`, `locks` and `parked` each keep a rule. `index`, `pages`, `shard` and `locks/table` are plain containers. They
//! know nothing of money, but one that lost an item would lose an account or a lock, so they belong to the audit.

mod closed;
mod index;
mod ledger;
mod locks;
mod pages;
mod parked;
mod shard;

pub use closed::Left;
pub use index::Index;
pub(crate) use ledger::Applied;
pub use ledger::{Ledger, Load, Locator, SHARDS, shard_of};
pub use locks::{Lock, Locked, Locks};
pub use parked::{IndexedEntry, Parked};
pub use shard::LentShard;

/// It gets a secret key at each start, so that nobody can choose keys that collide, and a simulation still repeats.
pub type Hasher = ahash::RandomState;

/// A hash map that uses [`Hasher`].
pub type Map<K, V> = hashbrown::HashMap<K, V, Hasher>;
