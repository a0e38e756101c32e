//! The log's recovery, after any mix of commits, pruning, torn writes and damage.

use crate::script;
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Digest, encode};
use lantern_store::{Error, Log, Setup, Store};
use std::{
    fs,
    path::{Path, PathBuf},
};
use tempfile::TempDir;

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    /// Appends a record of this length.
    Append(u8),
    Sync,
    Prune(u8),
    /// Crashes, having written this much junk after the last record. That is no damage.
    Tear(u8, u8),
    /// Crashes, and damages one of the log's files.
    Damage(u8, Damage),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Damage {
    Flip(u8, u8),
    Truncate(u8),
    Zero(u8, u8),
    /// Copies a stretch over another.
    Misplace(u8, u8, u8),
    Remove,
}

fn files(log: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(log)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    files.sort();
    files
}

fn damage(path: &Path, damage: &Damage) {
    let mut bytes = fs::read(path).unwrap();
    let size = bytes.len();
    let stretch = |at: u8, length: u8| {
        usize::from(at).min(size)..(usize::from(at) + usize::from(length)).min(size)
    };
    match *damage {
        Damage::Flip(at, bits) => bytes[stretch(at, 1)]
            .iter_mut()
            .for_each(|byte| *byte ^= bits),
        Damage::Truncate(at) => bytes.truncate(at.into()),
        Damage::Zero(at, length) => bytes[stretch(at, length)].fill(0),
        Damage::Misplace(from, length, to) => {
            let from = stretch(from, length);
            bytes.copy_within(from.clone(), usize::from(to).min(size - from.len()));
        }
        Damage::Remove => return fs::remove_file(path).unwrap(),
    }
    fs::write(path, bytes).unwrap();
}

/// Opens the log as a validator does: it needs every record from `first` on, and reports a missing one.
fn reopen(store: &Store, first: usize, synced: &[Vec<u8>]) -> Result<Log, Error> {
    let log = store.open_log()?;
    if log.reader().held().start > first as u64 {
        return Err(Error::damaged(Path::new("log"), "its start is gone"));
    }

    assert_eq!(
        log.reader().read(first as u64..log.end())?,
        synced[first..],
        "all that was synced, and no more"
    );
    for index in first..synced.len() {
        assert_eq!(
            log.reader().read(index as u64..index as u64 + 1)?,
            synced[index..=index]
        );
    }
    Ok(log)
}

/// What was synced is read back exactly, or reported as damage. A torn tail is never reported.
pub fn log(bytes: &[u8]) {
    let folder = TempDir::new_in("/dev/shm")
        .or_else(|_| TempDir::new())
        .unwrap();
    let store = folder.path().join("store");
    let genesis_state = folder.path().join("state");
    let path = store.join("log");
    let setup = Setup {
        folder: store,
        owner: Digest::default(),
        genesis_state,
        segment_bytes: 100,
    };
    let store = Store::create(setup).unwrap();
    let mut log = store.open_log().unwrap();
    let mut records = Vec::new();
    let mut first = 0;
    let mut is_damaged = false;
    for step in script(bytes).chain([Step::Tear(0, 0)]) {
        match step {
            Step::Append(length) => {
                records.push(vec![records.len() as u8; usize::from(length % 64)]);
                log.append(|bytes| bytes.extend(&records[records.len() - 1]));
                continue;
            }
            Step::Sync => {
                log.sync().unwrap();
                continue;
            }
            Step::Prune(index) => {
                first = first.max(log.reader().held().end.min(index.into()) as usize);
                log.reader().prune(first as u64).unwrap();
                continue;
            }
            Step::Tear(length, junk) => {
                let last = files(&path)
                    .into_iter()
                    .rfind(|path| path.extension().is_some())
                    .unwrap();
                fs::write(
                    &last,
                    [fs::read(&last).unwrap(), vec![junk; length.into()]].concat(),
                )
                .unwrap();
            }
            Step::Damage(file, how) => {
                let files = files(&path);
                damage(&files[usize::from(file) % files.len()], &how);
                is_damaged = true;
            }
        }

        records.truncate(log.reader().held().end as usize);
        drop(log);
        log = match reopen(&store, first, &records) {
            Ok(log) => log,
            Err(Error::Damaged { .. }) if is_damaged => return,
            Err(error) => panic!("{error}"),
        };
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let commits =
        || (0..6).flat_map(|length| [Step::Append(10 * length), Step::Append(30), Step::Sync]);
    let damages = [
        Damage::Flip(9, 1),
        Damage::Truncate(40),
        Damage::Zero(0, 50),
        Damage::Misplace(0, 38, 38),
        Damage::Remove,
    ];
    let script = |how| {
        commits()
            .chain([Step::Tear(11, 0), Step::Prune(5), Step::Damage(2, how)])
            .chain(commits())
    };
    damages
        .map(|how| script(how).flat_map(|step| encode(&step)).collect())
        .into()
}
