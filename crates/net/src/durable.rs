//! Steps on files that a power cut cannot undo. A name lasts only once the folder that holds it is synced.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write as _},
    os::unix::fs::{MetadataExt as _, fchown},
    path::Path,
};

/// Replaces the file in one step, so that a kill or a power cut leaves the old one or the new.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // A link stays a link.
    let path = fs::canonicalize(path).unwrap_or_else(|_| path.into());
    let mut draft = path.clone().into_os_string();
    draft.push(".draft");
    let mut file = File::create(&draft)?;
    if let Ok(old) = fs::metadata(&path) {
        // Only root can give a file away, and must: the service that reads it runs as another user.
        _ = fchown(&file, Some(old.uid()), None);
        _ = fchown(&file, None, Some(old.gid()));
        file.set_permissions(old.permissions())?;
    }
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, &path)?;
    sync_name(&path)
}

/// Makes the folder at `path`, and any above it that are missing.
pub fn make_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    sync_name(path)
}

/// Makes all that is in the file or the folder at `path` last.
pub fn sync_contents(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_contents(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}

/// Makes the name `path` last, with those of the folders above it, which may be just as new.
pub fn sync_name(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(Path::new(".").join(path))?;
    let device = |path: &Path| path.metadata().map(|it| it.dev()).ok();
    let above = path.ancestors().skip(1);
    for folder in above.take_while(|folder| device(folder) == device(&path)) {
        match File::open(folder).and_then(|folder| folder.sync_all()) {
            // Some folders may only be passed through, and some file systems sync none.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied | ErrorKind::InvalidInput
                ) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}
