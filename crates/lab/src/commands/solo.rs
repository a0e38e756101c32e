//! `lantern-lab solo`: one real validator takes a whole network's load, and the lab plays the rest.

use crate::{
    faults::{Fault, Mark},
    grants::Grants,
    line::Line,
    measure::{Clock, SECOND, Timeline, unix_ms},
    report::{Measured, Report, round},
    solo::{BareCheck, BareTimes, Gateway, Manner, Outcome, Peers, REAL, Stage},
    testnet::{
        Cores, Files, HOST, Host, Node, Note, PLAYED, Scratch, Shape, Spec, Usage, final_state,
        opening_ledger,
    },
    traffic::{Mix, Rows, Schedule, Shard},
    wallets::Directory,
};
use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use lantern_protocol::{Backend, Millis, Network};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

const NODE: Node = Node::Validator(REAL);
/// How many payments a second are watched until they settle.
const PROBES_PER_SECOND: f64 = 100.0;
/// How many seconds of load the peers keep for fetching, behind what the validator has settled.
const KEPT_SECONDS: u64 = 20;

/// The arguments of `solo`.
#[derive(Debug, clap::Args)]
#[command(
    mut_arg("validators", |arg| arg.long("committee").help("How many validators there are, the real one included")),
    mut_arg("faulty", |arg| arg.hide(true))
)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// Transfers a second.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// How long the load lasts.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    #[command(flatten)]
    manner: Manner,
    /// Draw every sender and recipient evenly from all wallets, so that no cache helps.
    #[arg(long)]
    uniform: bool,
    /// Pin the validator to this many cores, and the lab to the rest.
    #[arg(long)]
    cores: Option<usize>,
    /// What checks the validator's signatures: fast or conservative [default: fast].
    #[arg(long, value_parser = |name: &str| serde_json::from_value::<Backend>(name.into()))]
    signatures: Option<Backend>,
    /// Kill the validator this many seconds in, and start it again at once.
    #[arg(long, value_name = "T")]
    restart_at: Option<u64>,
    /// How many seconds after the load the last payments may take.
    #[arg(long, default_value_t = 30)]
    patience: u64,
    /// Decides the traffic and the keys [default: a new one].
    #[arg(long)]
    seed: Option<u64>,
    /// Where to keep opening states between runs [default: nowhere].
    #[arg(long)]
    cache: Option<PathBuf>,
    /// Where to write the results and the log. The store is here too, until the run ends.
    #[arg(long)]
    out: PathBuf,
}

/// What the load came to.
struct Played {
    clock: Clock,
    outcomes: Vec<Outcome>,
    killed_ms: Option<Millis>,
    cpu_ms: u64,
    bare: BareTimes,
}

/// Starts the validator, plays the rest, and checks what it ends with.
pub async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let spec = args.spec()?;
    eprintln!(
        "seed {}: one validator of {}, with {} wallets",
        spec.seed, spec.validators, spec.funds.wallets
    );
    let scratch = Scratch::create(&args.out)?;
    // The opening state is then made from this list, and no key is derived twice.
    let list = |cache| spec.funds.list_addresses(cache);
    let addresses = args.cache.as_deref().map(list).transpose()?;
    let (files, opening) = scratch.found(&spec, args.cache.as_deref())?;
    args.configure(&files)?;

    let folder = files.folder()?;
    let cores = Cores::take_first(args.cores)?;
    let backend = args.signatures.unwrap_or_default();
    let bare = BareCheck::new(folder.network.clone().with_backend(backend));
    let bare_us = cores.run(|| bare.time_now())?;

    let (stage, audit) = Stage::new(spec.clone(), args.manner, folder.clone())?;
    let stage = Arc::new(stage);
    let line = Line::open(&folder, REAL);
    let peers = Peers::start(&stage).await?;
    let mut host = cores.run(|| Host::start(files, &args.out.join("logs")))?;
    host.files.clone().ready(|| host.check()).await?;
    let gateways = args
        .arm(&stage, &spec, &folder.network, addresses.as_deref())
        .await?;
    let played = args.play(gateways, &stage, &mut host, &cores, bare).await?;

    save_metrics(&host.files, &args.out).await?;

    eprintln!("checking the validator's state");
    args.let_catch_up(&stage, &mut host).await?;
    let state = final_state(&host.files, spec.fingerprint()).await?;
    peers.stop().await;
    let mut violations = stage.close();
    let last = state.ledgers.first().map(|(_, ledger)| ledger);
    let (wrong, compared) = audit
        .judge(&opening_ledger(&opening, spec.fingerprint())?, last, &line)
        .await;
    violations.extend(wrong);
    drop(host);

    let mut more = args.figures(&played, &cores, bare_us);
    more["checkpoint_compared"] = compared.into();
    more["checkpoint_s"] = stage.longest_build().map(|ms| ms as f64 / 1e3).into();
    more["stages_ms"] = stage.stages_ms();
    let start_ms = played.clock.start_ms;
    let span = args.seconds * SECOND;
    let timeline = args.timeline(&played);
    let measured = Measured {
        spec,
        start_ms,
        span,
        timeline,
        load_cpu_ms: played.cpu_ms,
    };
    Report::without_checker(measured, state.notes, violations)
        .with(more)
        .publish(&args.out, json)
}

impl Args {
    fn spec(&self) -> Result<Spec> {
        ensure!(
            self.restart_at.is_none_or(|at| at < self.seconds),
            "the restart is due after the load"
        );

        let size = self.shape.validators;
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let validators = (0..size)
            .map(|id| if id == REAL { HOST } else { PLAYED }.into())
            .collect();
        let gateways = vec![PLAYED.into(); self.manner.gateways.into()];
        let spec = self.shape.clone().on(
            validators,
            gateways,
            lantern_net::reserve_ports(2 * (size + self.manner.gateways))?,
            seed,
        )?;
        ensure!(spec.faulty() == 0, "the lab plays only honest validators");

        let of_gateway = |index| Grants::for_peaks(spec.funds, self.rows(&spec, index)?.rows);
        let shards = (0..self.manner.gateways).into_par_iter().map(of_gateway);
        let grants = shards.try_reduce(Grants::default, |some, more| Ok(some.and(more)))?;
        Ok(spec.granting(grants))
    }

    /// The traffic of gateway `index`.
    fn rows(&self, spec: &Spec, index: u16) -> Result<Rows> {
        let mix = Mix {
            rate: self.rate,
            seconds: self.seconds,
            crash_rate: self.manner.crash_rate,
            hot_sender_rate: 0,
            cheats: 0,
            is_uniform: self.uniform,
        };
        mix.rows(
            spec.funds,
            Shard {
                index: index.into(),
                count: self.manner.gateways.into(),
            },
            spec.seed,
        )
    }

    /// The validator chooses its threads for the cores that it finds, as it does when it ships.
    fn configure(&self, files: &Files) -> Result<()> {
        let usual = lantern_node::Config::load(&files.config(NODE))?;
        let config = lantern_node::Config {
            signatures: self.signatures.unwrap_or_default(),
            verify_threads: None,
            io_threads: None,
            ..usual
        };
        Ok(config.save(&files.config(NODE))?)
    }

    async fn arm(
        &self,
        stage: &Arc<Stage>,
        spec: &Spec,
        network: &Network,
        addresses: Option<&Path>,
    ) -> Result<Vec<Gateway>> {
        eprintln!("signing ahead");
        let arm = |index: u16| {
            let schedule = Schedule::start(
                Arc::new(network.clone()),
                addresses.map(Directory::open).unwrap_or_default(),
                self.rows(spec, index)?,
            )?;
            Ok(Gateway::arm(
                stage.clone(),
                index,
                schedule,
                PROBES_PER_SECOND / self.rate as f64,
            ))
        };
        Ok(join_all(
            (0..self.manner.gateways)
                .map(arm)
                .collect::<Result<Vec<_>>>()?,
        )
        .await)
    }

    async fn play(
        &self,
        gateways: Vec<Gateway>,
        stage: &Stage,
        host: &mut Host,
        cores: &Cores,
        bare: BareCheck,
    ) -> Result<Played> {
        let cpu_ms = || Usage::of(std::process::id()).unwrap_or_default().cpu_ms;
        let clock = Clock::starting_at(unix_ms() + 500)?;
        let before = cpu_ms();
        let (its_cores, end) = (cores.clone(), self.seconds * SECOND);
        let bare = std::thread::spawn(move || its_cores.run(|| bare.time_until(clock, end)));

        let interval = self.manner.batch_ms * 1_000;
        let deadline = (self.seconds + self.patience) * SECOND;
        let play = |(gateway, nth): (Gateway, u64)| {
            tokio::spawn(gateway.play(
                clock,
                interval * nth / u64::from(self.manner.gateways),
                interval,
                deadline,
            ))
        };
        let mut all = std::pin::pin!(try_join_all(gateways.into_iter().zip(1..).map(play)));
        let mut second = 0;
        let mut killed_ms = None;
        loop {
            tokio::select! {
                outcomes = &mut all => {
                    let outcomes = outcomes?.into_iter().collect::<Result<_>>()?;
                    let bare = bare.join().expect("timing a check does not panic")?;
                    return Ok(Played { clock, outcomes, killed_ms, cpu_ms: cpu_ms() - before, bare });
                }
                () = clock.reach(second * SECOND) => host.check()?,
            }
            if self.restart_at == Some(second) {
                killed_ms = Some(restart(stage, host, cores)?);
            }

            if let Some(status) = host.monitor.status(NODE) {
                stage.forget(status.settled.saturating_sub(KEPT_SECONDS * self.rate));
                if second % 10 == 0 {
                    let certified = stage.certified();
                    let settled = status.settled;
                    let held = status.checkpoint;
                    eprintln!(
                        "{second:5} s  certified {certified}, settled {settled}, in a checkpoint {held}"
                    );
                }
            }
            second += 1;
        }
    }

    /// Waits, within reason, until the validator has settled all that was certified.
    async fn let_catch_up(&self, stage: &Stage, host: &mut Host) -> Result<()> {
        let give_up = unix_ms() + (180 + self.patience) * 1_000;
        while host
            .monitor
            .status(NODE)
            .is_none_or(|status| status.settled < stage.certified())
            && unix_ms() < give_up
        {
            host.check()?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }

    fn timeline(&self, played: &Played) -> Timeline {
        let mut timeline = Timeline::default();
        played
            .outcomes
            .iter()
            .for_each(|outcome| timeline.merge(&outcome.timeline));
        // Every second holds exactly the rate, whether or not the gateways got as far as taking it up.
        for second in 0..self.seconds {
            let second = timeline.at(second * SECOND);
            second.confirm.due = self.rate - second.unstick.due;
        }
        timeline
    }

    fn figures(&self, played: &Played, cores: &Cores, bare_us: f64) -> Value {
        let since_kill = |at_ms: Option<Millis>| Some((at_ms? - played.killed_ms?) as f64 / 1e3);
        let back = |nth: usize| {
            played
                .outcomes
                .iter()
                .map(move |outcome| outcome.back_ms[nth])
        };
        let sum = |count: fn(&Outcome) -> u64| played.outcomes.iter().map(count).sum::<u64>();
        json!({
            "cores": cores.count(),
            "signatures": self.signatures.unwrap_or_default().in_use(),
            "bare_verify_us": round(bare_us),
            "bare_during_load_us": played.bare,
            "batches": sum(|outcome| outcome.batches),
            "held_back": round(sum(|outcome| outcome.turns.1) as f64 / sum(|outcome| outcome.turns.0).max(1) as f64),
            "restart_s": since_kill(back(0).flatten().min()),
            "current_s": since_kill(back(1).collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max())),
            "missed": sum(|outcome| outcome.missed),
        })
    }
}

/// Keeps the validator's own account of where its time went.
async fn save_metrics(files: &Files, out: &Path) -> Result<()> {
    let request = reqwest::Client::builder()
        .no_proxy()
        .build()?
        .get(format!("http://{}/metrics", files.admin(NODE)));
    // One that is restarting may not listen yet.
    if let Ok(response) = request.send().await {
        std::fs::write(out.join("metrics.txt"), response.bytes().await?)?;
    }
    Ok(())
}

/// Kills the validator and starts it again. Returns the time of day of the kill.
fn restart(stage: &Stage, host: &mut Host, cores: &Cores) -> Result<Millis> {
    let mark = |at_ms, undone| {
        Note::Mark(Mark {
            at_ms,
            node: NODE,
            fault: Fault::Kill,
            undone,
        })
    };
    let killed_ms = unix_ms();

    // A dying process may yet cast a vote, which must not be taken for the next one's.
    host.pause(NODE, true)?;
    stage.killed(killed_ms);
    host.monitor.note(&mark(killed_ms, false));
    host.kill(NODE);
    cores.run(|| host.revive(NODE))?;
    host.monitor.note(&mark(unix_ms(), true));
    Ok(killed_ms)
}
