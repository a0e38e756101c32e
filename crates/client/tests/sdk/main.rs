//! The SDK against gateways that lie, stall and die. `crates/cli/tests` runs it against real ones.

mod client;
mod fake;
mod keys;
mod links;
mod wallet;
