//! The SDK against gateways that lie, stall and die. `crates/cli/tests` runs it against real ones.

mod client;
mod copies;
mod fake;
mod keys;
mod links;
mod timeouts;
mod wallet;
