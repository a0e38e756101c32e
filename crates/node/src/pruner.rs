//! The thread that measures the store, prunes its log, and tells the rules what [`DiskBudget`] makes of that.

use crate::{
    Error,
    copier::Copier,
    disk::{Storage, or_halt},
    fair::Lane,
    outlook::Trends,
    pruning::Told,
    system::spawn,
    work::Work,
};
use lantern_validator_rules::{
    DiskBudget, DiskDemand, DiskPressure, DiskUsage, Input, Snapshot, Validator,
};
use std::{
    sync::{
        Arc,
        atomic::Ordering::Relaxed,
        mpsc::{self, RecvTimeoutError},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

/// The longest time between two checks of the disk. A small budget fills sooner, so it is checked
/// once a millisecond for each of its MiB.
const PERIOD_MS: u64 = 100;
const WARN_EVERY: Duration = Duration::from_secs(30);

pub(crate) struct Pruner {
    told: Arc<Told>,
    stop: mpsc::Sender<()>,
    thread: JoinHandle<()>,
    copier: Option<Copier>,
}

struct Watch {
    rule: DiskBudget,
    trends: Trends,
    pressure: DiskPressure,
    warned_at: Option<Instant>,
    warned_of_vault_at: Option<Instant>,
}

impl Watch {
    /// Tells the operator how much room is left, if that has changed or is little.
    fn report(&mut self, pressure: DiskPressure, usage: &DiskUsage, budget: u64) {
        let needed_mib = usage.needed() >> 20;
        let budget_mib = budget >> 20;
        let available_mib = usage.available >> 20;
        let trouble = |news: &str| tracing::error!(needed_mib, budget_mib, available_mib, "{news}");
        match pressure {
            _ if std::mem::replace(&mut self.pressure, pressure) == pressure => {}
            DiskPressure::Normal => {
                tracing::info!(needed_mib, budget_mib, "there is room to vote again")
            }
            DiskPressure::High => trouble("no more votes until a checkpoint frees the disk"),
            DiskPressure::OverBudget => {
                trouble("no checkpoint has come; settling beyond the budget, to help make one")
            }
            DiskPressure::Full => {
                trouble("no more votes, and no settling, until a checkpoint frees the disk")
            }
        }

        let is_near = usage.needed() > budget / 5 * 4;
        if is_near && is_due(&mut self.warned_at) {
            tracing::warn!(
                needed_mib,
                budget_mib,
                "the disk budget is nearly spent; raise disk_budget_mib, and reload"
            );
        }
    }

    /// Tells the operator once the log that is `kept` only for the vault takes an eighth of the budget.
    fn report_vault(&mut self, kept: u64, budget: u64) {
        if kept > budget / 8 && is_due(&mut self.warned_of_vault_at) {
            tracing::error!(
                kept_mib = kept >> 20,
                budget_mib = budget >> 20,
                "the log cannot be pruned until the vault has it, and votes stop at the disk budget; mend the vault"
            );
        }
    }
}

/// Whether a warning that was `last` given then is to be given now.
fn is_due(last: &mut Option<Instant>) -> bool {
    let is_due = last.is_none_or(|at| at.elapsed() > WARN_EVERY);
    if is_due {
        *last = Some(Instant::now());
    }
    is_due
}

impl Pruner {
    pub fn start(storage: Arc<Storage>, snapshot: Option<&Snapshot>) -> Self {
        let (stop, stopped) = mpsc::channel();
        let told = Arc::<Told>::default();
        snapshot.inspect(|it| told.progress.permit(it.keep_from, it.covered));
        let copier = Copier::start(storage.clone(), told.progress.clone(), snapshot);
        let heard = told.clone();
        let mut watch = Watch {
            rule: DiskBudget::new(storage.hub.network.parameters()),
            trends: Trends::default(),
            pressure: DiskPressure::Normal,
            warned_at: None,
            warned_of_vault_at: None,
        };
        // A ledger that has just been loaded takes its disk for empty.
        keep_to_budget(&storage, &heard, &mut watch);
        let thread = spawn("pruner", move || {
            let period = storage
                .hub
                .budget()
                .map_or(PERIOD_MS, |bytes| PERIOD_MS.min(bytes >> 20));
            while stopped.recv_timeout(Duration::from_millis(period))
                == Err(RecvTimeoutError::Timeout)
            {
                keep_to_budget(&storage, &heard, &mut watch);
            }
        });
        Self {
            told,
            stop,
            thread,
            copier,
        }
    }

    /// Lets the records that `snapshot` does not need go, once they are copied and their room is wanted.
    pub fn permit(&self, snapshot: Option<&Snapshot>) {
        snapshot.inspect(|it| self.told.progress.permit(it.keep_from, it.covered));
    }

    /// Notes whether the others need `validator`, and what its private snapshot takes.
    pub fn note_need(&self, validator: &Validator) {
        (self.told.is_anchor_silent).store(validator.is_anchor_silent(), Relaxed);
        (self.told.private_bytes).store(validator.private_bytes(), Relaxed);
        self.told
            .is_indispensable
            .store(validator.is_indispensable(), Relaxed);
        self.told
            .do_payments_wait
            .store(validator.do_payments_wait(), Relaxed);
    }

    pub fn finish(self) {
        if let Some(copier) = self.copier {
            copier.finish();
        }
        drop(self.stop);
        self.thread.join().expect("a panic ends the process");
    }
}

/// Whether the log has never been pruned, and is already too long to be kept beside this many accounts.
pub(crate) fn would_first_prune(
    storage: &Storage,
    accounts: u64,
    keep_from: u64,
) -> Result<bool, Error> {
    let Storage {
        hub, store, log, ..
    } = storage;
    let (blobs, log_bytes) = (store.blobs().bytes(), log.bytes_from(0));
    let available = blobs + log_bytes + store.free_bytes()?;
    let states = DiskUsage {
        blobs,
        accounts,
        ..DiskUsage::default()
    };
    let room = DiskBudget::pruned_size;
    let is_over = |budget| {
        // A new store has nothing to prune, however little room there is.
        let has_old_records = keep_from > 0 || log_bytes > room(budget, u64::MAX);
        has_old_records && states.reserved() + log_bytes > room(budget, available)
    };
    Ok(log.held().start == 0 && hub.budget().is_some_and(is_over))
}

fn keep_to_budget(storage: &Storage, told: &Told, watch: &mut Watch) {
    // In this order, a checkpoint that comes meanwhile cannot pass for a vault that is behind.
    let permitted = told.progress.permitted();
    let keep_from = told.progress.keep_from();
    let Storage {
        hub, store, log, ..
    } = storage;
    let blobs = store.blobs().bytes();
    let free = or_halt(store.free_bytes());
    let status = hub.status();
    let unsynced = hub.unsynced_bytes.load(Relaxed);
    let used = blobs + log.bytes_from(0);
    let usage = DiskUsage {
        blobs,
        accounts: status.as_ref().map_or(0, |status| status.accounts),
        locks: status.as_ref().map_or(0, |status| status.lock_bytes),
        private: told.private_bytes.load(Relaxed),
        unsynced,
        needed_log: log.bytes_from(keep_from),
        available: used + free,
    };
    hub.metrics.disk_used.set(used as i64);
    hub.metrics.disk_needed.set(usage.needed() as i64);
    hub.metrics.disk_free.set(free as i64);
    let budget = hub.budget();
    let room = budget.map_or(free, |budget| DiskBudget::room_to_vote(budget, &usage));
    let (now, trends) = (hub.now().steady, &mut watch.trends);
    trends.look(now, usage.needed_log, room, &mut hub.outlook.lock());
    let Some(budget) = budget else {
        return;
    };
    hub.metrics.disk_budget.set(budget as i64);

    told.prune(storage, usage.reserved(), budget, usage.available);

    let for_rules = log.bytes_from(permitted);
    let for_vault = usage.needed_log.saturating_sub(for_rules);
    let demand = DiskDemand {
        is_indispensable: told.is_indispensable.load(Relaxed),
        is_anchor_silent: told.is_anchor_silent.load(Relaxed),
        is_downloading: status.is_some_and(|status| status.fetching.is_some()),
        is_vault_behind: for_vault > 0,
        do_payments_wait: told.do_payments_wait.load(Relaxed),
    };
    let verdict = watch.rule.judge(now, budget, &usage, &demand);
    let mut pressure = watch.pressure;
    let tell = |input| {
        let work = Work::Disk(storage.load, input);
        hub.verified.push(Lane::OWN, Duration::ZERO, work);
    };
    if let Some((new, reserve)) = verdict.change {
        pressure = new;
        tell(Input::DiskPressure(new, reserve));
    }
    if let Some(awaits_vault) = verdict.awaits_vault {
        tell(Input::AwaitingVault(awaits_vault));
    }
    if let Some(is_cramped) = verdict.is_cramped_for_a_state {
        tell(Input::CrampedForAState(is_cramped));
    }
    (hub.is_short_of_room).store(pressure >= DiskPressure::High, Relaxed);
    watch.report_vault(for_vault, budget.min(usage.available));
    watch.report(pressure, &usage, budget);
}
