//! An indexer's settings.

use lantern_http::Proxy;
use lantern_vault::VaultAddress;
use std::{net::SocketAddr, path::PathBuf};

/// Where the history is kept.
#[derive(Clone)]
pub enum Database {
    /// In a SQLite file in this folder, which is made if it is missing.
    Sqlite(PathBuf),
    /// On these ClickHouse servers, each given as `https://USER:PASSWORD@HOST:8443/DATABASE`. Each is one shard.
    /// More may be added later, but none may be left out. One that ends in `#cold` takes no new transfers.
    ClickHouse(Vec<String>),
}

/// An indexer's settings.
#[derive(Clone)]
pub struct Config {
    /// The network folder.
    pub network: PathBuf,
    /// Where the history is kept.
    pub database: Database,
    /// Where the API and the explorer listen.
    pub listen: SocketAddr,
    /// Where metrics are served, if anywhere. That port asks for no password.
    pub admin: Option<SocketAddr>,
    /// The URLs of other indexers, from which to fill holes. They need not be trusted.
    pub peers: Vec<String>,
    /// The vaults from which to fill holes. They need not be trusted either.
    pub vaults: Vec<VaultAddress>,
    /// The proxies whose `X-Forwarded-For` is believed, so that their clients each get a share.
    pub proxies: Vec<Proxy>,
    /// How many queries may use the database at once.
    pub queries: usize,
    /// On ClickHouse, how many transfers the history may have before its search keys are checked by their sums,
    /// and not one by one. Tests lower it.
    pub all_keys_up_to: u64,
}

impl Config {
    /// Enough queries to keep a small database server busy, while leaving it time for inserts.
    pub const DEFAULT_QUERIES: usize = 8;

    /// Keys are in order of hash, so finding all of a piece's reads every key of its parts. Up to here that is quick.
    pub const ALL_KEYS_UP_TO: u64 = 1 << 22;

    /// The settings of an indexer that keeps a SQLite file in the folder `data`.
    pub fn new(network: impl Into<PathBuf>, data: impl Into<PathBuf>, listen: SocketAddr) -> Self {
        Self {
            network: network.into(),
            database: Database::Sqlite(data.into()),
            listen,
            admin: None,
            peers: Vec::new(),
            vaults: Vec::new(),
            proxies: Vec::new(),
            queries: Self::DEFAULT_QUERIES,
            all_keys_up_to: Self::ALL_KEYS_UP_TO,
        }
    }
}
