//! Connections to the database. No wait on one is endless.
//!
//! A server whose machine has lost power closes no socket, and may come back at another address. So each statement
//! has a time limit, and a pool that has only dead connections is replaced.

use super::sql;
use sqlx::{Any, AnyPool, Error, Executor, Transaction, any::AnyPoolOptions, pool::PoolConnection};
use std::{sync::RwLock, time::Duration};

/// How long the wait for a connection may be. It allows for a slow server, and for a queue of searches.
const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(15);

/// A commit must survive a power cut, and readers must not wait for it.
const SQLITE_SETTINGS: &str = "PRAGMA busy_timeout = 10000; PRAGMA journal_mode = WAL; \
    PRAGMA synchronous = FULL; PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 8192";

/// PostgreSQL caches a prepared statement's plan, and one that was made while a table was small
/// would go on scanning all of it. So sequential scans are forbidden. That inflates the estimated
/// cost of any that remain, which would set off JIT compilation, so that is turned off too.
const POSTGRES_SETTINGS: &str = "SET enable_seqscan = off; SET jit = off; \
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'";

pub struct Pool(RwLock<AnyPool>);

impl Pool {
    /// Opens a pool. Its connections to PostgreSQL get `postgres_settings` beside the usual ones.
    pub async fn connect(
        url: &str,
        connections: u32,
        postgres_settings: &'static str,
    ) -> Result<Self, Error> {
        let options = AnyPoolOptions::new()
            .max_connections(connections)
            .acquire_timeout(ACQUIRE_TIMEOUT)
            .after_connect(move |db, _| {
                Box::pin(async move {
                    if sql::is_sqlite(db) {
                        return db.execute(SQLITE_SETTINGS).await.map(drop);
                    }
                    db.execute(POSTGRES_SETTINGS).await?;
                    db.execute(postgres_settings).await.map(drop)
                })
            });
        Ok(Self(RwLock::new(options.connect(url).await?)))
    }

    pub async fn acquire(&self) -> Result<PoolConnection<Any>, Error> {
        let pool = self.current();
        let connection = pool.acquire().await;

        // sqlx waits for ever on a dead connection that is handed back, which keeps its place in the pool.
        if matches!(connection, Err(Error::PoolTimedOut)) {
            let (options, address) = (pool.options().clone(), pool.connect_options());
            let fresh = options.connect_lazy_with((*address).clone());
            *self.0.write().expect("nothing panics with the lock") = fresh;
        }
        connection
    }

    pub async fn begin(&self) -> Result<Transaction<'static, Any>, Error> {
        let connection = self.acquire().await?;
        sql::in_time(Transaction::begin(connection, None)).await
    }

    pub async fn close(self) {
        self.current().close().await;
    }

    fn current(&self) -> AnyPool {
        self.0.read().expect("nothing panics with the lock").clone()
    }
}
