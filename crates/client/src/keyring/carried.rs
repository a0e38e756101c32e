//! The deposits that had not passed screening when the network was founded again.
//!
//! Their money is in the new opening balances, which count as screened. So the new inbox begins with them: those that were
//! held stay held, and the others are put to the hook. None was ever in a stream.
//! Only a whole inbox of the last network shows all of them. With no such inbox, a keyring that screens spends no opening
//! balance until its owner gives their word.

use super::Deposit;
use crate::{Error, column::column, former};
use lantern_protocol::{Digest, Network, Slot, Transfer, encode};
use rusqlite::{Connection, OptionalExtension as _, Result, Row, params};
use std::path::{Path, PathBuf};

/// What is added to a carried transfer's sequence, since slots begin again. No new one is so high.
const CARRIED: u64 = Slot::MAX_SEQUENCE + 1;

/// What an old inbox had not let through.
pub struct Carried {
    /// Each deposit's account and transfer, and whether it is held. Those that are come first.
    deposits: Vec<(u32, Transfer, bool)>,
    /// Whether it had seen all that is in the opening balances.
    is_whole: bool,
}

impl Deposit {
    /// What names it for ever. That is its transfer's id, unless `network` was founded again, where an old one can recur.
    pub fn id(&self, network: &Network) -> Digest {
        match network.genesis().is_founded_again() {
            true => Digest::of(&[&network.id().0, &self.transfer.id().0]),
            false => self.transfer.id(),
        }
    }
}

/// The owner's word that the opening balances on `network` may be spent, but for what is held.
pub fn word(folder: &Path, network: &Digest) -> PathBuf {
    folder.join(format!("openings-passed-{network}"))
}

/// Reads the inbox in `folder` of the network that `network` follows, or else the newest, if `network` was founded again.
pub fn find(folder: &Path, network: &Network) -> Result<Option<Carried>, Error> {
    if !network.genesis().is_founded_again() {
        return Ok(None);
    }
    let mut inboxes = Vec::new();
    for (id, path) in former::files(folder, network, ["keyring-", "-inbox.sqlite"])? {
        let db = former::open(&path)?;
        let created: u64 = db.query_row("SELECT created FROM owner", [], |row| row.get(0))?;
        inboxes.push(((network.genesis().follows(&id), created), id, db));
    }
    let Some(((is_last, _), id, db)) = inboxes.into_iter().max_by_key(|it| it.0) else {
        return Ok(None);
    };

    let is_refused = match db.table_exists(None, "unanswered")? {
        true => "id NOT IN (SELECT deposit FROM unanswered)",
        false => "TRUE",
    };
    let mut select = db.prepare(&format!(
        "SELECT account, transfer, {is_refused} FROM held CROSS JOIN deposits ON id = deposit
         UNION ALL SELECT account, transfer, FALSE FROM deposits WHERE id > (SELECT screened FROM progress)"
    ))?;
    // Nothing shows that any other network was a forerunner, so none of its deposits enters the stream unless it is released.
    let deposit = |row: &Row<'_>| Ok((row.get(0)?, column(row, 1)?, row.get(2)? || !is_last));
    let mut deposits: Vec<(_, _, bool)> = select.query_map([], deposit)?.collect::<Result<_>>()?;
    deposits.sort_by_key(|it| !it.2);

    let knew = !former::founding_note(folder, &id).exists()
        || word(folder, &id).exists()
        || is_whole(&db)? == Some(true);
    let is_whole = is_last && knew && super::inbox::past(&db)?.0 == 0;
    Ok(Some(Carried { deposits, is_whole }))
}

/// Whether what was carried into an inbox was whole, if anything was.
fn is_whole(db: &Connection) -> Result<Option<bool>> {
    match db.table_exists(None, "carried")? {
        true => (db.query_row("SELECT is_whole FROM carried", [], |row| row.get(0))).optional(),
        false => Ok(None),
    }
}

/// Puts them in an inbox, unless it has had some already. Their receipts stay in the old one. Says whether it has all.
pub fn add(db: &Connection, carried: Option<&Carried>) -> Result<bool> {
    let (None, Some(carried)) = (is_whole(db)?, carried) else {
        return Ok(is_whole(db)? == Some(true));
    };
    let db = db.unchecked_transaction()?;
    db.execute("CREATE TABLE carried (is_whole INTEGER NOT NULL)", [])?;
    db.execute("INSERT INTO carried VALUES (?)", [carried.is_whole])?;
    for &(account, mut transfer, is_held) in &carried.deposits {
        transfer.sequence += CARRIED;
        db.execute(
            "INSERT INTO deposits (slot, account, transfer, bundle, position) VALUES (?, ?, ?, -1, 0)",
            params![super::inbox::key(transfer.slot()), account, encode(&transfer)],
        )?;
        let id = db.last_insert_rowid();
        db.execute(
            "INSERT INTO credits (account, latest) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET latest = ?2",
            params![account, id],
        )?;
        // Behind a deposit that waits for the hook, it is put to the hook again.
        let pass = "UPDATE progress SET screened = ?1 WHERE screened = ?1 - 1";
        if is_held && db.execute(pass, [id])? > 0 {
            db.execute("INSERT INTO held VALUES (?)", [id])?;
        }
    }
    db.commit().map(|()| carried.is_whole)
}

/// What the genesis gave `account`, once that counts as known.
pub fn opening(db: &Connection, account: u32) -> Result<u128> {
    let mut select =
        db.prepare_cached("SELECT opening FROM credits WHERE account = ? AND opening NOTNULL")?;
    let opening = select.query_row([account], |row| row.get(0)).optional()?;
    Ok(opening.map_or(0, u64::from_be_bytes).into())
}
