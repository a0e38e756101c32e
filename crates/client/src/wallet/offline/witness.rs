//! What a folder has signed, noted outside it.
//!
//! A folder that is put back from a backup has forgotten its last slots, and with no network nothing else can tell it. So
//! each slot is also a file in shared memory, which is in no backup, and one in the user's state folder, which outlasts a
//! reboot. A machine that lacks one of those places has only the other.

use crate::Error;
use lantern_protocol::{Digest, Network, SignedTransfer, Slot, decode, encode, entropy};
use std::{
    env,
    fs::{self, DirBuilder, File},
    io::{self, Write as _},
    os::unix::fs::{DirBuilderExt as _, MetadataExt as _},
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;

const MEMORY: &str = "/dev/shm";

/// A random name that every copy of the folder keeps.
const ID: &str = "signer-id";

pub struct Witness {
    /// One for the folder's id, and one for its path, which is all that a backup from before the id has in common with it.
    names: [Digest; 2],
    places: Vec<PathBuf>,
}

impl Witness {
    pub fn of(folder: &Path, network: &Network) -> io::Result<Self> {
        let state = env::var_os("XDG_STATE_HOME")
            .map(PathBuf::from)
            .filter(|it| it.is_absolute());
        let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let disk = state.map(|it| it.join("lantern/slots"));
        disk.iter()
            .for_each(|it| _ = DirBuilder::new().recursive(true).mode(0o700).create(it));
        let places = disk.into_iter().chain([MEMORY.into()]);
        let places = places
            .filter(|it| tempfile::tempfile_in(it).is_ok())
            .collect();

        name_folder(folder)?;
        let (id, path) = (fs::read(folder.join(ID))?, folder.canonicalize()?);
        let name = |of| Digest::of(&[&network.id().0, of]);
        let names = [&id, path.as_os_str().as_encoded_bytes()].map(name);
        Ok(Self { names, places })
    }

    /// Each place, with each file that `slot` has there.
    fn files(&self, slot: Slot) -> impl Iterator<Item = (&PathBuf, PathBuf)> {
        let names = self
            .names
            .map(|name| Digest::of(&[&name.0, &encode(&slot)]));
        (self.places.iter()).flat_map(move |place| {
            names.map(|name| (place, place.join(format!("lantern-slot-{name}"))))
        })
    }

    /// What this folder, or a copy of it, has given `slot` to.
    pub fn recall(&self, slot: Slot) -> Result<Option<SignedTransfer>, Error> {
        for (place, file) in self.files(slot) {
            if let Some(row) = read_own(place, &file).map_err(|it| Error::File(file, it))? {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// Gives `row` its slot, unless that is taken.
    pub fn note(&self, row: &SignedTransfer) -> Result<(), Error> {
        self.files(row.transfer.slot())
            .try_for_each(|(place, file)| {
                let noted =
                    create(&file, &encode(row)).and_then(|()| File::open(place)?.sync_all());
                noted.map_err(|it| Error::File(file, it))
            })
    }
}

/// The row in `file`, if that is this user's. Every user can write to shared memory.
fn read_own(place: &Path, file: &Path) -> io::Result<Option<SignedTransfer>> {
    match file.symlink_metadata() {
        Ok(about)
            if about.is_file()
                && about.uid() == tempfile::tempfile_in(place)?.metadata()?.uid() =>
        {
            decode(&fs::read(file)?).map(Some).map_err(io::Error::other)
        }
        _ => Ok(None),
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
    draft.as_file().sync_all()?;
    match draft.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    }
}
