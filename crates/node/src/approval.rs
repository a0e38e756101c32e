//! The draft that the operator approves. It is a file in the store's folder, so only whoever may write there can approve,
//! and the admin port still only reads.
//!
//! A revocation adds nothing to the log, so a store can go back to before one with no sign. So each command also notes its word beside
//! the witness, where no copy of the store includes it. That lasts until a reboot, which voids the approval anyway.

use crate::{Config, Error, hub::Hub, system::halt, volume, witness};
use lantern_net::{FileError, KeyFile, read_json_if_there, write_json};
use lantern_protocol::{Digest, Roster, Verified, Verify as _, decode, encode};
use std::{
    fs,
    io::{self, ErrorKind, Write as _},
    os::unix::{
        ffi::OsStrExt as _,
        fs::{MetadataExt as _, fchown},
    },
    path::{Path, PathBuf},
    sync::Weak,
    time::Duration,
};
use tempfile::NamedTempFile;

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
    let path = mounted_path(config)?;
    note(config, Some(draft.id()));
    Ok(write_json(&path, draft)?)
}

/// Has the validator back no draft. Returns whether one was approved.
pub fn revoke(config: &Config) -> Result<bool, Error> {
    let path = mounted_path(config)?;
    note(config, None);
    remove(config, &path)
}

/// Where the operator's last word is noted, and the user that the validator runs as.
fn note_path(config: &Config) -> io::Result<(PathBuf, u32)> {
    let store = fs::canonicalize(&config.store)?;
    let user = store.metadata()?.uid();
    let name = Digest::of(&[store.as_os_str().as_bytes(), &user.to_le_bytes()]);
    let folder = witness::folder(config, user);
    Ok((folder.join(format!("lantern-{name}.approval")), user))
}

fn note(config: &Config, draft: Option<Digest>) {
    let write = || {
        let (path, user) = note_path(config)?;
        let mut file = NamedTempFile::new_in(path.with_file_name("."))?;
        file.write_all(&encode(&draft))?;
        // Only root can give a file away, and only root need.
        _ = fchown(&file, Some(user), None);
        io::Result::Ok(file.persist(path)?)
    };
    if let Err(error) = write() {
        tracing::warn!(%error, "cannot note this beside the witness, so an old copy of the store could undo it");
    }
}

/// Whether the operator's last word was for something other than `draft`. Any user may write to that folder, so no other's file counts.
fn is_withdrawn(config: &Config, draft: &Roster) -> bool {
    let read = || {
        let (path, user) = note_path(config).ok()?;
        let about = fs::symlink_metadata(&path).ok()?;
        let bytes = (about.is_file() && about.uid() == user).then(|| fs::read(path))?;
        decode::<Option<Digest>>(&bytes.ok()?).ok()
    };
    read().is_some_and(|word| word != Some(draft.id()))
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
    if draft
        .as_ref()
        .is_some_and(|it| is_withdrawn(&hub.config, it))
    {
        let problem = "this draft has been revoked since, so the store has gone back; approve it again if you still do";
        return Err(FileError::new(&path, problem).into());
    }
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
