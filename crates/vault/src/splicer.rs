//! Making a parcel's [splices](Splice) whole.

use crate::{
    Parcel, ParcelName, Patience, Vault, VaultError,
    parcel::entry_in,
    splice::{Piece, Splice, Stretch},
};
use lantern_protocol::Entry;
use object_store::{ObjectStoreExt as _, path::Path};
use std::{collections::HashMap, fs::File, os::unix::fs::FileExt as _};

impl Splice {
    /// Its entry, if it is from the file `parcel` and the files beside that hold the rest. That is not verified.
    pub fn entry_beside(self, parcel: &std::path::Path, patience: &mut Patience) -> Option<Entry> {
        patience.admit(&self)?;
        self.join(patience, |stretch| {
            let mut bytes = vec![0; (stretch.end - stretch.start) as usize];
            let file = File::open(parcel.with_file_name(&stretch.parcel)).ok()?;
            file.read_exact_at(&mut bytes, stretch.start.into()).ok()?;
            Some(bytes)
        })
    }

    fn join(
        self,
        patience: &mut Patience,
        read: impl Fn(&Stretch) -> Option<Vec<u8>>,
    ) -> Option<Entry> {
        let pieces = self.0.into_iter().map(|piece| match piece {
            Piece::Bytes(bytes) => Some(bytes),
            Piece::Stretch(stretch) => read(&stretch),
        });
        entry_in(&Option::<Vec<_>>::from_iter(pieces)?.concat())
            .inspect(|it| patience.note_entry(it))
    }
}

/// Fetches the stretches that one parcel's splices name, and keeps the latest at hand.
pub struct Splicer<'a> {
    /// It must be told of each entry that verifies.
    pub patience: Patience,
    vault: &'a Vault,
    folder: Path,
    fetched: HashMap<Stretch, Vec<u8>>,
    fetched_bytes: usize,
}

impl<'a> Splicer<'a> {
    /// For the parcel that has this name.
    pub fn new(vault: &'a Vault, ParcelName(name): &ParcelName) -> Self {
        Self {
            patience: Patience::default(),
            vault,
            folder: name.parent().unwrap_or_default(),
            fetched: HashMap::new(),
            fetched_bytes: 0,
        }
    }

    /// The entry, which is not verified. There is none if the splice is malformed, what it needs is damaged, or patience is spent.
    pub async fn entry(&mut self, splice: Splice) -> Result<Option<Entry>, VaultError> {
        if self.fetched_bytes > Parcel::MAX_BYTES {
            (self.fetched, self.fetched_bytes) = Default::default();
        }
        let Some(stretches) = self.patience.admit(&splice) else {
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
        Ok(splice.join(&mut self.patience, |stretch| {
            self.fetched.get(stretch).cloned()
        }))
    }
}
