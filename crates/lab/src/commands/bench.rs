//! `lantern-lab bench`: a whole run on this machine, made of the same parts as one on many.

use crate::{
    examine::Examiner,
    faults::{self, Episode, inject},
    history::{Indexer, Trial},
    load::{self, Armed, Load},
    measure::{Clock, Micros, SECOND, unix_ms},
    pressure::{self, Pressure},
    replace::{self, Replacement},
    report::Report,
    scenario::Scenario,
    summary::LoadSummary,
    testnet::{
        Cores, Dialer, Emulated, Emulation, Host, Links, Note, Scratch, Shape, Spec, final_state,
    },
    traffic::{Rows, Shard, Traffic},
};
use anyhow::{Result, ensure};
use futures_util::future::{OptionFuture, join_all, try_join, try_join_all};
use lantern_checker::Comparison;
use lantern_protocol::Millis;
use serde_json::json;
use std::{path::PathBuf, process::ExitCode};

/// Up to this many wallets and transfers, ledgers are compared account by account.
const EXACT: u64 = 300_000;
/// The time that clients have to dial before the load begins: on loopback, and across a wide area.
const DIAL_MS: Millis = 500;
const FAR_DIAL_MS: Millis = 3_000;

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
    #[command(flatten)]
    pub emulation: Emulation,
    /// Give K seats new keys and empty stores, dark ones first.
    #[arg(long, value_name = "K@T", value_parser = faults::count_at, conflicts_with = "chaos")]
    replace: Option<(usize, u64)>,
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
    pub out: PathBuf,
}

/// All that is decided before anything starts.
struct Design {
    spec: Spec,
    pressure: Pressure,
    /// The rows of each shard that plays traffic.
    shards: Vec<(Shard, Rows)>,
    span: Micros,
    plan: Vec<Episode>,
    comparison: Comparison,
}

/// Runs the benchmark, and prints its report.
pub async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let out = args.out.clone();
    let mut scenario = Scenario::default();
    if args.emulation.wan {
        scenario.clients.loads = args.gateways;
    }
    play(args, &scenario).await?.publish(&out, json)
}

/// Starts a network, drives it, lets it settle, and checks the record. `scenario` adds what options cannot say.
pub async fn play(args: Args, scenario: &Scenario) -> Result<Report> {
    play_beside(args, scenario, None).await
}

/// The same, and if there is to be a `history`, tries an indexer too. That uses these ClickHouse servers, or else SQLite.
#[allow(
    clippy::too_many_lines,
    reason = "it is one run, from start to end, in order"
)]
pub async fn play_beside(
    args: Args,
    scenario: &Scenario,
    history: Option<&[String]>,
) -> Result<Report> {
    let Design {
        spec,
        mut pressure,
        shards,
        span,
        plan,
        comparison,
    } = args.design(scenario)?;
    eprintln!(
        "seed {}: starting {} validators with {} wallets",
        spec.seed, spec.validators, spec.funds.wallets
    );

    let relay_cores = Cores::take_last(
        scenario
            .wide_area
            .as_ref()
            .map_or(0, |area| area.relay_cores),
    )?;
    let scratch = Scratch::create(&args.out)?;
    let (files, opening) = scratch.found(&spec, args.cache.as_deref())?;
    let validator_cores = args
        .cores
        .map(|count| Cores::take_first(Some(count)))
        .transpose()?;
    let mut links = Links::new(scenario.wide_area.clone(), &plan, relay_cores)?;
    links.emulated = args.emulation.start(&spec)?;
    scenario.configure(&files)?;
    files.route(&mut links)?;

    let folder = files.folder()?;
    let namespaces = links.emulated.as_ref().map(Emulated::namespaces);
    let logs = args.out.join("logs");
    let mut host = Host::start_in(files, &logs, namespaces.unwrap_or_default())?;
    host.files.clone().ready(|| host.check()).await?;
    validator_cores
        .iter()
        .try_for_each(|cores| host.deal(cores))?;

    let indexer = history.map(|clickhouse| Indexer::start(&host.files, clickhouse, &logs));
    let indexer = OptionFuture::from(indexer).await.transpose()?;

    let pressure_route = links.route(&folder, Dialer::Clients(0))?;
    pressure.arm(&pressure_route, span).await?;
    let mut armed = Vec::new();
    for (shard, rows) in shards {
        let load = Load {
            options: args.load.clone(),
            spec: spec.clone(),
            folder: links.route(&folder, Dialer::Clients(shard.index as u16))?,
            shard,
            near: scenario
                .clients
                .near(shard.index)
                .or_else(|| args.emulation.near(shard.index as u16, args.gateways))
                .unwrap_or_else(|| shard.gateways(args.gateways.into())),
            away: scenario.clients.away(&plan),
            comparison,
        };
        armed.push(load.arm(rows, host.files.directory())?);
    }
    join_all(armed.iter().map(Armed::filled)).await;

    let dial_ms = if scenario.wide_area.is_some() || spec.is_emulated {
        FAR_DIAL_MS
    } else {
        DIAL_MS
    };
    let clock = Clock::starting_at(unix_ms() + dial_ms)?;
    let examine = |beside| -> Result<_> {
        let shard = Shard {
            index: scenario.clients.loads.into(),
            count: scenario.clients.shards(),
        };
        let folder = links.route(&folder, Dialer::Clients(beside))?;
        Ok(Examiner {
            spec: spec.clone(),
            folder,
            shard,
            clock,
            span,
        }
        .spawn())
    };

    let examining = scenario.clients.examiner.map(examine).transpose()?;
    let started = armed
        .into_iter()
        .map(|armed| armed.start(clock))
        .collect::<Result<Vec<_>>>()?;

    // On tasks of their own, since injecting a fault may block this one.
    let (records, loads): (Vec<_>, Vec<_>) = started
        .into_iter()
        .map(|(record, load)| (record, tokio::spawn(load)))
        .unzip();
    let trial = indexer
        .map(|indexer| indexer.put_on_trial(&host.files, clock, span))
        .transpose()?;
    if let Some(trial) = &trial {
        records.iter().for_each(|record| record.tap(trial.tap()));
    }

    let dismissal = pressure.dismissal(span);
    let pressed = pressure.start(
        host.files.clone(),
        pressure_route,
        clock,
        records[0].clone(),
        span,
    );

    // The checker excuses what happens during an outage that it is told of. A scenario's are not excused.
    let told = Some(&records[0]).filter(|_| !scenario.has_timetable() && records.len() == 1);
    links.take_lag_ms();
    if let Some(emulated) = &links.emulated {
        emulated.wan.take_figures()?;
        clock.reach(0).await;
        emulated.take_link_bytes();
    }
    let namespaces = links.emulated.as_ref().map(Emulated::namespaces);
    let (files, namespaces) = (host.files.clone(), namespaces.unwrap_or_default());
    let replacement = (args.replace).map(|what| Replacement::new(files, folder.clone(), what));
    let replacement = replacement.transpose()?;
    let mut replacing = Box::pin(OptionFuture::from(replacement.as_ref().map(|it| {
        try_join(
            it.follow(clock, &records),
            it.operate(clock, &namespaces, &logs),
        )
    })));
    let loading = async {
        inject(&mut host, &mut links, &plan, clock, told).await?;
        if let Some(at) = dismissal {
            clock.reach(at).await;
            host.dismiss_liars();
        }
        let ended = try_join_all(loads).await?;
        ended.into_iter().collect::<Result<Vec<_>>>()
    };
    let ended = tokio::select! {
        ended = loading => ended?,
        Some(Err(error)) = &mut replacing => return Err(error.context("replacing seats")),
    };
    let pressed = pressed.await?;
    let examined = OptionFuture::from(examining).await.transpose()?;
    let relay_lag_ms = links.take_lag_ms();
    let mut wan = None;
    if let Some(emulated) = &links.emulated {
        let (during, sent) = ((clock.start_ms, unix_ms()), emulated.take_link_bytes());
        host.monitor.note(&Note::Sent(during, Some(sent)));
        wan = Some(emulated.wan.take_figures()?);
    }

    eprintln!("letting the network settle");
    host.note_deaths();
    let state = final_state(&host.files, comparison).await?;
    let findings = OptionFuture::from(trial.map(Trial::end))
        .await
        .transpose()?;
    drop((host, replacing));
    drop(records);

    let mut summaries = try_join_all(ended.into_iter().map(load::Ended::summary)).await?;
    let mut more = pressed.figures(&LoadSummary::timeline_of(&summaries));
    // Each shard measured the whole of this process.
    summaries[1..]
        .iter_mut()
        .for_each(|summary| summary.cpu_ms = 0);
    if let Some((summary, checks)) = examined {
        summaries.push(summary);
        more["examined"] = checks;
    }
    if let Some(lag_ms) = relay_lag_ms {
        more["relay_lag_ms"] = json!(lag_ms);
    }
    if let Some(wan) = wan {
        more["wan"] = json!(wan);
    }

    let mut history_figures = json!({});
    if let Some(findings) = findings {
        summaries[0].violations.extend(findings.violations);
        history_figures = findings.figures;
    }
    Ok(Report::new(summaries, vec![state], &opening)?
        .with(more)
        .with(history_figures))
}

impl Args {
    /// The faults of `scenario`, if they make sense on this network.
    pub fn timetable(&self, scenario: &Scenario) -> Result<Vec<Episode>> {
        let spec = self.shape.clone().on_paper(self.gateways)?;
        let span = match self.traffic.seconds {
            Some(seconds) => seconds * SECOND,
            None => self.traffic.rows(spec.funds, Shard::WHOLE, 0, false)?.span,
        };
        scenario.plan(&spec, span)
    }

    fn design(&self, scenario: &Scenario) -> Result<Design> {
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let mut shape = self.shape.clone();
        if self.faults.chaos.is_some() {
            shape.hasten_checkpoints();
        }
        if self.pressure.needs_a_dark_validator() {
            shape.darken_one();
        }
        let spec = if self.emulation.wan {
            ensure!(
                !self.pressure.needs_loopback(),
                "with --wan, the only abuse is `direct`"
            );
            shape.emulated(self.gateways, seed)?
        } else {
            shape.here(self.gateways, seed)?
        };

        if let Some((count, _)) = self.replace {
            replace::seats(&spec, count)?;
        }
        let hostile = self.faults.chaos.is_some() || spec.has_liars();
        let pressure = self
            .pressure
            .clone()
            .plan(&spec, self.traffic.rate.unwrap_or_default())?;
        let rows = |shard| pressure.beside(|funds| self.traffic.rows(funds, shard, seed, hostile));
        let count = scenario.clients.shards();
        let grants = self.traffic.grants(spec.funds, count, rows)?;
        let spec = spec.granting(grants);
        let shards = (0..scenario.clients.loads).map(|index| Shard {
            index: index.into(),
            count,
        });
        let shards = shards
            .map(|shard| Ok((shard, rows(shard)?)))
            .collect::<Result<Vec<_>>>()?;

        let span = shards[0].1.span;
        let mut plan = self.faults.plan(&spec, span)?;
        ensure!(
            plan.is_empty() || !scenario.has_timetable(),
            "give faults in the timetable or as options, not both"
        );
        plan.extend(scenario.plan(&spec, span)?);
        plan.extend(pressure.fault(span));

        let is_small = count == 1 && spec.funds.wallets + shards[0].1.count <= EXACT;
        let comparison = if is_small {
            Comparison::Exact
        } else {
            spec.fingerprint()
        };
        Ok(Design {
            spec,
            pressure,
            shards,
            span,
            plan,
            comparison,
        })
    }
}
