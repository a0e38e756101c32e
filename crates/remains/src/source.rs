//! One file or folder that an operator has named, and the unverified things in it.

use anyhow::{Context as _, Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use lantern_protocol::{Checkpoint, Digest, Entry, MAX_RUN, Network, Receipt, Verify as _, decode};
use lantern_store::{LogRemains, snapshot_in};
use lantern_validator_rules::{Disk, LogIndex, Snapshot, read_entry};
use lantern_vault::Parcel;
use rayon::prelude::*;
use serde_json::Value;
use std::{
    cell::Cell,
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufReader, Read as _},
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// How many records are decoded, and then verified, side by side.
const BLOCK: usize = 512;

/// Entries, with nothing in place of each that is malformed.
pub type Entries = Vec<Option<Entry>>;

#[derive(Default)]
pub struct Source {
    checkpoints: Vec<Checkpoint>,
    /// Files that are named by a hash, which may not be theirs.
    pub blobs: Vec<(Digest, PathBuf)>,
    logs: BTreeSet<PathBuf>,
    parcels: Vec<PathBuf>,
    receipts: Vec<PathBuf>,
}

impl Source {
    /// Sorts the files at `path`, at any depth. So it finds what a damaged store has set aside.
    pub fn find(path: &Path) -> Result<Self> {
        let mut source = Self::default();
        for file in WalkDir::new(path).sort_by_file_name() {
            let file = file?;
            if file.file_type().is_file() {
                let is_named = file.depth() == 0;
                source.add(file.into_path(), is_named)?;
            }
        }
        let files = source.logs.len() + source.parcels.len() + source.receipts.len();
        ensure!(
            files + source.blobs.len() + source.checkpoints.len() > 0,
            "there is no store, vault or receipt here"
        );
        Ok(source)
    }

    fn add(&mut self, path: PathBuf, is_named: bool) -> io::Result<()> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if let Some(bytes) = snapshot_in(&path) {
            let snapshot = decode::<Snapshot>(&bytes).ok();
            self.checkpoints.extend(snapshot.map(|it| it.checkpoint));
        } else if let Ok(hash) = name.parse() {
            self.blobs.push((hash, path));
        } else if LogRemains::is_segment(&name) {
            self.logs.insert(path.with_file_name("."));
        } else if is_a_parcel(&path)? {
            self.parcels.push(path);
        } else if is_named || name.to_lowercase().contains(".json") {
            self.receipts.push(path);
        }
        Ok(())
    }

    /// Its checkpoints that a quorum signed.
    pub fn checkpoints(&self, network: &Network) -> impl Iterator<Item = &Checkpoint> {
        (self.checkpoints.iter()).filter(|checkpoint| checkpoint.verify(network).is_ok())
    }

    /// Gives `each` all its entries, some at a time.
    pub fn entries(&self, mut each: impl FnMut(Entries) -> Result<()>) -> Result<()> {
        let logs = self.logs.iter().map(|folder| LogRemains::scan(folder));
        let logs = logs.collect::<Result<Vec<_>, _>>()?;
        for log in &logs {
            for indexes in Vec::from_iter(log.indexes()).chunks(BLOCK) {
                let read = |&index: &u64| {
                    let reads = Cell::new(0);
                    let logs = &logs[..];
                    // An entry whose batch was pruned is below a checkpoint, and is no fault.
                    read_entry(&Records { log, logs, reads }, LogIndex(index)).ok()?
                };
                each(indexes.par_iter().filter_map(read).map(Some).collect())?;
            }
        }
        for path in &self.parcels {
            let parcel = Parcel::from_bytes(fs::read(path)?);
            let mut splices = Vec::new();
            each(parcel.entries(&mut splices).map(Result::ok).collect())?;
            for splice in splices {
                each(vec![splice.entry_beside(path)])?;
            }
        }
        for path in &self.receipts {
            let entries = receipts(path).with_context(|| {
                let name = path.display();
                format!("{name} does not hold receipts as JSON; if it is a backup, unpack it")
            })?;
            each(entries)?;
        }
        Ok(())
    }
}

fn is_a_parcel(path: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    File::open(path)?.take(64).read_to_end(&mut start)?;
    Ok(Parcel::begins(&start))
}

/// The receipts in a file of JSON: one, a list, or several in a row.
fn receipts(path: &Path) -> Result<Entries> {
    let text = DecodeReaderBytesBuilder::new()
        .strip_bom(true)
        .build(File::open(path)?);
    let mut entries = Vec::new();
    for value in serde_json::Deserializer::from_reader(BufReader::new(text)).into_iter() {
        let values = match value? {
            Value::Array(values) => values,
            value => vec![value],
        };
        let parse = |value| serde_json::from_value::<Receipt>(value).ok();
        entries.extend(values.into_iter().map(|it| parse(it).map(Entry::from)));
    }
    Ok(entries)
}

/// The records that one entry of `log` is read from. What was set aside may refer to what was kept, in another of the `logs`.
struct Records<'a> {
    log: &'a LogRemains,
    logs: &'a [LogRemains],
    /// A forged log could chain its records without end.
    reads: Cell<usize>,
}

impl Disk for Records<'_> {
    fn first(&self) -> u64 {
        0
    }

    fn record(&self, index: u64) -> Option<Vec<u8>> {
        if self.reads.replace(self.reads.get() + 1) > MAX_RUN {
            return None;
        }
        (std::iter::once(self.log).chain(self.logs)).find_map(|log| log.record(index))
    }

    fn blob(&self, _: &Digest) -> Option<Vec<u8>> {
        None
    }

    fn put_blob(&self, _: &Digest, _: &[u8]) {}

    fn sync_blobs(&self) {}

    fn retain_blobs(&self, _: &[Digest]) {}

    fn set_snapshot(&self, _: &Snapshot) {}
}
