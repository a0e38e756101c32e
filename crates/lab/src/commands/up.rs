//! `lantern-lab up`: runs one machine's nodes, samples them, and injects its part of the faults.

use crate::{
    faults::{self, inject},
    measure::{Clock, SECOND},
    testnet::{Cuts, Files, Host},
};
use anyhow::{Context, Result, ensure};
use std::{path::PathBuf, process::ExitCode, time::Duration};

/// The arguments of `up`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that `prepare` made.
    #[arg(long)]
    dir: PathBuf,
    /// Where the nodes' logs go [default: DIR/logs].
    #[arg(long)]
    logs: Option<PathBuf>,
    /// For faults: when the load starts, in seconds since 1970.
    #[arg(long, requires = "seconds")]
    start_at: Option<u64>,
    /// For faults: how long the load lasts.
    #[arg(long, requires = "start_at")]
    seconds: Option<u32>,
    #[command(flatten)]
    faults: faults::Options,
}

/// Runs the nodes until it is stopped. A second `up` resumes from the same stores.
pub async fn run(args: Args) -> Result<ExitCode> {
    let files = Files::open(&args.dir)?;
    let plan = args.faults.plan(&files.spec, args.seconds.map_or(0, u64::from) * SECOND)?;
    // Counting the validators that are recovering takes one process, and cutting a link at both ends one host.
    ensure!(args.faults.chaos.is_none(), "--chaos needs `bench`");
    let cut: Vec<_> = plan.iter().filter(|episode| episode.cuts()).map(|episode| episode.node).collect();
    ensure!(cut.is_empty() || files.spec.has_one_host(), "--outage needs every node on this machine");
    ensure!(plan.is_empty() || args.start_at.is_some(), "faults need --start-at and --seconds");
    let clock = args.start_at.map(Clock::starting_at_second).transpose()?;
    let cuts = Cuts::new(cut);
    if files.spec.has_one_host() {
        files.route(&cuts)?;
    }
    let mut host = Host::start(files, &args.logs.unwrap_or(args.dir.join("logs")))?;
    if let Some(clock) = clock {
        inject(&mut host, &cuts, &plan, clock, None).await.context("injecting faults")?;
    }
    loop {
        tokio::time::sleep(Duration::from_millis(250)).await;
        host.note_deaths();
    }
}
