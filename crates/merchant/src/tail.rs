//! The tail: a second copy of the last few megabytes of a send log, in memory beside its witness.
//!
//! When a disk goes back under a machine that keeps running, the witness shows the loss, and the tail brings back what
//! it can. Nothing waits for it, so it may have holes. If it has none from the log's end to the witness's mark, nothing
//! that this machine logged is lost. The treasury halts all the same, since the log may have gone on elsewhere.

use crate::private_file::open_private;
use serde::{Deserialize, Serialize};
use std::{
    fs,
    io::{self, Read as _},
    os::unix::fs::FileExt as _,
    path::PathBuf,
};

/// Once the newer file is this long, it replaces the older.
const LENGTH: u64 = 4 << 20;

/// One write to the log.
#[derive(Serialize, Deserialize)]
pub enum Echo {
    /// A position, and the lines that are there.
    Entry(u64, String),
    /// A run, as its file has it, in hex.
    Run(String),
    /// The log has lost something for good, so what follows does not continue what came before.
    Break,
}

/// Two files, each with an [`Echo`] on every line.
#[derive(Clone)]
pub struct Tail {
    pub older: PathBuf,
    pub newer: PathBuf,
}

impl Tail {
    pub fn add(&self, echo: &Echo) -> io::Result<()> {
        let mut file = open_private(&self.newer, true)?;
        if file.metadata()?.len() >= LENGTH {
            fs::rename(&self.newer, &self.older)?;
            file = open_private(&self.newer, true)?;
        }
        // The line break comes first, so that a line which was cut short cannot spoil the next.
        let line = format!("\n{}", serde_json::to_string(echo)?);
        file.write_all_at(line.as_bytes(), file.metadata()?.len())
    }

    /// Its lines, oldest first.
    pub fn read(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for path in [&self.older, &self.newer] {
            let file = open_private(path, false);
            file.and_then(|mut file| file.read_to_end(&mut bytes)).ok();
        }
        bytes
    }

    pub fn clear(&self) {
        for path in [&self.older, &self.newer] {
            fs::remove_file(path).ok();
        }
    }
}
