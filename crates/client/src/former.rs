//! What a folder holds of other networks, once its own was [founded again](lantern_protocol::Genesis::follows).
//!
//! The new opening balances have the old payments in them, but the new ledger has no trace of those. So only the old outbox
//! knows their ids. It cannot know which payments the founding undid, so the answer is "unsure", and never "paid".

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
        for name in [["outbox-", ".sqlite"], ["keyring-", "-outbox.sqlite"]] {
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
