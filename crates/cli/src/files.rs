//! The files and folders that commands read and write. Each is written whole or not at all.

use anyhow::{Context as _, Result};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs,
    io::{self, Write as _},
    os::unix::fs::PermissionsExt as _,
    path::Path,
};
use tempfile::NamedTempFile;

pub fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Reads the JSON file at `path`, which should hold `what`.
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let bytes = fs::read(path).with_context(|| cannot_read(path))?;
    (lantern_net::parse_json(&bytes).map_err(anyhow::Error::msg))
        .with_context(|| format!("{} does not hold {what}", path.display()))
}

/// Writes `value` to a new file. Whatever is at `path` already is left alone.
pub fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let created = draft_json(path, value)?.persist_noclobber(path);
    created.with_context(|| cannot_write(path))?;
    sync_name(path)
}

/// Writes `value` to a new file, or over an older value of its own type. Any other file is left
/// alone, so that a mistyped path cannot destroy a key.
pub fn write_json<T: Serialize + DeserializeOwned>(path: &Path, value: &T) -> Result<()> {
    if !path.exists() {
        return create_json(path, value);
    }
    check_writable::<T>(path)?;
    draft_json(path, value)?
        .persist(path)
        .with_context(|| cannot_write(path))?;
    sync_name(path)
}

fn sync_name(path: &Path) -> Result<()> {
    lantern_net::sync_name(path).with_context(|| cannot_write(path))
}

/// Fails if [`write_json`] could not put a `T` at `path` just now.
pub fn check_writable<T: DeserializeOwned>(path: &Path) -> Result<()> {
    anyhow::ensure!(
        !path.exists() || read_json::<T>(path, "").is_ok(),
        "{} holds something else, and was left alone",
        path.display()
    );
    draft_json(path, &()).map(drop)
}

/// A durable file beside `path`. Renaming it makes `value` appear whole or not at all.
fn draft_json(path: &Path, value: &impl Serialize) -> Result<NamedTempFile> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    let write = || -> io::Result<NamedTempFile> {
        let parent = std::path::absolute(path)?.with_file_name("");
        // As for any new file, the umask decides who may read it.
        let ordinary = fs::Permissions::from_mode(0o666);
        let mut draft = tempfile::Builder::new()
            .permissions(ordinary)
            .tempfile_in(parent)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_data()?;
        Ok(draft)
    };
    write().with_context(|| cannot_write(path))
}

/// Makes the folder at `path` appear whole or not at all. It must not exist, or be empty.
pub fn create_folder<T>(path: &Path, fill: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let taken = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
    anyhow::ensure!(
        !taken,
        "{} is not empty; choose another folder",
        path.display()
    );

    let parent = std::path::absolute(path)?.with_file_name("");
    let draft = fs::create_dir_all(&parent)
        .and_then(|()| {
            tempfile::Builder::new()
                .prefix(".lantern-draft-")
                .tempdir_in(&parent)
        })
        .with_context(|| cannot_write(path))?;
    let result = fill(draft.path())?;
    let moved =
        lantern_net::sync_contents(draft.path()).and_then(|()| fs::rename(draft.path(), path));
    moved.with_context(|| cannot_write(path))?;
    sync_name(path)?;
    Ok(result)
}
