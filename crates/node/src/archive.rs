//! An archive is pruned only on its operator's word, and never because its settings were replaced.
//!
//! So the store remembers what it is, by the name of an empty file. The settings can make it an archive, but only
//! renaming that file makes it an ordinary store again.

use crate::{Config, Error};
use std::fs::File;

const ARCHIVE: &str = "archive";
const ORDINARY: &str = "not-an-archive";

/// Fails if these settings would prune an archive.
pub(crate) fn check(config: &Config) -> Result<(), Error> {
    let marker = config.store.join(ARCHIVE);
    if !config.archive && marker.is_file() {
        return Err(Error::Archive(marker, ORDINARY));
    }
    Ok(())
}

/// Marks the store whose log takes `log_bytes`, before anything is pruned or wiped. It `is_overdue` if it has never
/// been pruned, and is too long for these settings.
pub(crate) fn mark(config: &Config, log_bytes: u64, is_overdue: bool) -> Result<(), Error> {
    // A store from before there were marks was an archive if it holds more than an ordinary one would have kept.
    let is_archive = config.budget().is_none_or(|budget| {
        !config.store.join(ORDINARY).exists() && (is_overdue || log_bytes > budget)
    });
    let marker = config
        .store
        .join(if is_archive { ARCHIVE } else { ORDINARY });
    if !marker.exists() {
        let made = File::create(&marker).and_then(|file| file.sync_all());
        made.and_then(|()| File::open(&config.store)?.sync_all())
            .map_err(|error| lantern_store::Error::of(&marker, error))?;
    }
    check(config)
}
