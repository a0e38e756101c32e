//! What a folder holds of other networks, once its own was [founded again](lantern_protocol::Genesis::follows).
//!
//! The new opening balances have the old payments in them, but the new ledger has no trace of those. So only the old outbox
//! knows their ids. It cannot know which payments the founding undid, so the answer is "unsure", and never "paid".
//! An old row is held to [the same rule](Asked::likeness) as one of today's, so an order is found by its contents too.
//! A signer that has no old outbox, or whose folder shows another copy of the key, is unsure of every id until its owner gives their word.

use crate::{
    Error, Payment, Rows, Wallet,
    column::column,
    wallet::{Tally, begun_payout, folded},
};
use lantern_protocol::{Digest, Network, SignedTransfer, Transfer, encode};
use lantern_wallet_rules::{Asked, Earlier, Likeness, contents, names_nothing, order_key};
use rusqlite::{
    Connection, OpenFlags, OptionalExtension as _, Row, Transaction, TransactionBehavior, params,
    types::ValueRef,
};
use std::{
    collections::{BTreeSet, HashMap},
    fs, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

/// Each column of keys that any version of a wallet's or a keyring's outbox has, with its table and what that has of the transfer.
const KEYS: [[&str; 3]; 3] = [
    ["key", "sent", "signed"],
    ["winner_key", "sent", "NULL"],
    ["key", "orders", "NULL"],
];

/// What an old outbox is given. `taken` has the rows that their owner has said were paid, each with the key that it stands for.
const ADDED: &str = "
    CREATE INDEX IF NOT EXISTS former_contents ON sent (substr(signed, 41, 56));
    CREATE TABLE IF NOT EXISTS taken (key TEXT PRIMARY KEY, transfer BLOB NOT NULL UNIQUE);";

/// A kind of outbox.
struct Outbox {
    /// How its name begins and ends.
    name: [&'static str; 2],
    /// Gives every row's account and sequence, in order, and whether that folder signed what took the slot.
    slots: &'static str,
    /// Gives the fields of each row as an [`Earlier`].
    rows: &'static str,
}

/// A wallet's, and a keyring's.
const OUTBOXES: [Outbox; 2] = [
    Outbox {
        name: ["outbox-", ".sqlite"],
        slots: "SELECT 0, sequence, NOT signed_elsewhere AND fate != 'beaten' FROM sent ORDER BY 2",
        rows: "SELECT signed, key, NOT signed_elsewhere, fate IN ('beaten', 'void') FROM sent",
    },
    Outbox {
        name: ["keyring-", "-outbox.sqlite"],
        slots: "SELECT account, sequence, reference ISNULL FROM sent ORDER BY 1, 2",
        rows: "SELECT signed, key, reference ISNULL, FALSE FROM sent",
    },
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

/// Opens one of those. Nothing that it has is ever changed.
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

/// Fails if `network` was founded again, and `folder` has signed any of `asked` on another.
pub fn check_unpaid(
    folder: &Path,
    network: &Network,
    asked: &[Asked<'_>],
    chooser: Chooser,
) -> Result<(), Error> {
    let mut is_signed = vec![false; asked.len()];
    let mut unconfirmed = BTreeSet::new();
    each_signed(folder, network, asked, chooser, |db, index, old| {
        is_signed[index] = true;
        if let Some(old) = old
            && !is_confirmed(db, &old)?
        {
            unconfirmed.insert(old.sequence);
        }
        Ok(())
    })?;
    let signed = Vec::from_iter(asked.iter().zip(is_signed).filter(|it| it.1));
    let name =
        |it: &Asked<'_>| (it.key.map(Into::into).or(order_key(it.contents()))).unwrap_or_default();
    match signed.first().zip(signed.last()) {
        None => Ok(()),
        Some(((first, _), (last, _))) => Err(Error::SignedBeforeFounding {
            count: signed.len(),
            first: name(first),
            last: name(last),
            unconfirmed: (unconfirmed.first().zip(unconfirmed.last()))
                .map(|(&first, &last)| first..=last),
        }),
    }
}

/// Whether a wallet's old outbox has had the receipt of `transfer`. A keyring's is not asked.
fn is_confirmed(db: &Connection, transfer: &Transfer) -> rusqlite::Result<bool> {
    let select = "SELECT 1 FROM sent WHERE sequence = ? AND fate = 'confirmed'";
    Ok(db.column_exists(None, "sent", "fate")?
        && db.prepare_cached(select)?.exists([transfer.sequence])?)
}

/// As [`check_unpaid`], where it holds up no other task.
pub async fn check_unpaid_apart<'a>(
    folder: &Path,
    network: &Network,
    asked: impl IntoIterator<Item = Asked<'a>>,
    chooser: Chooser,
) -> Result<(), Error> {
    apart(folder, network, asked, move |folder, network, asked| {
        check_unpaid(folder, network, asked, chooser)
    })
    .await
}

/// Runs `work` on a thread of its own, if `network` was founded again.
async fn apart<'a, T: Default + Send + 'static>(
    folder: &Path,
    network: &Network,
    asked: impl IntoIterator<Item = Asked<'a>>,
    work: impl FnOnce(&Path, &Network, &[Asked<'_>]) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    if !network.genesis().is_founded_again() {
        return Ok(T::default());
    }
    let (folder, network, mut owned) = (folder.to_owned(), network.clone(), Vec::new());
    for it in asked {
        owned.push((it.transfer, it.key.map(String::from), it.is_rest));
    }
    let work = move || {
        let asked = owned.iter().map(|&(transfer, ref key, is_rest)| Asked {
            transfer,
            key: key.as_deref(),
            is_rest,
        });
        work(&folder, &network, &Vec::from_iter(asked))
    };
    (tokio::task::spawn_blocking(work).await).expect("a query does not panic")
}

impl Wallet {
    /// As [`check_knows_past`]. Until that has passed, this reads the account.
    pub(crate) async fn check_knows_past(&self) -> Result<(), Error> {
        let (folder, network) = (self.folder(), self.client().network());
        if !network.genesis().is_founded_again()
            || Signer::Wallet(0).knows_past(folder, &network.id())
        {
            return Ok(());
        }
        let credited = self.client().read(self.address()).await?.counters.credited;
        check_knows_past_apart(folder, network, Signer::Wallet(credited)).await
    }

    /// The indexes of those of `payments` that this folder signed before the network was founded again, and that its owner has
    /// said were paid. Leave those out. `paid` adds, for good, the word for those that had these sequences then.
    /// If it names none, it is for those with a receipt: a payout signs all its rows first, so the others may never have been sent.
    pub async fn paid_before_founding(
        &self,
        payments: &[Payment],
        paid: Option<Option<RangeInclusive<u64>>>,
    ) -> Result<BTreeSet<usize>, Error> {
        let asked = payments.iter().map(|it| Asked {
            transfer: it.transfer(self.address(), 0),
            key: it.key.as_deref(),
            is_rest: false,
        });
        let work = move |folder: &Path, network: &Network, asked: &[Asked<'_>]| {
            let mut taken = BTreeSet::new();
            each_signed(
                folder,
                network,
                asked,
                Chooser::Program,
                |db, index, old| {
                    let (Some(old), Some(key), new) =
                        (old, asked[index].key, asked[index].transfer)
                    else {
                        return Ok(());
                    };
                    let has_word = match &paid {
                        Some(Some(named)) => named.contains(&old.sequence),
                        Some(None) => is_confirmed(db, &old)?,
                        None => false,
                    };
                    let row = params![key, encode(&old)];
                    if has_word {
                        db.prepare_cached("INSERT OR IGNORE INTO taken VALUES (?, ?)")?
                            .execute(row)?;
                    }
                    if db
                        .prepare_cached("SELECT 1 FROM taken WHERE key = ? AND transfer = ?")?
                        .exists(row)?
                    {
                        if (old.recipient, old.amount) != (new.recipient, new.amount) {
                            return Err(Error::KeyReused(key.into()));
                        }
                        taken.insert(index);
                    }
                    Ok(())
                },
            )?;
            Ok(taken)
        };
        apart(self.folder(), self.client().network(), asked, work).await
    }
}

/// What signs in a folder.
#[derive(Clone, Copy)]
pub enum Signer {
    /// With what a quorum has shown its account credited.
    Wallet(u128),
    Keyring,
    /// It never learns what took its slots, so no outbox speaks for it.
    Offline,
}

impl Signer {
    /// The name of the outbox that may know its past.
    fn outbox(self) -> Option<[&'static str; 2]> {
        match self {
            Self::Wallet(_) => Some(OUTBOXES[0].name),
            Self::Keyring => Some(OUTBOXES[1].name),
            Self::Offline => None,
        }
    }

    /// The file which says that an old outbox was found to know its past on `network`.
    fn finding(self, folder: &Path, network: &Digest) -> Option<PathBuf> {
        let [start, _] = self.outbox()?;
        Some(folder.join(format!("{start}{network}.knows-past")))
    }

    fn knows_past(self, folder: &Path, network: &Digest) -> bool {
        word(folder, network).exists()
            || self.finding(folder, network).is_some_and(|it| it.exists())
    }

    /// Whether its outbox of the last network leaves just what the account opened with. A backup does not, nor a folder whose
    /// twin has paid since, unless the account was paid as much.
    fn adds_up(self, db: &Connection) -> rusqlite::Result<bool> {
        let Self::Wallet(credited) = self else {
            return Ok(true);
        };
        if !db.table_exists(None, "lanes")? {
            return Ok(false);
        }
        let select = "SELECT rows, tally FROM lanes, account WHERE rows NOTNULL AND tally NOTNULL";
        let left = |row: &Row<'_>| {
            let (rows, tally): (Rows, Tally) = (column(row, 0)?, column(row, 1)?);
            Ok(rows.top.credited.checked_sub(tally.debited))
        };
        Ok(db.query_row(select, [], left).optional()?.flatten() == Some(credited))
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

/// The file that [`note_founding`] makes.
pub fn founding_note(folder: &Path, network: &Digest) -> PathBuf {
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
    if signer.knows_past(folder, &network.id()) {
        return Ok(());
    }

    let unknown = || Error::PastUnknown(word(folder, &network.id()));
    let mut is_known = false;
    for Outbox { name, slots, .. } in OUTBOXES {
        let mut outboxes = files(folder, network, name)?;
        outboxes.retain(|(id, _)| network.genesis().follows(id));
        for (id, path) in outboxes {
            let db = open(&path)?;
            let rows = own_rows(&db, slots)?.ok_or_else(unknown)?;
            let knew = !founding_note(folder, &id).exists() || signer.knows_past(folder, &id);
            is_known |= signer.outbox() == Some(name) && rows > 0 && knew && signer.adds_up(&db)?;
        }
    }
    let found = signer.finding(folder, &network.id()).filter(|_| is_known);
    create(found.ok_or_else(unknown)?)
}

/// As [`check_knows_past`], where it holds up no other task.
pub async fn check_knows_past_apart(
    folder: &Path,
    network: &Network,
    signer: Signer,
) -> Result<(), Error> {
    apart(folder, network, [], move |folder, network, _| {
        check_knows_past(folder, network, signer)
    })
    .await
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

/// Shows `see` each old row that may be one of `asked`: its outbox, the payment's index, and its transfer, if it has that.
fn each_signed(
    folder: &Path,
    network: &Network,
    asked: &[Asked<'_>],
    chooser: Chooser,
    mut see: impl FnMut(&Connection, usize, Option<Transfer>) -> Result<(), Error>,
) -> Result<(), Error> {
    if !network.genesis().is_founded_again() {
        return Ok(());
    }
    let keys = Vec::from_iter(
        (0..)
            .zip(asked)
            .filter_map(|(index, it)| Some((index, it.key?))),
    );
    let is_typed = chooser == Chooser::Person || keys.iter().any(|it| begun_payout(it.1).is_some());
    for Outbox { name, rows, .. } in OUTBOXES {
        for (_, path) in files(folder, network, name)? {
            let db = open(&path)?;
            db.execute_batch(ADDED)?;
            let found = {
                let db = db.unchecked_transaction()?;
                [
                    by_keys(&db, &keys, is_typed)?,
                    by_contents(&db, rows, asked)?,
                ]
                .concat()
            };
            if !found.is_empty() {
                let db = Transaction::new_unchecked(&db, TransactionBehavior::Immediate)?;
                (found.into_iter()).try_for_each(|(index, transfer)| see(&db, index, transfer))?;
                db.commit()?;
            }
        }
    }
    Ok(())
}

/// A payment's index, and an old transfer that may be it, unless the outbox has only its key.
type Found = (usize, Option<Transfer>);

/// The rows that have any of `keys`, each of which comes with its payment's index.
fn by_keys(
    db: &Connection,
    keys: &[(usize, &str)],
    is_typed: bool,
) -> rusqlite::Result<Vec<Found>> {
    let transfer = |row: &Row<'_>| match row.get_ref(0)? {
        ValueRef::Null => Ok(None),
        _ => column::<SignedTransfer>(row, 0).map(|it| Some(it.transfer)),
    };
    let mut found = Vec::new();
    for [name, table, signed] in KEYS {
        let mut columns = db.prepare("SELECT 1 FROM pragma_table_info(?) WHERE name = ?")?;
        if !columns.exists([table, name])? {
            continue;
        }
        let select = format!("SELECT {signed}, {name} FROM {table} WHERE {name}");
        if is_typed {
            let places: HashMap<_, _> = keys.iter().map(|it| (folded(it.1), it.0)).collect();
            let mut select = db.prepare(&format!("{select} NOTNULL"))?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                if let Some(&index) = places.get(&folded(row.get_ref(1)?.as_str()?)) {
                    found.push((index, transfer(row)?));
                }
            }
        } else {
            let mut select = db.prepare(&format!("{select} = ?"))?;
            for &(index, key) in keys {
                found.extend(
                    select
                        .query_row([key], transfer)
                        .optional()?
                        .map(|it| (index, it)),
                );
            }
        }
    }
    Ok(found)
}

/// The `rows` that pay just what one of `asked` does, with its reference, and that may be it.
fn by_contents(db: &Connection, rows: &str, asked: &[Asked<'_>]) -> rusqlite::Result<Vec<Found>> {
    let mut select = db.prepare(&format!("{rows} WHERE substr(signed, 41, 56) = ?"))?;
    let earlier = |row: &Row<'_>| {
        Ok(Earlier {
            transfer: column::<SignedTransfer>(row, 0)?.transfer,
            key: row.get(1)?,
            is_own: row.get(2)?,
            is_dead: row.get(3)?,
        })
    };
    let mut found = Vec::new();
    for (index, asked) in asked.iter().enumerate() {
        if names_nothing(asked.transfer.reference) {
            continue;
        }
        let alike = select.query_map([encode(&contents(&asked.transfer))], earlier)?;
        let alike = alike.collect::<rusqlite::Result<Vec<_>>>()?;
        // A row has one key, so one that paid a link may have an id instead.
        let link = order_key(asked.contents()).filter(|_| !alike.is_empty());
        let mut is_link = false;
        if let Some(link) = &link {
            is_link = !by_keys(db, &[(index, link)], false)?.is_empty();
        }
        for mut earlier in alike {
            if is_link {
                (earlier.key, earlier.is_own) = (link.clone(), true);
            }
            // With no key on either side, as with drafts, nothing says that the new one is not the old one again.
            earlier.is_own &= earlier.key.is_some() || asked.key.is_some() || asked.is_rest;
            if asked.likeness(&earlier) != Likeness::Other {
                found.push((index, Some(earlier.transfer)));
            }
        }
    }
    Ok(found)
}
