//! Copying the log's entries to a [vault](lantern_vault), so that receipts outlast pruning.
//!
//! Each segment is copied as soon as it is closed, which is long before its room is wanted. So the whole log is the queue,
//! and a vault may be away for as long as the log reaches back.
//!
//! Nothing is pruned until it is copied. If the vault is away for longer, the log fills the disk budget, and the validator
//! stops voting. Receipts that its log never held, or that are damaged there, are reported.

mod progress;

pub(crate) use progress::Progress;

use crate::{
    destination::{Destination, MARKER, PATIENCE},
    disk::{Storage, or_halt},
    metrics::VaultMetrics,
    system::{halt, spawn},
};
use lantern_net::replace_file;
use lantern_protocol::{Certificate, Millis, decode};
use lantern_store::Error as StoreError;
use lantern_validator_rules::{Disk as _, LogIndex, Record, Snapshot, read_entry_unless};
use lantern_vault::{Packer, Parcel, VaultError};
use std::{
    convert::Infallible,
    fs,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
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

/// What the [`MARKER`] says if any vault may have had one: from a build that kept no such file, or from a store that this one replaces.
const ANY_VAULT: &str = "?";

pub(crate) struct Copier {
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Copier {
    /// Starts one, if there is a vault.
    pub fn start(
        storage: Arc<Storage>,
        progress: Arc<Progress>,
        snapshot: Option<&Snapshot>,
    ) -> Option<Self> {
        let destination = storage.hub.destination.get()?.clone();
        let mut copying = Copying {
            storage: storage.clone(),
            destination,
            progress: progress.clone(),
            copied: 0,
            packer: Packer::default(),
            jump: snapshot.and_then(Snapshot::jump),
            copied_to: fs::read_to_string(storage.hub.config.store.join(MARKER)).ok(),
            is_marker_due: false,
            is_bookmark_due: true,
        };
        copying.find_place();
        let (keep_from, covered) = snapshot.map_or((0, 0), |it| (it.keep_from, it.covered));
        let backlog = copying.copied..covered;

        let (stop, stopped) = oneshot::channel();
        let thread = spawn("copier", move || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().build().expect("a runtime can be made");
            runtime.block_on(async {
                let survey = progress.survey(&storage, backlog, keep_from);
                tokio::select! {
                    _ = futures_util::future::join(survey, copying.run()) => {}
                    _ = stopped => {}
                }
            });
            // There may have been no room for the bookmark until now.
            copying.advance(copying.copied);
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
    packer: Packer,
    /// The record that stands for the last checkpoint that was fetched. It is reported at the start, since on a quiet
    /// network its segment may stay open for days.
    jump: Option<u64>,
    /// What the [`MARKER`] says.
    copied_to: Option<String>,
    /// Whether each has changed since it was saved.
    is_marker_due: bool,
    is_bookmark_due: bool,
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
        let has_copied = saved.as_ref().is_some_and(|needs| needs.end > 0);
        if self.copied_to.is_none() {
            let may_have_copied = has_copied || self.replaces_a_store();
            self.mark(if may_have_copied { ANY_VAULT } else { "" }.into());
        }
        let needs = saved.unwrap_or(held.start..held.start);
        self.progress.released.store(needs.start, Relaxed);
        self.copied = needs.end.max(held.start);
        self.advance(self.copied);

        // Records can have been pruned while the settings named no vault.
        let has_jumped = self.jump.is_some_and(|jump| jump >= self.copied);
        self.report(self.copied - needs.end + u64::from(has_jumped));
    }

    /// Whether the log still shows that it began with a recovery. The store before it may have copied.
    fn replaces_a_store(&self) -> bool {
        let is_founding = |record: Vec<u8>| matches!(decode(&record), Ok(Record::Founded));
        self.storage.log.held().start == 0 && !self.storage.record(0).is_some_and(is_founding)
    }

    fn advance(&mut self, copied: u64) {
        let released = self.progress.pass(copied);
        let before = (self.progress.released.load(Relaxed), self.copied);
        self.is_bookmark_due |= (released, copied) != before;
        self.copied = copied;
        match self.save(released) {
            // Only pruning may make room for it. If we crash first, the next start reports as missed what was not.
            Ok(()) | Err(StoreError::Full(_)) => self.progress.released.store(released, Relaxed),
            Err(error) => halt(error),
        }
    }

    fn mark(&mut self, place: String) {
        self.is_marker_due |= self.copied_to.as_ref() != Some(&place);
        self.copied_to = Some(place);
    }

    fn save(&mut self, released: u64) -> Result<(), StoreError> {
        if let Some(place) = self.copied_to.as_ref().filter(|_| self.is_marker_due) {
            let marker = self.storage.hub.config.store.join(MARKER);
            replace_file(&marker, place.as_bytes()).map_err(|it| StoreError::of(&marker, it))?;
            self.is_marker_due = false;
        }
        if self.is_bookmark_due {
            self.storage.log.set_bookmark(released..self.copied)?;
            self.is_bookmark_due = false;
        }
        Ok(())
    }

    async fn run(&mut self) -> Infallible {
        let storage = self.storage.clone();
        let Storage { hub, log, .. } = &*storage;
        let metrics = &hub.metrics.vault;
        loop {
            // A new key replaces no store of its own, so its vault may be as new as a founder's.
            let is_newcomer = || hub.life.lock().as_ref().is_some_and(|it| it.is_newcomer);
            if self.copied_to.as_deref() == Some(ANY_VAULT)
                && is_newcomer()
                && self.replaces_a_store()
            {
                self.mark(String::new());
            }
            let from = self.copied;
            self.advance(from);

            // What a checkpoint covers is copied even if its segment is open.
            let until = match self.progress.is_awaited() {
                true => log.held().end,
                false => log.closed_until(),
            };
            if from >= until {
                metrics.backlog.set(0);
                sleep(POLL).await;
                continue;
            }

            // A segment at a time, so that each can be pruned while the next is copied.
            let until = until.min(log.segment_of(from).end);
            let has_worked = watch(metrics, || log.bytes_from(from), self.copy(from, until)).await;
            // Even a quick copy gives way, so that a stop is seen.
            sleep(if has_worked { Duration::ZERO } else { PAUSE }).await;
        }
    }

    /// Copies one parcel of the records `from` an index, and no further than `until`.
    async fn copy(&mut self, from: u64, until: u64) -> Result<(), VaultError> {
        // A packer that has filled a parcel in vain must not be used again.
        let (mut packer, now) = (
            std::mem::take(&mut self.packer),
            self.storage.hub.now().wall,
        );
        let mut parcel = packer.begin(self.destination.me, from, now);
        let (mut next, mut missed) = (from, 0);
        while next < until && !parcel.is_full() {
            let is_packed = |it: &Certificate| packer.push_part(&mut parcel, it);
            match read_entry_unless(&*self.storage, LogIndex(next), is_packed) {
                Ok(Some(entry)) => packer.push(&mut parcel, entry),
                Ok(None) if self.jump == Some(next) || !self.is_jump(next) => {}
                _ => missed += 1,
            }
            next += 1;
        }

        if !parcel.is_empty() {
            self.put(parcel, from, now).await?;
        }
        self.packer = packer;
        self.report(missed);
        self.advance(next);
        Ok(())
    }

    async fn put(&mut self, parcel: Parcel, from: u64, now: Millis) -> Result<(), VaultError> {
        let Destination { vault, me } = &self.destination;
        let place = vault.place().await?;
        if self
            .copied_to
            .as_deref()
            .is_some_and(|known| [ANY_VAULT, &place].contains(&known))
        {
            vault.check_is_mounted().await?;
        }
        vault.put(parcel, *me, from, now).await?;
        self.mark(place);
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
    let (metrics, backlog) = (&hub.metrics.vault, std::sync::atomic::AtomicU64::new(1));
    let copy = async {
        backlog.store(2, Relaxed);
        sleep(3 * PATIENCE).await;
        assert_eq!((metrics.failing.get(), metrics.backlog.get()), (1, 2));
        Ok(())
    };
    assert!(watch(metrics, || backlog.load(Relaxed), copy).await);
    assert_eq!(metrics.failing.get(), 0);
}
