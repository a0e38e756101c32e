//! `lantern-lab keyring`: one process holds many accounts, pays from them, and is killed half way.
//!
//! The lab plays the exchange's database, and a [`backend`] holds the keyring. Each payment goes to another of its accounts,
//! a few of which get most, and so is a deposit too. Both are timed from when it was due, until the lab hears of it. After the
//! kill, the lab repeats what had no answer, and gives the last cursor that it heard. The verdict rests on a quorum read of every account.

mod backend;
mod books;

pub use backend::Backend;

use crate::{
    history::Indexer,
    measure::{Clock, SECOND},
    report::round,
    testnet::{Scratch, Shape},
    wallets::{self, Funds},
};
use anyhow::{Context as _, Result, ensure};
use backend::{Answer, Running};
use books::Books;
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use lantern_client::{Client, KeyFile, Phrase};
use lantern_protocol::{Address, MAX_RUN, Transfer};
use rayon::prelude::*;
use serde_json::json;
use std::{path::PathBuf, process::ExitCode, time::Duration};
use tokio::time::{Instant, timeout};

/// How long the backend may be silent, while something is unfinished.
const PATIENCE: Duration = Duration::from_secs(120);

/// The arguments of `lantern-lab keyring`.
#[derive(Debug, clap::Args)]
#[command(
    mut_arg("validators", |it| it.required(false).default_value("4")),
    mut_arg("wallets", |it| it.required(false).default_value("8192")),
    mut_arg("balance", |it| it.default_value("1000000000")),
    mut_arg("reserve", |it| it.default_value("100").help("What opens an account")),
)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// How many accounts the keyring opens.
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..=40_000_000))]
    accounts: u32,
    /// Payments a second.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// For how long.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// At the kill, put back the keyring's folder as it was before the first payment, and repeat every payment so far.
    #[arg(long)]
    restore: bool,
    /// Where the logs and the report go.
    #[arg(long)]
    out: PathBuf,
}

impl Args {
    /// Runs the benchmark. Fails if any payment or deposit was lost, repeated or misreported.
    pub async fn run(self, json: bool) -> Result<ExitCode> {
        let (funds, count) = (self.shape.funds, self.accounts);
        let grant = funds.spendable() / u64::from(count).div_ceil(funds.wallets);
        let most = (self.rate * self.seconds).div_ceil(count.into()) * Books::MOST;
        let is_enough = grant >= funds.reserve() + most;
        ensure!(is_enough, "the wallets cannot fund that; raise --balance");

        let scratch = Scratch::create(&self.out)?;
        let spec = self.shape.clone().here(2, rand::random::<u32>().into())?;
        let host = scratch.start(&spec, &self.out).await?;
        let indexer = Indexer::start(&host.files, &[], &self.out.join("logs")).await?;
        let network = host.files.folder()?;
        let client = Client::new(network.network, &network.peers.gateways)?.with_timeout(PATIENCE);
        let backend = Backend {
            folder: scratch.path().join("keyring"),
            network: host.files.root.join("network"),
            indexer: indexer.url().into(),
            accounts: count,
            lab: String::new(),
        };
        KeyFile::create(
            &backend.folder,
            &Phrase::generate(),
            0,
            Some(Backend::PASSPHRASE),
        )?;

        let log = self.out.join("logs/keyring.log");
        let began = Instant::now();
        let mut running = backend.start(&log, None).await?;
        let addresses = running.addresses(count).await?;
        let open_s = began.elapsed().as_secs_f64();
        let mut books = Books::new(addresses.clone(), grant, self.rate, self.seconds);
        let funded = async {
            while !books.is_funded() {
                books.hear(running.next().await?, 0);
            }
            Ok(())
        };
        tokio::try_join!(fund(&client, funds, &addresses, grant), funded)?;
        let fund_s = began.elapsed().as_secs_f64() - open_s;
        eprintln!("opened in {open_s:.1} s; funded, and every deposit seen, in {fund_s:.1} s");

        let (rss, restart_ms) = self.pay(&backend, running, &mut books).await?;
        let balances = client.read_many(&addresses).await?;
        let violations = books.violations(&balances);
        let (confirms, deposits) = (books.confirms.spread(), books.deposits.spread());
        let result = json!({
            "accounts": count, "offered": books.confirms.due, "confirmed": books.confirms.finished,
            "open_s": round(open_s), "fund_s": round(fund_s), "restart_ms": restart_ms,
            "paid_per_s": round(books.paid_per_s()), "confirm_ms": confirms, "deposit_ms": deposits,
            "rss_mib": rss >> 20, "violations": violations,
        });
        std::fs::write(self.out.join("result.json"), format!("{result:#}\n"))?;
        println!(
            "{}",
            if json {
                result.to_string()
            } else {
                format!("{result:#}")
            }
        );
        Ok(ExitCode::from(u8::from(!violations.is_empty())))
    }

    /// Asks for every payment on time. Returns the backend's peak memory, and how long after the kill it paid again.
    async fn pay(
        &self,
        backend: &Backend,
        mut running: Running,
        books: &mut Books,
    ) -> Result<(u64, Option<u64>)> {
        let (log, backup) = (
            self.out.join("logs/keyring.log"),
            backend.folder.with_extension("old"),
        );
        let mut rss = 0;
        if self.restore {
            rss = running.kill();
            let mut copy = std::process::Command::new("cp");
            ensure!(
                copy.arg("-r")
                    .args([&backend.folder, &backup])
                    .status()?
                    .success()
            );
            running = backend.start(&log, books.cursor.as_deref()).await?;
        }

        let clock = Clock::starting_at(crate::measure::unix_ms() + 100)?;
        let (offered, half_way) = (books.confirms.due, self.seconds * SECOND / 2);
        let (mut asked, mut killed, mut restart_ms) = (0, None, None);
        while !books.is_done() {
            if killed.is_none() && clock.now() >= half_way {
                rss = rss.max(running.kill());
                killed = Some(clock.now());
                if self.restore {
                    std::fs::rename(&backend.folder, backend.folder.with_extension("lost"))?;
                    std::fs::rename(&backup, &backend.folder)?;
                }
                running = backend.start(&log, books.cursor.as_deref()).await?;
                let again = (0..asked).filter(|&number| self.restore || !books.is_paid(number));
                again.for_each(|number| running.ask(books.order(number)));
            }
            while asked < offered && books.due(asked) <= clock.now() {
                running.ask(books.order(asked));
                asked += 1;
            }
            let answer = tokio::select! {
                answer = running.next() => answer,
                () = clock.reach(books.due(asked)), if asked < offered => continue,
            };
            let Ok(answer) = answer.inspect_err(|error| eprintln!("{error:#}")) else {
                break;
            };
            match &answer {
                Answer::Paid(..) if restart_ms.is_none() => {
                    restart_ms = killed.map(|killed| (clock.now() - killed) / 1_000);
                }
                Answer::Again(number) => running.ask(books.order(*number)),
                _ => {}
            }
            books.hear(answer, clock.now());
        }
        Ok((rss.max(running.kill()), restart_ms))
    }
}

/// Pays `grant` to each of `addresses`, from the genesis wallets in turn.
async fn fund(client: &Client, funds: Funds, addresses: &[Address], grant: u64) -> Result<()> {
    let senders = 0..funds.wallets.min(addresses.len() as u64);
    let keys: Vec<_> = senders.into_par_iter().map(wallets::key).collect();
    for (sequence, recipients) in (0..).zip(addresses.chunks(keys.len())) {
        let sign = |(key, &recipient): (&lantern_protocol::SecretKey, &Address)| {
            let transfer = Transfer {
                sender: key.address(),
                sequence,
                recipient,
                amount: grant,
                reference: Default::default(),
            };
            transfer.sign(client.network(), key)
        };
        let signed: Vec<_> = keys.par_iter().zip(recipients).map(sign).collect();
        let pay = |run: &[_]| {
            let (client, run) = (client.clone(), run.to_vec());
            tokio::spawn(async move { client.pay_all(&run, |_| ()).await })
        };
        let paid = stream::iter(Vec::from_iter(signed.chunks(MAX_RUN / 2).map(pay)));
        let paid = paid.then(async |task| anyhow::Ok(task.await??));
        (timeout(PATIENCE, paid.try_collect::<()>()).await?).context("funding failed")?;
    }
    Ok(())
}
