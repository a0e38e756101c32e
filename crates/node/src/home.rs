//! The file that tells a store from a copy of its files. It holds its own [`identity`], which copying cannot keep.
//!
//! A copy must take a new life, far above the original's. Otherwise both could vote in one, or a word that is given for the
//! original could undo the copy's takeover.

use crate::witness::identity;
use lantern_store::Error;
use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write as _},
    path::Path,
};

const NAME: &str = "home";

/// Whether `store` was copied from one that had been [marked](mark).
pub(crate) fn is_copy(store: &Path) -> Result<bool, Error> {
    Ok(is_own(&store.join(NAME))? == Some(false))
}

/// Marks `store` as no copy. If it was one, it must have joined since, durably. A crash leaves the mark as it was.
pub(crate) fn mark(store: &Path) -> Result<(), Error> {
    let path = store.join(NAME);
    if is_own(&path)? == Some(true) {
        return Ok(());
    }
    replace(&path, |file| Ok(identity(&file.metadata()?).to_vec()))
}

/// Durably replaces the file at `path` with a new one, which holds what `contents` makes of it.
pub(crate) fn replace(
    path: &Path,
    contents: impl FnOnce(&File) -> io::Result<Vec<u8>>,
) -> Result<(), Error> {
    let write = || {
        let draft = path.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&contents(&file)?)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(path.parent().expect("it is in the store"))?.sync_all()
    };
    write().map_err(|error| Error::of(path, error))
}

/// Whether the file at `path` holds its own identity, if there is one.
fn is_own(path: &Path) -> Result<Option<bool>, Error> {
    match fs::read(path).and_then(|held| Ok(held == identity(&fs::metadata(path)?))) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        is_own => match is_own.map_err(|error| Error::of(path, error)) {
            Err(error) if error.is_unreadable() => Ok(Some(false)),
            is_own => is_own.map(Some),
        },
    }
}
