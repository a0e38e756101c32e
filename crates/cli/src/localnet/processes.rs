//! The servers of a localnet. Each stops when its standard input closes, so none outlives its parent,
//! even one that is killed.

use crate::files::cannot_write;
use anyhow::{Context as _, Result};
use rustix::process::{Signal, getpid, kill_process};
use std::{
    ffi::OsStr,
    fs::File,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};
use tokio::{
    process::{ChildStdin, Command},
    task::JoinSet,
    time::timeout,
};

/// Set for a process that should stop when its standard input closes.
const TETHERED: &str = "LANTERN_TETHERED";

/// In a process that a localnet started, waits in the background for the parent to let go.
pub fn tether() {
    if std::env::var_os(TETHERED).is_some() {
        std::thread::spawn(|| {
            _ = io::copy(&mut io::stdin(), &mut io::sink());
            _ = kill_process(getpid(), Signal::TERM);
        });
    }
}

#[derive(Default)]
pub struct Processes {
    tethers: Vec<(u32, Option<ChildStdin>)>,
    exits: JoinSet<String>,
}

impl Processes {
    /// Runs `lantern COMMAND --config CONFIG`, with its log beside its settings.
    pub fn start(&mut self, command: &'static str, config: &Path) -> Result<()> {
        self.spawn(
            command,
            &["--config".as_ref(), config.as_ref()],
            config.with_extension("log"),
        )
    }

    /// Runs `lantern indexer`, with its log beside its `data`.
    pub fn start_indexer(&mut self, network: &Path, data: &Path, listen: SocketAddr) -> Result<()> {
        let listen = format!("--listen={listen}");
        let args = [
            "--network".as_ref(),
            network.as_ref(),
            "--data".as_ref(),
            data.as_ref(),
            listen.as_ref(),
        ];
        self.spawn("indexer", &args, data.with_extension("log"))
    }

    /// Runs `lantern COMMAND ARGS`, with its log at `path`.
    fn spawn(&mut self, command: &'static str, args: &[&OsStr], path: PathBuf) -> Result<()> {
        let log = File::options()
            .append(true)
            .create(true)
            .open(&path)
            .with_context(|| cannot_write(&path))?;
        let mut child = Command::new(std::env::current_exe()?)
            .arg(command)
            .args(args)
            // A test network's history must not go to a real database.
            .env_remove("LANTERN_CLICKHOUSE")
            .env(TETHERED, "1")
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            // In a group of its own, the child does not get the terminal's Ctrl-C. Otherwise it
            // would exit first, and the parent would report a crash.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()?;

        self.tethers
            .push((child.id().unwrap_or_default(), child.stdin.take()));
        self.exits.spawn(async move {
            let status = child
                .wait()
                .await
                .map_or_else(|error| error.to_string(), |status| status.to_string());
            format!(
                "one {command} has stopped ({status}); its log is {}",
                path.display()
            )
        });
        Ok(())
    }

    /// Their process ids, in the order in which they were started.
    pub fn pids(&self) -> Vec<u32> {
        self.tethers.iter().map(|(pid, _)| *pid).collect()
    }

    /// Waits until one exits, and says which.
    pub async fn next_exit(&mut self) -> String {
        match self.exits.join_next().await {
            Some(exit) => exit.expect("waiting does not panic"),
            None => std::future::pending().await,
        }
    }

    /// Asks all to stop, and kills any that takes too long.
    pub async fn stop(mut self) {
        self.tethers.clear();
        _ = timeout(Duration::from_secs(10), async {
            while self.exits.join_next().await.is_some() {}
        })
        .await;
        self.exits.shutdown().await;
    }
}
