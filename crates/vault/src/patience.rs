//! How much one parcel's splices may cost a reader in vain.
//!
//! A splice of 27 bytes can name megabytes, and an honest parcel can come to a thousand times its size too. So only those count
//! whose entries do not verify, or repeat an earlier one. That the reader holds an entry already is no fault of the parcel's.

use crate::{
    packer::BLOCK_BYTES,
    splice::{Piece, Splice, Stretch},
};
use lantern_protocol::{Digest, Entry, encode, wire::MAX_FRAME};
use std::collections::HashSet;

/// Damage to a largest batch spoils every splice that needs it. This outlasts hundreds of those.
const VAIN_BYTES: usize = 512 << 20;

/// What a request counts for, beside its bytes.
const REQUEST_BYTES: usize = 64 << 10;

/// For the splices of one parcel.
#[derive(Default)]
pub struct Patience {
    spent: usize,
    /// What the last splice cost, and what tells its entry from others, if it had one.
    cost: usize,
    name: Option<Digest>,
    sound: HashSet<Digest>,
}

impl Patience {
    /// Says that the last splice's entry has verified.
    pub fn note_sound(&mut self) {
        if self.name.take().is_some_and(|name| self.sound.insert(name)) {
            self.spent -= self.cost;
        }
    }

    /// Pays for what `splice` needs, unless too much has been in vain, or no writer would have asked for that.
    pub(crate) fn admit<'a>(&mut self, splice: &'a Splice) -> Option<Vec<&'a Stretch>> {
        self.name = None;
        let (mut stretches, mut bytes) = (Vec::new(), 0);
        for piece in &splice.0 {
            if let Piece::Stretch(it) = piece {
                let length = it.end.checked_sub(it.start)? as usize;
                if length < BLOCK_BYTES || it.parcel.contains('/') {
                    return None;
                }
                bytes += length;
                stretches.push(it);
            }
        }
        if bytes > MAX_FRAME || self.spent >= VAIN_BYTES {
            return None;
        }
        self.cost = bytes + stretches.len() * REQUEST_BYTES;
        self.spent += self.cost;
        Some(stretches)
    }

    /// Notes what the last splice came to.
    pub(crate) fn note_entry(&mut self, entry: &Entry) {
        let certificate = match entry {
            Entry::Batch(_, certificate) => certificate,
            Entry::Receipt(run) => &run.receipt().certificate,
        };
        let proof = (certificate, entry.transfers().last());
        self.name = Some(Digest::of(&[&encode(&proof)]));
    }
}
