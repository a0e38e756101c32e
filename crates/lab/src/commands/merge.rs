//! `lantern-lab merge`: turns every machine's summaries into the run's report.

use super::audit::{self, Audit};
use crate::{
    faults::{Episode, Fault, Mark},
    floor,
    report::Report,
    scenario::{Changes, Scenario},
    summary::{ServicesSummary, StateSummary, Summary},
    testnet::{Node, Note, Scratch, opening_ledger},
    wallets::Opening,
};
use anyhow::{Context, Result};
use clap::ValueEnum;
use lantern_checker::Comparison;
use serde_json::Value;
use std::{path::PathBuf, process::ExitCode};

/// The arguments of `merge`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What `load`, `state` and the other steps wrote, on every machine.
    #[arg(required = true)]
    summaries: Vec<PathBuf>,
    /// Where to keep opening states between runs.
    #[arg(long)]
    cache: PathBuf,
    /// A fault that was injected from outside, in seconds from the start: `outage:validator-7@10..610`.
    #[arg(long, value_name = "FAULT:NODE@FROM..TO", value_parser = marks)]
    fault: Vec<[Mark; 2]>,
    /// Hold the run to the limits of this scenario.
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    changes: Changes,
    /// Where to write the results.
    #[arg(long)]
    out: PathBuf,
}

/// Merges the summaries, and has the checker judge them.
pub fn run(args: Args, json: bool) -> Result<ExitCode> {
    let mut loads = Vec::new();
    let mut states = Vec::new();
    let mut floors = Vec::new();
    let mut audits = Vec::new();
    let mut services = None;
    for path in &args.summaries {
        match Summary::load(path)? {
            Summary::Load(load) => loads.push(*load),
            Summary::State(state) => states.push(state),
            Summary::Floor(floor) => floors.push(floor),
            Summary::Audits(more) => audits.extend(more),
            Summary::Services(summary) => services = Some(summary),
        }
    }
    let first = loads.first().context("there is no summary of a load")?;
    let dated = |mark: Mark| {
        Note::Mark(Mark {
            at_ms: first.start_ms + mark.at_ms,
            ..mark
        })
    };
    let scenario = args
        .scenario
        .map(|file| Scenario::read(&file, &args.changes))
        .transpose()?;
    let plan = scenario
        .as_ref()
        .map(|scenario| scenario.plan(&first.spec, first.span))
        .transpose()?;

    // `up` has marked the faults that it took part in. The rest are marked when they were due.
    let unmarked = plan
        .iter()
        .flatten()
        .filter(|episode| episode.fault.strikes_machine() && episode.fault != Fault::FullDisk);
    let marks = args.fault.into_iter().chain(unmarked.map(planned_marks));
    let failures = audits
        .iter()
        .filter_map(Audit::violation)
        .map(Note::Failure);
    let notes = marks.flatten().map(dated).chain(failures).collect();
    states.push(StateSummary {
        spec: first.spec.id(),
        notes,
        ledgers: Vec::new(),
        indexed: None,
    });
    let scratch = Scratch::create(&args.out)?;
    let opening = first.spec.opening(&args.cache, scratch.path())?;
    let services = services
        .map(|services| judge_services(&services, &opening, first.comparison, &mut states))
        .transpose()?;
    let mut report = Report::new(loads, states, &opening)?.with(services.unwrap_or_default());
    if !floors.is_empty() {
        report = report.above(floor::Figures::new(&floors)?);
    }
    if !audits.is_empty() {
        report = report.with(audit::figures(&audits));
    }
    if let Some(scenario) = &scenario {
        report = report.judged(&scenario.limits, args.changes.capacity)?;
    }
    report.publish(&args.out, json)
}

/// Notes a failure in the last of `states`, unless the indexer's rows explain a validator's ledger. Returns the services' figures.
fn judge_services(
    services: &ServicesSummary,
    opening: &Opening,
    comparison: Comparison,
    states: &mut [StateSummary],
) -> Result<Value> {
    let mut replayed = opening_ledger(opening, comparison)?;
    let indexed = states.iter().find_map(|state| state.indexed.as_ref());
    replayed.absorb(indexed.context("no final state has the indexer's rows")?);

    // Whether the validators agree with each other is for the checker to say.
    let mut ledgers = states.iter().flat_map(|state| &state.ledgers);
    if !ledgers.any(|(_, ledger)| *ledger == replayed) {
        let failure = "the indexer's transfers add up to no honest validator's ledger";
        let state = states.last_mut().expect("`run` has added one");
        state.notes.push(Note::Failure(failure.into()));
    }
    Ok(serde_json::from_str(&services.figures)?)
}

/// The beginning and end of `episode`, timed from the start of the run.
fn planned_marks(episode: &Episode) -> [Mark; 2] {
    [(episode.from, false), (episode.until, true)].map(|(at, undone)| Mark {
        at_ms: at / 1_000,
        node: episode.node,
        fault: episode.fault,
        undone,
    })
}

/// A fault's beginning and end, timed from the start of the run.
fn marks(text: &str) -> Result<[Mark; 2], String> {
    let parse = || {
        let (fault, rest) = text.split_once(':')?;
        let (node, span) = rest.split_once('@')?;
        let (from, to) = span.split_once("..")?;
        let node = match node.split_once('-')? {
            ("validator", id) => Node::Validator(id.parse().ok()?),
            ("gateway", index) => Node::Gateway(index.parse().ok()?),
            _ => return None,
        };
        let fault = Fault::from_str(fault, false).ok()?;
        let mark = |at: &str, undone| {
            Some(Mark {
                at_ms: (at.parse::<f32>().ok()? * 1e3) as u64,
                node,
                fault,
                undone,
            })
        };
        Some([mark(from, false)?, mark(to, true)?])
    };
    parse()
        .ok_or("expected something like outage:validator-7@10..610 or kill:gateway-0@30..60".into())
}
