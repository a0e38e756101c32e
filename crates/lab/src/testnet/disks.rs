//! What can be done to a validator's store. A store may take gigabytes, so whatever is slow is done in the
//! background, where it cannot make the next fault late.

use super::{Files, Node};
use anyhow::{Context, Result};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
};

/// The stores of one machine.
pub struct Disks {
    files: Files,
    copying: BTreeMap<Node, JoinHandle<io::Result<()>>>,
    deleting: Vec<JoinHandle<io::Result<()>>>,
}

impl Disks {
    /// Those in `files`.
    pub fn new(files: Files) -> Self {
        Self {
            files,
            copying: BTreeMap::new(),
            deleting: Vec::new(),
        }
    }

    /// Deletes the store of `node`, which is dead.
    pub fn wipe(&mut self, node: Node) -> Result<()> {
        self.discard(&self.files.store(node))
    }

    /// Deletes the witness of `node`, which is dead.
    pub fn forget_witness(&self, node: Node) -> Result<()> {
        let config = lantern_node::Config::load(&self.files.config(node))?;
        let witness = config
            .witness
            .context("on many machines, a reboot is a `power_cut`")?;
        Ok(fs::remove_file(witness)?)
    }

    /// Begins to copy the store of `node`, which is dead or frozen, in place of any earlier copy.
    pub fn begin_copy(&mut self, node: Node) -> Result<()> {
        let store = self.files.store(node);
        let backup = self.backup(node);
        self.discard(&backup)?;
        self.copying
            .insert(node, thread::spawn(move || copy(&store, &backup)));
        Ok(())
    }

    /// Waits for that copy, if one is being made.
    pub fn finish_copy(&mut self, node: Node) -> Result<()> {
        let Some(copying) = self.copying.remove(&node) else {
            return Ok(());
        };
        copying
            .join()
            .expect("copying does not panic")
            .context("copying a store")
    }

    /// Puts that copy in place of the store of `node`, which is dead. A snapshot keeps each file's identity, so `home` does not
    /// give it away.
    pub fn restore(&mut self, node: Node) -> Result<()> {
        _ = fs::rename(
            self.files.store(node).join("home"),
            self.backup(node).join("home"),
        );
        self.wipe(node)?;
        fs::rename(self.backup(node), self.files.store(node)).context("restoring a store")
    }

    /// Overwrites a little of the log of `node`, which is dead. That must strike what was synced, and so not the
    /// end of the log, where it would pass for a torn write.
    pub fn damage(&self, node: Node) -> Result<()> {
        const LEAST_SEGMENT: u64 = 256 << 10;
        const OFFSET: u64 = 4096;

        let segments = fs::read_dir(self.files.store(node).join("log"))?.flatten();
        let long = segments.filter(|file| {
            file.metadata()
                .is_ok_and(|metadata| metadata.len() > LEAST_SEGMENT)
        });
        let newest = long
            .map(|file| file.path())
            .filter(|path| path.extension() == Some("log".as_ref()))
            .max();
        let segment = File::options()
            .write(true)
            .open(newest.context("the log is too short to damage")?)?;
        Ok(segment.write_all_at(&[b'0'; 64], OFFSET)?)
    }

    fn backup(&self, node: Node) -> PathBuf {
        self.files.home(node).join("backup")
    }

    fn discard(&mut self, folder: &Path) -> Result<()> {
        if folder.exists() {
            let aside = folder.with_file_name(format!("lost-{}", rand::random::<u64>()));
            fs::rename(folder, &aside)?;
            self.deleting
                .push(thread::spawn(move || fs::remove_dir_all(aside)));
        }
        Ok(())
    }
}

impl Drop for Disks {
    /// The whole folder may be deleted next, which fails if another thread is at work in it.
    fn drop(&mut self) {
        for thread in std::mem::take(&mut self.copying)
            .into_values()
            .chain(self.deleting.drain(..))
        {
            _ = thread.join();
        }
    }
}

/// Copies a folder. One that is missing makes an empty copy.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from).into_iter().flatten() {
        let entry = entry?;
        let to = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &to)?
        } else {
            _ = fs::copy(entry.path(), to)?
        }
    }
    Ok(())
}
