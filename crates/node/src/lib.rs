//! The validator process: sockets, threads and a disk around the rules of `lantern_core`.
//!
//! ```text
//! serve ──▶ verify ──▶ drive ──▶ writer    group-commits the log
//! sockets   threads    the rules, ──▶ jobs      lookups, and checkpoints
//!    ▲                 one thread
//!    └─────────────────────┘       pruner    keeps to the disk budget
//! ```
//!
//! `listen` decides who gets a connection. The first two arrows are fair queues, and whatever is in a queue holds
//! room in the `budgets` of whoever caused it. So memory is bounded, and whoever floods waits behind their own flood.

mod admin;
mod answers;
mod budgets;
mod callers;
mod config;
mod debts;
mod disk;
mod drive;
mod fair;
mod headway;
mod hub;
mod jobs;
mod listen;
mod metrics;
mod process;
mod pruner;
mod restore;
mod serve;
mod sleepers;
mod timings;
mod verify;
mod writer;

pub use config::Config;
pub use process::{Error, init, recover, run, run_wrapped};
