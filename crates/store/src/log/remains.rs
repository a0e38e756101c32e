//! Whatever can still be read of a log that may be damaged, or another operator's. Nothing is locked, mended or written.

use super::{
    Log, WATERMARK,
    segment::{self, HEADER, Segment},
};
use crate::{Error, file};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

/// The whole records in one folder of segments, and what shows that there were more.
pub struct LogRemains {
    folder: PathBuf,
    /// For each index: its segment's first index, and its place there.
    records: BTreeMap<u64, (u64, Range<u64>)>,
    /// From the first segment to the furthest that a record, a segment's name or the watermark shows.
    span: Range<u64>,
    damage: Vec<(PathBuf, LogDamage)>,
}

/// Why a log may have held more than can be read of it.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum LogDamage {
    #[error(transparent)]
    Unreadable(std::io::Error),
    #[error("the bytes from {0} on are not all whole records")]
    Bytes(u32),
    #[error("another segment has records with the same numbers")]
    Overlap,
    #[error("{0} of its records are gone")]
    Gone(u64),
    #[error("it is gone or damaged, so nothing shows where the log ended")]
    NoWatermark,
}

impl LogRemains {
    /// Whether a segment can have this file name.
    pub fn is_segment(name: &str) -> bool {
        segment::first(name).is_some() && Log::is_own_file(name)
    }

    /// Reads every segment in `folder`, and gives `each` the index and the bytes of each record with a right checksum.
    pub fn scan(folder: &Path, mut each: impl FnMut(u64, &[u8])) -> Result<Self, Error> {
        let names = file::list(folder)?.into_iter().map(|(name, _)| name);
        let names = names.filter(|name| Self::is_segment(name));
        let firsts = BTreeSet::from_iter(names.filter_map(|name| segment::first(&name)));
        let mut log = Self {
            folder: folder.to_owned(),
            records: BTreeMap::new(),
            span: *firsts.first().unwrap_or(&0)..*firsts.last().unwrap_or(&0),
            damage: Vec::new(),
        };
        let watermark = folder.join(WATERMARK);
        let synced = match file::read_checked(&watermark).map(<[u8; 8]>::try_from) {
            Ok(Ok(synced)) => Some(u64::from_le_bytes(synced)),
            _ => None,
        };
        for &first in &firsts {
            let may_tear_from = synced.filter(|_| firsts.last() == Some(&first));
            let path = segment::path(folder, first);
            let read = fs::read(&path).map_err(LogDamage::Unreadable);
            if let Err(damage) =
                read.and_then(|bytes| log.add(first, &bytes, may_tear_from, &mut each))
            {
                log.damage.push((path, damage));
            }
        }

        match synced {
            Some(synced) => log.span.end = log.span.end.max(synced),
            None => log.damage.push((watermark, LogDamage::NoWatermark)),
        }
        let gone = log.span.end - log.span.start - log.records.len() as u64;
        (log.damage).extend((gone > 0).then(|| (folder.to_owned(), LogDamage::Gone(gone))));
        Ok(log)
    }

    /// Takes all the whole records of a segment, even if it fails. A record from the index `may_tear_from` on was not yet
    /// synced, so a crash or a copy may have caught only its beginning.
    fn add(
        &mut self,
        first: u64,
        bytes: &[u8],
        may_tear_from: Option<u64>,
        each: &mut impl FnMut(u64, &[u8]),
    ) -> Result<(), LogDamage> {
        let mut overlaps = false;
        for (index, place) in BTreeMap::from_iter(segment::whole_records(bytes, first)) {
            each(
                index,
                &bytes[place.start as usize + HEADER..place.end as usize],
            );
            self.span.end = self.span.end.max(index + 1);
            overlaps |= self.records.insert(index, (first, place)).is_some();
        }
        let offsets = segment::offsets(bytes, first);
        let end = offsets[offsets.len() - 1];
        let (rest, next) = (&bytes[end as usize..], first + (offsets.len() - 1) as u64);
        let is_torn = || may_tear_from.is_some_and(|it| next >= it) && segment::is_torn(rest, next);
        match segment::table(&offsets).starts_with(rest) || is_torn() {
            false => Err(LogDamage::Bytes(end)),
            true if overlaps => Err(LogDamage::Overlap),
            true => Ok(()),
        }
    }

    /// The index at which it begins. Earlier records were pruned, or are lost.
    pub fn first(&self) -> u64 {
        self.span.start
    }

    /// Each file that is damaged. With none, every record from [`Self::first`] on was read.
    pub fn damage(&self) -> &[(PathBuf, LogDamage)] {
        &self.damage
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
