//! Watches a machine's nodes from outside: what each uses, how far it has settled, and what befalls it.
//!
//! All of that is appended to one file of JSON lines, so another process can read it, after a crash too.

use super::{
    Files, MachineTime, Node, Usage,
    link_bytes::{self, LinkBytes},
    process::Thread,
};
use crate::{
    line::{Line, lock},
    measure::steady_ms,
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_gateway::trace::{Profile, Totals, Trace};
use lantern_net::NetworkFolder;
use lantern_protocol::{Millis, wire::Status};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{MissedTickBehavior, interval},
};

const DIARY: &str = "diary.jsonl";
const PERIOD: Duration = Duration::from_millis(250);
/// How often a node's metrics are read. The ledgers rest at least this long before a run ends, so the last count is whole.
const METRICS_PERIOD: Duration = Duration::from_millis(400);
/// How often the whole machine's processor time is read.
const MACHINE_PERIOD: Duration = Duration::from_secs(1);
/// The thread that runs a validator's rules. It is the one part that more cores cannot speed up.
const RULES_THREAD: &str = "rules";

/// One look at one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    /// The time of day.
    pub at_ms: Millis,
    /// The processor time that it used since the sample before.
    pub cpu_ms: u32,
    /// The part of that which its rules' thread used.
    pub rules_cpu_ms: u32,
    /// That thread's page faults since then.
    pub rules_page_faults: u32,
    /// The most memory that its process has held.
    pub peak_rss_kib: u32,
    /// The disk that its store takes.
    pub disk_kib: u32,
    /// How many transfers it has settled, and how many its checkpoint holds, if it said.
    pub settled: Option<(u64, u64)>,
}

/// One line of the diary.
#[derive(Clone, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// A look at a node.
    Sample(Node, Sample),
    /// A node has put so many more transfers in batches, repeats included.
    Batched(Node, u64),
    /// A gateway confirmed these payments since its last such note.
    Traced(Profile),
    /// A gateway confirmed these payments just before this time of day. They are in a [`Note::Traced`] too.
    Stages(Millis, Totals),
    /// How this host's processors had spent their time, by this time of day.
    Machine(String, Millis, MachineTime),
    /// A fault was injected or undone.
    Mark(crate::faults::Mark),
    /// A node broke down by itself.
    Failure(String),
    /// Gateways sent each validator so many bytes between two times of day, or else bytes that could not be counted.
    Sent((Millis, Millis), Option<Vec<u64>>),
    /// A validator has taken so many more transfers on a vouch, and has checked so many itself.
    Vouched(Node, u64, u64),
    /// So many of this machine's successors voted at the end.
    Replaced(u16),
}

/// Samples nodes until it is dropped.
pub struct Monitor {
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

struct Shared {
    diary: Mutex<File>,
    /// The process of each node that runs, and the last word of that process.
    running: Mutex<BTreeMap<Node, (u32, Option<Status>)>>,
}

/// A total that starts again from zero with each new process.
#[derive(Default)]
struct Counter {
    process: u32,
    total: u64,
}

impl Counter {
    /// Takes a new reading. Returns by how much the total has risen since the last.
    fn rise(&mut self, process: u32, total: u64) -> u64 {
        let before = if process == self.process {
            self.total
        } else {
            0
        };
        *self = Self { process, total };
        total.saturating_sub(before)
    }
}

impl Monitor {
    /// Starts to sample the nodes of `files`.
    pub fn start(files: &Files) -> Result<Self> {
        let diary = Mutex::new(
            File::options()
                .create(true)
                .append(true)
                .open(files.root.join(DIARY))?,
        );
        let shared = Arc::new(Shared {
            diary,
            running: Mutex::default(),
        });
        let folder = files.folder()?;
        let http = reqwest::Client::builder()
            .no_proxy()
            .timeout(Duration::from_secs(2))
            .build()?;
        let mut tasks = JoinSet::new();
        tasks.spawn(shared.clone().sample_machine(files.host.clone()));

        for node in files.nodes() {
            if let Node::Gateway(_) = node {
                tasks.spawn(
                    shared
                        .clone()
                        .collect_traces(node, http.clone(), files.admin(node)),
                );
            }

            if matches!(node, Node::Gateway(_)) && !files.spec.is_emulated {
                let bytes =
                    LinkBytes::new(&NetworkFolder::load(&files.home(node).join("network"))?);
                tasks.spawn(shared.clone().count_sent(
                    node,
                    bytes,
                    http.clone(),
                    files.admin(node),
                ));
            }

            let line = if let Node::Validator(id) = node {
                Some(Line::open(&folder, id))
            } else {
                None
            };
            tasks.spawn(shared.clone().sample(node, line, files.store(node)));
            tasks.spawn(
                shared
                    .clone()
                    .count_batched(node, http.clone(), files.admin(node)),
            );
        }

        Ok(Self {
            shared,
            _tasks: tasks,
        })
    }

    /// All that has been noted about the nodes of `files`. A line torn by a crash is skipped.
    pub fn read(files: &Files) -> Result<Vec<Note>> {
        let diary = fs::read(files.root.join(DIARY))?;
        let lines = diary.split(|&byte| byte == b'\n');

        // Merged into one, the profiles take about the same space however long the run was.
        let mut profile = Profile::default();
        let mut notes = Vec::new();
        for note in lines.filter_map(|line| serde_json::from_slice(line).ok()) {
            match note {
                Note::Traced(more) => profile.merge(&more),
                other => notes.push(other),
            }
        }
        notes.push(Note::Traced(profile));
        Ok(notes)
    }

    /// Says which process `node` is now, if any.
    pub fn watch(&self, node: Node, process: Option<u32>) {
        let mut running = lock(&self.shared.running);
        running.remove(&node);
        running.extend(process.map(|process| (node, (process, None))));
    }

    /// The last word of the present process of `node`.
    pub fn status(&self, node: Node) -> Option<Status> {
        lock(&self.shared.running).get(&node)?.1.clone()
    }

    /// Adds to the diary.
    pub fn note(&self, note: &Note) {
        self.shared.note(note);
    }
}

impl Shared {
    fn note(&self, note: &Note) {
        let line = serde_json::to_string(note).expect("a note is JSON") + "\n";
        if let Err(error) = lock(&self.diary).write_all(line.as_bytes()) {
            eprintln!("a note was lost: {error}");
        }
    }

    async fn count_batched(self: Arc<Self>, node: Node, http: reqwest::Client, admin: SocketAddr) {
        let name = match node {
            Node::Validator(_) => "lantern_validator_batched_transfers_total ",
            Node::Gateway(_) => "lantern_gateway_batched_transfers_total ",
        };
        let read = async || {
            let page = metrics(&http, admin).await?;
            let total = |name: &str| {
                page.lines()
                    .find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok())
            };
            Some([
                total(name)?,
                total("lantern_validator_vouched_transfers_total ").unwrap_or(0),
                total("lantern_validator_checked_transfers_total ").unwrap_or(0),
            ])
        };

        let mut counters = <[Counter; 3]>::default();
        let mut is_first = true;
        loop {
            tokio::time::sleep(METRICS_PERIOD).await;
            let Some(process) = self.process(node) else {
                continue;
            };
            let Some(totals) = read().await.filter(|_| self.process(node) == Some(process)) else {
                continue;
            };
            let [more, vouched, checked] =
                [0, 1, 2].map(|nth| counters[nth].rise(process, totals[nth]));
            if vouched + checked > 0 {
                self.note(&Note::Vouched(node, vouched, checked));
            }
            if std::mem::take(&mut is_first) || more > 0 {
                self.note(&Note::Batched(node, more));
            }
        }
    }

    async fn count_sent(
        self: Arc<Self>,
        node: Node,
        mut bytes: LinkBytes,
        http: reqwest::Client,
        admin: SocketAddr,
    ) {
        let mut since_ms = steady_ms();
        loop {
            tokio::time::sleep(METRICS_PERIOD).await;
            let Some(process) = self.process(node) else {
                continue;
            };
            let at_ms = steady_ms();
            let ports = bytes.ports.clone();
            let sockets = tokio::task::spawn_blocking(move || link_bytes::sockets(process, &ports));
            let sockets = sockets.await.ok().flatten();

            let page = match &sockets {
                Some(sockets) if link_bytes::has_datagrams(sockets) => metrics(&http, admin).await,
                _ => Some(String::new()),
            };
            if let Some(page) = page.filter(|_| self.process(node) == Some(process)) {
                let sent = sockets.and_then(|sockets| bytes.rise(process, &sockets, &page));
                self.note(&Note::Sent((since_ms, at_ms), sent));
                since_ms = at_ms;
            }
        }
    }

    async fn collect_traces(self: Arc<Self>, node: Node, http: reqwest::Client, admin: SocketAddr) {
        let read = async |after: u64| {
            let response = http
                .get(format!("http://{admin}/traces?after={after}"))
                .send();
            response.await.ok()?.json::<Vec<Trace>>().await.ok()
        };

        let mut last = Counter::default();
        loop {
            tokio::time::sleep(METRICS_PERIOD).await;
            let Some(process) = self.process(node) else {
                continue;
            };

            let after = if process == last.process {
                last.total
            } else {
                0
            };
            let traces = read(after).await.unwrap_or_default();
            let Some(newest) = traces
                .last()
                .filter(|_| self.process(node) == Some(process))
            else {
                continue;
            };
            last.rise(process, newest.number);

            let mut profile = Profile::default();
            for trace in &traces {
                profile.add(trace);
            }
            self.note(&Note::Stages(newest.at_ms, profile.totals()));
            self.note(&Note::Traced(profile));
        }
    }

    async fn sample_machine(self: Arc<Self>, host: String) {
        while let Some(time) = MachineTime::now() {
            self.note(&Note::Machine(host.clone(), steady_ms(), time));
            tokio::time::sleep(MACHINE_PERIOD).await;
        }
    }

    fn process(&self, node: Node) -> Option<u32> {
        lock(&self.running).get(&node).map(|&(process, _)| process)
    }

    async fn sample(self: Arc<Self>, node: Node, line: Option<Line>, store: PathBuf) {
        let mut ticks = interval(PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut cpu = Counter::default();
        let mut rules_cpu = Counter::default();
        let mut rules_faults = Counter::default();
        let mut rules: Option<Thread> = None;
        loop {
            ticks.tick().await;
            let Some(process) = self.process(node) else {
                continue;
            };

            let status = if let Some(line) = &line {
                line.status().await
            } else {
                None
            };
            let (at_ms, Some(usage)) = (steady_ms(), Usage::of(process)) else {
                continue;
            };
            let rules_ms = rules.as_ref().and_then(Thread::cpu_ms);
            if rules_ms.is_none() && line.is_some() {
                rules = Thread::named(process, RULES_THREAD);
            }

            let store = store.clone();
            let disk = tokio::task::spawn_blocking(move || disk(&store))
                .await
                .unwrap_or_default();
            let sample = Sample {
                at_ms,
                cpu_ms: cpu.rise(process, usage.cpu_ms) as u32,
                rules_cpu_ms: rules_ms.map_or(0, |total| rules_cpu.rise(process, total)) as u32,
                rules_page_faults: (rules.as_ref().and_then(Thread::page_faults))
                    .map_or(0, |total| rules_faults.rise(process, total))
                    as u32,
                peak_rss_kib: (usage.peak_rss >> 10) as u32,
                disk_kib: (disk >> 10) as u32,
                settled: status
                    .as_ref()
                    .map(|status| (status.settled, status.checkpoint)),
            };
            self.note(&Note::Sample(node, sample));
            if let Some(running) = lock(&self.running)
                .get_mut(&node)
                .filter(|known| known.0 == process)
            {
                running.1 = status;
            }
        }
    }
}

/// The page of metrics of the node at `admin`.
async fn metrics(http: &reqwest::Client, admin: SocketAddr) -> Option<String> {
    let response = http.get(format!("http://{admin}/metrics")).send().await;
    response.ok()?.text().await.ok()
}

/// The bytes of disk under `path`. A file that goes while it is being counted takes none.
fn disk(path: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() {
            disk(&entry.path())
        } else {
            metadata.blocks() * 512
        })
    };
    fs::read_dir(path)
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(size)
        .sum()
}
