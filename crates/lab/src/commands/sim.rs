//! Runs the deterministic simulator over a range of seeds.

use anyhow::{Context, Result, ensure};
use lantern_sim::{Options, sweep};
use std::{num::NonZeroUsize, ops::Range, process::ExitCode, thread::available_parallelism};

#[derive(clap::Args)]
pub struct Args {
    /// FROM..TO, without TO, or a single seed.
    #[arg(long, default_value = "0..1000", value_parser = seeds)]
    seeds: Range<u64>,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Let f + 1 validators lie. The double spend then succeeds, and the run fails.
    #[arg(long)]
    too_many_liars: bool,
    /// Make f validators the worst liar, in place of those that each seed would choose.
    #[arg(long, conflicts_with = "too_many_liars")]
    worst: bool,
    /// Give depth a price, and add attackers that try to leave more locks behind than they have paid for.
    #[arg(long)]
    hoarders: bool,
    /// Honest machines also reboot, get old disks that nobody declares, and have their clocks set far wrong
    #[arg(long)]
    reboots: bool,
    /// Anchor some honest validators. The anchors fail, and those validators get snapshots of memory and twins.
    #[arg(long)]
    anchors: bool,
    /// Have standbys take over, and then restore each row to before that.
    #[arg(long, requires = "anchors")]
    takeovers: bool,
    /// Give validators disk budgets that fill, and make one slow to read the answers of its peers.
    #[arg(long)]
    cramped: bool,
    /// Make honest validators slow to read their peers' answers and stall their jobs, and let liars keep answers unread.
    #[arg(long)]
    sluggish: bool,
    /// Let no checkpoint be made during the storm, so that restarts use private snapshots.
    #[arg(long)]
    spoiled: bool,
    /// Have wallets freeze and thaw their accounts, and attackers sign openings at random.
    #[arg(long)]
    lanes: bool,
    /// Have validators list the gateways, and so send each other the barriers of their reads.
    #[arg(long)]
    listed: bool,
    /// Have operators quarrel over rosters.
    #[arg(long)]
    rosters: bool,
    /// With `--rosters`: the drafts give seats new keys.
    #[arg(long, requires = "rosters")]
    keys: bool,
    /// Tell each fault and event on standard error. Use it to replay one seed.
    #[arg(long)]
    narrate: bool,
}

pub fn run(
    Args {
        seeds,
        threads,
        too_many_liars,
        worst,
        hoarders,
        reboots,
        anchors,
        takeovers,
        cramped,
        sluggish,
        spoiled,
        lanes,
        listed,
        rosters,
        keys,
        narrate,
    }: Args,
    json: bool,
) -> Result<ExitCode> {
    let threads = threads.map_or_else(available_parallelism, Ok)?;
    let sweep = sweep(
        seeds,
        threads.get(),
        Options {
            too_many_liars,
            worst,
            hoarders,
            reboots,
            anchors,
            takeovers,
            cramped,
            sluggish,
            spoiled,
            lanes,
            listed,
            rosters,
            keys,
            narrate,
        },
    );
    println!("{sweep}");
    if json {
        println!("{}", serde_json::to_string(&sweep)?);
    }

    Ok(if sweep.passed() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((from, to)) => from.parse()?..to.parse()?,
        None => {
            text.parse()?
                ..text
                    .parse::<u64>()?
                    .checked_add(1)
                    .context("the seed is too large")?
        }
    };
    ensure!(!seeds.is_empty(), "the range holds no seed");
    Ok(seeds)
}
