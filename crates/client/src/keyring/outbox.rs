//! The keyring's outbox: a row for each slot of which it knows, in any account. That is the certified transfer if it has
//! a receipt, and else the one that it signed. Every question costs a few look-ups, however long the history.

use super::store::{keep, next_bundle, receipt_in};
use crate::{Fate, Sent, column::column};
use lantern_protocol::{
    Address, Bundle, Digest, Lane, Receipt, Reference, SignedTransfer, Transfer, encode,
};
use lantern_wallet_rules::{Asked, Books, Contents, Earlier, contents, stamp};
use rusqlite::{Connection, OptionalExtension as _, Result, Row, params};
use std::ops::RangeInclusive;

/// `is_whole` says that every earlier slot of the lane has its receipt. A transfer from elsewhere can be found by its
/// `reference`, which may be a stamp. Those, and ours that have no stamp, can be found by a hash of their `contents`.
pub const SCHEMA: &str = "
    CREATE TABLE sent (
        account INTEGER NOT NULL,
        sequence INTEGER NOT NULL,
        key TEXT,
        signed BLOB NOT NULL,
        time INTEGER NOT NULL DEFAULT (unixepoch()),
        is_whole INTEGER NOT NULL DEFAULT FALSE,
        reference BLOB,
        contents BLOB,
        bundle INTEGER,
        position INTEGER,
        UNIQUE (account, sequence)
    );
    CREATE UNIQUE INDEX keys ON sent (key) WHERE key NOTNULL;
    CREATE INDEX pending ON sent (account) WHERE bundle ISNULL;
    CREATE INDEX stamps ON sent (account, reference) WHERE reference NOTNULL;
    CREATE INDEX alike ON sent (account, contents) WHERE contents NOTNULL;
    CREATE TABLE places (account INTEGER, indexer TEXT, cursor TEXT NOT NULL, PRIMARY KEY (account, indexer));";

/// `restored` has the accounts that had money when they were opened here. `level` has the file's home, if it has [caught up](super::survey) there.
const ADDED: &str = "
    CREATE TABLE IF NOT EXISTS restored (account INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS level AS SELECT NULL AS home;
    CREATE INDEX IF NOT EXISTS payees ON sent (substr(signed, 41, 40)) WHERE reference NOTNULL AND key ISNULL;";

/// How many transfers from elsewhere, with a payment's recipient and amount, are tried for its id. A stamp depends on its
/// sender, so each costs a hash, and a million accounts may have paid the same fee.
const LOOKALIKES: usize = 256;

/// Adds what 0.3.0 lacks, and returns the home in which it last caught up.
pub fn upgrade(db: &Connection) -> Result<Option<String>> {
    db.execute_batch(ADDED)?;
    db.query_row("SELECT home FROM level", [], |row| row.get(0))
}

pub fn set_level_at(db: &Connection, home: Option<&String>) -> Result<()> {
    (db.execute("UPDATE level SET home = ?1 WHERE home IS NOT ?1", [home])).map(drop)
}

/// Those of these accounts that may lack a receipt before their next slots.
pub fn behind(db: &Connection, nexts: Vec<(u32, u64)>) -> Result<Vec<(u32, u64)>> {
    let (mut behind, first) = (Vec::new(), Address::default().lane(0));
    for (account, next) in nexts {
        if unproved(db, account, first)? < next {
            behind.push((account, next));
        }
    }
    Ok(behind)
}

/// A transfer with which another folder has paid `asked`. It follows the id's marker, or bears its stamp in another account.
fn paid_from_another(db: &Connection, account: u32, asked: Asked<'_>) -> Result<Option<Earlier>> {
    let mut select = db.prepare_cached(
        "SELECT signed, (SELECT substr(signed, 81, 16) FROM sent
                         WHERE account = it.account AND sequence = it.sequence - 1 AND bundle NOTNULL) AS before
         FROM sent AS it INDEXED BY payees
         WHERE substr(signed, 41, 40) = ?1 AND reference NOTNULL AND key ISNULL
           AND (account != ?2 OR (reference = ?5 AND before = ?4))
         ORDER BY rowid DESC LIMIT ?3",
    )?;
    let Transfer {
        recipient, amount, ..
    } = asked.transfer;
    let mut rows = select.query(params![
        encode(&(recipient, amount)),
        account,
        LOOKALIKES,
        asked.marker().map(|it| it.reference.0),
        asked.transfer.reference.0
    ])?;
    while let Some(row) = rows.next()? {
        let transfer = column::<SignedTransfer>(row, 0)?.transfer;
        let (theirs, before) = (Asked { transfer, ..asked }, row.get::<_, Option<_>>(1)?);
        let follows = |marker: Transfer| before == Some(marker.reference.0);
        if theirs.marker().is_none_or(follows) {
            let key = asked.key.map(Into::into);
            return Ok(Some(Earlier {
                transfer,
                key,
                is_own: false,
                is_dead: false,
            }));
        }
    }
    Ok(None)
}

/// The last slot in which another folder may have paid the id of `asked` from `account`, with other terms.
fn changed(db: &Connection, account: u32, asked: Asked<'_>) -> Result<Option<u64>> {
    let mut select = db.prepare_cached(
        "SELECT next.signed FROM sent AS it INDEXED BY stamps
         CROSS JOIN sent AS next ON next.account = it.account AND next.sequence = it.sequence + 1
         WHERE it.account = ? AND it.reference = ? AND next.reference NOTNULL AND next.key ISNULL",
    )?;
    let marker = asked.marker_of_key().map(|it| it.reference.0);
    let next = |row: &Row<'_>| Ok(column::<SignedTransfer>(row, 0)?.transfer);
    let all = select.query_map(params![account, marker], next)?;
    let all = all.collect::<Result<Vec<_>>>()?.into_iter();
    let changed = all.filter(|it| asked.may_have_changed_from(it));
    Ok(changed.map(|it| it.sequence).max())
}

pub fn note_restored(db: &Connection, accounts: &[u32]) -> Result<()> {
    let mut insert = db.prepare_cached("INSERT OR IGNORE INTO restored VALUES (?)")?;
    (accounts.iter()).try_for_each(|it| insert.execute([it]).map(drop))
}

/// The account under which `places` has where the whole network's transfers were left.
pub const EVERY_ACCOUNT: u32 = u32::MAX;

const EARLIER: &str = "SELECT signed, key, reference ISNULL, bundle ISNULL, time FROM sent";

/// A row, and whether it is pending.
fn earlier(row: &Row<'_>) -> Result<(Earlier, bool)> {
    let earlier = Earlier {
        transfer: column::<SignedTransfer>(row, 0)?.transfer,
        key: row.get(1)?,
        is_own: row.get(2)?,
        is_dead: false,
    };
    Ok((earlier, row.get(3)?))
}

fn hash(contents: Contents) -> [u8; 32] {
    Digest::of(&[&encode(&contents)]).0
}

/// What it holds of `account`, and all that could be `asked`, even in another account.
pub fn books(db: &Connection, account: u32, asked: Option<Asked<'_>>) -> Result<Books> {
    let mut select = db.prepare_cached(&format!(
        "{EARLIER} INDEXED BY pending WHERE account = ?1 AND bundle ISNULL
         UNION ALL {EARLIER} WHERE key = ?2 AND (bundle NOTNULL OR account != ?1)
         UNION ALL {EARLIER} INDEXED BY stamps WHERE account = ?1 AND reference = ?3
         UNION ALL {EARLIER} INDEXED BY alike WHERE account = ?1 AND contents = ?4 AND bundle NOTNULL"
    ))?;
    let stamp = asked.and_then(|it| it.stamp()).map(|it| it.0);
    let (key, contents) = (asked.map(|it| it.key), asked.map(|it| hash(it.contents())));
    let mut books = Books::default();
    for row in select.query_map(params![account, key, stamp, contents], earlier)? {
        match row? {
            (earlier, true) => books.pending.push(earlier),
            (earlier, false) => books.certified.push(earlier),
        }
    }
    if let Some(asked) = asked {
        books
            .certified
            .extend(paid_from_another(db, account, asked)?);
        books.changed = changed(db, account, asked)?;
    }

    let mut last = db.prepare_cached(&format!(
        "{EARLIER} WHERE account = ? AND sequence < ? AND bundle NOTNULL ORDER BY sequence DESC LIMIT 1"
    ))?;
    let mut end = i64::MAX as u64;
    while end > 0
        && let Some((last, _)) = (last.query_row([account.into(), end], earlier)).optional()?
    {
        let lane = last.transfer.lane();
        books.newest.get_or_insert(last);
        books.unproved.push(unproved(db, account, lane)?);
        end = lane.first();
    }
    let mut restored = db.prepare_cached("SELECT 1 FROM restored WHERE account = ?")?;
    books.is_restored = books.newest.is_none() && restored.exists([account])?;
    Ok(books)
}

/// Whether `account` was restored, or has a transfer from elsewhere.
pub fn has_copy(db: &Connection, account: u32) -> Result<bool> {
    let mut select = db.prepare_cached(
        "SELECT 1 FROM restored WHERE account = ?1
         UNION ALL SELECT 1 FROM sent INDEXED BY stamps WHERE account = ?1 AND reference NOTNULL",
    )?;
    select.exists([account])
}

/// A pending `transfer`, with the signature that is stored for it.
pub fn signed(
    db: &Connection,
    account: u32,
    transfer: &Transfer,
) -> Result<Option<SignedTransfer>> {
    let mut select = db.prepare_cached(
        "SELECT signed FROM sent WHERE account = ?1 AND sequence = ?2 AND substr(signed, 1, length(?3)) = ?3",
    )?;
    let values = params![account, transfer.sequence, transfer.to_bytes()];
    select.query_row(values, |row| column(row, 0)).optional()
}

/// The first slot of `lane` that has no receipt, but for its opening.
pub fn unproved(db: &Connection, account: u32, lane: Lane) -> Result<u64> {
    let (first, end) = (lane.first(), lane.first() + Lane::LAST_COUNT);
    let mut whole = db.prepare_cached(
        "SELECT sequence FROM sent WHERE account = ? AND sequence >= ? AND sequence < ? AND is_whole
         ORDER BY sequence DESC LIMIT 1",
    )?;
    let whole = whole.query_row([account.into(), first, end], |row| row.get(0));
    let whole = whole.optional()?.unwrap_or(first + u64::from(first > 0));

    let mut proved = db.prepare_cached(
        "SELECT sequence FROM sent WHERE account = ? AND sequence >= ? AND bundle NOTNULL ORDER BY sequence",
    )?;
    let mut next = whole;
    for sequence in proved.query_map([account.into(), whole], |row| row.get::<_, u64>(0))? {
        if sequence? != next {
            break;
        }
        next += 1;
    }
    if next > whole + 1 {
        let mut note = db
            .prepare_cached("UPDATE sent SET is_whole = TRUE WHERE account = ? AND sequence = ?")?;
        note.execute([account.into(), next - 1])?;
    }
    Ok(next)
}

/// For how many of an account's `slots` there is no transfer, pending or proved.
pub fn lacking(db: &Connection, account: u32, slots: std::ops::Range<u64>) -> Result<u64> {
    let mut count = db.prepare_cached(
        "SELECT count(DISTINCT sequence) FROM sent WHERE account = ? AND sequence >= ? AND sequence < ?",
    )?;
    let values = [account.into(), slots.start, slots.end];
    Ok(slots.end - slots.start - count.query_row(values, |row| row.get::<_, u64>(0))?)
}

/// Stores a transfer that is yet to be sent, unless its slot or its key is taken. A marker has no key. Says whether it did.
pub fn insert(
    db: &Connection,
    account: u32,
    key: Option<&str>,
    signed: &SignedTransfer,
    is_whole: bool,
) -> Result<bool> {
    let mut insert = db.prepare_cached(
        "INSERT OR IGNORE INTO sent (account, sequence, key, signed, is_whole, contents) VALUES (?, ?, ?, ?, ?, ?)",
    )?;
    let Transfer {
        sender,
        sequence,
        reference,
        ..
    } = signed.transfer;
    let unstamped = key.filter(|key| reference != stamp(sender, key));
    let contents = unstamped.map(|_| hash(contents(&signed.transfer)));
    let values = params![account, sequence, key, encode(signed), is_whole, contents];
    Ok(insert.execute(values)? > 0)
}

/// Stores the receipts of `bundle`, whose senders `account_of` numbers. A pending row that one has beaten gives up its
/// slot and its key. Says whether any was new.
pub fn prove(
    db: &Connection,
    bundle: &Bundle,
    account_of: impl Fn(usize) -> Option<u32>,
) -> Result<bool> {
    let mut confirm = db.prepare_cached(
        "UPDATE sent SET bundle = ?3, position = ?4
         WHERE account = ?1 AND sequence = ?2 AND bundle ISNULL AND substr(signed, 1, length(?5)) = ?5",
    )?;
    let mut adopt = db.prepare_cached(
        "INSERT INTO sent (account, sequence, bundle, position, signed, reference, contents, time)
         VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)
         ON CONFLICT (account, sequence) DO UPDATE SET
             key = NULL, bundle = ?3, position = ?4, signed = ?5, reference = ?6, contents = ?7, time = ?8
         WHERE bundle ISNULL",
    )?;
    let (id, time) = (next_bundle(db)?, bundle.certificate.header.issued / 1_000);
    let mut new = 0;
    for (position, inclusion) in bundle.inclusions.iter().enumerate() {
        let (transfer, Some(account)) = (inclusion.transfer, account_of(position)) else {
            continue;
        };
        let (sequence, Reference(reference)) = (transfer.sequence, transfer.reference);
        new += match confirm.execute(params![
            account,
            sequence,
            id,
            position,
            transfer.to_bytes()
        ])? {
            0 => {
                let (signed, contents) = (encode(&transfer.unsigned()), hash(contents(&transfer)));
                adopt.execute(params![
                    account, sequence, id, position, signed, reference, contents, time
                ])?
            }
            confirmed => confirmed,
        };
    }
    if new > 0 {
        keep(db, bundle)?;
    }
    Ok(new > 0)
}

/// Gives a transfer from elsewhere the key that it was found to have.
pub fn name(db: &Connection, account: u32, sequence: u64, key: &str) -> Result<()> {
    let mut update = db.prepare_cached(
        "UPDATE OR IGNORE sent SET key = ? WHERE account = ? AND sequence = ? AND key ISNULL",
    )?;
    update.execute(params![key, account, sequence]).map(drop)
}

/// Drops a pending row that can never move money, whichever slot it is filed under.
pub fn forget(db: &Connection, account: u32, transfer: &Transfer) -> Result<()> {
    let delete = "DELETE FROM sent INDEXED BY pending
                  WHERE account = ?1 AND bundle ISNULL AND substr(signed, 1, length(?2)) = ?2";
    (db.execute(delete, params![account, transfer.to_bytes()])).map(drop)
}

pub fn find(db: &Connection, key: &str) -> Result<Option<Sent>> {
    let mut select = db.prepare_cached(&format!("{EARLIER} WHERE key = ?"))?;
    let sent = |row: &Row<'_>| {
        Ok(Sent {
            signed: column(row, 0)?,
            key: row.get(1)?,
            time: row.get(4)?,
            fate: match row.get(3)? {
                true => Fate::Pending,
                false => Fate::Confirmed,
            },
        })
    };
    select.query_row([key], sent).optional()
}

/// The accounts that have a pending row.
pub fn pending_accounts(db: &Connection) -> Result<Vec<u32>> {
    let select = "SELECT DISTINCT account FROM sent INDEXED BY pending WHERE bundle ISNULL";
    (db.prepare(select)?.query_map([], |row| row.get(0))?).collect()
}

/// The first receipt that it has for one of these slots.
pub fn receipt(
    db: &Connection,
    account: u32,
    slots: RangeInclusive<u64>,
) -> Result<Option<Receipt>> {
    let mut select = db.prepare_cached(
        "SELECT bytes, position FROM sent JOIN bundles ON bundle = id
         WHERE account = ? AND sequence BETWEEN ? AND ? ORDER BY sequence LIMIT 1",
    )?;
    let values = [account.into(), *slots.start(), *slots.end()];
    select.query_row(values, receipt_in).optional()
}

/// Where an indexer's list of the account's transfers was left.
pub fn place(db: &Connection, account: u32, indexer: &str) -> Result<Option<String>> {
    let mut select =
        db.prepare_cached("SELECT cursor FROM places WHERE account = ? AND indexer = ?")?;
    (select.query_row(params![account, indexer], |row| row.get(0))).optional()
}

pub fn set_place(db: &Connection, account: u32, indexer: &str, cursor: &str) -> Result<()> {
    let mut insert = db.prepare_cached("INSERT OR REPLACE INTO places VALUES (?, ?, ?)")?;
    insert.execute(params![account, indexer, cursor]).map(drop)
}
