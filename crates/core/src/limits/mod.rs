//! The limits that the rules are built from. Libraries have these too, but theirs read a clock or draw random numbers,
//! and then a simulation would not repeat.

mod bounded_map;
mod rate_limit;
mod relay_limit;

pub use bounded_map::BoundedMap;
pub use lantern_protocol::time::Backoff;
pub use rate_limit::RateLimit;
pub use relay_limit::RelayLimit;
