//! For tests: a disk that keeps only what was synced.
//!
//! Killing a process loses nothing that it wrote, because the kernel still holds it. So a test that kills
//! passes with every `fsync` removed. This crate defines `fsync` and `fdatasync` itself. A test binary that
//! uses it gets these in place of the C library's, for Rust's standard library and the bundled SQLite alike.
//! They sync nothing. They record what POSIX says that the call has made durable: a file's bytes, or a
//! folder's names, and never both. From that record comes what a power cut would leave.
//!
//! Code that syncs in some other way is not seen, so its test fails. It cannot pass by mistake.
//!
//! Not modelled: a write that is torn, or lands without being synced. `store/tests/damage.rs` does that.

#![cfg(target_os = "linux")]

use std::{
    collections::{BTreeMap, HashMap},
    ffi::{OsString, c_int},
    fs::{self, File},
    os::unix::fs::{FileExt as _, MetadataExt as _},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};
use tempfile::TempDir;

/// The record of each [`Disk`], by its root. Tests run side by side in one process.
static RECORDS: Mutex<BTreeMap<PathBuf, Record>> = Mutex::new(BTreeMap::new());

/// A temporary folder, in which every sync is recorded.
pub struct Disk {
    root: PathBuf,
    _folder: TempDir,
}

/// What a power cut left: the bytes of each file, and `None` for each folder, by path from the root.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Image(BTreeMap<PathBuf, Option<Vec<u8>>>);

/// What a power cut could leave during some step of a test, and just after it.
pub struct Cuts {
    /// For a cut on either side of each sync. The step may have taken effect or not.
    pub during: Vec<Image>,
    /// For a cut once the step has returned. Whatever it promised must be here.
    pub after: Vec<Image>,
}

impl Disk {
    /// An empty disk.
    #[expect(clippy::new_without_default, reason = "it makes a folder")]
    pub fn new() -> Self {
        let folder = TempDir::new().expect("there is room for a temporary folder");
        let root = folder.path().canonicalize().expect("the folder exists");
        records().insert(root.clone(), Record::default());
        Self {
            root,
            _folder: folder,
        }
    }

    /// Where to put the files under test.
    pub fn path(&self) -> &Path {
        &self.root
    }

    /// What a power cut could have left since the last call, and could leave now.
    pub fn cuts(&self) -> Cuts {
        let mut records = records();
        let record = records
            .get_mut(&self.root)
            .expect("a disk has a record until it is dropped");
        Cuts {
            during: std::mem::take(&mut record.images),
            after: record.images_now(&self.root).into(),
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        records().remove(&self.root);
    }
}

impl Image {
    /// Writes it into a new folder, as the machine would find it on starting again.
    pub fn restore(&self) -> TempDir {
        let folder = TempDir::new().expect("there is room for a temporary folder");
        for (path, bytes) in &self.0 {
            let path = folder.path().join(path);
            match bytes {
                Some(bytes) => fs::write(path, bytes).expect("the file can be written"),
                None => fs::create_dir(path).expect("a folder comes before what it holds"),
            }
        }
        folder
    }
}

/// A file or folder, whatever its name now is.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Node {
    inode: u64,
    is_folder: bool,
}

type Names = BTreeMap<OsString, Node>;

/// What has been made durable on one disk.
#[derive(Default)]
struct Record {
    /// Each file's bytes, as of its last sync. A file that was never synced is empty after a cut.
    bytes: HashMap<Node, Vec<u8>>,
    /// Each folder's names, as of its last sync.
    names: HashMap<Node, Names>,
    /// Each of those, held open so that its inode number is never given to another file.
    pinned: HashMap<Node, File>,
    images: Vec<Image>,
}

impl Record {
    fn sync(&mut self, root: &Path, path: &Path) {
        self.keep_images(root);

        let node = self.pin(path);
        if node.is_folder {
            let names = names_in(path);
            for name in names.keys() {
                self.pin(&path.join(name));
            }
            self.names.insert(node, names);
        } else {
            let file = &self.pinned[&node];
            let mut bytes =
                vec![0; file.metadata().expect("an open file has metadata").len() as usize];
            file.read_exact_at(&mut bytes, 0)
                .expect("an open file can be read");
            self.bytes.insert(node, bytes);
        }

        self.keep_images(root);
    }

    /// Opens each file once, and never closes it: that would drop the locks that SQLite holds on it.
    fn pin(&mut self, path: &Path) -> Node {
        let node = node(
            &path
                .metadata()
                .expect("one thread at a time changes the disk"),
        );
        self.pinned
            .entry(node)
            .or_insert_with(|| File::open(path).expect("the file can be opened"));
        node
    }

    fn keep_images(&mut self, root: &Path) {
        for image in self.images_now(root) {
            if !self.images.contains(&image) {
                self.images.push(image);
            }
        }
    }

    /// Two outcomes of a cut. In the first, only synced names survive. In the second, every change of name
    /// has reached the disk ahead of the bytes, as a file system's journal may bring about.
    fn images_now(&self, root: &Path) -> [Image; 2] {
        let synced = |_: &Path, folder: Node| self.names.get(&folder).cloned().unwrap_or_default();
        let current = |path: &Path, _: Node| names_in(&root.join(path));
        [self.image(root, synced), self.image(root, current)]
    }

    fn image(&self, root: &Path, names_of: impl Fn(&Path, Node) -> Names) -> Image {
        let mut image = Image::default();
        let mut folders = vec![(
            PathBuf::new(),
            node(&root.metadata().expect("the root exists")),
        )];
        while let Some((path, folder)) = folders.pop() {
            for (name, node) in names_of(&path, folder) {
                let bytes =
                    (!node.is_folder).then(|| self.bytes.get(&node).cloned().unwrap_or_default());
                image.0.insert(path.join(&name), bytes);
                if node.is_folder {
                    folders.push((path.join(name), node));
                }
            }
        }
        image
    }
}

fn node(metadata: &fs::Metadata) -> Node {
    Node {
        inode: metadata.ino(),
        is_folder: metadata.is_dir(),
    }
}

fn names_in(folder: &Path) -> Names {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries
        .filter_map(|entry| Some((entry.file_name(), node(&entry.metadata().ok()?))))
        .collect()
}

fn records() -> MutexGuard<'static, BTreeMap<PathBuf, Record>> {
    RECORDS
        .lock()
        .expect("nothing panics while holding the lock")
}

fn record_sync(descriptor: c_int) -> c_int {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let Ok(path) = fs::read_link(&link) else {
        return -1;
    };
    if let Some((root, record)) = records()
        .iter_mut()
        .find(|(root, _)| path.starts_with(root))
    {
        record.sync(root, &link);
    }
    0
}

// Naming a symbol counts as unsafe, because it can collide with another. Here that is the purpose, and the
// signatures are those of the C library.
#[expect(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    record_sync(descriptor)
}

#[expect(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    record_sync(descriptor)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn survivor(disk: &Disk, name: &str) -> Option<Vec<u8>> {
        fs::read(disk.cuts().after[0].restore().path().join(name)).ok()
    }

    fn sync(path: &Path) {
        File::open(path).unwrap().sync_all().unwrap();
    }

    #[test]
    fn bytes_and_names_each_last_only_as_of_their_own_sync() {
        let disk = Disk::new();
        let file = disk.path().join("file");
        fs::write(&file, "one").unwrap();
        sync(&file);
        assert_eq!(survivor(&disk, "file"), None);

        sync(disk.path());
        fs::write(&file, "two").unwrap();
        assert_eq!(survivor(&disk, "file").unwrap(), b"one");

        File::open(&file).unwrap().sync_data().unwrap();
        fs::rename(&file, disk.path().join("moved")).unwrap();
        assert_eq!(survivor(&disk, "file").unwrap(), b"two");
        assert_eq!(survivor(&disk, "moved"), None);
    }
}
