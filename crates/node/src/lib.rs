//! The validator process: sockets, threads and a disk around the rules of `lantern_core`.
//!
//! ```text
//! serve ──▶ verify ──▶ drive ──▶ writer    group-commits the log
//! sockets   threads    the rules, ──▶ jobs      lookups, and checkpoints
//!    ▲                 one thread
//!    └─────────────────────┘       pruner    keeps to the disk budget
//! ```
//!
//! The first two arrows are fair queues, and a message holds a share of its connection's budget until the
//! rules have taken it. So memory is bounded, and whoever floods waits behind their own flood.

mod admin;
mod callers;
mod config;
mod disk;
mod drive;
mod fair;
mod headway;
mod hub;
mod jobs;
mod metrics;
mod process;
mod pruner;
mod restore;
mod serve;
mod verify;
mod writer;

pub use config::Config;
pub use process::{Error, init, recover, run, run_wrapped};
