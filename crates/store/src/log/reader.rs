//! The log as other threads see it: they read records, and prune old ones, while it grows.

use super::{
    BOOKMARK,
    segment::{self, Segment},
};
use crate::{Error, error::At as _, file};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs,
    ops::Range,
    path::PathBuf,
};

/// Reads and prunes a log.
pub struct LogReader {
    pub(super) folder: PathBuf,
    pub(super) layout: RwLock<Layout>,
    /// The offsets of each full segment in which a read has failed, as its records give them. Its table may be at fault.
    pub(super) rebuilt: Mutex<BTreeMap<u64, Vec<u32>>>,
}

/// Where the written records are.
pub(super) struct Layout {
    /// The size of each full segment, by its first index.
    pub full: BTreeMap<u64, u64>,
    /// The first index of the segment being written.
    pub open: u64,
    /// Where each of its records starts, and the last one ends.
    pub offsets: Vec<u32>,
}

impl Layout {
    pub fn held(&self) -> Range<u64> {
        *self.full.keys().next().unwrap_or(&self.open)..self.open + self.offsets.len() as u64 - 1
    }

    pub fn open_bytes(&self) -> u64 {
        self.offsets[self.offsets.len() - 1].into()
    }

    /// The indexes in the segment that has `index`.
    fn around(&self, index: u64) -> Range<u64> {
        match self.full.range(..=index).next_back() {
            Some((&first, _)) if index < self.open => {
                first
                    ..self
                        .full
                        .range(index + 1..)
                        .next()
                        .map_or(self.open, |(&next, _)| next)
            }
            _ => self.open..self.held().end,
        }
    }
}

impl LogReader {
    /// The indexes of the records that are written and not pruned.
    pub fn held(&self) -> Range<u64> {
        self.layout.read().held()
    }

    /// Where the full segments end.
    pub fn closed_until(&self) -> u64 {
        self.layout.read().open
    }

    /// The indexes in the segment that has `index`.
    pub fn segment_of(&self, index: u64) -> Range<u64> {
        self.layout.read().around(index)
    }

    /// What was last saved with [`Self::set_bookmark`], unless that is lost.
    pub fn bookmark(&self) -> Result<Option<Range<u64>>, Error> {
        bookmark(&self.folder)
    }

    /// Saves the records before a reader's place that it still `needs`. This is kept in the log's folder, so that it is
    /// set aside or restored with the log.
    pub fn set_bookmark(&self, needs: Range<u64>) -> Result<(), Error> {
        let words = [needs.end, needs.start].map(u64::to_le_bytes);
        file::replace(&self.folder.join(BOOKMARK), words.as_flattened())
    }

    /// How much disk the log would take, once pruned to `index`.
    pub fn bytes_from(&self, index: u64) -> u64 {
        let layout = self.layout.read();
        let full = layout
            .full
            .range(layout.around(index.max(layout.held().start)).start..);
        full.map(|(_, bytes)| bytes).sum::<u64>() + layout.open_bytes()
    }

    /// The records with these indexes, up to the first that is not held.
    pub fn read(&self, mut wanted: Range<u64>) -> Result<Vec<Vec<u8>>, Error> {
        let mut records = Vec::new();
        while !wanted.is_empty() && self.held().contains(&wanted.start) {
            match self.read_from_one_segment(&wanted) {
                Ok(found) => {
                    wanted.start += found.len() as u64;
                    records.extend(found);
                }
                // It was pruned as it was being read.
                Err(_) if wanted.start < self.held().start => break,
                Err(error) => return Err(error),
            }
        }
        Ok(records)
    }

    fn read_from_one_segment(&self, wanted: &Range<u64>) -> Result<Vec<Vec<u8>>, Error> {
        let layout = self.layout.read();
        if wanted.start < layout.held().start {
            return Ok(Vec::new());
        }
        let indexes = layout.around(wanted.start);
        let records = wanted.start..wanted.end.min(indexes.end);
        let offset = |index| layout.offsets[(index - layout.open) as usize].into();
        let place =
            (indexes.start == layout.open).then(|| offset(records.start)..offset(records.end));
        drop(layout);
        let segment = Segment::open(&self.folder, indexes.start)?;
        if let Some(place) = place {
            return segment.read(records, place);
        }

        let place = segment.locate(&records, indexes.end);
        let damage = match place.and_then(|place| segment.read(records.clone(), place)) {
            Err(damage @ Error::Damaged { .. }) => damage,
            outcome => return outcome,
        };
        let mut rebuilt = self.rebuilt.lock();
        let offsets = match rebuilt.entry(indexes.start) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(segment.scan()?),
        };
        let offset = |index| offsets.get((index - indexes.start) as usize).copied();
        let (start, end) = (offset(records.start).zip(offset(records.end))).ok_or(damage)?;
        drop(rebuilt);
        segment.read(records, start.into()..end.into())
    }

    /// Checks that each full segment's table leads to the next segment. Records are read without it, if need be.
    pub fn check_tables(&self) -> Result<(), Error> {
        let (mut next, end) = (0, self.closed_until());
        loop {
            let layout = self.layout.read();
            let indexes = layout.around(next.max(layout.held().start));
            drop(layout);
            if indexes.start >= end {
                return Ok(());
            }
            let segment = Segment::open(&self.folder, indexes.start);
            let outcome = segment.and_then(|it| it.check_ends_at(indexes.end));
            // It may have been pruned meanwhile.
            if indexes.start >= self.held().start {
                outcome?;
            }
            next = indexes.end;
        }
    }

    /// Where the log would start without its oldest segment, if that one is full.
    pub fn next_start(&self) -> Option<u64> {
        let layout = self.layout.read();
        layout
            .full
            .keys()
            .next()
            .map(|&first| layout.around(first).end)
    }

    /// Removes the full segments that lie wholly below `index`. For one thread at a time.
    pub fn prune(&self, index: u64) -> Result<(), Error> {
        while self.next_start().is_some_and(|start| start <= index) {
            let (first, _) = self
                .layout
                .write()
                .full
                .pop_first()
                .expect("there is a full segment");
            self.rebuilt.lock().remove(&first);
            let path = segment::path(&self.folder, first);
            file::gone(fs::remove_file(&path)).at(&path)?;
            // Make each removal durable before the next, so that a crash cannot leave a gap in the
            // log.
            file::sync_folder(&self.folder)?;
        }
        Ok(())
    }
}

/// The bookmark of the log in `folder`.
pub(crate) fn bookmark(folder: &std::path::Path) -> Result<Option<Range<u64>>, Error> {
    let bytes = match file::read_checked(&folder.join(BOOKMARK)) {
        Err(error) if error.is_unreadable() => return Ok(None),
        bytes => bytes?,
    };
    // An earlier build saved only the place.
    let mut words = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
    Ok(words.next().map(|place| words.next().unwrap_or(0)..place))
}
