//! The SDK against gateways that lie, stall and die. `crates/cli/tests` runs it against real ones.

mod ahead;
mod backups;
mod cancelling;
mod client;
mod connections;
mod copies;
mod fake;
mod funds;
mod gaps;
mod indexers;
mod invoices;
mod keys;
mod left_behind;
mod links;
mod lists;
mod moving;
mod old_folders;
mod once;
mod pulses;
mod reserves;
mod rosters;
mod signers;
mod thawing;
mod timeouts;
mod wallet;
