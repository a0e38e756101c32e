//! Files in memory that all of a machine's users share.

use rustix::{fs::OFlags, process::geteuid};
use std::{
    fs::File,
    io,
    os::unix::fs::{MetadataExt as _, OpenOptionsExt as _},
    path::Path,
};

/// Opens a file that no other user can have written, or can read.
pub fn open_private(path: &Path, may_create: bool) -> io::Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(may_create)
        .truncate(false)
        .mode(0o600)
        .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed())
        .open(path)?;
    let about = file.metadata()?;
    let is_private = about.uid() == geteuid().as_raw() && about.mode() & 0o077 == 0;
    if !is_private || !about.is_file() || about.nlink() != 1 {
        return Err(io::Error::other("it is not this user's alone"));
    }
    Ok(file)
}
