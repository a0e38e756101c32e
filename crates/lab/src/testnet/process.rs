//! A child process that cannot outlive the lab.
//!
//! It is killed when dropped. If the lab itself is killed, the kernel kills it: each child starts as
//! `lantern-lab tether`, which asks for that and then becomes the real program.

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use std::{
    ffi::OsString,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitCode, ExitStatus, Stdio},
};

/// A running child.
#[derive(Debug)]
pub struct Process(Child);

/// What a process has used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Processor time, of every thread, in the kernel too.
    pub cpu_ms: u64,
    /// The most memory that it ever held.
    pub peak_rss: u64,
}

/// The `lantern` binary, which is built beside this one.
pub fn lantern() -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name("lantern");
    ensure!(
        path.exists(),
        "{} is missing: `cargo build --release` builds it",
        path.display()
    );
    Ok(path)
}

/// What `binary` says of its version and commit.
pub fn version(binary: &Path) -> Result<Vec<u8>> {
    let output = Command::new(binary).arg("--version").output();
    Ok(output
        .with_context(|| format!("running {}", binary.display()))?
        .stdout)
}

/// Lets the lab and its children open as many sockets as the system allows them.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // The usual limit is enough for a small network.
    _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
}

/// Runs `lantern COMMAND --config CONFIG` to its end.
pub fn lantern_once(command: &str, config: &Path) -> Result<()> {
    let output = Command::new(lantern()?)
        .args(command.split(' '))
        .arg("--config")
        .arg(config)
        .output()?;
    ensure!(
        output.status.success(),
        "`lantern {command}` failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

impl Process {
    /// Starts `command`, with its output appended to `log`. The kernel ties a child to the thread that
    /// started it, so that thread must last.
    pub fn start(command: &[OsString], log: &Path) -> Result<Self> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(log)
            .context("opening a log")?;
        let child = Command::new(std::env::current_exe()?)
            .args(["tether", &std::process::id().to_string(), "--"])
            .args(command)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Ctrl-C goes to the lab alone, which then stops its children in order.
            .process_group(0)
            .spawn()?;
        Ok(Self(child))
    }

    /// Its process id.
    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// Freezes it, or lets it go on.
    pub fn pause(&self, paused: bool) -> Result<()> {
        Ok(kill_process(
            Pid::from_child(&self.0),
            if paused { Signal::STOP } else { Signal::CONT },
        )?)
    }

    /// How it ended, if it has.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if it has already ended.
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Usage {
    /// The usage of process `id`, if it runs.
    pub fn of(id: u32) -> Option<Self> {
        let cpu_ms = cpu_ms(Path::new(&format!("/proc/{id}")))?;
        let status = fs::read_to_string(format!("/proc/{id}/status")).ok()?;
        let peak = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:"))?;
        let peak_kib: u64 = peak.trim().strip_suffix(" kB")?.parse().ok()?;
        Some(Self {
            cpu_ms,
            peak_rss: peak_kib << 10,
        })
    }
}

/// One thread of a running process.
pub struct Thread(PathBuf);

impl Thread {
    /// The first thread of `process` that has `name`.
    pub fn named(process: u32, name: &str) -> Option<Self> {
        let mut threads = fs::read_dir(format!("/proc/{process}/task"))
            .ok()?
            .flatten()
            .map(|entry| entry.path());
        threads
            .find(|thread| {
                fs::read_to_string(thread.join("comm")).is_ok_and(|comm| comm.trim() == name)
            })
            .map(Self)
    }

    /// The processor time that it has used so far, if it runs.
    pub fn cpu_ms(&self) -> Option<u64> {
        cpu_ms(&self.0)
    }

    /// Its page faults so far, minor and major. Those that a hypervisor handles are not among them.
    pub fn page_faults(&self) -> Option<u64> {
        stat_sum(&self.0, [7, 9])
    }
}

/// The processor time of the process or thread that has `folder` in `/proc`.
fn cpu_ms(folder: &Path) -> Option<u64> {
    let user_and_system = stat_sum(folder, [11, 12])?;
    Some(user_and_system * 1_000 / rustix::param::clock_ticks_per_second())
}

/// Adds up two `fields` of its `stat`, counted from 0 after the name, which may hold spaces.
fn stat_sum(folder: &Path, fields: [usize; 2]) -> Option<u64> {
    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    let all = stat.rsplit_once(") ")?.1.split(' ');
    let field = |nth: &usize| all.clone().nth(*nth)?.parse::<u64>().ok();
    fields.iter().map(field).sum()
}

/// The arguments of `lantern-lab tether`.
#[derive(Debug, clap::Args)]
pub struct Tether {
    parent: i32,
    program: OsString,
    arguments: Vec<OsString>,
}

impl Tether {
    /// Becomes the program, which dies when the parent does.
    pub fn run(self) -> Result<ExitCode> {
        #[cfg(target_os = "linux")]
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(
            rustix::process::getppid() == Pid::from_raw(self.parent),
            "the lab has already gone"
        );
        Err(Command::new(self.program)
            .args(self.arguments)
            .exec()
            .into())
    }
}
