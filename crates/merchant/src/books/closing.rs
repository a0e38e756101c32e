//! SQLite keeps its latest commits in a second file, the `-wal`. People move the first alone, and it then looks whole.

use super::{Books, sql};
use crate::{Config, Error};
use std::fs;

impl Books {
    /// Brings every commit into the books' own file. No write of this process begins afterwards.
    pub async fn end_writes(&self) -> Result<(), Error> {
        if self.config.is_postgres() {
            return Ok(());
        }
        let writer = self.writer.lock().await;
        let mut db = writer.pool.acquire().await?;
        let is_busy = sql::count(&mut db, "PRAGMA wal_checkpoint(TRUNCATE)").await? != 0;
        std::mem::forget(writer);
        if is_busy {
            return Err(Error::Setup("They are still being read.".into()));
        }
        Ok(())
    }
}

/// Refuses to begin books beside the `-wal` of others, which SQLite would delete.
pub(super) fn check_no_wal_is_left(config: &Config) -> Result<(), Error> {
    let has_bytes = |path: &str| fs::metadata(path).is_ok_and(|it| it.len() > 0);
    let wal = format!("{}-wal", config.database);
    if config.is_postgres() || has_bytes(&config.database) || !has_bytes(&wal) {
        return Ok(());
    }
    Err(Error::Setup(format!(
        "{wal} has the latest commits of the books that were there. Move it beside them, under their name with `-wal` added."
    )))
}
