//! How a batch is laid out in the log. These layouts never change, whatever the wire comes to do with batches.
//!
//! Headers, transfers, certificates and receipts are written as they are signed, and that is fixed for ever. A new layout
//! needs a new kind of record. The files in `fuzz/golden/store-*` pin the bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Batch, Certificate, Entry, Header, Lineup, Receipt, Signature, SignedBatch, Transfer,
};
use std::{borrow::Cow, io, sync::Arc};

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredBatch<'a> {
    header: Header,
    transfers: Cow<'a, [Transfer]>,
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
    // Tag 2 is reserved. No network ever logged it.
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
        lineup: Lineup::ZERO,
    })
}

pub(super) fn write_entry(entry: &Entry, writer: &mut impl io::Write) -> io::Result<()> {
    let stored = match entry {
        Entry::Batch(batch, certificate) => {
            StoredEntry::Batch(StoredBatch::of(batch), Cow::Borrowed(certificate))
        }
        Entry::Receipt(run) => StoredEntry::Receipt(Cow::Borrowed(run.receipt())),
    };
    stored.serialize(writer)
}

pub(super) fn read_entry(reader: &mut impl io::Read) -> io::Result<Arc<Entry>> {
    Ok(Arc::new(match StoredEntry::deserialize_reader(reader)? {
        StoredEntry::Batch(batch, certificate) => {
            Entry::Batch(batch.open()?, certificate.into_owned())
        }
        StoredEntry::Receipt(receipt) => receipt.into_owned().into(),
    }))
}
