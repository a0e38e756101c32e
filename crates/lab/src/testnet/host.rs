//! The processes of one machine, and what can be done to them. Dropping the host stops them all.

use super::{
    Files, Monitor, Node, Note,
    process::{self, Process, Usage},
};
use anyhow::{Context, Result, bail};
use lantern_protocol::wire::Phase;
use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

/// A machine's running nodes.
pub struct Host {
    /// Their files.
    pub files: Files,
    /// What they use, and what is done to them.
    pub monitor: Monitor,
    logs: PathBuf,
    processes: BTreeMap<Node, Process>,
}

impl Host {
    /// Starts every node of the machine, each with its log in the folder `logs`.
    pub fn start(files: Files, logs: &Path) -> Result<Self> {
        fs::create_dir_all(logs)?;
        let monitor = Monitor::start(&files)?;
        let mut host = Self { files, monitor, logs: logs.to_owned(), processes: BTreeMap::new() };
        host.files.nodes().into_iter().try_for_each(|node| host.revive(node))?;
        Ok(host)
    }

    /// Fails if a node has ended by itself.
    pub fn check(&mut self) -> Result<()> {
        self.deaths().pop().map_or(Ok(()), |death| bail!(death))
    }

    /// Whether `node` has said, since it last started, that it votes.
    pub fn votes(&self, node: Node) -> bool {
        self.monitor.status(node).is_some_and(|status| status.phase == Phase::Voting)
    }

    /// What `node` has used so far, if it runs.
    pub fn usage(&self, node: Node) -> Option<Usage> {
        Usage::of(self.processes.get(&node)?.id())
    }

    /// The process ids of the validators that run and share the validators' cores. The worst liars do not: they would
    /// do harm merely by taking an honest validator's core, which a real one cannot.
    pub fn validators(&self) -> impl Iterator<Item = u32> {
        let shares = |node: &Node| matches!(node, Node::Validator(id) if !self.files.spec.is_worst(*id));
        self.processes.iter().filter(move |(node, _)| shares(node)).map(|(_, process)| process.id())
    }

    /// Starts `node`, unless it runs.
    pub fn revive(&mut self, node: Node) -> Result<()> {
        if !self.processes.contains_key(&node) {
            let process = Process::start(&self.command(node)?, &self.log(node))?;
            self.monitor.watch(node, Some(process.id()));
            self.processes.insert(node, process);
        }
        Ok(())
    }

    /// Kills `node` without warning.
    pub fn kill(&mut self, node: Node) {
        self.monitor.watch(node, None);
        self.processes.remove(&node);
    }

    /// Freezes `node`, or lets it go on.
    pub fn pause(&self, node: Node, paused: bool) -> Result<()> {
        self.processes.get(&node).map_or(Ok(()), |process| process.pause(paused))
    }

    /// Deletes the store of `node`, which is dead.
    pub fn wipe(&self, node: Node) -> Result<()> {
        let store = self.files.store(node);
        if store.exists() {
            fs::remove_dir_all(store)?;
        }
        Ok(())
    }

    /// Copies the store of `node`, which is dead, in place of any earlier copy.
    pub fn back_up(&self, node: Node) -> Result<()> {
        let backup = self.backup(node);
        if backup.exists() {
            fs::remove_dir_all(&backup)?;
        }
        copy(&self.files.store(node), &backup).context("backing up a store")
    }

    /// Puts that copy back, and declares it, as an operator must.
    pub fn roll_back(&self, node: Node) -> Result<()> {
        self.wipe(node)?;
        copy(&self.backup(node), &self.files.store(node)).context("restoring a store")?;
        process::lantern_once("recover", &self.files.config(node))
    }

    /// Notes the nodes that have ended by themselves. Each voids the run.
    pub fn note_deaths(&mut self) {
        for death in self.deaths() {
            eprintln!("{death}");
            self.monitor.note(&Note::Failure(death));
        }
    }

    /// Says which nodes have ended by themselves since the last call, with their last words.
    fn deaths(&mut self) -> Vec<String> {
        let ended = self.processes.iter_mut().filter_map(|(&node, process)| Some((node, process.ended()?)));
        let ended: Vec<_> = ended.collect();
        let describe = |(node, status)| {
            self.kill(node);
            let log = fs::read(self.log(node)).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            let lines: Vec<_> = log.lines().collect();
            format!(
                "{node} ended by itself ({status}): {}",
                lines[lines.len().saturating_sub(4)..].join(" | ")
            )
        };
        ended.into_iter().map(describe).collect()
    }

    fn command(&self, node: Node) -> Result<Vec<OsString>> {
        let mut command = match node {
            Node::Gateway(_) => vec![process::lantern()?.into(), "gateway".into()],
            Node::Validator(id) => match self.files.spec.liar(id) {
                None => vec![process::lantern()?.into(), "validator".into()],
                Some(kind) => {
                    vec![std::env::current_exe()?.into(), "liar".into(), format!("--kind={kind}").into()]
                }
            },
        };
        command.extend(["--config".into(), self.files.config(node).into()]);
        Ok(command)
    }

    fn log(&self, node: Node) -> PathBuf {
        self.logs.join(format!("{node}.log"))
    }

    fn backup(&self, node: Node) -> PathBuf {
        self.files.home(node).join("backup")
    }
}

/// Copies a folder. One that is missing makes an empty copy.
fn copy(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from).into_iter().flatten() {
        let entry = entry?;
        let to = to.join(entry.file_name());
        if entry.file_type()?.is_dir() { copy(&entry.path(), &to)? } else { _ = fs::copy(entry.path(), to)? }
    }
    Ok(())
}
