//! `lantern-lab treasury`: an exchange's withdrawals under load, while its service and database fail.
//!
//! The lab plays the exchange. It funds a hot wallet through deposit links, and then asks for withdrawals on time,
//! whatever became of those before. A withdrawal counts as paid when the exchange *has the webhook*, timed from when
//! it was due. The verdict does not rest on the service's word: a tap before each gateway sees every signature that
//! leaves, and quorum reads say what each recipient got.

mod audit;
mod exchange;
mod service;
mod tap;

use crate::{
    measure::SECOND,
    testnet::{Scratch, Shape},
};
use anyhow::{Context, Result, bail};
use audit::Report;
use exchange::Exchange;
use lantern_client::Client;
use service::Service;
use std::{fs, path::PathBuf, process::ExitCode, str::FromStr, sync::Arc, time::Duration};
use tap::Tap;
use tokio::{task::JoinSet, time::timeout};

/// How long after the last withdrawal was due anything unfinished is given up.
const PATIENCE: Duration = Duration::from_secs(120);

/// The arguments of `lantern-lab treasury`.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("shared").multiple(true))]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// Withdrawals a second.
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// For how long.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// How many instances of the service run. They share PostgreSQL, or else are twins, each with its own SQLite books.
    #[arg(long, default_value_t = 1, requires = "shared", value_parser = clap::value_parser!(u8).range(1..=8))]
    instances: u8,
    /// The URL of an empty PostgreSQL database to use, instead of SQLite. Backups need pg_dump and psql.
    #[arg(long, group = "shared")]
    postgres: Option<String>,
    /// The URL of a PostgreSQL database for the send log's table. With SQLite, a restore is then of the whole machine.
    #[arg(long, group = "shared")]
    table: Option<String>,
    /// A fault and its second, in order: kill, pause or resume the leader, back-up, restore, or run=COMMAND.
    /// [default: one kill half way]
    #[arg(long, value_name = "SECOND:FAULT")]
    at: Vec<Step>,
    /// Where the logs and the report go.
    #[arg(long)]
    out: PathBuf,
}

#[derive(Clone, Debug)]
struct Step {
    second: f64,
    fault: Fault,
}

#[derive(Clone, Debug)]
enum Fault {
    /// `kill -9` the first instance, which leads whenever it runs, and start it again.
    Kill,
    Pause,
    Resume,
    BackUp,
    Restore,
    /// A shell command, such as one that promotes a replica.
    Run(String),
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (second, fault) = text.split_once(':').context("write a fault as 15:kill")?;
        let fault = match (fault, fault.strip_prefix("run=")) {
            ("kill", _) => Fault::Kill,
            ("pause", _) => Fault::Pause,
            ("resume", _) => Fault::Resume,
            ("back-up", _) => Fault::BackUp,
            ("restore", _) => Fault::Restore,
            (_, Some(command)) => Fault::Run(command.into()),
            _ => bail!("there is no fault called {fault}"),
        };
        Ok(Self {
            second: second.parse()?,
            fault,
        })
    }
}

impl Args {
    /// Runs the benchmark. Fails if any withdrawal was lost or paid twice, or any slot was signed twice.
    pub async fn run(self) -> Result<ExitCode> {
        let scratch = Scratch::create(&self.out)?;
        let spec = self.shape.clone().here(2, rand::random::<u32>().into())?;
        let host = scratch.start(&spec, &self.out).await?;
        let mut folder = host.files.folder()?;
        let client =
            Client::new(folder.network.clone(), &folder.peers.gateways)?.with_timeout(PATIENCE);

        let tap = Tap::before(&mut folder.peers.gateways).await?;
        let (mut service, hooks) = Service::start(&self, &host.files.root, &folder).await?;
        let offered = self.rate * self.seconds;
        let exchange = Exchange::open(client, service.configs(), self.shape.funds, offered);
        let exchange = Arc::new(exchange.await.context("see the merchant's logs")?);

        let mut background = JoinSet::new();
        background.spawn(exchange.clone().take_webhooks(hooks));
        let (mut requests, faults) = tokio::join!(
            self.withdraw(&exchange),
            self.break_things(&mut service, &exchange)
        );
        let repeats = faults?;

        // An exchange that may have lost answers repeats its requests, and that must pay nobody twice.
        let finish = async {
            while requests.join_next().await.is_some() {}
            repeats.join_all().await;
            exchange.clone().repeat_until_confirmed().await;
        };
        timeout(PATIENCE, finish).await.ok();

        let report = Report::new(&exchange, &tap, self.rate).await?;
        fs::write(
            self.out.join("result.json"),
            serde_json::to_vec_pretty(&report)?,
        )?;
        println!("{report}\n{}", serde_json::to_string(&report)?);
        Ok(if report.violations.is_empty() {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }

    /// Asks for every withdrawal on time. Returns the requests that may still be under way.
    async fn withdraw(&self, exchange: &Arc<Exchange>) -> JoinSet<()> {
        let mut requests = JoinSet::new();
        for number in 0..exchange.offered {
            exchange.clock.reach(number * SECOND / self.rate).await;
            let exchange = exchange.clone();
            requests.spawn(async move { _ = exchange.withdraw(number).await });
        }
        requests
    }

    /// Plays the faults. Returns the requests that the exchange is repeating because of them.
    async fn break_things(
        &self,
        service: &mut Service,
        exchange: &Arc<Exchange>,
    ) -> Result<JoinSet<()>> {
        let half_way = [Step {
            second: self.seconds as f64 / 2.0,
            fault: Fault::Kill,
        }];
        let steps = if self.at.is_empty() {
            &half_way[..]
        } else {
            &self.at
        };

        let clock = exchange.clock;
        let mut repeats = JoinSet::new();
        for Step { second, fault } in steps {
            clock.reach((second * SECOND as f64) as u64).await;
            service
                .suffer(fault)
                .await
                .with_context(|| format!("{fault:?} failed"))?;
            if let Fault::Restore = fault {
                let due = (clock.now() * self.rate / SECOND).min(exchange.offered);
                let exchange = exchange.clone();
                repeats.spawn(async move { _ = exchange.repeat(0..due).await });
            }
        }
        Ok(repeats)
    }
}
