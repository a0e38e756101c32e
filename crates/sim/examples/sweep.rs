//! `lantern-lab sim` without the rest of the lab, so that it rebuilds in seconds: `sweep FROM TO [THREADS]`.
//! A single seed is narrated. Set `HOARDERS` in the environment for worlds with hoarders, `WORST` for the worst liars,
//! `ANCHORS` for anchors and their faults, and `REBOOTS` for reboots, silent rollbacks and clock steps.
//! With anchors, `TAKEOVERS` gives standbys whose claims are undone.
//! `CRAMPED` gives disks that fill, and `SLUGGISH` unread answers and stalled jobs. `LANES` gives thaws and hostile openings.
//! `SPOILED` lets no checkpoint be made in the storm.
//! `LISTED` has validators list the gateways.
//! `ROSTERS` gives operators who quarrel over rosters.
//! `KEYS` has their drafts change keys.

use lantern_sim::{Options, sweep};
use std::process::ExitCode;

fn main() -> ExitCode {
    let numbers: Vec<u64> = std::env::args()
        .skip(1)
        .map(|argument| argument.parse().expect("a number"))
        .collect();
    let [from, to, ref threads @ ..] = numbers[..] else {
        panic!("usage: sweep FROM TO [THREADS]")
    };
    let hoarders = std::env::var_os("HOARDERS").is_some();
    let worst = std::env::var_os("WORST").is_some();
    let options = Options {
        narrate: to == from + 1,
        hoarders,
        worst,
        cramped: std::env::var_os("CRAMPED").is_some(),
        sluggish: std::env::var_os("SLUGGISH").is_some(),
        spoiled: std::env::var_os("SPOILED").is_some(),
        anchors: std::env::var_os("ANCHORS").is_some(),
        takeovers: std::env::var_os("TAKEOVERS").is_some(),
        reboots: std::env::var_os("REBOOTS").is_some(),
        lanes: std::env::var_os("LANES").is_some(),
        listed: std::env::var_os("LISTED").is_some(),
        rosters: std::env::var_os("ROSTERS").is_some(),
        keys: std::env::var_os("KEYS").is_some(),
        ..Options::default()
    };
    let sweep = sweep(
        from..to,
        threads.first().map_or(1, |&threads| threads as usize),
        options,
    );

    println!("{sweep}");
    println!("effects hash {:016x}", sweep.effects_hash);
    ExitCode::from(u8::from(!sweep.passed()))
}
