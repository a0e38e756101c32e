//! `lantern-lab scenario`: plays a scenario's file on this machine, or prints the steps that play it on many.

mod steps;

use super::bench;
use crate::{
    faults::Fault,
    measure::SECOND,
    report::round,
    scenario::{Changes, Overload, Scenario},
    testnet::Cores,
};
use anyhow::{Context, Result, ensure};
use clap::Parser;
use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

/// The arguments of `scenario`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenario, in TOML.
    file: PathBuf,
    /// Replaces the wallets' retry policy: shipped or impatient.
    #[arg(long)]
    retry: Option<String>,
    /// Replaces the seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Replaces the faulty validators.
    #[arg(long, value_name = "K:CONDUCT")]
    faulty: Option<String>,
    /// Replaces the number of operators among whom the gateways are dealt out.
    #[arg(long)]
    operators: Option<u16>,
    /// Replaces the number of cores that the validators share.
    #[arg(long)]
    cores: Option<usize>,
    /// Has the validators anchor their logs in this PostgreSQL database.
    #[arg(long, value_name = "URL")]
    anchor: Option<String>,
    /// Reboots one honest validator at this time, in a scenario that has no timetable.
    #[arg(long, value_name = "T")]
    reboot_at: Option<u64>,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    steps: steps::Options,
    /// Where to keep opening states between runs [default: nowhere].
    #[arg(long)]
    cache: Option<PathBuf>,
    /// Where to write the results and the logs. The stores are here too, until the run ends.
    #[arg(long, required_unless_present = "steps")]
    out: Option<PathBuf>,
}

/// A command line for `bench`.
#[derive(Parser)]
#[command(name = "a scenario's network and load", no_binary_name = true)]
struct Bench {
    #[command(flatten)]
    args: bench::Args,
}

/// Plays the scenario. Fails if a promise is broken or a limit is missed.
pub async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let changes = args.changes();
    let scenario = Scenario::read(&args.file, &changes)?;
    // Mistakes are found before anything is started or printed.
    let plan = args
        .bench(&scenario, Path::new("out"))?
        .timetable(&scenario)?;
    let Some(out) = args.out.as_ref().filter(|_| !args.steps.steps) else {
        print!(
            "{}",
            args.steps
                .describe(&scenario, &plan, &args.file, &changes)?
        );
        return Ok(ExitCode::SUCCESS);
    };

    let needs_machines = plan
        .iter()
        .any(|episode| episode.fault.strikes_machine() || episode.fault == Fault::Upgrade);
    ensure!(
        !needs_machines && scenario.clients.auditor.is_none() && !scenario.clients.services,
        "faults of whole machines, upgrades, an auditor and services need many machines: see --steps"
    );

    let capacity = match (changes.capacity, scenario.capacity) {
        (None, Some(overload)) => Some(
            args.measure_capacity(&scenario, overload, &out.join("capacity"))
                .await?,
        ),
        (given, _) => given,
    };
    let report = bench::play(args.bench(&scenario, out)?, &scenario).await?;
    report
        .judged(&scenario.limits, capacity)?
        .publish(out, json)
}

impl Args {
    fn changes(&self) -> Changes {
        let shorthands = [
            ("load.retry", self.retry.clone()),
            ("seed", self.seed.map(|seed| seed.to_string())),
            ("network.faulty", self.faulty.clone()),
            (
                "network.operators",
                self.operators.map(|count| count.to_string()),
            ),
            ("network.anchor", self.anchor.clone()),
            ("load.reboot_at", self.reboot_at.map(|at| at.to_string())),
            ("network.cores", self.cores.map(|count| count.to_string())),
        ];
        let mut changes = self.changes.clone();
        changes.set.extend(
            shorthands
                .into_iter()
                .filter_map(|(key, value)| Some(format!("{key}={}", value?))),
        );
        changes
    }

    fn bench(&self, scenario: &Scenario, out: &Path) -> Result<bench::Args> {
        let mut words = [
            scenario.network.words(|_| true),
            scenario.load.words(|_| true),
        ]
        .concat();
        words.extend(scenario.seed.map(|seed| format!("--seed={seed}")));
        words.extend(
            self.cache
                .iter()
                .map(|cache| format!("--cache={}", cache.display())),
        );
        words.push(format!("--out={}", out.display()));
        let bench = Bench::try_parse_from(words)
            .with_context(|| format!("in the scenario {}", self.file.display()));
        Ok(bench?.args)
    }

    /// The receipts a second that the same set-up gives, with no faults, when it is offered more than it can carry. If
    /// a fast machine carries nearly all of the scenario's overload, it is offered half as much again.
    async fn measure_capacity(
        &self,
        scenario: &Scenario,
        mut overload: Overload,
        out: &Path,
    ) -> Result<f64> {
        loop {
            let carried = self.carried(scenario, overload, out).await?;
            if carried < 0.95 * f64::from(overload.rate) {
                eprintln!("the capacity is {carried} a second");
                return Ok(carried);
            }
            overload.rate += overload.rate.div_ceil(2);
        }
    }

    /// The receipts a second that the same set-up gives, with no faults, when it is offered `overload`.
    async fn carried(&self, scenario: &Scenario, overload: Overload, out: &Path) -> Result<f64> {
        /// It takes a moment for the queues to fill.
        const WARM_UP: u64 = 3 * SECOND;

        eprintln!(
            "measuring the capacity, with {} transfers a second",
            overload.rate
        );
        let scenario = scenario.overloaded(overload);
        let cores = Cores::allowed()?;
        let report = bench::play(self.bench(&scenario, out)?, &scenario).await?;
        cores.confine(std::process::id())?;
        report.save(out)?;

        ensure!(
            report.violations().is_empty(),
            "measuring the capacity broke promises: {:?}",
            report.violations()
        );
        let carried = report.receipts_per_second(WARM_UP);
        Ok(round(carried.context("capacity.seconds is too short")?))
    }
}
