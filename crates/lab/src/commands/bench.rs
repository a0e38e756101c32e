//! `lantern-lab bench`: a whole run on this machine, made of the same parts as one on many.

use crate::{
    faults::{self, Episode, inject},
    load::{self, Load},
    pressure,
    report::Report,
    testnet::{Conduct, Cuts, Files, Host, Node, Shape, final_state},
    traffic::{Shard, Traffic},
};
use anyhow::{Context, Result};
use lantern_checker::Comparison;
use std::{
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    process::ExitCode,
};

pub const HOST: &str = "127.0.0.1";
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

/// A folder that is deleted when this is dropped.
pub struct Scratch(pub PathBuf);

impl Scratch {
    pub fn create(parent: &Path) -> Result<Self> {
        let path = parent.join(format!("scratch-{}", std::process::id()));
        fs::create_dir_all(&path).with_context(|| format!("creating {}", path.display()))?;
        Ok(Self(path))
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir_all(&self.0) {
            eprintln!("{} was not deleted: {error}", self.0.display());
        }
    }
}

/// Starts a network, drives it, lets it settle, and checks the record.
pub async fn run(mut args: Args, json: bool) -> Result<ExitCode> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let chaos = args.faults.chaos.is_some();
    if chaos {
        args.shape.hasten_checkpoints();
    }
    let port = free_ports(2 * (args.shape.validators + args.gateways))?;
    let spec = args.shape.on(vec![HOST.into()], vec![HOST.into(); args.gateways.into()], port, seed)?;
    let hostile = chaos || !spec.with(Conduct::Lying).is_empty();
    let mut pressure = args.pressure.plan(spec.funds, args.traffic.rate.unwrap_or_default())?;
    let rows = pressure.beside(|funds| args.traffic.rows(funds, Shard::WHOLE, seed, hostile))?;
    let plan = args.faults.plan(&spec, rows.span)?;
    let comparison =
        if spec.funds.wallets + rows.count <= EXACT { Comparison::Exact } else { spec.fingerprint() };

    eprintln!("seed {seed}: starting {} validators with {} wallets", spec.validators, spec.funds.wallets);
    let scratch = Scratch::create(&args.out)?;
    let opening = spec.funds.opening(args.cache.as_ref().unwrap_or(&scratch.0))?;
    let files = Files::create(
        &scratch.0.join("nodes"),
        spec.clone(),
        HOST.into(),
        opening.state,
        Some(&opening.blobs),
    )?;
    let cuts = Cuts::new(plan.iter().filter(|episode| episode.cuts()).map(|episode| episode.node));
    files.route(&cuts)?;
    let folder = cuts.route(&files.folder()?, None)?;
    let mut host = Host::start(files, &args.out.join("logs"))?;
    host.files.clone().ready(|| host.check()).await?;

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

/// The first of `count` free ports in a row, below those that the system hands out by itself.
pub fn free_ports(count: u16) -> Result<u16> {
    let free = |first: &u16| (*first..first + count).all(|port| TcpListener::bind((HOST, port)).is_ok());
    (0..100).map(|_| rand::random_range(10_000..32_000 - count)).find(free).context("there are no free ports")
}

/// Starts a network on this machine, with its logs under `out`, and waits until it is ready.
pub async fn start_network(shape: &Shape, gateways: u16, scratch: &Path, out: &Path) -> Result<Host> {
    let port = free_ports(2 * (shape.validators + gateways))?;
    let gateways = vec![HOST.into(); gateways.into()];
    let spec = shape.clone().on(vec![HOST.into()], gateways, port, rand::random::<u32>().into())?;
    let opening = spec.funds.opening(scratch)?;
    let files =
        Files::create(&scratch.join("nodes"), spec, HOST.into(), opening.state, Some(&opening.blobs))?;
    let mut host = Host::start(files, &out.join("logs"))?;
    host.files.clone().ready(|| host.check()).await?;
    Ok(host)
}
