//! Whether this instance can use its books. A read alone shows neither a disk that is full, nor one that hangs.

use super::{Books, Writer, table::Head};
use crate::Error;
use std::time::Duration;
use tokio::{
    sync::MutexGuard,
    time::{Instant, timeout},
};

/// How long one write may take. That allows for two waits behind an instance that has stalled.
const LONGEST_TURN: Duration = Duration::from_secs(8);

/// How this process's writes are going.
#[derive(Clone, Copy, Default)]
pub(super) struct Turns {
    began: Option<Instant>,
    /// Whether the database has refused one since the last that it took, or has become unfit for this program or its settings.
    has_failed: bool,
}

impl Books {
    /// Waits for the turn to write.
    pub(super) async fn turn(&self) -> MutexGuard<'_, Writer> {
        let turn = self.writer.lock().await;
        self.memory().turns.began = Some(Instant::now());
        turn
    }

    pub(super) fn note_outcome(&self, outcome: Result<&(), &Error>) {
        if matches!(
            outcome,
            Ok(()) | Err(Error::Database(_) | Error::Setup(_) | Error::TableUnnamed)
        ) {
            self.memory().turns.has_failed = outcome.is_err();
        }
    }

    /// Fails if the database or the send log does. While they work, it never waits for a write.
    pub async fn check_usable(&self) -> Result<(), Error> {
        let check = async {
            self.totals().await?;
            let is_stale = || {
                self.memory()
                    .turns
                    .began
                    .is_some_and(|time| time.elapsed() > LONGEST_TURN)
            };
            match self.writer.try_lock() {
                Ok(mut turn) => {
                    self.memory().turns.began = Some(Instant::now());
                    if let Some(log) = &mut turn.log {
                        log.flush().await?;
                    }
                }
                Err(_) if is_stale() => return Err(Error::WriteFailed),
                Err(_) => {}
            }
            if let Some(table) = &self.table {
                table.end(&Head::default()).await?;
            }
            // Nothing else need write to an instance that a load balancer has left.
            if self.memory().turns.has_failed {
                self.write().await?.commit().await?;
            }
            Ok(())
        };
        timeout(LONGEST_TURN, check)
            .await
            .unwrap_or(Err(Error::WriteFailed))
    }
}
