//! Folders that stand for machines.

use std::fs;
use tempfile::TempDir;

/// The machines' folders. Their validators keep witnesses in the usual place, which is outside them, and log where that is.
pub struct Machines(pub TempDir);

impl Drop for Machines {
    fn drop(&mut self) {
        let list = |folder| fs::read_dir(folder).into_iter().flatten().flatten();
        let machines = list(self.0.path().to_owned());
        for log in machines.flat_map(|machine| list(machine.path().join("logs"))) {
            let log = fs::read_to_string(log.path()).unwrap_or_default();
            for path in log
                .split_whitespace()
                .filter_map(|word| word.strip_prefix("witness="))
            {
                fs::remove_file(path).ok();
            }
        }
    }
}
