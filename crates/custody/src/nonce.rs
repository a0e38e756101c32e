//! The leave to use a nonce once. A nonce that signs several times gives its holder's share away.
//!
//! The nonce is sealed with the share, where a backup would bring it back. So it counts only beside its *ticket*: a file,
//! known by its inode and by when that last changed, which no copy keeps. The ticket is destroyed, durably, before the
//! nonce is used. Only a snapshot of the whole file system brings one back.

use crate::{Error, card::digest};
use lantern_protocol::Digest;
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File},
    io::{self, Write as _},
    os::unix::fs::MetadataExt as _,
    path::Path,
};

const NAME: &str = "ticket";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ticket(Digest);

impl Ticket {
    /// A new ticket in `folder`, which voids the last.
    pub fn issue(folder: &Path) -> Result<Self, Error> {
        let write = || {
            let mut file = File::create(folder.join(NAME))?;
            file.write_all(&rand::random::<[u8; 32]>())?;
            file.sync_all()?;
            Self::read(folder)
        };
        write().map_err(|error| Error::File(folder.into(), error))
    }

    fn read(folder: &Path) -> io::Result<Self> {
        let path = folder.join(NAME);
        let (file, bytes) = (path.metadata()?, fs::read(&path)?);
        Ok(Self(digest(&(
            bytes,
            file.ino(),
            file.ctime(),
            file.ctime_nsec(),
        ))))
    }

    pub fn is_good(self, folder: &Path) -> bool {
        Self::read(folder).is_ok_and(|found| found == self)
    }

    /// Succeeds at most once.
    pub fn spend(self, folder: &Path) -> Result<(), Error> {
        if !self.is_good(folder) {
            return Err(Error::NonceGone);
        }
        fs::remove_file(folder.join(NAME))
            .and_then(|()| File::open(folder)?.sync_all())
            .map_err(|error| Error::File(folder.into(), error))
    }
}
