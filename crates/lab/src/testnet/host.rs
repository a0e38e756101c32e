//! The processes of one machine, and what can be done to them. Dropping the host stops them all.

use super::{
    Cores, Files, Monitor, Node, Note,
    cores::BusyLoops,
    disks::Disks,
    process::{self, Process, Usage},
};
use crate::wan::Namespace;
use anyhow::{Context, Result, bail, ensure};
use lantern_protocol::wire::Phase;
use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

const THIEF_LOG: &str = "steal.log";

/// A machine's running nodes.
pub struct Host {
    /// Their files.
    pub files: Files,
    /// What they use, and what is done to them.
    pub monitor: Monitor,
    /// Their stores.
    pub disks: Disks,
    /// The nodes whose disks have been filled on purpose. They may stop, if they give that as the reason.
    pub out_of_space: BTreeSet<Node>,
    /// The `lantern` binary that nodes can be upgraded to.
    pub next_build: Option<PathBuf>,
    /// The nodes that have been, with that binary.
    upgraded: BTreeMap<Node, PathBuf>,
    /// The cores of the nodes that may not use all of the lab's.
    cores: BTreeMap<Node, Cores>,
    starving: BTreeMap<Node, BusyLoops>,
    thieves: BTreeMap<Node, Process>,
    /// Where the nodes run, on the emulator.
    namespaces: BTreeMap<Node, Namespace>,
    logs: PathBuf,
    processes: BTreeMap<Node, Process>,
}

impl Host {
    /// Starts every node of the machine, each with its log in the folder `logs`.
    pub fn start(files: Files, logs: &Path) -> Result<Self> {
        Self::start_in(files, logs, BTreeMap::new())
    }

    /// The same, with the nodes in these network `namespaces`.
    pub fn start_in(
        files: Files,
        logs: &Path,
        namespaces: BTreeMap<Node, Namespace>,
    ) -> Result<Self> {
        fs::create_dir_all(logs)?;
        let monitor = Monitor::start(&files)?;
        let mut host = Self {
            disks: Disks::new(files.clone()),
            files,
            monitor,
            out_of_space: BTreeSet::new(),
            next_build: None,
            upgraded: BTreeMap::new(),
            cores: BTreeMap::new(),
            starving: BTreeMap::new(),
            thieves: BTreeMap::new(),
            namespaces,
            logs: logs.to_owned(),
            processes: BTreeMap::new(),
        };
        host.files
            .nodes()
            .into_iter()
            .try_for_each(|node| host.revive(node))?;
        Ok(host)
    }

    /// Fails if a node has ended by itself.
    pub fn check(&mut self) -> Result<()> {
        self.deaths().pop().map_or(Ok(()), |death| bail!(death))
    }

    /// Whether `node` has said, since it last started, that it votes.
    pub fn votes(&self, node: Node) -> bool {
        self.monitor
            .status(node)
            .is_some_and(|status| matches!(status.phase, Phase::Voting | Phase::Full))
    }

    /// What `node` has used so far, if it runs.
    pub fn usage(&self, node: Node) -> Option<Usage> {
        Usage::of(self.processes.get(&node)?.id())
    }

    /// Confines each validator to one of `cores`, in turn. It keeps that core if it is started again. The worst
    /// liars are left out: they would do harm merely by taking an honest validator's core, which a real one cannot.
    pub fn deal(&mut self, cores: &Cores) -> Result<()> {
        let shares =
            |node: &Node| matches!(node, Node::Validator(id) if !self.files.spec.is_worst(*id));
        let validators = self.files.nodes().into_iter().filter(shares);
        self.cores = validators
            .enumerate()
            .map(|(nth, node)| (node, cores.dealt(nth)))
            .collect();
        self.cores
            .iter()
            .try_for_each(|(&node, core)| self.confine(node, core))
    }

    /// Starts `node`, unless it runs.
    pub fn revive(&mut self, node: Node) -> Result<()> {
        if !self.processes.contains_key(&node) {
            let spawn = || Process::start(&self.command(node)?, &self.log(node));
            let namespace = self.namespaces.get(&node);
            let start = || namespace.map_or_else(spawn, |namespace| namespace.run(spawn));
            let process = self
                .cores
                .get(&node)
                .map_or_else(start, |cores| cores.run(start))?;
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

    /// Kills the worst liars, and with them all that they have yet to read or send.
    pub fn dismiss_liars(&mut self) {
        for node in self.files.nodes() {
            if matches!(node, Node::Validator(id) if self.files.spec.is_worst(id)) {
                self.kill(node);
            }
        }
    }

    /// Has `node` run the next build, whenever it starts from now on.
    pub fn upgrade(&mut self, node: Node) -> Result<()> {
        let binary = self.next_build.clone().context("give --upgrade-to")?;
        ensure!(
            process::version(&binary)? != process::version(&process::lantern()?)?,
            "{} is the build that already runs",
            binary.display()
        );
        self.upgraded.insert(node, binary);
        Ok(())
    }

    /// Freezes `node`, or lets it go on.
    pub fn pause(&self, node: Node, paused: bool) -> Result<()> {
        self.processes
            .get(&node)
            .map_or(Ok(()), |process| process.pause(paused))
    }

    /// Declares that the store of `node`, which is dead, is an old one, as an operator must.
    pub fn declare_old_disk(&self, node: Node) -> Result<()> {
        process::lantern_once("recover", &self.files.config(node))
    }

    /// Confines `node` to the lab's first core, and starts `busy_loops` there.
    pub fn starve(&mut self, node: Node, busy_loops: u8) -> Result<()> {
        let core = Cores::allowed()?.dealt(0);
        self.starving.insert(node, core.keep_busy(busy_loops));
        self.confine(node, &core)
    }

    /// Ends that.
    pub fn feed(&mut self, node: Node) -> Result<()> {
        self.starving.remove(&node);
        self.confine(node, self.cores.get(&node).unwrap_or(&Cores::allowed()?))
    }

    /// Starts to take `percent` of every core that `node` may use.
    pub fn rob(&mut self, node: Node, percent: i32) -> Result<()> {
        let lab = std::env::current_exe()?.into();
        let command = [lab, "steal".into(), format!("--percent={percent}").into()];
        let start = || Process::start(&command, &self.logs.join(THIEF_LOG));
        let cores = self.cores.get(&node);
        let thief = cores.map_or_else(start, |cores| cores.run(start))?;
        self.thieves.insert(node, thief);
        Ok(())
    }

    /// Ends that. It fails if the thief gave up, since the run was then easier than it says.
    pub fn stop_robbing(&mut self, node: Node) -> Result<()> {
        let ended = self.thieves.remove(&node).and_then(|mut it| it.ended());
        if ended.is_some() {
            bail!(fs::read_to_string(self.logs.join(THIEF_LOG))?);
        }
        Ok(())
    }

    fn confine(&self, node: Node, cores: &Cores) -> Result<()> {
        self.processes
            .get(&node)
            .map_or(Ok(()), |process| cores.confine(process.id()))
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
        let ended = self
            .processes
            .iter_mut()
            .filter_map(|(&node, process)| Some((node, process.ended()?)));
        let ended: Vec<_> = ended.collect();
        let describe = |(node, status)| {
            self.kill(node);
            let log = fs::read(self.log(node)).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            let lines: Vec<_> = log.lines().collect();
            let last_words = lines[lines.len().saturating_sub(4)..].join(" | ");
            if self.out_of_space.contains(&node) && last_words.contains("the disk is full") {
                eprintln!("{node} stopped for its full disk, as it may");
                return None;
            }
            Some(format!("{node} ended by itself ({status}): {last_words}"))
        };
        ended.into_iter().filter_map(describe).collect()
    }

    fn command(&self, node: Node) -> Result<Vec<OsString>> {
        let upgraded = self.upgraded.get(&node).cloned();
        let lantern = upgraded.map_or_else(process::lantern, Ok)?;
        let mut command = match node {
            Node::Gateway(_) => vec![lantern.into(), "gateway".into()],
            Node::Validator(id) => match self.files.spec.liar(id) {
                None => vec![lantern.into(), "validator".into()],
                Some(kind) => {
                    vec![
                        std::env::current_exe()?.into(),
                        "liar".into(),
                        format!("--kind={kind}").into(),
                    ]
                }
            },
        };
        command.extend(["--config".into(), self.files.config(node).into()]);
        Ok(command)
    }

    fn log(&self, node: Node) -> PathBuf {
        self.logs.join(format!("{node}.log"))
    }
}
