//! Random pasts, and random remains of them.
//!
//! A result is *exact* if it has just the payments that the honest sources had before any harm came to them.

use crate::world::{Event, WALLETS, World, balances_after, files};
use lantern_protocol::Receipt;
use rand::{
    RngExt as _, SeedableRng as _,
    rngs::StdRng,
    seq::{IndexedRandom as _, SliceRandom as _},
};
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

const SEEDS: u64 = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Exact,
    Incomplete,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    /// Stores are behind, and the network folder has no rosters.
    Stale,
    Damaged,
    /// Files are gone.
    Partial,
    Forged,
}

fn live(world: &mut World, events: usize, may_replace: bool, rng: &mut StdRng) {
    for _ in 0..events {
        match rng.random_range(0..8) {
            0 => world.checkpoint(),
            1 if may_replace => world.replace_key(rng.random_range(0..4)),
            _ => {
                let [from, to] = [(); 2].map(|()| rng.random_range(0..WALLETS));
                world.pay(from, to, rng.random_range(1..200));
            }
        }
    }
}

fn receipts(world: &World, events: Range<usize>) -> Vec<Receipt> {
    world.events[events]
        .iter()
        .filter_map(Event::receipt)
        .collect()
}

/// Writes a store, a vault or a shop's receipts. Returns it, and the events that it has.
fn gather(world: &World, name: &str, is_store: bool, rng: &mut StdRng) -> (PathBuf, Range<usize>) {
    let all = world.events.len();
    let end = rng.random_range(0..2 * all).min(all);
    if is_store {
        return (world.store(name, end, rng.random()), 0..end);
    }
    let events = rng.random_range(0..=end)..end;
    let (file, receipts) = (format!("{name}/file"), receipts(world, events.clone()));
    match rng.random() {
        true => world.parcel(&file, &receipts),
        false => world.receipts(&file, &receipts),
    };
    (world.path(name), events)
}

fn harm(source: &Path, fault: Fault, rng: &mut StdRng) {
    let files = files(source);
    let Some(path) = files.choose(rng) else {
        return;
    };
    let mut bytes = fs::read(path).unwrap();
    let at = rng.random_range(0..bytes.len().max(1));
    match (fault, rng.random_range(0..3)) {
        (Fault::Partial, _) => return fs::remove_file(path).unwrap(),
        (_, 0) => bytes.truncate(at),
        (_, 1) => bytes
            .iter_mut()
            .skip(at)
            .take(512)
            .for_each(|byte| *byte = 0),
        _ => bytes
            .iter_mut()
            .skip(at)
            .take(1)
            .for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
    fs::write(path, bytes).unwrap();
}

fn run(seed: u64) -> (Fault, Outcome) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let fault = [Fault::Stale, Fault::Damaged, Fault::Partial, Fault::Forged][seed as usize % 4];
    let mut world = World::new();
    live(&mut world, rng.random_range(0..8), true, rng);
    let mut retired = world.fork();
    if fault == Fault::Forged {
        (0..2).for_each(|seat| world.replace_key(seat));
    }
    live(&mut world, rng.random_range(1..16), true, rng);

    let (mut sources, mut known) = (Vec::new(), BTreeMap::new());
    for nth in 0..rng.random_range(1..5) {
        let (source, events) = gather(&world, &nth.to_string(), nth == 0 || rng.random(), rng);
        known.extend(events.filter_map(|it| Some((it, *world.events[it].receipt()?.transfer()))));
        if matches!(fault, Fault::Damaged | Fault::Partial) {
            (0..rng.random_range(0..3)).for_each(|_| harm(&source, fault, rng));
        }
        sources.push(source);
    }

    // Nothing can tell that keys are retired, unless some source or the folder says so.
    let folder = world.network.at_genesis();
    if fault == Fault::Forged {
        folder.follow(&world.network.rosters());
        live(
            &mut retired,
            rng.random_range(1..24),
            rng.random_ratio(1, 4),
            rng,
        );
        let (source, events) = gather(&retired, "forged", rng.random(), rng);
        let true_ones = receipts(&world, 0..world.events.len());
        let forged = receipts(&retired, events);
        let is_given = |it: &Receipt| forged.iter().any(|given| given.transfer() == it.transfer());
        let places = (0..world.events.len()).filter(|it| world.events[*it].receipt().is_some());
        let copied = places.zip(&true_ones).filter(|it| is_given(it.1));
        known.extend(copied.map(|(place, receipt)| (place, *receipt.transfer())));
        sources.push(source);
    }

    let exact = balances_after(known.values());
    let [one, other] = [(); 2].map(|()| {
        sources.shuffle(rng);
        let network = folder.at_genesis();
        network.follow(&folder.rosters());
        match world.merge_on(&network, &sources) {
            Ok(remains) if remains.seems_whole() => {
                assert_eq!(remains.balances, exact, "seed {seed}: {remains:?}");
                Outcome::Exact
            }
            Ok(_) => Outcome::Incomplete,
            Err(error) => {
                let is_a_fork = format!("{error:#}").contains("two histories");
                assert!(
                    fault == Fault::Forged || (fault != Fault::Stale && !is_a_fork),
                    "seed {seed}: {error:#}"
                );
                Outcome::Refused
            }
        }
    });
    assert_eq!(
        one == Outcome::Exact,
        other == Outcome::Exact,
        "seed {seed}"
    );
    (fault, one)
}

#[test]
fn each_result_is_exact_or_is_called_incomplete() {
    let mut counts = BTreeMap::<_, u64>::new();
    for outcome in (0..SEEDS).into_par_iter().map(run).collect::<Vec<_>>() {
        *counts.entry(outcome).or_default() += 1;
    }
    println!("{counts:?}");
    // To call every result incomplete would pass too.
    assert!(counts[&(Fault::Stale, Outcome::Exact)] > SEEDS / 8);
    for fault in [Fault::Damaged, Fault::Partial, Fault::Forged] {
        assert!(counts[&(fault, Outcome::Exact)] > 0 && counts[&(fault, Outcome::Incomplete)] > 0);
    }
}
