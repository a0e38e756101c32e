//! The file that holds the [`Testimony`], which shows at a start whether the disk has gone back.
//!
//! It is never synced, so it is believed only within the boot that wrote it. It should be in memory, where no copy of a
//! disk includes it, and in case it is not, no copy of it is believed. Such places are open to every user, so it is believed
//! only if nobody else can have written it. A file that fails any of this says nothing, which costs only time: the validator
//! doubts its disk.
//!
//! A witness that the validator has run without would vouch for the disk as it was before. So none that could be believed
//! later is left behind: it is blanked, or else the validator does not start.

use crate::{Config, Error, system::halt};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Digest, Millis, Network, Position, decode, encode};
use lantern_validator_rules::Testimony;
use rustix::{
    fs::{OFlags, fstatfs},
    process::geteuid,
    time::{ClockId, clock_gettime},
};
use std::{
    fs::{self, File, Metadata, TryLockError},
    io,
    os::unix::fs::{FileExt as _, MetadataExt as _, OpenOptionsExt as _},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

/// The unit makes this folder for it.
const OWN_FOLDER: &str = "/run/lantern";
const SHARED_FOLDER: &str = "/dev/shm";

/// What Linux calls tmpfs and ramfs.
const IN_MEMORY: [i128; 2] = [0x0102_1994, 0x8584_58f6];

/// The kernel draws this at each boot.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The file is a seal, a length and the [`Contents`], padded to this. One small write replaces it, so a kill cannot tear it.
const SIZE: usize = 128;

/// How far the file's time may be from the one that it holds. Some file systems keep whole seconds.
const WRITE_SLACK: Millis = 2_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Contents {
    testimony: Testimony,
    /// Anything but zero if a validator has run with this file since the boot.
    has_run: u64,
    /// When this was written. A copy that is put back into the very same file gives that a later time.
    written_at: Millis,
}

pub(crate) struct WitnessFile {
    pub path: PathBuf,
    /// The file, and what its contents are sealed with: a hash of the store's owner, this boot and this very file.
    open: Option<(File, Digest)>,
    contents: Contents,
}

impl WitnessFile {
    /// Opens the witness of `owner`'s store, and locks it against other processes.
    pub fn open(config: &Config, network: &Network, owner: Digest) -> Result<Self, Error> {
        let store = std::path::absolute(&config.store)?;
        let store = fs::canonicalize(&store).unwrap_or(store);
        let (path, earlier) = match &config.witness {
            Some(path) => (path.clone(), None),
            None => usual_paths(network, owner, &store),
        };
        let folder = fs::canonicalize(std::path::absolute(&path)?.with_file_name(""));
        if folder.is_ok_and(|folder| folder.starts_with(&store)) {
            return Err(Error::Witness(
                path,
                "it is inside the store, and would go back with it",
            ));
        }

        let mut witness = Self::at(path, owner)?;
        if let Some(earlier) = earlier.filter(|earlier| is_ours(earlier).unwrap_or(false)) {
            witness.take_over(Self::at(earlier, owner)?);
        }
        if !network.genesis().test {
            witness.vouch_only_from_memory()?;
        }
        Ok(witness)
    }

    /// A file system on a disk can be rolled back with no reboot. A witness there may still show that the store is old.
    fn vouch_only_from_memory(&mut self) -> io::Result<()> {
        if let Some((file, _)) = &self.open
            && let Testimony::Seen { synced, written } = &mut self.contents.testimony
            && !IN_MEMORY.contains(&i128::from(fstatfs(file)?.f_type))
        {
            tracing::warn!(
                path = %self.path.display(),
                "the witness is not in memory, so this start counts as a reboot; put it in a tmpfs, such as /run"
            );
            *written = Position {
                index: 0,
                ..*synced
            };
        }
        Ok(())
    }

    fn at(path: PathBuf, owner: Digest) -> Result<Self, Error> {
        let mut witness = Self {
            path,
            open: None,
            contents: Contents::default(),
        };
        let problem = match witness.read(owner) {
            Ok(()) => return Ok(witness),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                "another process with this key has it open"
            }
            Err(error) if is_ours(&witness.path).unwrap_or(true) => {
                tracing::error!(path = %witness.path.display(), %error, "cannot read the witness");
                "it cannot be read, and could later vouch for an old disk; mend that, or delete it"
            }
            Err(error) => {
                tracing::warn!(
                    path = %witness.path.display(), %error,
                    "there can be no witness, so every start will doubt the disk; set `witness` to a file of this user's own"
                );
                return Ok(witness);
            }
        };
        Err(Error::Witness(witness.path, problem))
    }

    /// Moves in what was left in the shared folder before ours was there, as by `lantern init` before the unit's first start.
    /// If both say something, the key has run without one of them, so neither is believed.
    fn take_over(&mut self, mut earlier: Self) {
        let theirs = earlier.testimony();
        self.contents.has_run |= earlier.contents.has_run;
        match (self.testimony(), theirs) {
            (_, Testimony::Nothing) => {}
            (Testimony::Nothing, _) => {
                earlier.keep(Testimony::Nothing);
                self.keep(theirs);
            }
            _ => {
                self.keep(Testimony::Nothing);
                earlier.keep(Testimony::Nothing);
            }
        }
    }

    /// For whatever runs no rules.
    pub fn none() -> Self {
        Self {
            path: PathBuf::new(),
            open: None,
            contents: Contents::default(),
        }
    }

    fn read(&mut self, owner: Digest) -> io::Result<()> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
            .open(&self.path)?;
        let about = file.metadata()?;
        let key = Digest::of(&[&owner.0, &identity(&about), &fs::read(BOOT_ID)?]);
        if !is_private(&about) {
            silence(&file, key)?;
            return Err(io::Error::other("it is not this user's alone"));
        }
        if ![0, SIZE as u64].contains(&about.len()) {
            return Err(io::Error::other("it holds something else"));
        }
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::ErrorKind::WouldBlock.into(),
            TryLockError::Error(error) => error,
        })?;

        // A new file takes its room now, so that no later write can fail for lack of it.
        let mut bytes = [0; SIZE];
        match about.len() {
            0 => file.write_all_at(&bytes, 0)?,
            _ => file.read_exact_at(&mut bytes, 0)?,
        }
        // Only a write sets both times. After any other change, as of its name, mode or owner, it may have been out of reach.
        let is_changed = (about.ctime(), about.ctime_nsec()) != (about.mtime(), about.mtime_nsec());
        let found = unseal(key, &bytes);
        let modified = millis(about.mtime(), about.mtime_nsec());
        let is_copy = found.is_some_and(|found| modified.abs_diff(found.written_at) > WRITE_SLACK);
        let mut contents = found.unwrap_or_default();
        if is_changed || is_copy {
            // It still shows that the key has run since the boot.
            contents.testimony = Testimony::Nothing;
            write(&file, key, contents)?;
        }
        (self.open, self.contents) = (Some((file, key)), contents);
        Ok(())
    }

    /// Whether what it is told will outlive this process.
    pub fn is_kept(&self) -> bool {
        self.open.is_some()
    }

    pub fn testimony(&self) -> Testimony {
        self.contents.testimony
    }

    /// Whether the key has run on this machine since the boot.
    pub fn has_run(&self) -> bool {
        self.contents.has_run != 0
    }

    pub fn note_run(&mut self) {
        self.contents.has_run = 1;
        self.keep(self.testimony());
    }

    /// Replaces the testimony, or ends the process: one that is out of date could vouch for an old disk.
    pub fn keep(&mut self, testimony: Testimony) {
        self.contents.testimony = testimony;
        if let Some((file, key)) = &self.open
            && let Err(error) = write(file, *key, self.contents)
        {
            halt(lantern_store::Error::of(&self.path, error));
        }
    }
}

/// Writes `contents` with the time of the write, and again if we were held up between the two.
fn write(file: &File, key: Digest, mut contents: Contents) -> io::Result<()> {
    loop {
        contents.written_at = kernel_time();
        file.write_all_at(&seal(key, contents), 0)?;
        if kernel_time().abs_diff(contents.written_at) <= WRITE_SLACK / 4 {
            return Ok(());
        }
    }
}

/// The clock that files are dated by. This bypasses the C library, whose clock a fault test may have moved.
fn kernel_time() -> Millis {
    let now = clock_gettime(ClockId::Realtime);
    millis(now.tv_sec, now.tv_nsec)
}

fn millis(seconds: i64, nanoseconds: i64) -> Millis {
    (seconds.saturating_mul(1_000)).saturating_add(nanoseconds / 1_000_000) as Millis
}

/// It is named for the key and not for the store, so that a copy in another folder answers to the same witness. But test
/// networks are founded again and again with the same keys, so there the store's place counts too.
///
/// Returns where it is, and where it would have been before our own folder was made.
fn usual_paths(network: &Network, owner: Digest, store: &Path) -> (PathBuf, Option<PathBuf>) {
    let user = geteuid().as_raw();
    let place = match network.genesis().test {
        true => store.as_os_str().as_encoded_bytes(),
        false => &[],
    };
    let name = Digest::of(&[&owner.0, &user.to_le_bytes(), place]);
    let [own, shared] = [OWN_FOLDER, SHARED_FOLDER]
        .map(|folder| Path::new(folder).join(format!("lantern-{name}.witness")));
    match has_own_folder(user) {
        true => (own, Some(shared)),
        false => (shared, None),
    }
}

fn has_own_folder(user: u32) -> bool {
    fs::metadata(OWN_FOLDER).is_ok_and(|folder| folder.uid() == user)
}

/// The folder of the witness, for a validator that runs as `user`.
pub(crate) fn folder(config: &Config, user: u32) -> PathBuf {
    match &config.witness {
        Some(path) => path.with_file_name("."),
        None if has_own_folder(user) => OWN_FOLDER.into(),
        None => SHARED_FOLDER.into(),
    }
}

fn is_private(about: &Metadata) -> bool {
    let is_ours = about.uid() == geteuid().as_raw() && about.mode() & 0o077 == 0;
    is_ours && about.is_file() && about.nlink() == 1
}

/// Whether there is a file at `path` that could be believed as it is.
fn is_ours(path: &Path) -> io::Result<bool> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match fs::symlink_metadata(path) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
        about => about.map(|about| is_private(&about) && about.len() == SIZE as u64),
    }
}

/// What tells a file from its copies. A deleted file's number is soon used again, so its time of birth counts too, if that is kept.
pub(crate) fn identity(about: &Metadata) -> Vec<u8> {
    let born = (about.created().ok()).and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    encode(&(about.ino(), born.unwrap_or_default().as_nanos()))
}

/// Blanks a witness that we are about to run without, if that is what `file` is. It would vouch for the disk as it is now.
fn silence(file: &File, key: Digest) -> io::Result<()> {
    let mut bytes = [0; SIZE];
    if file.read_exact_at(&mut bytes, 0).is_ok() && unseal(key, &bytes).is_some() {
        file.write_all_at(&[0; SIZE], 0)?;
    }
    Ok(())
}

fn seal(key: Digest, contents: Contents) -> Vec<u8> {
    let body = encode(&contents);
    let seal = Digest::of(&[&key.0, &body]);
    let mut bytes = [&seal.0[..], &[body.len() as u8], &body].concat();
    bytes.resize(SIZE, 0);
    bytes
}

fn unseal(key: Digest, bytes: &[u8; SIZE]) -> Option<Contents> {
    let (&length, rest) = bytes[size_of::<Digest>()..].split_first()?;
    let contents = decode(rest.get(..length.into())?).ok()?;
    (seal(key, contents) == bytes).then_some(contents)
}

#[test]
fn a_testimony_is_believed_only_by_the_owner_and_the_boot_that_wrote_it() {
    let (ours, another) = (Digest([1; 32]), Digest([2; 32]));
    let contents = Contents {
        testimony: Testimony::Word(7),
        has_run: 1,
        written_at: 2,
    };
    let bytes = seal(ours, contents).try_into().unwrap();
    assert_eq!(unseal(ours, &bytes), Some(contents));
    assert_eq!(unseal(another, &bytes), None);
    assert_eq!(unseal(ours, &[0; SIZE]), None);
}

#[cfg(target_os = "linux")]
#[test]
fn a_word_that_was_left_before_our_folder_was_made_is_used_once() {
    let folder = tempfile::TempDir::new().unwrap();
    let at = |name| WitnessFile::at(folder.path().join(name), Digest([1; 32])).unwrap();
    let start = || {
        let mut own = at("own");
        own.take_over(at("shared"));
        own.testimony()
    };
    at("shared").keep(Testimony::Word(1));
    assert_eq!([start(), start()], [Testimony::Word(1); 2]);
    assert_eq!(at("shared").testimony(), Testimony::Nothing);

    at("shared").keep(Testimony::Word(2));
    assert_eq!([start(), start()], [Testimony::Nothing; 2]);
}

/// Or a second `lantern init` would give its word for a key that has voted.
#[cfg(target_os = "linux")]
#[test]
fn a_witness_that_is_no_longer_believed_still_shows_that_the_key_has_run() {
    let folder = tempfile::TempDir::new().unwrap();
    let path = folder.path().join("witness");
    let open = || WitnessFile::at(path.clone(), Digest([1; 32])).unwrap();
    open().note_run();
    open().keep(Testimony::Word(1));
    assert_eq!(open().testimony(), Testimony::Word(1));

    File::open(&path).unwrap().set_modified(UNIX_EPOCH).unwrap();
    for _ in 0..2 {
        let witness = open();
        assert_eq!(witness.testimony(), Testimony::Nothing);
        assert!(witness.has_run());
    }
}
