//! Many seeds, side by side. A sweep fails if any seed does, or if it never takes some rare path: a fault
//! that no longer strikes would otherwise pass for a promise kept.

use crate::{Options, Outcome, simulate};
use lantern_protocol::Millis;
use lantern_validator_rules::Event;
use serde::Serialize;
use std::{
    collections::BTreeMap,
    fmt,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::Range,
    sync::Mutex,
    thread,
};

/// The simulator's own rare paths. Every [`Event`] of a validator is one too.
const PATHS: [&str; 13] = [
    "blackout",
    "caught_double_vote",
    "invalid_message",
    "lost_unsynced_writes",
    "listed_undecided",
    "payment_feed",
    "pocketed",
    "pruned",
    "read",
    "receipt_expired",
    "rolled_back",
    "twins",
    "vote_held_across_recovery",
];

/// Those that only [`Options::reboots`] leads to.
const REBOOT_PATHS: [&str; 4] = [
    "clock_stepped",
    "doubted",
    "rolled_back_unwitnessed",
    "witnessed_a_rollback",
];

/// Those that only [`Options::anchors`] leads to.
const ANCHOR_PATHS: [&str; 8] = [
    "anchor_emptied",
    "anchor_restored",
    "anchor_timed_out",
    "anchored_twins",
    "claimed_an_anchor",
    "displaced",
    "resumed_a_snapshot",
    "yielded_to_a_twin",
];

/// Those that only [`Options::rosters`] leads to.
const ROSTER_PATHS: [&str; 2] = ["opened_a_roster_in_a_storm", "showed_a_pocketed_roster"];

/// A sweep of at least this many seeds must take every rare path.
const THOROUGH: u64 = 400;

/// A seed that broke a promise.
#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// What it broke.
    pub violations: Vec<String>,
}

/// What came of a range of seeds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Sweep {
    /// How many seeds ran.
    pub seeds: u64,
    /// How many violations they found.
    pub violations: usize,
    /// The seeds that found them.
    pub failures: Vec<Failure>,
    /// How often each rare path was taken.
    pub paths: BTreeMap<&'static str, u64>,
    /// The rare paths that should have been taken, and were not.
    pub missed: Vec<&'static str>,
    /// The longest that any calm took to finish, in simulated time.
    pub longest_calm_ms: Millis,
    /// The seed of that calm.
    pub slowest_seed: u64,
    /// A hash of every seed's messages, records and events. A change that only moves or renames code leaves it as it was.
    #[serde(skip)]
    pub effects_hash: u64,
}

/// Runs `seeds` on `threads` threads.
pub fn sweep(seeds: Range<u64>, threads: usize, options: Options) -> Sweep {
    let seeds = Mutex::new(seeds);
    let sweep = Mutex::new(Sweep::default());
    let next = || seeds.lock().expect("nothing panics with the lock").next();
    let work = || {
        while let Some(seed) = next() {
            let outcome = attempt(seed, options);
            sweep
                .lock()
                .expect("nothing panics with the lock")
                .add(seed, outcome);
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut sweep = sweep.into_inner().expect("nothing panics with the lock");
    sweep.failures.sort_by_key(|failure| failure.seed);

    // Some rare paths need faults that the worst liars take the place of.
    if sweep.seeds >= THOROUGH && !options.worst {
        // Only hoarders sign transfers so far beyond their depth that a liar's report of them is refused.
        let is_expected = |event: &&Event| match event {
            Event::ReportRefused => options.hoarders,
            Event::DoubtLasts => options.reboots,
            // No operator here leaves a twin running without an anchor. `tests/traps/rivals.rs` does.
            Event::GaveWay => false,
            // Nor does one bring back a store from before an accepted loss. `tests/traps/forks.rs` does.
            Event::Forked => false,
            Event::Blocked => options.lanes,
            Event::ImpossibleOpening => false,
            _ => true,
        };
        let rare = Event::ALL
            .iter()
            .filter(is_expected)
            .map(|event| event.name())
            .chain(PATHS)
            .chain(ROSTER_PATHS.into_iter().filter(|_| options.rosters))
            .chain(ANCHOR_PATHS.into_iter().filter(|_| options.anchors))
            .chain(options.takeovers.then_some("takeover_undone"))
            .chain(REBOOT_PATHS.into_iter().filter(|_| options.reboots));
        sweep.missed = rare
            .filter(|path| !sweep.paths.contains_key(path))
            .collect();
    }
    sweep
}

/// Runs a seed on a thread named for it, so that a panic names the seed even where it aborts the process.
fn attempt(seed: u64, options: Options) -> Outcome {
    let thread = thread::Builder::new()
        .name(format!("seed {seed}"))
        .spawn(move || simulate(seed, options));
    thread
        .expect("a thread can be started")
        .join()
        .unwrap_or_else(|panic| {
            let message = panic
                .downcast_ref::<String>()
                .map(String::as_str)
                .or(panic.downcast_ref().copied());
            Outcome {
                violations: vec![format!("Panic: {}", message.unwrap_or_default())],
                ..Outcome::default()
            }
        })
}

impl Sweep {
    /// Whether every promise held, and every rare path was taken.
    pub fn passed(&self) -> bool {
        self.failures.is_empty() && self.missed.is_empty()
    }

    fn add(
        &mut self,
        seed: u64,
        Outcome {
            violations,
            paths,
            calm,
            trace,
        }: Outcome,
    ) {
        // Seeds end in any order, so their hashes are combined by a sum.
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, trace, &paths));
        self.effects_hash = self.effects_hash.wrapping_add(hash);

        self.seeds += 1;
        self.violations += violations.len();
        (self.longest_calm_ms, self.slowest_seed) =
            (self.longest_calm_ms, self.slowest_seed).max((calm, seed));
        paths
            .into_iter()
            .for_each(|(path, count)| *self.paths.entry(path).or_default() += count);
        if !violations.is_empty() {
            self.failures.push(Failure { seed, violations });
        }
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.paths
            .iter()
            .try_for_each(|(path, count)| writeln!(f, "{path:<28}{count:>12}"))?;
        self.missed
            .iter()
            .try_for_each(|path| writeln!(f, "{path:<28}{:>12}", "MISSED"))?;
        for Failure { seed, violations } in &self.failures {
            violations
                .iter()
                .try_for_each(|violation| writeln!(f, "seed {seed}: {violation}"))?;
        }

        let Self {
            seeds,
            violations,
            longest_calm_ms,
            slowest_seed,
            ..
        } = self;
        write!(
            f,
            "{seeds} seeds, {violations} violations; the longest calm was {longest_calm_ms} ms (seed {slowest_seed})"
        )
    }
}
