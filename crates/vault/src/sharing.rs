//! Validators that share a vault's folder may run as different users, and all write to the same folders in it.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt as _,
    path::Path,
};

/// Makes the folders of the path `within` the `vault`, durably, and opens each to all that the vault is open to.
pub fn make_folders(vault: &Path, within: &Path) -> io::Result<()> {
    let wanted = vault.metadata()?.permissions().mode();
    let mut above = vault.to_owned();
    for name in within {
        let folder = above.join(name);
        let is_new = match fs::create_dir(&folder) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => false,
            made => made.map(|()| true)?,
        };
        let mode = folder.metadata()?.permissions().mode();
        if mode | wanted != mode {
            // Only its owner can, and some file systems have no modes. A write that fails for it says so.
            _ = fs::set_permissions(&folder, Permissions::from_mode(mode | wanted));
        }
        if is_new {
            File::open(&above)?.sync_all()?;
        }
        above = folder;
    }
    Ok(())
}
