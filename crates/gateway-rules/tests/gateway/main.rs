//! The gateway's rules against scripted validators, in virtual time. The simulator runs them against real
//! ones; here each test can say exactly who lies, and how.

mod asking;
mod backlog;
mod busy_committee;
mod cancelling;
mod credits;
mod crowds;
mod cut_off;
mod draining;
mod feed;
mod feed_load;
mod haste;
mod hidden_overload;
mod holding;
mod hostile;
mod keys;
mod lanes;
mod load;
mod lookups;
mod overload;
mod paying;
mod quiet_reads;
mod random;
mod refusals;
mod relaying;
mod rivals;
mod runs;
mod scripted;
mod shedding;
mod siblings;
mod span;
mod starving;
mod stragglers;
mod vouching;
mod world;
