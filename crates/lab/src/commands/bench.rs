//! `lantern-lab bench`: a whole run on this machine, made of the same parts as one on many.

use crate::{
    faults::{self, Episode, inject},
    load::{self, Load},
    pressure,
    report::Report,
    testnet::{Cores, Cuts, Host, Node, Scratch, Shape, final_state},
    traffic::{Shard, Traffic},
};
use anyhow::Result;
use lantern_checker::Comparison;
use std::{path::PathBuf, process::ExitCode};

/// Up to this many wallets and transfers, ledgers are compared account by account.
const EXACT: u64 = 300_000;

/// The arguments of `bench`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// How many gateways there are.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=64))]
    gateways: u16,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    load: load::Options,
    #[command(flatten)]
    faults: faults::Options,
    #[command(flatten)]
    pressure: pressure::Options,
    /// Confine each validator to one of this many cores, and the gateways and the lab to the rest.
    #[arg(long)]
    cores: Option<usize>,
    /// Decides the traffic and the keys [default: a new one].
    #[arg(long)]
    seed: Option<u64>,
    /// Where to keep opening states between runs [default: nowhere].
    #[arg(long)]
    cache: Option<PathBuf>,
    /// Where to write the results and the logs. The stores are here too, until the run ends.
    #[arg(long)]
    out: PathBuf,
}

/// Starts a network, drives it, lets it settle, and checks the record.
pub async fn run(mut args: Args, json: bool) -> Result<ExitCode> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let chaos = args.faults.chaos.is_some();
    if chaos {
        args.shape.hasten_checkpoints();
    }
    let spec = args.shape.here(args.gateways, seed)?;
    let hostile = chaos || spec.has_liars();
    let mut pressure = args.pressure.plan(&spec, args.traffic.rate.unwrap_or_default())?;
    let rows = |shard| pressure.beside(|funds| args.traffic.rows(funds, shard, seed, hostile));
    let grants = args.traffic.grants(spec.funds, 1, rows)?;
    let spec = spec.granting(grants);
    let rows = rows(Shard::WHOLE)?;
    let plan = args.faults.plan(&spec, rows.span)?;
    let comparison =
        if spec.funds.wallets + rows.count <= EXACT { Comparison::Exact } else { spec.fingerprint() };

    eprintln!("seed {seed}: starting {} validators with {} wallets", spec.validators, spec.funds.wallets);
    let scratch = Scratch::create(&args.out)?;
    let (files, opening) = scratch.found(&spec, args.cache.as_deref())?;
    let cuts = Cuts::new(plan.iter().filter(|episode| episode.cuts()).map(|episode| episode.node));
    files.route(&cuts)?;
    let folder = cuts.route(&files.folder()?, None)?;
    let cores = args.cores.map(|count| Cores::share(Some(count))).transpose()?;
    let mut host = Host::start(files, &args.out.join("logs"))?;
    host.files.clone().ready(|| host.check()).await?;
    cores.map_or(Ok(()), |cores| cores.deal(host.validators()))?;

    pressure.arm(&folder, rows.span).await?;
    let (span, route) = (rows.span, folder.clone());
    let (near, away) = ((0..args.gateways.into()).collect(), away(&plan));
    let load = Load { options: args.load, spec, folder, shard: Shard::WHOLE, near, away, comparison };
    let armed = load.arm(rows)?;
    let clock = armed.soonest().await?;
    let (record, load) = armed.start(clock)?;
    // On a task of its own, since injecting a fault may block this one.
    let load = tokio::spawn(load);
    let pressed = pressure.start(route, clock, record.clone(), span);
    inject(&mut host, &cuts, &plan, clock, Some(&record)).await?;
    let (load, pressed) = (load.await??, pressed.await?);

    eprintln!("letting the network settle");
    host.note_deaths();
    let state = final_state(&host.files, comparison).await?;
    drop(host);
    let load = load.summary().await?;
    let more = pressed.figures(&load.timeline);
    Report::new(vec![load], vec![state], &opening)?.with(more).publish(&args.out, json)
}

/// The validators that are taken away for a long time, and then need a while to catch up.
fn away(plan: &[Episode]) -> Vec<u16> {
    let outages = plan.iter().filter(|episode| episode.fault == faults::Fault::Outage);
    outages
        .filter_map(|episode| if let Node::Validator(id) = episode.node { Some(id) } else { None })
        .collect()
}
