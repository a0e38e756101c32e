//! `lantern-lab up`: runs one machine's nodes, samples them, and injects its part of the faults.

use crate::{
    faults::{self, inject},
    measure::{Clock, SECOND},
    scenario::{Changes, Scenario},
    testnet::{Files, Host, Links},
};
use anyhow::{Context, Result, ensure};
use std::{path::PathBuf, process::ExitCode, time::Duration};
use tokio::signal::unix::{SignalKind, signal};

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
    /// The load has started, and this machine lost power since. Leaves out the faults that were due before now.
    #[arg(long, requires = "start_at")]
    resume: bool,
    /// The `lantern` binary that a scenario's `upgrade` starts, in place of the one beside the lab.
    #[arg(long, value_name = "BINARY", requires = "scenario")]
    upgrade_to: Option<PathBuf>,
    #[command(flatten)]
    faults: faults::Options,
    /// Take the faults, the delays and the validators' settings from this scenario.
    #[arg(long, value_name = "FILE", requires = "start_at")]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    changes: Changes,
}

/// Runs the nodes until it is stopped. A second `up` resumes from the same stores.
pub async fn run(args: Args) -> Result<ExitCode> {
    let mut dismissal = signal(SignalKind::user_defined1())?;
    let files = Files::open(&args.dir)?;
    // The first nodes dial out before the last ones listen, and a killed node leaves its port idle.
    (files.spec.port..files.spec.floor_port(0)?).for_each(|port| _ = lantern_net::hold_port(port));

    let scenario = args
        .scenario
        .as_ref()
        .map(|file| Scenario::read(file, &args.changes))
        .transpose()?;
    let span = args.seconds.map_or(0, u64::from) * SECOND;
    let mut plan = args.faults.plan(&files.spec, span)?;

    // Counting the validators that are recovering takes one process.
    ensure!(args.faults.chaos.is_none(), "--chaos needs `bench`");
    if let Some(scenario) = &scenario {
        ensure!(
            plan.is_empty(),
            "give faults in the scenario or as options, not both"
        );
        plan = scenario.plan(&files.spec, span)?;
        scenario.configure(&files)?;
    }

    ensure!(
        plan.is_empty() || args.start_at.is_some(),
        "faults need --start-at and --seconds"
    );
    let clock = match args.start_at {
        Some(start) if args.resume => {
            let clock = Clock::started_at_second(start)?;
            plan.retain(|episode| episode.from >= clock.now());
            Some(clock)
        }
        start => start.map(Clock::starting_at_second).transpose()?,
    };

    let mut links = Links::new(
        scenario
            .as_ref()
            .and_then(|scenario| scenario.wide_area.clone()),
        &plan,
        None,
    )?;

    // Many machines may have been given addresses by hand, which are kept unless relays are needed.
    if files.spec.has_one_host()
        || scenario.is_some()
        || plan.iter().any(|episode| episode.fault.breaks_links())
    {
        files.route(&mut links)?;
    }
    // Without a scenario the loads keep the real addresses, which outlive this process.
    files.route_clients(scenario.is_some().then_some(&mut links))?;

    let mut host = Host::start(files, &args.logs.unwrap_or(args.dir.join("logs")))?;
    host.next_build = args.upgrade_to;
    if let Some(clock) = clock {
        inject(&mut host, &mut links, &plan, clock, None)
            .await
            .context("injecting faults")?;
    }
    loop {
        tokio::select! {
            _ = dismissal.recv() => host.dismiss_liars(),
            () = tokio::time::sleep(Duration::from_millis(250)) => {}
        }
        host.note_deaths();
    }
}
