//! Whatever can still be read of a log that may be damaged, or another operator's. Nothing is locked, mended or written.

use super::segment::{self, Segment};
use crate::{Error, error::At as _, file};
use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

/// The whole records in one folder of segments.
pub struct LogRemains {
    folder: PathBuf,
    /// For each index: its segment's first index, and its place there.
    records: BTreeMap<u64, (u64, Range<u64>)>,
}

impl LogRemains {
    /// Whether a segment can have this file name.
    pub fn is_segment(name: &str) -> bool {
        segment::first(name).is_some()
    }

    /// Reads every segment in `folder`, and notes where each record with a right checksum lies.
    pub fn scan(folder: &Path) -> Result<Self, Error> {
        let mut records = BTreeMap::new();
        for (name, _) in file::list(folder)? {
            let Some(first) = segment::first(&name) else {
                continue;
            };
            let path = folder.join(name);
            let bytes = fs::read(&path).at(&path)?;
            let found = segment::whole_records(&bytes, first);
            records.extend(found.map(|(index, place)| (index, (first, place))));
        }
        Ok(Self {
            folder: folder.to_owned(),
            records,
        })
    }

    /// The indexes of the records, in order.
    pub fn indexes(&self) -> impl Iterator<Item = u64> {
        self.records.keys().copied()
    }

    /// The record at `index`, if that is whole.
    pub fn record(&self, index: u64) -> Option<Vec<u8>> {
        let (first, place) = self.records.get(&index)?;
        let segment = Segment::open(&self.folder, *first).ok()?;
        segment.read(index..index + 1, place.clone()).ok()?.pop()
    }
}
