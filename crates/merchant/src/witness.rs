//! The witness: what a machine remembers of a send log, outside its disk, until it next boots.
//!
//! A snapshot takes the log back with the database, and nothing on that disk can show it. So each log's *mark*, a
//! number that grows with all that is logged, is also kept in memory, where a killed process leaves it intact. It is
//! noted before each write, and again after the sync. A whole log's mark is one of those two, or between them.
//!
//! A witness is never synced, so it is believed only within the boot that wrote it. No copy of it is believed, nor
//! one that another user could have written. A backup may be written back into the very same file, so each write also
//! holds its own time, which must be the file's. Validators keep one for the same reason (`docs/design.md#old-disks`).

use crate::{Config, private_file::open_private, tail::Tail};
use lantern_protocol::Digest;
use rustix::process::geteuid;
use std::{
    env,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt as _, MetadataExt as _},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

/// A container has this folder as a volume.
const OWN_FOLDER: &str = "/run/lantern";
/// The package's unit has this one, and a command in a shell is not told so.
const UNIT_FOLDER: &str = "/run/lantern-merchant";
const SHARED_FOLDER: &str = "/dev/shm";

/// The kernel draws this at each boot.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// How many digits a number is written with. The file is one line: the two marks with the time between them, the place
/// and the seal. So one write changes either mark together with the time.
const DIGITS: usize = 20;

/// How many whole seconds a file's time may be later than the time that it holds.
const LAG: i64 = 1;

/// What a witness says of its log.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    /// It holds all that was ever logged.
    Whole,
    /// It has gone back.
    Old,
    /// There is no witness, as after a reboot, or the log was written without it.
    Unknown,
}

/// What a witness held at one moment.
pub struct Testimony {
    synced: u64,
    begun: u64,
    place: String,
}

impl Verdict {
    /// Judges a `mark` that was read between two testimonies. Another process may be writing that log.
    pub fn of(before: Option<Testimony>, mark: u64, after: Option<Testimony>) -> Self {
        match (before, after) {
            (Some(before), _) if mark < before.synced => Self::Old,
            (Some(_), Some(after)) if mark <= after.begun => Self::Whole,
            _ => Self::Unknown,
        }
    }
}

/// The witnesses of the logs in one folder.
#[derive(Clone)]
pub struct Witnesses {
    folder: PathBuf,
    /// What each file's name starts with. Its instance's id follows.
    prefix: String,
    /// Stands for the account and the logs' folder.
    place: String,
}

impl Witnesses {
    pub fn of(logs: &Path, config: &Config) -> Self {
        let user = geteuid().as_raw();
        let usual = || {
            if fs::metadata(UNIT_FOLDER).is_ok_and(|folder| folder.uid() == user) {
                return UNIT_FOLDER.into();
            }
            // In a container that is run as root, it is still the only place that outlasts a restart.
            let is_ours =
                fs::metadata(OWN_FOLDER).is_ok_and(|folder| folder.uid() == user || user == 0);
            if is_ours { OWN_FOLDER } else { SHARED_FOLDER }.into()
        };
        // systemd lists a unit's folders with colons between them.
        let of_unit = || env::split_paths(&env::var_os("RUNTIME_DIRECTORY")?).next();
        let logs = std::path::absolute(logs).unwrap_or_else(|_| logs.into());
        let account = config.account.to_string();
        Self {
            folder: config
                .witnesses
                .clone()
                .or_else(of_unit)
                .unwrap_or_else(usual),
            prefix: format!("lantern-merchant-{user}-"),
            place: Digest::of(&[account.as_bytes(), logs.as_os_str().as_encoded_bytes()])
                .to_string(),
        }
    }

    pub fn path(&self, instance: &str) -> PathBuf {
        let path = self.folder.join(format!("{}{instance}", self.prefix));
        std::path::absolute(&path).unwrap_or(path)
    }

    /// As [`Self::path`], through no link. A link may lead elsewhere at the next start.
    pub fn real_path(&self, instance: &str) -> PathBuf {
        match fs::canonicalize(&self.folder) {
            Ok(folder) => folder.join(format!("{}{instance}", self.prefix)),
            Err(_) => self.path(instance),
        }
    }

    /// Where the tail of the log of `instance` is. A copy of that log in another folder has a tail of its own.
    pub fn tail(&self, instance: &str) -> Tail {
        let path = |age| {
            let name = format!("tail-{age}-{:.16}-{}{instance}", self.place, self.prefix);
            self.folder.join(name)
        };
        Tail {
            older: path("older"),
            newer: path("newer"),
        }
    }

    /// What starts the name of each file that says that the log of `instance` knows of another. They go with its tail.
    fn notes_of(&self, instance: &str) -> String {
        format!("tail-knows-{}{instance}+", self.prefix)
    }

    /// Notes that the log of `instance` knows of `other`. That does not move its mark, so nothing else would show the loss.
    pub fn note_instance(&self, instance: &str, other: &str) -> io::Result<()> {
        open_private(&self.folder.join(self.notes_of(instance) + other), true).map(drop)
    }

    /// Every instance that the log of `instance` has noted since the boot.
    pub fn known_to(&self, instance: &str) -> Vec<String> {
        let start = self.notes_of(instance);
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let id_in = |file: fs::DirEntry| {
            let id = file.file_name().to_str()?.strip_prefix(&start)?.to_owned();
            open_private(&file.path(), false).ok().map(|_| id)
        };
        files.filter_map(id_in).collect()
    }

    fn absence_path(&self, instance: &str, other: &str) -> PathBuf {
        let name = format!("tail-absent-{}{instance}+{other}", self.prefix);
        self.folder.join(name)
    }

    /// Notes which `absence` of `other` the log of `instance` has. It is empty for none. That does not move its mark either.
    pub fn note_absence(&self, instance: &str, other: &str, absence: &str) -> io::Result<()> {
        let file = open_private(&self.absence_path(instance, other), true)?;
        file.set_len(0)?;
        file.write_all_at(absence.as_bytes(), 0)
    }

    /// What the log of `instance` last noted of the absence of `other`, if it has done so since the boot.
    pub fn absence(&self, instance: &str, other: &str) -> Option<String> {
        let file = open_private(&self.absence_path(instance, other), false).ok()?;
        io::read_to_string(file).ok()
    }

    fn return_path(&self, instance: &str) -> PathBuf {
        let name = format!("tail-returned-{}{instance}", self.prefix);
        self.folder.join(name)
    }

    /// Notes whether another may still take `instance` for absent. Nor does that move its mark.
    pub fn note_return(&self, instance: &str, has_returned: bool) -> io::Result<()> {
        match has_returned {
            true => open_private(&self.return_path(instance), true).map(drop),
            false => fs::remove_file(self.return_path(instance)),
        }
    }

    pub fn has_returned(&self, instance: &str) -> bool {
        open_private(&self.return_path(instance), false).is_ok()
    }

    /// What the witness of `instance` says, if it can be believed.
    pub fn testimony(&self, instance: &str) -> Option<Testimony> {
        let (file, seal) = self.open(instance, false).ok()?;
        // First, since another process may be writing.
        let changed = file.metadata().ok()?.ctime();
        let text = io::read_to_string(file).ok()?;
        let [synced, time, begun, place, found] = text.split(' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        let is_untouched = changed - LAG <= time.parse().ok()?;
        (found == seal && is_untouched).then_some(Testimony {
            synced: synced.parse().ok()?,
            begun: begun.parse().ok()?,
            place: place.into(),
        })
    }

    /// Whether the log of `instance` was last written here, and had then reached just `mark`.
    pub fn ended_at(&self, instance: &str, mark: u64) -> bool {
        self.testimony(instance)
            .is_some_and(|it| it.place == self.place && [it.synced, it.begun].contains(&mark))
    }

    /// Every instance that has kept its log here since the boot. A snapshot from before its first start lacks that log.
    pub fn instances(&self) -> Vec<String> {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let names = files.filter_map(|file| file.file_name().into_string().ok());
        let ids = names.filter_map(|name| Some(name.strip_prefix(&self.prefix)?.to_owned()));
        let is_here = |id: &String| self.testimony(id).is_some_and(|it| it.place == self.place);
        ids.filter(is_here).collect()
    }

    /// Has the witness of `instance` vouch for a log at `mark`.
    pub fn begin(&self, instance: &str, mark: u64) -> io::Result<Witness> {
        let (file, seal) = self.open(instance, true)?;
        let clock = tempfile::tempfile_in(&self.folder)?;
        let witness = Witness { file, clock };
        let place = &self.place;
        let text = |time| format!("{mark:0DIGITS$} {time:0DIGITS$} {mark:0DIGITS$} {place} {seal}");
        witness.note(0, text)?;
        Ok(witness)
    }

    /// Deletes the witness of an `instance` that is about to run without it, or it would vouch for the disk as it is
    /// today. Another user's file is never believed, so that may stay.
    pub fn discard(&self, instance: &str) -> io::Result<()> {
        use io::ErrorKind::{NotADirectory, NotFound};
        let path = self.path(instance);
        let may_be_ours = || match fs::symlink_metadata(&path) {
            Ok(about) => about.is_file() && about.uid() == geteuid().as_raw(),
            Err(error) => !matches!(error.kind(), NotFound | NotADirectory),
        };
        match fs::remove_file(&path) {
            Err(error) if may_be_ours() => Err(io::Error::other(format!(
                "its witness, {}, can be neither written nor deleted, and could later vouch for an old disk: {error}",
                path.display()
            ))),
            _ => Ok(()),
        }
    }

    /// Deletes the witness that `instance` had at `earlier`, if that is elsewhere. It will not hear of what is logged
    /// from now on, so it would vouch for the disk as it is today.
    pub fn supersede(&self, instance: &str, earlier: &Path) -> io::Result<()> {
        let file_at = |path: &Path| {
            fs::symlink_metadata(path)
                .ok()
                .map(|it| (it.dev(), it.ino()))
        };
        let old = file_at(earlier);
        if old.is_none() || old == file_at(&self.path(instance)) {
            return Ok(());
        }
        fs::remove_file(earlier).map_err(|error| {
            io::Error::other(format!(
                "its old witness, {}, must be deleted: {error}",
                earlier.display()
            ))
        })
    }

    /// The file, and its seal, which stands for this boot and this very file.
    fn open(&self, instance: &str, may_create: bool) -> io::Result<(File, String)> {
        let file = open_private(&self.path(instance), may_create)?;
        let about = file.metadata()?;
        let born = (about.created().ok()).and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        let seal = Digest::of(&[
            &about.ino().to_le_bytes(),
            &born.unwrap_or_default().as_nanos().to_le_bytes(),
            &fs::read(BOOT_ID)?,
        ]);
        Ok((file, seal.to_string()))
    }
}

/// The witness of a log that is being written.
pub struct Witness {
    file: File,
    /// A file with no name, whose time shows the file system's clock. This process's own may differ.
    clock: File,
}

impl Witness {
    /// Call this before the write that takes the log to `mark`.
    pub fn expect(&self, mark: u64) -> io::Result<()> {
        self.note(DIGITS + 1, |time| {
            format!("{time:0DIGITS$} {mark:0DIGITS$}")
        })
    }

    /// Call this after its sync, and before anything rests on it.
    pub fn confirm(&self, mark: u64) -> io::Result<()> {
        self.note(0, |time| format!("{mark:0DIGITS$} {time:0DIGITS$}"))
    }

    /// Writes the `text` for the present time, and again if a pause has made that stale.
    fn note(&self, offset: usize, text: impl Fn(i64) -> String) -> io::Result<()> {
        loop {
            self.clock.write_all_at(&[0], 0)?;
            let time = self.clock.metadata()?.ctime();
            self.file
                .write_all_at(text(time).as_bytes(), offset as u64)?;
            if self.file.metadata()?.ctime() - LAG <= time {
                return Ok(());
            }
        }
    }
}
