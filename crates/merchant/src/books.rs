//! The books: invoices, payments, refunds and events, in SQLite or PostgreSQL.
//!
//! Every change is one [`Write`]: a transaction that holds the change, the events that tell of it, and
//! the feed's cursor. So a crash leaves all three or none. Writes happen one at a time, and each
//! carries a whole batch, so that thousands of invoices a second cost a few dozen syncs.

mod invoices;
mod payments;
mod reconciling;
mod refunds;
mod sql;

pub use invoices::{HELD, Order};
pub use reconciling::Comparison;
pub use refunds::{PENDING, Progress};
pub use sql::Record;

use crate::{
    Config, Error, Invoice, now,
    records::{Event, Kind, Totals, Webhook},
    timestamp,
    watchers::Watchers,
};
use lantern_protocol::{Digest, Millis, Network, Reference};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sqlx::{Any, AnyPool, Executor, Transaction, any::AnyPoolOptions};
use tokio::sync::{Mutex, MutexGuard, Notify};

/// The version of `schema.sql`. Books of any other are refused.
const VERSION: u64 = 2;

/// How many connections to the database serve reads.
pub const READERS: u32 = 6;

/// The most records in one page of a list.
pub const PAGE: usize = 1000;

/// A commit must survive a power cut, and readers must not wait for it.
const SQLITE_SETTINGS: &str = "PRAGMA busy_timeout = 10000; PRAGMA journal_mode = WAL; \
    PRAGMA synchronous = FULL; PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 8192";

/// A plan made while a table was small would go on scanning all of it. Forbidding scans inflates the
/// estimated cost of those that remain, which must not then be compiled.
const POSTGRES_SETTINGS: &str = "SET enable_seqscan = off; SET jit = off";

/// The merchant's database.
pub struct Books {
    readers: AnyPool,
    /// A pool of one, which readers cannot exhaust. The mutex keeps notices in the order of commits.
    writer: Mutex<AnyPool>,
    /// Payments smaller than this may be dust.
    dust_below: u64,
    /// Told of each invoice that changed, after the commit.
    pub watchers: Watchers,
    /// Rung when an event has become due.
    pub new_events: Notify,
    /// Rung when a refund has been asked for.
    pub new_refunds: Notify,
}

impl Books {
    /// Opens the books that `config` names, creating them if there are none.
    pub async fn open(config: &Config, network: &Network) -> Result<Self, Error> {
        sqlx::any::install_default_drivers();
        config.make_database_private()?;
        let url = &config.database_url();
        let writer = connect(url, 1).await?;
        check_version(&writer).await?;

        let mut db = writer.begin().await?;
        db.execute(include_str!("books/schema.sql")).await?;
        let stored = sql::select::<Totals>(&mut db, "", &[]).await?.pop();
        let mut totals = stored.unwrap_or_else(|| first_totals(config, network.id()));
        if (totals.id, totals.network) != (config.account, network.id()) {
            let owner = format!("account {} on network {}", totals.id, totals.network);
            return Err(Error::Setup(format!(
                "This database belongs to {owner}. Use another database."
            )));
        }

        // The overlap was measured against the old setting. The next quorum read measures it again.
        if totals.opening_balance != config.opening_balance {
            totals.opening_balance = config.opening_balance;
            totals.counted_twice = 0;
        }
        sql::put(&mut db, &[totals]).await?;
        db.commit().await?;

        Ok(Self {
            readers: connect(url, READERS).await?,
            writer: Mutex::new(writer),
            dust_below: config.dust_below.unwrap_or(network.parameters().reserve),
            watchers: Watchers::default(),
            new_events: Notify::new(),
            new_refunds: Notify::new(),
        })
    }

    /// The records that `clause` picks.
    pub async fn select<R: Record>(&self, clause: &str, values: &[Value]) -> Result<Vec<R>, Error> {
        Ok(sql::select(&mut *self.readers.acquire().await?, clause, values).await?)
    }

    /// One page of the invoices or refunds that meet `condition`, oldest first. It starts after the
    /// record with the given time of creation and id.
    pub async fn page<R: Record>(
        &self,
        condition: &str,
        after: Option<(Millis, Reference)>,
    ) -> Result<Vec<R>, Error> {
        let (time, id) = after.map_or((0, String::new()), |(time, id)| (time, id.to_string()));
        let clause = format!(
            "WHERE {condition} AND (created_at, id) > ($1, $2) ORDER BY created_at, id LIMIT {PAGE}"
        );
        self.select(&clause, &[time.into(), id.into()]).await
    }

    /// The record with `id`.
    pub async fn get<R: Record>(&self, id: &str) -> Result<R, Error> {
        // PostgreSQL would call a NUL an error of its own.
        let id = id.replace('\0', " ");
        self.select("WHERE id = $1", &[id.into()])
            .await?
            .pop()
            .ok_or(Error::NotFound(R::NAME))
    }

    /// The records that have any of `ids`.
    pub async fn find<R: Record>(&self, ids: &[impl Serialize + Sync]) -> Result<Vec<R>, Error> {
        Ok(sql::find(&mut *self.readers.acquire().await?, "id", ids).await?)
    }

    /// The totals.
    pub async fn totals(&self) -> Result<Totals, Error> {
        self.select("", &[])
            .await?
            .pop()
            .ok_or(sqlx::Error::RowNotFound.into())
    }

    /// Stores how attempts to deliver `events` went, or when they are next due.
    pub async fn update_events(&self, events: &[Event]) -> Result<(), Error> {
        let mut write = self.write().await?;
        sql::put(&mut write.db, events).await?;
        write.commit().await
    }

    async fn write(&self) -> Result<Write<'_>, Error> {
        let turn = self.writer.lock().await;
        let mut db = turn.begin().await?;
        // Takes the database's own lock, in case another process writes too.
        let lock = "UPDATE totals SET events = events RETURNING *".into();
        let totals = sql::run(&mut db, lock, &[])
            .await?
            .pop()
            .ok_or(sqlx::Error::RowNotFound)?;
        Ok(Write {
            books: self,
            db,
            _turn: turn,
            totals,
            now: now(),
            invoices: vec![],
            events: vec![],
        })
    }
}

fn first_totals(config: &Config, network: Digest) -> Totals {
    Totals {
        id: config.account,
        version: VERSION,
        network,
        feed_cursor: None,
        payments: 0,
        events: 0,
        received: 0,
        opening_balance: config.opening_balance,
        counted_twice: 0,
        missing: 0,
        doubted_at: None,
        reconciled_at: None,
    }
}

/// The one column of the totals that every version must understand. Version 1 did not have it.
#[derive(Serialize, Deserialize)]
struct Stamp {
    version: Option<u64>,
}

impl Record for Stamp {
    const TABLE: &str = Totals::TABLE;
    const NAME: &str = "version";
}

/// Refuses books of another version, before anything is written to them.
async fn check_version(pool: &AnyPool) -> Result<(), Error> {
    // A new database has no such table. Any other failure will happen again in the caller's next step.
    let stamps = sql::select::<Stamp>(&mut *pool.acquire().await?, "", &[])
        .await
        .unwrap_or_default();
    match stamps.first().map(|stamp| stamp.version.unwrap_or(1)) {
        None | Some(VERSION) => Ok(()),
        Some(found) => Err(Error::Setup(format!(
            "This database has version {found} of the books, and this program reads version {VERSION}. \
             Nothing was changed. Download its statement with the program that wrote it, and then name a \
             new `database`."
        ))),
    }
}

async fn connect(url: &str, connections: u32) -> Result<AnyPool, sqlx::Error> {
    let options = AnyPoolOptions::new()
        .max_connections(connections)
        .after_connect(|db, _| {
            Box::pin(async move {
                let settings = if sql::is_sqlite(db) {
                    SQLITE_SETTINGS
                } else {
                    POSTGRES_SETTINGS
                };
                db.execute(settings).await.map(drop)
            })
        });
    options.connect(url).await
}

/// One transaction. Dropping it changes nothing.
struct Write<'a> {
    books: &'a Books,
    db: Transaction<'static, Any>,
    _turn: MutexGuard<'a, AnyPool>,
    totals: Totals,
    now: Millis,
    /// The invoices to store, each once.
    invoices: Vec<Invoice>,
    events: Vec<Event>,
}

impl Write<'_> {
    fn tell(&mut self, kind: Kind, data: &impl Serialize) {
        self.totals.events += 1;
        let webhook = Webhook {
            kind,
            timestamp: timestamp(self.now),
            data,
        };
        self.events.push(Event {
            // The time keeps the index in order. Chance keeps ids new after a backup is restored.
            id: format!("evt_{:012x}{:016x}", self.now, rand::random::<u64>()),
            number: self.totals.events,
            body: serde_json::to_string(&webhook).expect("a record is plain JSON"),
            attempts: 0,
            due_at: Some(self.now),
            delivered_at: None,
            error: None,
        });
    }

    async fn commit(mut self) -> Result<(), Error> {
        sql::put(&mut self.db, &self.invoices).await?;
        sql::put(&mut self.db, &self.events).await?;
        sql::put(&mut self.db, &[self.totals]).await?;
        self.db.commit().await?;
        self.books.watchers.tell(&self.invoices);
        if !self.events.is_empty() {
            self.books.new_events.notify_one();
        }
        Ok(())
    }
}
