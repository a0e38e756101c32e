//! The limits that the rules are built from. Libraries have these too, but theirs read a clock or draw random numbers,
//! and then a simulation would not repeat.

mod backoff;
mod bounded_map;
mod rate_limit;
mod relay_limit;

pub(crate) use backoff::Backoff;
pub(crate) use bounded_map::BoundedMap;
pub(crate) use rate_limit::RateLimit;
pub(crate) use relay_limit::RelayLimit;
