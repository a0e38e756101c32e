//! `lantern-lab audit`: an outsider who runs `lantern audit` beside the load, and once more after it.
//!
//! Under load the next checkpoint may replace one before it has been fetched, so those audits need not finish.
//! The last is tried until it does. An audit that finishes and finds the supply wrong is a violation, whenever it ran.

use crate::{
    measure::{Clock, Micros, SECOND},
    summary::Summary,
    testnet::{Files, lantern},
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{join, join_all};
use serde::Serialize;
use serde_json::{Value, json};
use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};
use tokio::{process::Command, time::timeout};

/// How often an audit begins while the load runs, and how long each may take.
const PERIOD: Micros = 60 * SECOND;
const PATIENCE: Micros = 110 * SECOND;
/// How long after the load the last audit must have finished.
const LAST_PATIENCE: Micros = 180 * SECOND;
/// The pause before the last audit is tried again.
const PAUSE: Duration = Duration::from_secs(2);

/// The arguments of `audit`. The times are as for `load`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that `prepare` made.
    #[arg(long)]
    dir: PathBuf,
    /// When the load starts, in seconds since 1970.
    #[arg(long)]
    start_at: u64,
    /// How long the load lasts.
    #[arg(long)]
    seconds: u64,
    /// The summary to write, for `merge`.
    #[arg(long)]
    out: PathBuf,
}

/// One run of `lantern audit`.
#[derive(Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Audit {
    began_s: u64,
    took_s: u64,
    is_after_load: bool,
    outcome: Outcome,
}

#[derive(Debug, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    /// A checkpoint of so many transfers held exactly the supply.
    Exact(u64),
    /// A checkpoint was wrong, in these words.
    Wrong(String),
    /// It gave no verdict, for this reason.
    Unfinished(String),
}

/// Audits until one has finished after the load, and writes how each ended.
pub async fn run(args: Args) -> Result<ExitCode> {
    let network = Files::open(&args.dir)?.root.join("network");
    let program = lantern()?;
    let auditor = Auditor {
        program: &program,
        network: &network,
        clock: Clock::starting_at_second(args.start_at)?,
        span: args.seconds * SECOND,
    };

    let times = (PERIOD..auditor.span).step_by(PERIOD as usize);
    // They are all over soon after the load, so that they do not hold up the end of the run.
    let under_load = times.map(|at| auditor.audit(at, (at + PATIENCE).min(auditor.span + PERIOD)));
    let (mut audits, last) = join(join_all(under_load), auditor.audit_after_load()).await;
    audits.extend(last);

    println!("{}", figures(&audits));
    Summary::Audits(audits).save(&args.out)?;
    Ok(ExitCode::SUCCESS)
}

/// The keys that `audits` add to a run's result.
pub fn figures(audits: &[Audit]) -> Value {
    let exact = || {
        audits
            .iter()
            .filter(|audit| matches!(audit.outcome, Outcome::Exact(_)))
    };
    json!({ "audits": {
        "finished": exact().count(),
        "finished_after_load": exact().filter(|audit| audit.is_after_load).count(),
        "each": audits,
    }})
}

impl Audit {
    /// The promise that it found broken, if any.
    pub fn violation(&self) -> Option<String> {
        let Outcome::Wrong(how) = &self.outcome else {
            return None;
        };
        Some(format!("P4 Conserved: at {} s, {how}", self.began_s))
    }
}

struct Auditor<'a> {
    program: &'a Path,
    network: &'a Path,
    clock: Clock,
    span: Micros,
}

impl Auditor<'_> {
    async fn audit_after_load(&self) -> Vec<Audit> {
        let give_up = self.span + LAST_PATIENCE;
        let mut audits = Vec::new();
        while self.clock.now() < give_up {
            let audit = self.audit(self.span, give_up).await;
            let has_verdict = !matches!(audit.outcome, Outcome::Unfinished(_));
            audits.push(audit);
            if has_verdict {
                break;
            }
            tokio::time::sleep(PAUSE).await;
        }
        audits
    }

    async fn audit(&self, from: Micros, until: Micros) -> Audit {
        self.clock.reach(from).await;
        let began = self.clock.now();
        let mut command = Command::new(self.program);
        command.args(["audit", "--json", "--network"]);
        command.arg(self.network).kill_on_drop(true);

        let patience = Duration::from_micros(until.saturating_sub(began));
        let outcome = match timeout(patience, command.output()).await {
            Ok(Ok(output)) => Outcome::of(&output),
            Ok(Err(error)) => Outcome::Unfinished(error.to_string()),
            Err(_) => Outcome::Unfinished("it ran out of time".into()),
        };
        Audit {
            began_s: began / SECOND,
            took_s: (self.clock.now() - began) / SECOND,
            is_after_load: from >= self.span,
            outcome,
        }
    }
}

impl Outcome {
    fn of(output: &std::process::Output) -> Self {
        let printed: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let words = [&output.stderr[..], &output.stdout].concat();
        let words = String::from_utf8_lossy(&words);
        let first_words = format!("{:.200}", words.trim());

        // An audit of the genesis alone does not exit with success.
        match printed["state"]["transfers"].as_u64() {
            Some(transfers) if output.status.success() && printed["valid"] == true => {
                Self::Exact(transfers)
            }
            _ if words.contains("FAILED") => Self::Wrong(first_words),
            _ => Self::Unfinished(first_words),
        }
    }
}
