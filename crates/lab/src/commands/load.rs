//! `lantern-lab load`: one shard of the load, against a network that is already up.

use crate::{
    faults,
    load::{self, Load},
    measure::Clock,
    pressure,
    replace::Replacement,
    summary::Summary,
    testnet::Files,
    traffic::{Shard, Traffic},
};
use anyhow::{Context, Result, ensure};
use futures_util::future::{OptionFuture, try_join};
use lantern_protocol::ValidatorId;
use std::{fs::File, path::PathBuf, process::ExitCode};

/// The arguments of `load`. All but `--shard`, `--near` and the paths are the same for every shard.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that `prepare` made.
    #[arg(long)]
    dir: PathBuf,
    /// Which shard this is, from zero.
    #[arg(long, default_value_t = 0)]
    shard: u64,
    /// How many shards there are.
    #[arg(long, default_value_t = 1)]
    shards: u64,
    /// When to start, in seconds since 1970 [default: as soon as possible, for a single shard].
    #[arg(long)]
    start_at: Option<u64>,
    /// The gateways that wallets use first, by index [default: every SHARDS-th, from SHARD].
    #[arg(long, num_args = 1.., value_delimiter = ',')]
    near: Vec<usize>,
    /// Validators that will be cut off, and so are no measure of settling.
    #[arg(long, num_args = 1.., value_delimiter = ',')]
    away: Vec<ValidatorId>,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    load: load::Options,
    #[command(flatten)]
    pressure: pressure::Options,
    /// Scales the attack down, for a run whose load and machines are scaled down too.
    #[arg(long, default_value_t = 100)]
    abuse_percent: u64,
    /// Follow `lantern-lab replace`, which is given the same.
    #[arg(long, value_name = "K@T", value_parser = faults::count_at)]
    replace: Option<(usize, u64)>,
    /// The summary to write, for `merge`.
    #[arg(long)]
    out: PathBuf,
}

/// Drives the network, checks this shard's record, and writes its summary.
pub async fn run(mut args: Args, json: bool) -> Result<ExitCode> {
    ensure!(
        args.shard < args.shards,
        "--shard counts from zero, and must be below --shards"
    );
    ensure!(
        args.shards == 1 || args.start_at.is_some(),
        "several shards need a common --start-at"
    );

    let files = Files::open(&args.dir)?;
    let shard = Shard {
        index: args.shard,
        count: args.shards,
    };
    let folder = files.client_folder(shard.index as u16)?;
    let spec = files.spec.clone();
    if args.near.is_empty() {
        args.near = shard.gateways(folder.peers.gateways.len());
    }

    let pressure = args
        .pressure
        .plan(&spec, 0)?
        .part(shard, args.abuse_percent)?;
    let rows =
        pressure.beside(|funds| args.traffic.rows(funds, shard, spec.seed, spec.has_liars()))?;
    let span = rows.span;
    let clock = args.start_at.map(Clock::starting_at_second).transpose()?;

    // Every run signs from sequence zero. On a used ledger that would be equivocation.
    File::create_new(files.root.join(format!("load-{}.ran", shard.index)))
        .context("this ledger has been driven before: `prepare` a new one")?;

    let comparison = spec.fingerprint();
    let load = Load {
        options: args.load,
        spec,
        folder: folder.clone(),
        shard,
        near: args.near,
        away: args.away,
        comparison,
    };
    let armed = load.arm(rows, files.directory())?;
    let clock = match clock {
        Some(clock) => clock,
        None => armed.soonest().await?,
    };
    let replacement =
        (args.replace).map(|what| Replacement::new(files.clone(), folder.clone(), what));
    let replacement = replacement.transpose()?;
    let (record, load) = armed.start(clock)?;
    let records = [record.clone()];
    let following = replacement.as_ref().map(|it| it.follow(clock, &records));
    let pressed = pressure.start(files, folder, clock, record, span);
    let (ended, pressed) = tokio::select! {
        ended = try_join(load, pressed) => ended?,
        Some(Err(error)) = OptionFuture::from(following) => return Err(error),
    };
    drop(records);

    let summary = ended.summary().await?;
    if let Some(figures) = pressed.figures(&summary.timeline).get("abuse") {
        eprintln!("this shard's part of the abuse: {figures}");
    }

    let confirm = summary.timeline.total().confirm;
    Summary::Load(Box::new(summary)).save(&args.out)?;
    let offered = confirm.due;
    let confirmed = confirm.finished;
    let spread = confirm.spread();
    if json {
        println!(
            "{}",
            serde_json::json!({ "offered": offered, "confirmed": confirmed, "confirm_ms": spread })
        );
    } else {
        println!("confirmed {confirmed} of {offered}: {spread}");
    }
    Ok(ExitCode::SUCCESS)
}
