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
//! An insert that seemed to fail may have succeeded. So a retry first looks for its rows. It may also still be on its
//! way, and land after the retry. Its rows are then there twice, alike in every column, and each query counts them once.
//! What an earlier process left on its way lands at positions that are [set aside](super::Aside).

mod block;
mod inserts;
mod lease;
mod marks;
mod notes;
mod place;
mod queries;
mod shard;
mod stock;
mod tables;

pub use lease::Term;

use super::{
    Aside, Commit, Head, KeyRow, Label, Recovered, Result, Row, Scope, StoreError, arrange,
    commit::Span,
};
use crate::{
    damage::Damage,
    position::{PER_DAY, Position, Window},
};
use block::{Block, Columns};
use borsh::BorshDeserialize as _;
use futures_util::future::try_join_all;
use inserts::{Insert, Unseen, keeps_older_rows};
use lantern_protocol::{Address, Digest, Reference, Transfer, decode, encode, history::Order};
use lease::Lease;
use marks::{Marks, Sight};
use notes::{note, set_note};
use parking_lot::Mutex;
use place::{Place, month_of};
use shard::Shard;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use stock::Stock;
use tokio::sync::watch;

/// The note, on every server, that gives its number and how many there are.
const PLACE_NOTE: &str = "shard";

/// How often to look whether a deletion, which the server does in the background, has ended.
const DELETION_POLL: Duration = Duration::from_millis(100);

const HEAD: &str = "min(first), max(last), sum(transfers)";
const SPAN_COLUMNS: &str = "second, first, last, transfers, amount_high, amount_low";
const ROW_COLUMNS: &str = "position, issued, sender, sequence, recipient, amount, reference";

pub struct ClickHouse {
    /// In order of their numbers. The first keeps the notes.
    shards: Vec<Shard>,
    writing: Mutex<Writing>,
    lease: Lease,
    /// One key from each sample that lacked some.
    missed_keys: Mutex<BTreeSet<KeyRow>>,
    /// What the servers must hold.
    stock: Mutex<Stock>,
    /// Held by whoever is changing that.
    restocking: tokio::sync::Mutex<()>,
    /// They are saved behind the stock, in its note.
    marks: watch::Sender<Marks>,
}

/// A month in doubt, as it was before its rows were read.
pub struct Review {
    pub month: u64,
    pub window: Window,
    sight: Sight,
    doubts: usize,
    unseen: Unseen,
}

#[derive(Default)]
struct Writing {
    /// The last position on each shard that takes commits, by its number.
    lasts: BTreeMap<usize, Position>,
    /// Whether the commit under way has been tried before.
    is_retry: bool,
}

impl ClickHouse {
    pub(super) async fn open(
        urls: &[String],
        network: Digest,
        term: &Term,
    ) -> Result<(Self, Label)> {
        let mut known = Vec::new();
        let mut new = Vec::new();
        let listed: Result<Vec<_>> = urls.iter().map(|url| Shard::new(url)).collect();
        for shard in listed? {
            tables::create(&shard).await?;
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

        // A server that lost its disk looks new, and takes the number that is free.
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

        // An old disk may come back after its number has gone to another server. One of the two then takes a free one.
        if known.len() > count {
            return Err(named_twice());
        }
        let mut numbers = BTreeSet::new();
        let displaced = known.extract_if(.., |((number, _), _)| !numbers.insert(*number));
        new.extend(displaced.map(|(_, shard)| shard));

        let has_lost_one = known.len() < count;
        let mut known = known.into_iter().peekable();
        let mut shards = Vec::new();
        for number in 0..urls.len() as u32 {
            let shard = match known.next_if(|((place, _), _)| *place == number) {
                Some((_, shard)) => shard,
                None => new.pop().ok_or_else(named_twice)?,
            };
            shards.push(shard);
        }

        // A list that is refused must leave no count behind, or the corrected one would be refused too.
        if shards.iter().all(|shard| shard.is_cold) {
            return Err(StoreError::Unusable(
                "every ClickHouse shard is marked #cold, so none can be written".into(),
            ));
        }
        let lease = Lease::take(&shards[0], term, label.salt).await?;
        check_distinct(&shards).await?;

        if has_lost_one || !term.knows(&shards).await? {
            // Once the shard has its number again, nothing else remembers this.
            let damage = Some(Damage::new("a shard has lost its disk"));
            set_note(&shards[0], Damage::NOTE, &encode(&damage)).await?;
        }
        lease.stamp(&shards, term).await?;
        lease.check().await?;
        for (shard, number) in shards.iter().zip(0_u32..) {
            tables::upgrade(shard).await?;
            set_note(shard, Label::NOTE, &label.to_bytes()).await?;
            set_note(shard, PLACE_NOTE, &encode(&(number, urls.len() as u32))).await?;
        }

        let bytes = note(&shards[0], Stock::NOTE).await?.unwrap_or_default();
        let mut bytes = &bytes[..];
        let saved = Stock::deserialize(&mut bytes).ok();
        // An older database has no marks, and gets them at the first look.
        let mut marks = Marks::deserialize(&mut bytes).unwrap_or_default();
        marks.unseen = decode(bytes).unwrap_or_default();
        // Without this note, rows that have been stored again would be listed twice.
        if saved.as_ref().is_some_and(Stock::has_rows)
            && note(&shards[0], Aside::NOTE).await?.is_none()
        {
            let damage = Some(Damage::new(Damage::OF_A_NOTE));
            set_note(&shards[0], Damage::NOTE, &encode(&damage)).await?;
        }
        let stock = match saved {
            Some(stock) => stock,
            None => Stock::of(&shards).await?.0,
        };
        Ok((
            Self {
                shards,
                writing: Mutex::default(),
                lease,
                missed_keys: Mutex::default(),
                stock: Mutex::new(stock),
                restocking: tokio::sync::Mutex::default(),
                marks: watch::Sender::new(marks),
            },
            label,
        ))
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

    pub async fn recover(&self, aside: Option<&Aside>) -> Result<Recovered> {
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
        let (mut used, mut open_after) = (shown, shown);
        for (shard, last) in self.shards.iter().zip(&mut lasts) {
            let stored = shard
                .number_after_inserts("transfers", &beyond("transfers"))
                .await?;
            if stored > shown
                && let Some(aside) = aside
            {
                let sql = format!("SELECT {ROW_COLUMNS} FROM transfers WHERE position > {shown}");
                let mut rows = shard.select(&sql, row).await?;
                rows.retain(|row| !aside.contains(row.position));
                rows.sort_by_key(|row| row.position);
                rows.dedup();
                if let Some(newest) = rows.last() {
                    insert_spans(shard, &Span::of(&rows)).await?;
                    *last = newest.position;
                }
            }
            open_after = open_after.max(stored);
            used = used.max(stored).max(
                shard
                    .number_after_inserts("proofs", &beyond("proofs"))
                    .await?,
            );
        }

        // Rows that a crash left behind must not make up for a later loss.
        let (now, _) = self.look().await?;
        if now.keeps(&self.stock.lock()) {
            self.set_stock(now).await?;
        }

        let is_open = |(number, _): &(usize, Position)| !self.shards[*number].is_cold;
        *self.writing.lock() = Writing {
            lasts: lasts.into_iter().enumerate().filter(is_open).collect(),
            is_retry: false,
        };
        let open_after = Some(open_after);
        Ok(Recovered { used, open_after })
    }

    pub async fn head(&self, through: Position) -> Result<Head> {
        let sql = |spans: &str| format!("SELECT {HEAD} FROM {spans}");
        let heads = self
            .select_spans(&format!("last <= {through}"), sql, head)
            .await?;
        Ok(heads.into_iter().fold(Head::default(), Head::and))
    }

    /// Runs a query over the spans that meet `condition`, with each counted once. Telling them apart takes memory, so
    /// it is run for about a month of them at a time.
    async fn select_spans<T>(
        &self,
        condition: &str,
        sql: impl Fn(&str) -> String,
        item: impl Fn(&Columns, usize) -> Option<T>,
    ) -> Result<Vec<T>> {
        const MONTH: u64 = 30 * PER_DAY;
        let months = format!("SELECT DISTINCT intDiv(last, {MONTH}) FROM spans WHERE {condition}");
        let mut months = self
            .select(&months, |columns, row| columns.number(0, row))
            .await?;
        arrange(&mut months, Order::Oldest);

        let mut items = Vec::new();
        for start in months.into_iter().map(|month| month * MONTH) {
            let end = start.saturating_add(MONTH);
            let spans = format!(
                "(SELECT DISTINCT {SPAN_COLUMNS} FROM spans WHERE {condition} AND last >= {start} AND last < {end})"
            );
            items.extend(self.select(&sql(&spans), &item).await?);
        }
        Ok(items)
    }

    pub async fn count_rows(&self) -> Result<u64> {
        count_rows(&self.shards).await
    }

    /// What the servers hold now. A month that has done anything but grow is in doubt from here on.
    async fn look(&self) -> Result<(Stock, Sight)> {
        loop {
            let before = self.marks.borrow().clone();
            let (stock, sight) = Stock::of(&self.shards).await?;
            let lacking = self.lacking(&before, &sight).await?;
            if (self.marks).send_if_modified(|marks| marks.see(&before, &sight, lacking)) {
                return Ok((stock, sight));
            }
        }
    }

    /// The places that may lack rows, though they have only grown since the marks were as `before`.
    async fn lacking(&self, before: &Marks, sight: &Sight) -> Result<BTreeSet<Place>> {
        let shard = |place: &Place| &self.shards[place.2 as usize];
        let older = before.grown(sight).map(|(place, earlier, now)| async move {
            let is_kept = keeps_older_rows(shard(place), place, earlier, now).await?;
            Ok((!is_kept).then(|| place.clone()))
        });
        let newer = before.to_find().map(|insert| async move {
            let is_kept = insert.is_on(shard(&insert.place)).await?;
            Ok::<_, StoreError>((!is_kept).then(|| insert.place.clone()))
        });
        let (older, newer) = tokio::try_join!(try_join_all(older), try_join_all(newer))?;
        Ok(older.into_iter().chain(newer).flatten().collect())
    }

    pub fn trusts(&self, scope: &Scope) -> bool {
        !self.marks.borrow().cast_doubt_on(scope)
    }

    pub async fn next_review(&self) -> Result<Review> {
        let mut marks = self.marks.subscribe();
        loop {
            let month = marks.borrow_and_update().month_in_doubt();
            if let Some(month) = month {
                let unseen = self.marks.borrow().unseen.clone();
                let (_, sight) = self.look().await?;
                let window = marks::positions_of(month);
                return Ok(Review {
                    month,
                    window,
                    sight,
                    unseen,
                    doubts: self.marks.borrow().doubts_about(month),
                });
            }
            _ = marks.changed().await;
        }
    }

    pub async fn outdated(&self, review: &Review) {
        let has_more = |marks: &Marks| marks.doubts_about(review.month) > review.doubts;
        _ = self.marks.subscribe().wait_for(has_more).await;
    }

    pub fn pass(&self, review: Review) {
        let is_its = |place: &Place| place.1 == review.month;
        self.marks.send_modify(|marks| {
            marks.renew(&review.sight, is_its);
            let read = review.unseen.iter().filter(|it| is_its(&it.place));
            read.for_each(|insert| marks.unseen.remove(insert));
        });
    }

    pub async fn is_intact(&self) -> Result<bool> {
        self.lease.check_stamps(&self.shards).await?;
        let due = self.stock.lock().clone();
        // Rows that are being moved between shards can slip between two shards' answers.
        for _ in 0..2 {
            let (now, _) = self.look().await?;
            if now.keeps(&due) {
                self.stock.lock().see(now);
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub async fn take_stock(&self) -> Result<()> {
        let _alone = self.restocking.lock().await;
        if self.writing.lock().is_retry {
            // Some of its rows would be counted twice.
            return Err(StoreError::Unavailable("a commit is unfinished".into()));
        }
        let (stock, sight) = Stock::of(&self.shards).await?;
        self.marks.send_modify(|marks| {
            marks.renew(&sight, |_| true);
            marks.unseen = Unseen::default();
        });
        self.set_stock(stock).await
    }

    /// The stock's note, as it must be once the inserts of a commit that is `under_way` have been made.
    fn note_of(&self, stock: &Stock, under_way: &[Insert]) -> Vec<u8> {
        let marks = self.marks.borrow();
        let mut unseen = marks.unseen.clone();
        unseen.add_commit(under_way);
        encode(&(stock, &*marks, unseen))
    }

    async fn set_stock(&self, stock: Stock) -> Result<()> {
        self.set_note(Stock::NOTE, self.note_of(&stock, &[]).into())
            .await?;
        *self.stock.lock() = stock;
        Ok(())
    }

    pub async fn append(&self, commit: &Arc<Commit>) -> Result<()> {
        let _alone = self.restocking.lock().await;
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

        let month = month_of(added.last);
        let has_mark = |table: &str| {
            self.marks
                .borrow()
                .has(&(table.into(), month, number as u32))
        };
        let is_unmarked = is_retry || !tables::SEARCHED.into_iter().all(has_mark);

        let mut stock = self.stock.lock().clone();
        stock.add("transfers", commit.transfers.iter().map(|row| row.position));
        stock.add("keys", commit.keys.iter().map(|row| row.position));
        let inserts = [
            Insert::of(&commit.transfers, number, |_| 0),
            Insert::of(&commit.keys, number, |_| 0),
            Insert::of(&commit.spans, number, |_| 0),
        ]
        .concat();

        self.lease.check().await?;
        if shown == last {
            append(shard, commit, is_retry).await?;
            set_note(
                &self.shards[0],
                Stock::NOTE,
                &self.note_of(&stock, &inserts),
            )
            .await?;
            self.lease.check().await?;
            insert_spans(shard, &commit.spans).await?;
        } else if shown != added.last {
            let why = format!(
                "{} has a commit that this indexer did not make",
                shard.name()
            );
            return Err(StoreError::Lost(why));
        }

        stock.add("spans", commit.spans.iter().map(|span| span.head.last));
        // A month's first commit on a shard must be marked at once, as no later one may come to save its marks.
        if is_unmarked {
            // Only this shard is asked, so that a cold one which is down holds up no commit.
            let (_, sight) = Stock::of(std::slice::from_ref(shard)).await?;
            let placed = sight
                .into_iter()
                .map(|((table, month, _), mark)| ((table, month, number as u32), mark));
            self.marks
                .send_modify(|marks| marks.add_new(placed.filter(|(it, _)| it.1 == month)));
            self.set_note(Stock::NOTE, self.note_of(&stock, &inserts).into())
                .await?;
        }
        *self.stock.lock() = stock;
        (self.marks).send_modify(|marks| marks.unseen.add_commit(&inserts));

        let mut writing = self.writing.lock();
        writing.lasts.insert(number, added.last);
        writing.is_retry = false;
        Ok(())
    }

    /// A key that is there twice does no harm, so none is deleted.
    pub async fn index(&self, piece: Window, keys: Vec<KeyRow>, spans: Vec<Span>) -> Result<()> {
        self.lease.check().await?;
        let old = begins_within(piece);
        let left = format!("SELECT count() FROM spans WHERE {old}");
        // A deletion counts as ended a little after its rows have gone.
        let pending = "SELECT count() FROM system.mutations WHERE database = currentDatabase() AND table = 'spans' AND NOT is_done";
        let others = self.digest_of_spans_outside(piece).await?;
        let (before, _) = self.look().await?;
        let mut replaced = 0;
        for shard in &self.shards {
            replaced += shard.number_after_inserts("spans", &left).await?;
            // A deletion may be killed, and it spares an insert that arrives late. So it is repeated until none is left.
            loop {
                while shard.number(pending).await? > 0 {
                    tokio::time::sleep(DELETION_POLL).await;
                }
                if shard.number_after_inserts("spans", &left).await? == 0 {
                    break;
                }
                self.lease.check().await?;
                shard
                    .execute(&format!("ALTER TABLE spans DELETE WHERE {old}"))
                    .await?;
                tokio::time::sleep(DELETION_POLL).await;
            }
        }

        // Only our own deletion is excused. Any other change came too late for the survey, and must call for another.
        let mut stock = self.stock.lock().clone();
        let (after, sight) = Stock::of(&self.shards).await?;
        if before.keeps(&stock)
            && after.rows_of("spans") + replaced >= before.rows_of("spans")
            && self.digest_of_spans_outside(piece).await? == others
        {
            stock.accept("spans", after);
            (self.marks).send_modify(|marks| marks.excuse("spans", &sight));
        }

        if let Some(number) = self.shards.iter().position(|shard| !shard.is_cold)
            && !spans.is_empty()
        {
            insert_keys(&self.shards[number], &keys).await?;
            insert_spans(&self.shards[number], &spans).await?;
            let last_block = |place: &Place| sight.get(place).map_or(0, |mark| mark.highest);
            self.marks.send_modify(|marks| {
                marks
                    .unseen
                    .add_apart(Insert::of(&keys, number, last_block));
                marks
                    .unseen
                    .add_apart(Insert::of(&spans, number, last_block));
            });
            stock.add("keys", keys.iter().map(|row| row.position));
            stock.add("spans", spans.iter().map(|span| span.head.last));
        }
        self.set_stock(stock).await
    }

    /// Changes if a span does that begins outside `piece`. The stock cannot tell another's mutation from our own.
    async fn digest_of_spans_outside(&self, piece: Window) -> Result<u64> {
        let sql = format!(
            "SELECT sum(cityHash64(second, first, last, transfers, amount_high, amount_low)) FROM spans WHERE NOT ({})",
            begins_within(piece)
        );
        let sums = self.select(&sql, |columns, row| columns.number(0, row));
        Ok(sums.await?.into_iter().fold(0, u64::wrapping_add))
    }

    pub async fn note(&self, name: &str) -> Result<Option<Vec<u8>>> {
        note(&self.shards[0], name).await
    }

    pub async fn set_note(&self, name: &str, value: Arc<[u8]>) -> Result<()> {
        self.lease.check().await?;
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

/// Two URLs may lead to one database. Only a note that is written through both can tell.
async fn check_distinct(shards: &[Shard]) -> Result<()> {
    const NOTE: &str = "probe";
    for (shard, number) in shards.iter().zip(0_u32..) {
        set_note(shard, NOTE, &encode(&number)).await?;
    }
    for (shard, number) in shards.iter().zip(0_u32..) {
        if note(shard, NOTE).await? != Some(encode(&number)) {
            return Err(named_twice());
        }
    }
    Ok(())
}

fn named_twice() -> StoreError {
    StoreError::Unusable("two of the ClickHouse URLs name the same shard".into())
}

/// All of a commit but its spans.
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
        insert_keys(shard, &commit.keys).await?;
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
    Ok(())
}

async fn insert_keys(shard: &Shard, keys: &[KeyRow]) -> Result<()> {
    let block = Block::of(keys)
        .number("key", |row| row.key)
        .number("position", |row| row.position)
        .number("issued", |row| row.issued);
    shard
        .insert("keys", "key, position, issued", block.finish())
        .await
}

async fn insert_spans(shard: &Shard, spans: &[Span]) -> Result<()> {
    let block = Block::of(spans)
        .number("second", |span| span.second)
        .number("first", |span| span.head.first)
        .number("last", |span| span.head.last)
        .number("transfers", |span| span.head.transfers)
        .number("amount_high", Span::amount_high)
        .number("amount_low", Span::amount_low);
    shard.insert("spans", SPAN_COLUMNS, block.finish()).await
}

/// How many rows `transfers` has, which each server knows without reading them.
async fn count_rows(shards: &[Shard]) -> Result<u64> {
    let sql = "SELECT sum(rows) FROM system.parts WHERE active AND database = currentDatabase() AND table = 'transfers'";
    let counts = try_join_all(shards.iter().map(|shard| shard.number(sql))).await?;
    Ok(counts.into_iter().sum())
}

fn head(columns: &Columns, row: usize) -> Option<Head> {
    Some(Head {
        first: columns.number(0, row)?,
        last: columns.number(1, row)?,
        transfers: columns.number(2, row)?,
    })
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

fn within(Window { first, last }: Window) -> String {
    format!("(position >= {first} AND position <= {last})")
}

/// The spans that begin in a window. The table is partitioned by `last`.
fn begins_within(Window { first, last }: Window) -> String {
    format!("last >= {first} AND first >= {first} AND first <= {last}")
}

fn list(numbers: impl Iterator<Item = u64>) -> String {
    Vec::from_iter(numbers.map(|number| number.to_string())).join(", ")
}
