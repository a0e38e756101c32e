//! `lantern-lab subscribers`: many merchants, each following its payments with the SDK through one list of gateways.
//!
//! A payment is timed from when it was due until its merchant *has verified the receipt*. A process may hold only so many
//! sockets, so the merchants are dealt to *shards*. Each is this command again, and pays its own merchants.

use crate::{
    measure::{Clock, Latencies, Micros, SECOND, unix_ms},
    testnet::{Process, Scratch, Shape},
    wallets::{self, Wallet},
};
use anyhow::{Context as _, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_client::{Client, Payments};
use lantern_net::NetworkFolder;
use lantern_protocol::{Address, Reference, Slot, Transfer, decode, encode};
use rayon::prelude::*;
use serde_json::json;
use std::{
    collections::HashMap,
    env, fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};

/// How long after the last payment was due any that is unseen is given up.
const PATIENCE: Micros = 20 * SECOND;

/// The arguments of `lantern-lab subscribers`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// How many gateways every merchant lists.
    #[arg(long, default_value_t = 2)]
    gateways: u16,
    /// How many merchants there are. They take the first wallets.
    #[arg(long)]
    subscribers: u64,
    /// How many accounts each follows in its one feed.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1_024))]
    accounts: u64,
    /// How many processes they are dealt to.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=64))]
    shards: u64,
    /// Payments a second. A few merchants get far more than the rest.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// For how long.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// The seconds before the first payment. Merchants subscribe in the first two thirds.
    #[arg(long, default_value_t = 18, value_parser = clap::value_parser!(u64).range(..=3_600))]
    lead: u64,
    /// Afterwards, read and verify every wallet's balance, and time that.
    #[arg(long)]
    balances: bool,
    /// Where the logs and the report go.
    #[arg(long)]
    out: PathBuf,
    /// A shard's index, and the time of day at which the run starts.
    #[arg(long, hide = true, num_args = 2)]
    shard: Vec<u64>,
    #[arg(long, hide = true)]
    folder: Option<PathBuf>,
}

/// What one shard saw.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Seen {
    verified: Latencies,
    paid: Latencies,
    gaps: u64,
    /// How often a merchant was turned away by every gateway.
    refusals: u64,
}

enum News {
    Paid(Micros),
    Verified(Slot, Micros),
    Gap,
    Refused,
}

impl Args {
    /// Runs the benchmark. Fails if a merchant was never shown a payment.
    pub async fn run(self) -> Result<ExitCode> {
        let followed = self.subscribers.saturating_mul(self.accounts);
        ensure!(
            followed <= self.shape.funds.wallets,
            "each account that is followed needs a wallet"
        );
        ensure!(
            self.shards <= self.subscribers,
            "each shard needs a subscriber"
        );
        if let (&[shard, start_ms], Some(folder)) = (&self.shard[..], &self.folder) {
            let seen = self
                .play(shard, Clock::starting_at(start_ms)?, folder)
                .await?;
            fs::write(self.file(shard, "seen"), encode(&seen))?;
            return Ok(ExitCode::SUCCESS);
        }

        let scratch = Scratch::create(&self.out)?;
        let spec = (self.shape.clone()).here(self.gateways, rand::random::<u32>().into())?;
        let host = scratch.start(&spec, &self.out).await?;
        let folder = host.files.folder()?;
        let path = scratch.path().join("merchants");
        folder.save(&path)?;
        let all = self.run_shards(&path).await?;

        let verified = Latencies::sum(all.iter().map(|it| &it.verified));
        let mut report = json!({
            "due": verified.due,
            "unseen": verified.due - verified.finished,
            "verified_ms": verified.spread(),
            "paid_ms": Latencies::sum(all.iter().map(|it| &it.paid)).spread(),
            "gaps": all.iter().map(|it| it.gaps).sum::<u64>(),
            "refusals": all.iter().map(|it| it.refusals).sum::<u64>(),
        });
        if self.balances {
            report["balances_ms"] = self.read_balances(folder).await?.into();
        }
        fs::write(self.out.join("result.json"), format!("{report:#}"))?;
        println!("{report}");
        Ok(ExitCode::from(u8::from(verified.finished < verified.due)))
    }

    fn file(&self, shard: u64, kind: &str) -> PathBuf {
        self.out.join(format!("logs/shard-{shard}.{kind}"))
    }

    async fn run_shards(&self, folder: &Path) -> Result<Vec<Seen>> {
        let start_ms = (unix_ms() + 3_000).to_string();
        let start = |shard: u64| {
            let mut command = vec![env::current_exe()?.into_os_string()];
            command.extend(env::args_os().skip(1));
            command.extend(["--shard", &shard.to_string(), &start_ms, "--folder"].map(Into::into));
            command.push(folder.into());
            Process::start(&command, &self.file(shard, "log"))
        };
        let shards = (0..self.shards).map(start).collect::<Result<Vec<_>>>()?;
        let mut all = Vec::new();
        for (mut process, shard) in shards.into_iter().zip(0..) {
            while process.ended().is_none() {
                sleep(Duration::from_millis(50)).await;
            }
            let is_whole = process.ended().is_some_and(|it| it.success());
            ensure!(is_whole, "see {}", self.file(shard, "log").display());
            all.push(decode(&fs::read(self.file(shard, "seen"))?)?);
        }
        Ok(all)
    }

    /// Plays one shard's merchants and payers.
    async fn play(&self, shard: u64, clock: Clock, folder: &Path) -> Result<Seen> {
        let NetworkFolder { network, peers } = NetworkFolder::load(folder)?;
        let payers = Client::new(network, &peers.gateways)?;
        // With a network of their own, merchants are not spared the signatures that payers have checked.
        let merchants = Client::new(NetworkFolder::load_genesis(folder)?, &peers.gateways)?;
        let first = |shard| -> Wallet { self.subscribers * shard / self.shards * self.accounts };
        let keys = Vec::from_iter((first(shard)..first(shard + 1)).map(wallets::key));
        let accounts = Vec::from_iter(keys.iter().map(|key| key.address()));

        let (tell, mut news) = mpsc::unbounded_channel();
        let mut tasks = JoinSet::new();
        let lists = accounts.chunks(self.accounts as usize);
        let apart = self.lead * SECOND * 2 / 3 / lists.len() as u64;
        for (list, number) in lists.zip(0..) {
            clock.reach(number * apart).await;
            tasks.spawn(follow(
                (merchants.payments_to_many(list, None)?)
                    .holding(self.shape.funds.balance.saturating_mul(self.accounts), [])
                    .trusting_opening(),
                clock,
                tell.clone(),
            ));
        }

        let mut unseen = HashMap::new();
        let numbers = (shard..self.rate * self.seconds).step_by(self.shards as usize);
        for (turn, number) in numbers.enumerate() {
            let transfer = Transfer {
                sender: accounts[turn % keys.len()],
                sequence: (turn / keys.len()) as u64,
                recipient: draw(&accounts),
                amount: 1,
                reference: Reference::default(),
            };
            let signed = transfer.sign(payers.network(), &keys[turn % keys.len()]);
            let due = self.lead * SECOND + number * SECOND / self.rate;
            unseen.insert(transfer.slot(), due);
            let (payers, tell) = (payers.clone(), tell.clone());
            tasks.spawn(async move {
                clock.reach(due).await;
                if payers.pay(&signed).await.is_ok() {
                    _ = tell.send(News::Paid(clock.now() - due));
                }
            });
        }

        let mut seen = Seen::default();
        (seen.verified.due, seen.paid.due) = (unseen.len() as u64, unseen.len() as u64);
        while !unseen.is_empty() || seen.paid.finished < seen.paid.due {
            let next = tokio::select! {
                next = news.recv() => next.context("the lab keeps a sender")?,
                () = clock.reach((self.lead + self.seconds) * SECOND + PATIENCE) => break,
            };
            match next {
                News::Paid(latency) => seen.paid.finish(latency),
                News::Verified(slot, at) => {
                    if let Some(due) = unseen.remove(&slot) {
                        seen.verified.finish(at - due);
                    }
                }
                News::Gap => seen.gaps += 1,
                News::Refused => seen.refusals += 1,
            }
        }
        Ok(seen)
    }

    /// Returns the milliseconds that it took. Wallets paid only each other, so together they hold what they began with.
    async fn read_balances(&self, folder: NetworkFolder) -> Result<u64> {
        let client = Client::new(folder.network, &folder.peers.gateways)?;
        let funds = self.shape.funds;
        let wallets = (0..funds.wallets).into_par_iter();
        let accounts: Vec<_> = wallets.map(|it| wallets::key(it).address()).collect();
        let began = Instant::now();
        let balances = client.read_many(&accounts).await?;
        let took = began.elapsed().as_millis() as u64;
        let total: u128 = balances.iter().map(|it| it.amount).sum();
        let supply = u128::from(funds.wallets) * u128::from(funds.balance);
        ensure!(
            total == supply,
            "the balances come to {total}, not {supply}"
        );
        Ok(took)
    }
}

/// A fifth of payments go to a hundredth of the accounts, which lie all through the list.
fn draw(accounts: &[Address]) -> Address {
    let index = rand::random_range(0..accounts.len());
    accounts[if rand::random_ratio(1, 5) {
        index - index % 100
    } else {
        index
    }]
}

async fn follow(mut payments: Payments, clock: Clock, tell: mpsc::UnboundedSender<News>) {
    loop {
        let Ok(paid) = payments.try_next().await else {
            _ = tell.send(News::Refused);
            sleep(payments.retry_after()).await;
            continue;
        };
        let verified = paid
            .transfers()
            .map(|it| News::Verified(it.slot(), clock.now()));
        for news in verified.chain(paid.gap.then_some(News::Gap)) {
            _ = tell.send(news);
        }
    }
}
