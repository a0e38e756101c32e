//! The send log: what this instance has sent and cancelled, kept on its own disk, apart from the database.
//!
//! **A signed transfer leaves this instance only after it is in the log,** and a cancellation is acknowledged only
//! after it is. So if the database forgets either, the log still has it.
//!
//! Only the last run is kept. A run is signed only when all before it are certified, and those can be learned
//! from the network.

use crate::{Error, Payout};
use lantern_protocol::{SignedTransfer, decode, encode};
use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write as _},
    path::{Path, PathBuf},
};
use tokio::task::spawn_blocking;

const ID: &str = "id";
const RUN: &str = "last-run";
const CANCELLED: &str = "cancelled.jsonl";

/// One instance's log. It is a folder of three files.
pub struct SendLog {
    folder: PathBuf,
    run: Vec<SignedTransfer>,
}

impl SendLog {
    /// Opens the log in `folder`, or starts one. Also gives its id, which is random, so that a log that was
    /// started afresh cannot pass for one that was lost.
    pub fn open(folder: PathBuf) -> Result<(Self, String), Error> {
        let open = || {
            if !folder.join(ID).exists() {
                fs::create_dir_all(&folder)?;
                replace(&folder, RUN, &encode(&Vec::<SignedTransfer>::new()))?;
                replace(&folder, CANCELLED, b"")?;
                replace(
                    &folder,
                    ID,
                    hex::encode(rand::random::<[u8; 4]>()).as_bytes(),
                )?;
                for parent in folder.ancestors().skip(1).take(2) {
                    File::open(parent)?.sync_all()?;
                }
            }

            let run = decode(&fs::read(folder.join(RUN))?);
            let run = run.map_err(|invalid| io::Error::new(ErrorKind::InvalidData, invalid))?;
            Ok((run, fs::read_to_string(folder.join(ID))?))
        };
        let (run, id) = open().map_err(|error| Error::SendLog(folder.clone(), error))?;
        Ok((Self { folder, run }, id))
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

    /// Makes `run` durable, unless it is no later than the last. Call this before sending it.
    pub async fn record_run(&mut self, run: &[SignedTransfer]) -> Result<(), Error> {
        if run
            .iter()
            .all(|signed| signed.transfer.sequence < self.sent_below())
        {
            return Ok(());
        }
        let bytes = encode(&run.to_vec());
        self.on_disk(move |folder| replace(folder, RUN, &bytes))
            .await?;
        self.run = run.to_vec();
        Ok(())
    }

    /// Makes a cancellation durable. Call this before telling anyone of it.
    pub async fn record_cancellation(&mut self, payout: &Payout) -> Result<(), Error> {
        // The line break comes first, so that a line which a crash cut short cannot spoil the next.
        let line = format!("\n{}", serde_json::json!(payout));
        self.on_disk(move |folder| {
            let mut file = File::options().append(true).open(folder.join(CANCELLED))?;
            file.write_all(line.as_bytes())?;
            file.sync_data()
        })
        .await
    }

    /// Every payout whose cancellation was acknowledged.
    pub async fn cancellations(&self) -> Result<Vec<Payout>, Error> {
        let bytes = self
            .on_disk(|folder| fs::read(folder.join(CANCELLED)))
            .await?;
        let lines = bytes.split(|&byte| byte == b'\n');
        Ok(lines
            .filter_map(|line| serde_json::from_slice(line).ok())
            .collect())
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

/// After a crash or a power cut, the file holds either its old bytes or all of `bytes`.
fn replace(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_data()?;
    draft.persist(folder.join(name))?;
    File::open(folder)?.sync_all()
}
