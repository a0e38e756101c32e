//! `lantern-lab merchant`: one merchant service under load, killed and restarted half way.
//!
//! The lab plays a shop and its customers. Each order opens an invoice through the API, and is paid by
//! the next wallet in turn, through a gateway. It counts as paid when the shop *has the webhook*, timed from
//! when the payment was due, and the orders that the kill delays count like any other.

mod audit;
mod shop;

pub use audit::Report;
pub use shop::{Customers, Shop};

use crate::{
    grants::Grants,
    measure::{Clock, Micros, SECOND},
    testnet::{Files, HOST, Process, Scratch, Shape, Spec, Usage, lantern},
    traffic::{Act, Row},
    wallets::{self, Wallet},
};
use anyhow::{Context, Result};
use lantern_client::Client;
use lantern_merchant::{Config, Endpoint};
use lantern_protocol::Address;
use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};
use tokio::{net::TcpListener, task::JoinSet};

/// How long a customer looks at an invoice before paying it.
const LEAD: Micros = 2 * SECOND;
/// How long after the last payment was due anything unfinished is given up.
const PATIENCE: Duration = Duration::from_secs(60);

/// The arguments of `lantern-lab merchant`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// Invoices a second.
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// For how long.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// How many times the service is killed, evenly spread over the run.
    #[arg(long, default_value_t = 1)]
    kills: u8,
    /// How long it stays dead each time.
    #[arg(long, default_value_t = 0)]
    down_ms: u32,
    /// The URL of an empty PostgreSQL database to use, instead of SQLite.
    #[arg(long)]
    postgres: Option<String>,
    /// Where the logs and the report go.
    #[arg(long)]
    out: PathBuf,
}

impl Args {
    /// Runs the benchmark. Fails if any payment was lost or counted twice.
    pub async fn run(self) -> Result<ExitCode> {
        let scratch = Scratch::create(&self.out)?;
        let host = scratch.start(&self.spec()?, &self.out).await?;
        let folder = host.files.folder()?;
        let client = Client::new(folder.network, &folder.peers.gateways)?.with_timeout(PATIENCE);

        let wallets = self.shape.funds.wallets;
        // The first wallet that starts empty.
        let account = wallets::key(wallets).address();
        let (config, hooks) = configure(&host.files, account, self.postgres.clone()).await?;
        let mut service = Some(self.start(&host.files.root)?);
        let shop = Arc::new(
            Shop::open(client, config, Box::new(InTurn { wallets }))
                .await
                .context("see merchant.log")?,
        );
        let mut listeners = JoinSet::new();
        listeners.spawn(shop.clone().take_webhooks(hooks));
        listeners.spawn(shop.clone().subscribe());

        let (_, cpu_ms) = tokio::join!(
            shop.sell_for(self.rate, self.seconds),
            self.kill(shop.clock, &mut service, &host.files.root)
        );
        let cpu_ms = cpu_ms?;
        let report = Report::new(
            &shop,
            self.rate * self.seconds,
            self.kills,
            cpu_ms + used_ms(&service),
        )
        .await?;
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

    /// The network, with the customers staked if they are few, and the shop's account open if the price is too low to open it.
    fn spec(&self) -> Result<Spec> {
        let funds = self.shape.funds;
        let payment = |order: u64| {
            let at_us = order * SECOND / self.rate;
            Ok(Row {
                at_us,
                from: order % funds.wallets,
                to: funds.wallets,
                amount: shop::PRICE,
                act: Act::Pay,
            })
        };
        let payments = || (0..self.rate * self.seconds).map(payment);
        let mut grants = Grants::for_peaks(funds, payments())?;
        grants.cover_reserves(funds, payments())?;
        Ok(self
            .shape
            .clone()
            .here(2, rand::random::<u32>().into())?
            .granting(grants))
    }

    fn start(&self, root: &Path) -> Result<Process> {
        start(lantern()?, root, &self.out.join("logs"))
    }

    /// Kills and restarts the service. Returns the processor time of the lives that it ended.
    async fn kill(&self, clock: Clock, service: &mut Option<Process>, root: &Path) -> Result<u64> {
        let lives = u64::from(self.kills) + 1;
        let mut cpu_ms = 0;
        for kill in 1..lives {
            clock
                .reach(LEAD + self.seconds * SECOND * kill / lives)
                .await;
            cpu_ms += used_ms(service);
            *service = None;
            tokio::time::sleep(Duration::from_millis(self.down_ms.into())).await;
            *service = Some(self.start(root)?);
        }
        Ok(cpu_ms)
    }
}

/// Customers who pay in turn, from the first of so many wallets.
struct InTurn {
    wallets: u64,
}

impl Customers for InTurn {
    fn payer(&self, order: u64) -> (Wallet, u64) {
        (order % self.wallets, order / self.wallets)
    }
}

/// Writes `merchant.toml` for the shop with `account`, and returns it with the socket that its webhooks go to.
pub async fn configure(
    files: &Files,
    account: Address,
    postgres: Option<String>,
) -> Result<(Config, TcpListener)> {
    let hooks = TcpListener::bind((HOST, 0)).await?;
    let usual = Config::new(
        "lab".into(),
        "network".into(),
        account,
        (Ipv4Addr::LOCALHOST, lantern_net::reserve_ports(1)?).into(),
    );
    let config = Config {
        webhook: Some(Endpoint::new(format!("http://{}", hooks.local_addr()?))),
        database: postgres.unwrap_or(usual.database.clone()),
        send_logs: Some("send-logs".into()),
        witnesses: Some(files.witnesses.clone().unwrap_or(".".into())),
        ..usual
    };
    fs::write(files.root.join("merchant.toml"), toml::to_string(&config)?)?;
    Ok((config, hooks))
}

/// Has the binary `lantern` run the service that is configured in `root`.
pub fn start(lantern: PathBuf, root: &Path, logs: &Path) -> Result<Process> {
    let command = [
        lantern.into(),
        "merchant".into(),
        "--config".into(),
        root.join("merchant.toml").into(),
    ];
    Process::start(&command, &logs.join("merchant.log"))
}

fn used_ms(service: &Option<Process>) -> u64 {
    service
        .as_ref()
        .and_then(|process| Usage::of(process.id()))
        .unwrap_or_default()
        .cpu_ms
}
