//! The folders that hold what a damaged store cannot use. It may be the last copy, so only an operator deletes it.

use crate::{Error, error::At as _, file};
use std::{
    fs,
    path::{Path, PathBuf},
};

const PREFIX: &str = "damaged-log-";

/// The ending of a file that holds only part of a record.
pub(crate) const TORN: &str = "torn";

/// One such folder. It is made only once something is put in it.
pub(crate) struct Aside {
    store: PathBuf,
    pub folder: Option<PathBuf>,
}

impl Aside {
    pub fn new(store: &Path) -> Self {
        Self {
            store: store.to_owned(),
            folder: None,
        }
    }

    /// Durably moves the file or the folder at `path` here, if there is one.
    pub fn take(&mut self, path: &Path) -> Result<(), Error> {
        if !path.try_exists().at(path)? {
            return Ok(());
        }
        let place = self.place_for(path)?;
        fs::rename(path, &place).at(path)?;
        file::sync_folder(&place.with_file_name(""))?;
        file::sync_folder(&path.with_file_name(""))
    }

    /// Durably keeps `bytes` here, under the name of `path`.
    pub fn keep(&mut self, path: &Path, bytes: &[u8]) -> Result<(), Error> {
        let place = self.place_for(path)?;
        file::write(&place, bytes)?;
        file::sync_folder(&place.with_file_name(""))
    }

    fn place_for(&mut self, path: &Path) -> Result<PathBuf, Error> {
        let folder = match self.folder.take() {
            Some(folder) => folder,
            None => {
                let mut names = (1u64..).map(|nth| self.store.join(format!("{PREFIX}{nth}")));
                let folder = names.find(|name| !name.exists()).expect("one is free");
                fs::create_dir(&folder).at(&folder)?;
                file::sync_folder(&self.store)?;
                folder
            }
        };
        let name = path.file_name().expect("a store's files have names");
        Ok(self.folder.insert(folder).join(name))
    }
}

/// Those in `store` that hold more than part of a record.
pub(crate) fn list(store: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut folders = Vec::new();
    for (name, _) in file::list(store)? {
        let folder = store.join(&name);
        if name.starts_with(PREFIX)
            && folder.is_dir()
            && (file::list(&folder)?.iter()).any(|(name, _)| !name.ends_with(TORN))
        {
            folders.push(folder);
        }
    }
    folders.sort_unstable();
    Ok(folders)
}
