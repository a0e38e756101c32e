//! Finding the primary among the servers that a PostgreSQL URL names. The books, the send log and the anchor all do it so.
//!
//! sqlx takes one host, tries its addresses in turn, and accepts a standby. This reads a URL as `psql` does, and tries
//! every address of every host together.

mod primary;
mod servers;
mod settings;

pub use primary::Primary;
pub use servers::Servers;

fn unusable(reason: &'static str) -> sqlx::Error {
    sqlx::Error::Configuration(reason.into())
}
