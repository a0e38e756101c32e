//! The service through its HTTP API, against gateways that lie. `scripts/test-postgres` runs the same
//! tests on PostgreSQL.

mod api;
mod gateway;
mod missing;
mod payments;
mod refunds;
mod shop;
