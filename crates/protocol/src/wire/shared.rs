//! Entries that share batches. A batch is written with the first of them, and the rest are their certificates alone.

use crate::{Certificate, Entry};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

#[derive(BorshSerialize, BorshDeserialize)]
enum Part<E, C> {
    Whole(E),
    Certificate(C),
}

pub(super) fn write<W: io::Write>(entries: &[Entry], writer: &mut W) -> io::Result<()> {
    let mut written = BTreeSet::new();
    let parts = entries.iter().map(|entry| match entry {
        Entry::Batch(_, certificate) if !written.insert(certificate.header) => {
            Part::Certificate(certificate)
        }
        _ => Part::Whole(entry),
    });
    parts.collect::<Vec<_>>().serialize(writer)
}

/// Whether a batch is the one that its certificates name is left to [`Verify`](crate::Verify), as for any entry.
pub(super) fn read<R: io::Read>(reader: &mut R) -> io::Result<Vec<Entry>> {
    let invalid = |why| io::Error::new(io::ErrorKind::InvalidData, why);
    let count = u32::deserialize_reader(reader)? as usize;
    if count > super::MAX_PAGE {
        return Err(invalid("too many entries"));
    }

    let mut batches = BTreeMap::new();
    let read_one = |_| match Part::<Entry, Certificate>::deserialize_reader(reader)? {
        Part::Whole(entry) => {
            if let Entry::Batch(batch, certificate) = &entry
                && batches.insert(certificate.header, batch.clone()).is_some()
            {
                return Err(invalid("a batch is written twice"));
            }
            Ok(entry)
        }
        Part::Certificate(certificate) => match batches.get(&certificate.header) {
            Some(batch) => Ok(Entry::Batch(batch.clone(), certificate)),
            None => Err(invalid("a certificate comes before its batch")),
        },
    };
    (0..count).map(read_one).collect()
}
