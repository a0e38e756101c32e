//! The send log as a table that every instance shares, in a PostgreSQL server apart from the books.
//!
//! **An entry goes in only directly after the one that its write built on.** The key of a row is its position, and
//! its hash covers all before it. So of two processes that hold one key, and one of which is out of date, only the
//! other can append. `following.rs` keeps the books in step with the table, and `crates/model` checks the rules.
//!
//! An empty table proves nothing, and only `enrolling.rs` begins one. Each machine also notes the last row that it has
//! seen, so that it notices if the table and the books go back together.

use super::{
    READERS,
    pool::Pool,
    sql::{self, Record},
};
use crate::{Config, Error, now, send_log::Entry};
use lantern_postgres::Servers;
use lantern_protocol::{Digest, Millis, Network};
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, Executor as _};
use std::{
    fs::{self, File},
    os::unix::fs::{FileExt as _, OpenOptionsExt as _},
    path::Path,
    sync::{Mutex, MutexGuard},
};

/// Which table a bare name means depends on the role and its `search_path`. So a database gets only one of this name.
const IN_SIGHT: &str = "SELECT count(to_regclass('lantern_send_log'))";
const ANYWHERE: &str = "SELECT count(*) FROM pg_class WHERE relname = 'lantern_send_log'";

const CREATE: &str = "CREATE TABLE lantern_send_log (
        log TEXT NOT NULL,
        position BIGINT NOT NULL,
        vouched_at BIGINT NOT NULL,
        previous TEXT NOT NULL,
        hash TEXT NOT NULL,
        entry TEXT NOT NULL,
        appended_at TIMESTAMPTZ NOT NULL DEFAULT now(),
        PRIMARY KEY (log, position)
    )";

/// The log's last row, the hashes at two positions, the timeline, and why the server cannot be relied on. The address may lead to
/// another server at any time, so that is asked each time.
const LOOK: &str = "SELECT coalesce(position, 0) AS position, coalesce(vouched_at, 0) AS vouched_at, \
    coalesce(hash, '') AS hash, \
    (SELECT hash FROM lantern_send_log WHERE log = $1 AND position = $2) AS known, \
    (SELECT hash FROM lantern_send_log WHERE log = $1 AND position = $3) AS seen, \
    CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END AS timeline, \
    CASE WHEN pg_is_in_recovery() THEN 'its server is a standby' \
        WHEN current_setting('fsync') <> 'on' THEN 'its server has `fsync` off' \
        WHEN relpersistence <> 'p' THEN 'it is an unlogged table' END AS fault \
    FROM pg_class LEFT JOIN (SELECT * FROM lantern_send_log WHERE log = $1 ORDER BY position DESC LIMIT 1) AS last \
    ON true WHERE oid = 'lantern_send_log'::regclass";

/// One statement, so that it takes one round trip, and a process that is paused in it holds no lock. It makes its own
/// commit a synced one.
const APPEND: &str = "INSERT INTO lantern_send_log (log, position, vouched_at, previous, hash, entry) \
    SELECT $1, $2, $3, $4, $5, $6 WHERE $7 IN ('', left(pg_walfile_name(pg_current_wal_lsn()), 8)) AND ($2 = 1 OR EXISTS \
        (SELECT FROM lantern_send_log WHERE log = $1 AND position = $2 - 1 AND hash = $4)) \
    ON CONFLICT DO NOTHING RETURNING position, vouched_at, hash, CASE current_setting('synchronous_commit') \
        WHEN 'off' THEN set_config('synchronous_commit', 'on', true) END AS synced";

/// The rows after a position: at most 1,000, and no more once they have 4 MiB. That bounds a write that copies them.
const READ: &str = "SELECT position, vouched_at, previous, hash, entry FROM \
    (SELECT *, sum(octet_length(entry)) OVER (ORDER BY position) - octet_length(entry) AS before \
        FROM lantern_send_log WHERE log = $1 AND position > $2 ORDER BY position LIMIT 1000) AS page \
    WHERE before < 4194304 ORDER BY position";

/// What comes before each entry, so that a release which would misread it cannot parse it. Those of 0.3.0 are bare JSON.
const STAMP: &str = "8 ";

/// Tells servers apart, and needs no privilege.
const STARTED_AT: &str =
    "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint";

/// PostgreSQL's code for a table that does not exist.
const UNDEFINED_TABLE: &str = "42P01";

/// The folder, among a machine's send logs, of each instance's last seen row. Once it is there, no file log is used.
pub const NOTES: &str = "in-table";

/// A note is padded to this, so that one write replaces it whole.
const NOTE_BYTES: usize = 256;

/// One row, and so the whole log up to it. The default comes before the first.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    /// When an operator last vouched for the log. What was seen before then no longer counts.
    pub vouched_at: Millis,
    pub position: u64,
    hash: String,
}

impl Head {
    fn after(previous: &str, position: u64, vouched_at: Millis, entry: &str) -> Self {
        let numbers = [position, vouched_at].map(u64::to_le_bytes);
        let hash = Digest::of(&[
            numbers.as_flattened(),
            previous.as_bytes(),
            entry.as_bytes(),
        ]);
        Self {
            vouched_at,
            position,
            hash: hash.to_string(),
        }
    }

    /// Whether a log that has `end`, and `hash` at this position, holds this. Old rows may have been deleted.
    fn is_in(&self, end: &Self, hash: Option<&String>) -> bool {
        self.position <= end.position && hash.is_none_or(|hash| *hash == self.hash)
    }

    /// This row, for entries that begin the log anew after it.
    pub fn vouched_after(self, earlier: Millis) -> Self {
        Self {
            vouched_at: now().max(self.vouched_at.max(earlier) + 1),
            ..self
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Look {
    #[serde(flatten)]
    end: Head,
    known: Option<String>,
    seen: Option<String>,
    timeline: Option<String>,
    fault: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Row {
    #[serde(flatten)]
    head: Head,
    previous: String,
    entry: String,
}

macro_rules! rows {
    ($($row:ty),*) => {
        $(impl Record for $row {
            const TABLE: &str = "lantern_send_log";
            const NAME: &str = "entry";
        })*
    };
}

rows!(Head, Look, Row);

/// Some rows, in order.
pub struct Page {
    pub entries: Vec<Entry>,
    pub end: Head,
    /// Whether rows before or among them have been deleted.
    pub has_gap: bool,
}

/// One account's log.
pub struct Table {
    pool: Pool,
    log: String,
    /// The latest row that this machine has seen.
    seen: Mutex<Head>,
    /// Where that outlasts the process. It is never synced, since any earlier row is true too.
    note: Option<File>,
}

impl Table {
    /// Connects to the table at `url`. Outside a test network, no one snapshot may hold both it and the books.
    pub async fn open(url: &str, config: &Config, network: &Network) -> Result<Self, Error> {
        sqlx::any::install_default_drivers();
        let is_real = !network.genesis().test;
        let mut servers: Servers = url.parse().map_err(Error::Table)?;
        if is_real && servers.include_this_machine().await.map_err(Error::Table)? {
            return Err(Error::TableUnfit(
                "it is on this machine, so a snapshot would take it back too",
            ));
        }
        if is_real {
            // Whoever can answer for the table can add a payout, so TLS is never left to chance.
            servers = servers.with_verified_tls().map_err(Error::Table)?;
        }
        let pool = Pool::among(servers, READERS + 2)
            .await
            .map_err(Error::Table)?;
        if is_real && config.is_postgres() {
            let books = Pool::connect(config, network, 1).await?;
            let started_at =
                async |pool: &Pool| sql::count(&mut *pool.acquire().await?, STARTED_AT).await;
            if started_at(&books).await? == started_at(&pool).await.map_err(Error::Table)? {
                return Err(Error::TableUnfit(
                    "it is in the books' own server, so a failover would take it back too",
                ));
            }
        }
        Ok(Self {
            pool,
            log: format!("{} on {}", config.account, network.id()),
            seen: Mutex::default(),
            note: None,
        })
    }

    /// Takes in what `instance` has seen before, from the folder of this machine's `logs`, and notes there from now on.
    pub fn keep_note(&mut self, logs: &Path, instance: &str) -> Result<(), Error> {
        let path = logs.join(NOTES).join(instance);
        let open = || {
            fs::create_dir_all(logs.join(NOTES))?;
            File::open(logs)?.sync_all()?;
            let note = File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .open(&path)?;
            Ok((note, fs::read(&path)?))
        };
        let (note, bytes) = open().map_err(|error| Error::SendLog(logs.into(), error))?;
        *self.seen() = serde_json::from_slice(&bytes).unwrap_or_default();
        self.note = Some(note);
        Ok(())
    }

    pub fn seen(&self) -> MutexGuard<'_, Head> {
        self.seen.lock().expect("nothing panics with the lock")
    }

    fn see(&self, head: &Head) {
        let mut seen = self.seen();
        if *seen < *head {
            seen.clone_from(head);
            if let Some(note) = &self.note {
                let json = serde_json::to_string(head).expect("a head is plain JSON");
                // A disk that refuses this need not stop a service that has no other use for it.
                note.write_all_at(format!("{json:NOTE_BYTES$}").as_bytes(), 0)
                    .ok();
            }
        }
    }

    /// Creates the table, unless it exists.
    pub async fn create(&self) -> Result<(), Error> {
        let create = async {
            let mut db = self.pool.begin().await?;
            sql::in_time(db.execute("SELECT pg_advisory_xact_lock(7371)")).await?;
            if sql::count(&mut db, ANYWHERE).await? == 0 {
                sql::in_time(db.execute(CREATE)).await?;
            }
            let is_in_sight = sql::count(&mut db, IN_SIGHT).await? > 0;
            sql::in_time(db.commit()).await.map(|()| is_in_sight)
        };
        match create.await.map_err(Error::Table)? {
            true => Ok(()),
            false => Err(Error::TableUnfit(
                "its database has one in a schema that this role does not use, so connect as the other instances do",
            )),
        }
    }

    async fn run<R: Record>(
        &self,
        query: &str,
        values: &[serde_json::Value],
    ) -> Result<Vec<R>, Error> {
        let mut db = self.pool.acquire().await.map_err(Error::Table)?;
        let values = [&[self.log.as_str().into()], values].concat();
        sql::run(&mut db, query.into(), &values)
            .await
            .map_err(|error| {
                let code = error.as_database_error().and_then(|error| error.code());
                if code.as_deref() == Some(UNDEFINED_TABLE) {
                    Error::TableLost
                } else {
                    Error::Table(error)
                }
            })
    }

    /// The last row, and whether the log has begun and holds both `known` and all that this machine has seen.
    pub async fn inspect(&self, known: &Head) -> Result<(Head, bool), Error> {
        let (end, is_whole, _) = self.look(known).await?;
        Ok((end, is_whole))
    }

    /// The same, and the server's timeline.
    async fn look(&self, known: &Head) -> Result<(Head, bool, String), Error> {
        let seen = self.seen().clone();
        let found = self
            .run(LOOK, &[known.position.into(), seen.position.into()])
            .await?;
        let look: Look = found.into_iter().next().ok_or(Error::TableLost)?;
        if let Some(fault) = look.fault {
            self.pool.renew();
            return Err(Error::Table(sqlx::Error::Configuration(fault.into())));
        }
        let end = look.end;
        let holds_seen = seen.vouched_at < end.vouched_at || seen.is_in(&end, look.seen.as_ref());
        let is_whole = end.position > 0 && holds_seen && known.is_in(&end, look.known.as_ref());
        Ok((end, is_whole, look.timeline.unwrap_or_default()))
    }

    /// The last row. It fails unless the log holds both `known` and all that this machine has seen.
    pub async fn end(&self, known: &Head) -> Result<Head, Error> {
        Ok(self.end_and_timeline(known).await?.0)
    }

    /// The same, and the server's timeline.
    pub async fn end_and_timeline(&self, known: &Head) -> Result<(Head, String), Error> {
        let (end, true, timeline) = self.look(known).await? else {
            return Err(Error::TableLost);
        };
        self.see(&end);
        Ok((end, timeline))
    }

    /// The next rows after `head`, checked against it and each other.
    pub async fn read(&self, head: &Head) -> Result<Page, Error> {
        let mut page = Page {
            entries: Vec::new(),
            end: head.clone(),
            has_gap: false,
        };
        for Row {
            head,
            previous,
            entry,
        } in self.run(READ, &[head.position.into()]).await?
        {
            let is_next = head.position == page.end.position + 1;
            if is_next && previous != page.end.hash {
                return Err(Error::TableLost);
            }
            if head != Head::after(&previous, head.position, head.vouched_at, &entry) {
                return Err(Error::TableUnfit(
                    "a row has been altered, and must be restored or deleted",
                ));
            }
            let unreadable = Error::TableUnfit("a later version of this program has written to it");
            let json = entry.strip_prefix(STAMP).unwrap_or(&entry);
            page.entries
                .push(serde_json::from_str(json).or(Err(unreadable))?);
            page.has_gap |= !is_next;
            page.end = head;
        }
        Ok(page)
    }

    /// Makes `entry` durable after `head`, if that is still the last row, and the server is on any `timeline` that is
    /// given. After any other failure it may be there, or arrive later. The next write then finds it, or takes its position first.
    pub async fn append(
        &self,
        head: &Head,
        entry: &Entry,
        timeline: Option<&str>,
    ) -> Result<Head, Error> {
        let mut db = self.pool.acquire().await.map_err(Error::Table)?;
        let head = self.append_in(&mut db, head, entry, timeline).await?;
        self.see(&head);
        Ok(head)
    }

    /// A transaction, for several entries that must go in together.
    pub async fn begin(&self) -> Result<sqlx::Transaction<'static, sqlx::Any>, Error> {
        self.pool.begin().await.map_err(Error::Table)
    }

    /// As [`Self::append`], on `db`.
    pub async fn append_in(
        &self,
        db: &mut AnyConnection,
        head: &Head,
        entry: &Entry,
        timeline: Option<&str>,
    ) -> Result<Head, Error> {
        let json = serde_json::to_string(entry).expect("an entry is plain JSON");
        let entry = format!("{STAMP}{json}");
        let next = Head::after(&head.hash, head.position + 1, head.vouched_at, &entry);
        let values = [
            self.log.as_str().into(),
            next.position.into(),
            next.vouched_at.into(),
            head.hash.as_str().into(),
            next.hash.into(),
            entry.into(),
            timeline.unwrap_or_default().into(),
        ];
        let appended = sql::run(db, APPEND.into(), &values).await;
        appended
            .map_err(Error::Table)?
            .pop()
            .ok_or(Error::CatchingUp)
    }
}
