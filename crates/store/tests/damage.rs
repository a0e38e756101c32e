//! What was synced is read back exactly or reported as damage, and a torn tail is never taken for damage.

use lantern_protocol::Digest;
use lantern_store::{Error, Log, Setup, Store};
use std::{collections::BTreeMap, fs, path::PathBuf};
use tempfile::TempDir;

type Files = BTreeMap<PathBuf, Vec<u8>>;

struct Disk(TempDir);

fn record(index: u64) -> Vec<u8> {
    vec![index as u8 + 1; index as usize * 7 % 23]
}

fn records(indexes: std::ops::Range<u64>) -> Vec<Vec<u8>> {
    indexes.map(record).collect()
}

fn commit(log: &mut Log, count: u64) {
    for index in log.end()..log.end() + count {
        log.append(|bytes| bytes.extend(record(index)));
    }
    log.sync().unwrap();
}

impl Disk {
    /// A store with `commits` of two records each. A segment takes about three.
    fn new(commits: u64) -> Self {
        // Thousands of syncs are quicker in memory, and these tests do their own damage.
        let disk = Self(
            TempDir::new_in("/dev/shm")
                .or_else(|_| TempDir::new())
                .unwrap(),
        );
        let mut log = Store::create(disk.setup()).unwrap().open_log().unwrap();
        (0..commits).for_each(|_| commit(&mut log, 2));
        disk
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn setup(&self) -> Setup {
        let folder = self.path("store");
        let genesis_state = self.path("state");
        Setup {
            folder,
            genesis_state,
            owner: Digest([1; 32]),
            segment_bytes: 100,
        }
    }

    fn store(&self) -> Store {
        Store::lock(self.setup()).unwrap()
    }

    fn files(&self) -> Files {
        let paths = ["store", "store/log"].map(|name| fs::read_dir(self.path(name)).unwrap());
        let paths = paths
            .into_iter()
            .flatten()
            .map(|entry| entry.unwrap().path());
        paths
            .filter_map(|path| Some((path.clone(), fs::read(path).ok()?)))
            .collect()
    }

    /// What a start reads from `files`: every record, or `None` for damage.
    fn start_from(&self, files: &Files) -> Option<Vec<Vec<u8>>> {
        self.files()
            .keys()
            .for_each(|path| fs::remove_file(path).unwrap());
        files
            .iter()
            .for_each(|(path, bytes)| fs::write(path, bytes).unwrap());

        let store = self.store();
        match store.snapshot().and(store.open_log()).and_then(|log| {
            // Reading one by one uses every word of the tables.
            (0..log.end())
                .map(|index| Ok(log.reader().read(index..index + 1)?.pop()))
                .collect()
        }) {
            Ok(records) => records,
            Err(Error::Damaged { .. }) => None,
            Err(error) => panic!("{error}"),
        }
    }

    /// Harms each byte of each file in turn, and expects a start to notice. Only harm to a table spares every record.
    fn assert_noticed(&self, harm: impl Fn(&mut Vec<u8>, usize)) {
        let sound = self.files();
        let whole = self.start_from(&sound);
        assert!(sound.len() >= 6 && whole.is_some());
        let segments = segments(self);
        for (path, bytes) in &sound {
            let full = segments.windows(2).find(|pair| pair[0].1 == *path);
            let words = full.map_or(0, |pair| pair[1].0 - pair[0].0 + 2);
            let table = bytes.len() - 4 * words as usize;
            for offset in 0..bytes.len() {
                let mut files = sound.clone();
                harm(files.get_mut(path).unwrap(), offset);
                let is_spared = files == sound || offset >= table;
                assert_eq!(
                    self.start_from(&files),
                    whole.clone().filter(|_| is_spared),
                    "{path:?} at {offset}"
                );
            }
        }
    }
}

#[test]
fn every_truncation_of_synced_data_is_noticed() {
    Disk::new(10).assert_noticed(|bytes, offset| bytes.truncate(offset));
}

#[test]
fn every_flipped_bit_is_noticed() {
    let disk = Disk::new(10);
    let sound = disk.files();
    for bit in 0..8 {
        disk.start_from(&sound);
        disk.assert_noticed(|bytes, offset| bytes[offset] ^= 1 << bit);
    }
}

#[test]
fn every_zeroed_stretch_is_noticed() {
    for length in [16, 4096] {
        Disk::new(10).assert_noticed(|bytes, offset| {
            bytes[offset..]
                .iter_mut()
                .take(length)
                .for_each(|byte| *byte = 0)
        });
    }
}

#[test]
fn every_missing_file_is_noticed() {
    let disk = Disk::new(10);
    let sound = disk.files();
    for path in sound.keys() {
        let mut files = sound.clone();
        files.remove(path);
        assert_eq!(disk.start_from(&files), None, "{path:?}");
    }
}

#[test]
fn a_crash_at_any_byte_of_any_commit_loses_only_that_commit() {
    for commits in 0..8 {
        let disk = Disk::new(commits);
        let before = disk.files();
        commit(&mut disk.store().open_log().unwrap(), 2);
        let mut files = before.clone();

        // The segments are written in order of name, and the watermark last.
        for (path, bytes) in disk
            .files()
            .into_iter()
            .filter(|(path, _)| path.extension().is_some())
        {
            for cut in before.get(&path).map_or(0, Vec::len)..=bytes.len() {
                let hole = [&bytes[..cut], &vec![0; bytes.len() - cut]].concat();
                for torn in [hole, bytes[..cut].to_vec()] {
                    files.insert(path.clone(), torn);
                    let kept = disk
                        .start_from(&files)
                        .expect("a torn tail is not damage")
                        .len() as u64;
                    assert!(kept >= 2 * commits);
                    commit(&mut disk.store().open_log().unwrap(), 3);
                    assert_eq!(disk.start_from(&disk.files()), Some(records(0..kept + 3)));
                }
            }
        }
    }
}

#[test]
fn pruning_removes_whole_segments_and_only_below_the_index() {
    let disk = Disk::new(20);
    for index in 0..=40 {
        let log = disk.store().open_log().unwrap();
        log.reader().prune(index).unwrap();
        let held = log.reader().held();
        assert!(held.start <= index && index < held.start + 10);
        assert_eq!(
            log.reader().read(held.start..99).unwrap(),
            records(held.start..40)
        );
        assert_eq!(log.reader().read(0..99).unwrap().is_empty(), held.start > 0);
    }
}

#[test]
fn a_reader_sees_only_whole_records_while_the_log_grows_and_is_pruned() {
    let disk = Disk::new(1);
    let mut log = disk.store().open_log().unwrap();
    let reader = log.reader().clone();
    let writer = std::thread::spawn(move || {
        for _ in 0..120 {
            commit(&mut log, 2);
            log.reader().prune(log.end().saturating_sub(10)).unwrap();
        }
    });
    while !writer.is_finished() {
        let held = reader.held();
        let found = reader.read(held.clone()).unwrap();
        assert_eq!(found, records(held.start..held.start + found.len() as u64));
    }
    writer.join().unwrap();
}

#[test]
fn a_wiped_store_is_empty_and_cannot_be_created_again() {
    let disk = Disk::new(3);
    let aside = disk.store().start_afresh().unwrap().unwrap();
    assert_eq!(disk.store().set_aside().unwrap(), [aside]);
    assert_eq!(disk.store().open_log().unwrap().end(), 0);
    assert!(matches!(Store::create(disk.setup()), Err(Error::Exists(_))));
}

#[test]
fn a_store_is_refused_when_in_use_or_anothers_or_of_another_version() {
    for other in [1u8, lantern_store::VERSIONS.reads + 1] {
        let disk = Disk::new(0);
        let store = disk.store();
        assert!(matches!(Store::lock(disk.setup()), Err(Error::Locked(_))));
        store.set_snapshot(&[other]).unwrap();
        drop(store);
        let foreign = Store::lock(Setup {
            owner: Digest([2; 32]),
            ..disk.setup()
        })
        .unwrap()
        .open_log();
        assert!(matches!(foreign, Err(Error::Foreign(_))));

        // The snapshot was just given the bytes of a label of that version.
        fs::copy(disk.path("store/base"), disk.path("store/label")).unwrap();
        assert!(
            matches!(disk.store().open_log(), Err(Error::Version { version, .. }) if version == other)
        );
    }
}

#[test]
fn blobs_are_checked_by_hash_and_fall_back_to_the_genesis() {
    let disk = Disk::new(0);
    let store = disk.store();
    let blobs = store.blobs();
    let name = Digest::of(&[b"chunk"]);
    blobs.put(&name, b"chunk").unwrap();
    assert_eq!(
        (blobs.get(&name).unwrap().unwrap(), blobs.bytes()),
        (b"chunk".to_vec(), 5)
    );
    fs::write(disk.path(&format!("store/blobs/{name}")), b"chunq").unwrap();
    assert_eq!((blobs.get(&name).unwrap(), blobs.bytes()), (None, 5));
    fs::create_dir(disk.path("state")).unwrap();
    fs::write(disk.path(&format!("state/{name}")), b"chunk").unwrap();
    blobs.retain(|_| false).unwrap();
    assert_eq!(blobs.get(&name).unwrap().unwrap(), b"chunk");
}

/// The log's segments, oldest first, each with the index of its first record.
fn segments(disk: &Disk) -> Vec<(u64, PathBuf)> {
    let numbered = |path: PathBuf| Some((path.file_stem()?.to_str()?.parse().ok()?, path));
    disk.files().into_keys().filter_map(numbered).collect()
}

/// A reader that got no record would take it for pruned, and go on without it.
#[test]
fn a_damaged_record_is_an_error_and_never_looks_pruned() {
    let disk = Disk::new(10);
    let log = disk.store().open_log().unwrap();
    for (first, path) in segments(&disk) {
        fs::write(path, [0; 200]).unwrap();
        let read = log.reader().read(first..first + 1);
        assert!(matches!(read, Err(Error::Damaged { .. })), "{read:?}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_record_that_is_pruned_while_it_is_being_read_is_not_damage() {
    use rustix::fs::{CWD, Mode, mkfifoat};

    // The oldest segment becomes a named pipe, so that a reader waits in the middle of opening it.
    let disk = Disk::new(10);
    let log = disk.store().open_log().unwrap();
    let (_, oldest) = &segments(&disk)[0];
    fs::remove_file(oldest).unwrap();
    mkfifoat(CWD, oldest, Mode::RWXU).unwrap();
    fs::hard_link(oldest, disk.path("pipe")).unwrap();

    // A reader that is slower than this pause finds the record pruned already, and gives the same answer.
    let reader = log.reader().clone();
    let reading = std::thread::spawn(move || reader.read(0..1));
    std::thread::sleep(std::time::Duration::from_millis(100));
    log.reader().prune(log.end()).unwrap();

    let _other_end = fs::File::options()
        .read(true)
        .write(true)
        .open(disk.path("pipe"))
        .unwrap();
    assert!(reading.join().unwrap().unwrap().is_empty());
}

/// A validator prunes by these figures, to stay within its disk budget.
#[test]
fn the_log_knows_how_much_disk_it_would_take_once_pruned() {
    let disk = Disk::new(10);
    let store = disk.store();
    let mut log = store.open_log().unwrap();
    (0..10).for_each(|_| commit(&mut log, 2));

    for index in 0..=log.end() {
        let expected = log.reader().bytes_from(index);
        log.reader().prune(index).unwrap();
        let sizes = segments(&disk)
            .into_iter()
            .map(|(_, path)| path.metadata().unwrap().len());
        assert_eq!(sizes.sum::<u64>(), expected);
    }
    assert!(store.free_bytes().unwrap() > 4096);
}

#[test]
fn putting_a_blob_again_mends_it_and_only_unwanted_blobs_are_removed() {
    let disk = Disk::new(0);
    let store = disk.store();
    let blobs = store.blobs();
    let [kept, unwanted] = [b"kept", b"gone"].map(|bytes| Digest::of(&[bytes]));
    blobs.put(&kept, b"kept").unwrap();
    blobs.put(&unwanted, b"gone").unwrap();

    fs::write(disk.path(&format!("store/blobs/{kept}")), b"torn").unwrap();
    blobs.put(&kept, b"kept").unwrap();
    blobs.retain(|name| *name == kept).unwrap();

    assert_eq!(blobs.get(&kept).unwrap().unwrap(), b"kept");
    assert_eq!((blobs.get(&unwanted).unwrap(), blobs.bytes()), (None, 4));
}

/// Damage is mended by recovering, which must not happen because a disk is failing or full.
#[test]
fn a_failing_or_full_disk_is_not_taken_for_damage() {
    let disk = Disk::new(0);
    let store = disk.store();
    let name = Digest::of(&[b"chunk"]);
    store.blobs().put(&name, b"chunk").unwrap();

    // A folder can be neither read nor removed as a file.
    let path = disk.path(&format!("store/blobs/{name}"));
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(matches!(store.blobs().get(&name), Err(Error::Io { .. })));
    assert!(matches!(
        store.blobs().retain(|_| false),
        Err(Error::Io { .. })
    ));

    #[cfg(target_os = "linux")]
    {
        std::os::unix::fs::symlink("/dev/full", disk.path("store/base.draft")).unwrap();
        assert!(matches!(store.set_snapshot(b"new"), Err(Error::Full(_))));
    }
}

#[test]
fn any_harm_to_the_label_or_the_base_is_mended_from_its_spare_and_harm_to_both_is_noticed() {
    let disk = Disk::new(3);
    let store = disk.store();
    store.set_snapshot(b"snapshot").unwrap();
    assert!(!store.mend().unwrap());
    let sound = disk.files();

    for name in ["store/label", "store/base"] {
        let [path, spare] = [disk.path(name), disk.path(&format!("{name}.draft"))];
        for offset in 0..sound[&path].len() {
            let mut flipped = sound[&path].clone();
            flipped[offset] ^= 1;
            for harmed in [&flipped, &sound[&path][..offset]] {
                for one in [&path, &spare] {
                    fs::write(one, harmed).unwrap();
                    assert_eq!(store.mend().unwrap(), *one == path);
                    assert_eq!(disk.files(), sound);
                }
            }
        }

        fs::write(&path, "damaged").unwrap();
        fs::write(&spare, "damaged").unwrap();
        assert!(matches!(store.mend(), Err(Error::Damaged { .. })));
        fs::write(&spare, &sound[&path]).unwrap();
        assert!(store.mend().unwrap());
    }
}

/// An earlier checkpoint could reopen a settled slot. An older build replaces the base just so, and makes no spare.
#[test]
fn a_spare_is_never_older_than_the_base() {
    let disk = Disk::new(3);
    let store = disk.store();
    store.mend().unwrap();
    store.set_snapshot(b"later").unwrap();
    fs::write(disk.path("store/base"), "damaged").unwrap();
    assert!(matches!(store.mend(), Err(Error::Damaged { .. })));
}

#[test]
fn a_spare_does_not_let_anothers_store_be_opened_or_changed() {
    let disk = Disk::new(3);
    disk.store().mend().unwrap();
    fs::write(disk.path("store/label"), "damaged").unwrap();
    let before = disk.files();
    let owner = Digest([2; 32]);
    let foreign = Store::lock(Setup {
        owner,
        ..disk.setup()
    });
    assert!(matches!(foreign.unwrap().mend(), Err(Error::Foreign(_))));
    assert_eq!(disk.files(), before);
}

#[test]
fn a_log_that_is_cut_anywhere_keeps_all_before_and_sets_aside_all_after() {
    for end in 0..25 {
        let disk = Disk::new(10);
        let store = disk.store();
        let (cut_at, aside) = store.cut_log(end..=end, &[record(end)]).unwrap();
        assert_eq!((cut_at, aside.is_some()), (end, end < 20));
        assert_eq!(store.set_aside().unwrap(), Vec::from_iter(aside.clone()));

        let log = store.open_log().unwrap();
        let read = |indexes| log.reader().read(indexes);
        assert_eq!(read(0..end.min(20)).unwrap(), records(0..end.min(20)));
        assert_eq!(read(end..99).unwrap(), records(end..end + 1));
        assert_eq!(read(0..99).is_err(), end > 20);
        assert_eq!(log.reader().check_tables().is_err(), end > 20);

        // Putting back what was set aside gives the log as it was.
        let Some(aside) = aside else { continue };
        for (_, later) in segments(&disk).iter().filter(|(first, _)| *first > end) {
            fs::remove_file(later).unwrap();
        }
        for file in fs::read_dir(aside).unwrap().map(Result::unwrap) {
            fs::rename(file.path(), disk.path("store/log").join(file.file_name())).unwrap();
        }
        store.cut_log(0..=u64::MAX, &[]).unwrap();
        let log = store.open_log().unwrap();
        assert_eq!(log.reader().read(0..20).unwrap(), records(0..20));
    }
}

/// Z1404. Reading a process's memory from 0 fails as a bad sector does.
#[cfg(target_os = "linux")]
#[test]
fn a_bookmark_on_a_bad_sector_is_lost_and_can_be_set_again() {
    let disk = Disk::new(1);
    let log = disk.store().open_log().unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", disk.path("store/log/bookmark")).unwrap();
    assert_eq!(log.reader().bookmark().unwrap(), None);
    log.reader().set_bookmark(1..2).unwrap();
    assert_eq!(log.reader().bookmark().unwrap(), Some(1..2));
}
