//! The keyring's inbox: its accounts, and every transfer that has paid one, each once.
//!
//! A deposit is stored with the place at which its indexer was left, and later screened, and then given the next number
//! in the stream. Each number has a running hash, so a cursor fits only a stream that had the very same deposits before it.

use super::store::{keep, next_bundle, receipt_in};
use crate::column::column;
use lantern_protocol::{Balance, Bundle, Digest, Receipt, Slot, Transfer, encode};
use rusqlite::{Connection, OptionalExtension as _, Result, Row, params};
use std::collections::HashMap;

/// `credits` has what a read `proved` each account to have been credited, and how much of that is `known` here: its deposits,
/// its payments to itself, and its `opening` balance. They are big-endian, so that they compare as numbers.
///
/// A new deposit can make up the sum for an old one. So an account that `has_past`, from before it was opened, also counts as
/// lacking until the two meet exactly, or its whole history has been read.
pub const SCHEMA: &str = "
    CREATE TABLE lists (first INTEGER PRIMARY KEY, count INTEGER NOT NULL, seal BLOB NOT NULL, addresses BLOB NOT NULL);
    CREATE TABLE deposits (
        id INTEGER PRIMARY KEY,
        slot BLOB NOT NULL UNIQUE,
        account INTEGER NOT NULL,
        transfer BLOB NOT NULL,
        bundle INTEGER NOT NULL,
        position INTEGER NOT NULL
    );
    CREATE TABLE held (deposit INTEGER PRIMARY KEY);
    CREATE TABLE stream (number INTEGER PRIMARY KEY, deposit INTEGER NOT NULL, hash BLOB NOT NULL);
    CREATE TABLE progress (screened INTEGER NOT NULL, audited INTEGER NOT NULL);
    INSERT INTO progress VALUES (0, 0);
    CREATE TABLE credits (
        account INTEGER PRIMARY KEY,
        proved BLOB NOT NULL DEFAULT (zeroblob(16)),
        known BLOB NOT NULL DEFAULT (zeroblob(16)),
        opening BLOB,
        has_past INTEGER NOT NULL DEFAULT FALSE
    );
    CREATE INDEX lacking ON credits (account) WHERE proved > known OR has_past;
    CREATE TABLE places (indexer TEXT PRIMARY KEY, after BLOB NOT NULL);";

/// Adds `latest` to `credits`: no deposit to that account has a higher id. Also adds `unanswered`: the deposits that are held
/// only because the hook has failed on them, so many times.
pub fn upgrade(db: &Connection) -> Result<()> {
    db.execute_batch(
        "CREATE TABLE IF NOT EXISTS unanswered (deposit INTEGER PRIMARY KEY, account INTEGER NOT NULL, tries INTEGER NOT NULL);
         CREATE INDEX IF NOT EXISTS least_tried ON unanswered (tries);
         CREATE INDEX IF NOT EXISTS unanswered_of ON unanswered (account);",
    )?;
    if db.column_exists(None, "credits", "latest")? {
        return Ok(());
    }
    let select = "SELECT ifnull(max(id), 0) FROM deposits";
    let last: u64 = db.query_row(select, [], |row| row.get(0))?;
    db.execute_batch(&format!(
        "ALTER TABLE credits ADD latest INTEGER NOT NULL DEFAULT {last}"
    ))
}

/// A row of `deposits`: its id, its account and its transfer.
pub type Stored = (u64, u32, Transfer);

/// A place in the stream: how many deposits come before it, and their running hash.
pub type Mark = (u64, [u8; 16]);

fn stored(row: &Row<'_>) -> Result<Stored> {
    Ok((row.get(0)?, row.get(1)?, column(row, 2)?))
}

fn number(row: &Row<'_>, index: usize) -> Result<u128> {
    row.get(index).map(u128::from_be_bytes)
}

/// In this order, one sender's deposits are neighbours.
pub fn key(slot: Slot) -> Vec<u8> {
    [&slot.sender.0[..], &slot.sequence.to_be_bytes()].concat()
}

pub fn opened(db: &Connection) -> Result<u32> {
    let select = "SELECT first + count FROM lists ORDER BY first DESC LIMIT 1";
    let opened = db.query_row(select, [], |row| row.get(0));
    Ok(opened.optional()?.unwrap_or(0))
}

pub fn open(db: &Connection, first: u32, addresses: &[u8], seal: &[u8]) -> Result<()> {
    let values = params![first, addresses.len() / 32, seal, addresses];
    (db.execute("INSERT INTO lists VALUES (?, ?, ?, ?)", values)).map(drop)
}

/// Whether each list of addresses, with its seal, `is_good`.
pub fn each_list(db: &Connection, mut is_good: impl FnMut(&[u8], &[u8]) -> bool) -> Result<bool> {
    let mut select = db.prepare("SELECT addresses, seal FROM lists ORDER BY first")?;
    let check = |row: &Row<'_>| {
        Ok(is_good(
            row.get_ref(0)?.as_blob()?,
            row.get_ref(1)?.as_blob()?,
        ))
    };
    (select.query_map([], check)?).try_fold(true, |all, one| Ok(all && one?))
}

/// Stores the transfers of `bundle` that are new, and whose recipients are these `accounts`.
pub fn add(db: &Connection, bundle: &Bundle, accounts: &[Option<u32>]) -> Result<()> {
    let mut insert = db.prepare_cached(
        "INSERT OR IGNORE INTO deposits (slot, account, transfer, bundle, position) VALUES (?, ?, ?, ?, ?)",
    )?;
    let (id, mut is_new) = (next_bundle(db)?, false);
    for (position, (inclusion, account)) in bundle.inclusions.iter().zip(accounts).enumerate() {
        let transfer = inclusion.transfer;
        if let Some(account) = *account
            && insert.execute(params![
                key(transfer.slot()),
                account,
                encode(&transfer),
                id,
                position
            ])? > 0
        {
            know(db, account, transfer.amount.into())?;
            is_new = true;
        }
    }
    if is_new {
        keep(db, bundle)?;
    }
    Ok(())
}

fn know(db: &Connection, account: u32, more: u128) -> Result<()> {
    let mut select = db.prepare_cached("SELECT known FROM credits WHERE account = ?")?;
    let known = select.query_row([account], |row| number(row, 0));
    let known = known.optional()?.unwrap_or(0) + more;
    let mut update = db.prepare_cached(
        "INSERT INTO credits (account, known, latest) VALUES (?1, ?2, (SELECT ifnull(max(id), 0) FROM deposits))
         ON CONFLICT DO UPDATE SET known = ?2, latest = excluded.latest, has_past = has_past AND proved != ?2",
    )?;
    (update.execute(params![account, known.to_be_bytes()])).map(drop)
}

/// How much of what `account` was credited is known here, and the id up to which deposits must be screened to cover that, if
/// they are not.
pub fn known(db: &Connection, account: u32) -> Result<(u128, Option<u64>)> {
    let mut select = db.prepare_cached(
        "SELECT known, iif(latest > screened, latest, NULL) FROM credits, progress WHERE account = ?",
    )?;
    let known = select.query_row([account], |row| Ok((number(row, 0)?, row.get(1)?)));
    Ok(known.optional()?.unwrap_or_default())
}

/// How much is known of each of `accounts`, and the id of the last deposit.
pub fn known_of(
    db: &Connection,
    accounts: impl IntoIterator<Item = u32>,
) -> Result<(Vec<u128>, u64)> {
    let sums = accounts
        .into_iter()
        .map(|account| Ok(known(db, account)?.0));
    let last = db.query_row("SELECT ifnull(max(id), 0) FROM deposits", [], |row| {
        row.get(0)
    })?;
    Ok((sums.collect::<Result<_>>()?, last))
}

/// The deposits to `accounts` that came after the id `last`.
pub fn since(db: &Connection, last: u64, accounts: &[u32]) -> Result<Vec<Stored>> {
    let mut select = db.prepare_cached(
        "SELECT id, account, transfer FROM deposits WHERE id > ? AND account IN (SELECT value FROM json_each(?))",
    )?;
    (select.query_map(params![last, format!("{accounts:?}")], stored)?).collect()
}

/// Counts what the genesis gave `account`, once.
pub fn note_opening(db: &Connection, account: u32, opening: u64) -> Result<()> {
    let update = "UPDATE credits SET opening = ? WHERE account = ? AND opening ISNULL";
    match db.execute(update, params![opening.to_be_bytes(), account])? {
        0 => Ok(()),
        _ => know(db, account, opening.into()),
    }
}

/// Notes quorum reads of the accounts from `first` on, which may be those that open them.
pub fn note_reads(db: &Connection, first: u32, reads: &[Balance], opens: bool) -> Result<()> {
    let credits = (first..).zip(reads.iter().map(|read| read.counters.credited));
    note_credits(db, credits, opens)
}

/// The same, for any accounts, each with what it was credited.
pub fn note_credits(
    db: &Connection,
    credits: impl IntoIterator<Item = (u32, u128)>,
    opens: bool,
) -> Result<()> {
    let mut update = db.prepare_cached(
        "INSERT INTO credits (account, proved, has_past) VALUES (?1, ?2, ?3)
         ON CONFLICT DO UPDATE SET proved = ?2, has_past = has_past OR (?3 AND ?2 != known)
         WHERE ?3 OR ?2 > max(proved, known)",
    )?;
    for (account, credited) in credits.into_iter().filter(|it| it.1 > 0) {
        update.execute(params![account, credited.to_be_bytes(), opens])?;
    }
    Ok(())
}

pub fn note_past_read(db: &Connection, account: u32) -> Result<()> {
    let mut update = db.prepare_cached("UPDATE credits SET has_past = FALSE WHERE account = ?")?;
    update.execute([account]).map(drop)
}

/// Up to `limit` accounts from `first` on that may lack deposits, and how much is proved to be lacking.
pub fn lacking(db: &Connection, first: u32, limit: usize) -> Result<Vec<(u32, u128)>> {
    let mut select = db.prepare_cached(
        "SELECT account, proved, known FROM credits INDEXED BY lacking
         WHERE (proved > known OR has_past) AND account >= ? ORDER BY account LIMIT ?",
    )?;
    let lack = |row: &Row<'_>| Ok((row.get(0)?, number(row, 1)?.saturating_sub(number(row, 2)?)));
    select.query_map(params![first, limit], lack)?.collect()
}

/// How many accounts lack deposits, and how many seconds ago this file was made.
pub fn past(db: &Connection) -> Result<(u64, u64)> {
    let select = "SELECT (SELECT count(*) FROM credits WHERE proved > known OR has_past), max(unixepoch() - created, 0) FROM owner";
    db.query_row(select, [], |row| Ok((row.get(0)?, row.get(1)?)))
}

/// The first account of the audit's next list.
pub fn audited(db: &Connection) -> Result<u32> {
    db.query_row("SELECT audited FROM progress", [], |row| row.get(0))
}

pub fn set_audited(db: &Connection, next: u32) -> Result<()> {
    (db.execute("UPDATE progress SET audited = ?", [next])).map(drop)
}

pub fn place(db: &Connection, indexer: &str) -> Result<Option<u64>> {
    let select = "SELECT after FROM places WHERE indexer = ?";
    (db.query_row(select, [indexer], |row| column(row, 0))).optional()
}

pub fn set_place(db: &Connection, indexer: &str, after: u64) -> Result<()> {
    let mut insert = db.prepare_cached("INSERT OR REPLACE INTO places VALUES (?, ?)")?;
    insert.execute(params![indexer, encode(&after)]).map(drop)
}

/// The first `limit` deposits that are not screened, up to the id `last`.
pub fn unscreened(db: &Connection, last: u64, limit: usize) -> Result<Vec<Stored>> {
    let mut select = db.prepare_cached(
        "SELECT id, account, transfer FROM deposits WHERE id > (SELECT screened FROM progress) AND id <= ?
         ORDER BY id LIMIT ?",
    )?;
    let values = params![last.min(i64::MAX as u64), limit];
    select.query_map(values, stored)?.collect()
}

/// The sum of an account's deposits that have not been screened, up to the id `last`, unless too many lie before that.
pub fn unscreened_sum(db: &Connection, account: u32, last: u64) -> Result<Option<u128>> {
    const QUICK_TO_ADD: usize = 1_024;
    let waiting = unscreened(db, last, QUICK_TO_ADD)?;
    let own = waiting.iter().filter(|it| it.1 == account);
    let sum = own.map(|it| u128::from(it.2.amount)).sum();
    Ok((waiting.len() < QUICK_TO_ADD).then_some(sum))
}

/// Up to `limit` deposits on which the hook has failed, those that were least tried first.
pub fn unanswered(db: &Connection, limit: usize) -> Result<Vec<Stored>> {
    let mut select = db.prepare_cached(
        "SELECT id, deposits.account, transfer FROM unanswered JOIN held USING (deposit) JOIN deposits ON id = deposit
         ORDER BY tries, deposit LIMIT ?",
    )?;
    select.query_map([limit], stored)?.collect()
}

pub fn has_unanswered(db: &Connection, account: u32) -> Result<bool> {
    let select = "SELECT 1 FROM unanswered JOIN held USING (deposit) WHERE account = ?";
    db.prepare_cached(select)?.exists([account])
}

/// Ends the first screening of the deposits up to the id `last`. Those that are not listed pay their own senders, and go
/// nowhere. One with no verdict is held until it gets one. Returns by how much each account's held sum changes.
pub fn screen(
    db: &Connection,
    last: u64,
    verdicts: &[(Stored, Option<bool>)],
) -> Result<Vec<(u32, i128)>> {
    let screened: u64 = db.query_row("SELECT screened FROM progress", [], |row| row.get(0))?;
    db.execute("UPDATE progress SET screened = ?", [last.max(screened)])?;
    let (mut end, mut changes) = (end(db)?, Vec::new());
    for &(deposit @ (id, account, transfer), verdict) in verdicts {
        let was_held = id <= screened;
        // It may have been released meanwhile.
        if was_held && db.execute("DELETE FROM held WHERE deposit = ?", [id])? == 0 {
            continue;
        }
        if verdict.is_none() {
            let upsert = "INSERT INTO unanswered VALUES (?, ?, 1) ON CONFLICT DO UPDATE SET tries = tries + 1";
            db.execute(upsert, params![id, account])?;
        } else if was_held {
            db.execute("DELETE FROM unanswered WHERE deposit = ?", [id])?;
        }
        let is_held = verdict != Some(true);
        match is_held {
            true => _ = db.execute("INSERT INTO held VALUES (?)", [id])?,
            false => end = append(db, end, &deposit)?,
        }
        if is_held != was_held {
            changes.push((
                account,
                i128::from(transfer.amount) * if is_held { 1 } else { -1 },
            ));
        }
    }
    Ok(changes)
}

/// Moves a held deposit to the end of the stream, and returns it.
pub fn release(db: &Connection, slot: Slot) -> Result<Option<Stored>> {
    let select =
        "SELECT id, account, transfer FROM deposits JOIN held ON id = deposit WHERE slot = ?";
    let held = db.query_row(select, [key(slot)], stored).optional()?;
    if let Some(deposit) = held {
        screen(db, 0, &[(deposit, Some(true))])?;
    }
    Ok(held)
}

/// The deposits that the hook has refused.
pub fn held(db: &Connection) -> Result<Vec<Stored>> {
    let select = "SELECT id, account, transfer FROM held CROSS JOIN deposits ON id = deposit
                  WHERE deposit NOT IN (SELECT deposit FROM unanswered)";
    db.prepare(select)?.query_map([], stored)?.collect()
}

pub fn held_sums(db: &Connection) -> Result<HashMap<u32, u128>> {
    let select = "SELECT id, account, transfer FROM held CROSS JOIN deposits ON id = deposit";
    let mut sums = HashMap::new();
    for deposit in db.prepare(select)?.query_map([], stored)? {
        let (_, account, transfer) = deposit?;
        *sums.entry(account).or_default() += u128::from(transfer.amount);
    }
    Ok(sums)
}

fn end(db: &Connection) -> Result<Mark> {
    let mut select =
        db.prepare_cached("SELECT number, hash FROM stream ORDER BY number DESC LIMIT 1")?;
    let end = select.query_row([], |row| Ok((row.get(0)?, row.get(1)?)));
    Ok(end.optional()?.unwrap_or_default())
}

fn append(db: &Connection, (count, hash): Mark, (id, _, transfer): &Stored) -> Result<Mark> {
    let Digest(hash) = Digest::of(&[&hash, &transfer.to_bytes()]);
    let mark = (count + 1, *hash.first_chunk().expect("a hash is longer"));
    let mut insert = db.prepare_cached("INSERT INTO stream VALUES (?, ?, ?)")?;
    insert.execute(params![mark.0, id, mark.1])?;
    Ok(mark)
}

/// The running hash of the stream's first `count` deposits, if it has so many.
pub fn hash_at(db: &Connection, count: u64) -> Result<Option<[u8; 16]>> {
    let mut select = db.prepare_cached("SELECT hash FROM stream WHERE number = ?")?;
    let hash = select.query_row([count], |row| row.get(0)).optional()?;
    Ok(hash.or((count == 0).then_some([0; 16])))
}

/// Up to `limit` deposits that follow the stream's first `count`, each with the mark after it.
pub fn stream(db: &Connection, count: u64, limit: usize) -> Result<Vec<(Stored, Mark)>> {
    let mut select = db.prepare_cached(
        "SELECT id, account, transfer, number, hash FROM stream JOIN deposits ON id = deposit
         WHERE number > ? ORDER BY number LIMIT ?",
    )?;
    let item = |row: &Row<'_>| Ok((stored(row)?, (row.get(3)?, row.get(4)?)));
    select.query_map(params![count, limit], item)?.collect()
}

pub fn receipt(db: &Connection, slot: Slot) -> Result<Option<Receipt>> {
    let mut select = db.prepare_cached(
        "SELECT bytes, position FROM deposits JOIN bundles ON bundle = bundles.id WHERE slot = ?",
    )?;
    select.query_row([key(slot)], receipt_in).optional()
}
