//! Blobs: files named by their own hash, and checked against it whenever they are read.
//!
//! Each is synced as it is written. When a whole state was written and then synced once, the log's
//! own syncs waited 226 ms behind it.

use crate::{Error, aside::Aside, error::At as _, file};
use lantern_protocol::Digest;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// The blobs of the states that a validator holds. Any thread may use it.
pub struct Blobs {
    folder: PathBuf,
    genesis: PathBuf,
    sizes: Mutex<HashMap<Digest, u64>>,
    drafts: AtomicU64,
}

impl Blobs {
    /// Whether their folder can hold a file of this name.
    pub(crate) fn is_own_file(name: &str) -> bool {
        let is_draft = |number: &str| number.parse::<u64>().is_ok();
        name.parse::<Digest>().is_ok() || name.strip_suffix(".draft").is_some_and(is_draft)
    }

    /// Opens `folder`, and removes the temporary files of unfinished writes. A blob that is not
    /// there is looked for in `genesis`, which is only read.
    pub(crate) fn open(folder: PathBuf, genesis: &Path) -> Result<Self, Error> {
        fs::create_dir_all(&folder).at(&folder)?;
        let mut sizes = HashMap::new();
        for (name, size) in file::list(&folder)? {
            match name.parse() {
                Ok(name) => drop(sizes.insert(name, size)),
                Err(_) if Self::is_own_file(&name) => {
                    fs::remove_file(folder.join(name)).at(&folder)?
                }
                Err(_) => {}
            }
        }
        Ok(Self {
            folder,
            genesis: genesis.to_owned(),
            sizes: sizes.into(),
            drafts: 0.into(),
        })
    }

    /// The blob with this name, unless it is missing or damaged. A damaged one stays until it is put again, or is not retained.
    pub fn get(&self, name: &Digest) -> Result<Option<Vec<u8>>, Error> {
        for folder in [&self.folder, &self.genesis] {
            let path = folder.join(name.to_string());
            match file::patiently(|| fs::read(&path)).at(&path) {
                Ok(bytes) if Digest::of(&[&bytes]) == *name => return Ok(Some(bytes)),
                Err(error) if !error.is_unreadable() => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Writes `bytes`, whose hash is `name`. They are sure to last only after [`Self::sync`].
    pub fn put(&self, name: &Digest, bytes: &[u8]) -> Result<(), Error> {
        let path = self.folder.join(name.to_string());
        if self.sizes.lock().contains_key(name) && fs::read(&path).is_ok_and(|held| held == bytes) {
            return Ok(());
        }
        let draft = self
            .folder
            .join(format!("{}.draft", self.drafts.fetch_add(1, Relaxed)));
        file::uncache(&file::put(&path, &draft, bytes)?);
        self.sizes.lock().insert(*name, bytes.len() as u64);
        Ok(())
    }

    /// Makes every blob written so far durable.
    pub fn sync(&self) -> Result<(), Error> {
        file::sync_folder(&self.folder)
    }

    /// Removes every blob that is not to be kept.
    pub fn retain(&self, keep: impl Fn(&Digest) -> bool) -> Result<(), Error> {
        let unwanted: Vec<_> = self
            .sizes
            .lock()
            .keys()
            .filter(|name| !keep(name))
            .copied()
            .collect();
        unwanted.iter().try_for_each(|name| self.remove(name))
    }

    /// Moves them all `aside`, if there are any.
    pub(crate) fn set_aside(&self, aside: &mut Aside) -> Result<(), Error> {
        if !std::mem::take(&mut *self.sizes.lock()).is_empty() {
            aside.take(&self.folder)?;
        }
        fs::create_dir_all(&self.folder).at(&self.folder)
    }

    /// How much disk they take.
    pub fn bytes(&self) -> u64 {
        self.sizes.lock().values().sum()
    }

    fn remove(&self, name: &Digest) -> Result<(), Error> {
        let path = self.folder.join(name.to_string());
        self.sizes.lock().remove(name);
        file::gone(fs::remove_file(&path)).at(&path)
    }
}
