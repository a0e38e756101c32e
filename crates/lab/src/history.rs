//! `lantern-lab history`: a bench, with an indexer beside it that is killed half way through.
//!
//! While the load runs, [`probes`] time how soon a payment can be found, and how long a first page takes. Afterwards
//! the lab reads the [`database`] itself, and compares every row with the payments that its wallets hold receipts for.
//! So `missing` and `repeated` do not rest on the indexer's word.

mod database;
mod probes;

use crate::{
    commands::bench,
    line::{Line, lock},
    measure::{Clock, Micros, SECOND},
    report::round,
    scenario::Scenario,
    testnet::{Conduct, Files, HOST, Process, Usage, lantern},
};
use anyhow::{Result, bail};
use database::Database;
use futures_util::future::join_all;
use lantern_checker::Ledger;
use lantern_client::History;
use lantern_protocol::{
    Address, Transfer,
    history::{IndexerStatus, MAX_LIMIT, Order, Page, Search},
};
use probes::Probes;
use rayon::slice::ParallelSliceMut as _;
use serde_json::{Value, json};
use std::{
    collections::{HashMap, HashSet, VecDeque},
    ffi::OsString,
    ops::RangeInclusive,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};
use tokio::{task::JoinHandle, time::sleep};

/// How long the indexer stays dead.
const DOWN: Duration = Duration::from_secs(2);

/// It has recovered once it holds as many transfers as had been confirmed this long before.
const RECOVERED_WITHIN: Micros = 2 * SECOND;

/// How long it may go without storing anything, when it is starting or behind.
const PATIENCE: Micros = 60 * SECOND;
const POLL: Duration = Duration::from_millis(100);

/// The histories of some accounts are listed through the API at the end, unless they have more transfers than this.
const LONGEST_LISTED: u64 = 50_000;

/// In the network's folder, a link to the build that the indexer last ran as.
const LAST_BUILD: &str = "indexer-build";

/// The arguments of `history`.
#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    bench: bench::Args,
    /// A ClickHouse server, in place of SQLite. Repeat it for shards. The run makes its own database, and drops it.
    #[arg(long, value_name = "URL")]
    clickhouse: Vec<String>,
}

/// Runs the benchmark, and prints its report.
pub async fn run(Args { bench, clickhouse }: Args, json: bool) -> Result<ExitCode> {
    let out = bench.out.clone();
    let report = bench::play_beside(bench, &Scenario::default(), Some(&clickhouse)).await?;
    report.publish(&out, json)
}

/// An indexer process, and all that it takes to start it again.
pub struct Indexer {
    process: Option<Process>,
    command: Vec<OsString>,
    /// The binary that it comes back as after the kill, if another.
    upgrade_to: Option<PathBuf>,
    log: PathBuf,
    url: String,
    http: reqwest::Client,
    database: Database,
    /// What its processes have used, the one that was killed included.
    used: Usage,
}

/// What became of the kill.
struct Kill {
    indexer: Indexer,
    at: Micros,
    /// When it answered searches again, and when it had caught up.
    answering: Micros,
    recovered: Micros,
}

/// An indexer under load.
pub struct Trial {
    files: Files,
    probes: Arc<Probes>,
    kill: JoinHandle<Result<Kill>>,
}

/// The figures of a trial, and what went wrong in it.
pub struct Findings {
    pub figures: Value,
    pub violations: Vec<String>,
}

impl Indexer {
    /// Starts one beside the network of `files`, and waits until it follows the validators.
    pub async fn start(files: &Files, clickhouse: &[String], logs: &Path) -> Result<Self> {
        Self::start_as(lantern()?, files, clickhouse, logs).await
    }

    async fn start_as(
        program: PathBuf,
        files: &Files,
        clickhouse: &[String],
        logs: &Path,
    ) -> Result<Self> {
        let database = Database::new(clickhouse, files.root.join("history"))?;
        let address = format!("{HOST}:{}", lantern_net::reserve_ports(1)?);
        let mut command = vec![
            program.into(),
            "indexer".into(),
            "--listen".into(),
            (&address).into(),
        ];
        command.extend(["--network".into(), files.root.join("network").into()]);
        command.extend(database.arguments());

        let mut indexer = Self {
            process: None,
            command,
            upgrade_to: None,
            log: logs.join("indexer.log"),
            url: format!("http://{address}"),
            http: reqwest::Client::builder().no_proxy().build()?,
            database,
            used: Usage::default(),
        };
        indexer.revive()?;
        indexer
            .wait_for("start", |status| status.settled.is_some())
            .await?;
        Ok(indexer)
    }

    /// Where it listens.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Has it come back from the kill as `binary`, if one is given.
    pub fn upgrading_to(mut self, binary: Option<&Path>) -> Self {
        self.upgrade_to = binary.map(Path::to_owned);
        self
    }

    fn revive(&mut self) -> Result<()> {
        self.process = Some(Process::start(&self.command, &self.log)?);
        Ok(())
    }

    fn kill(&mut self) {
        let usage = self
            .process
            .take()
            .and_then(|process| Usage::of(process.id()));
        let usage = usage.unwrap_or_default();
        self.used.cpu_ms += usage.cpu_ms;
        self.used.peak_rss = self.used.peak_rss.max(usage.peak_rss);
    }

    /// Waits until its status is as wanted, for as long as it goes on storing transfers.
    async fn wait_for(
        &mut self,
        what: &str,
        mut is_wanted: impl FnMut(&IndexerStatus) -> bool,
    ) -> Result<IndexerStatus> {
        let mut held = 0;
        let mut idle = Duration::ZERO;
        while idle < Duration::from_micros(PATIENCE) {
            if let Some(ended) = self.process.as_mut().and_then(Process::ended) {
                bail!("the indexer ended ({ended}); see {}", self.log.display());
            }

            let asked = async {
                self.http
                    .get(format!("{}/v1/status", self.url))
                    .send()
                    .await?
                    .json()
                    .await
            };
            let status: IndexerStatus = asked.await.unwrap_or_default();
            if is_wanted(&status) {
                return Ok(status);
            }

            idle = if status.transfers > held {
                Duration::ZERO
            } else {
                idle + POLL
            };
            held = held.max(status.transfers);
            sleep(POLL).await;
        }
        bail!("the indexer did not {what}; see {}", self.log.display())
    }

    /// Starts the probes, and the timer for the kill.
    pub fn put_on_trial(self, files: &Files, clock: Clock, span: Micros) -> Result<Trial> {
        let history = History::new(files.folder()?.network, &[&self.url])?;
        let probes = Probes::start(self.http.clone(), self.url.clone(), history, clock, span);
        Ok(Trial {
            files: files.clone(),
            kill: tokio::spawn(self.kill_half_way(probes.clone(), clock, span)),
            probes,
        })
    }

    async fn kill_half_way(
        mut self,
        probes: Arc<Probes>,
        clock: Clock,
        span: Micros,
    ) -> Result<Kill> {
        clock.reach(span / 2).await;
        let at = clock.now();
        eprintln!("{:8}killing the indexer", "");
        self.kill();
        sleep(DOWN).await;
        if let Some(binary) = self.upgrade_to.take() {
            self.command[0] = binary.into();
        }
        self.revive()?;

        self.wait_for("answer again", |status| status.transfers > 0)
            .await?;
        let answering = clock.now();

        let mut confirmed = VecDeque::new();
        let has_recovered = |status: &IndexerStatus| {
            let now = clock.now();
            confirmed.push_back((now, probes.confirmed()));
            while confirmed
                .pop_front_if(|(then, _)| *then + RECOVERED_WITHIN < now)
                .is_some()
            {}
            status.transfers >= confirmed[0].1
        };
        self.wait_for("catch up after the kill", has_recovered)
            .await?;
        eprintln!("{:8}the indexer has caught up", "");
        Ok(Kill {
            indexer: self,
            at,
            answering,
            recovered: clock.now(),
        })
    }

    /// How many transfers the API lists for `account`, and how many of those are distinct.
    async fn list(&self, account: Address) -> Result<(u64, u64)> {
        let mut search = Search {
            order: Order::Oldest,
            limit: Some(MAX_LIMIT),
            ..Search::account(account)
        };
        let mut listed = 0;
        let mut distinct = HashSet::new();
        loop {
            let request = self
                .http
                .get(format!("{}/v1/transfers", self.url))
                .query(&search);
            let page: Page = request.send().await?.error_for_status()?.json().await?;
            listed += page.transfers.len() as u64;
            distinct.extend(page.transfers.iter().map(|record| record.id));
            if !page.more {
                return Ok((listed, distinct.len() as u64));
            }
            search.cursor = Some(page.cursor);
        }
    }
}

impl Trial {
    /// What the load calls with each payment that is confirmed, and when that was due.
    pub fn tap(&self) -> impl Fn(&Transfer, Micros) + Send + Sync + use<> {
        let probes = self.probes.clone();
        move |transfer, due| probes.on_confirmed(transfer, due)
    }

    /// Judges the indexer, once the network has settled. The validators must still be running.
    pub async fn end(self) -> Result<Findings> {
        let Kill {
            mut indexer,
            at,
            answering,
            recovered,
        } = self.kill.await??;
        let mut violations = Vec::new();

        let settled = settled(&self.files).await?;
        let is_whole = |status: &IndexerStatus| status.transfers >= settled && status.missing == 0;
        let status = indexer.wait_for("store all that settled", is_whole).await;
        let status = status
            .inspect_err(|error| violations.push(error.to_string()))
            .unwrap_or_default();
        violations.extend(status.damage);
        let mut figures = self
            .probes
            .end(at, answering, recovered, &mut violations)
            .await;

        eprintln!("reading the indexer's database");
        let mut stored = Vec::new();
        let mut watched: HashMap<_, _> = self
            .probes
            .accounts()
            .into_iter()
            .map(|account| (account, 0))
            .collect();
        let read = indexer.database.each_transfer(|transfer| {
            stored.push(self.probes.hash(transfer));
            let other = Some(transfer.recipient).filter(|&recipient| recipient != transfer.sender);
            for account in other.into_iter().chain([transfer.sender]) {
                watched.entry(account).and_modify(|count| *count += 1);
            }
        });
        read.await?;
        for (account, rows) in watched
            .into_iter()
            .filter(|&(_, rows)| rows <= LONGEST_LISTED)
        {
            let (listed, distinct) = indexer.list(account).await?;
            if listed != rows || distinct != rows {
                violations.push(format!(
                    "{account} has {rows} rows, but {listed} were listed, {distinct} distinct"
                ));
            }
        }
        indexer.kill();

        let rows = stored.len() as u64;
        let (indexed, missing) =
            compare(stored, std::mem::take(&mut lock(&self.probes.seen).hashes));
        let repeated = rows - indexed;
        let settled = settled..=self::settled(&self.files).await?;
        violations.extend(miscount(indexed, settled, missing, repeated));

        let per_transfer = |total: u64| round(total as f64 / indexed.max(1) as f64);
        figures["indexed"] = json!(indexed);
        figures["missing"] = json!(missing);
        figures["repeated"] = json!(repeated);
        figures["proved_complete"] = json!(status.complete.map(|checkpoint| checkpoint.transfers));
        figures["recovery_s"] = json!(round((recovered - at) as f64 / SECOND as f64));
        figures["bytes_per_transfer"] = json!(per_transfer(indexer.database.bytes().await?));
        figures["indexer_cpu_us"] = json!(per_transfer(indexer.used.cpu_ms * 1_000));
        figures["indexer_rss_mib"] = json!(indexer.used.peak_rss >> 20);
        Ok(Findings {
            figures,
            violations,
        })
    }
}

/// Notes that the indexer of `files` last ran as `program`, so that [`final_rows`] can start it again.
pub fn keep_for_final_rows(files: &Files, program: &Path) -> Result<()> {
    Ok(symlink(
        program.canonicalize()?,
        files.root.join(LAST_BUILD),
    )?)
}

/// What the indexer's rows add to the opening ledger, once it has caught up. `None` if this machine has no indexer.
///
/// Validators may finish an equivocator's transfer after any length of quiet. So these rows can be compared with a
/// ledger only if both are read in the same step, and the indexer is started again for that.
pub async fn final_rows(files: &Files) -> Result<Option<Ledger>> {
    let Ok(program) = files.root.join(LAST_BUILD).read_link() else {
        return Ok(None);
    };
    let mut indexer = Indexer::start_as(program, files, &[], &files.root.join("logs")).await?;
    let settled = settled(files).await?;
    let is_whole = |status: &IndexerStatus| status.transfers >= settled && status.missing == 0;
    indexer.wait_for("store all that settled", is_whole).await?;

    let mut rows = Ledger::new(files.spec.fingerprint());
    let add = |transfer: &Transfer| rows.apply(&transfer.to_bytes());
    indexer.database.each_transfer(add).await?;
    Ok(Some(rows))
}

/// How many transfers the furthest honest validator has settled.
async fn settled(files: &Files) -> Result<u64> {
    let folder = files.folder()?;
    let honest = files.spec.with(Conduct::Honest).into_iter();
    let lines: Vec<_> = honest
        .map(|validator| Line::open(&folder, validator))
        .collect();
    for _ in 0..PATIENCE / SECOND {
        sleep(Duration::from_secs(1)).await;
        let statuses = join_all(lines.iter().map(Line::status)).await;
        if let Some(most) = statuses
            .into_iter()
            .flatten()
            .map(|status| status.settled)
            .max()
        {
            return Ok(most);
        }
    }
    bail!("no honest validator says how far it has settled")
}

/// What is wrong with a history of `indexed` distinct transfers, if anything.
///
/// Validators may finish an equivocator's transfer at any time. So `settled` runs from their count before the rows were
/// read to their count afterwards. On a network at rest, those are the same.
fn miscount(
    indexed: u64,
    settled: RangeInclusive<u64>,
    missing: u64,
    repeated: u64,
) -> Option<String> {
    (missing > 0 || repeated > 0 || !settled.contains(&indexed)).then(|| {
        format!(
            "the history has {indexed} of {settled:?} settled transfers: {missing} confirmed are missing, {repeated} repeated"
        )
    })
}

/// How many distinct transfers are `stored`, and how many of the `confirmed` are not among them.
fn compare(mut stored: Vec<u64>, mut confirmed: Vec<u64>) -> (u64, u64) {
    stored.par_sort_unstable();
    stored.dedup();
    confirmed.par_sort_unstable();
    let missing = confirmed
        .iter()
        .filter(|hash| stored.binary_search(hash).is_err());
    (stored.len() as u64, missing.count() as u64)
}

#[test]
fn a_repeat_does_not_make_up_for_a_transfer_that_is_missing() {
    assert_eq!(compare(vec![3, 1, 1], vec![1, 2, 3]), (2, 1));
}

#[test]
fn a_transfer_that_settles_while_the_rows_are_read_may_be_among_them() {
    let is_right = |indexed, settled| miscount(indexed, settled, 0, 0).is_none();
    assert!(is_right(10, 10..=10) && is_right(10, 10..=11) && is_right(11, 10..=11));
    assert!(!is_right(9, 10..=11) && !is_right(12, 10..=11) && !is_right(11, 10..=10));
    assert!(miscount(10, 10..=10, 1, 0).is_some() && miscount(10, 10..=10, 0, 1).is_some());
}
