//! A store on a volume of its own is never made, or changed, on the bare mount point.
//!
//! Nothing under a mount point outlasts the mount, so `lantern init` names the volume in the key file.

use crate::{Config, Error};
use lantern_net::KeyFile;
use std::{
    os::unix::fs::MetadataExt as _,
    path::{Path, absolute},
};

/// Names the store's volume in the file of a new `key`, unless that would be missing with it.
/// A key that is to replace another may be made on the volume, and then be moved to the other's place.
pub fn note(config: &Config, key: &Path) -> Result<(), Error> {
    let (store, key) = (absolute(&config.store)?, absolute(key)?);
    let places = [&key, &absolute(&config.key)?];
    let volume = store.ancestors().find(|it| is_mount_point(it));
    if let Some(volume) = volume.filter(|it| !places.iter().all(|place| place.starts_with(it)))
        && let Err(error) = KeyFile::set_volume(&key, volume)
    {
        // A key is often handed to a container read-only.
        tracing::warn!(%error, "no start will notice if the store's volume is not mounted");
    }
    Ok(())
}

/// Fails if the store is in the `key`'s volume, and that is not mounted. A standby may keep its store elsewhere.
pub(crate) fn check(config: &Config, key: &KeyFile) -> Result<(), Error> {
    let store = absolute(&config.store)?;
    match key.volume() {
        Some(volume) if store.starts_with(volume) && !is_mount_point(volume) => {
            Err(Error::Unmounted(volume.into()))
        }
        _ => Ok(()),
    }
}

/// Whether `folder` leads to another file system than the folder above it.
fn is_mount_point(folder: &Path) -> bool {
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    let devices = device(folder).zip(folder.parent().and_then(device));
    devices.is_some_and(|(own, above)| own != above)
}
