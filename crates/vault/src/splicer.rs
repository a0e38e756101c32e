//! Making a parcel's [splices](Splice) whole.

use crate::{
    Parcel, ParcelName, Vault, VaultError,
    parcel::entry_in,
    splice::{Piece, Splice, Stretch},
};
use lantern_protocol::{Entry, wire::MAX_FRAME};
use object_store::{ObjectStoreExt as _, path::Path};
use std::{collections::HashMap, fs::File, os::unix::fs::FileExt as _};

impl Splice {
    /// Its entry, if it is from the file `parcel` and the files beside that hold the rest. That is not verified.
    pub fn entry_beside(self, parcel: &std::path::Path) -> Option<Entry> {
        self.stretches()?;
        self.join(
            |Stretch {
                 parcel: name,
                 start,
                 end,
             }| {
                let mut bytes = vec![0; (end - start) as usize];
                let file = File::open(parcel.with_file_name(name)).ok()?;
                file.read_exact_at(&mut bytes, (*start).into()).ok()?;
                Some(bytes)
            },
        )
    }

    /// What it needs, unless no writer would have asked for that.
    fn stretches(&self) -> Option<Vec<&Stretch>> {
        let (mut stretches, mut bytes) = (Vec::new(), 0);
        for piece in &self.0 {
            if let Piece::Stretch(it) = piece {
                bytes += it.end.checked_sub(it.start).filter(|length| *length > 0)? as usize;
                stretches.push(it);
            }
        }
        let is_beside = |it: &&Stretch| !it.parcel.contains('/');
        (bytes <= MAX_FRAME && stretches.iter().all(is_beside)).then_some(stretches)
    }

    fn join(self, read: impl Fn(&Stretch) -> Option<Vec<u8>>) -> Option<Entry> {
        let pieces = self.0.into_iter().map(|piece| match piece {
            Piece::Bytes(bytes) => Some(bytes),
            Piece::Stretch(stretch) => read(&stretch),
        });
        entry_in(&Option::<Vec<_>>::from_iter(pieces)?.concat())
    }
}

/// Fetches the stretches that one parcel's splices name, and keeps the latest at hand.
pub struct Splicer<'a> {
    vault: &'a Vault,
    folder: Path,
    fetched: HashMap<Stretch, Vec<u8>>,
    fetched_bytes: usize,
}

impl<'a> Splicer<'a> {
    /// For the parcel that has this name.
    pub fn new(vault: &'a Vault, ParcelName(name): &ParcelName) -> Self {
        Self {
            vault,
            folder: name.parent().unwrap_or_default(),
            fetched: HashMap::new(),
            fetched_bytes: 0,
        }
    }

    /// The entry, which is not verified. There is none if the splice is malformed, or what it needs is damaged.
    pub async fn entry(&mut self, splice: Splice) -> Result<Option<Entry>, VaultError> {
        if self.fetched_bytes > Parcel::MAX_BYTES {
            (self.fetched, self.fetched_bytes) = Default::default();
        }
        let Some(stretches) = splice.stretches() else {
            return Ok(None);
        };
        for stretch in stretches {
            if !self.fetched.contains_key(stretch) {
                let name = self.folder.clone().join(&*stretch.parcel);
                let range = stretch.start.into()..stretch.end.into();
                let bytes = self.vault.store().await?.get_range(&name, range).await?;
                self.fetched_bytes += bytes.len() + stretch.parcel.len() + size_of::<Stretch>();
                self.fetched.insert(stretch.clone(), bytes.into());
            }
        }
        Ok(splice.join(|stretch| self.fetched.get(stretch).cloned()))
    }
}
