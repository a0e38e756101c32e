//! `lantern-lab requests`: one gateway, with every payment its own HTTP request.
//!
//! Each payment comes from a new sender, on the first connection that is free, and is timed from when it
//! was due until its receipt is verified. Nothing is sent twice, so a refusal counts as infinitely slow.

mod committee;
mod wallet;

use crate::{
    line::lock,
    load::stream::{self, News},
    measure::{Clock, Latencies, Micros, SECOND, unix_ms},
    testnet::{Cores, Files, HOST, Host, Node, PLAYED, Scratch, Shape, Spec},
    wallets,
};
use anyhow::{Context as _, Result, bail, ensure};
use committee::Committee;
use lantern_gateway::Config;
use lantern_protocol::{
    Certificate, CompactProof, Digest, Header, LaneProof, LaneQuery, Network, Nonce, Receipt,
    Reference, SignedTransfer, Transfer, Verified, Verify as _, encode,
};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::{
    collections::HashMap,
    path::PathBuf,
    process::ExitCode,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};
use wallet::{Connection, Habits, Route};

const GATEWAY: Node = Node::Gateway(0);

/// A gateway holds a request for 30 s at most.
const PATIENCE: Duration = Duration::from_secs(35);

/// How often a stream sends what has fallen due.
const STREAM_EVERY: Micros = 2_000;

/// The arguments of `lantern-lab requests`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// Payments a second.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// For how long.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=600))]
    seconds: u64,
    /// How many requests can be open at once.
    #[arg(long, default_value_t = 2_048)]
    connections: usize,
    #[command(flatten)]
    habits: Habits,
    /// For comparison: send the same payments on one stream.
    #[arg(long, conflicts_with = "Habits")]
    stream: bool,
    /// Each wallet reads its account, and does not pay. Played validators all differ on so many percent of accounts.
    #[arg(long, value_name = "PERCENT", conflicts_with = "stream")]
    reads: Option<u8>,
    /// The lab plays the validators, who check nothing. The farthest takes this many milliseconds to answer.
    #[arg(long, value_name = "MS")]
    played: Option<u64>,
    /// Gives the nodes the first N cores, and the lab the rest.
    #[arg(long, value_name = "N")]
    cores: Option<usize>,
    /// Where the logs go.
    #[arg(long)]
    out: PathBuf,
}

struct Run {
    network: Arc<Network>,
    route: Route,
    rate: u64,
    reads: bool,
    transfers: Vec<SignedTransfer>,
    next: AtomicUsize,
    clock: Clock,
    /// Receipts from one batch share their votes, which are checked once.
    certificates: Mutex<HashMap<Header, Arc<Verified<Certificate>>>>,
    /// The receipt of the payment half way through.
    sample: OnceLock<Receipt>,
    first_failure: OnceLock<anyhow::Error>,
}

impl Args {
    /// Runs the benchmark. Fails if a receipt is false.
    pub async fn run(self) -> Result<ExitCode> {
        let offered = self.rate * self.seconds;
        ensure!(
            offered <= self.shape.funds.wallets,
            "each payment needs a wallet of its own"
        );
        let cores = Cores::take_first(self.cores)?;
        let scratch = Scratch::create(&self.out)?;
        let spec = self.spec()?;
        let (files, _) = scratch.found(&spec, None)?;
        let network = Arc::new(files.folder()?.network);
        let route = self.route(&files)?;
        let transfers = sign(&network, offered, spec.funds.wallets);

        let _committee = match self.played.map(Duration::from_millis) {
            Some(farthest) => {
                Some(Committee::start(&spec, &network, farthest, self.reads.unwrap_or(0)).await?)
            }
            None => None,
        };
        let mut host = cores.run(|| Host::start(files, &self.out.join("logs")))?;
        host.files.clone().ready(|| host.check()).await?;

        let run = Arc::new(Run {
            network,
            route,
            rate: self.rate,
            reads: self.reads.is_some(),
            transfers,
            next: AtomicUsize::new(0),
            clock: Clock::starting_at(unix_ms() + 3_000)?,
            certificates: Mutex::default(),
            sample: OnceLock::new(),
            first_failure: OnceLock::new(),
        });
        self.measure(&run, &host).await?;
        Ok(ExitCode::SUCCESS)
    }

    fn spec(&self) -> Result<Spec> {
        let validators = if self.played.is_some() { PLAYED } else { HOST };
        let port = lantern_net::reserve_ports(2 * self.shape.validators + 3)?;
        let seed = rand::random::<u32>().into();
        let shape = self.shape.clone();
        shape.on(vec![validators.into()], vec![HOST.into()], port, seed)
    }

    /// The wallets' way to the gateway, whose settings this changes to match.
    fn route(&self, files: &Files) -> Result<Route> {
        let mut config = Config::load(&files.config(GATEWAY))?;
        let mut route = Route::new(config.listen, self.habits, self.reads.is_some());
        // Only a quarter may be new at once.
        config.max_connections = config.max_connections.max(4 * self.connections + 4);
        if self.habits.tls {
            config.tls = Some(route.secure(&files.home(GATEWAY))?);
        }
        config.save(&files.config(GATEWAY))?;
        Ok(route)
    }

    async fn measure(&self, run: &Arc<Run>, host: &Host) -> Result<()> {
        let used = || host.usage(GATEWAY).context("the gateway has died");
        let mut payers = JoinSet::new();
        if self.stream {
            let url = stream::url(&host.files.folder()?.peers.gateways[0]);
            payers.spawn(run.clone().pay_on_stream(url));
        } else {
            payers.extend((0..self.connections).map(|_| run.clone().pay()));
        }

        run.clock.reach(0).await;
        let before = used()?;
        run.route.sent.store(0, Ordering::Relaxed);
        run.route.received.store(0, Ordering::Relaxed);
        let waits: Result<Vec<_>> = payers.join_all().await.into_iter().collect();
        let after = used()?;

        let waits = Latencies::sum(&waits?);
        let each = |total: u64| (total as f64 / waits.finished.max(1) as f64 * 10.0).round() / 10.0;
        let cpu_us = each((after.cpu_ms - before.cpu_ms) * 1_000);
        if let Some(failure) = run.first_failure.get() {
            eprintln!("the first payment that failed: {failure:#}");
        }
        println!(
            "{} of {} confirmed, {}; the gateway spent {cpu_us} µs on each",
            waits.finished,
            waits.due,
            waits.spread()
        );

        let mut result = json!({
            "offered": waits.due,
            "confirmed": waits.finished,
            "confirm_ms": waits.spread(),
            "gateway_cpu_us": cpu_us,
            "gateway_rss_mib": after.peak_rss >> 20,
        });
        if !self.stream {
            result["bytes_sent"] = each(run.route.sent.load(Ordering::Relaxed)).into();
            result["bytes_received"] = each(run.route.received.load(Ordering::Relaxed)).into();
        }
        if let Some(receipt) = run.sample.get() {
            result["receipt"] = describe(&run.network, receipt)?;
        }
        println!("{result}");
        Ok(())
    }
}

/// One payment from each of the first `senders` wallets. Recipients and references differ, so that batches pack no
/// better than real ones.
fn sign(network: &Network, senders: u64, wallets: u64) -> Vec<SignedTransfer> {
    let sign = |wallet: u64| {
        let key = wallets::key(wallet);
        let transfer = Transfer {
            sender: key.address(),
            sequence: 0,
            recipient: wallets::key(rand::random_range(0..wallets)).address(),
            amount: 1,
            reference: Reference(rand::random()),
        };
        transfer.sign(network, &key)
    };
    (0..senders).into_par_iter().map(sign).collect()
}

/// A lone receipt's size in each form, and the median time that it takes to verify from nothing.
fn describe(network: &Network, receipt: &Receipt) -> Result<Value> {
    let mut times = Vec::new();
    for _ in 0..31 {
        let began = Instant::now();
        receipt.verify(network)?;
        times.push(began.elapsed().as_micros() as u64);
    }

    Ok(json!({
        "votes": receipt.certificate.votes.len(),
        "bytes": encode(receipt).len(),
        "json_bytes": serde_json::to_vec(receipt)?.len(),
        "verify_us": crate::measure::median(times),
    }))
}

impl Run {
    fn due(&self, index: usize) -> Micros {
        index as u64 * SECOND / self.rate
    }

    async fn pay(self: Arc<Self>) -> Result<Latencies> {
        let mut connection = self.route.prepare().await?;
        let mut waits = Latencies::default();
        loop {
            let index = self.next.fetch_add(1, Ordering::Relaxed);
            let Some(signed) = self.transfers.get(index) else {
                return Ok(waits);
            };
            self.clock.reach(self.due(index)).await;
            waits.due += 1;

            if self.reads {
                if self.read(&mut connection, index).await? {
                    waits.finish(self.clock.now().saturating_sub(self.due(index)));
                }
                continue;
            }
            let answer = timeout(PATIENCE, self.route.pay(&mut connection, signed)).await;
            match answer.unwrap_or_else(|late| Err(late.into())) {
                Ok(receipt) => {
                    self.verify(signed, &receipt)?;
                    waits.finish(self.clock.now().saturating_sub(self.due(index)));
                    if index == self.transfers.len() / 2 {
                        _ = self.sample.set(receipt);
                    }
                }
                Err(failure) => _ = self.first_failure.set(failure),
            }
        }
    }

    /// Says whether the read was answered. Only some proofs are verified, or that would take more cores than the gateway has.
    async fn read(&self, connection: &mut Option<Connection>, index: usize) -> Result<bool> {
        let query = LaneQuery {
            nonce: Nonce(rand::random()),
            account: self.transfers[index].transfer.sender,
            lane: 0,
        };
        let answer = timeout(
            PATIENCE,
            self.route.post(connection, "/v1/reads/lane", &query),
        )
        .await;
        let body = match answer.unwrap_or_else(|late| Err(late.into())) {
            Ok(body) => body,
            Err(failure) => {
                _ = self.first_failure.set(failure);
                return Ok(false);
            }
        };
        if index.is_multiple_of(64) {
            match serde_json::from_slice::<LaneProof>(&body) {
                Ok(proof) => _ = proof.verify(&self.network, &query)?,
                Err(_) => _ = CompactProof(body.into()).read_lane(&self.network, &query)?,
            }
        }
        Ok(true)
    }

    fn verify(&self, signed: &SignedTransfer, receipt: &Receipt) -> Result<()> {
        let Receipt {
            inclusion,
            certificate,
        } = receipt;
        ensure!(
            inclusion.transfer == signed.transfer,
            "a receipt is for another transfer"
        );

        let known = lock(&self.certificates).get(&certificate.header).cloned();
        let verified = match known {
            Some(known) if **known == *certificate => known,
            _ => Arc::new(certificate.clone().verified(&self.network)?),
        };
        lock(&self.certificates).insert(verified.header, verified.clone());
        Ok(inclusion.verify_in(&self.network, &verified)?)
    }

    async fn pay_on_stream(self: Arc<Self>, url: String) -> Result<Latencies> {
        let (reports, mut news) = mpsc::channel(1_024);
        let submits = stream::open(0, url, self.network.clone(), reports);
        let ids = self.transfers.iter().map(|signed| signed.transfer.id());
        let mut waiting: HashMap<Digest, usize> = ids.zip(0..).collect();
        let mut waits = Latencies::default();
        waits.due = waiting.len() as u64;

        let run = self.clone();
        let mut sending = JoinSet::new();
        sending.spawn(async move {
            let lot = (run.rate * STREAM_EVERY).div_ceil(SECOND) as usize;
            for (number, transfers) in run.transfers.chunks(lot).enumerate() {
                run.clock.reach(run.due((number + 1) * lot - 1)).await;
                _ = submits.send(stream::submit(transfers)).await;
            }
            // The stream closes if its sending end is dropped.
            submits.closed().await;
        });

        while !waiting.is_empty()
            && let Ok(Some((_, news))) = timeout(PATIENCE, news.recv()).await
        {
            match news {
                News::Confirmed(transfers, _) => {
                    let confirmed = transfers.iter().map(Transfer::id);
                    for index in confirmed.filter_map(|id| waiting.remove(&id)) {
                        waits.finish(self.clock.now().saturating_sub(self.due(index)));
                    }
                }
                News::Forged(why) => bail!("a receipt is false: {why}"),
                News::Answering(_) | News::Released(..) => {}
            }
        }
        Ok(waits)
    }
}
