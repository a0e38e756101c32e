//! Network namespaces that have no name, and so last only while the lab or one of its children does.
//!
//! A namespace belongs to a thread. The threads and processes that it starts inherit it.

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use std::{
    fs::File,
    io::Write,
    process::{Command, Stdio},
    sync::{Arc, OnceLock},
};

static LAB: OnceLock<Namespace> = OnceLock::new();

/// A network namespace.
#[derive(Clone, Debug)]
pub struct Namespace(Arc<File>);

/// Takes the lab off the machine's network for good. This must come before it starts any thread.
pub fn isolate() -> Result<()> {
    let namespace = Namespace::enter_new()?;
    LAB.get_or_init(|| namespace);
    Ok(())
}

/// Runs `commands` of iproute2, one to a line, in this thread's namespace.
pub fn ip(commands: &str) -> Result<()> {
    let mut child = Command::new("ip")
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .spawn()
        .context("the emulator is not available here: it needs `ip`, of iproute2")?;
    let written = (child.stdin.take().expect("it is piped")).write_all(commands.as_bytes());
    ensure!(child.wait()?.success(), "`ip` refused: {commands}");
    Ok(written?)
}

impl Namespace {
    /// The one that [`isolate`] made.
    pub(super) fn of_lab() -> Result<Self> {
        LAB.get().cloned().context("only `bench` takes --wan")
    }

    /// A new one, with nothing but loopback.
    pub(super) fn create() -> Result<Self> {
        Self::current()?.run(Self::enter_new)
    }

    /// Runs `work` inside it. A socket that it opens, or a process that it starts, stays there.
    pub fn run<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let before = Self::current()?;
        setns(&self.0, CloneFlags::CLONE_NEWNET)?;
        let done = work();
        setns(&before.0, CloneFlags::CLONE_NEWNET)?;
        done
    }

    fn current() -> Result<Self> {
        Ok(Self(File::open("/proc/thread-self/ns/net")?.into()))
    }

    fn enter_new() -> Result<Self> {
        unshare(CloneFlags::CLONE_NEWNET).context(
            "the emulator is not available here: making network namespaces takes root, \
             or CAP_SYS_ADMIN and CAP_NET_ADMIN in a container",
        )?;
        ip("link set lo up\n")?;
        Self::current()
    }
}
