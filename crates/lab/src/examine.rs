//! `lantern-lab examine`: a shard of a few suspicious clients, which plays no traffic.
//!
//! The load judges a run by where it ends. These clients ask while the faults happen, of accounts that
//! nobody else pays, so they know each answer exactly. They are told of no fault: they notice.

mod forger;
mod payer;
mod pocket;
mod services;
mod subscriber;
mod voter;

use crate::{
    line::{self, Line, lock},
    measure::{Clock, Micros, SECOND, Timeline},
    summary::{LoadSummary, ServicesSummary, Summary},
    testnet::{Conduct, Files, Spec},
    traffic::{Mix, Shard},
    wallets::{self, Wallet},
};
use anyhow::{Result, ensure};
use futures_util::future::{join_all, join5};
use lantern_checker::{Act, Checker, Event, Setup};
use lantern_client::Client;
use lantern_net::NetworkFolder;
use lantern_protocol::{
    Address, Balance, Reference, SignedBatch, SignedTransfer, Transfer, ValidatorId, Vote, encode,
    wire::{Reply, Request},
};
use serde::Serialize;
use serde_json::Value;
use services::Services;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    process::ExitCode,
    sync::{Arc, Mutex},
};

/// The wallets from here up are paid by nobody else.
const PRIVATE: Wallet = 1 << 60;
const PAYERS: u64 = 16;
/// How many of the payers' recipients follow their feeds.
const SUBSCRIBERS: u64 = 4;
const PATIENCE: Micros = 30 * SECOND;
/// How long after the load the clients may take to deliver what they kept. Against a network that has stopped, each of
/// thousands of deliveries would otherwise wait out its patience, and the run would have no summary.
const LAST_PATIENCE: Micros = 180 * SECOND;
/// How many failures of one check are told in full.
const EXAMPLES: u64 = 4;

/// The arguments of `examine`. The shards and times are as for `load`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that `prepare` made.
    #[arg(long)]
    dir: PathBuf,
    /// Which shard this is. No load may run the same one.
    #[arg(long)]
    shard: u64,
    /// How many shards there are, this one included.
    #[arg(long)]
    shards: u64,
    /// When to start, in seconds since 1970.
    #[arg(long)]
    start_at: u64,
    /// How long the load lasts. What was withheld is delivered after that.
    #[arg(long)]
    seconds: u64,
    /// Also run an indexer and a merchant service, and write their summary here.
    #[arg(long, value_name = "FILE")]
    services: Option<PathBuf>,
    /// The `lantern` binary that those come back as, after they are killed.
    #[arg(long, value_name = "BINARY", requires = "services")]
    upgrade_to: Option<PathBuf>,
    /// The summary to write, for `merge`.
    #[arg(long)]
    out: PathBuf,
}

/// What the clients share.
struct Exam {
    spec: Spec,
    shard: Shard,
    clock: Clock,
    span: Micros,
    client: Client,
    /// A client for each gateway alone.
    singles: Vec<Client>,
    lines: Vec<Line>,
    checker: Mutex<Checker>,
    checks: Mutex<BTreeMap<&'static str, Check>>,
    /// Each payer's transfers, with when they were confirmed.
    confirmed: Mutex<Vec<(Micros, Transfer)>>,
    pockets: Mutex<Vec<Arc<pocket::Pocket>>>,
    /// The validators that gave no vote when they were last pressed.
    absent: Mutex<BTreeSet<ValidatorId>>,
}

#[derive(Default, Serialize)]
struct Check {
    tried: u64,
    failed: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    examples: Vec<String>,
}

/// An examination that is yet to begin.
pub struct Examiner {
    /// The network's making.
    pub spec: Spec,
    /// The network, at the addresses that these clients must use.
    pub folder: NetworkFolder,
    /// Which senders are its own.
    pub shard: Shard,
    /// The run's clock.
    pub clock: Clock,
    /// How long the load lasts.
    pub span: Micros,
}

/// Runs the clients, prints how each check fared, and writes the shard's summary.
pub async fn run(args: Args) -> Result<ExitCode> {
    ensure!(
        args.shard < args.shards,
        "--shard counts from zero, and must be below --shards"
    );
    let files = Files::open(&args.dir)?;
    let examiner = Examiner {
        folder: files.client_folder(args.shard as u16)?,
        spec: files.spec.clone(),
        shard: Shard {
            index: args.shard,
            count: args.shards,
        },
        clock: Clock::starting_at_second(args.start_at)?,
        span: args.seconds * SECOND,
    };
    let services = args.services.is_some().then_some(Services {
        files,
        upgrade_to: args.upgrade_to,
    });
    let (summary, checks, served) = examiner.examine(services).await?;
    if let Some((served, path)) = served.zip(args.services) {
        Summary::Services(served).save(&path)?;
    }
    println!("{checks}");
    Summary::Load(Box::new(summary)).save(&args.out)?;
    Ok(ExitCode::SUCCESS)
}

impl Examiner {
    /// Examines on a thread of its own, beside a load in the same process.
    pub fn spawn(self) -> impl Future<Output = Result<(LoadSummary, Value)>> {
        let runtime = tokio::runtime::Handle::current();
        let examining = tokio::task::spawn_blocking(move || runtime.block_on(self.examine(None)));
        async {
            let (summary, checks, _) = examining.await??;
            Ok((summary, checks))
        }
    }

    /// Returns the shard's summary, how each check fared, and what became of the `services`.
    async fn examine(
        self,
        services: Option<Services>,
    ) -> Result<(LoadSummary, Value, Option<ServicesSummary>)> {
        let folder = self.folder.clone();
        let exam = Arc::new(Exam::new(self)?);
        let clients = async {
            exam.clock.reach(0).await;
            let has_ended = tokio::select! {
                () = exam.run_clients(&folder) => true,
                () = exam.clock.reach(exam.span + LAST_PATIENCE) => false,
            };
            let name = "the clients end within 3 minutes of the load";
            exam.check(name, has_ended, || "some were stopped".into());
        };
        let served = if let Some(services) = services {
            Some(services.examine(&exam, clients).await?)
        } else {
            clients.await;
            None
        };

        // The tasks of clients that were stopped let go of it a moment later.
        while Arc::strong_count(&exam) > 1 {
            tokio::task::yield_now().await;
        }

        let Exam {
            spec,
            shard,
            clock,
            span,
            checker,
            checks,
            ..
        } = Arc::into_inner(exam).expect("every client has ended");
        let checks = checks.into_inner()?;
        let fared = serde_json::to_value(&checks)?;
        let told = |(name, check): (&str, Check)| {
            check
                .examples
                .into_iter()
                .map(|failure| format!("{name}: {failure}"))
                .collect::<Vec<_>>()
        };
        let summary = LoadSummary {
            comparison: spec.fingerprint(),
            spec,
            shard,
            start_ms: clock.start_ms,
            span,
            timeline: Timeline::default(),
            cpu_ms: 0,
            checked: checker.into_inner()?.finish(),
            violations: checks.into_iter().flat_map(told).collect(),
        };
        Ok((summary, fared, served))
    }
}

impl Exam {
    fn new(
        Examiner {
            spec,
            folder,
            shard,
            clock,
            span,
        }: Examiner,
    ) -> Result<Self> {
        let needed = (PAYERS + span / SECOND * pocket::PER_SECOND) * shard.count;
        ensure!(
            spec.funds.wallets >= needed,
            "so long a run needs {needed} wallets"
        );
        // The other shards' reads of their merchants are bounded only if this one vouches for them too.
        let idle = Mix {
            rate: 0,
            seconds: 0,
            crash_rate: 0.0,
            hot_sender_rate: 0,
            cheats: 0,
            is_uniform: false,
        };
        let merchants = idle.rows(spec.funds, shard, spec.seed)?.merchants;
        let watched = merchants
            .into_iter()
            .map(|wallet| wallets::key(wallet).address().0)
            .collect();
        let setup = Setup {
            genesis: encode(folder.network.genesis()),
            liars: spec.with(Conduct::Lying),
            patience: PATIENCE,
            comparison: spec.fingerprint(),
            shard: Some(lantern_checker::Shard {
                watched,
                clock_error: SECOND / 10,
            }),
            ..Setup::default()
        };
        let client = |gateways| Client::new(folder.network.clone(), gateways);
        Ok(Self {
            clock,
            span,
            client: client(&folder.peers.gateways)?,
            singles: folder
                .peers
                .gateways
                .chunks(1)
                .map(client)
                .collect::<Result<_, _>>()?,
            lines: folder
                .network
                .validators()
                .map(|id| Line::open(&folder, id))
                .collect(),
            checker: Mutex::new(Checker::new(setup)?),
            checks: Mutex::default(),
            confirmed: Mutex::default(),
            pockets: Mutex::default(),
            absent: Mutex::default(),
            spec,
            shard,
        })
    }

    async fn run_clients(self: &Arc<Self>, folder: &NetworkFolder) {
        let payers = join_all((0..PAYERS).map(|index| payer::pay(self, index)));
        let honest = self.spec.with(Conduct::Honest);
        let voters = honest.into_iter().map(|id| voter::press(self, id));
        let subscribers = join_all((0..SUBSCRIBERS).map(|payer| subscriber::follow(self, payer)));
        join5(
            payers,
            join_all(voters),
            pocket::fill(self),
            subscribers,
            forger::forge(self, folder),
        )
        .await;
        pocket::empty(self).await;
    }

    fn is_running(&self) -> bool {
        self.clock.now() < self.span
    }

    fn record(&self, event: &Event) {
        lock(&self.checker).record(self.clock.now(), event);
    }

    /// Counts one try of the check `name`, and tells how it failed unless it `held`.
    fn check(&self, name: &'static str, held: bool, how: impl FnOnce() -> String) {
        let mut checks = lock(&self.checks);
        let check = checks.entry(name).or_default();
        check.tried += 1;
        check.failed += u64::from(!held);
        if !held && check.failed <= EXAMPLES {
            check
                .examples
                .push(format!("at {} ms, {}", self.clock.now() / 1_000, how()));
            eprintln!("{name}: {}", check.examples[check.examples.len() - 1]);
        }
    }

    /// Counts something that shows what the checks met.
    fn saw(&self, name: &'static str) {
        self.check(name, true, String::new);
    }

    /// Has this shard's funded wallet `index` sign a transfer to the private wallet `to`. Its first opens
    /// that wallet, and so carries the reserve on top of `amount`.
    fn sign(&self, index: u64, sequence: u64, to: u64, amount: u64, act: Act) -> SignedTransfer {
        let key = wallets::key(index * self.shard.count + self.shard.index);
        let recipient = wallets::key(PRIVATE + to).address();
        let amount = amount
            + if sequence == 0 {
                self.spec.funds.reserve()
            } else {
                0
            };
        let transfer = Transfer {
            sender: key.address(),
            sequence,
            recipient,
            amount,
            reference: Reference::default(),
        };
        self.record(&Event::Sent(transfer.to_bytes(), act));
        transfer.sign(self.client.network(), &key)
    }

    async fn read(&self, account: Address) -> Option<Balance> {
        let read = self.client.read(account).await;
        self.check("P8 a read is answered within 30 s", read.is_ok(), || {
            format!("{read:?}")
        });
        read.ok()
    }

    /// A batch of transfers from different senders, issued now.
    fn batch(&self, transfers: Vec<SignedTransfer>) -> SignedBatch {
        line::batch(&self.lines, transfers)
    }

    async fn ask(&self, validator: ValidatorId, request: Request) -> Option<Reply> {
        self.lines[usize::from(validator)].ask(request).await
    }

    async fn vote(&self, validator: ValidatorId, batch: &SignedBatch) -> Option<Vote> {
        let reply = self.ask(validator, Request::Vote(batch.clone())).await?;
        if let Reply::Vote { vote, .. } = reply {
            Some(vote)
        } else {
            None
        }
    }
}
