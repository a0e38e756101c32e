//! The data structures under the rules. Outside this crate they can be read, and not changed.
//!
//! `ledger`, `locks`, `history`, `parked` and `forgotten` each keep a rule. The others are only there for speed, and know
//! nothing of money: `index`, `pages`, `locator`, `prefetch`, `stakes`, and the files under `locks/`.

pub mod forgotten;
pub mod history;
mod index;
pub mod ledger;
pub mod locator;
pub mod locks;
mod pages;
pub mod parked;
pub mod prefetch;
pub mod stakes;

/// It gets a secret key at each start, so that nobody can choose keys that collide, and a simulation still repeats.
pub type Hasher = ahash::RandomState;

/// A hash map that uses [`Hasher`].
pub type Map<K, V> = hashbrown::HashMap<K, V, Hasher>;
