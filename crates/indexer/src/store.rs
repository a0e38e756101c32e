//! The database. SQLite and ClickHouse hold the same five tables.
//!
//! | Table | One row for each | Holds |
//! |---|---|---|
//! | `transfers` | transfer | its fields, in order of [position](crate::position) |
//! | `proofs` | entry | its certificate, and whatever else [rebuilds its receipts](crate::proof) |
//! | `keys` | way to find a transfer | a hash of its id, slot, reference, sender or recipient, and its position |
//! | `spans` | commit, and second in which its batches were issued | their count, sum and range of positions |
//! | `notes` | name | the indexer's own state, all of which could be worked out again |
//!
//! Only `keys` is written out of order, and its rows are small. That is what keeps a transfer cheap to store.
//!
//! Each engine also keeps count of what it has written, in a way of its own, so that no answer leaves out what is lost.
//!
//! Readers look no further than the last commit that is whole. So a commit appears at once, though ClickHouse has no
//! transactions.

mod aside;
mod clickhouse;
mod commit;
mod sqlite;

pub use crate::row::Row;
pub use aside::Aside;
pub use clickhouse::Term;
pub use commit::{Commit, Key, KeyRow, Salt, Span, weight};

use crate::{
    Config, Database,
    blocking::blocking,
    position::{Position, Window},
};
use borsh::{BorshDeserialize, BorshSerialize};
use clickhouse::{ClickHouse, Review};
use lantern_protocol::{
    Digest, Millis, decode, encode,
    history::{Bucket, Order},
};
use sqlite::Sqlite;
use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

/// The version of the tables, and of what the proofs and notes hold.
const FORMAT: u16 = 2;

/// The oldest version that is upgraded in place. It set no rows aside, and had no lease.
const FIRST_FORMAT: u16 = 1;

/// Both engines want few and large commits. In ClickHouse each makes a part that must later be merged. In SQLite each
/// rewrites most of the pages of the newest keys, whether it has a thousand transfers or ten thousand.
const PACE: Duration = Duration::from_millis(750);

/// A search stops between two steps once it has taken this long, and says how far it got.
const SEARCH_TIME: Duration = Duration::from_millis(500);

/// A statement that takes longer than this is given up.
const LONGEST_QUERY: Duration = Duration::from_secs(10);

/// A long window is read in pieces of about this many rows. They are planned from this many commits' ends at a time.
const PIECE_ROWS: u64 = 1 << 16;
const MAX_ENDS: usize = 1 << 12;

/// What can go wrong with the database.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// It is down, full or slow. The same call may work later.
    #[error("{0}")]
    Unavailable(String),
    /// It lacks something that it once held, so what the indexer remembers of it is wrong.
    #[error("the database has lost data: {0}")]
    Lost(String),
    /// Only the operator can mend this.
    #[error("{0}")]
    Unusable(String),
}

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Which transfers a search is for.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// Those that have any of these keys, or all if there are none. Keys are hashes, so check each row that is found.
    pub keys: Vec<u64>,
    /// Those issued in this time.
    pub issued: Option<Range<Millis>>,
}

/// What an answer went by, and so what could have hidden something from it.
#[derive(Clone, Debug)]
pub enum Scope {
    /// Only what leads to every row.
    Nothing,
    /// Every row in these windows.
    Rows(Vec<Window>),
    /// These keys, in a window.
    Keys(Vec<u64>, Window),
    /// The spans of these seconds.
    Spans(Range<u64>),
}

impl Filter {
    /// The scope of a search that has crossed `window`.
    pub fn scope(&self, window: Option<Window>) -> Scope {
        match window {
            None => Scope::Nothing,
            Some(window) if self.keys.is_empty() => Scope::Rows(vec![window]),
            Some(window) => Scope::Keys(self.keys.clone(), window),
        }
    }
}

/// The first transfers of a window that pass a filter.
#[derive(Debug)]
pub struct Found {
    /// In the order of the search.
    pub positions: Vec<Position>,
    /// The part of the window that has not been searched.
    pub rest: Option<Window>,
}

impl Found {
    /// Keeps the first `limit` of `positions`, which are all that `window` has through the end of `searched`.
    fn new(
        mut positions: Vec<Position>,
        limit: usize,
        order: Order,
        window: Window,
        searched: Window,
    ) -> Self {
        let end = if positions.len() > limit {
            positions[limit - 1]
        } else {
            searched.end(order)
        };
        positions.truncate(limit);
        Self {
            positions,
            rest: window.beyond(order, end),
        }
    }
}

/// Puts `positions` in the order of a search. A payment to oneself has both of an account's keys, so it may be there twice.
fn arrange(positions: &mut Vec<Position>, order: Order) {
    positions.sort_unstable();
    positions.dedup();
    if order == Order::Newest {
        positions.reverse();
    }
}

/// What the whole commits of a store hold, in brief.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Head {
    /// The positions of the first and the last transfer, or zeros.
    pub first: Position,
    pub last: Position,
    pub transfers: u64,
}

impl Head {
    pub fn window(self) -> Option<Window> {
        Window::new(self.first, self.last).filter(|_| self.transfers > 0)
    }

    /// The head of two stores' transfers together.
    pub fn and(self, other: Self) -> Self {
        match (self.transfers, other.transfers) {
            (0, _) => other,
            (_, 0) => self,
            _ => Self {
                first: self.first.min(other.first),
                last: self.last.max(other.last),
                transfers: self.transfers + other.transfers,
            },
        }
    }
}

/// Says whose a database is. It is the note of this name.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Label {
    format: u16,
    network: Digest,
    salt: Salt,
}

impl Label {
    const NOTE: &str = "label";

    fn new(network: Digest) -> Self {
        Self {
            format: FORMAT,
            network,
            salt: Salt::random(),
        }
    }

    /// The label to write in place of these `bytes`, if the database can be used.
    fn check(bytes: &[u8], network: Digest) -> Result<Self> {
        let unusable = |why: &str| Err(StoreError::Unusable(format!("the database {why}")));
        let is_known = |label: Self| (FIRST_FORMAT..=FORMAT).contains(&label.format);
        match decode::<Self>(bytes) {
            Ok(label) if is_known(label) && label.network == network => Ok(Self {
                format: FORMAT,
                ..label
            }),
            Ok(label) if is_known(label) => {
                unusable("holds another network's history; name an empty one")
            }
            _ => unusable(
                "was written by another version; use that version, or fill an empty one from a peer",
            ),
        }
    }

    fn to_bytes(self) -> Vec<u8> {
        encode(&self)
    }
}

/// How far a database had been written when it was opened.
#[derive(Clone, Copy)]
pub struct Recovered {
    /// The greatest position that was ever used, which may be that of a commit that came to nothing.
    pub used: Position,
    /// If an earlier writer's insert can still arrive, the position beyond which it would land.
    pub open_after: Option<Position>,
}

enum Engine {
    Sqlite(Sqlite),
    ClickHouse(Box<ClickHouse>),
}

/// An open database. Any number may read it, and one may write.
pub struct Store {
    engine: Engine,
    pub salt: Salt,
    all_keys_up_to: u64,
}

macro_rules! on_engine {
    ($store:ident.$($call:tt)*) => {
        match &$store.engine {
            Engine::Sqlite(engine) => engine.$($call)*.await,
            Engine::ClickHouse(engine) => engine.$($call)*.await,
        }
    };
}

impl Store {
    /// Opens the history of `network`, and makes its tables if they are missing.
    pub async fn open(config: &Config, network: Digest, term: &Term) -> Result<Self> {
        let (engine, label) = match &config.database {
            Database::Sqlite(folder) => {
                let (engine, label) = Sqlite::open(folder, network).await?;
                (Engine::Sqlite(engine), label)
            }
            Database::ClickHouse(urls) => {
                let (engine, label) = ClickHouse::open(urls, network, term).await?;
                (Engine::ClickHouse(engine.into()), label)
            }
        };
        Ok(Self {
            engine,
            salt: label.salt,
            all_keys_up_to: config.all_keys_up_to,
        })
    }

    /// How long after the start of a commit of this many `transfers` the next should start.
    pub fn pace(&self, transfers: u64) -> Duration {
        match self.engine {
            Engine::Sqlite(_) if transfers <= sqlite::SMALL_COMMIT => sqlite::QUIET_PACE,
            _ => PACE,
        }
    }

    /// Finds how far the database has been written. Call this before the first [`Self::append`].
    ///
    /// Given what is set aside, it also finishes a commit that a crash cut short, if enough of that was written.
    pub async fn recover(&self, aside: Option<&Aside>) -> Result<Recovered> {
        match &self.engine {
            Engine::Sqlite(engine) => engine.recover().await,
            Engine::ClickHouse(engine) => engine.recover(aside).await,
        }
    }

    /// The head as it was when a commit had ended at `through`.
    pub async fn head(&self, through: Position) -> Result<Head> {
        on_engine!(self.head(through))
    }

    /// Stores `commit`. After a failure, pass the same commit again until that succeeds: nothing is stored twice.
    pub async fn append(&self, commit: &Arc<Commit>) -> Result<()> {
        on_engine!(self.append(commit))
    }

    /// Up to `limit` transfers that pass `filter`, from one end of `window`.
    pub async fn find(
        &self,
        filter: &Filter,
        window: Window,
        order: Order,
        limit: usize,
    ) -> Result<Found> {
        on_engine!(self.find(filter, window, order, limit))
    }

    /// The rows in `windows`, which must not overlap, in rising order of position.
    pub async fn rows(&self, windows: &[Window]) -> Result<Vec<Row>> {
        if windows.is_empty() {
            return Ok(Vec::new());
        }
        let mut rows = on_engine!(self.rows(windows))?;
        rows.sort_by_key(|row| row.position);
        // A month that is being moved is on two shards for a while.
        rows.dedup_by_key(|row| row.position);
        Ok(rows)
    }

    /// Cuts the start of `window` into pieces that are small enough to read at once. There is at least one.
    pub async fn pieces(&self, window: Window) -> Result<Vec<Window>> {
        let mut ends = on_engine!(self.ends(window))?;
        ends.sort_unstable();
        let is_all = ends.len() < MAX_ENDS;
        ends.truncate(MAX_ENDS);

        let mut pieces = Vec::new();
        let mut first = window.first;
        let mut rows = 0;
        for (number, &(last, transfers)) in ends.iter().enumerate() {
            rows += transfers;
            if rows >= PIECE_ROWS || number + 1 == MAX_ENDS {
                pieces.push(Window { first, last });
                first = last + 1;
                rows = 0;
            }
        }
        pieces.extend(Window::new(first, window.last).filter(|_| is_all));
        Ok(pieces)
    }

    /// The start of `window`, as far as is small enough to read at once and ends with a commit, and the spans in it.
    pub async fn whole_piece(&self, window: Window) -> Result<(Window, Vec<Span>)> {
        // Pieces are planned from the spans. If those are lost, a piece could be any size.
        let planned = self.pieces(window).await?[0];
        let (all, most) = (Filter::default(), 2 * PIECE_ROWS as usize);
        let found = self.find(&all, planned, Order::Oldest, most).await?;
        let mut last = found.rest.map_or(planned.last, |rest| rest.first - 1);
        loop {
            let piece = window.through(Order::Oldest, Window::of_entry(last).last.min(window.last));
            let mut spans = on_engine!(self.spans(piece))?;
            last = spans.iter().map(|span| span.head.last).max().unwrap_or(0);
            if last.min(window.last) <= piece.last {
                // An insert that was repeated may have arrived twice.
                spans.sort_unstable();
                spans.dedup();
                return Ok((piece, spans));
            }
        }
    }

    /// Whether the table has `keys`, which are in its order, and are those of rows in `window`.
    pub async fn has_keys(&self, window: Window, keys: Vec<KeyRow>, head: Head) -> Result<bool> {
        let (keys, mut found) = match &self.engine {
            Engine::Sqlite(engine) => (keys, engine.keys(window).await?),
            Engine::ClickHouse(engine) => {
                engine.keys(window, keys, self.samples_keys(head)).await?
            }
        };
        let compare = move || {
            found.sort_unstable();
            keys.iter().all(|key| found.binary_search(key).is_ok())
        };
        Ok(blocking(compare).await)
    }

    /// Whether [`Self::has_keys`] looks for only some of them.
    pub fn samples_keys(&self, head: Head) -> bool {
        matches!(self.engine, Engine::ClickHouse(_)) && head.transfers > self.all_keys_up_to
    }

    /// Whether the table has each of a few `keys`, which are those of rows in `window`.
    pub async fn has_each_key(&self, window: Window, keys: &[KeyRow]) -> Result<bool> {
        let mut found = on_engine!(self.keys_among(window, keys))?;
        found.sort_unstable();
        Ok(keys.iter().all(|key| found.binary_search(key).is_ok()))
    }

    /// For a [census](crate::census), each minute's sum of these `keys` in `window`, unless that takes too long.
    /// A minute may come in parts.
    pub async fn key_sums(
        &self,
        keys: RangeInclusive<u64>,
        window: Window,
    ) -> Result<Option<Vec<(u64, u64)>>> {
        match &self.engine {
            Engine::Sqlite(_) => Ok(Some(Vec::new())),
            Engine::ClickHouse(engine) => engine.key_sums(keys, window).await,
        }
    }

    /// Those of `rows` that lack the key of their id. That key is a hash of the whole transfer, kept in another table
    /// beside its time, so the other rows are as they were stored.
    pub async fn unconfirmed(&self, rows: &[Row]) -> Result<Vec<Position>> {
        let positions = rows.iter().map(|row| row.position);
        let Some((first, last)) = positions.clone().min().zip(positions.max()) else {
            return Ok(Vec::new());
        };
        let key_of = |row: &Row| KeyRow {
            key: self.salt.hash(Key::Id(row.transfer.id())),
            position: row.position,
            issued: row.issued,
        };
        let mut keys = Vec::from_iter(rows.iter().map(key_of));
        let mut found = on_engine!(self.keys_among(Window { first, last }, &keys))?;
        found.sort_unstable();
        keys.retain(|key| found.binary_search(key).is_err());
        Ok(keys.iter().map(|key| key.position).collect())
    }

    /// Writes the keys and the spans of a [whole piece](Self::whole_piece) again, for those of its rows that are not
    /// set `aside`. It may be repeated. Call [`Self::recover`] again before the next commit.
    pub async fn index(&self, piece: Window, aside: &Aside) -> Result<()> {
        let mut rows = self.rows(&[piece]).await?;
        rows.retain(|row| !aside.contains(row.position));
        let (keys, spans) = (self.salt.key_rows(&rows), Span::of(&rows));
        on_engine!(self.index(piece, keys, spans))
    }

    /// Whether it is plain, without reading them, that it has fewer rows than `head` counts.
    pub async fn lacks_rows(&self, head: Head) -> Result<bool> {
        match &self.engine {
            Engine::Sqlite(_) => Ok(false),
            Engine::ClickHouse(engine) => {
                Ok(engine.count_rows().await? < head.transfers || !engine.is_intact().await?)
            }
        }
    }

    /// Whether nothing in `scope` has been lost since it was written, or since [`Self::take_stock`]. Ask after reading.
    pub async fn is_intact(&self, scope: Scope) -> Result<bool> {
        match &self.engine {
            Engine::Sqlite(engine) => engine.is_intact(scope).await,
            Engine::ClickHouse(engine) => engine.is_intact().await,
        }
    }

    /// Whether nothing in `scope` rests on a copy of a month that has not been read. Ask after [`Self::is_intact`].
    pub fn trusts(&self, scope: &Scope) -> bool {
        match &self.engine {
            Engine::Sqlite(_) => true,
            Engine::ClickHouse(engine) => engine.trusts(scope),
        }
    }

    /// Waits until there is such a month.
    pub async fn next_review(&self) -> Result<Review> {
        match &self.engine {
            Engine::Sqlite(_) => std::future::pending().await,
            Engine::ClickHouse(engine) => engine.next_review().await,
        }
    }

    /// Waits until more of that month has been moved or replaced, so that it must be read from its start again.
    pub async fn outdated(&self, review: &Review) {
        match &self.engine {
            Engine::Sqlite(_) => std::future::pending().await,
            Engine::ClickHouse(engine) => engine.outdated(review).await,
        }
    }

    /// Trusts a month that has been read, and found sound.
    pub fn pass(&self, review: Review) {
        if let Engine::ClickHouse(engine) = &self.engine {
            engine.pass(review);
        }
    }

    /// Takes the database as it now is, so that only later losses show. A survey must follow.
    pub async fn take_stock(&self) -> Result<()> {
        on_engine!(self.take_stock())
    }

    /// The positions of the entries in `window` that have a proof, in any order.
    pub async fn entries(&self, window: Window) -> Result<Vec<Position>> {
        on_engine!(self.entries(window))
    }

    /// The encoded proofs of the entries at these positions, in any order.
    pub async fn proofs(&self, entries: &[Position]) -> Result<Vec<(Position, Vec<u8>)>> {
        on_engine!(self.proofs(entries))
    }

    /// A window that holds every transfer that was issued in these seconds.
    pub async fn extent(&self, seconds: Range<u64>) -> Result<Option<Window>> {
        on_engine!(self.extent(seconds))
    }

    /// The volume in these seconds, by `step` seconds. Empty buckets are left out, and a bucket may come in parts.
    pub async fn volume(&self, seconds: Range<u64>, step: u64) -> Result<Vec<Bucket>> {
        on_engine!(self.volume(seconds, step))
    }

    pub async fn note(&self, name: &str) -> Result<Option<Vec<u8>>> {
        on_engine!(self.note(name))
    }

    pub async fn set_note(&self, name: &str, value: Arc<[u8]>) -> Result<()> {
        on_engine!(self.set_note(name, value))
    }
}
