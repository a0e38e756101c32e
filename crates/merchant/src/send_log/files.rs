//! The files of a send log's folder, and how each is made durable.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write as _},
    os::unix::fs::{FileExt as _, OpenOptionsExt as _},
    path::{Path, PathBuf},
};

const ENTRIES: &str = "entries-";

/// How many positions a file is for. One is copied back at a time, so this bounds the memory and the transactions.
pub const STRETCH: u64 = 4 << 20;

/// The first position of each file of entries, in order.
pub fn stretches(folder: &Path) -> io::Result<Vec<u64>> {
    let mut starts = Vec::new();
    for file in fs::read_dir(folder)? {
        let name = file?.file_name();
        let number = name.to_str().and_then(|name| name.strip_prefix(ENTRIES));
        let number = number.and_then(|number| number.parse::<u64>().ok());
        starts.extend(number.map(|number| number * STRETCH));
    }
    starts.sort_unstable();
    Ok(starts)
}

pub fn read_if_there(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes.map(Some),
    }
}

pub fn entries_file(folder: &Path, position: u64) -> PathBuf {
    folder.join(format!("{ENTRIES}{:010}", position / STRETCH))
}

pub fn open_entries(folder: &Path, position: u64) -> io::Result<File> {
    let mut options = File::options();
    options.write(true).create(true).mode(0o600);
    let file = options.open(entries_file(folder, position))?;
    if file.metadata()?.len() == 0 {
        File::open(folder)?.sync_all()?;
    }
    Ok(file)
}

/// Whether the log has `line` at `position`.
pub fn holds(folder: &Path, position: u64, line: &str) -> bool {
    let mut found = vec![0; line.len()];
    let file = File::open(entries_file(folder, position));
    let read = file.and_then(|file| file.read_exact_at(&mut found, position % STRETCH));
    read.is_ok() && found == line.as_bytes()
}

pub fn write_at(folder: &Path, position: u64, line: &[u8]) -> io::Result<()> {
    let file = open_entries(folder, position)?;
    file.write_all_at(line, position % STRETCH)?;
    file.sync_data()
}

pub fn draft(folder: &Path, bytes: &[u8]) -> io::Result<tempfile::NamedTempFile> {
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_data()?;
    Ok(draft)
}

/// After a crash or a power cut, the file holds either its old bytes or all of `bytes`.
pub fn replace(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    draft(folder, bytes)?.persist(folder.join(name))?;
    File::open(folder)?.sync_all()
}

/// The file stays gone after a power cut.
pub fn remove(folder: &Path, name: &str) -> io::Result<()> {
    match fs::remove_file(folder.join(name)) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => File::open(folder)?.sync_all(),
    }
}
