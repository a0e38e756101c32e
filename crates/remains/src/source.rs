//! One file or folder that an operator has named, and the unverified things in it.
//!
//! No file is passed over for its name. Whatever is no part of a store or a vault is read as receipts, or is named as unread.

use crate::{
    logs::{Base, Log},
    unread::UnreadList,
};
use anyhow::{Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use lantern_protocol::{
    Checkpoint, Digest, Entry, Manifest, Network, ProvedRoster, Receipt, Verify as _,
    api::RosterList, decode, decode_chunk,
};
use lantern_store::{LogRemains, snapshot_in};
use lantern_validator_rules::Snapshot;
use lantern_vault::{Parcel, Patience};
use serde::Deserialize as _;
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, BufReader, Read as _},
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// How many records are decoded, and then verified, side by side.
pub const BLOCK: usize = 512;

/// The files in a store's folder, or its log's, that hold no proof of a payment. Each may have a draft.
const NOTES: [&str; 12] = [
    "anchors",
    "approved-roster.json",
    "archive",
    "base",
    "bookmark",
    "copied-to",
    "home",
    "label",
    "not-an-archive",
    "private",
    "shunned.json",
    "watermark",
];

/// Entries, with nothing in place of each that is malformed.
pub type Entries = Vec<Option<Entry>>;

#[derive(Default)]
pub struct Source {
    pub path: PathBuf,
    pub checkpoints: Vec<(PathBuf, Checkpoint)>,
    pub rosters: Vec<(PathBuf, ProvedRoster)>,
    /// For each folder that has a whole `base` or spare.
    bases: BTreeMap<PathBuf, Base>,
    pub logs: Vec<Log>,
    parcels: Vec<PathBuf>,
    /// Blobs, notes, receipts and all else.
    others: Vec<PathBuf>,
}

impl Source {
    /// Sorts the files at `path`, at any depth and through links. So it finds what a damaged store has set aside.
    pub fn find(path: &Path, unread: &mut UnreadList) -> Result<Self> {
        let mut source = Self {
            path: path.to_owned(),
            ..Self::default()
        };
        let (mut logs, mut is_empty) = (BTreeSet::new(), true);
        for file in WalkDir::new(path).follow_links(true).sort_by_file_name() {
            match file {
                Err(error) if error.depth() == 0 => return Err(error.into()),
                Err(error) => unread.add(error.path().unwrap_or(path), &error),
                Ok(file) if file.file_type().is_dir() => continue,
                Ok(file) if !file.file_type().is_file() => unread.add(file.path(), "it is no file"),
                Ok(file) if LogRemains::is_segment(&file.file_name().to_string_lossy()) => {
                    logs.insert(file.path().with_file_name("."));
                }
                Ok(file) => {
                    (source.add(file.path())).unwrap_or_else(|it| unread.add(file.path(), it))
                }
            }
            is_empty = false;
        }
        ensure!(!is_empty, "there is no store, vault or receipt here");

        let stores = BTreeSet::from_iter(logs.iter().map(|log| folder_of(log)));
        for store in source
            .bases
            .keys()
            .filter(|it| !stores.contains(it.as_path()))
        {
            unread.add(store, "this store's log is gone");
        }
        for folder in logs {
            let base = source.bases.get(folder_of(&folder)).copied();
            let roster = |proved| source.rosters.push((folder.clone(), proved));
            let log = Log::scan(folder.clone(), base, roster, unread)?;
            source.logs.push(log);
        }
        Ok(source)
    }

    fn add(&mut self, path: &Path) -> Result<()> {
        if let Some(Ok(bytes)) = snapshot_in(path) {
            // It is empty until the first checkpoint.
            let snapshot = (!bytes.is_empty()).then(|| decode::<Snapshot>(&bytes));
            let base = snapshot.transpose()?.map_or(Base::default(), |snapshot| {
                let transfers = snapshot.checkpoint.claim.state.transfers;
                let covered = snapshot.covered;
                self.checkpoints.push((path.into(), snapshot.checkpoint));
                Base { covered, transfers }
            });
            let latest = self.bases.entry(folder_of(path).into()).or_default();
            *latest = base.max(*latest);
        } else if is_a_parcel(path)? {
            self.parcels.push(path.into());
        } else if let Some(list) = rosters_in(path) {
            (self.rosters).extend(list.rosters.into_iter().map(|it| (path.into(), it)));
        } else {
            self.others.push(path.into());
        }
        Ok(())
    }

    /// Its files that are named by a hash, which may not be theirs.
    pub fn blobs(&self) -> impl Iterator<Item = (Digest, &Path)> {
        (self.others.iter()).filter_map(|path| Some((hash_naming(path)?, path.as_path())))
    }

    /// Gives `each` all its entries, some at a time, with the file that they are in. A blob that `is_of_a_checkpoint` is
    /// accounted for with that.
    pub fn entries(
        &self,
        network: &Network,
        is_of_a_checkpoint: impl Fn(&Digest) -> bool,
        unread: &mut UnreadList,
        mut each: impl FnMut(&Path, Entries, &mut UnreadList) -> Result<()>,
    ) -> Result<()> {
        for log in &self.logs {
            log.entries(&self.logs, |entries| each(&log.folder, entries, unread))?;
        }
        for path in &self.parcels {
            let bytes = fs::read(path).inspect_err(|error| unread.add(path, error));
            let parcel = bytes.map(Parcel::from_bytes).unwrap_or_default();
            let mut splices = Vec::new();
            let whole = parcel.entries(&mut splices).map(Result::ok).collect();
            each(path, whole, unread)?;
            let mut patience = Patience::default();
            for splice in splices {
                let entry = splice.entry_beside(path, &mut patience);
                if entry.as_ref().is_some_and(|it| it.verify(network).is_ok()) {
                    patience.note_sound();
                }
                each(path, vec![entry], unread)?;
            }
        }
        for path in &self.others {
            if hash_naming(path).is_some_and(|name| is_of_a_checkpoint(&name)) {
                continue;
            }
            let mut entries = Vec::new();
            let outcome = read_receipts(path, &mut entries);
            if entries.iter().any(Option::is_some) {
                outcome.unwrap_or_else(|it| unread.add(path, format!("its end is damaged: {it}")));
                each(path, entries, unread)?;
            } else if (outcome.is_err() || !entries.is_empty()) && !self.is_a_stores_own(path) {
                let why = "does not hold receipts as JSON; if it is a backup, unpack it";
                ensure!(*path != self.path, "it {why}");
                unread.add(
                    path,
                    format!("it is no whole part of a store or a vault, and {why}"),
                );
            }
        }
        Ok(())
    }

    /// Whether the file at `path` is a store's note, or part of a state that no quorum is known to have signed.
    fn is_a_stores_own(&self, path: &Path) -> bool {
        if let Some(name) = hash_naming(path) {
            return fs::read(path).is_ok_and(|bytes| {
                Digest::of(&[&bytes]) == name
                    && (decode_chunk(&bytes).is_ok() || decode::<Manifest>(&bytes).is_ok())
            });
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let draft_of = name.strip_suffix(".draft");
        let is_a_blobs_draft = draft_of.is_some_and(|number| number.parse::<u64>().is_ok());
        let is_in_a_store = (path.ancestors().take(3)).any(|it| self.bases.contains_key(it));
        is_in_a_store && (is_a_blobs_draft || NOTES.contains(&draft_of.unwrap_or(&name)))
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn hash_naming(path: &Path) -> Option<Digest> {
    path.file_name()?.to_str()?.parse().ok()
}

fn is_a_parcel(path: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    File::open(path)?.take(64).read_to_end(&mut start)?;
    Ok(Parcel::begins(&start))
}

/// Each value of JSON in the file at `path`.
fn values(path: &Path) -> io::Result<impl Iterator<Item = serde_json::Result<Value>>> {
    let text = DecodeReaderBytesBuilder::new()
        .strip_bom(true)
        .build(File::open(path)?);
    Ok(serde_json::Deserializer::from_reader(BufReader::new(text)).into_iter())
}

/// What the file at `path` holds, if that is just what a `rosters.json` does.
fn rosters_in(path: &Path) -> Option<RosterList> {
    let mut values = values(path).ok()?;
    let first = values.next()?.ok()?;
    let is_all = first.as_object()?.keys().eq(["rosters"]) && values.next().is_none();
    RosterList::deserialize(first).ok().filter(|_| is_all)
}

/// Adds to `entries` the receipts in a file of JSON, as far as it is whole: one, a list, or several in a row.
fn read_receipts(path: &Path, entries: &mut Entries) -> Result<()> {
    let mut values = values(path)?.peekable();
    ensure!(values.peek().is_some(), "it is empty");
    for value in values {
        let values = match value? {
            Value::Array(values) => values,
            value => vec![value],
        };
        let parse = |value| serde_json::from_value::<Receipt>(value).ok();
        entries.extend(values.into_iter().map(|it| parse(it).map(Entry::from)));
    }
    Ok(())
}
