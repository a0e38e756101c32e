//! `lantern-lab floor`: measures the same bytes with no protocol, on one machine or on many.

use crate::{
    floor::{Figures, FloorSummary, Plan},
    measure::{SECOND, unix_ms},
    summary::Summary,
    testnet::{Conduct, Files, HOST, Node, Scratch, is_picked},
};
use anyhow::{Context, Result, ensure};
use lantern_gateway::Settings;
use lantern_protocol::{Millis, wire::MAX_FRAME};
use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
};

/// On one machine, the time that senders have before the first batch: to dial, and to pad each link in turn.
const DIAL_MS: Millis = 1_000;
const PAD_MS: Millis = 30;

/// The arguments of `floor`.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("where").required(true))]
pub struct Args {
    /// On one machine: how many receivers there are.
    #[arg(long, group = "where", value_parser = clap::value_parser!(u16).range(4..=1024))]
    validators: Option<u16>,
    /// On one machine: how many senders there are.
    #[arg(long, default_value_t = 2, conflicts_with = "dir", value_parser = clap::value_parser!(u16).range(1..=64))]
    gateways: u16,
    /// On many machines: the folder that `prepare` made.
    #[arg(long, group = "where", requires = "start_at")]
    dir: Option<PathBuf>,
    /// On many machines: when to start, in seconds since 1970.
    #[arg(long, requires = "dir")]
    start_at: Option<u64>,
    /// Afterwards: merge these summaries, one from each machine.
    #[arg(long, group = "where", num_args = 1.., value_name = "SUMMARY")]
    merge: Vec<PathBuf>,
    /// Transfers a second, from all senders together.
    #[arg(long, required_unless_present = "merge")]
    rate: Option<u64>,
    /// How long to send for.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// How many receivers, spread evenly over the ids, never start [default: the faulty ones of --dir].
    #[arg(long, value_name = "K")]
    absent: Option<u16>,
    /// The bytes that each transfer adds to a batch. Packed, a signed transfer takes about this many.
    #[arg(long, default_value_t = 144)]
    transfer_bytes: u64,
    /// The time between a sender's batches [default: a gateway's under full load].
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000))]
    batch_ms: Option<Millis>,
    /// The folder for result.json or, with --dir, this machine's summary.
    #[arg(long)]
    out: PathBuf,
}

/// Runs this machine's part of a floor, or merges the parts.
pub async fn run(args: Args, json: bool) -> Result<ExitCode> {
    if let (Some(dir), Some(start_at)) = (&args.dir, args.start_at) {
        return args.run_part(&Files::open(dir)?, start_at, json).await;
    }

    let summaries = match args.validators {
        Some(validators) => vec![args.run_here(validators).await?],
        None => args
            .merge
            .iter()
            .map(|path| load(path))
            .collect::<Result<_>>()?,
    };
    let figures = Figures::new(&summaries)?;
    let line = serde_json::to_string(&figures)?;
    fs::create_dir_all(&args.out).with_context(|| format!("creating {}", args.out.display()))?;
    fs::write(args.out.join("result.json"), format!("{line}\n"))?;

    if json {
        eprint!("{figures}");
        println!("{line}");
    } else {
        print!("{figures}");
    }
    ensure!(figures.is_complete(), "some batches never had a quorum");
    Ok(ExitCode::SUCCESS)
}

fn load(path: &Path) -> Result<FloorSummary> {
    match Summary::load(path)? {
        Summary::Floor(floor) => Ok(floor),
        _ => anyhow::bail!("{} is not the summary of a floor", path.display()),
    }
}

impl Args {
    async fn run_here(&self, validators: u16) -> Result<FloorSummary> {
        let port = lantern_net::reserve_ports(validators)?;
        let receivers = (0..validators).map(|id| {
            let is_absent = is_picked(self.absent.unwrap_or(0), validators, id);
            (!is_absent).then(|| (HOST.to_owned(), port + id))
        });
        let senders = vec![HOST.to_owned(); self.gateways.into()];

        let start_ms = unix_ms() + DIAL_MS + PAD_MS * Millis::from(validators);
        let plan = self.plan(receivers.collect(), senders, start_ms)?;
        plan.run(HOST, Scratch::create(&self.out)?.path()).await
    }

    async fn run_part(&self, files: &Files, start_at: u64, json: bool) -> Result<ExitCode> {
        let spec = &files.spec;
        let mut receivers = Vec::new();
        for id in 0..spec.validators {
            let is_absent = match self.absent {
                Some(count) => is_picked(count, spec.validators, id),
                None => spec.conduct(id) != Conduct::Honest,
            };
            let place = (
                spec.host(Node::Validator(id)).to_owned(),
                spec.floor_port(id)?,
            );
            receivers.push((!is_absent).then_some(place));
        }
        let senders = spec.gateways().map(|node| spec.host(node).to_owned());

        // The files go beside the validators' stores, so that they meet the same disk.
        let plan = self.plan(receivers, senders.collect(), start_at.saturating_mul(1_000))?;
        let scratch = Scratch::create(&files.root)?;
        let summary = plan.run(&files.host, scratch.path()).await?;

        let quorum_ms = summary.quorum_ms();
        Summary::Floor(summary).save(&self.out)?;
        if json {
            println!("{}", serde_json::json!({ "quorum_ms": quorum_ms }));
        } else {
            println!("this machine's senders had a quorum in {quorum_ms}");
        }
        Ok(ExitCode::SUCCESS)
    }

    fn plan(
        &self,
        receivers: Vec<Option<(String, u16)>>,
        senders: Vec<String>,
        start_ms: Millis,
    ) -> Result<Plan> {
        let settings = Settings {
            batch_interval_ms: self.batch_ms,
            ..Settings::default()
        };
        let batch_ms = settings.calm_interval();
        let rate = self.rate.context("give a --rate")?;
        let bytes_per_s = rate.saturating_mul(self.transfer_bytes) / senders.len() as u64;
        let batch_bytes = (bytes_per_s.saturating_mul(batch_ms) / 1_000) as usize;
        ensure!(
            batch_bytes <= MAX_FRAME / 2,
            "a batch would take {batch_bytes} bytes: use more senders, or a shorter --batch-ms"
        );

        let plan = Plan {
            receivers,
            senders,
            batch_bytes,
            interval: batch_ms * 1_000,
            span: self.seconds * SECOND,
            start_ms,
        };
        ensure!(
            plan.receivers.iter().flatten().count() >= plan.quorum(),
            "too many are absent: a batch needs {} receivers",
            plan.quorum()
        );
        Ok(plan)
    }
}
