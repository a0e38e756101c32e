//! A PostgreSQL server, or a pooler, on loopback and in a temporary folder.

use crate::cluster::reserve_port;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use std::{
    fs,
    os::unix::{fs::chown, process::CommandExt as _},
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    time::{Duration, Instant},
};
use tempfile::TempDir;
use tokio::net::TcpSocket;

pub struct Postgres {
    folder: TempDir,
    port: TcpSocket,
    server: Option<Child>,
    /// What ends it at once.
    crash: Signal,
}

/// PostgreSQL refuses to run as root.
fn user() -> Option<u32> {
    geteuid().is_root().then(|| {
        let id = Command::new("id")
            .args(["-u", "postgres"])
            .output()
            .unwrap();
        String::from_utf8(id.stdout)
            .unwrap()
            .trim()
            .parse()
            .unwrap()
    })
}

impl Postgres {
    pub fn new() -> Self {
        let mut postgres = Self::empty();
        postgres.run("initdb -D data --username lantern --auth trust --no-sync");
        postgres.start("");
        postgres
    }

    fn empty() -> Self {
        let folder = TempDir::new().unwrap();
        chown(&folder, user(), None).unwrap();
        Self {
            folder,
            port: reserve_port(),
            server: None,
            crash: Signal::QUIT,
        }
    }

    /// A standby that follows this server.
    pub fn standby(&self) -> Self {
        let mut standby = Self::empty();
        standby.run(&format!(
            "pg_basebackup -d {} -D data -R -c fast --no-sync",
            self.url()
        ));
        standby.start("");
        standby
    }

    /// Not by `pg_promote()`: that statement's snapshot can hold up the replay that it waits for, until it is cancelled.
    pub fn promote(&self) {
        self.run("pg_ctl promote -D data");
    }

    /// A pooler that gives each transaction whichever of its two connections is free.
    pub fn pooler(&self) -> Self {
        let mut pooler = Self::empty();
        // A shell's background jobs ignore SIGQUIT, and PgBouncer 1.18 does not undo that.
        pooler.crash = Signal::KILL;
        let settings = format!(
            "[databases]\npostgres = host=127.0.0.1 port={} user=lantern\n\
             [pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {}\nunix_socket_dir =\nauth_type = any\n\
             pool_mode = transaction\ndefault_pool_size = 2\nserver_round_robin = 1\n",
            self.port(),
            pooler.port()
        );
        fs::write(pooler.path("pooler.ini"), settings).unwrap();
        pooler.serve("pgbouncer pooler.ini");
        pooler
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn port(&self) -> u16 {
        self.port.local_addr().unwrap().port()
    }

    pub fn url(&self) -> String {
        format!("postgres://lantern@127.0.0.1:{}/postgres", self.port())
    }

    fn command(&self, line: &str) -> Command {
        let mut words = line.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(&self.folder);
        if let Some(user) = user() {
            command.uid(user);
        }
        command
    }

    /// Runs a program as the server's user, in its folder.
    pub fn run(&self, line: &str) {
        let output = self.command(line).output();
        let output = output.expect("`scripts/test-anchor` finds PostgreSQL's programs");
        assert!(output.status.success(), "{output:?}");
    }

    /// Starts the server with more `options`, after killing it if it runs.
    pub fn start(&mut self, options: &str) {
        self.kill();
        let port = self.port();
        self.serve(&format!(
            "postgres -D data -h 127.0.0.1 -p {port} -c unix_socket_directories= {options}"
        ));
    }

    fn serve(&mut self, line: &str) {
        self.server = Some(self.command(line).stderr(Stdio::null()).spawn().unwrap());
        let started = Instant::now();
        while self.try_sql("SELECT").is_err() {
            assert!(started.elapsed() < Duration::from_secs(90), "{line}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Ends it with no checkpoint, as a crash does.
    pub fn kill(&mut self) {
        if let Some(mut server) = self.server.take() {
            kill_process(Pid::from_child(&server), self.crash).unwrap();
            server.wait().unwrap();
        }
    }

    fn try_sql(&self, statements: &str) -> Result<String, Output> {
        let mut psql = self.command(&format!("psql -XAt {}", self.url()));
        let output = psql.args(["-c", statements]).output().unwrap();
        if !output.status.success() {
            return Err(output);
        }
        Ok(String::from_utf8(output.stdout).unwrap())
    }

    pub fn sql(&self, statements: &str) -> String {
        self.try_sql(statements).expect(statements)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.kill();
    }
}
