//! Why a validator could not start.

use crate::Problem;
use lantern_net::FileError;
use lantern_protocol::Address;
use std::{io, net::SocketAddr, path::PathBuf};

/// Why a validator could not start.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Error {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Store(#[from] lantern_store::Error),
    #[error(transparent)]
    Vault(#[from] lantern_vault::VaultError),
    #[error(
        "the key {0} is not in this network's committee; if a roster has given it a seat, run `lantern roster fetch`"
    )]
    NotInCommittee(Address),
    #[error("{0}")]
    Defences(String),
    #[error("a roster has given the seat of {0} to another key; destroy this one")]
    Retired(Address),
    #[error("only a key of the genesis founds a store; a later one just starts, and recovers")]
    NotFounder,
    #[error("{} does not hold the whole genesis state; copy the network folder again", .0.display())]
    GenesisState(PathBuf),
    #[error("this store is an archive, and these settings would prune it; set `archive = true`, or else rename {} to {}", .0.display(), .1)]
    Archive(PathBuf, &'static str),
    #[error(
        "the store keeps losing the blobs of its checkpoint; check the disk before starting again"
    )]
    BlobLost,
    #[error(
        "the store is on the volume at {}, which is not mounted; nothing has changed, so mount it. If the store has moved off that \
         volume for good, delete the line `volume` from the key file",
        .0.display()
    )]
    Unmounted(PathBuf),
    #[error(
        "these settings do not say what becomes of receipts; name a `vault`, or set `archive = true`. Or set \
         vault = \"none\": receipts that are pruned while every indexer is down are then lost, unless another validator keeps them"
    )]
    ReceiptsUnchosen,
    #[error(
        "the store at {} began empty and has never voted, so it recovers as it is; if you have restored a store, this \
         is not it: mount its volume, and run this again",
        .0.display()
    )]
    BeganEmpty(PathBuf),
    #[error("{1}, at record {0}; check the disk before starting again")]
    Unusable(u64, lantern_store::Error),
    #[error(
        "disk_budget_mib is too small for this network: a burst could pass it, or checkpoints might never fit; set it to {0} or \
         more, on a file system that holds it"
    )]
    SmallBudget(u64),
    #[error("cannot use the witness at {}: {}", .0.display(), .1)]
    Witness(PathBuf, &'static str),
    #[error(transparent)]
    Anchor(#[from] Problem),
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error(transparent)]
    System(#[from] io::Error),
}
