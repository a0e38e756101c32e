//! The send log: what this instance has sent and written, kept on its own disk, apart from the database. A service
//! that names a table keeps the same entries there instead (`books/table.rs`).
//!
//! **A signed transfer leaves this instance only after it is in the log,** and a write to the books is acknowledged
//! only after its [`Entry`] is. So if the database forgets either, the log still has it (`books/recall.rs`).
//!
//! Only the last run is kept, since a run is signed only when all before it are certified. Entries are lines of JSON,
//! each at a *position* that is never used again. A line goes in the file for the stretch in which it starts, so
//! that files which are older than every backup can be deleted.
//!
//! A snapshot of the disk takes the log back too. Its witness (`witness.rs`) shows that, and its tail (`tail.rs`) may
//! bring back what was lost. Hashes show damage (`send_log/chain.rs`).

mod chain;
mod entry;
mod files;

pub use chain::Cursor;
pub use entry::{Beginning, Entry, LoggedLink, Opening, Received, Switch};

use crate::{
    Error, Payout,
    halt_marks::HaltMark,
    records::Instance,
    tail::Echo,
    witness::{Verdict, Witness, Witnesses},
};
use chain::Stretch;
use files::{
    STRETCH, draft, entries_file, holds, open_entries, read_if_there, remove, replace, stretches,
    write_at,
};
use lantern_protocol::{Digest, SignedTransfer, decode, encode};
use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs::{self, File},
    io,
    os::unix::{
        ffi::OsStringExt as _,
        fs::{FileExt as _, MetadataExt as _, OpenOptionsExt as _},
    },
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};
use tokio::{sync::Mutex, task::spawn_blocking};

const ID: &str = "id";
/// What follows the name in that file. It is not UTF-8, so that releases which would misread the entries refuse the log.
const VERSION: [u8; 2] = [0xff, 1];
const RUN: &str = "last-run";
/// Says which file `id` was when the log was last used. A copy of the folder has another.
const ORIGINAL: &str = "original";
/// Says where its witness is, once the log has had one. Until then, the lack of one is no sign of a reboot.
const WITNESSED: &str = "witnessed";
/// Is there until an older instance's log has noted this one (`books/absences.rs`).
const STRANGER: &str = "stranger";
/// Is there from when it finds that it was called absent, until every other instance has checked in.
const RETURNED: &str = "returned";
/// For each instance that this one has seen to be absent, that absence's id (`books/absences.rs`).
const ABSENCES: &str = "absent-";
/// Is there once the log has been seen to go back (`books/losses.rs`).
const WENT_BACK: &str = "went-back";
/// Is there from before the tail is copied back, which hides that the log was old, until the books have noted that.
const MENDED: &str = "mended";
/// What that file holds once the tail has brought back everything.
const IN_FULL: &[u8] = b"in full";
/// An empty file for each instance that has been seen. Another process may add its own.
const NOTES: &str = "knows-";
/// The position below which entries may be missing, since the log once went back and the books did not.
const GAP: &str = "gap-below";
/// Where payouts that were cancelled went, before there were entries.
const OLD_CANCELLATIONS: &str = "cancelled.jsonl";

/// One instance's log, which is a folder.
#[derive(Clone)]
pub struct SendLog {
    folder: PathBuf,
    instance: String,
    run: Vec<SignedTransfer>,
    /// The position after the last entry.
    end: u64,
    /// The hash of the last line, if this is the instance's own log.
    last: chain::Hash,
    /// The last entry and its position, until it is on the disk.
    unwritten: Option<(u64, String)>,
    /// How many bytes the disk refused, if the last run could not be written.
    refused: Option<usize>,
    /// Whether its folder is a copy, such as a backup, of one that may have gone on without it.
    pub is_copy: bool,
    /// What its witness said when it was opened, and where it then ended.
    pub verdict: Verdict,
    pub first_end: u64,
    /// Whether it was old, and its tail has brought back all that it had lost.
    pub is_mended: bool,
    /// Whether it has ever had a witness.
    pub was_witnessed: bool,
    witnesses: Witnesses,
    witness: Option<Arc<Witness>>,
    /// Held by the thread that writes. That goes on if its caller is dropped, and must not undo the next write.
    writing: Arc<Mutex<()>>,
    /// Whether a restore could leave no trace of its instance.
    pub is_stranger: bool,
    /// Whether another instance may still take it for absent.
    pub has_returned: bool,
    /// What this process last logged of each.
    pub switch: Option<Switch>,
    pub instances: Vec<String>,
}

impl SendLog {
    /// Opens the log in `folder`, or starts one.
    pub fn open(folder: PathBuf, witnesses: Witnesses) -> Result<Self, Error> {
        let open = || {
            if !folder.join(ID).exists() {
                fs::create_dir_all(&folder)?;
                replace(&folder, RUN, &run_file(&[]))?;
                replace(&folder, STRANGER, &[])?;
                let id = hex::encode(rand::random::<[u8; 4]>());
                replace(&folder, ID, id.as_bytes())?;
                for parent in fs::canonicalize(&folder)?.ancestors().skip(1).take(2) {
                    File::open(parent)?.sync_all()?;
                }
            }
            let mut log = Self::load(&folder, witnesses)?;
            stamp(&folder)?;
            match log.verdict {
                Verdict::Whole => log.witness = log.new_witness()?,
                Verdict::Old => log.mend()?,
                // Its positions may be used again.
                Verdict::Unknown => log.witnesses.tail(&log.instance).clear(),
            }
            log.last = chain::resume(&folder)?;
            if fs::read(folder.join(RUN))? == encode(&log.run) {
                replace(&folder, RUN, &run_file(&log.run))?;
            }
            Ok(log)
        };
        open().map_err(|error| Error::SendLog(folder.clone(), error))
    }

    fn load(folder: &Path, witnesses: Witnesses) -> io::Result<Self> {
        let name = folder.file_name().unwrap_or_default().display();
        let instance = format!("{name}-{}", read_id(folder)?);
        let was_witnessed = folder.join(WITNESSED).exists();
        let before = witnesses.testimony(&instance);

        let run = read_run(&fs::read(folder.join(RUN))?);
        let has_lost_run = run.is_none();

        let identity = identity(folder)?;
        let mut end = 0;
        for start in stretches(folder)? {
            end = end.max(start + fs::metadata(entries_file(folder, start))?.len());
        }
        let after = witnesses.testimony(&instance);
        let has_returned = folder.join(RETURNED).exists() || witnesses.has_returned(&instance);
        let mut log = Self {
            instance,
            folder: folder.into(),
            run: run.unwrap_or_default(),
            end,
            last: chain::BEGINNING,
            unwritten: None,
            refused: None,
            is_copy: read_if_there(&folder.join(ORIGINAL))?.is_some_and(|noted| noted != identity),
            verdict: Verdict::Unknown,
            first_end: end,
            is_mended: false,
            was_witnessed,
            witnesses,
            witness: None,
            writing: Arc::default(),
            is_stranger: folder.join(STRANGER).exists(),
            has_returned,
            switch: None,
            instances: Vec::new(),
        };
        log.verdict = Verdict::of(before, log.mark(), after);
        if has_lost_run || folder.join(MENDED).try_exists()? {
            log.verdict = Verdict::Old;
        }
        Ok(log)
    }

    /// Copies back from the tail what this log has lost. It still counts as old.
    fn mend(&mut self) -> io::Result<()> {
        let folder = &self.folder.clone();
        // What an earlier start copied would hide the hole that it came upon.
        let may_be_whole = read_if_there(&folder.join(MENDED))?.is_none_or(|it| it == IN_FULL);
        replace(folder, MENDED, &[])?;
        let tail = self.witnesses.tail(&self.instance);
        let mut written = BTreeSet::new();
        let mut last_run = None;
        // How far the tail leads, with no hole, from a line that the log still has.
        let mut reached = None;
        for echo in lines(&tail.read()) {
            match echo {
                Echo::Entry(position, line) if self.end < position + line.len() as u64 => {
                    reached = (reached == Some(position)).then_some(position + line.len() as u64);
                    if self.end < position {
                        replace(folder, GAP, &position.to_le_bytes())?;
                    }
                    let file = open_entries(folder, position)?;
                    file.write_all_at(line.as_bytes(), position % STRETCH)?;
                    written.insert(position / STRETCH);
                    self.end = position + line.len() as u64;
                }
                Echo::Entry(position, line) => {
                    let end = position + line.len() as u64;
                    let is_kept = end <= self.first_end && holds(folder, position, &line);
                    reached = is_kept.then_some(end);
                }
                Echo::Run(run) => last_run = hex::decode(run).ok(),
                Echo::Break => reached = None,
            }
        }
        for stretch in written {
            open_entries(folder, stretch * STRETCH)?.sync_data()?;
        }
        self.first_end = self.end;

        let run: Option<Vec<SignedTransfer>> = last_run.and_then(|run| decode(&run).ok());
        if let Some(run) = run.filter(|run| self.is_news(run)) {
            replace(folder, RUN, &run_file(&run))?;
            self.run = run;
        }

        self.is_mended = may_be_whole
            && reached == Some(self.end)
            && self.witnesses.ended_at(&self.instance, self.mark());
        if self.is_mended {
            replace(folder, MENDED, IN_FULL)?;
        } else if tail.add(&Echo::Break).is_err() {
            tail.clear();
        }
        Ok(())
    }

    /// Grows with each entry and each run.
    fn mark(&self) -> u64 {
        self.end + self.sent_below()
    }

    fn new_witness(&self) -> io::Result<Option<Arc<Witness>>> {
        let begin = || self.witnesses.begin(&self.instance, self.mark());
        // The tail may have taken the last of the room, and matters less.
        let witness = begin().or_else(|_| {
            self.witnesses.tail(&self.instance).clear();
            begin()
        });
        if let Err(error) = &witness {
            self.witnesses.discard(&self.instance)?;
            tracing::warn!(
                path = %self.witnesses.path(&self.instance).display(), %error,
                "there can be no witness, so each start is taken for a reboot; set `witnesses` to a folder in memory"
            );
        }
        Ok(witness.ok().map(Arc::new))
    }

    /// The logs that lie beside this one, under other names.
    pub async fn neighbours(&self) -> Result<Vec<Self>, Error> {
        let parent = self.folder.parent().unwrap_or(&self.folder);
        let logs = self.others_in(parent.into()).await?;
        for log in &logs {
            log.on_disk(chain::resume).await?;
        }
        Ok(logs)
    }

    /// The halts that a command has left beside this log.
    pub async fn halt_marks(&self) -> Result<Vec<HaltMark>, Error> {
        self.on_disk(|folder| HaltMark::all_in(folder.parent().unwrap_or(folder)))
            .await
    }

    /// The logs in `parent`, but for this one.
    pub async fn others_in(&self, parent: PathBuf) -> Result<Vec<Self>, Error> {
        let witnesses = self.witnesses.clone();
        self.on_disk(move |own| {
            let mut logs = Vec::new();
            for folder in fs::read_dir(parent)? {
                let folder = folder?.path();
                if folder != own && folder.join(ID).exists() {
                    logs.push(Self::load(&folder, witnesses.clone())?);
                }
            }
            Ok(logs)
        })
        .await
    }

    /// Whether the disk has less than this process has logged.
    pub async fn has_shrunk(&self) -> Result<bool, Error> {
        let witnesses = self.witnesses.clone();
        let found = self.on_disk(|folder| Self::load(folder, witnesses)).await?;
        Ok(found.mark() < self.mark())
    }

    /// Takes this folder for the original from now on, and for whole.
    pub async fn adopt_folder(&mut self) -> Result<(), Error> {
        if self.verdict != Verdict::Whole {
            let witness = self.new_witness();
            self.witness = witness.map_err(|error| Error::SendLog(self.folder.clone(), error))?;
        }
        let (witnesses, instance) = (self.witnesses.clone(), self.instance.clone());
        self.on_disk(move |folder| {
            let place = witnesses.real_path(&instance).into_os_string().into_vec();
            let earlier = read_if_there(&folder.join(WITNESSED))?;
            if earlier.as_ref() != Some(&place) {
                let earlier = OsString::from_vec(earlier.unwrap_or_default());
                witnesses.supersede(&instance, earlier.as_ref())?;
                replace(folder, WITNESSED, &place)?;
            }
            if folder.join(MENDED).try_exists()? {
                remove(folder, MENDED)?;
            }
            replace(folder, ORIGINAL, &identity(folder)?)
        })
        .await
    }

    /// Notes that the books have entries below `position` that this log has lost.
    pub async fn note_gap(&self, position: u64) -> Result<(), Error> {
        self.on_disk(move |folder| replace(folder, GAP, &position.to_le_bytes()))
            .await
    }

    /// Whether it may have lost an entry from `position` on.
    pub async fn has_gap_after(&self, position: u64) -> Result<bool, Error> {
        let noted = self
            .on_disk(|folder| read_if_there(&folder.join(GAP)))
            .await?;
        Ok(noted.is_some_and(|bytes| {
            decode(&bytes)
                .ok()
                .is_none_or(|below: u64| position < below)
        }))
    }

    /// Makes it durable that each of `instances` exists.
    pub async fn note_instances(&self, mut instances: Vec<String>) -> Result<(), Error> {
        instances.retain(|id| *id != self.instance);
        let (witnesses, own) = (self.witnesses.clone(), self.instance.clone());
        self.on_disk(move |folder| {
            for id in &instances {
                // As with the tail, a service that has no room for this still runs.
                witnesses.note_instance(&own, id).ok();
                let path = folder.join(format!("{NOTES}{id}"));
                File::options()
                    .append(true)
                    .create(true)
                    .mode(0o600)
                    .open(path)?;
            }
            if instances.is_empty() {
                Ok(())
            } else {
                File::open(folder)?.sync_all()
            }
        })
        .await
    }

    /// The instances that were ever noted here, and those that have a witness beside this log's.
    pub async fn noted_instances(&self) -> Result<Vec<String>, Error> {
        let (witnesses, own) = (self.witnesses.clone(), self.instance.clone());
        self.on_disk(move |folder| {
            let mut ids = witnesses.instances();
            ids.extend(witnesses.known_to(&own));
            for file in fs::read_dir(folder)? {
                let name = file?.file_name();
                ids.extend(name.to_string_lossy().strip_prefix(NOTES).map(String::from));
            }
            Ok(ids)
        })
        .await
    }

    /// Notes that an older log knows of this instance, or that there is none.
    pub async fn end_strangeness(&mut self) -> Result<(), Error> {
        if self.is_stranger {
            // If the file stays or comes back, the next start only has to find that out again.
            self.on_disk(|folder| Ok(fs::remove_file(folder.join(STRANGER)).is_ok()))
                .await?;
            self.is_stranger = false;
        }
        Ok(())
    }

    /// Makes it durable whether another instance may still take this one for absent.
    pub async fn set_returned(&mut self, has_returned: bool) -> Result<(), Error> {
        if self.has_returned != has_returned {
            let (witnesses, own) = (self.witnesses.clone(), self.instance.clone());
            self.on_disk(move |folder| {
                // As with the tail, a service that has no room for this still runs.
                witnesses.note_return(&own, has_returned).ok();
                match has_returned {
                    true => replace(folder, RETURNED, &[]),
                    false => remove(folder, RETURNED),
                }
            })
            .await?;
            self.has_returned = has_returned;
        }
        Ok(())
    }

    /// The id of each absence that is noted here, by its instance.
    pub async fn absences(&self) -> Result<BTreeMap<String, String>, Error> {
        let (witnesses, own) = (self.witnesses.clone(), self.instance.clone());
        self.on_disk(move |folder| {
            let mut absences = BTreeMap::new();
            for file in fs::read_dir(folder)? {
                let file = file?;
                if let Some(id) = file.file_name().to_string_lossy().strip_prefix(ABSENCES) {
                    let absence = fs::read_to_string(file.path())?;
                    if witnesses.absence(&own, id).is_none_or(|it| it == absence) {
                        absences.insert(id.into(), absence);
                    } else {
                        // An old disk has brought it back.
                        remove(folder, &format!("{ABSENCES}{id}"))?;
                    }
                }
            }
            Ok(absences)
        })
        .await
    }

    /// Makes the `absence` of `instance` durable, or its end.
    pub async fn note_absence(&self, instance: &str, absence: Option<String>) -> Result<(), Error> {
        let name = format!("{ABSENCES}{instance}");
        let (witnesses, own) = (self.witnesses.clone(), self.instance.clone());
        let other = instance.to_owned();
        self.on_disk(move |folder| {
            // As with the tail, a service that has no room for this still runs.
            let id = absence.as_deref().unwrap_or_default();
            witnesses.note_absence(&own, &other, id).ok();
            match absence {
                Some(absence) => replace(folder, &name, absence.as_bytes()),
                None => remove(folder, &name),
            }
        })
        .await
    }

    /// Whether it has ever been seen to go back, as it `has_now`.
    pub async fn went_back(&self, has_now: bool) -> Result<bool, Error> {
        self.on_disk(move |folder| {
            if has_now {
                replace(folder, WENT_BACK, &[])?;
            }
            folder.join(WENT_BACK).try_exists()
        })
        .await
    }

    /// Whether its instance holds the key.
    pub fn has_key(&self) -> bool {
        !self.instance.starts_with(Instance::KEYLESS)
    }

    /// The id of its instance. That has a random part, so that a new log cannot pass for one that was lost.
    pub fn instance(&self) -> &str {
        &self.instance
    }

    /// The position after the last entry.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// The last run that was sent.
    pub fn run(&self) -> &[SignedTransfer] {
        &self.run
    }

    /// The slot after the last that was ever sent.
    pub fn sent_below(&self) -> u64 {
        self.run.last().map_or(0, |last| last.transfer.sequence + 1)
    }

    /// Whether `run` differs from the last run in some slot. Sending it would then be an equivocation.
    pub fn contradicts(&self, run: &[SignedTransfer]) -> bool {
        let first = self.run.first().map_or(0, |first| first.transfer.sequence);
        run.iter().any(|SignedTransfer { transfer, .. }| {
            let offset = transfer.sequence.checked_sub(first);
            let sent = offset.and_then(|offset| self.run.get(offset as usize));
            sent.is_some_and(|sent| sent.transfer != *transfer)
        })
    }

    /// Whether `run` goes beyond the last run.
    fn is_news(&self, run: &[SignedTransfer]) -> bool {
        (run.iter()).any(|signed| signed.transfer.sequence >= self.sent_below())
    }

    /// Makes `run` durable, unless it is no later than the last. Call this before sending it.
    pub async fn record_run(&mut self, run: &[SignedTransfer]) -> Result<(), Error> {
        if !self.is_news(run) {
            return Ok(());
        }
        self.flush().await?;
        let bytes = run_file(run);
        self.refused = Some(bytes.len());
        let mark = self.end + run.last().map_or(0, |last| last.transfer.sequence + 1);
        let echo = Echo::Run(hex::encode(encode(&run.to_vec())));
        self.witnessed(mark, echo, move |folder| replace(folder, RUN, &bytes))
            .await?;
        self.refused = None;
        self.run = run.to_vec();
        Ok(())
    }

    /// Makes `line` durable at `position`, as the last entry. Call this before telling anyone of its
    /// write. If it fails or is dropped, [`Self::flush`] finishes it.
    pub async fn append(&mut self, position: u64, line: String) -> Result<(), Error> {
        self.end = position + line.len() as u64;
        if let Some((sealed, last)) = chain::seal(&line, position, self.last) {
            (self.unwritten, self.last) = (Some((position, sealed)), last);
            return self.flush().await;
        }

        // The books have kept it from before there were seals.
        self.unwritten = Some((position, line));
        self.flush().await?;
        self.last = self.on_disk(chain::resume).await?;
        Ok(())
    }

    /// Whether it ends in damage. A power cut can leave zeros for a line that was never synced.
    pub fn ends_in_damage(&self) -> bool {
        self.last == chain::BROKEN
    }

    /// As [`Self::append`], in place of a damaged line at `position`.
    pub async fn rewrite(&mut self, position: u64, line: String) -> Result<(), Error> {
        let before = move |folder: &Path| chain::resume_at(folder, position);
        self.last = self.on_disk(before).await?;
        self.append(position, line).await
    }

    /// Fails for as long as the disk refuses what it last refused.
    pub async fn flush(&mut self) -> Result<(), Error> {
        if let Some((position, line)) = self.unwritten.clone() {
            let echo = Echo::Entry(position, line.clone());
            self.witnessed(self.mark(), echo, move |folder| {
                write_at(folder, position, line.as_bytes())
            })
            .await?;
            self.unwritten = None;
        }
        if let Some(length) = self.refused {
            self.on_disk(move |folder| draft(folder, &vec![0; length]).map(drop))
                .await?;
            self.refused = None;
        }
        Ok(())
    }

    /// The whole entries from `cursor` to the end of its file, as one. Also says whether any is gone, or damaged.
    pub async fn read(&self, cursor: &mut Cursor) -> Result<(Entry, bool), Error> {
        let (mut next, end) = (*cursor, self.end);
        let read = move |folder: &Path| {
            let mut entries = Entry::default();
            let Some(stretch) = Stretch::load(folder, next.position)? else {
                next.skip_file();
                return Ok(((entries, true), next));
            };
            let (lines, mut lacks_some) = stretch.read(&mut next, end);
            for line in lines {
                match serde_json::from_slice(line) {
                    Ok(entry) => entries = entries.followed_by(entry),
                    Err(_) => lacks_some = true,
                }
            }
            if lacks_some {
                tracing::error!("the send log in {} is damaged", folder.display());
            }
            Ok(((entries, lacks_some), next))
        };
        let found;
        (found, *cursor) = self.on_disk(read).await?;
        Ok(found)
    }

    /// The payouts that an earlier version cancelled.
    pub async fn old_cancellations(&self) -> Result<Vec<Payout>, Error> {
        let read = |folder: &Path| read_if_there(&folder.join(OLD_CANCELLATIONS));
        Ok(lines(&self.on_disk(read).await?.unwrap_or_default()).collect())
    }

    /// Does `work`, which takes the log to `mark`, and tells the witness. The tail gets its `echo`.
    async fn witnessed(
        &self,
        mark: u64,
        echo: Echo,
        work: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> Result<(), Error> {
        let witness = self.witness.clone();
        let tail = self.witnesses.tail(&self.instance);
        let writing = self.writing.clone().lock_owned().await;
        self.on_disk(move |folder| {
            let _writing = writing;
            witness.iter().try_for_each(|it| it.expect(mark))?;
            work(folder)?;
            tail.add(&echo).ok();
            witness.iter().try_for_each(|it| it.confirm(mark))
        })
        .await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let folder = self.folder.clone();
        let outcome = spawn_blocking(move || work(&folder)).await;
        let outcome = outcome.unwrap_or_else(|stopped| Err(io::Error::other(stopped)));
        outcome.map_err(|error| Error::SendLog(self.folder.clone(), error))
    }
}

/// What copying the log's files cannot keep: when its `id` was made, or failing that, its inode.
fn identity(folder: &Path) -> io::Result<Vec<u8>> {
    let file = fs::metadata(folder.join(ID))?;
    let made = file
        .created()
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let identity = made.map_or(file.ino().into(), |made| made.as_nanos());
    Ok(identity.to_string().into())
}

/// The name in the file `id`, unless a later release has stamped it.
fn read_id(folder: &Path) -> io::Result<String> {
    let bytes = fs::read(folder.join(ID))?;
    let name = [&VERSION[..], &VERSION[..1]]
        .iter()
        .find_map(|it| bytes.strip_suffix(*it));
    String::from_utf8(name.unwrap_or(&bytes).into())
        .map_err(|_| io::Error::other("a later release has written it"))
}

/// Marks the log as this release's. The file stays the same one, since another would be taken for a copy.
fn stamp(folder: &Path) -> io::Result<()> {
    if fs::read(folder.join(ID))?.ends_with(&VERSION) {
        return Ok(());
    }
    let file = File::options().write(true).open(folder.join(ID))?;
    file.write_all_at(&VERSION, read_id(folder)?.len() as u64)?;
    file.sync_all()
}

/// `run`, and then its hash.
fn run_file(run: &[SignedTransfer]) -> Vec<u8> {
    let bytes = encode(&run.to_vec());
    [&bytes[..], &Digest::of(&[&bytes]).0].concat()
}

/// The run in a file of `bytes`, unless that is damaged. One from before there were hashes has none.
fn read_run(bytes: &[u8]) -> Option<Vec<SignedTransfer>> {
    match bytes.split_last_chunk() {
        Some((run, hash)) if Digest::of(&[run]).0 == *hash => decode(run).ok(),
        _ => decode(bytes).ok(),
    }
}

/// The lines of `bytes` that are whole.
fn lines<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> impl Iterator<Item = T> {
    let lines = bytes.split(|&byte| byte == b'\n');
    lines.filter_map(|line| serde_json::from_slice(line).ok())
}

/// Bug Z4722.
#[tokio::test]
async fn a_write_whose_caller_was_dropped_ends_before_the_next_begins() {
    use std::time::Duration;
    let folder = tempfile::tempdir().unwrap();
    let account = lantern_protocol::Address::default();
    let listen = ([127, 0, 0, 1], 0).into();
    let mut config = crate::Config::new("Shop".into(), "".into(), account, listen);
    config.witnesses = Some(folder.path().into());
    let witnesses = Witnesses::of(folder.path(), &config);
    let log = SendLog::open(folder.path().join("a"), witnesses).unwrap();

    let (done, order) = std::sync::mpsc::channel();
    let write = |mark, lasts| {
        let done = done.clone();
        log.witnessed(mark, Echo::Break, move |_| {
            std::thread::sleep(Duration::from_millis(lasts));
            done.send(mark).map_err(io::Error::other)
        })
    };
    futures_util::FutureExt::now_or_never(write(1, 200));
    write(2, 0).await.unwrap();
    assert_eq!(Vec::from_iter(order.try_iter()), [1, 2]);
}
