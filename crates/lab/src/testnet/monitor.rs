//! Watches a machine's nodes from outside: what each uses, how far it has settled, and what befalls it.
//!
//! All of that is appended to one file of JSON lines, so another process can read it, after a crash too.

use super::{Files, Node, Usage};
use crate::{
    line::{Line, lock},
    measure::unix_ms,
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Millis, wire::Status};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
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

/// One look at one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    /// The time of day.
    pub at_ms: Millis,
    /// The processor time that it used since the sample before.
    pub cpu_ms: u32,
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
    /// A fault was injected or undone.
    Mark(crate::faults::Mark),
    /// A node broke down by itself.
    Failure(String),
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

impl Monitor {
    /// Starts to sample the nodes of `files`.
    pub fn start(files: &Files) -> Result<Self> {
        let diary = Mutex::new(File::options().create(true).append(true).open(files.root.join(DIARY))?);
        let (shared, folder) = (Arc::new(Shared { diary, running: Mutex::default() }), files.folder()?);
        let mut tasks = JoinSet::new();
        for node in files.nodes() {
            let line = if let Node::Validator(id) = node { Some(Line::open(&folder, id)) } else { None };
            tasks.spawn(shared.clone().sample(node, line, files.store(node)));
        }
        Ok(Self { shared, _tasks: tasks })
    }

    /// All that has been noted about the nodes of `files`. A line torn by a crash is skipped.
    pub fn read(files: &Files) -> Result<Vec<Note>> {
        let diary = fs::read(files.root.join(DIARY))?;
        Ok(diary.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect())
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

    async fn sample(self: Arc<Self>, node: Node, line: Option<Line>, store: PathBuf) {
        let mut ticks = interval(PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut last_process, mut last_cpu_ms) = (0, 0);
        loop {
            ticks.tick().await;
            let Some(process) = lock(&self.running).get(&node).map(|it| it.0) else { continue };
            let status = if let Some(line) = &line { line.status().await } else { None };
            let (at_ms, Some(usage)) = (unix_ms(), Usage::of(process)) else { continue };
            let cpu_ms = usage.cpu_ms.saturating_sub(if process == last_process { last_cpu_ms } else { 0 });
            (last_process, last_cpu_ms) = (process, usage.cpu_ms);
            let store = store.clone();
            let disk = tokio::task::spawn_blocking(move || disk(&store)).await.unwrap_or_default();
            let sample = Sample {
                at_ms,
                cpu_ms: cpu_ms as u32,
                peak_rss_kib: (usage.peak_rss >> 10) as u32,
                disk_kib: (disk >> 10) as u32,
                settled: status.as_ref().map(|status| (status.settled, status.checkpoint)),
            };
            self.note(&Note::Sample(node, sample));
            if let Some(running) = lock(&self.running).get_mut(&node).filter(|it| it.0 == process) {
                running.1 = status;
            }
        }
    }
}

/// The bytes of disk under `path`. A file that goes while it is being counted takes none.
fn disk(path: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { disk(&entry.path()) } else { metadata.blocks() * 512 })
    };
    fs::read_dir(path).into_iter().flatten().flatten().filter_map(size).sum()
}
