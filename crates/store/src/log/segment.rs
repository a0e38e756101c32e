//! The bytes of one segment, a file named after the index of its first record.
//!
//! ```text
//! record   length: u32, checksum: u32, bytes     the checksum covers the index, the length and the bytes
//! table    where each record starts and the last one ends, then the count: all u32; only once it is full
//! ```
//!
//! Since the index is in the checksum, neither a misplaced record nor a wrong table can pass.

use crate::{Error, error::At as _, file::patiently};
use crc32fast::Hasher;
use std::{
    fs::File,
    ops::Range,
    os::unix::fs::FileExt as _,
    path::{Path, PathBuf},
};

pub(super) const HEADER: usize = 8;

/// Anything longer is not searched for records, and is taken to hold some.
const LONGEST_TEAR: usize = 1 << 20;

pub(super) fn path(folder: &Path, first: u64) -> PathBuf {
    folder.join(format!("{first:020}.log"))
}

pub(super) fn first(name: &str) -> Option<u64> {
    name.strip_suffix(".log")?.parse().ok()
}

fn checksum(index: u64, bytes: &[u8]) -> u32 {
    let mut hasher = Hasher::new();
    hasher.update(
        [index, bytes.len() as u64]
            .map(u64::to_le_bytes)
            .as_flattened(),
    );
    hasher.update(bytes);
    hasher.finalize()
}

/// Adds to `buffer` the record whose bytes `write` appends.
pub(super) fn encode(buffer: &mut Vec<u8>, index: u64, write: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.extend([0; HEADER]);
    write(buffer);
    let (header, bytes) = buffer[start..].split_at_mut(HEADER);
    let length = u32::try_from(bytes.len()).expect("no record nears 4 GiB");
    header.copy_from_slice(
        [length, checksum(index, bytes)]
            .map(u32::to_le_bytes)
            .as_flattened(),
    );
}

/// The records at the start of `bytes`, up to the first that is not whole, each with where it ends.
pub(super) fn decode(bytes: &[u8], first: u64) -> impl Iterator<Item = (&[u8], usize)> {
    let mut rest = bytes;
    (first..u64::MAX).map_while(move |index| {
        let (length, sum, record);
        (length, rest) = rest.split_first_chunk()?;
        (sum, rest) = rest.split_first_chunk()?;
        (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        (checksum(index, record) == u32::from_le_bytes(*sum))
            .then_some((record, bytes.len() - rest.len()))
    })
}

/// Where each of the whole records at the start of `bytes` starts, and the last one ends.
pub(super) fn offsets(bytes: &[u8], first: u64) -> Vec<u32> {
    let ends = decode(bytes, first).map(|(_, end)| end as u32);
    [0].into_iter().chain(ends).collect()
}

/// The index and the place of each whole record in `bytes`, even beyond damage. The records' lengths lead past damaged
/// bytes, and a full segment's table past a damaged length.
pub(super) fn whole_records(bytes: &[u8], first: u64) -> impl Iterator<Item = (u64, Range<u64>)> {
    let word = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
    let by_length = std::iter::successors(Some(0), move |&at| Some(at + HEADER + word(at)?));
    let table = bytes.len().checked_sub(4).and_then(|last| {
        let count = word(last)?;
        Some((last.checked_sub(4 * (count + 1))?, count))
    });
    let (table, count) = table.unwrap_or_default();
    let by_table = (0..count).map_while(move |nth| word(table + 4 * nth));

    let indexes = first..u64::MAX;
    let starts = (indexes.clone().zip(by_length)).chain(indexes.zip(by_table));
    starts.filter_map(|(index, start)| {
        let (_, length) = decode(bytes.get(start..)?, index).next()?;
        Some((index, start as u64..(start + length) as u64))
    })
}

/// Whether `bytes` are only the beginning of the record with this `index`. A damaged length can say that too, but later
/// records then lie within them.
pub(super) fn is_torn(bytes: &[u8], index: u64) -> bool {
    let length = (bytes.first_chunk()).map_or(u32::MAX, |length| u32::from_le_bytes(*length));
    let has_later = |start: usize| {
        let rest = &bytes[start..];
        let possible = index + 1..=index + (start / HEADER) as u64;
        let later = implied_index(rest, index + 1).filter(|later| possible.contains(later));
        // Among so many indexes one may fit by chance. So any but the next must be followed by a record, or by nothing.
        later.is_some_and(|later| {
            (decode(rest, later).enumerate())
                .any(|(before, (_, end))| later == index + 1 || before > 0 || end == rest.len())
        })
    };
    bytes.len() < (HEADER + length as usize).min(LONGEST_TEAR)
        && !(HEADER..bytes.len()).any(has_later)
}

/// The one index, with the same upper half as `near`, under which `bytes` begin with a whole record. To try each would take
/// too long. A CRC is linear and periodic, so a difference in it can be run on until it is the difference in the index.
fn implied_index(bytes: &[u8], near: u64) -> Option<u64> {
    const PERIOD: u64 = u32::MAX as u64;
    let (length, rest) = bytes.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let record = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let summed = (2 * size_of::<u64>() + record.len()) as u64;

    let mut difference =
        Hasher::new_with_initial(u32::from_le_bytes(*sum) ^ checksum(near, record));
    difference.combine(&Hasher::new_with_initial_len(0, PERIOD - summed));
    Some(near ^ u64::from(difference.finalize()))
}

/// The table for a segment whose records lie between `offsets`.
pub(super) fn table(offsets: &[u32]) -> Vec<u8> {
    offsets
        .iter()
        .copied()
        .chain([offsets.len() as u32 - 1])
        .flat_map(u32::to_le_bytes)
        .collect()
}

/// A segment, open for reading.
pub(super) struct Segment {
    file: File,
    path: PathBuf,
    first: u64,
    size: u64,
}

impl Segment {
    pub fn open(folder: &Path, first: u64) -> Result<Self, Error> {
        let path = path(folder, first);
        let file = patiently(|| File::open(&path)).at(&path)?;
        Ok(Self {
            size: file.metadata().at(&path)?.len(),
            file,
            path,
            first,
        })
    }

    /// Checks that its table has just the records before `end`, where the next segment starts.
    pub fn check_ends_at(&self, end: u64) -> Result<(), Error> {
        let whole = self.word(0)? == end - self.first
            && self.word(1)? + 4 * (end - self.first + 2) == self.size;
        whole
            .then_some(())
            .ok_or_else(|| Error::damaged(&self.path, "it does not lead to the next segment"))
    }

    /// Where `records` lie in a full segment that ends at the index `end`.
    pub fn locate(&self, records: &Range<u64>, end: u64) -> Result<Range<u64>, Error> {
        Ok(self.word(end - records.start + 1)?..self.word(end - records.end + 1)?)
    }

    /// Finds its records without its table.
    pub fn scan(&self) -> Result<Vec<u32>, Error> {
        let mut bytes = vec![0; self.size as usize];
        self.file.read_exact_at(&mut bytes, 0).at(&self.path)?;
        Ok(offsets(&bytes, self.first))
    }

    /// Reads and checks `records`, which lie at `place`.
    pub fn read(&self, records: Range<u64>, place: Range<u64>) -> Result<Vec<Vec<u8>>, Error> {
        let damaged = || Error::damaged(&self.path, "a record's checksum is wrong");
        let length = place
            .end
            .checked_sub(place.start)
            .filter(|_| place.end <= self.size);
        let mut bytes = vec![0; length.ok_or_else(damaged)? as usize];
        self.file
            .read_exact_at(&mut bytes, place.start)
            .at(&self.path)?;

        let found: Vec<_> = decode(&bytes, records.start)
            .map(|(record, _)| record.to_vec())
            .collect();
        if found.len() as u64 == records.end - records.start {
            Ok(found)
        } else {
            Err(damaged())
        }
    }

    /// A word of the table, counting back from the end of the file.
    fn word(&self, back: u64) -> Result<u64, Error> {
        let mut word = [0; 4];
        let offset = self.size.checked_sub(4 * (back + 1)).unwrap_or(self.size);
        self.file.read_exact_at(&mut word, offset).at(&self.path)?;
        Ok(u32::from_le_bytes(word).into())
    }
}

/// Z1090.
#[test]
fn a_bad_sector_before_whole_records_is_no_tear() {
    let mut whole = Vec::new();
    for index in 1_000..1_100 {
        encode(&mut whole, index, |bytes| bytes.extend([0; 92]));
    }
    assert!((0..100).all(|length| is_torn(&whole[..length], 1_000)));

    for damaged in [4, 101, 512, 4_096, 9_900] {
        let mut bytes = whole.clone();
        bytes[..damaged].fill(0xff);
        assert!(!is_torn(&bytes, 1_000), "{damaged}");
        assert_eq!(is_torn(&bytes[..9_950], 1_000), damaged == 9_900);
    }
}

#[test]
fn damage_to_one_record_of_a_full_segment_hides_no_other() {
    let mut whole = Vec::new();
    (5..9).for_each(|index| encode(&mut whole, index, |bytes| bytes.extend([7; 2])));
    whole.extend(table(&offsets(&whole, 5)));
    for damaged in 0..whole.len() {
        let mut bytes = whole.clone();
        bytes[damaged] ^= 0x81;
        let found = whole_records(&bytes, 5).map(|(index, _)| index);
        let kept = (5..9).filter(|&index| index != 5 + damaged as u64 / 10);
        assert!(
            std::collections::BTreeSet::from_iter(found)
                .into_iter()
                .eq(kept)
        );
    }
}
