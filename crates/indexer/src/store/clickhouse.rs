//! The history on one or more ClickHouse servers.
//!
//! **Shards.** Each commit goes whole to the next server in turn, and each query goes to all of them. So the busiest
//! account is spread as evenly as any other, and a server can be added without moving a row. It does not matter
//! which server a row is on, so old months can be moved to a *cold* one, which takes no commits.
//!
//! **Commits.** There are no transactions, but one insert is atomic. A commit is four, in this order:
//!
//! 1. `proofs` and `keys`. Without their transfers they are never used, and their positions are never given out again.
//! 2. `transfers`. From here on the commit stands.
//! 3. `spans`, which shows it to readers. After a crash this is worked out again from the transfers.
//!
//! An insert that seemed to fail may have succeeded. So a retry first looks for its rows, and none is stored twice.

mod block;
mod shard;

use super::{
    Commit, Filter, Found, Head, Label, MAX_ENDS, Result, Row, SEARCH_TIME, StoreError, arrange,
    commit::Span,
};
use crate::position::{self, PER_MILLISECOND, Position, Window};
use block::{Block, Columns};
use futures_util::future::try_join_all;
use lantern_protocol::{
    Address, Digest, Reference, Transfer, decode, encode,
    history::{Bucket, Order},
};
use parking_lot::Mutex;
use shard::Shard;
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Instant};

/// The fewest positions that one step of a search is allowed to bring back from a server.
const SAMPLE: usize = 1 << 15;

/// A note longer than this has its old versions dropped at once, and not when the server next merges.
const LONG_NOTE: usize = 1 << 20;

/// The note, on every server, that gives its number and how many there are.
const PLACE_NOTE: &str = "shard";

const ROW_COLUMNS: &str = "position, issued, sender, sequence, recipient, amount, reference";

pub struct ClickHouse {
    /// In order of their numbers. The first keeps the notes.
    shards: Vec<Shard>,
    writing: Mutex<Writing>,
}

#[derive(Default)]
struct Writing {
    /// The last position on each shard that takes commits, by its number.
    lasts: BTreeMap<usize, Position>,
    /// Whether the commit under way has been tried before.
    is_retry: bool,
}

impl ClickHouse {
    pub(super) async fn open(urls: &[String], network: Digest) -> Result<(Self, Label)> {
        let mut known = Vec::new();
        let mut new = Vec::new();
        for url in urls {
            let shard = Shard::new(url)?;
            create_tables(&shard).await?;
            match note(&shard, PLACE_NOTE).await? {
                Some(place) => {
                    known.push((decode::<(u32, u32)>(&place).unwrap_or_default(), shard))
                }
                None => new.push(shard),
            }
        }
        known.sort_by_key(|(place, _)| *place);

        let mut label = None;
        for (_, shard) in &known {
            let found = Label::check(
                &note(shard, Label::NOTE).await?.unwrap_or_default(),
                network,
            )?;
            if label.get_or_insert(found).salt != found.salt {
                let why = format!("{} is a shard of another indexer's database", shard.name());
                return Err(StoreError::Unusable(why));
            }
        }
        let label = label.unwrap_or_else(|| Label::new(network));

        // A server that lost its disk looks new, and takes the number that is free. The audit then finds what it held.
        let count = known
            .iter()
            .map(|((_, count), _)| *count as usize)
            .max()
            .unwrap_or(0);
        if urls.len() < count.max(1) {
            let why = format!(
                "the database has {count} shards, but only {} URLs were given",
                urls.len()
            );
            return Err(StoreError::Unusable(why));
        }

        let mut known = known.into_iter().peekable();
        let mut shards = Vec::new();
        for number in 0..urls.len() as u32 {
            let shard = match known.next_if(|((place, _), _)| *place == number) {
                Some((_, shard)) => shard,
                None => new.pop().ok_or_else(named_twice)?,
            };
            set_note(&shard, Label::NOTE, &label.to_bytes()).await?;
            set_note(&shard, PLACE_NOTE, &encode(&(number, urls.len() as u32))).await?;
            shards.push(shard);
        }

        for (shard, number) in shards.iter().zip(0_u32..) {
            if note(shard, PLACE_NOTE).await? != Some(encode(&(number, urls.len() as u32))) {
                return Err(named_twice());
            }
        }

        if shards.iter().all(|shard| shard.is_cold) {
            return Err(StoreError::Unusable(
                "every ClickHouse shard is marked #cold, so none can be written".into(),
            ));
        }

        let writing = Mutex::default();
        Ok((Self { shards, writing }, label))
    }

    /// Runs a query on every shard.
    async fn select<T>(
        &self,
        sql: &str,
        item: impl Fn(&Columns, usize) -> Option<T>,
    ) -> Result<Vec<T>> {
        let answers =
            try_join_all(self.shards.iter().map(|shard| shard.select(sql, &item))).await?;
        Ok(answers.into_iter().flatten().collect())
    }

    pub async fn recover(&self) -> Result<Position> {
        let mut lasts = Vec::new();
        for shard in &self.shards {
            lasts.push(
                shard
                    .number_after_inserts("spans", "SELECT max(last) FROM spans")
                    .await?,
            );
        }

        // Commits are made one at a time, so only the very last can be unfinished.
        let shown = lasts.iter().copied().max().unwrap_or(0);
        let beyond = |table| format!("SELECT max(position) FROM {table} WHERE position > {shown}");
        let mut used = shown;
        for (shard, last) in self.shards.iter().zip(&mut lasts) {
            let stored = shard
                .number_after_inserts("transfers", &beyond("transfers"))
                .await?;
            if stored > shown {
                let sql = format!("SELECT {ROW_COLUMNS} FROM transfers WHERE position > {shown}");
                insert_spans(shard, &Span::of(&shard.select(&sql, row).await?)).await?;
                *last = stored;
            }
            used = used.max(stored).max(
                shard
                    .number_after_inserts("proofs", &beyond("proofs"))
                    .await?,
            );
        }

        let is_open = |(number, _): &(usize, Position)| !self.shards[*number].is_cold;
        *self.writing.lock() = Writing {
            lasts: lasts.into_iter().enumerate().filter(is_open).collect(),
            is_retry: false,
        };
        Ok(used)
    }

    pub async fn head(&self, through: Position) -> Result<Head> {
        self.spans_where(&format!("last <= {through}")).await
    }

    async fn spans_where(&self, condition: &str) -> Result<Head> {
        let sql =
            format!("SELECT min(first), max(last), sum(transfers) FROM spans WHERE {condition}");
        let heads = self.select(&sql, |columns, row| {
            Some(Head {
                first: columns.number(0, row)?,
                last: columns.number(1, row)?,
                transfers: columns.number(2, row)?,
            })
        });
        Ok(heads.await?.into_iter().fold(Head::default(), Head::and))
    }

    pub async fn append(&self, commit: &Arc<Commit>) -> Result<()> {
        let (number, last, is_retry) = self.writing.lock().begin();
        let shard = &self.shards[number];
        let added = commit.head();

        let sql = format!("SELECT max(last) FROM spans WHERE last >= {last}");
        let shown = shard.number_after_inserts("spans", &sql).await?;
        if shown < last {
            return Err(StoreError::Lost(format!(
                "{} lacks its last commit",
                shard.name()
            )));
        }

        if shown == last {
            append(shard, commit, is_retry).await?;
        } else if shown != added.last {
            let why = format!(
                "another indexer is writing to {}; give each its own database",
                shard.name()
            );
            return Err(StoreError::Unusable(why));
        }

        let mut writing = self.writing.lock();
        writing.lasts.insert(number, added.last);
        writing.is_retry = false;
        Ok(())
    }

    /// Old versions of ClickHouse cannot read a table backwards, or stop early at `ORDER BY … LIMIT`, so that would read
    /// all of a busy account's keys. They do stop early at a bare `LIMIT`. So this asks for a sample of a window, in no
    /// order. If the sample is not full, it is the whole window. Otherwise the next step tries a narrower one. An ordinary
    /// account takes one step, and the busiest two or three.
    pub async fn find(
        &self,
        filter: &Filter,
        window: Window,
        order: Order,
        limit: usize,
    ) -> Result<Found> {
        let began = Instant::now();
        let sample_size = SAMPLE.max(8 * limit);
        let mut positions = Vec::new();
        let mut unsearched = window;
        let mut width = window.width();
        loop {
            let step = unsearched.front(order, width);
            let sql = sample_query(filter, step, sample_size);
            let mut sample = self
                .select(&sql, |columns, row| columns.number(0, row))
                .await?;
            let is_whole = sample.len() < sample_size;
            arrange(&mut sample, order);

            if !is_whole {
                // The sample alone has more than is wanted, so nothing beyond those can be among the first.
                unsearched = unsearched.through(order, sample[limit.min(sample.len() - 1)]);
                width = step.width() / 4;
                if order == Order::Newest && step == window {
                    // What is busy is most likely busy now.
                    width = width.min(1_000 * PER_MILLISECOND);
                }
                continue;
            }

            positions.append(&mut sample);
            match unsearched.beyond(order, step.end(order)) {
                Some(rest) if positions.len() <= limit && began.elapsed() < SEARCH_TIME => {
                    unsearched = rest
                }
                _ => return Ok(Found::new(positions, limit, order, window, step)),
            }
            width = width.saturating_mul(4);
        }
    }

    pub async fn rows(&self, windows: &[Window]) -> Result<Vec<Row>> {
        let condition = if windows.iter().all(|window| window.width() == 1) {
            format!(
                "position IN ({})",
                list(windows.iter().map(|window| window.first))
            )
        } else {
            Vec::from_iter(windows.iter().map(|&window| within(window))).join(" OR ")
        };
        self.select(
            &format!("SELECT {ROW_COLUMNS} FROM transfers WHERE {condition}"),
            row,
        )
        .await
    }

    /// Each shard's first positions in `window` at which a span ends, each with the size of that span.
    pub async fn ends(&self, Window { first, last }: Window) -> Result<Vec<(Position, u64)>> {
        let sql = format!(
            "SELECT last, transfers FROM spans WHERE last >= {first} AND last <= {last} ORDER BY last LIMIT {MAX_ENDS}"
        );
        self.select(&sql, |columns, row| {
            columns.number(0, row).zip(columns.number(1, row))
        })
        .await
    }

    pub async fn proofs(&self, entries: &[Position]) -> Result<Vec<(Position, Vec<u8>)>> {
        let entries = list(entries.iter().copied());
        let sql = format!("SELECT position, proof FROM proofs WHERE position IN ({entries})");
        self.select(&sql, |columns, row| {
            Some((columns.number(0, row)?, columns.bytes(1, row)?.to_vec()))
        })
        .await
    }

    pub async fn extent(&self, Range { start, end }: Range<u64>) -> Result<Option<Window>> {
        Ok(self
            .spans_where(&format!("second >= {start} AND second < {end}"))
            .await?
            .window())
    }

    pub async fn volume(&self, Range { start, end }: Range<u64>, step: u64) -> Result<Vec<Bucket>> {
        let sql = format!(
            "SELECT intDiv(second, {step}) AS bucket, sum(transfers), sum(amount_high), sum(amount_low) \
             FROM spans WHERE second >= {start} AND second < {end} GROUP BY bucket"
        );
        let bucket = |columns: &Columns, row| {
            Some(Bucket {
                start: columns.number(0, row)? * step * 1_000,
                transfers: columns.number(1, row)?,
                amount: Span::join_amount(columns.number(2, row)?, columns.number(3, row)?),
            })
        };
        self.select(&sql, bucket).await
    }

    pub async fn note(&self, name: &str) -> Result<Option<Vec<u8>>> {
        note(&self.shards[0], name).await
    }

    pub async fn set_note(&self, name: &str, value: Arc<[u8]>) -> Result<()> {
        set_note(&self.shards[0], name, &value).await
    }
}

impl Writing {
    /// Begins an attempt. Returns the shard that has waited longest for a commit, which is the same until one
    /// succeeds. With it come its last position, and whether this is a retry.
    fn begin(&mut self) -> (usize, Position, bool) {
        let oldest = self.lasts.iter().min_by_key(|&(_, last)| last);
        let (&number, &last) = oldest.expect("the store was recovered, and has a shard");
        (number, last, std::mem::replace(&mut self.is_retry, true))
    }
}

fn named_twice() -> StoreError {
    StoreError::Unusable("two of the ClickHouse URLs name the same shard".into())
}

async fn create_tables(shard: &Shard) -> Result<()> {
    shard.create_database().await?;

    // Old versions never sync, and have no setting for it.
    let sql = "SELECT count() FROM system.merge_tree_settings WHERE name = 'fsync_part_directory'";
    let can_sync = shard
        .select(sql, |columns, row| columns.number(0, row))
        .await?
        == [1];
    let syncing = if can_sync {
        ", fsync_after_insert = 1, fsync_part_directory = 1, min_rows_to_fsync_after_merge = 1"
    } else {
        ""
    };
    for statement in include_str!("clickhouse.sql")
        .trim_end()
        .split_terminator(';')
    {
        shard.execute(&format!("{statement}{syncing}")).await?;
    }
    Ok(())
}

async fn note(shard: &Shard, name: &str) -> Result<Option<Vec<u8>>> {
    let sql =
        format!("SELECT value FROM notes WHERE name = '{name}' ORDER BY version DESC LIMIT 1");
    Ok(shard
        .select(&sql, |columns, row| Some(columns.bytes(0, row)?.to_vec()))
        .await?
        .pop())
}

async fn set_note(shard: &Shard, name: &str, value: &[u8]) -> Result<()> {
    let sql = format!("SELECT max(version) FROM notes WHERE name = '{name}'");
    let last = shard.number_after_inserts("notes", &sql).await?;
    let block = Block::of(&[(name, value)])
        .string("name", |(name, _)| name.as_bytes())
        .number("version", |_| position::now().max(last + 1))
        .string("value", |(_, value)| value)
        .finish();
    shard.insert("notes", "name, version, value", block).await?;

    if value.len() > LONG_NOTE {
        shard
            .execute(&format!("OPTIMIZE TABLE notes PARTITION '{name}' FINAL"))
            .await?;
    }
    Ok(())
}

async fn append(shard: &Shard, commit: &Commit, is_retry: bool) -> Result<()> {
    let lacks = async |table: &str, row: String| -> Result<bool> {
        let sql = format!("SELECT count() FROM {table} WHERE {row}");
        Ok(!is_retry || shard.number_after_inserts(table, &sql).await? == 0)
    };

    if lacks("proofs", format!("position = {}", commit.proofs[0].0)).await? {
        let block = Block::of(&commit.proofs)
            .number("position", |(position, _)| *position)
            .string("proof", |(_, proof)| proof);
        shard
            .insert("proofs", "position, proof", block.finish())
            .await?;
    }

    let first = commit.keys[0];
    if lacks(
        "keys",
        format!("key = {} AND position = {}", first.key, first.position),
    )
    .await?
    {
        let block = Block::of(&commit.keys)
            .number("key", |row| row.key)
            .number("position", |row| row.position)
            .number("issued", |row| row.issued);
        shard
            .insert("keys", "key, position, issued", block.finish())
            .await?;
    }

    if lacks(
        "transfers",
        format!("position = {}", commit.transfers[0].position),
    )
    .await?
    {
        let block = Block::of(&commit.transfers)
            .number("position", |row| row.position)
            .number("issued", |row| row.issued)
            .fixed("sender", |row| row.transfer.sender.0)
            .number("sequence", |row| row.transfer.sequence)
            .fixed("recipient", |row| row.transfer.recipient.0)
            .number("amount", |row| row.transfer.amount)
            .fixed("reference", |row| row.transfer.reference.0);
        shard
            .insert("transfers", ROW_COLUMNS, block.finish())
            .await?;
    }

    insert_spans(shard, &commit.spans).await
}

async fn insert_spans(shard: &Shard, spans: &[Span]) -> Result<()> {
    let block = Block::of(spans)
        .number("second", |span| span.second)
        .number("first", |span| span.head.first)
        .number("last", |span| span.head.last)
        .number("transfers", |span| span.head.transfers)
        .number("amount_high", Span::amount_high)
        .number("amount_low", Span::amount_low);
    let columns = "second, first, last, transfers, amount_high, amount_low";
    shard.insert("spans", columns, block.finish()).await
}

fn row(columns: &Columns, row: usize) -> Option<Row> {
    Some(Row {
        position: columns.number(0, row)?,
        issued: columns.number(1, row)?,
        transfer: Transfer {
            sender: Address(columns.fixed(2, row)?),
            sequence: columns.number(3, row)?,
            recipient: Address(columns.fixed(4, row)?),
            amount: columns.number(5, row)?,
            reference: Reference(columns.fixed(6, row)?),
        },
    })
}

fn sample_query(filter: &Filter, window: Window, size: usize) -> String {
    // `PREWHERE` reads the other columns only of the granules that have the key.
    let source = match filter.keys.as_slice() {
        [] => "transfers".to_owned(),
        keys => format!("keys PREWHERE key IN ({})", list(keys.iter().copied())),
    };
    let issued = match &filter.issued {
        Some(Range { start, end }) => format!(" AND issued >= {start} AND issued < {end}"),
        None => String::new(),
    };
    format!(
        "SELECT position FROM {source} WHERE {}{issued} LIMIT {size}",
        within(window)
    )
}

fn within(Window { first, last }: Window) -> String {
    format!("(position >= {first} AND position <= {last})")
}

fn list(numbers: impl Iterator<Item = u64>) -> String {
    Vec::from_iter(numbers.map(|number| number.to_string())).join(", ")
}
