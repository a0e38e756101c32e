//! What a folder has signed since its machine booted, kept in memory.
//!
//! A folder that is put back from a backup has forgotten its last slots, and with no network nothing else can tell it. So
//! each slot is also a file in shared memory, which is on no disk and in no backup. A machine with no such memory has none.

use lantern_protocol::{Digest, Network, SignedTransfer, Slot, decode, encode, entropy};
use std::{
    fs,
    io::{self, Write as _},
    os::unix::fs::MetadataExt as _,
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;

pub const MEMORY: &str = "/dev/shm";

/// A random name that every copy of the folder keeps.
const ID: &str = "signer-id";

pub struct Witness {
    /// One for the folder's id, and one for its path, which is all that a backup from before the id has in common with it.
    names: Vec<Digest>,
}

impl Witness {
    pub fn of(folder: &Path, network: &Network) -> io::Result<Self> {
        if !Path::new(MEMORY).is_dir() {
            return Ok(Self { names: Vec::new() });
        }
        name_folder(folder)?;
        let (id, path) = (fs::read(folder.join(ID))?, folder.canonicalize()?);
        let name = |of| Digest::of(&[&network.id().0, of]);
        let names = [&id, path.as_os_str().as_encoded_bytes()].map(name).into();
        Ok(Self { names })
    }

    fn files(&self, slot: Slot) -> impl Iterator<Item = PathBuf> {
        self.names.iter().map(move |name| {
            let name = Digest::of(&[&name.0, &encode(&slot)]);
            Path::new(MEMORY).join(format!("lantern-slot-{name}"))
        })
    }

    /// What this folder, or a copy of it, has given `slot` to.
    pub fn recall(&self, slot: Slot) -> io::Result<Option<SignedTransfer>> {
        for file in self.files(slot) {
            // Every user can write there.
            let Ok(about) = file.symlink_metadata() else {
                continue;
            };
            if about.is_file() && about.uid() == tempfile::tempfile_in(MEMORY)?.metadata()?.uid() {
                return decode(&fs::read(file)?).map(Some).map_err(io::Error::other);
            }
        }
        Ok(None)
    }

    /// Gives `row` its slot, unless that is taken.
    pub fn note(&self, row: &SignedTransfer) -> io::Result<()> {
        (self.files(row.transfer.slot())).try_for_each(|file| create(&file, &encode(row)))
    }
}

/// Gives `folder` its id, unless it has one. That is done when it is made, so that even its first backup has it.
pub fn name_folder(folder: &Path) -> io::Result<()> {
    match folder.join(ID).exists() {
        true => Ok(()),
        false => create(&folder.join(ID), &entropy::fresh::<u128>().to_le_bytes()),
    }
}

/// Makes a whole private file at `path`, unless there is one.
fn create(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    draft.write_all(bytes)?;
    match draft.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    }
}
