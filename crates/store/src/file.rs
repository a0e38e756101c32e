//! Small steps on files, each either done and durable or not done at all.

use crate::{Error, error::At as _};
use rustix::io::Errno;
use std::{
    fs::{self, File},
    io::{self, Write as _},
    path::{Path, PathBuf},
    time::Duration,
};

/// How long to wait for a file descriptor before trying again.
const DESCRIPTOR_RETRY: Duration = Duration::from_millis(10);

/// `bytes`, followed by their checksum. A file of zeros, as a crash can leave, never has a valid
/// one.
pub(crate) fn checked(bytes: &[u8]) -> Vec<u8> {
    [bytes, &(!crc32fast::hash(bytes)).to_le_bytes()].concat()
}

/// Runs `open` until there is a file descriptor for it. To have none says nothing of the disk, and nothing has been written.
pub(crate) fn patiently<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error)
                if matches!(
                    Errno::from_io_error(&error),
                    Some(Errno::MFILE | Errno::NFILE)
                ) =>
            {
                std::thread::sleep(DESCRIPTOR_RETRY)
            }
            outcome => return outcome,
        }
    }
}

/// Reads a file that holds [`checked`] bytes.
pub(crate) fn read_checked(path: &Path) -> Result<Vec<u8>, Error> {
    let mut bytes = patiently(|| fs::read(path)).at(path)?;
    match bytes.split_last_chunk() {
        Some((body, sum)) if !crc32fast::hash(body) == u32::from_le_bytes(*sum) => {
            bytes.truncate(body.len())
        }
        _ => return Err(Error::damaged(path, "its checksum is wrong")),
    }
    Ok(bytes)
}

/// Puts `bytes` at `path` whole or not at all. The name lasts only once its folder is synced.
pub(crate) fn put(path: &Path, draft: &Path, bytes: &[u8]) -> Result<File, Error> {
    let file = write(draft, bytes)?;
    fs::rename(draft, path).at(path)?;
    Ok(file)
}

pub(crate) fn write(path: &Path, bytes: &[u8]) -> Result<File, Error> {
    let mut file = patiently(|| File::create(path)).at(path)?;
    let written = file
        .write_all(bytes)
        .and_then(|()| file.sync_data())
        .at(path);
    if let Err(Error::Full(_)) = written {
        // Or each try would keep whatever room had been freed for it.
        gone(fs::remove_file(path)).at(path)?;
    }
    written.map(|()| file)
}

/// Durably replaces the file at `path` with [`checked`] `bytes`.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    put(path, &draft(path), &checked(bytes))?;
    sync_folder(&path.with_file_name(""))
}

/// Where the next contents of `path` are written. Until then its *spare* is kept there. So every build that replaces the
/// file destroys the spare, even one that knows of no spares, and a spare is never older than its file.
pub(crate) fn draft(path: &Path) -> PathBuf {
    path.with_extension("draft")
}

/// Reads the file at `path`, or its spare if it is damaged.
pub(crate) fn read_or_spare(path: &Path) -> Result<Vec<u8>, Error> {
    match read_checked(path) {
        Err(damage) if damage.is_unreadable() => match read_checked(&draft(path)) {
            Err(Error::Damaged { .. }) => Err(damage),
            spare => spare,
        },
        outcome => outcome,
    }
}

/// Makes the file at `path` and its spare the same, from whichever is sound. Returns whether the file was damaged.
pub(crate) fn mend(path: &Path) -> Result<bool, Error> {
    let bytes = read_or_spare(path)?;
    // Each is made anew, while the other is sound.
    let rewrite = |path: &Path| match read_checked(path) {
        Ok(held) if held == bytes => Ok(false),
        Err(error) if !error.is_unreadable() => Err(error),
        _ => {
            gone(fs::remove_file(path)).at(path)?;
            write(path, &checked(&bytes))?;
            sync_folder(&path.with_file_name("")).map(|()| true)
        }
    };
    let was_damaged = rewrite(path)?;
    match rewrite(&draft(path)) {
        // A spare can wait until there is room.
        Ok(_) | Err(Error::Full(_)) => Ok(was_damaged),
        Err(error) => Err(error),
    }
}

pub(crate) fn sync_folder(path: &Path) -> Result<(), Error> {
    patiently(|| File::open(path))
        .and_then(|folder| folder.sync_all())
        .at(path)
}

/// The names and sizes of the files in `folder`.
pub(crate) fn list(folder: &Path) -> Result<Vec<(String, u64)>, Error> {
    let describe = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        Ok((
            entry.file_name().to_string_lossy().into_owned(),
            entry.metadata()?.len(),
        ))
    };
    patiently(|| fs::read_dir(folder))
        .and_then(|entries| entries.map(describe).collect())
        .at(folder)
}

/// The outcome of a removal, for a caller that only wants the thing gone.
pub(crate) fn gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| {
        if error.kind() == io::ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}

/// Allocates the first `bytes` of a file that will grow, if there is room, so that its syncs need not. Its length stays as it
/// is, and to set that gives back the rest.
pub(crate) fn set_room_aside(file: &File, bytes: u64) {
    #[cfg(target_os = "linux")]
    rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes).ok();
}

/// Drops a synced file from the page cache. Otherwise the log fills the cache, and the kernel must
/// reclaim pages just when a vote needs memory.
pub(crate) fn uncache(file: &File) {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
}
