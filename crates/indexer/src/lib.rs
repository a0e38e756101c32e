//! The indexer: keeps every certified transfer, with enough to rebuild its receipt, long after validators prune it.
//!
//! It trusts no source, since every entry proves itself. Nobody need trust it, since it serves receipts.
//! `docs/history.md` is the guide, and [`lantern_protocol::history`] has the API's types.
//!
//! ```text
//! validators ──▶ follow ──┐                                       ┌──▶ search ──▶ http
//! vaults ──────▶ import ──┼──▶ intake ──▶ writer ──▶ store ───────┤
//! indexers ────▶ repair ──┘    (ledger)              (database)   └──▶ audit ◀── checkpoints
//! ```
//!
//! - `follow` lists every validator's feed, and fetches each entry from one of them.
//! - `intake` drops the transfers that the `ledger` of slots already has, and queues the rest.
//! - `writer` commits that queue to the `store`, which is SQLite or ClickHouse.
//! - `audit` compares what is stored with each checkpoint, and `repair` and `import` fill the holes that it finds.
//! - `check` reads rows back with their receipts, `census` makes sure of their keys, and `mend` turns what is damaged into holes.
//!
//! The database holds all of the state. So the process may be killed at any moment, or moved to another machine.

mod audit;
mod blocking;
mod census;
mod check;
mod config;
mod cursor;
mod damage;
mod feed_cursor;
mod follow;
mod genesis;
mod http;
mod import;
mod intake;
mod ledger;
mod mend;
mod metrics;
mod miss;
mod position;
mod proof;
mod repair;
mod rivals;
mod rosters;
mod row;
mod search;
mod server;
mod shared;
mod source;
mod store;
mod writer;

pub use config::{Config, Database};
pub use http::openapi_json;
pub use lantern_http::Proxy;
pub use lantern_vault::{VaultAddress, VaultError};
pub use server::{Error, Server};
