//! The disk budget.
//!
//! Old records of the log serve receipts and lagging peers, so as many are kept as fit beside two
//! states: the snapshot's and the next checkpoint's. Nothing is pruned that the rules still need.
//! If what they need nears the budget, the validator stops voting. Nearer still, it stops settling
//! too, and waits for a checkpoint without writing more.
//!
//! But the next checkpoint may need this validator's signature, which it cannot give until it has caught up. So if none
//! comes, it settles again, beyond its budget, for as long as the file system has room. That excess is bounded, since the
//! other validators stop voting at their own budgets. No budget ever ends the process.

use crate::{
    disk::{Storage, or_halt},
    fair::Lane,
    hub::{Work, spawn},
};
use lantern_core::validator::{DiskPressure, Input};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

/// The longest time between two checks of the disk. A small budget fills sooner, so it is checked
/// once a millisecond for each of its MiB.
const PERIOD_MS: u64 = 100;
const WARN_EVERY: Duration = Duration::from_secs(30);

/// For how many checkpoint turns a full validator waits, before it concludes that the next
/// checkpoint needs its signature. That is long enough for the others to make one without it, even
/// if a turn is wasted, and for it to download that.
const TURNS_BEFORE_OVERDRAFT: u64 = 4;

/// What an account takes in a state, once its counters have grown.
const ACCOUNT_BYTES: u64 = 44;

/// What is left to others on a file system that is smaller than the budget.
const SPARE_BYTES: u64 = 256 << 20;

pub(crate) struct Pruner {
    keep_from: Arc<AtomicU64>,
    stop: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

#[derive(Default)]
struct Watch {
    warned_at: Option<Instant>,
    room: DiskPressure,
    /// Since when the budget has been spent.
    spent_since: Option<Instant>,
}

/// The pressure when `needed` of `limit` bytes are taken. The margins are for what is written
/// between two checks, and by a checkpoint.
fn pressure_within(limit: u64, needed: u64) -> DiskPressure {
    match limit.saturating_sub(needed) {
        left if left < limit / 32 => DiskPressure::Full,
        left if left < limit / 16 => DiskPressure::High,
        _ => DiskPressure::Normal,
    }
}

impl Watch {
    /// Tells the rules and the operator how much room `needed` leaves, if that has changed. `available` is all that the
    /// file system could give the store.
    fn note_pressure(&mut self, storage: &Storage, needed: u64, budget: u64, available: u64) {
        let mut in_budget = pressure_within(budget, needed);
        self.spent_since = (in_budget == DiskPressure::Full)
            .then(|| self.spent_since.unwrap_or_else(Instant::now));

        let longest_wait = Duration::from_millis(
            TURNS_BEFORE_OVERDRAFT * storage.hub.network.parameters().checkpoint_turn_ms,
        );
        let is_overdrawing = self
            .spent_since
            .is_some_and(|since| since.elapsed() > longest_wait);
        if is_overdrawing {
            in_budget = DiskPressure::High;
        }

        let room = in_budget.max(pressure_within(available, needed));
        let news = match room {
            DiskPressure::Full => {
                "no more votes, and no settling, until a checkpoint frees the disk"
            }
            DiskPressure::High if is_overdrawing => {
                "no checkpoint has come; settling beyond the budget, to help make one"
            }
            DiskPressure::High => "no more votes until a checkpoint frees the disk",
            DiskPressure::Normal => "there is room to vote again",
        };
        if std::mem::replace(&mut self.room, room) == room {
            return;
        }

        storage.hub.verified.push(
            Lane::OWN,
            Duration::ZERO,
            Work::Disk(storage.load, Input::DiskPressure(room)),
        );

        let needed_mib = needed >> 20;
        let budget_mib = budget >> 20;
        let available_mib = available >> 20;
        match room {
            DiskPressure::Normal => tracing::info!(needed_mib, budget_mib, "{news}"),
            DiskPressure::High | DiskPressure::Full => {
                tracing::error!(needed_mib, budget_mib, available_mib, "{news}")
            }
        }
    }
}

impl Pruner {
    pub fn start(storage: Arc<Storage>, keep_from: u64) -> Self {
        let ((stop, stopped), keep_from) = (mpsc::channel(), Arc::new(AtomicU64::new(keep_from)));
        let permitted = keep_from.clone();
        let thread = spawn("pruner", move || {
            let mut watch = Watch::default();
            let period = storage
                .hub
                .config
                .budget()
                .map_or(PERIOD_MS, |bytes| PERIOD_MS.min(bytes >> 20));
            while stopped.recv_timeout(Duration::from_millis(period))
                == Err(RecvTimeoutError::Timeout)
            {
                keep_to_budget(&storage, permitted.load(Relaxed), &mut watch);
            }
        });
        Self {
            keep_from,
            stop,
            thread,
        }
    }

    /// Lets the records before `keep_from` go, when their room is wanted.
    pub fn permit(&self, keep_from: u64) {
        self.keep_from.store(keep_from, Relaxed);
    }

    pub fn finish(self) {
        drop(self.stop);
        self.thread.join().expect("a panic ends the process");
    }
}

fn keep_to_budget(storage: &Storage, keep_from: u64, watch: &mut Watch) {
    let Storage {
        hub, store, log, ..
    } = storage;
    let blobs = store.blobs().bytes();
    let free = or_halt(store.free_bytes());
    let states = blobs.max(2 * ACCOUNT_BYTES * hub.status().map_or(0, |status| status.accounts));

    // The next checkpoint writes the locks again before their old records can go, so they need their room twice.
    let reserved = states + hub.status().map_or(0, |status| status.lock_bytes);
    let used = blobs + log.bytes_from(0);
    let needed = reserved + log.bytes_from(keep_from);
    hub.metrics.disk_used.set(used as i64);
    hub.metrics.disk_needed.set(needed as i64);
    hub.metrics.disk_free.set(free as i64);
    let Some(budget) = hub.config.budget() else {
        return;
    };
    hub.metrics.disk_budget.set(budget as i64);

    // The margins are for what is written between two checks.
    let room = (budget - budget / 8).min((used + free).saturating_sub(SPARE_BYTES));
    while reserved + log.bytes_from(0) > room
        && let Some(start) = log.next_start().filter(|start| *start <= keep_from)
    {
        or_halt(log.prune(start));
        hub.verified.push(
            Lane::OWN,
            Duration::ZERO,
            Work::Disk(storage.load, Input::Pruned(start)),
        );
    }

    let budget_mib = budget >> 20;
    let needed_mib = needed >> 20;
    watch.note_pressure(storage, needed, budget, used + free);
    if needed > budget / 5 * 4 && watch.warned_at.is_none_or(|at| at.elapsed() > WARN_EVERY) {
        watch.warned_at = Some(Instant::now());
        tracing::warn!(
            needed_mib,
            budget_mib,
            "the disk budget is nearly spent; raise disk_budget_mib"
        );
    }
}
