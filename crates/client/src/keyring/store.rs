//! A SQLite file with a thread of its own. All the work that waits when it is free shares one transaction, and so one
//! sync. No caller hears anything before that has ended. Work is done in the order asked, even if its caller has gone.

use crate::{Error, column::column};
use lantern_protocol::{Address, Bundle, Receipt, encode};
use lantern_wallet_rules::PATIENCE;
use rusqlite::{Connection, Result, Row};
use std::{
    fs::{File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Instant,
};
use tokio::sync::oneshot;

const VERSION: u32 = 1;

/// Nearly every write dirties a page by itself, so pages are small. The log is copied back each 16 MiB.
const SETTINGS: &str = "
    PRAGMA page_size = 1024; PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA cache_size = -131072;
    PRAGMA wal_autocheckpoint = 16384; PRAGMA journal_size_limit = 67108864;";

const SCHEMA: &str = "
    CREATE TABLE owner (address BLOB NOT NULL, created INTEGER NOT NULL DEFAULT (unixepoch()));
    CREATE TABLE bundles (id INTEGER PRIMARY KEY, bytes BLOB NOT NULL);";

/// Gives the caller the result of its work, or the reason why the transaction failed.
type Reply = Box<dyn FnOnce(Option<&rusqlite::Error>)>;

/// Does one caller's work, unless the transaction has failed already.
type Work = Box<dyn FnOnce(Option<&Connection>) -> (Reply, Result<()>) + Send>;

enum Job {
    Work(Work),
    Close(oneshot::Sender<()>),
}

pub struct Store {
    path: PathBuf,
    jobs: mpsc::Sender<Job>,
}

impl Store {
    /// Opens the file of `owner`, or makes it with `schema`. Also returns what `load` reads from it.
    pub fn open<T>(
        path: &Path,
        owner: Address,
        schema: &str,
        load: impl FnOnce(&Connection) -> Result<T>,
    ) -> Result<(Self, T), Error> {
        let lock = take_lock(path)?;
        let mut db = Connection::open(path)?;
        db.execute_batch(SETTINGS)?;
        db.set_prepared_statement_cache_capacity(64);
        match db.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => {
                let db = db.transaction()?;
                db.execute_batch(&format!(
                    "{SCHEMA}{schema} PRAGMA user_version = {VERSION};"
                ))?;
                db.execute("INSERT INTO owner (address) VALUES (?)", [owner.0])?;
                db.commit()?;
            }
            VERSION => {}
            _ => return Err(Error::Damaged(path.into())),
        }
        let found = Address(db.query_row("SELECT address FROM owner", [], |row| row.get(0))?);
        if found != owner {
            return Err(Error::ForeignOutbox(path.into(), found));
        }

        let (loaded, (jobs, queue)) = (load(&db)?, mpsc::channel());
        let serve = move || {
            let closing = serve(db, &queue);
            // Closing would not do, if a child that was forked meanwhile has the handle too.
            _ = lock.unlock();
            drop(closing);
        };
        let thread = thread::Builder::new().name("keyring-store".into());
        (thread.spawn(serve)).map_err(|error| Error::File(path.into(), error))?;
        let path = path.into();
        Ok((Self { path, jobs }, loaded))
    }

    /// Runs `work` alone. All that it wrote is on disk when this succeeds.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (answer, answered) = oneshot::channel();
        let work = move |db: Option<&Connection>| {
            let (value, done) = match db.map(work).transpose() {
                Ok(value) => (value, Ok(())),
                Err(error) => (None, Err(error)),
            };
            let reply = move |failure: Option<&rusqlite::Error>| {
                let result = value.filter(|_| failure.is_none());
                _ = answer.send(result.ok_or_else(|| failure.map(ToString::to_string)));
            };
            (Box::new(reply) as Reply, done)
        };
        _ = self.jobs.send(Job::Work(Box::new(work)));
        answered.await.unwrap_or(Err(None)).map_err(|why| {
            let why = why.unwrap_or_else(|| "the keyring is closed".into());
            Error::File(self.path.clone(), io::Error::other(why))
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub async fn close(&self) {
        let (closing, closed) = oneshot::channel();
        _ = self.jobs.send(Job::Close(closing));
        _ = closed.await;
    }
}

/// Works until the store is dropped or closed. Returns those who wait for that.
///
/// After a kill, the log may end in a commit that was never synced. After a failure, it may end in one that this connection
/// ignores, and that the next start would recover. So the transaction that follows either always writes, which syncs the
/// first and overwrites the second before any caller hears what is stored.
fn serve(mut db: Connection, queue: &mpsc::Receiver<Job>) -> Vec<oneshot::Sender<()>> {
    let (mut closing, mut is_unsure) = (Vec::new(), true);
    while closing.is_empty()
        && let Ok(first) = queue.recv()
    {
        let jobs = Vec::from_iter([first].into_iter().chain(queue.try_iter()));
        let (mut transaction, mut replies) = (db.transaction(), Vec::new());
        if is_unsure {
            let write = |open: &Connection| open.pragma_update(None, "user_version", VERSION);
            transaction = transaction.and_then(|open| write(&open).map(|()| open));
        }
        for job in jobs {
            match job {
                Job::Close(waiter) => closing.push(waiter),
                Job::Work(work) => {
                    let (reply, done) = work(transaction.as_deref().ok());
                    replies.push(reply);
                    transaction = transaction.and_then(|open| done.map(|()| open));
                }
            }
        }
        let failure = transaction.and_then(|it| it.commit()).err();
        is_unsure = failure.is_some();
        (replies.into_iter()).for_each(|reply| reply(failure.as_ref()));
    }
    closing
}

/// SQLite's own lock is lost if its process closes any handle on that file, as in copying it. This one is not. It waits a
/// moment, for a keyring that is just closing.
fn take_lock(path: &Path) -> Result<File, Error> {
    let (lock, began) = (path.with_extension("lock"), Instant::now());
    let failed = |error| Error::File(lock.clone(), error);
    let file = File::options().append(true).create(true).open(&lock);
    let file = file.map_err(failed)?;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(failed(error)),
            Err(_) if began.elapsed() < PATIENCE => thread::sleep(super::PACE),
            Err(_) => return Err(Error::InUse(path.parent().unwrap_or(path).into())),
        }
    }
}

/// The id under which [`keep`] will store the next bundle.
pub fn next_bundle(db: &Connection) -> Result<i64> {
    let mut select = db.prepare_cached("SELECT ifnull(max(id), 0) + 1 FROM bundles")?;
    select.query_row([], |row| row.get(0))
}

pub fn keep(db: &Connection, bundle: &Bundle) -> Result<()> {
    let mut insert = db.prepare_cached("INSERT INTO bundles (bytes) VALUES (?)")?;
    insert.execute([encode(bundle)]).map(drop)
}

/// The receipt in a row of a bundle's bytes and a position.
pub fn receipt_in(row: &Row<'_>) -> Result<Receipt> {
    let (bundle, position): (Bundle, usize) = (column(row, 0)?, row.get(1)?);
    let inclusion = bundle.inclusions.into_iter().nth(position);
    Ok(Receipt {
        inclusion: inclusion.ok_or(rusqlite::Error::InvalidColumnIndex(position))?,
        certificate: bundle.certificate,
    })
}

/// Bug Z7023. Whatever a failed commit has left at the end of the log must be overwritten.
#[tokio::test]
async fn after_a_failure_even_a_question_is_answered_only_once_the_log_is_written() {
    let folder = tempfile::tempdir().unwrap();
    let (store, ()) = Store::open(
        &folder.path().join("db"),
        Address::default(),
        "",
        |_| Ok(()),
    )
    .unwrap();
    let log_after_a_question = async || {
        store.run(next_bundle).await.unwrap();
        std::fs::read(folder.path().join("db-wal")).unwrap()
    };
    let log = log_after_a_question().await;
    assert!(log_after_a_question().await == log);
    store
        .run(|db| db.execute_batch("nonsense"))
        .await
        .unwrap_err();
    assert!(log_after_a_question().await != log);
}
