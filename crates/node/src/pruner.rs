//! The disk budget.
//!
//! Old records of the log serve receipts and lagging peers, so as many are kept as fit beside two
//! states: the snapshot's and the next checkpoint's. Nothing is pruned that the rules still need.
//! If what they need nears the budget, the validator stops voting, but for some leeway that payments may need. Nearer still, it stops settling
//! too, and waits for a checkpoint without writing more.
//!
//! But the next checkpoint may need this validator's signature, which it cannot give until it has caught up. So it settles
//! again, beyond its budget: at once if the others are too few to go on without it, and otherwise if no checkpoint comes
//! in a turn. On a file system that is no larger than the budget, it stops early enough to leave room for that. No budget
//! ever ends the process.
//!
//! A burst can come between two looks at the disk. So each look also sets a ceiling on what may be appended. The rules refuse
//! an entry that would pass it, and that entry then counts as if it had been logged.

use crate::{
    Error,
    copier::{Copier, Progress},
    disk::{Storage, or_halt},
    fair::Lane,
    hub::{Work, spawn},
};
use lantern_protocol::wire::MAX_FRAME;
use lantern_validator_rules::{DiskPressure, Input, Leeway};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
        mpsc::{self, RecvTimeoutError},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

/// The longest time between two checks of the disk. A small budget fills sooner, so it is checked
/// once a millisecond for each of its MiB.
const PERIOD_MS: u64 = 100;
const WARN_EVERY: Duration = Duration::from_secs(30);

/// For how many checkpoint turns a full validator waits, before it concludes that the next checkpoint needs its signature
/// though its peers seem able. Byzantine ones may answer, and never sign.
const TURNS_BEFORE_OVERDRAFT: u32 = 1;
/// The same while it downloads a checkpoint, which will free the disk unless a liar offers it.
const TURNS_BEFORE_OVERDRAFT_IN_DOWNLOAD: u32 = 4;

/// For how many turns an entry that did not fit counts, if no checkpoint comes. That is longer than the wait for an overdraft.
const TURNS_WANTED: u32 = TURNS_BEFORE_OVERDRAFT_IN_DOWNLOAD + 1;

/// One part in so many of the file system is kept for going beyond the budget.
const OVERDRAFT_SHARE: u64 = 8;

/// What an account takes in a state, once its counters have grown.
const ACCOUNT_BYTES: u64 = 44;

/// What is left to others on a file system that is smaller than the budget.
const SPARE_BYTES: u64 = 256 << 20;

pub(crate) struct Pruner {
    told: Arc<Told>,
    stop: mpsc::Sender<()>,
    thread: JoinHandle<()>,
    copier: Option<Copier>,
    /// Whether the rules were last told of a limit on their room.
    has_told_room: bool,
}

/// What the rules last said, and the answer.
#[derive(Default)]
pub(crate) struct Told {
    progress: Arc<Progress>,
    is_indispensable: AtomicBool,
    /// All the bytes that they have appended, what that was at the last look, and what it may come to.
    appended: AtomicU64,
    looked_at: AtomicU64,
    ceiling: AtomicU64,
    /// The size of an entry that they have just refused.
    wanted: AtomicU64,
    pruning: Mutex<()>,
}

impl Told {
    /// Old records may take all but an eighth of the budget. So if much has come since the last look, they go before it is written.
    pub fn prune_before_a_burst(&self, storage: &Storage) {
        let unseen = (self.appended.load(Relaxed)).saturating_sub(self.looked_at.load(Relaxed));
        if let Some(budget) = (storage.hub.config.budget()).filter(|budget| unseen > budget / 32) {
            let reserved = storage.store.blobs().bytes() + storage.hub.unsynced_bytes.load(Relaxed);
            self.prune(storage, reserved, budget - budget / 8);
        }
    }

    /// Prunes until the log and what is `reserved` fit in `room`, or the rules need all the rest.
    fn prune(&self, storage: &Storage, reserved: u64, room: u64) {
        let _alone = self.pruning.lock();
        let (log, keep_from) = (&storage.log, self.progress.keep_from.load(Relaxed));
        // A vault that is a little behind may use half of the margin. One that is further behind loses its turn.
        let room = match self.progress.is_behind() {
            true => room + (room / 14).min(SPARE_BYTES / 2),
            false => room,
        };
        while reserved + log.bytes_from(0) > room
            && let Some(start) = log.next_start().filter(|start| *start <= keep_from)
        {
            or_halt(log.prune(start));
            let pruned = Work::Disk(storage.load, Input::Pruned(start));
            storage.hub.verified.push(Lane::OWN, Duration::ZERO, pruned);
        }
    }
}

#[derive(Default)]
struct Watch {
    warned_at: Option<Instant>,
    room: DiskPressure,
    leeway: Leeway,
    /// Since when the budget has been spent.
    spent_since: Option<Instant>,
    /// The size of an entry that did not fit, since when, and where the needed log began then.
    wanted: Option<(u64, Instant, u64)>,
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

/// What is for ordinary use, which leaves out the leeway and the room for an overdraft.
fn ordinary_limit(budget: u64, available: u64) -> u64 {
    Leeway::ordinary_part(budget).min(available - available / OVERDRAFT_SHARE)
}

fn leeway(needed: u64, budget: u64, available: u64) -> Leeway {
    Leeway::left(needed, ordinary_limit(budget, available), available).within(needed, budget)
}

/// The pressure when `needed` bytes are taken. `available` is all that the file system could give the store.
fn pressure(needed: u64, budget: u64, available: u64, may_overdraw: bool) -> DiskPressure {
    match pressure_within(ordinary_limit(budget, available), needed) {
        DiskPressure::Full if may_overdraw => {
            pressure_within(available, needed).max(DiskPressure::Overdrawn)
        }
        pressure => pressure,
    }
}

impl Watch {
    /// The room that an entry is waiting for. It counts until a checkpoint has come, since otherwise none might be asked for.
    fn wanted(&mut self, storage: &Storage, told: &Told, keep_from: u64) -> u64 {
        let turn = Duration::from_millis(storage.hub.network.parameters().checkpoint_turn_ms);
        (self.wanted)
            .take_if(|(_, at, from)| *from != keep_from || at.elapsed() > turn * TURNS_WANTED);
        let held = self.wanted.map_or(0, |(bytes, ..)| bytes);
        match told.wanted.swap(0, Relaxed) {
            0 => held,
            bytes => {
                self.wanted
                    .insert((held.max(bytes), Instant::now(), keep_from))
                    .0
            }
        }
    }

    /// Whether the budget has been spent for so long that the next checkpoint must be waiting for us.
    fn has_waited(&self, storage: &Storage, told: &Told) -> bool {
        let turns = if told.is_indispensable.load(Relaxed) {
            0
        } else if (storage.hub.status()).is_some_and(|status| status.fetching.is_some()) {
            TURNS_BEFORE_OVERDRAFT_IN_DOWNLOAD
        } else {
            TURNS_BEFORE_OVERDRAFT
        };
        let turn = Duration::from_millis(storage.hub.network.parameters().checkpoint_turn_ms);
        self.spent_since
            .is_some_and(|since| since.elapsed() >= turn * turns)
    }

    /// Tells the rules and the operator how much room `needed` leaves, if that has changed.
    fn note_pressure(
        &mut self,
        storage: &Storage,
        told: &Told,
        needed: u64,
        budget: u64,
        available: u64,
    ) {
        let leeway = leeway(needed, budget, available);
        if std::mem::replace(&mut self.leeway, leeway) != leeway {
            let work = Work::Disk(storage.load, Input::Leeway(leeway));
            storage.hub.verified.push(Lane::OWN, Duration::ZERO, work);
        }

        let is_spent = pressure(needed, budget, available, false) == DiskPressure::Full;
        let is_overdrawing = is_spent && self.has_waited(storage, told);
        self.spent_since = is_spent.then(|| self.spent_since.unwrap_or_else(Instant::now));

        let room = pressure(needed, budget, available, is_overdrawing);
        let news = match room {
            DiskPressure::Full => {
                "no more votes, and no settling, until a checkpoint frees the disk"
            }
            DiskPressure::Overdrawn => {
                "no checkpoint has come; settling beyond the budget, to help make one"
            }
            DiskPressure::High => "no more votes until a checkpoint frees the disk",
            DiskPressure::Normal => "there is room to vote again",
        };
        (storage.hub.is_short_of_room).store(room >= DiskPressure::High, Relaxed);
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
            DiskPressure::High | DiskPressure::Overdrawn | DiskPressure::Full => {
                tracing::error!(needed_mib, budget_mib, available_mib, "{news}")
            }
        }
    }
}

impl Pruner {
    pub fn start(storage: Arc<Storage>, keep_from: u64) -> Self {
        let (stop, stopped) = mpsc::channel();
        let told = Arc::new(Told {
            ceiling: u64::MAX.into(),
            ..Told::default()
        });
        told.progress.keep_from.store(keep_from, Relaxed);
        let copier = Copier::start(storage.clone(), told.progress.clone());
        let heard = told.clone();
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
                keep_to_budget(&storage, &heard, &mut watch);
            }
        });
        Self {
            told,
            stop,
            thread,
            copier,
            has_told_room: false,
        }
    }

    pub fn told(&self) -> Arc<Told> {
        self.told.clone()
    }

    /// Notes bytes that the hub already counts as unsynced.
    pub fn on_append(&self, bytes: u64) {
        self.told.appended.fetch_add(bytes, Release);
    }

    /// How much the rules may append for the next message, unless no message could take so much, and they know it.
    pub fn room_to_tell(&mut self) -> Option<u64> {
        let room =
            (self.told.ceiling.load(Relaxed)).saturating_sub(self.told.appended.load(Relaxed));
        let is_near = room < 2 * MAX_FRAME as u64;
        let was_near = std::mem::replace(&mut self.has_told_room, is_near);
        (is_near || was_near).then_some(if is_near { room } else { u64::MAX })
    }

    /// Says that an entry of this size was refused for lack of room.
    pub fn want(&self, bytes: u64) {
        self.told.wanted.fetch_max(bytes, Relaxed);
    }

    /// Lets the records before `keep_from` go, when their room is wanted.
    pub fn permit(&self, keep_from: u64) {
        self.told.progress.keep_from.store(keep_from, Relaxed);
    }

    /// Says whether the others are too few to make a checkpoint without this validator.
    pub fn set_indispensable(&self, is_indispensable: bool) {
        self.told.is_indispensable.store(is_indispensable, Relaxed);
    }

    pub fn finish(self) {
        if let Some(copier) = self.copier {
            copier.finish();
        }
        drop(self.stop);
        self.thread.join().expect("a panic ends the process");
    }
}

/// What a store is pruned to. The margins are for what is written between two checks.
fn room(budget: u64, available: u64) -> u64 {
    (budget - budget / 8).min(available.saturating_sub(SPARE_BYTES))
}

/// What is set aside for two states.
fn states(blobs: u64, accounts: u64) -> u64 {
    blobs.max(2 * ACCOUNT_BYTES * accounts)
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
    let is_over = |budget| {
        // A new store has nothing to prune, however little room there is.
        let has_old_records = keep_from > 0 || log_bytes > room(budget, u64::MAX);
        has_old_records && states(blobs, accounts) + log_bytes > room(budget, available)
    };
    Ok(log.held().start == 0 && hub.config.budget().is_some_and(is_over))
}

fn keep_to_budget(storage: &Storage, told: &Told, watch: &mut Watch) {
    let keep_from = told.progress.keep_from.load(Relaxed);
    // This is read first, so that what comes meanwhile may be counted twice, and is never missed.
    let appended = told.appended.load(Acquire);
    let Storage {
        hub, store, log, ..
    } = storage;
    let blobs = store.blobs().bytes();
    let free = or_halt(store.free_bytes());
    let states = states(blobs, hub.status().map_or(0, |status| status.accounts));

    // The next checkpoint writes the locks again before their old records can go, so they need their room twice.
    let locks = hub.status().map_or(0, |status| status.lock_bytes);
    // All that waits for a slow sync will be written at once.
    let reserved = states + locks + hub.unsynced_bytes.load(Relaxed);
    let used = blobs + log.bytes_from(0);
    let needed = reserved + log.bytes_from(keep_from);
    hub.metrics.disk_used.set(used as i64);
    hub.metrics.disk_needed.set(needed as i64);
    hub.metrics.disk_free.set(free as i64);
    let Some(budget) = hub.config.budget() else {
        return;
    };
    hub.metrics.disk_budget.set(budget as i64);

    told.prune(storage, reserved, room(budget, used + free));
    told.looked_at.store(appended, Relaxed);

    let budget_mib = budget >> 20;
    let needed_mib = needed >> 20;
    let wanted = watch.wanted(storage, told, keep_from);
    watch.note_pressure(storage, told, needed + wanted, budget, used + free);
    let limit = match watch.room {
        DiskPressure::Overdrawn => used + free,
        _ => budget.min(used + free),
    };
    (told.ceiling).store(appended + limit.saturating_sub(needed), Relaxed);
    if needed > budget / 5 * 4 && watch.warned_at.is_none_or(|at| at.elapsed() > WARN_EVERY) {
        watch.warned_at = Some(Instant::now());
        tracing::warn!(
            needed_mib,
            budget_mib,
            "the disk budget is nearly spent; raise disk_budget_mib"
        );
    }
}

#[test]
fn a_file_system_no_larger_than_the_budget_keeps_room_to_help_make_a_checkpoint() {
    const BUDGET: u64 = 1 << 30;
    let first = |available, may_overdraw, level| {
        let mut sizes = (0..=available).step_by(1 << 20);
        sizes.find(|&needed| pressure(needed, BUDGET, available, may_overdraw) >= level)
    };

    let stops = first(BUDGET, false, DiskPressure::Full).unwrap();
    let must_stop = first(BUDGET, true, DiskPressure::Full).unwrap();
    assert!(must_stop - stops > BUDGET / 10 && must_stop < BUDGET);

    // With room to spare, the whole budget is used.
    assert!(first(2 * BUDGET, false, DiskPressure::High) > Some(BUDGET / 16 * 15));
}

#[test]
fn the_default_budget_holds_its_own_leeway_on_any_file_system() {
    let budget = crate::Config::default().budget().unwrap();
    for available in [budget, budget + budget / 7, 100 * budget] {
        let first = |is_reached: &dyn Fn(u64) -> bool| {
            let mut sizes = (0..=available).step_by(1 << 20);
            sizes.find(|&needed| is_reached(needed)).unwrap()
        };
        let full =
            first(&|needed| pressure(needed, budget, available, false) == DiskPressure::Full);
        let spent = first(&|needed| leeway(needed, budget, available) == Leeway::Spent);
        assert!(spent < budget - (100 << 20) && spent > full + (900 << 20));
    }
}

/// No pruner runs here, as if it had not yet looked.
#[test]
fn old_records_go_before_a_burst_is_written_and_not_before_a_trickle() {
    use crate::{verify::tests::hub, writer::Writer};
    use lantern_store::{Setup, Store};
    use lantern_validator_rules::{Identity, Record, Restore, Testimony};
    const BUDGET: u64 = 1 << 20;

    let written_with = |records: u64| {
        let mut hub = hub();
        hub.config.disk_budget_mib = std::num::NonZeroU32::MIN;
        let folder = tempfile::TempDir::new().unwrap();
        let store = Store::create(Setup {
            folder: folder.path().join("store"),
            owner: lantern_protocol::Digest::default(),
            genesis_state: folder.path().join("state"),
            segment_bytes: 1 << 16,
        })
        .unwrap();
        let mut log = store.open_log().unwrap();
        for _ in 0..15 {
            log.append(|bytes| bytes.extend([0; 1 << 16]));
            log.sync().unwrap();
        }
        let told = Arc::new(Told::default());
        told.progress.keep_from.store(log.end(), Relaxed);
        let identity = Identity {
            network: hub.network.clone(),
            me: 0,
            key: crate::verify::tests::key(0),
            entropy: [0; 32],
            parked_bytes: 0,
        };
        let (witness, _) = Restore::new(identity, None).consult(Testimony::Nothing, false);
        let storage = Arc::new(Storage {
            hub: hub.into(),
            load: 0,
            store: store.into(),
            log: log.reader().clone(),
        });

        let writer = Writer::start(log, witness, storage.clone(), told.clone());
        for _ in 0..records {
            (told.appended).fetch_add(writer.append(Record::Founded), Relaxed);
        }
        writer.sync();
        while storage.hub.unsynced_bytes.load(Relaxed) > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        writer.finish();
        (storage.log.held().start, storage.log.bytes_from(0))
    };

    assert_eq!(written_with(10).0, 0);
    let (_, used) = written_with(10_000);
    assert!(used <= BUDGET, "{used} bytes are over its budget");
}
