//! What a folder holds of other networks, once its own was [founded again](lantern_protocol::Genesis::follows).
//!
//! The new opening balances have the old payments in them, but the new ledger has no trace of those. So only the old outbox
//! knows their ids. It cannot know which payments the founding undid, so the answer is "unsure", and never "paid".
//! A signer that has no old outbox, or whose folder shows another copy of the key, is unsure of every id until its owner gives their word.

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

/// What signs in a folder.
#[derive(Clone, Copy)]
pub enum Signer {
    Wallet,
    Keyring,
    /// It never learns what took its slots, so no outbox speaks for it.
    Offline,
}

impl Signer {
    /// The name of the outbox that may know its past.
    fn outbox(self) -> Option<[&'static str; 2]> {
        match self {
            Self::Wallet => Some(OUTBOXES[0].0),
            Self::Keyring => Some(OUTBOXES[1].0),
            Self::Offline => None,
        }
    }
}

/// Notes that `network` was founded again, if it was, since its successor's genesis will not say. This comes before an outbox is made.
pub fn note_founding(folder: &Path, network: &Network) -> Result<(), Error> {
    let note = founding_note(folder, &network.id());
    match network.genesis().is_founded_again() && !note.exists() {
        true => create(note),
        false => Ok(()),
    }
}

fn founding_note(folder: &Path, network: &Digest) -> PathBuf {
    folder.join(format!("founded-again-{network}"))
}

/// The owner's word that an id which no old outbox here has is new.
fn word(folder: &Path, network: &Digest) -> PathBuf {
    folder.join(format!("only-new-ids-{network}"))
}

fn create(path: PathBuf) -> Result<(), Error> {
    fs::write(&path, "").map_err(|error| Error::File(path, error))
}

/// Fails if `network` was founded again, and another folder may have paid an id before that which `signer` does not know.
/// Every signer asks this before it signs an id or an order. It may read whole outboxes.
pub fn check_knows_past(folder: &Path, network: &Network, signer: Signer) -> Result<(), Error> {
    if !network.genesis().is_founded_again() {
        return Ok(());
    }
    let own = signer.outbox();
    let finding =
        |id: &Digest| own.map(|[start, _]| folder.join(format!("{start}{id}.knows-past")));
    let knows =
        |id: &Digest| word(folder, id).exists() || finding(id).is_some_and(|it| it.exists());
    if knows(&network.id()) {
        return Ok(());
    }

    let unknown = || Error::PastUnknown(word(folder, &network.id()));
    let mut is_known = false;
    for (name, select) in OUTBOXES {
        let mut outboxes = files(folder, network, name)?;
        outboxes.retain(|(id, _)| network.genesis().follows(id));
        for (id, path) in outboxes {
            let rows = own_rows(&open(&path)?, select)?.ok_or_else(unknown)?;
            let knew = !founding_note(folder, &id).exists() || knows(&id);
            is_known |= own == Some(name) && rows > 0 && knew;
        }
    }
    let found = finding(&network.id()).filter(|_| is_known);
    create(found.ok_or_else(unknown)?)
}

/// As [`check_knows_past`], where it holds up no other task.
pub async fn check_knows_past_apart(
    folder: &Path,
    network: &Network,
    signer: Signer,
) -> Result<(), Error> {
    if !network.genesis().is_founded_again() {
        return Ok(());
    }
    let (folder, network) = (folder.to_owned(), network.clone());
    let check = move || check_knows_past(&folder, &network, signer);
    (tokio::task::spawn_blocking(check).await).expect("a query does not panic")
}

/// How many rows an outbox has, if it has signed every transfer up to its last, in one lane. `select` is from [`OUTBOXES`].
fn own_rows(db: &Connection, select: &str) -> rusqlite::Result<Option<usize>> {
    let mut select = db.prepare(select)?;
    let (mut rows, mut last, mut count) = (select.query([])?, None, 0);
    while let Some(row) = rows.next()? {
        let (account, sequence, is_own): (u32, u64, bool) = row.try_into()?;
        if !is_own || !(sequence == 0 || last == Some((account, sequence - 1))) {
            return Ok(None);
        }
        (last, count) = (Some((account, sequence)), count + 1);
    }
    Ok(Some(count))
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
