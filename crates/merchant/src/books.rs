//! The books: invoices, payments, payouts and events, in SQLite or PostgreSQL.
//!
//! Every change is one [`Write`]: a transaction that holds the change, the events that tell of it, and
//! the feed's cursor. So a crash leaves all three or none. Writes happen one at a time, and each
//! carries a whole batch, so that thousands of invoices a second cost a few dozen syncs.

mod deposits;
mod invoices;
mod migrations;
mod payments;
mod payouts;
mod reconciling;
mod search;
mod slots;
mod sql;
mod standing;

pub use deposits::LinkOrder;
pub use invoices::{HELD, Order};
pub use payouts::{DAY_MS, PENDING};
pub use reconciling::Comparison;
pub use search::{Filter, Listed};
pub use slots::Signing;
pub use sql::Record;
pub use standing::{CheckIn, TreasuryState};

use crate::{
    Config, Error, Invoice, Payout, now,
    records::{Event, Kind, Totals, Treasury, Webhook},
    timestamp,
    watchers::Watchers,
};
use lantern_protocol::{Digest, Millis, Network, Reference};
use migrations::VERSION;
use serde::Serialize;
use serde_json::Value;
use sqlx::{Any, AnyConnection, AnyPool, Executor, Transaction, any::AnyPoolOptions};
use std::{collections::HashSet, sync::atomic::AtomicU64};
use tokio::sync::{Mutex, MutexGuard, Notify};

/// How many connections to the database serve reads.
pub const READERS: u32 = 6;

/// The most records in one page of a list.
pub const PAGE: usize = 1000;

/// A commit must survive a power cut, and readers must not wait for it.
const SQLITE_SETTINGS: &str = "PRAGMA busy_timeout = 10000; PRAGMA journal_mode = WAL; \
    PRAGMA synchronous = FULL; PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 8192";

/// PostgreSQL caches a prepared statement's plan, and one that was made while a table was small
/// would go on scanning all of it. So sequential scans are forbidden. That inflates the estimated
/// cost of any that remain, which would set off JIT compilation, so that is turned off too.
const POSTGRES_SETTINGS: &str = "SET enable_seqscan = off; SET jit = off; \
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'";

/// An instance that is paused in the middle of a write holds the lock that every write needs. So a writer waits
/// only this long, and then ends the other's transaction with `EVICT_PAUSED_WRITERS`, which undoes it.
const POSTGRES_WRITER_SETTINGS: &str =
    "SET application_name = 'lantern merchant writer'; SET lock_timeout = '3s'";

const EVICT_PAUSED_WRITERS: &str = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity \
    WHERE datname = current_database() AND application_name = 'lantern merchant writer' \
    AND wait_event_type = 'Client' AND xact_start < now() - interval '3 seconds'";

/// PostgreSQL's code for a wait that reached `lock_timeout`.
const LOCK_NOT_AVAILABLE: &str = "55P03";

/// The merchant's database.
pub struct Books {
    readers: AnyPool,
    /// A pool of one, which readers cannot exhaust. The mutex keeps notices in the order of commits.
    writer: Mutex<AnyPool>,
    config: Config,
    /// What every account of the network must keep.
    reserve: u64,
    /// How many decimals the network's amounts have.
    decimals: u8,
    /// The latest time that this process has tried to write in its instance's row, or zero.
    seen_at: AtomicU64,
    /// Told of each invoice that changed, after the commit.
    pub watchers: Watchers,
    /// Notified when an event has become due.
    pub new_events: Notify,
    /// Notified when a payout is ready to be signed.
    pub new_payouts: Notify,
}

impl Books {
    /// Opens the books that `config` names, creating them if there are none.
    pub async fn open(config: &Config, network: &Network) -> Result<Self, Error> {
        sqlx::any::install_default_drivers();
        config.make_database_private()?;
        let url = &config.database_url();

        // On a connection of its own, since PostgreSQL refuses a prepared statement whose table has changed.
        let setup = connect(url, 1, "").await?;
        let mut db = setup.begin().await?;
        migrations::migrate(&mut db).await?;
        open_totals(&mut db, config, network.id()).await?;
        open_treasury(&mut db, config).await?;
        db.commit().await?;

        let books = Self {
            readers: connect(url, READERS, "").await?,
            writer: Mutex::new(connect(url, 1, POSTGRES_WRITER_SETTINGS).await?),
            config: config.clone(),
            reserve: network.parameters().reserve,
            decimals: network.genesis().decimals,
            seen_at: AtomicU64::new(0),
            watchers: Watchers::default(),
            new_events: Notify::new(),
            new_payouts: Notify::new(),
        };
        setup.close().await;

        // How much of the opening balance was counted twice depends on that setting. So forget it
        // when the setting changes, and let the next quorum read measure it again.
        let mut write = books.write().await?;
        if write.totals.opening_balance != config.opening_balance {
            write.totals.opening_balance = config.opening_balance;
            write.totals.counted_twice = 0;
        }
        write.commit().await?;
        Ok(books)
    }

    /// Runs `sql`, which gives one number.
    pub async fn count(&self, sql: &'static str) -> Result<i64, Error> {
        Ok(sql::count(&mut *self.readers.acquire().await?, sql).await?)
    }

    /// The records that `clause` picks.
    pub async fn select<R: Record>(&self, clause: &str, values: &[Value]) -> Result<Vec<R>, Error> {
        Ok(sql::select(&mut *self.readers.acquire().await?, clause, values).await?)
    }

    /// The record with `id`.
    pub async fn get<R: Record>(&self, id: &str) -> Result<R, Error> {
        // PostgreSQL refuses a NUL in text, which would turn "not found" into a database error.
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
        Ok(sql::only(&mut *self.readers.acquire().await?).await?)
    }

    /// Stores how attempts to deliver `events` went, or when they are next due.
    pub async fn update_events(&self, events: &[Event]) -> Result<(), Error> {
        let mut write = self.write().await?;

        // A database that was restored from a backup may have lost some of these events, and will
        // give their numbers to new ones. So update only those that it still has.
        let ids: Vec<_> = events.iter().map(|event| &event.id).collect();
        let known = sql::find::<Event>(&mut write.db, "id", &ids).await?;
        let known: HashSet<_> = known.into_iter().map(|event| event.id).collect();
        let events = events.iter().filter(|event| known.contains(&event.id));

        sql::put(&mut write.db, &events.cloned().collect::<Vec<_>>()).await?;
        write.commit().await
    }

    async fn write(&self) -> Result<Write<'_>, Error> {
        let turn = self.writer.lock().await;
        let (db, totals) = loop {
            let mut db = turn.begin().await?;
            // Takes the database's own lock, in case another instance writes too.
            let lock = "UPDATE totals SET events = events RETURNING *".into();
            match sql::run::<Totals>(&mut db, lock, &[]).await {
                Ok(mut rows) => break (db, rows.pop().ok_or(sqlx::Error::RowNotFound)?),
                Err(sqlx::Error::Database(error))
                    if error.code().as_deref() == Some(LOCK_NOT_AVAILABLE) =>
                {
                    db.rollback().await?;
                    if self.count(EVICT_PAUSED_WRITERS).await? > 0 {
                        tracing::warn!(
                            "another instance stalled in a write, which has been undone"
                        );
                    }
                }
                Err(error) => return Err(error.into()),
            }
        };

        // A newer program has migrated the books, or an older backup has been restored.
        if totals.version != VERSION {
            return Err(migrations::refusal(totals.version));
        }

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

/// Creates the totals, or checks that they are this account's and gives them this version.
async fn open_totals(
    db: &mut AnyConnection,
    config: &Config,
    network: Digest,
) -> Result<(), Error> {
    let stored = sql::select::<Totals>(db, "", &[]).await?.pop();
    let is_current = stored
        .as_ref()
        .is_some_and(|totals| totals.version == VERSION);
    let mut totals = stored.unwrap_or_else(|| first_totals(config, network));
    if (totals.id, totals.network) != (config.account, network) {
        let owner = format!("account {} on network {}", totals.id, totals.network);
        return Err(Error::Setup(format!(
            "This database belongs to {owner}. Use another database."
        )));
    }

    // Another instance may be writing to books that are current, and this holds no lock on them.
    if !is_current {
        totals.version = VERSION;
        sql::put(db, &[totals]).await?;
    }
    Ok(())
}

/// Creates the treasury's row, if there is none.
async fn open_treasury(db: &mut AnyConnection, config: &Config) -> Result<(), Error> {
    if !sql::select::<Treasury>(db, "", &[]).await?.is_empty() {
        return Ok(());
    }

    let migrated: Vec<Payout> = sql::select(db, "WHERE confirmed_at IS NOT NULL", &[]).await?;
    let refunded: u128 = migrated
        .iter()
        .map(|refund| u128::from(refund.amount))
        .sum();
    let treasury = Treasury {
        id: config.account,
        salt: Reference(rand::random()),
        next_sequence: config.opening_sequence,
        certified_below: config.opening_sequence,
        remembered_below: config.opening_sequence,
        forgotten_below: 0,
        opening_spent: config.opening_spent,
        spent: config.opening_spent + refunded,
        halted: None,
        day: 0,
        spent_today: 0,
    };
    Ok(sql::put(db, &[treasury]).await?)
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

/// Opens a pool. Its connections to PostgreSQL get `postgres_settings` beside the usual ones.
async fn connect(
    url: &str,
    connections: u32,
    postgres_settings: &'static str,
) -> Result<AnyPool, sqlx::Error> {
    let options = AnyPoolOptions::new()
        .max_connections(connections)
        .after_connect(move |db, _| {
            Box::pin(async move {
                if sql::is_sqlite(db) {
                    return db.execute(SQLITE_SETTINGS).await.map(drop);
                }
                db.execute(POSTGRES_SETTINGS).await?;
                db.execute(postgres_settings).await.map(drop)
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
            // The id starts with the time, so that inserts go to the end of its index. The rest is
            // random, since a counter would repeat ids after a backup is restored.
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
        self.books
            .watchers
            .tell(self.invoices.iter().map(|invoice| invoice.id));
        if !self.events.is_empty() {
            self.books.new_events.notify_one();
        }
        Ok(())
    }
}
