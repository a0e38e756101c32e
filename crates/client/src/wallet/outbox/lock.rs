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

const PAUSE: Duration = Duration::from_millis(2);

pub struct Lock(File);

impl Lock {
    /// Opens the file anew each time, since processes that are forked share the locks of a handle.
    pub fn take(path: &Path) -> Result<Self, Error> {
        let failed = |error| Error::File(path.into(), error);
        let open = || File::options().append(true).open(path);
        // Another process may make it meanwhile.
        let file = open().or_else(|_| create(path).or_else(|error| open().map_err(|_| error)));
        // Another user, such as root, may have made it.
        let file = file.or_else(|error| File::open(path).map_err(|_| error));
        let (file, began) = (file.map_err(failed)?, Instant::now());
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self(file)),
                Err(TryLockError::Error(error)) => return Err(failed(error)),
                Err(TryLockError::WouldBlock) if began.elapsed() < LONGEST_WAIT => sleep(PAUSE),
                Err(TryLockError::WouldBlock) => {
                    return Err(failed(io::Error::other("another process keeps it locked")));
                }
            }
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
