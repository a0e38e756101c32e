//! SIGHUP, which asks a server to read its files again.

use std::{fmt::Display, io};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// The requests to reload. One that comes while a server starts is kept.
pub struct Hangups(Signal);

impl Hangups {
    /// From now on, SIGHUP does not end the process.
    pub fn catch() -> io::Result<Self> {
        signal(SignalKind::hangup()).map(Self)
    }

    /// Calls `reload` for each, and logs the outcome. If that fails, it must have changed none of `what`.
    pub async fn reload<E: Display>(
        mut self,
        what: &str,
        mut reload: impl FnMut() -> Result<(), E>,
    ) {
        while self.0.recv().await.is_some() {
            match reload() {
                Ok(()) => tracing::info!("reloaded {what}; any other change needs a restart"),
                Err(error) => tracing::error!("cannot reload, so the old values stay: {error}"),
            }
        }
    }
}
