//! Halts that a command has left beside a machine's send logs.
//!
//! Only its instance writes to a log in files. So `lantern merchant halt` leaves a *mark*, which stands for the halt
//! until an instance has logged that.

use crate::Error;
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{MetadataExt as _, chown},
    path::{Path, PathBuf},
};

const PREFIX: &str = "halt.";

/// An empty file, so that the service can use one that another user has left.
pub struct HaltMark(PathBuf);

impl HaltMark {
    /// A mark in the folder `logs`, with a name that no other has.
    pub fn new(logs: &Path) -> Self {
        Self(logs.join(format!("{PREFIX}{:032x}", rand::random::<u128>())))
    }

    /// Those that are in `logs`.
    pub fn all_in(logs: &Path) -> io::Result<Vec<Self>> {
        let files = fs::read_dir(logs)?.map(|file| Ok(Self(file?.path())));
        let mut marks = files.collect::<io::Result<Vec<_>>>()?;
        marks.retain(|mark| mark.name().starts_with(PREFIX));
        Ok(marks)
    }

    pub fn name(&self) -> String {
        self.0.file_name().unwrap_or_default().display().to_string()
    }

    /// Makes it durable.
    pub fn leave(&self) -> Result<(), Error> {
        let leave = || {
            let path = std::path::absolute(&self.0)?;
            let logs = path.parent().unwrap_or(&path);
            if let Some(parent) = logs.parent().filter(|_| !logs.exists()) {
                let owner = fs::metadata(parent)?;
                fs::create_dir(logs)?;
                chown(logs, Some(owner.uid()), None)?;
                File::open(parent)?.sync_all()?;
            }
            File::create(&path)?.sync_all()?;
            File::open(logs)?.sync_all()
        };
        leave().map_err(|error| {
            Error::Setup(format!(
                "Signing is halted, but a restore of the database would undo that, since {} cannot be written: \
                 {error}. Run this on the service's machine, as its user.",
                self.0.display()
            ))
        })
    }

    /// One that stays, or comes back, can only halt books that have been restored.
    pub fn remove(self) {
        fs::remove_file(self.0).ok();
    }
}
