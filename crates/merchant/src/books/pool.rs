//! Connections to the database. No wait on one is endless.
//!
//! A server whose machine has lost power closes no socket, and may come back at another address. So each statement
//! has a time limit, and a pool that has only dead connections is replaced. No connection to a standby is kept.
//!
//! A pooler may hand each transaction another session. So whatever guards a write is set by its own transaction.

use super::sql;
use sqlx::{
    Any, AnyConnection, AnyPool, Connection as _, Error, Executor, SqlStr, Transaction,
    any::AnyPoolOptions, pool::PoolConnection,
};
use std::{sync::RwLock, time::Duration};

/// How long the wait for a connection may be. It allows for a slow server, and for a queue of searches.
const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(15);

/// A commit must survive a power cut, and readers must not wait for it.
const SQLITE_SETTINGS: &str = "PRAGMA busy_timeout = 10000; PRAGMA journal_mode = WAL; \
    PRAGMA synchronous = FULL; PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 8192";

/// PostgreSQL caches a prepared statement's plan, and one that was made while a table was small
/// would go on scanning all of it. So sequential scans are forbidden. That inflates the estimated
/// cost of any that remain, which would set off JIT compilation, so that is turned off too.
const POSTGRES_SETTINGS: &str = "SET enable_seqscan = off; SET jit = off";

/// Begins a write, whose commit is synced. A stricter level of isolation would fail it after each wait for the lock.
///
/// An instance that is paused in the middle of a write holds the lock that every write needs. So a writer waits only
/// 3 s, and then finds the other's transaction by this name, and ends it.
const POSTGRES_BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED; \
    SET LOCAL application_name = 'lantern merchant writer'; SET LOCAL lock_timeout = '3s'; \
    SET LOCAL enable_seqscan = off; SET LOCAL jit = off; \
    SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'";

const IS_READ_ONLY: &str = "SELECT count(*) WHERE current_setting('transaction_read_only') = 'on'";

pub struct Pool(RwLock<AnyPool>);

impl Pool {
    pub async fn connect(url: &str, connections: u32) -> Result<Self, Error> {
        let options = AnyPoolOptions::new()
            .max_connections(connections)
            .acquire_timeout(ACQUIRE_TIMEOUT)
            .after_connect(|db, _| Box::pin(prepare(db)));
        let pool = options.connect(url).await;
        // The pool does not say why it gave up.
        if matches!(pool, Err(Error::PoolTimedOut)) {
            prepare(&mut sql::in_time(AnyConnection::connect(url)).await?).await?;
        }
        Ok(Self(RwLock::new(pool?)))
    }

    pub async fn acquire(&self) -> Result<PoolConnection<Any>, Error> {
        let connection = self.current().acquire().await;

        // sqlx waits for ever on a dead connection that is handed back, which keeps its place in the pool.
        if matches!(connection, Err(Error::PoolTimedOut)) {
            self.renew();
        }
        connection
    }

    /// Gives up every connection.
    pub fn renew(&self) {
        let pool = self.current();
        let (options, address) = (pool.options().clone(), pool.connect_options());
        let fresh = options.connect_lazy_with((*address).clone());
        *self.0.write().expect("nothing panics with the lock") = fresh;
    }

    pub async fn begin(&self) -> Result<Transaction<'static, Any>, Error> {
        let connection = self.acquire().await?;
        let begin = (!sql::is_sqlite(&connection)).then_some(SqlStr::from_static(POSTGRES_BEGIN));
        sql::in_time(Transaction::begin(connection, begin)).await
    }

    pub async fn close(self) {
        self.current().close().await;
    }

    fn current(&self) -> AnyPool {
        self.0.read().expect("nothing panics with the lock").clone()
    }
}

/// If this fails the pool tries again, and so follows an address that moves to a new primary.
async fn prepare(db: &mut AnyConnection) -> Result<(), Error> {
    if sql::is_sqlite(db) {
        return db.execute(SQLITE_SETTINGS).await.map(drop);
    }
    if sql::count(db, IS_READ_ONLY).await? > 0 {
        return Err(Error::Configuration(
            "the server is a standby, or read-only".into(),
        ));
    }
    db.execute(POSTGRES_SETTINGS).await.map(drop)
}
