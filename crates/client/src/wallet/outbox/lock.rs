//! The lock that is held whenever SQLite touches the outbox.
//!
//! SQLite's own locks belong to the process, which loses them all when it closes any handle on that file: as when another
//! thread copies the folder. Another process then rolls back a journal that is in use. This lock belongs to its handle.

use crate::Error;
use std::{
    fs::{File, TryLockError},
    io,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

/// How long another process, which may be paused, can keep this one waiting.
pub const LONGEST_WAIT: Duration = Duration::from_secs(60);

pub const PAUSE: Duration = Duration::from_millis(2);

pub struct Lock(File);

impl Lock {
    pub fn take(path: &Path) -> Result<Self, Error> {
        let began = Instant::now();
        loop {
            match Self::try_take(path)? {
                Some(lock) => return Ok(lock),
                None if began.elapsed() < LONGEST_WAIT => sleep(PAUSE),
                None => {
                    let error = io::Error::other("another process keeps it locked");
                    return Err(Error::File(path.into(), error));
                }
            }
        }
    }

    /// Shows those who wait a `number`, as the file's length, if this process may write to it.
    pub fn show(&self, number: u8) {
        _ = self.0.set_len(number.into());
    }

    /// Gives none if another has it. It opens the file anew each time, since processes that are forked share the locks of a handle.
    pub fn try_take(path: &Path) -> Result<Option<Self>, Error> {
        let failed = |error| Error::File(path.into(), error);
        let open = || File::options().append(true).open(path);
        // Another process may make it meanwhile.
        let file = open().or_else(|_| create(path).or_else(|error| open().map_err(|_| error)));
        // Another user, such as root, may have made it.
        let file = file.or_else(|error| File::open(path).map_err(|_| error));
        let file = file.map_err(failed)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(failed(error)),
        }
    }
}

/// Root gives it to the folder's owner, whom its umask might otherwise keep out.
fn create(path: &Path) -> io::Result<File> {
    let file = File::create_new(path)?;
    #[cfg(unix)]
    if let Some(Ok(folder)) = path.parent().map(Path::metadata) {
        use std::os::unix::fs::{MetadataExt as _, fchown};
        _ = fchown(&file, Some(folder.uid()), None);
    }
    Ok(file)
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing would not do, if a child that was forked meanwhile has the handle too.
        _ = self.0.unlock();
    }
}

/// Z1455. Only root can give the folder away.
#[cfg(unix)]
#[test]
fn a_new_lock_belongs_to_the_owner_of_its_folder() {
    use std::os::unix::fs::{MetadataExt as _, chown};
    let folder = tempfile::tempdir().unwrap();
    _ = chown(&folder, Some(65_534), None);
    let path = folder.path().join("lock");
    Lock::take(&path).unwrap();
    let [lock, folder] = [&*path, folder.path()].map(|it| it.metadata().unwrap().uid());
    assert_eq!(lock, folder);
}
