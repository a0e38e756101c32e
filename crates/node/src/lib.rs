//! The validator process: sockets, threads and a disk around the rules of `lantern_core`.

mod config;

pub use config::Config;
