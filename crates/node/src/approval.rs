//! The draft that the operator approves. It is a file in the store's folder, so only whoever may write there can approve,
//! and the admin port still only reads.

use crate::{Config, Error, hub::Hub, system::halt, volume};
use lantern_net::{FileError, KeyFile, read_json_if_there, write_json};
use lantern_protocol::{Roster, Verified, Verify as _};
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Weak,
    time::Duration,
};

/// How soon a running validator notices a change.
const READ_EVERY: Duration = Duration::from_millis(250);

fn path(config: &Config) -> Result<PathBuf, Error> {
    match config.store.is_dir() {
        true => Ok(config.store.join("approved-roster.json")),
        false => Err(lantern_store::Error::Absent(config.store.clone()).into()),
    }
}

/// As [`path`], for a command. A bare mount point is a folder too, and holds no approval.
fn mounted_path(config: &Config) -> Result<PathBuf, Error> {
    volume::check(config, &KeyFile::load(&config.key)?)?;
    path(config)
}

/// Has the validator back `draft` in place of any other, whether it runs now or starts later.
pub fn approve(config: &Config, draft: &Roster) -> Result<(), Error> {
    Ok(write_json(&mounted_path(config)?, draft)?)
}

/// Has the validator back no draft. Returns whether one was approved.
pub fn revoke(config: &Config) -> Result<bool, Error> {
    remove(config, &mounted_path(config)?)
}

fn remove(config: &Config, path: &Path) -> Result<bool, Error> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        removed => removed.map_err(|error| FileError::new(path, error))?,
    }
    fs::File::open(&config.store)?.sync_all()?;
    Ok(true)
}

/// Drops the approval on a disk that may have gone back. It may have been revoked since, and a roster cannot be undone.
pub(crate) fn void(config: &Config) {
    let removed = path(config).and_then(|path| remove(config, &path));
    if removed.unwrap_or_else(|error| halt(error)) {
        tracing::warn!(
            "an old disk's approval of a roster does not count; approve the draft again if you still do"
        );
    }
}

fn read(hub: &Hub) -> Result<Option<Verified<Roster>>, Error> {
    let path = path(&hub.config)?;
    let draft: Option<Roster> = read_json_if_there(&path)?;
    let known = hub.approved.borrow().clone();
    if draft.as_ref() == known.as_deref() {
        return Ok(known);
    }
    let verified = draft.map(|draft| draft.verified(&hub.network)).transpose();
    Ok(verified.map_err(|invalid| FileError::new(&path, invalid))?)
}

/// The life of the thread that keeps [`Hub::approved`] in step with the file. One that cannot be read approves nothing.
pub(crate) fn follow(hub: &Weak<Hub>) {
    let mut has_warned = false;
    while let Some(hub) = hub.upgrade() {
        let outcome = read(&hub);
        if let Err(error) = &outcome
            && !has_warned
        {
            tracing::warn!(%error, "no draft is approved, since the approval cannot be read");
        }
        has_warned = outcome.is_err();

        let draft = outcome.unwrap_or_default();
        if *hub.approved.borrow() != draft {
            let id = draft.as_deref().map(Roster::id);
            tracing::info!(draft = ?id, "the approved draft has changed");
            hub.approved.send_replace(draft);
        }
        std::thread::sleep(READ_EVERY);
    }
}
