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
        let file = File::options().append(true).create(true).open(path);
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

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing would not do, if a child that was forked meanwhile has the handle too.
        _ = self.0.unlock();
    }
}
