//! Filling parcels, with [splices](crate::splice) for what they hold already.

use crate::{
    Hour, Parcel, file_name,
    parcel::entry_bytes,
    splice::{Piece, Splice, Stretch},
};
use lantern_protocol::{Certificate, Digest, Entry, Header, Millis, ValidatorId, encode};
use std::{collections::HashMap, sync::Arc};

/// Receipts are compared in blocks of this size, and nothing smaller is worth a reader's request.
pub(crate) const BLOCK_BYTES: usize = 4 << 10;

/// The writer forgets all its blocks once it knows so many, which takes two minutes of the full load.
const MAX_BLOCKS: usize = 1 << 16;

/// Fills one writer's parcels, and remembers what they hold. If one is not stored, begin again with a new packer.
#[derive(Default)]
pub struct Packer {
    hour: Option<Hour>,
    /// The name of the parcel that is being filled.
    name: Arc<str>,
    /// Where each block is, by its hash or by that of its batch's header.
    blocks: HashMap<Digest, (Arc<str>, u32, u32)>,
}

impl Packer {
    /// A parcel that must be [put](crate::Vault::put) with these same arguments, before the next is begun.
    pub fn begin(&mut self, validator: ValidatorId, first: u64, now: Millis) -> Parcel {
        let hour = Some(Hour::of(now));
        if self.hour != hour || self.blocks.len() > MAX_BLOCKS {
            self.blocks.clear();
        }
        (self.hour, self.name) = (hour, file_name(validator, first, now).into());
        Parcel::default()
    }

    /// Adds the entry that has this `certificate`, if its batch has been written. So the caller need not even read that.
    pub fn push_part(&mut self, parcel: &mut Parcel, certificate: &Certificate) -> bool {
        let Some(batch) = self.stretch(&key_of(&certificate.header)) else {
            return false;
        };
        let pieces = vec![Piece::Stretch(batch), Piece::Bytes(encode(certificate))];
        parcel.push_splice(&Splice(pieces));
        true
    }

    /// Adds an entry. The parcel must not be full.
    pub fn push(&mut self, parcel: &mut Parcel, entry: Entry) {
        match &entry {
            Entry::Batch(_, certificate) if self.push_part(parcel, certificate) => {}
            Entry::Batch(_, certificate) => {
                let (key, tail) = (key_of(&certificate.header), encode(certificate).len());
                let bytes = entry_bytes(entry);
                self.note(key, parcel.push_bytes(&bytes), bytes.len() - tail);
            }
            Entry::Receipt(run) => {
                let tail = encode(&run.receipt().certificate).len();
                let bytes = entry_bytes(entry);
                let (inclusion, certificate) = bytes.split_at(bytes.len() - tail);
                let blocks = inclusion.chunks(BLOCK_BYTES).chain([certificate]);
                self.push_blocks(parcel, &bytes, blocks);
            }
        }
    }

    /// Adds an entry's `bytes`, which are these `blocks`.
    fn push_blocks<'a>(
        &mut self,
        parcel: &mut Parcel,
        bytes: &[u8],
        blocks: impl Iterator<Item = &'a [u8]>,
    ) {
        let blocks = Vec::from_iter(blocks.map(|block| (Digest::of(&[block]), block)));
        let piece = |(key, block): &(Digest, &[u8])| {
            (self.stretch(key)).map_or_else(|| Piece::Bytes(block.to_vec()), Piece::Stretch)
        };
        let splice = Splice(blocks.iter().map(piece).collect());
        let is_whole = splice.0.iter().all(|it| matches!(it, Piece::Bytes(_)));

        let mut at = match is_whole {
            true => parcel.push_bytes(bytes),
            false => parcel.push_splice(&splice) + encode(&Splice(Vec::new())).len(),
        };
        for ((key, block), piece) in blocks.into_iter().zip(&splice.0) {
            // A piece ends with its bytes.
            at += if is_whole {
                block.len()
            } else {
                encode(piece).len()
            };
            if matches!(piece, Piece::Bytes(_)) {
                self.note(key, at - block.len(), block.len());
            }
        }
    }

    fn note(&mut self, key: Digest, start: usize, length: usize) {
        if length >= BLOCK_BYTES {
            let place = (self.name.clone(), start as u32, (start + length) as u32);
            self.blocks.insert(key, place);
        }
    }

    fn stretch(&self, key: &Digest) -> Option<Stretch> {
        let (parcel, start, end) = self.blocks.get(key)?;
        Some(Stretch {
            parcel: parcel.to_string(),
            start: *start,
            end: *end,
        })
    }
}

fn key_of(header: &Header) -> Digest {
    Digest::of(&[&encode(header)])
}
