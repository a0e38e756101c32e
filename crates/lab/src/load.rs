//! The load: wallets that use a network as real ones would, and write down all that happens.
//!
//! It is open-loop. A row is sent when it is due, however the rows before it fared.

mod cheats;
mod driver;
mod lost;
mod probe;
mod progress;
mod reads;
mod record;
mod retry;
mod sdk;
pub mod stream;

pub use record::Record;
pub use retry::{BySender, Retry, Setback};

use crate::{
    line::{Line, lock},
    measure::{Clock, Micros, SECOND, Second, Timeline, unix_ms},
    summary::LoadSummary,
    testnet::{Conduct, Spec, Usage},
    traffic::{Rows, Schedule, Shard},
    wallets,
};
use anyhow::{Result, ensure};
use lantern_checker::{Comparison, Setup};
use lantern_net::NetworkFolder;
use lantern_protocol::{Network, ValidatorId, encode};
use record::Checking;
use std::{
    path::PathBuf,
    sync::{Arc, Mutex},
};
use tokio::sync::Semaphore;
use tokio_util::task::TaskTracker;

/// Each idle connection to a gateway takes a file, and an outage leaves thousands behind.
const MAX_IDLE: usize = 512;

/// The options of a load, other than its traffic.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    /// Quorum reads a second, of accounts that have just paid or been paid.
    #[arg(long, default_value_t = 0)]
    reads: u64,
    /// When and where wallets send a transfer again.
    #[arg(long, value_enum, default_value_t = Retry::Shipped)]
    retry: Retry,
    /// How many seconds an honest payment may take before that breaks a promise.
    #[arg(long, default_value_t = 30)]
    patience: u64,
    /// The SDK wallets of each shard take turns with this many lasting clients [default: each has a new one].
    #[arg(long, value_name = "N")]
    sdk_clients: Option<usize>,
    /// SDK wallets take their gateways in one order, however far those are, as devices that share a key should.
    #[arg(long)]
    sdk_one_order: bool,
    /// So many of the load's payments a second go to merchants who follow them with the SDK, from six seconds in.
    #[arg(long, value_name = "R", default_value_t = 0)]
    followed: u64,
    /// How many such merchants each shard has.
    #[arg(long, value_name = "N", default_value_t = 500)]
    followers: u64,
    /// Also write the whole record to this file: about 600 bytes a transfer.
    #[arg(long)]
    record: Option<PathBuf>,
}

/// A load that is yet to start.
pub struct Load {
    /// Its options.
    pub options: Options,
    /// The network's making.
    pub spec: Spec,
    /// The network, at the addresses that this load must use.
    pub folder: NetworkFolder,
    /// Which senders are its own.
    pub shard: Shard,
    /// The gateways that its wallets prefer.
    pub near: Vec<usize>,
    /// Validators that will be taken away, and so are no measure of settling.
    pub away: Vec<ValidatorId>,
    /// How the checker compares ledgers.
    pub comparison: Comparison,
}

/// A load whose first rows are signed, and whose connections are being made.
pub struct Armed {
    load: Load,
    schedule: Schedule,
    sdk: sdk::Plan,
    lines: Vec<Line>,
    count: u64,
    span: Micros,
    checking: Checking,
}

/// A load that has ended. Its record is still open, for faults that outlast it.
pub struct Ended {
    run: Arc<Run>,
    checking: Checking,
    timeline: Timeline,
    span: Micros,
    cpu_ms: u64,
    comparison: Comparison,
    violations: Vec<String>,
}

/// What all the parts of a running load share.
struct Run {
    network: Arc<Network>,
    spec: Spec,
    shard: Shard,
    clock: Clock,
    record: Record,
    timeline: Mutex<Timeline>,
    /// A line to each validator.
    lines: Vec<Line>,
    /// The honest validators at which settling is measured.
    witnesses: Vec<ValidatorId>,
    /// The room for polls on each line.
    places: Vec<Semaphore>,
    refused: cheats::Refused,
    gateways: Vec<String>,
    http: reqwest::Client,
    /// The cheats, probes and reads that are under way.
    tasks: TaskTracker,
}

impl Load {
    /// Signs ahead, dials and starts the checker, so that none of that is paid for by the first second.
    pub fn arm(self, mut rows: Rows, directory: wallets::Directory) -> Result<Armed> {
        let gateways = self.folder.peers.gateways.len();
        ensure!(
            !self.near.is_empty() && self.near.iter().all(|&near| near < gateways),
            "no such gateway"
        );
        let lines = self
            .folder
            .network
            .validators()
            .map(|id| Line::open(&self.folder, id))
            .collect();
        let (count, span) = (rows.count, rows.span);
        let rate = count * SECOND / span.max(1);
        let checking = Checking::start(
            &self.setup(&rows.merchants),
            rate,
            self.options.record.as_deref(),
        )?;
        let (funded, options) = (self.spec.funds.wallets, &self.options);
        let (followers, followed) = (options.followers, options.followed);
        let sdk = sdk::Plan {
            followers: sdk::Followers::divert(&mut rows, funded, self.shard, followers, followed)?,
            payers: std::mem::take(&mut rows.sdk_payers),
            funders: std::mem::take(&mut rows.sdk_funders),
            is_one_order: self.options.sdk_one_order,
            clients: self.options.sdk_clients.unwrap_or(0),
            near: self.near.clone(),
            span,
        };
        let schedule = Schedule::start(Arc::new(self.folder.network.clone()), directory, rows)?;
        Ok(Armed {
            load: self,
            schedule,
            sdk,
            lines,
            count,
            span,
            checking,
        })
    }

    fn setup(&self, merchants: &[wallets::Wallet]) -> Setup {
        let watched = merchants
            .iter()
            .map(|&wallet| wallets::key(wallet).address().0)
            .collect();
        Setup {
            genesis: encode(self.folder.network.genesis()),
            liars: self.spec.with(Conduct::Lying),
            patience: self.options.patience * SECOND,
            comparison: self.comparison,
            shard: (self.shard.count > 1).then_some(lantern_checker::Shard {
                watched,
                clock_error: SECOND / 10,
            }),
            ..Setup::default()
        }
    }

    fn witnesses(&self) -> Vec<ValidatorId> {
        let honest = self.spec.with(Conduct::Honest);
        let present: Vec<_> = honest
            .iter()
            .copied()
            .filter(|id| !self.away.contains(id))
            .collect();
        if present.is_empty() { honest } else { present }
    }
}

impl Armed {
    /// Waits until no more can be signed ahead.
    pub async fn filled(&self) {
        self.schedule.filled().await;
    }

    /// Waits for that. Returns a clock that leaves time to dial the gateways.
    pub async fn soonest(&self) -> Result<Clock> {
        self.filled().await;
        Clock::starting_at(unix_ms() + 500)
    }

    /// Starts at the zero of `clock`. Returns where to record faults, and the rest of the run.
    pub fn start(
        self,
        clock: Clock,
    ) -> Result<(Record, impl Future<Output = Result<Ended>> + use<>)> {
        let Self {
            load,
            schedule,
            sdk,
            lines,
            count,
            span,
            checking,
        } = self;
        let run = Arc::new(Run {
            witnesses: load.witnesses(),
            network: Arc::new(load.folder.network),
            spec: load.spec,
            shard: load.shard,
            clock,
            record: checking.record(clock),
            timeline: Mutex::default(),
            places: Vec::from_iter(lines.iter().map(|_| Semaphore::new(probe::PLACES))),
            refused: Mutex::default(),
            lines,
            gateways: load.folder.peers.gateways,
            http: reqwest::Client::builder()
                .no_proxy()
                .pool_max_idle_per_host(MAX_IDLE)
                .build()?,
            tasks: TaskTracker::new(),
        });
        sdk::start(&run, sdk)?;
        let plan = driver::Plan {
            near: load.near,
            retry: load.options.retry,
            reads: load.shard.share(load.options.reads),
            sampled: (probe::SAMPLES_PER_SECOND * span as f64
                / SECOND as f64
                / count.max(1) as f64)
                .min(1.0),
            span,
            deadline: span + load.options.patience * SECOND,
        };
        let driver = tokio::spawn(driver::Driver::new(run.clone(), plan).drive(schedule));
        let (record, comparison) = (run.record.clone(), load.comparison);
        let rest = async move {
            let cpu_ms = || Usage::of(std::process::id()).unwrap_or_default().cpu_ms;
            clock.reach(0).await;
            let before = cpu_ms();
            let violations = tokio::select! {
                ended = driver => ended??,
                never = progress::show(&run) => match never {},
            };
            let timeline = lock(&run.timeline).clone();
            Ok(Ended {
                run,
                checking,
                timeline,
                span,
                cpu_ms: cpu_ms().saturating_sub(before),
                comparison,
                violations,
            })
        };
        Ok((record, rest))
    }
}

impl Ended {
    /// Closes the record, and waits for the checker to read it.
    pub async fn summary(self) -> Result<LoadSummary> {
        let Self {
            run,
            checking,
            timeline,
            span,
            cpu_ms,
            comparison,
            violations,
        } = self;
        let (spec, shard, start_ms) = (run.spec.clone(), run.shard, run.clock.start_ms);
        let checked = tokio::task::spawn_blocking(|| checking.finish()).await??;
        Ok(LoadSummary {
            spec,
            shard,
            start_ms,
            span,
            timeline,
            cpu_ms,
            comparison,
            checked,
            violations,
        })
    }
}

impl Run {
    /// Updates the second that holds `time`.
    fn measure(&self, time: Micros, update: impl FnOnce(&mut Second)) {
        update(lock(&self.timeline).at(time));
    }

    fn line(&self, validator: ValidatorId) -> &Line {
        &self.lines[usize::from(validator)]
    }

    fn is_honest(&self, validator: ValidatorId) -> bool {
        self.spec.conduct(validator) == Conduct::Honest
    }
}
