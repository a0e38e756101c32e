//! What a folder holds of other networks, once its own was [founded again](lantern_protocol::Genesis::follows).
//!
//! The new opening balances have the old payments in them, but the new ledger has no trace of those. So only the old outbox
//! knows their ids. It cannot know which payments the founding undid, so the answer is "unsure", and never "paid".
//! A folder that has no old outbox, or one that shows another copy of the key, is unsure of every id until its owner gives their word.

use crate::{
    Error,
    wallet::{begun_payout, folded},
};
use lantern_protocol::{Digest, Network};
use rusqlite::{Connection, OpenFlags};
use std::{
    collections::HashMap,
    fs, io,
    path::{Path, PathBuf},
};

/// Each column of keys that any version of a wallet's or a keyring's outbox has.
const KEYS: [(&str, &str); 3] = [("sent", "key"), ("sent", "winner_key"), ("orders", "key")];

/// How the name of a wallet's outbox begins and ends, and a keyring's. With each, what gives every row's account and sequence,
/// in order, and whether that folder signed what took the slot.
const OUTBOXES: [([&str; 2], &str); 2] = [
    (
        ["outbox-", ".sqlite"],
        "SELECT 0, sequence, NOT signed_elsewhere AND fate != 'beaten' FROM sent ORDER BY 2",
    ),
    (
        ["keyring-", "-outbox.sqlite"],
        "SELECT account, sequence, reference ISNULL FROM sent ORDER BY 1, 2",
    ),
];

/// The files in `folder` whose names have another network's id between `start` and `end`.
pub fn files(
    folder: &Path,
    network: &Network,
    [start, end]: [&str; 2],
) -> Result<Vec<(Digest, PathBuf)>, Error> {
    let list = || fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect();
    let paths: io::Result<Vec<PathBuf>> = list();
    let paths = paths.map_err(|error| Error::File(folder.into(), error))?;
    let of_another = |path: PathBuf| {
        let name = path.file_name()?.to_str()?;
        let id = name.strip_prefix(start)?.strip_suffix(end)?.parse().ok()?;
        (id != network.id()).then_some((id, path))
    };
    Ok(paths.into_iter().filter_map(of_another).collect())
}

/// Opens one of those. It may be written only to recover from a crash.
pub fn open(path: &Path) -> rusqlite::Result<Connection> {
    Connection::open_with_flags(path, OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE)
}

/// Who chose some keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Chooser {
    /// Its keys are exact, but for a payout's id.
    Program,
    /// Any spelling of one is the same key. To look for those reads every old key.
    Person,
}

/// Fails if `network` was founded again, and `folder` has signed any of `keys` on another.
pub async fn check_unpaid<'a>(
    folder: &Path,
    network: &Network,
    keys: impl Iterator<Item = &'a String>,
    chooser: Chooser,
) -> Result<(), Error> {
    if !network.genesis().is_founded_again() {
        return Ok(());
    }
    let (folder, network, keys) = (
        folder.to_owned(),
        network.clone(),
        Vec::from_iter(keys.cloned()),
    );
    let check = move || {
        let mut is_signed = vec![false; keys.len()];
        let is_typed =
            chooser == Chooser::Person || keys.iter().any(|it| begun_payout(it).is_some());
        for (name, _) in OUTBOXES {
            for (_, path) in files(&folder, &network, name)? {
                mark_signed(&open(&path)?, &keys, is_typed, &mut is_signed)?;
            }
        }
        let signed = Vec::from_iter(keys.into_iter().zip(is_signed).filter(|it| it.1));
        match signed.first().zip(signed.last()) {
            None => Ok(()),
            Some(((first, _), (last, _))) => Err(Error::SignedBeforeFounding {
                count: signed.len(),
                first: first.clone(),
                last: last.clone(),
            }),
        }
    };
    (tokio::task::spawn_blocking(check).await).expect("a query does not panic")
}

/// Fails if `network` was founded again, and another folder may have paid an id before that which `folder` does not know.
pub async fn check_knows_past(folder: &Path, network: &Network) -> Result<(), Error> {
    // It says that an id which no old outbox here has is new.
    let word = || folder.join(format!("only-new-ids-{}", network.id()));
    if !network.genesis().is_founded_again() || word().exists() {
        return Ok(());
    }
    let (word, folder, network) = (word(), folder.to_owned(), network.clone());
    let check = move || {
        for (name, select) in OUTBOXES {
            for (id, path) in files(&folder, &network, name)? {
                if network.genesis().follows(&id) && is_whole(&open(&path)?, select)? {
                    return fs::write(&word, "").map_err(|error| Error::File(word, error));
                }
            }
        }
        Err(Error::PastUnknown(word))
    };
    (tokio::task::spawn_blocking(check).await).expect("a query does not panic")
}

/// Whether an outbox has signed anything, and every transfer up to its last, in one lane. `select` is from [`OUTBOXES`].
fn is_whole(db: &Connection, select: &str) -> rusqlite::Result<bool> {
    let mut select = db.prepare(select)?;
    let (mut rows, mut last) = (select.query([])?, None);
    while let Some(row) = rows.next()? {
        let (account, sequence, is_own): (u32, u64, bool) = row.try_into()?;
        if !is_own || !(sequence == 0 || last == Some((account, sequence - 1))) {
            return Ok(false);
        }
        last = Some((account, sequence));
    }
    Ok(last.is_some())
}

fn mark_signed(
    db: &Connection,
    keys: &[String],
    is_typed: bool,
    is_signed: &mut [bool],
) -> rusqlite::Result<()> {
    let db = db.unchecked_transaction()?;
    for (table, column) in KEYS {
        let mut columns = db.prepare("SELECT 1 FROM pragma_table_info(?) WHERE name = ?")?;
        if !columns.exists([table, column])? {
            continue;
        }
        if is_typed {
            let places: HashMap<_, usize> = keys.iter().map(|it| folded(it)).zip(0..).collect();
            let mut select = db.prepare(&format!(
                "SELECT {column} FROM {table} WHERE {column} IS NOT NULL"
            ))?;
            for used in select.query_map([], |row| row.get::<_, String>(0))? {
                if let Some(&place) = places.get(&folded(&used?)) {
                    is_signed[place] = true;
                }
            }
        } else {
            let mut select = db.prepare(&format!("SELECT 1 FROM {table} WHERE {column} = ?"))?;
            for (key, is_signed) in keys.iter().zip(&mut *is_signed) {
                *is_signed |= select.exists([key])?;
            }
        }
    }
    Ok(())
}
