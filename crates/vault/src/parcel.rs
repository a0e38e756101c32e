//! The bytes of a parcel.
//!
//! ```text
//! "lantern parcel 1\n", and then for each entry its length as a little-endian u32, and its bytes
//! ```
//!
//! An entry is written as the log's `Learnt` record, whose layout is frozen. It refers to nothing outside itself, so damage
//! to one entry's bytes spares the others.

use lantern_protocol::{Entry, Invalid, decode, encode};
use lantern_safety::Record;
use std::sync::Arc;

const HEADER: &[u8] = b"lantern parcel 1\n";

/// A third of a second of the full load. A bucket charges for each object, and a writer holds one in memory.
const FULL_BYTES: usize = 8 << 20;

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

    /// Adds an entry. The parcel must not be full.
    pub fn push(&mut self, entry: Entry) {
        let bytes = encode(&Record::Learnt(Arc::new(entry)));
        self.0.extend((bytes.len() as u32).to_le_bytes());
        self.0.extend(bytes);
    }

    /// Whether it holds no entry.
    pub fn is_empty(&self) -> bool {
        self.0.len() == HEADER.len()
    }

    /// Whether it takes no more entries.
    pub fn is_full(&self) -> bool {
        self.0.len() >= FULL_BYTES
    }

    /// Its entries, which are not verified, with an error in place of what is malformed.
    pub fn entries(&self) -> impl Iterator<Item = Result<Entry, Invalid>> {
        let mut rest = &self.0[HEADER.len()..];
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let Some((bytes, after)) = split_entry(std::mem::take(&mut rest)) else {
                return Some(Err(Invalid::Size));
            };
            rest = after;
            Some(decode(bytes).and_then(|record| match record {
                Record::Learnt(entry) => Ok(Arc::unwrap_or_clone(entry)),
                _ => Err(Invalid::Encoding),
            }))
        })
    }

    /// As a vault stores it.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }

    /// Nothing, unless `bytes` begin as a parcel does.
    pub fn from_bytes(bytes: Vec<u8>) -> Option<Self> {
        bytes.starts_with(HEADER).then_some(Self(bytes))
    }
}

fn split_entry(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*length) as usize)
}

/// The store's golden files hold the record's own bytes.
#[test]
fn a_parcel_of_version_one_is_still_written_and_read() {
    use lantern_protocol::{Address, Batch, Certificate, Digest, Transfer};
    let transfer = Transfer::opening(Address([1; 32]).lane(1), 5);
    let batch = Batch::new(7, vec![transfer], Digest::default()).unwrap();
    let certificate = Certificate {
        header: batch.header(),
        votes: Vec::new(),
    };
    let entry = Entry::Batch(Arc::new(batch), certificate);
    let record = encode(&Record::Learnt(Arc::new(entry.clone())));
    let length = (record.len() as u32).to_le_bytes();
    let bytes = [&b"lantern parcel 1\n"[..], &length, &record].concat();

    let mut parcel = Parcel::default();
    parcel.push(entry.clone());
    assert_eq!(parcel.into_bytes(), bytes);
    let read = Parcel::from_bytes(bytes).unwrap();
    assert_eq!(Vec::from_iter(read.entries()), [Ok(entry)]);
}
