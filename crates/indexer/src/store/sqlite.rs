//! The history in one SQLite file. A commit is one transaction.
//!
//! Keys are hashes, so in one B-tree each would dirty a page of its own once the tree was large. So `keys` is ordered
//! first by *era*, a stretch of positions. Inserts touch only the newest era's pages, however long the history is, and
//! a search pays one descent of the tree for each era that it crosses.

use super::{
    Commit, Filter, Found, Head, LONGEST_QUERY, Label, MAX_ENDS, Result, Row, SEARCH_TIME,
    StoreError, arrange, commit::Span,
};
use crate::position::{Position, Window};
use lantern_protocol::{
    Address, Digest, Reference, Transfer,
    history::{Bucket, Order},
};
use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode, OptionalExtension as _, params};
use std::{
    fs::{self, File, TryLockError},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::task::JoinSet;

/// A commit this small is cheap, so the next may follow soon. A payment on a quiet network can then be found at once.
pub const SMALL_COMMIT: u64 = 32;
pub const QUIET_PACE: Duration = Duration::from_millis(100);

/// An era ends after this many transfers. Its keys then take 20 MB, which is the most that one commit rewrites.
const ERA_TRANSFERS: u64 = 1 << 17;

/// A power cut may undo the last commits, but only whole. They are then fetched again, so they need not be synced.
const WRITER_SETTINGS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -65536;
    PRAGMA wal_autocheckpoint = 16384;
    PRAGMA journal_size_limit = 134217728;";

pub struct Sqlite(Arc<Connections>);

struct Connections {
    path: PathBuf,
    writer: Mutex<Connection>,
    /// The readers that are idle. The API bounds how many are ever busy.
    readers: Mutex<Vec<Connection>>,
    _lock: File,
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => Self::Unusable(format!(
                "the SQLite file is damaged ({error}); move it away, and name a peer to fill a new one from"
            )),
            _ => Self::Unavailable(format!("SQLite says: {error}")),
        }
    }
}

impl Sqlite {
    pub(super) async fn open(folder: &Path, network: Digest) -> Result<(Self, Label)> {
        let lock = lock(folder)?;
        let path = folder.join("history.sqlite");
        let this = Self(Arc::new(Connections {
            writer: Mutex::new(Connection::open(&path)?),
            readers: Mutex::default(),
            path,
            _lock: lock,
        }));
        this.write(|writer| {
            writer.execute_batch(WRITER_SETTINGS)?;
            writer.execute_batch(include_str!("sqlite.sql"))
        })
        .await?;

        let label = match this.note(Label::NOTE).await? {
            Some(bytes) => Label::check(&bytes, network)?,
            None => {
                let label = Label::new(network);
                this.set_note(Label::NOTE, label.to_bytes().into()).await?;
                label
            }
        };
        Ok((this, label))
    }

    async fn write(
        &self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<()> + Send + 'static,
    ) -> Result<()> {
        let connections = self.0.clone();
        Ok(crate::shared::blocking(move || work(&mut connections.writer.lock())).await?)
    }

    async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let connections = self.0.clone();
        let read = move || {
            let idle = connections.readers.lock().pop();
            let mut reader = idle.map_or_else(|| Connection::open(&connections.path), Ok)?;
            let answer = work(&*reader.transaction()?)?;
            connections.readers.lock().push(reader);
            Ok(answer)
        };
        crate::shared::blocking(read).await
    }

    pub async fn recover(&self) -> Result<Position> {
        // Taking the writer waits for a commit that is still under way.
        self.write(|_| Ok(())).await?;
        let sql = "SELECT ifnull(max(position), 0) FROM transfers";
        self.read(|reader| reader.query_row(sql, [], |row| row.get(0)))
            .await
    }

    pub async fn head(&self, through: Position) -> Result<Head> {
        let sql = "SELECT ifnull(min(first), 0), ifnull(max(last), 0), ifnull(sum(transfers), 0)
                   FROM spans WHERE last <= ?";
        self.read(move |reader| reader.query_row(sql, [through], head))
            .await
    }

    pub async fn append(&self, commit: &Arc<Commit>) -> Result<()> {
        let commit = commit.clone();
        self.write(move |writer| {
            let transaction = writer.transaction()?;
            append(&transaction, &commit)?;
            transaction.commit()
        })
        .await
    }

    pub async fn find(
        &self,
        filter: &Filter,
        window: Window,
        order: Order,
        limit: usize,
    ) -> Result<Found> {
        let filter = filter.clone();
        self.read(move |reader| find(reader, &filter, window, order, limit))
            .await
    }

    pub async fn rows(&self, windows: &[Window]) -> Result<Vec<Row>> {
        let windows = windows.to_vec();
        self.read(move |reader| {
            let mut select = reader.prepare_cached(
                "SELECT position, issued, sender, sequence, recipient, amount, reference
                 FROM transfers WHERE position BETWEEN ? AND ?",
            )?;
            let mut rows = Vec::new();
            for window in windows {
                for found in select.query_map([window.first, window.last], row)? {
                    rows.push(found?);
                }
            }
            Ok(rows)
        })
        .await
    }

    /// The first positions in `window` at which an era ends, each with the size of that era.
    pub async fn ends(&self, window: Window) -> Result<Vec<(Position, u64)>> {
        self.read(move |reader| {
            let sql =
                "SELECT last, transfers FROM eras WHERE last BETWEEN ? AND ? ORDER BY era LIMIT ?";
            let bounds = [window.first, window.last, MAX_ENDS as u64];
            reader
                .prepare(sql)?
                .query_map(bounds, |row| row.try_into())?
                .collect()
        })
        .await
    }

    pub async fn proofs(&self, entries: &[Position]) -> Result<Vec<(Position, Vec<u8>)>> {
        let entries = entries.to_vec();
        self.read(move |reader| {
            let mut select =
                reader.prepare_cached("SELECT proof FROM proofs WHERE position = ?")?;
            let proof = |entry| {
                select
                    .query_row([entry], |row| Ok((entry, row.get(0)?)))
                    .optional()
                    .transpose()
            };
            entries.into_iter().filter_map(proof).collect()
        })
        .await
    }

    pub async fn extent(&self, seconds: Range<u64>) -> Result<Option<Window>> {
        let sql = "SELECT ifnull(min(first), 0), ifnull(max(last), 0), count(*)
                   FROM eras WHERE latest >= ? AND earliest < ?";
        let read =
            move |reader: &Connection| reader.query_row(sql, [seconds.start, seconds.end], head);
        Ok(self.read(read).await?.window())
    }

    pub async fn volume(&self, seconds: Range<u64>, step: u64) -> Result<Vec<Bucket>> {
        let runtime = tokio::runtime::Handle::current();
        self.read(move |reader| {
            // This alone reads as many rows as its caller likes. The timer ends with the query.
            let query = reader.get_interrupt_handle();
            let mut timer = JoinSet::new();
            let interrupt = async move {
                tokio::time::sleep(LONGEST_QUERY).await;
                query.interrupt();
            };
            timer.spawn_on(interrupt, &runtime);

            let mut select = reader.prepare_cached(
                "SELECT second / ?1 * ?1 * 1000 AS start, sum(transfers), sum(amount_high), sum(amount_low)
                 FROM spans WHERE second >= ?2 AND second < ?3 GROUP BY start",
            )?;
            let buckets = select.query_map([step, seconds.start, seconds.end], |row| {
                Ok(Bucket {
                    start: row.get(0)?,
                    transfers: row.get(1)?,
                    amount: Span::join_amount(row.get(2)?, row.get(3)?),
                })
            })?;
            buckets.collect()
        })
        .await
    }

    pub async fn note(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let name = name.to_owned();
        let sql = "SELECT value FROM notes WHERE name = ?";
        self.read(|reader| reader.query_row(sql, [name], |row| row.get(0)).optional())
            .await
    }

    pub async fn set_note(&self, name: &str, value: Arc<[u8]>) -> Result<()> {
        let name = name.to_owned();
        let sql = "INSERT OR REPLACE INTO notes VALUES (?, ?)";
        self.write(move |writer| writer.execute(sql, params![name, &*value]).map(drop))
            .await
    }
}

/// Makes `folder`, and keeps other indexers out of it.
fn lock(folder: &Path) -> Result<File> {
    let unusable =
        |why: &dyn std::fmt::Display| StoreError::Unusable(format!("{}: {why}", folder.display()));
    let file = fs::create_dir_all(folder)
        .and_then(|()| File::create(folder.join("lock")))
        .map_err(|error| unusable(&error))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        // One that is stopping may still be finishing a commit, so this is worth waiting for.
        Err(TryLockError::WouldBlock) => Err(StoreError::Unavailable(format!(
            "another indexer is using {}",
            folder.display()
        ))),
        Err(TryLockError::Error(error)) => Err(unusable(&error)),
    }
}

fn head(row: &rusqlite::Row) -> rusqlite::Result<Head> {
    Ok(Head {
        first: row.get(0)?,
        last: row.get(1)?,
        transfers: row.get(2)?,
    })
}

fn row(row: &rusqlite::Row) -> rusqlite::Result<Row> {
    Ok(Row {
        position: row.get(0)?,
        issued: row.get(1)?,
        transfer: Transfer {
            sender: Address(row.get(2)?),
            sequence: row.get(3)?,
            recipient: Address(row.get(4)?),
            amount: row.get::<_, i64>(5)?.cast_unsigned(),
            reference: Reference(row.get(6)?),
        },
    })
}

fn append(writer: &Connection, commit: &Commit) -> rusqlite::Result<()> {
    let added = commit.head();
    let sql = "SELECT first, last, transfers, era FROM eras ORDER BY era DESC LIMIT 1";
    let newest = writer.query_row(sql, [], |row| Ok((head(row)?, row.get::<_, u64>(3)?)));
    let (held, era) = match newest.optional()? {
        // An attempt that reported a failure had succeeded after all.
        Some((held, _)) if held.last == added.last => return Ok(()),
        Some((held, era)) if held.transfers < ERA_TRANSFERS => (held.and(added), era),
        Some((_, era)) => (added, era + 1),
        None => (added, 0),
    };
    let sql = "INSERT INTO eras VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE
               SET last = ?3, transfers = ?4, earliest = min(earliest, ?5), latest = max(latest, ?6)";
    let earliest = commit.spans[0].second;
    let latest = commit.spans[commit.spans.len() - 1].second;
    writer.execute(
        sql,
        [era, held.first, held.last, held.transfers, earliest, latest],
    )?;

    let mut insert = writer.prepare_cached("INSERT INTO transfers VALUES (?, ?, ?, ?, ?, ?, ?)")?;
    for Row {
        position,
        issued,
        transfer,
    } in &commit.transfers
    {
        insert.execute(params![
            position,
            issued,
            transfer.sender.0,
            transfer.sequence,
            transfer.recipient.0,
            transfer.amount.cast_signed(),
            transfer.reference.0,
        ])?;
    }

    let mut insert = writer.prepare_cached("INSERT INTO proofs VALUES (?, ?)")?;
    for (position, proof) in &commit.proofs {
        insert.execute(params![position, proof])?;
    }

    // Two keys of one transfer could hash to the same number, and then one row serves for both.
    let mut insert = writer.prepare_cached("INSERT OR IGNORE INTO keys VALUES (?, ?, ?, ?)")?;
    for row in &commit.keys {
        insert.execute([era, row.key, row.position, row.issued])?;
    }

    let mut insert = writer.prepare_cached("INSERT INTO spans VALUES (?, ?, ?, ?, ?, ?)")?;
    for span in &commit.spans {
        let Head {
            first,
            last,
            transfers,
        } = span.head;
        insert.execute([
            span.second,
            first,
            last,
            transfers,
            span.amount_high(),
            span.amount_low(),
        ])?;
    }
    Ok(())
}

/// Searches one era at a time, so no single statement reads much, whatever the filter skips.
fn find(
    reader: &Connection,
    filter: &Filter,
    window: Window,
    order: Order,
    limit: usize,
) -> rusqlite::Result<Found> {
    let direction = match order {
        Order::Oldest => "ASC",
        Order::Newest => "DESC",
    };
    let mut eras = reader.prepare_cached(&format!(
        "SELECT first, last, era FROM eras WHERE last >= ? AND first <= ? ORDER BY era {direction}"
    ))?;
    let conditions = format!(
        "position BETWEEN ?1 AND ?2 AND issued >= ?3 AND issued < ?4 ORDER BY position {direction} LIMIT ?5"
    );
    let mut any = reader.prepare_cached(&format!(
        "SELECT position FROM transfers WHERE {conditions}"
    ))?;
    let mut keyed = reader.prepare_cached(&format!(
        "SELECT position FROM keys WHERE era = ?6 AND key = ?7 AND {conditions}"
    ))?;
    let issued = filter.issued.clone().unwrap_or(0..i64::MAX as u64);

    let began = Instant::now();
    let mut positions = Vec::new();
    let mut eras = eras.query([window.first, window.last])?;
    while let Some(era) = eras.next()? {
        let Some(searched) =
            Window::new(era.get(0)?, era.get(1)?).and_then(|era| era.overlap(window))
        else {
            continue;
        };

        // One more than is wanted shows whether there are more.
        let wanted = (limit + 1 - positions.len()) as u64;
        let bounds = [
            searched.first,
            searched.last,
            issued.start,
            issued.end,
            wanted,
        ];
        let mut found = Vec::new();
        if filter.keys.is_empty() {
            found = any
                .query_map(bounds, |row| row.get(0))?
                .collect::<Result<_, _>>()?;
        }

        for &key in &filter.keys {
            let values = rusqlite::params_from_iter(bounds.into_iter().chain([era.get(2)?, key]));
            for position in keyed.query_map(values, |row| row.get(0))? {
                found.push(position?);
            }
        }
        arrange(&mut found, order);
        positions.append(&mut found);

        if positions.len() > limit || began.elapsed() > SEARCH_TIME {
            return Ok(Found::new(positions, limit, order, window, searched));
        }
    }
    Ok(Found::new(positions, limit, order, window, window))
}
