//! The part of a validator that could lose money.
//!
//! [`Safety`] owns the validator's key, its accounts, its locks and its write-ahead log. Its fields are private, so the
//! rest of the validator can change them only through the rules in this crate. Those rules do no I/O, and have no
//! timeouts: when to retry, whom to ask and how much to hold in memory are all decided outside.
//!
//! There are `n` validators, of which up to `f < n / 3` are Byzantine. A quorum is `n - f`, so any two quorums share an
//! honest validator. A *slot* is a sender and a sequence number. `docs/glossary.md` has the other words, and
//! `docs/design.md` has the promises P1 to P10.
//!
//! # Invariants
//!
//! | | Invariant | Kept by |
//! |---|---|---|
//! | 1 | A vote covers an unsettled transfer only if its slot is locked to that transfer, and to no other. It covers a settled one only if that is the transfer that settled. | `vote.rs` |
//! | 2 | A lock is never replaced. It goes only when its slot settles. | `state/locks.rs` |
//! | 3 | A vote covers only transfers that continue their account's sequence, and that its settled balance pays for. | `vote.rs` |
//! | 4 | A vote, or any other claim about the log, leaves only after the log has been synced up to that point. | `wal.rs` |
//! | 5 | A restart restores every lock and every certified transfer, even once the log has been pruned. | `replay.rs` |
//! | 6 | A balance changes only by a certified transfer, once, in its sender's order, and never goes below zero. The debit and the credit are one step. | `settle.rs`, `state/ledger.rs` |
//! | 7 | A validator that may have forgotten votes gives no more until a quorum of the others has fenced off the old batches and told it their locks. | `recovery.rs` |
//! | 8 | Each ledger state that it signs for a checkpoint contains every one that it signed before. | `chain.rs` |
//!
//! # Why a double spend is impossible
//!
//! A transfer is certified once a quorum's votes cover it. Two certified transfers in one slot would need two quorums,
//! and so an honest validator that voted for both. By 1 its first vote locked the slot, and by 2 that lock refuses the
//! second. A crash does not make it forget the lock, by 4 and 5. Nor does a lost disk, by 7.
//!
//! Nor can one sum be spent in two slots. By 3 an honest voter counts every earlier transfer of the account against its
//! balance, and by 6 that balance holds only certified credits.
//!
//! # What the caller must do
//!
//! This crate cannot check these, so an audit must look outside it for them.
//!
//! - Pass in only what `lantern-protocol` has verified. The validator's inputs are all of the type `Verified<T>`.
//! - Write each [record](Safety::take_record) in order, and call [`Safety::on_synced`] only once they are durable.
//! - Prune records only after writing again what they alone hold: see [`Safety::relog_locks`].
//! - List every logged entry in the feed, and give [`Safety::adopt_report`] only replies to the request that recovery
//!   calls for, with a true cursor.
//! - Call [`Safety::resume`] only in a process that has held the disk since it last voted.
//! - Sign nothing else with the key. The driver has a copy, for TLS.
//! - Work out a checkpoint's state by undoing nothing before [`Attempt::undo_after`].

mod chain;
mod equivocation;
mod query;
mod record;
mod recovery;
mod replay;
mod settle;
mod sign;
mod state;
mod time;
mod vote;
mod wal;

#[cfg(test)]
mod fixture;

pub use chain::Attempt;
pub use query::Spendable;
pub use record::{Cursors, Record, entry_weight};
pub use recovery::{Adopted, ImpossibleLock, RecoveryState};
pub use replay::{CacheSizes, Listed, MissingBatch, Replay, Setup};
pub use settle::{CertifiedEntry, IndexedEntry, Known, Settled};
pub use sign::LogClaim;
pub use state::{
    Hasher, Map,
    ledger::{Ledger, SHARDS, shard_of},
    locator::{Located, Locator, Rows},
    locks::{Lock, Locked, Locks},
    parked::Parked,
};
pub use time::{Duration, Instant, Now, WallTime};
pub use vote::Accepted;
pub use wal::{LogIndex, Pending, Wal};

use lantern_protocol::{Network, SecretKey, ValidatorId};
use std::sync::Arc;

/// One validator's key, and all the state that decides what it may sign. [`Replay`] builds it from the disk.
#[derive(Debug)]
pub struct Safety {
    network: Arc<Network>,
    me: ValidatorId,
    key: SecretKey,

    /// The accounts.
    ledger: Ledger,
    /// The transfers that it has voted for, and that have not settled.
    locks: Locks,
    /// The certified transfers that wait for a predecessor or a credit.
    parked: Parked,
    /// Which transfer won each of the latest settled slots.
    history: state::history::History,
    /// Proofs that a sender signed two transfers for one slot.
    equivocations: equivocation::Equivocations,
    /// The slots in which recovery met more conflicting transfers than it kept.
    forgotten: state::forgotten::Forgotten,
    stake_addresses: state::stakes::StakeAddresses,
    /// Where the next batch's accounts are, if another thread has found that out.
    expected: Option<Located>,

    /// The fence, and whether it may vote yet.
    recovery: recovery::Recovery,
    /// The undo horizon, and the signatures on checkpoints.
    chain: chain::Chain,
    wal: Wal,
}
