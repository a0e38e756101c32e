//! Taking the books' lock, and reading what every write must know, in one round trip.

use super::{
    Books, Record as _, Write,
    absences::absence_of,
    following::{self, Place},
    migrations::{self, VERSION},
    pool::Pool,
    revisions, sql,
    standing::{instances_statement, lineage_in, lineage_statement, treasury_statement},
};
use crate::{
    Error, now,
    records::{HistoryCursor, Totals},
    send_log::Entry,
};
use serde_json::json;
use sqlx::{AnyConnection, Row as _};

/// Undoes the write of an instance that was paused while it held the lock (`books/pool.rs`). One that is merely busy
/// has begun or ended a statement lately, however old its transaction is.
const EVICT_PAUSED_WRITERS: &str = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity \
    WHERE datname = current_database() AND application_name = 'lantern merchant writer' \
    AND wait_event_type = 'Client' AND state_change < now() - interval '3 seconds'";

/// PostgreSQL's code for a wait that reached `lock_timeout`.
const LOCK_NOT_AVAILABLE: &str = "55P03";

/// Its code for a write to a server that takes none, as an old primary after a switchover.
const READ_ONLY: &str = "25006";

/// The first takes the database's own lock, in case another instance writes too.
fn first_statements(db: &AnyConnection, absence: &str) -> [String; 6] {
    let lock = match sql::is_sqlite(db) {
        true => "UPDATE totals SET events = events RETURNING *".into(),
        false => format!("SELECT * FROM totals {} FOR UPDATE", revisions::LAST),
    };
    let notes = json!([following::NAME, absence]).to_string();
    let notes = format!("'{}'", notes.replace('\'', "''"));
    [
        lock,
        treasury_statement(db),
        lineage_statement(db).into(),
        instances_statement(db),
        revisions::rows_among(db, HistoryCursor::TABLE, &notes),
        format!(
            "SELECT id, start FROM {}",
            revisions::rows(db, "last_entries")
        ),
    ]
}

impl Books {
    /// A write to the books, however they stand. An instance whose send log fails gets none, so its heartbeat stops.
    pub(super) async fn begin(&self) -> Result<Write<'_>, Error> {
        let mut turn = self.turn().await;
        if let Some(log) = &mut turn.log {
            log.flush().await?;
            self.memory().see_log(log);
        }

        let absence = absence_of(self.instance.as_deref().unwrap_or_default());
        let (db, [totals, treasury, lineage, instances, notes, last_entries]) = loop {
            let mut db = turn.pool.begin_or_borrow(&self.readers).await?;
            let statements = first_statements(&db, &absence);
            let statements = statements.each_ref().map(String::as_str);
            let error = match sql::run_in_turn(&mut db, statements).await {
                Ok(rows) => break (db, rows),
                Err(error) => error,
            };
            match error
                .as_database_error()
                .and_then(|it| it.code())
                .as_deref()
            {
                Some(LOCK_NOT_AVAILABLE) => {
                    sql::in_time(db.rollback()).await?;
                    if self.count(EVICT_PAUSED_WRITERS).await? > 0 {
                        tracing::warn!(
                            "another instance stalled in a write, which has been undone"
                        );
                    }
                    continue;
                }
                Some(READ_ONLY) => {
                    let pools = [&turn.pool, &self.readers].into_iter().chain(&self.watcher);
                    pools.for_each(Pool::renew);
                }
                _ => {}
            }
            return Err(error.into());
        };

        // A newer program has migrated the books, or an older backup has been restored.
        let totals: Totals = sql::records(&totals)?
            .pop()
            .ok_or(sqlx::Error::RowNotFound)?;
        if totals.version != VERSION {
            return Err(migrations::refusal(totals.version));
        }

        let lineage = lineage_in(&lineage)?;
        self.memory().see(&totals, &lineage);
        if self.watcher.is_some() {
            self.memory().watch.look(totals.writes);
        }
        let notes: Vec<HistoryCursor> = sql::records(&notes)?;
        let place = notes
            .iter()
            .find(|it| it.id == following::NAME && self.table.is_some());
        let start_of =
            |row: &sqlx::any::AnyRow| Ok((row.try_get(0)?, row.try_get::<i64, _>(1)? as u64));
        let mut write = Write {
            books: self,
            place: place.map(Place::of).transpose()?.unwrap_or_default(),
            treasury: (sql::records(&treasury)?.pop()).ok_or(sqlx::Error::RowNotFound)?,
            instances: sql::records(&instances)?,
            is_called_absent: self.watcher.is_some() && notes.iter().any(|it| it.id == absence),
            last_starts: last_entries
                .iter()
                .map(start_of)
                .collect::<Result<_, sqlx::Error>>()?,
            lineage,
            db,
            turn,
            is_logged: false,
            is_stranger: false,
            entry: Entry::default(),
            totals,
            now: now(),
            invoices: vec![],
            restored: vec![],
            unsettled: Default::default(),
            newly_held: Default::default(),
            events: vec![],
        };
        write.finish_last_entry().await?;
        Ok(write)
    }
}
