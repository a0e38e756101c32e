//! How a batch is laid out in the log. These layouts never change, whatever the wire comes to do with batches.
//!
//! Headers, transfers, certificates and receipts are written as they are signed, and that is fixed for ever. A batch's
//! transfers come after their count, or else after [`IN_SHORTHAND`]. That shorthand has no prefixes and no repeats, since a
//! record outlives the states and the other records that those would refer to. The files in `fuzz/golden/store-*` pin the bytes.

use super::Record;
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Batch, Certificate, Entry, Header, Receipt, Seal, Signature, SignedBatch, Transfer,
    shorthand::{self, Draft},
};
use std::{borrow::Cow, io, sync::Arc};

/// No batch has this many transfers. It came with version 6.
const IN_SHORTHAND: u32 = u32::MAX;

#[derive(BorshSerialize)]
struct StoredBatch<'a> {
    header: Header,
    transfers: Cow<'a, [Transfer]>,
}

impl BorshDeserialize for StoredBatch<'_> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let header = Header::deserialize_reader(reader)?;
        let transfers = match u32::deserialize_reader(reader)? {
            IN_SHORTHAND => {
                let bytes = Vec::<u8>::deserialize_reader(reader)?;
                let draft = Draft::read(&mut &bytes[..], header.leaves as usize);
                draft
                    .and_then(|draft| draft.fill(&[]))
                    .map_err(io::Error::other)
            }
            count => (0..count)
                .map(|_| Transfer::deserialize_reader(reader))
                .collect(),
        };
        let transfers = transfers?.into();
        Ok(Self { header, transfers })
    }
}

/// Appends `record`, with any batch in shorthand. The tags are those of its kind, and of its entry's.
pub(super) fn write_short(record: &Record, bytes: &mut Vec<u8>) -> io::Result<()> {
    let Some(batch) = record.batch().and_then(|batch| in_shorthand(batch)) else {
        return record.serialize(bytes);
    };
    match record {
        Record::Voted(signed, shortfalls) => {
            (0u8, batch, &signed.signatures, shortfalls).serialize(bytes)
        }
        Record::Learnt(entry) if let Entry::Batch(_, certificate) = &**entry => {
            (2u8, 0u8, batch, certificate).serialize(bytes)
        }
        _ => record.serialize(bytes),
    }
}

/// What stands for a [`StoredBatch`], if that is any shorter.
fn in_shorthand(batch: &Batch) -> Option<(Header, u32, Vec<u8>)> {
    let plain = batch.transfers().len() * Transfer::SIZE;
    let mut bytes = Vec::with_capacity(plain);
    shorthand::write(&mut bytes, batch.transfers(), &[], |_, _| false);
    (size_of::<u32>() + bytes.len() < plain).then(|| (batch.header(), IN_SHORTHAND, bytes))
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredSignedBatch<'a> {
    batch: StoredBatch<'a>,
    signatures: Cow<'a, [Signature]>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum StoredEntry<'a> {
    Batch(StoredBatch<'a>, Cow<'a, Certificate>),
    Receipt(Cow<'a, Receipt>),
    Seal(Cow<'a, Seal>),
}

impl<'a> StoredBatch<'a> {
    fn of(batch: &'a Batch) -> Self {
        Self {
            header: batch.header(),
            transfers: batch.transfers().into(),
        }
    }

    fn open(self) -> io::Result<Arc<Batch>> {
        let mut transfers = self.transfers.into_owned();
        // A replay keeps many batches, and decoding doubled the room as it went.
        transfers.shrink_to_fit();
        let batch = Batch::with_header(self.header, transfers);
        batch.map(Arc::new).map_err(io::Error::other)
    }
}

pub(super) fn write_signed_batch(
    signed: &SignedBatch,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let stored = StoredSignedBatch {
        batch: StoredBatch::of(&signed.batch),
        signatures: Cow::Borrowed(&signed.signatures),
    };
    stored.serialize(writer)
}

pub(super) fn read_signed_batch(reader: &mut impl io::Read) -> io::Result<SignedBatch> {
    let stored = StoredSignedBatch::deserialize_reader(reader)?;
    Ok(SignedBatch {
        batch: stored.batch.open()?,
        signatures: stored.signatures.into(),
    })
}

pub(super) fn write_entry(entry: &Entry, writer: &mut impl io::Write) -> io::Result<()> {
    let stored = match entry {
        Entry::Batch(batch, certificate) => {
            StoredEntry::Batch(StoredBatch::of(batch), Cow::Borrowed(certificate))
        }
        Entry::Receipt(run) => StoredEntry::Receipt(Cow::Borrowed(run.receipt())),
        Entry::Seal(seal) => StoredEntry::Seal(Cow::Borrowed(seal)),
    };
    stored.serialize(writer)
}

pub(super) fn read_entry(reader: &mut impl io::Read) -> io::Result<Arc<Entry>> {
    Ok(Arc::new(match StoredEntry::deserialize_reader(reader)? {
        StoredEntry::Batch(batch, certificate) => {
            Entry::Batch(batch.open()?, certificate.into_owned())
        }
        StoredEntry::Receipt(receipt) => receipt.into_owned().into(),
        StoredEntry::Seal(seal) => Entry::Seal(seal.into_owned().into()),
    }))
}
