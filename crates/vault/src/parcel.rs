//! The bytes of a parcel.
//!
//! ```text
//! "lantern parcel 1\n", and then for each entry its length as a little-endian u32, and its bytes
//! ```
//!
//! An entry is written as the log's `Learnt` record, whose layout is frozen. It refers to nothing outside itself, so damage
//! to one entry's bytes spares the others. A length may be damaged too, so the reader then searches for the next entry.
//!
//! Version 2 may also hold [splices](Splice), each written in an entry's place after one byte that no record begins with.
//! A parcel that has none is still of version 1.

use crate::Splice;
use lantern_protocol::{Entry, Invalid, decode, encode};
use lantern_safety::Record;
use std::sync::Arc;

const HEADER: &[u8] = b"lantern parcel 1\n";
const SPLICED_HEADER: &[u8] = b"lantern parcel 2\n";

/// A third of a second of the full load. A bucket charges for each object, and a writer holds one in memory.
const FULL_BYTES: usize = 8 << 20;

/// How many bytes may be decoded in vain, for one parcel. A forged one could otherwise take hours.
const SEARCH_BYTES: usize = 64 * FULL_BYTES;

/// The first byte of a `Learnt` record, and how many kinds of entry the second can name.
const LEARNT: u8 = 2;
const KINDS: u8 = 3;

/// The first byte of a splice.
const SPLICE: u8 = 0xe5;

/// Consecutive entries of one validator's log.
pub struct Parcel(Vec<u8>);

impl Default for Parcel {
    fn default() -> Self {
        Self(HEADER.to_vec())
    }
}

impl Parcel {
    /// More than a full parcel and the largest entry.
    pub(crate) const MAX_BYTES: usize = 4 * FULL_BYTES;

    /// Whether a file that begins with `bytes` is a parcel.
    pub fn begins(bytes: &[u8]) -> bool {
        bytes.starts_with(HEADER) || bytes.starts_with(SPLICED_HEADER)
    }

    /// Adds an entry whole. The parcel must not be full.
    pub fn push(&mut self, entry: Entry) {
        self.push_bytes(&entry_bytes(entry));
    }

    /// Returns where they begin.
    pub(crate) fn push_bytes(&mut self, bytes: &[u8]) -> usize {
        self.0.extend((bytes.len() as u32).to_le_bytes());
        self.0.extend(bytes);
        self.0.len() - bytes.len()
    }

    /// Returns where it begins.
    pub(crate) fn push_splice(&mut self, splice: &Splice) -> usize {
        self.0[..HEADER.len()].copy_from_slice(SPLICED_HEADER);
        self.push_bytes(&encode(&(SPLICE, splice))) + 1
    }

    /// Whether it holds no entry.
    pub fn is_empty(&self) -> bool {
        self.0.len() == HEADER.len()
    }

    /// Whether it takes no more entries.
    pub fn is_full(&self) -> bool {
        self.0.len() >= FULL_BYTES
    }

    /// Its whole entries, which are not verified, with an error in place of what is malformed. Its splices are added to `splices`.
    pub fn entries(
        &self,
        splices: &mut Vec<Splice>,
    ) -> impl Iterator<Item = Result<Entry, Invalid>> {
        let body = (self.0.strip_prefix(HEADER)).or_else(|| self.0.strip_prefix(SPLICED_HEADER));
        let mut reader = Reader {
            rest: body.unwrap_or(&self.0),
            patience: SEARCH_BYTES,
            is_lost: body.is_none(),
        };
        let header = body.is_none().then_some(Err(Invalid::Version));
        header
            .into_iter()
            .chain(std::iter::from_fn(move || reader.next(splices)))
    }

    /// As a vault stores it.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }

    /// Takes any `bytes`, since damage may have struck the first line too.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }
}

struct Reader<'a> {
    rest: &'a [u8],
    /// What is left of [`SEARCH_BYTES`].
    patience: usize,
    /// Whether it is within damage that it has reported.
    is_lost: bool,
}

impl Reader<'_> {
    fn next(&mut self, splices: &mut Vec<Splice>) -> Option<Result<Entry, Invalid>> {
        while !self.rest.is_empty() {
            if let Some(item) = self.take_item() {
                self.is_lost = false;
                match item {
                    Item::Whole(entry) => return Some(Ok(entry)),
                    Item::Splice(splice) => splices.push(splice),
                }
                continue;
            }
            self.rest = &self.rest[1..];
            if !std::mem::replace(&mut self.is_lost, true) {
                return Some(Err(Invalid::Encoding));
            }
        }
        None
    }

    fn take_item(&mut self) -> Option<Item> {
        let (bytes, after) = split_entry(self.rest)?;
        // Transfers can look like the start of an entry, but hardly like one that leads to another. Those keep half.
        let leads_on = after.is_empty() || split_entry(after).is_some();
        if self.patience < bytes.len() + if leads_on { 0 } else { SEARCH_BYTES / 2 } {
            return None;
        }
        let item = match bytes {
            [SPLICE, splice @ ..] => decode(splice).ok().map(Item::Splice),
            _ => entry_in(bytes).map(Item::Whole),
        };
        match item {
            Some(_) => self.rest = after,
            None => self.patience -= bytes.len(),
        }
        item
    }
}

enum Item {
    Whole(Entry),
    Splice(Splice),
}

pub(crate) fn entry_bytes(entry: Entry) -> Vec<u8> {
    encode(&Record::Learnt(Arc::new(entry)))
}

pub(crate) fn entry_in(bytes: &[u8]) -> Option<Entry> {
    match decode(bytes) {
        Ok(Record::Learnt(entry)) => Some(Arc::unwrap_or_clone(entry)),
        _ => None,
    }
}

/// What may be an entry at the start of `bytes`, and what follows it.
fn split_entry(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    (rest.split_at_checked(u32::from_le_bytes(*length) as usize))
        .filter(|(entry, _)| matches!(entry, [LEARNT, 0..KINDS, ..] | [SPLICE, _, _, 0, 0, ..]))
}

#[cfg(test)]
fn sample(issued: u64) -> Entry {
    use lantern_protocol::{Address, Batch, Certificate, Digest, Transfer};
    let transfer = Transfer::opening(Address([1; 32]).lane(1), 5);
    let batch = Batch::new(issued, vec![transfer], Digest::default()).unwrap();
    let certificate = Certificate {
        header: batch.header(),
        votes: Vec::new(),
    };
    Entry::Batch(Arc::new(batch), certificate)
}

/// H11.
#[test]
fn a_bad_sector_anywhere_costs_only_the_entries_that_it_touches() {
    let (mut parcel, mut places) = (Parcel::default(), Vec::new());
    for entry in (0..12).map(sample) {
        let start = parcel.0.len();
        parcel.push(entry.clone());
        places.push((start..parcel.0.len(), entry));
    }
    for (start, fill) in (0..parcel.0.len() - 512).zip([0, 0xff, 2].into_iter().cycle()) {
        let mut bytes = parcel.0.clone();
        bytes[start..start + 512].fill(fill);
        let read = Vec::from_iter(Parcel::from_bytes(bytes).entries(&mut Vec::new()));
        assert!(read.iter().any(Result::is_err));
        for (place, entry) in &places {
            let is_touched = place.start < start + 512 && start < place.end;
            assert!(is_touched || read.contains(&Ok(entry.clone())), "{start}");
        }
    }
}

/// The store's golden files hold the record's own bytes.
#[test]
fn a_parcel_of_version_one_is_still_written_and_read() {
    let entry = sample(7);
    let record = encode(&Record::Learnt(Arc::new(entry.clone())));
    let length = (record.len() as u32).to_le_bytes();
    let bytes = [&b"lantern parcel 1\n"[..], &length, &record].concat();

    let mut parcel = Parcel::default();
    parcel.push(entry.clone());
    assert_eq!(parcel.into_bytes(), bytes);
    let read = Parcel::from_bytes(bytes);
    assert_eq!(Vec::from_iter(read.entries(&mut Vec::new())), [Ok(entry)]);
}
