//! Copying the log's entries to a [vault](lantern_vault), so that receipts outlast pruning.
//!
//! Each segment is copied as soon as it is closed, which is long before its room is wanted. So the whole log is the queue,
//! and a vault may be away for as long as the log reaches back.
//!
//! Payments never wait for the vault. If it is away for longer, the [pruner](crate::pruner) goes ahead, and the copier
//! reports what it has missed. Another validator may have copied that, and if none has, indexers name the holes.

use crate::{
    Config, Error,
    disk::{Storage, or_halt},
    hub::spawn,
};
use lantern_protocol::{Network, ValidatorId, decode};
use lantern_validator_rules::{Disk as _, LogIndex, Record, read_entry};
use lantern_vault::{Access, Parcel, Vault, VaultError};
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::{Duration, SystemTime},
};
use tokio::{sync::oneshot, time::sleep};

/// How often it looks for a closed segment.
const POLL: Duration = Duration::from_millis(20);

/// How long it waits after a failure.
const PAUSE: Duration = Duration::from_secs(1);

/// The vault that a validator copies to.
#[derive(Clone)]
pub(crate) struct Destination {
    vault: Vault,
    me: ValidatorId,
}

impl Destination {
    /// The one that `config` names, if any. This fails for wrong settings, but not for a vault that is away.
    pub fn of(config: &Config, network: &Network, me: ValidatorId) -> Result<Option<Self>, Error> {
        let open = |address| Vault::open(address, network.id(), Access::Write);
        let vault = config.vault.as_ref().map(open).transpose()?;
        Ok(vault.map(|vault| Self { vault, me }))
    }
}

/// What the copier and the pruner tell each other.
pub(crate) struct Progress {
    /// The records before this may be pruned, so they must be copied even if their segment is open.
    pub keep_from: AtomicU64,
    /// The records before this are copied, or are given up. With no vault, that is all of them.
    copied: AtomicU64,
}

impl Default for Progress {
    fn default() -> Self {
        Self {
            keep_from: 0.into(),
            copied: u64::MAX.into(),
        }
    }
}

impl Progress {
    /// Whether pruning could lose an entry. One record may hold the batch of a much later one, so no single segment can tell.
    pub fn is_behind(&self) -> bool {
        self.copied.load(Relaxed) < self.keep_from.load(Relaxed)
    }
}

pub(crate) struct Copier {
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Copier {
    /// Starts one, if there is a vault.
    pub fn start(storage: Arc<Storage>, progress: Arc<Progress>) -> Option<Self> {
        let destination = storage.hub.destination.get()?.clone();
        let copying = Copying {
            storage,
            destination,
            progress,
        };
        copying.find_place();

        let (stop, stopped) = oneshot::channel();
        let thread = spawn("copier", move || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().build().expect("a runtime can be made");
            runtime.block_on(async {
                tokio::select! {
                    _ = copying.run() => {}
                    _ = stopped => {}
                }
            });
            // A write to a folder may hang.
            runtime.shutdown_background();
        });
        Some(Self { stop, thread })
    }

    /// A parcel that is under way is made again by the next.
    pub fn finish(self) {
        drop(self.stop);
        self.thread.join().expect("a panic ends the process");
    }
}

struct Copying {
    storage: Arc<Storage>,
    destination: Destination,
    progress: Arc<Progress>,
}

impl Copying {
    fn find_place(&self) {
        let log = &self.storage.log;
        let held = log.held();
        let saved = or_halt(log.bookmark()).filter(|&index| index <= held.end);
        if saved.is_none() && held.start > 0 {
            tracing::warn!("the vault gets only what the log still holds");
        }
        self.advance(saved.unwrap_or(held.start));
    }

    fn advance(&self, copied: u64) {
        or_halt(self.storage.log.set_bookmark(copied));
        self.progress.copied.store(copied, Relaxed);
    }

    async fn run(&self) -> Infallible {
        let Storage { hub, log, .. } = &*self.storage;
        let mut is_failing = false;
        loop {
            // What has been pruned is reported at once, even while the vault is away.
            let copied = self.progress.copied.load(Relaxed);
            let from = copied.max(log.held().start);
            if from > copied {
                self.report(from - copied);
                self.advance(from);
            }

            let until = match self.progress.is_behind() {
                true => log.held().end,
                false => log.closed_until(),
            };
            let backlog = (from < until).then(|| log.bytes_from(from));
            hub.metrics.vault.backlog.set(backlog.unwrap_or(0) as i64);
            if backlog.is_none() {
                sleep(POLL).await;
                continue;
            }

            let outcome = self.copy(from, until).await;
            match &outcome {
                Err(error) if !is_failing => {
                    tracing::error!(%error, "cannot write to the vault; payments go on, and it is tried again")
                }
                Ok(()) if is_failing => tracing::info!("the vault works again"),
                _ => {}
            }
            is_failing = outcome.is_err();
            hub.metrics.vault.failing.set(is_failing.into());
            // Even a quick copy gives way, so that a stop is seen.
            sleep(if is_failing { PAUSE } else { Duration::ZERO }).await;
        }
    }

    /// Copies one parcel of the records `from` an index, and no further than `until`.
    async fn copy(&self, from: u64, until: u64) -> Result<(), VaultError> {
        let mut parcel = Parcel::default();
        let (mut next, mut missed) = (from, 0);
        while next < until && !parcel.is_full() {
            match read_entry(&*self.storage, LogIndex(next)) {
                // A seal has no receipts. Whoever logged the entries that it stands for copies those.
                Ok(Some(lantern_protocol::Entry::Seal(_))) => {}
                Ok(Some(entry)) => parcel.push(entry),
                Ok(None) if !self.is_jump(next) => {}
                _ => missed += 1,
            }
            next += 1;
        }

        if !parcel.is_empty() {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let Destination { vault, me } = &self.destination;
            vault.put(parcel, *me, from, now.as_millis() as u64).await?;
        }
        self.report(missed);
        self.advance(next);
        Ok(())
    }

    fn report(&self, missed: u64) {
        if missed > 0 {
            self.storage.hub.metrics.vault.missed.inc_by(missed);
            tracing::error!(
                records = missed,
                "this validator's copies in the vault lack some receipts: its log was pruned first, is damaged, \
                 or skipped them for a checkpoint"
            );
        }
    }

    /// Whether a record stands for a checkpoint that was downloaded, whose receipts the log never held.
    fn is_jump(&self, index: u64) -> bool {
        let jump_bytes = 1 + size_of::<u64>();
        let record = self.storage.record(index);
        record
            .is_some_and(|it| it.len() == jump_bytes && matches!(decode(&it), Ok(Record::Jump(_))))
    }
}
