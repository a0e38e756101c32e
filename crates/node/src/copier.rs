//! Copying the log's entries to a [vault](lantern_vault), so that receipts outlast pruning.
//!
//! Each segment is copied as soon as it is closed, which is long before its room is wanted. So the whole log is the queue,
//! and a vault may be away for as long as the log reaches back.
//!
//! Nothing is pruned until it is copied. If the vault is away for longer, the log fills the disk budget, and the validator
//! stops voting. Receipts that its log never held, or that are damaged there, are reported.

use crate::{
    Config, Error,
    disk::{Storage, or_halt},
    hub::spawn,
    metrics::VaultMetrics,
};
use lantern_protocol::{Network, ValidatorId, decode};
use lantern_validator_rules::{Disk as _, LogIndex, Record, read_entry};
use lantern_vault::{Access, Parcel, Vault, VaultError};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    convert::Infallible,
    fs,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::Duration,
};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

/// How often it looks for a closed segment.
const POLL: Duration = Duration::from_millis(20);

/// How long it waits after a failure.
const PAUSE: Duration = Duration::from_secs(1);

/// A write that takes this long counts as failing. It is still waited for, since each new one would hang another thread.
const PATIENCE: Duration = Duration::from_secs(10);

/// The file in the store that names the vault, once that has had a parcel.
const MARKER: &str = "copied-to";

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
        let vault = config.vault().map(open).transpose()?;
        Ok(vault.map(|vault| Self { vault, me }))
    }
}

/// What the copier and the pruner tell each other.
pub(crate) struct Progress {
    /// The rules need no record before this.
    permitted: AtomicU64,
    /// Nor does the vault need any before this. With no vault, that is all of them.
    released: AtomicU64,
    /// The `keep_from` and `covered` of each checkpoint that the copier has yet to pass. A record may hold the batch of a much
    /// later one, so only these say what is no longer needed.
    awaited: Mutex<VecDeque<(u64, u64)>>,
}

impl Default for Progress {
    fn default() -> Self {
        Self {
            permitted: 0.into(),
            released: u64::MAX.into(),
            awaited: Mutex::default(),
        }
    }
}

impl Progress {
    /// Says that neither the rules, nor any record from `covered` on, need those before `keep_from`.
    pub fn permit(&self, keep_from: u64, covered: u64) {
        if self.permitted.swap(keep_from, Relaxed) != keep_from {
            let mut awaited = self.awaited.lock();
            awaited.retain(|&(earlier, _)| earlier > self.released.load(Relaxed));
            awaited.push_back((keep_from, covered));
        }
    }

    pub fn permitted(&self) -> u64 {
        self.permitted.load(Relaxed)
    }

    /// The records before this may be pruned.
    pub fn keep_from(&self) -> u64 {
        self.permitted().min(self.released.load(Relaxed))
    }

    /// The first record that the vault needs, once all before `copied` are there.
    fn pass(&self, copied: u64) -> u64 {
        let mut awaited = self.awaited.lock();
        let passed = awaited.partition_point(|&(_, covered)| covered <= copied);
        let passed = awaited.drain(..passed).map(|(keep_from, _)| keep_from);
        passed.fold(self.released.load(Relaxed), u64::max)
    }
}

pub(crate) struct Copier {
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Copier {
    /// Starts one, if there is a vault. `jump` is the record that stands for the last checkpoint that was fetched.
    pub fn start(
        storage: Arc<Storage>,
        progress: Arc<Progress>,
        jump: Option<u64>,
    ) -> Option<Self> {
        let destination = storage.hub.destination.get()?.clone();
        let mut copying = Copying {
            storage,
            destination,
            progress,
            copied: 0,
            jump,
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
    /// The records before this are copied, or are reported.
    copied: u64,
    /// This one is reported at the start. On a quiet network, its segment may stay open for days.
    jump: Option<u64>,
}

impl Copying {
    fn find_place(&mut self) {
        let log = &self.storage.log;
        let held = log.held();
        // The bookmark is ahead of a log that has been cut, and may be ahead of a backup's checkpoint.
        let saved = or_halt(log.bookmark())
            .map(|needs| needs.start.min(self.progress.permitted())..needs.end.min(held.end));
        if saved.is_none() && held.start > 0 {
            tracing::warn!("the vault gets only what the log still holds");
        }
        let needs = saved.unwrap_or(held.start..held.start);
        self.progress.released.store(needs.start, Relaxed);
        self.copied = needs.end.max(held.start);
        or_halt(log.set_bookmark(needs.start..self.copied));
        self.advance(self.copied);

        // Records can have been pruned while the settings named no vault.
        let has_jumped = self.jump.is_some_and(|jump| jump >= self.copied);
        self.report(self.copied - needs.end + u64::from(has_jumped));
    }

    fn advance(&mut self, copied: u64) {
        let released = self.progress.pass(copied);
        if (released, copied) != (self.progress.released.load(Relaxed), self.copied) {
            or_halt(self.storage.log.set_bookmark(released..copied));
            self.progress.released.store(released, Relaxed);
            self.copied = copied;
        }
    }

    async fn run(&mut self) -> Infallible {
        let storage = self.storage.clone();
        let Storage { hub, log, .. } = &*storage;
        let metrics = &hub.metrics.vault;
        loop {
            let from = self.copied;
            self.advance(from);

            // What a checkpoint covers is copied even if its segment is open.
            let until = match self.progress.awaited.lock().is_empty() {
                true => log.closed_until(),
                false => log.held().end,
            };
            if from >= until {
                metrics.backlog.set(0);
                sleep(POLL).await;
                continue;
            }

            let has_worked = watch(metrics, || log.bytes_from(from), self.copy(from, until)).await;
            // Even a quick copy gives way, so that a stop is seen.
            sleep(if has_worked { Duration::ZERO } else { PAUSE }).await;
        }
    }

    /// Copies one parcel of the records `from` an index, and no further than `until`.
    async fn copy(&mut self, from: u64, until: u64) -> Result<(), VaultError> {
        let mut parcel = Parcel::default();
        let (mut next, mut missed) = (from, 0);
        while next < until && !parcel.is_full() {
            match read_entry(&*self.storage, LogIndex(next)) {
                // A seal has no receipts. Whoever logged the entries that it stands for copies those.
                Ok(Some(lantern_protocol::Entry::Seal(_))) => {}
                Ok(Some(entry)) => parcel.push(entry),
                Ok(None) if self.jump == Some(next) || !self.is_jump(next) => {}
                _ => missed += 1,
            }
            next += 1;
        }

        if !parcel.is_empty() {
            self.put(parcel, from).await?;
        }
        self.report(missed);
        self.advance(next);
        Ok(())
    }

    async fn put(&self, parcel: Parcel, from: u64) -> Result<(), VaultError> {
        let (Destination { vault, me }, hub) = (&self.destination, &self.storage.hub);
        let marker = hub.config.store.join(MARKER);
        let address = hub.config.vault().map(ToString::to_string);
        let is_first = fs::read_to_string(&marker).ok() != address;
        if !is_first {
            vault.check_is_mounted().await?;
        }
        vault.put(parcel, *me, from, hub.now().wall).await?;
        if is_first {
            let written = fs::write(&marker, address.unwrap_or_default());
            or_halt(written.map_err(|error| lantern_store::Error::of(&marker, error)));
        }
        Ok(())
    }

    fn report(&self, missed: u64) {
        if missed > 0 {
            let hub = &self.storage.hub;
            hub.metrics.vault.missed.inc_by(missed);
            (hub.metrics.vault.missed_at).set((hub.now().wall / 1_000) as i64);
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

/// Waits for a `copy`, and tells the operator how it goes. Returns whether it worked.
async fn watch(
    metrics: &VaultMetrics,
    backlog: impl Fn() -> u64,
    copy: impl Future<Output = Result<(), VaultError>>,
) -> bool {
    let fail = |error: &str| {
        if metrics.failing.set(1) == 0 {
            tracing::error!(
                error,
                "cannot write to the vault; it is tried again, and until then the log is not pruned"
            );
        }
    };
    let mut copy = pin!(copy);
    let outcome = loop {
        metrics.backlog.set(backlog() as i64);
        match timeout(PATIENCE, &mut copy).await {
            Ok(outcome) => break outcome,
            Err(_) => fail("it does not answer"),
        }
    };
    if let Err(error) = &outcome {
        fail(&error.to_string());
    } else if metrics.failing.set(0) == 1 {
        tracing::info!("the vault works again");
    }
    outcome.is_ok()
}

/// Z1044.
#[tokio::test(start_paused = true)]
async fn a_vault_that_hangs_counts_as_failing_until_it_answers() {
    let hub = crate::verify::tests::hub();
    let (metrics, backlog) = (&hub.metrics.vault, AtomicU64::new(1));
    let copy = async {
        backlog.store(2, Relaxed);
        sleep(3 * PATIENCE).await;
        assert_eq!((metrics.failing.get(), metrics.backlog.get()), (1, 2));
        Ok(())
    };
    assert!(watch(metrics, || backlog.load(Relaxed), copy).await);
    assert_eq!(metrics.failing.get(), 0);
}
