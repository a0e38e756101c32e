//! Connections to the database. No wait on one is endless.
//!
//! A server whose machine has lost power closes no socket, and may come back at another address. So each statement
//! has a time limit, and a pool that has only dead connections is replaced. No connection to a standby is kept.
//! Whoever waits for a connection also looks for the primary, among all the hosts and addresses that the URL leads to.
//!
//! A pooler may hand each transaction another session. So whatever guards a write is set by its own transaction.

use super::sql;
use crate::Config;
use lantern_postgres::Servers;
use lantern_protocol::Network;
use sqlx::{
    Any, AnyPool, Connection as _, Error, Executor, SqlStr, Transaction,
    any::{AnyConnectOptions, AnyPoolOptions},
    pool::PoolConnection,
};
use std::time::Duration;
use tokio::{
    sync::{Mutex, watch},
    time::{sleep, timeout},
};

/// How long the wait for a connection may be. It allows for a slow server, and for a queue of searches.
const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(15);

/// How long a caller waits before each search for the primary.
const SEARCH_AFTER: Duration = Duration::from_secs(1);

/// A commit must survive a power cut, and readers must not wait for it. The log grows without limit beside a long read,
/// and afterwards is cut back to twice its usual size.
const SQLITE_SETTINGS: &str = "PRAGMA busy_timeout = 10000; PRAGMA journal_mode = WAL; \
    PRAGMA synchronous = FULL; PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 8192; \
    PRAGMA journal_size_limit = 67108864";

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

pub struct Pool {
    /// Those who wait are told only when it leads to another server.
    current: watch::Sender<AnyPool>,
    /// With SQLite there are none.
    servers: Option<Servers>,
    /// Held by the one waiter that searches.
    searching: Mutex<()>,
}

impl Pool {
    pub async fn connect(
        config: &Config,
        network: &Network,
        connections: u32,
    ) -> Result<Self, Error> {
        let url = &config.database_url();
        if config.is_postgres() {
            let servers = servers_of_the_books(url, network.genesis().test)?;
            return Self::among(servers, connections).await;
        }
        let options = limits(connections).after_connect(|db, _| {
            Box::pin(async move { db.execute(SQLITE_SETTINGS).await.map(drop) })
        });
        Ok(Self::new(options.connect(url).await?, None))
    }

    pub async fn among(servers: Servers, connections: u32) -> Result<Self, Error> {
        let primary = || Box::pin(sql::in_time(servers.primary()));
        let address = match servers.only_url() {
            Some(url) => url.parse()?,
            None => primary().await?.url.as_str().parse()?,
        };
        let first = postgres_pool(&servers, address, connections);
        let pool = Self::new(first, Some(servers.clone()));
        let connected = pool.acquire().await.map(drop);
        // The pool does not say why it gave up.
        if matches!(connected, Err(Error::PoolTimedOut)) {
            primary().await?;
        }
        connected.map(|()| pool)
    }

    fn new(pool: AnyPool, servers: Option<Servers>) -> Self {
        Self {
            current: watch::Sender::new(pool),
            servers,
            searching: Mutex::default(),
        }
    }

    pub async fn acquire(&self) -> Result<PoolConnection<Any>, Error> {
        let connection = timeout(ACQUIRE_TIMEOUT, Box::pin(self.acquire_at_primary())).await;
        let connection = connection.unwrap_or(Err(Error::PoolTimedOut));

        // sqlx waits for ever on a dead connection that is handed back, which keeps its place in the pool.
        if matches!(connection, Err(Error::PoolTimedOut)) {
            self.renew();
        }
        connection
    }

    async fn acquire_at_primary(&self) -> Result<PoolConnection<Any>, Error> {
        let mut moves = self.current.subscribe();
        loop {
            let pool = moves.borrow_and_update().clone();
            let keep_searching = async {
                loop {
                    sleep(SEARCH_AFTER).await;
                    if let Ok(_turn) = self.searching.try_lock() {
                        while !self.follow_primary().await {
                            sleep(SEARCH_AFTER).await;
                        }
                    }
                }
            };
            let outcome = tokio::select! {
                biased;
                outcome = self.new_or_idle(&pool) => outcome,
                _ = moves.changed() => continue,
                never = keep_searching => never,
            };
            let is_refused = !matches!(outcome, Ok(_) | Err(Error::PoolTimedOut));
            if is_refused && let Ok(_turn) = self.searching.try_lock() {
                self.follow_primary().await;
            }
            if outcome.is_ok() || !moves.has_changed().unwrap_or_default() {
                return outcome;
            }
        }
    }

    /// sqlx goes on trying for a new connection that the server has no room for, though others have come back meanwhile.
    async fn new_or_idle(&self, pool: &AnyPool) -> Result<PoolConnection<Any>, Error> {
        loop {
            let one_is_idle = async {
                sleep(SEARCH_AFTER).await;
                while pool.num_idle() == 0 {
                    sleep(SEARCH_AFTER / 20).await;
                }
            };
            tokio::select! {
                biased;
                outcome = pool.acquire() => return outcome,
                () = one_is_idle, if self.servers.is_some() => {}
            }
        }
    }

    /// Moves to the primary, if that is found elsewhere. Returns whether it was.
    async fn follow_primary(&self) -> bool {
        let Some(servers) = &self.servers else {
            return false;
        };
        // A dead host never answers, and a standby that has said no may since have been promoted.
        let found = timeout(ACQUIRE_TIMEOUT / 3, Box::pin(servers.primary())).await;
        let primary = match found {
            Ok(Ok(primary)) => primary.url,
            Ok(Err(error)) => {
                tracing::warn!("no primary database was found: {error}");
                return false;
            }
            Err(_) => return false,
        };
        self.current.send_if_modified(|pool| {
            let mut address = (*pool.connect_options()).clone();
            let has_moved = address.database_url != primary;
            if has_moved {
                let (host, port) = (primary.host_str(), primary.port());
                tracing::info!(host, port, "following the primary database");
                address.database_url = primary;
                *pool = postgres_pool(servers, address, pool.options().get_max_connections());
            }
            has_moved
        })
    }

    /// Gives up every connection.
    pub fn renew(&self) {
        self.current.send_if_modified(|pool| {
            let (options, address) = (pool.options().clone(), pool.connect_options());
            *pool = options.connect_lazy_with((*address).clone());
            false
        });
    }

    pub async fn begin(&self) -> Result<Transaction<'static, Any>, Error> {
        Self::begin_on(self.acquire().await?).await
    }

    /// The same. If the server has no room for this pool, one of the connections of `lender` serves, and is then given up.
    pub async fn begin_or_borrow(&self, lender: &Self) -> Result<Transaction<'static, Any>, Error> {
        let borrow = async {
            sleep(SEARCH_AFTER).await;
            loop {
                if let Some(mut idle) = lender.current().try_acquire() {
                    idle.close_on_drop();
                    if timeout(SEARCH_AFTER, idle.ping())
                        .await
                        .is_ok_and(|it| it.is_ok())
                    {
                        return idle;
                    }
                }
                sleep(SEARCH_AFTER / 20).await;
            }
        };
        let connection = tokio::select! {
            biased;
            own = self.acquire() => own?,
            borrowed = borrow, if self.servers.is_some() => borrowed,
        };
        Self::begin_on(connection).await
    }

    async fn begin_on(connection: PoolConnection<Any>) -> Result<Transaction<'static, Any>, Error> {
        let begin = (!sql::is_sqlite(&connection)).then_some(SqlStr::from_static(POSTGRES_BEGIN));
        sql::in_time(Transaction::begin(connection, begin)).await
    }

    pub async fn close(self) {
        self.current().close().await;
    }

    fn current(&self) -> AnyPool {
        self.current.borrow().clone()
    }
}

/// Whoever can answer for the books can add a payout. So on a real network, another machine must show its certificate.
fn servers_of_the_books(url: &str, is_test: bool) -> Result<Servers, Error> {
    let servers: Servers = url.parse()?;
    if is_test || servers.are_local() {
        return Ok(servers);
    }
    servers.with_verified_tls()
}

fn limits(connections: u32) -> AnyPoolOptions {
    AnyPoolOptions::new()
        .max_connections(connections)
        .acquire_timeout(ACQUIRE_TIMEOUT)
}

/// A pool at one of `servers`. If a new connection is unfit it tries again, and so follows an address that moves.
fn postgres_pool(servers: &Servers, address: AnyConnectOptions, connections: u32) -> AnyPool {
    let place = (servers.clone(), address.database_url.clone());
    let options = limits(connections).after_connect(move |db, _| {
        let (servers, url) = place.clone();
        Box::pin(async move {
            let unfit = |reason: &str| Err(Error::Configuration(reason.into()));
            if servers.have_left(&url).await {
                return unfit("the host's name now leads elsewhere");
            }
            if sql::count(db, IS_READ_ONLY).await? > 0 {
                return unfit("the server is a standby, or read-only");
            }
            db.execute(POSTGRES_SETTINGS).await.map(drop)
        })
    });
    options.connect_lazy_with(address)
}

/// Bugs U28 and Z1644.
#[test]
fn the_books_of_a_real_network_are_verified_unless_they_are_on_this_machine() {
    for (rest, is_test, is_verified) in [
        ("192.0.2.1/books", false, true),
        ("192.0.2.1/books?sslmode=require", false, true),
        ("192.0.2.1/books?sslmode=disable", false, false),
        ("192.0.2.1/books", true, false),
        ("books.test/books", false, true),
        ("localhost/books", false, false),
        ("127.0.0.1/books", false, false),
    ] {
        let servers = servers_of_the_books(&format!("postgres://{rest}"), is_test);
        let verifies = servers.unwrap().only_url().unwrap().contains("verify-full");
        assert_eq!(verifies, is_verified, "{rest}");
    }
}
