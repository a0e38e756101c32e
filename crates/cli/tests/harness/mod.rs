//! A network of real processes, for tests. Everything that it starts dies with it.
//!
//! Use it from any test file in this folder with `mod harness;`.

#![allow(dead_code, reason = "each test file uses a part of it")]

pub mod links;
mod old_network;
pub mod reloading;
pub mod shop;
pub mod votes;

use lantern_client::{Client, KeyFile};
use lantern_net::{NetworkFolder, hold_port, reserve_ports};
use lantern_protocol::{Address, Network, SecretKey, SignedTransfer, Transfer};
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    net::{Ipv4Addr, SocketAddr},
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};
use tempfile::TempDir;

/// Only a test that is failing waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// `lantern` with `args`, split at spaces, to be run in `folder`.
pub fn lantern(folder: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lantern"));
    command
        .current_dir(folder)
        .args(args.split_whitespace())
        .stdin(Stdio::null());
    command
        .env("LANTERN_NETWORK", "localnet/network")
        // Where a merchant service keeps its witness.
        .env("RUNTIME_DIRECTORY", ".")
        .env("LANTERN_WALLET", "localnet/wallets/alice");
    command
}

/// An address for a server that starts later, or restarts. Nobody else is given its port meanwhile.
pub fn reserve_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, reserve_ports(1).unwrap()).into()
}

/// What a command printed with `--json`, and its exit code.
pub struct Outcome {
    pub code: Option<i32>,
    pub lines: Vec<Value>,
}

impl Outcome {
    pub fn of(command: &mut Command) -> Self {
        let output = command
            .arg("--json")
            .stderr(Stdio::inherit())
            .output()
            .unwrap();
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        Self {
            code: output.status.code(),
            lines: lines.map(Result::unwrap).collect(),
        }
    }

    /// The last result of a command that must have succeeded.
    #[track_caller]
    pub fn ok(mut self) -> Value {
        assert_eq!(self.code, Some(0), "{:?}", self.lines);
        self.lines.pop().unwrap_or_default()
    }

    /// The error of a command that must have failed, saying `words`.
    #[track_caller]
    pub fn fails(mut self, words: &str) -> Value {
        let error = self.lines.pop().unwrap_or_default();
        let says = error["error"]
            .as_str()
            .is_some_and(|text| text.contains(words));
        assert!(
            self.code != Some(0) && says,
            "expected {words:?}, got {error}"
        );
        error
    }
}

/// A process that is killed, as by `kill -9`, when dropped.
pub struct Process(Child);

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }
}

impl Deref for Process {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for Process {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Server {
    Validator(u16),
    Gateway(usize),
    /// Only on a network that was founded with `--indexer`.
    Indexer,
}

/// The folder of a localnet, with each server under the test's control. Alice and Bob open with 1000.00.
pub struct Net {
    running: BTreeMap<Server, Process>,
    pub folder: NetworkFolder,
    dir: TempDir,
}

fn ports(dir: &Path, folder: &NetworkFolder) -> BTreeSet<u16> {
    let config = |id| {
        lantern_node::Config::load(&dir.join(format!("localnet/validators/{id}/validator.toml")))
    };
    let admins = folder
        .network
        .validators()
        .map(|id| config(id).unwrap().admin.port());
    let public = folder
        .peers
        .validators
        .iter()
        .chain(&folder.peers.gateways)
        .chain(&folder.peers.indexers);
    public
        .map(|address| address.rsplit_once(':').unwrap().1.parse().unwrap())
        .chain(admins)
        .collect()
}

impl Net {
    /// Founds a network with these options of `lantern localnet`, and starts nothing. Unless they name a
    /// reserve there is none, so that every account has full depth, and can spend all that it holds.
    pub fn prepare(options: &str) -> Self {
        let options = if options.contains("--reserve") {
            options.into()
        } else {
            format!("--reserve 0 {options}")
        };
        let dir = tempfile::tempdir().unwrap();

        // The command holds its ports only while it runs. If another test has taken one since, we draw again.
        loop {
            Outcome::of(&mut lantern(
                dir.path(),
                &format!("localnet --prepare --port 0 {options}"),
            ))
            .ok();

            let folder = NetworkFolder::load(&dir.path().join("localnet/network")).unwrap();
            if ports(dir.path(), &folder).into_iter().all(hold_port) {
                return Self {
                    running: BTreeMap::new(),
                    folder,
                    dir,
                };
            }
            std::fs::remove_dir_all(dir.path().join("localnet")).unwrap();
        }
    }

    /// Founds a network, starts it all, and waits until a quorum answers.
    pub fn start(options: &str) -> Self {
        Self::prepare(options).started()
    }

    /// Starts every server of a prepared network.
    pub fn started(mut self) -> Self {
        (self.network().validators()).for_each(|id| self.launch(Server::Validator(id)));
        (0..self.folder.peers.gateways.len()).for_each(|index| self.launch(Server::Gateway(index)));
        if !self.folder.peers.indexers.is_empty() {
            self.launch(Server::Indexer);
        }
        self.balance(self.address("alice"));
        // That needed only a quorum, and tests speak to each validator.
        eventually("every validator votes", || {
            let status = self.command("status --direct --json").output().unwrap();
            let status: Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
            status["voting"] == self.network().size()
        });
        self
    }

    /// Builds the library of faults, for `LD_PRELOAD`.
    pub fn faults(&self) -> PathBuf {
        let library = self.path("faults.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/validator/faults.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", source, "-ldl", "-o"]);
        assert!(compiler.arg(&library).status().unwrap().success());
        library
    }

    /// Founds a prepared network again, as it was done before accounts could thaw, and saves the roster that has since opened today's rules.
    pub fn refound_without_lanes(&mut self) {
        let mut genesis = self.network().genesis().clone();
        genesis.epoch = 0;
        self.folder.network = Network::new(genesis).unwrap();
        self.folder.save(&self.path("localnet/network")).unwrap();
        let key = |id| {
            let path = self.path(&format!("localnet/validators/{id}/validator.key"));
            lantern_net::KeyFile::load_for(&path, self.network()).unwrap()
        };
        old_network::save_roster(&self.path("localnet/network"), key);
        for id in self.network().validators() {
            let home = format!("localnet/validators/{id}");
            std::fs::remove_dir_all(self.path(&home).join("store")).unwrap();
            self.run(&format!("init --config {home}/validator.toml"))
                .ok();
        }
    }

    /// Starts anew as a network that follows this one, with the same keys and the first opening balances. Wallets keep their folders.
    pub fn founded_again(self) -> Self {
        let genesis = self.network().genesis().clone();
        self.founded_again_from(genesis)
    }

    /// The same, with what Alice, Bob and `others` have now.
    pub fn founded_again_as_it_is(self, others: &[Address]) -> Self {
        let mut addresses = [others, &["alice", "bob"].map(|it| self.address(it))].concat();
        addresses.sort();
        let mut genesis = self.network().genesis().clone();
        let mut writer = lantern_protocol::ChunkWriter::new(genesis.parameters.chunk_accounts);
        let state = self.path("localnet/network/state");
        let mut put = |name: lantern_protocol::Digest, bytes: &[u8]| {
            std::fs::write(state.join(name.to_string()), bytes).unwrap()
        };
        genesis.supply = 0;
        for address in addresses {
            let balance = self.balance(address);
            writer.push(
                &lantern_protocol::Account {
                    address,
                    balance,
                    ..<_>::default()
                },
                &mut put,
            );
            genesis.supply += balance;
        }
        genesis.state = writer.finish(&mut put);
        self.founded_again_from(genesis)
    }

    fn founded_again_from(mut self, mut genesis: lantern_protocol::Genesis) -> Self {
        self.kill_all();
        _ = std::fs::remove_dir_all(self.path("localnet/history"));
        genesis.epoch = lantern_protocol::Genesis::epoch_after(&self.network().id());
        self.folder.network = Network::new(genesis).unwrap();
        self.folder.save(&self.path("localnet/network")).unwrap();
        for id in self.network().validators() {
            let home = format!("localnet/validators/{id}");
            std::fs::remove_dir_all(self.path(&home).join("store")).unwrap();
            self.run(&format!("init --config {home}/validator.toml"))
                .ok();
        }
        self.started()
    }

    /// Makes the network folder `unaware`, which has no rosters.
    pub fn copy_folder_without_rosters(&self) {
        self.folder.save(&self.path("unaware")).unwrap();
    }

    pub fn launch(&mut self, server: Server) {
        let command = match server {
            Server::Validator(id) => {
                format!("validator --config localnet/validators/{id}/validator.toml")
            }
            Server::Gateway(index) => {
                format!("gateway --config localnet/gateways/{index}/gateway.toml")
            }
            Server::Indexer => {
                let listen = self.folder.peers.indexers[0].trim_start_matches("http://");
                format!("indexer --data localnet/history --listen {listen}")
            }
        };

        let log = File::options()
            .append(true)
            .create(true)
            .open(self.path(&format!("{server:?}.log")));
        let mut command = self.command(&command);
        command
            .env("LANTERN_TETHERED", "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log.unwrap());
        self.running.insert(server, Process::spawn(&mut command));
    }

    pub fn kill(&mut self, server: Server) {
        self.running.remove(&server).expect("it is running");
    }

    pub fn pid(&self, server: Server) -> u32 {
        self.running[&server].id()
    }

    pub fn kill_all(&mut self) {
        self.running.clear();
    }

    /// A path in the folder where commands run.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// A command, which uses Alice's wallet unless it names another.
    pub fn command(&self, args: &str) -> Command {
        lantern(self.dir.path(), args)
    }

    /// Runs a command, which waits as long as a loaded machine may need, unless it says otherwise.
    pub fn run(&self, args: &str) -> Outcome {
        Outcome::of(
            self.command(args)
                .env("LANTERN_TIMEOUT", PATIENCE.as_secs().to_string()),
        )
    }

    pub fn network(&self) -> &Network {
        &self.folder.network
    }

    pub fn client(&self) -> Client {
        Client::new(self.network().clone(), &self.folder.peers.gateways)
            .unwrap()
            .with_timeout(PATIENCE)
    }

    pub fn key(&self, wallet: &str) -> SecretKey {
        KeyFile::load(&self.path("localnet/wallets").join(wallet))
            .unwrap()
            .phrase("")
            .unwrap()
            .key(0)
            .unwrap()
    }

    pub fn address(&self, wallet: &str) -> Address {
        self.key(wallet).address()
    }

    /// Restores Alice's key from its phrase, into the folder `restored`. Returns what the command said.
    pub fn restore_alice(&self) -> Value {
        let phrase = self.run("wallet phrase").ok();
        std::fs::write(self.path("phrase"), phrase["phrase"].as_str().unwrap()).unwrap();
        let mut restore = self.command("wallet restore --test --wallet restored");
        Outcome::of(restore.stdin(File::open(self.path("phrase")).unwrap())).ok()
    }

    /// Signs behind the back of `wallet`.
    pub fn sign(
        &self,
        wallet: &str,
        sequence: u64,
        recipient: Address,
        amount: u64,
    ) -> SignedTransfer {
        let key = self.key(wallet);
        let reference = Default::default();
        Transfer {
            sender: key.address(),
            sequence,
            recipient,
            amount,
            reference,
        }
        .sign(self.network(), &key)
    }

    /// A quorum read, in the smallest unit.
    pub fn balance(&self, address: Address) -> u64 {
        self.run(&format!("balance {address}")).ok()["balance"]
            .as_str()
            .unwrap()
            .parse()
            .unwrap()
    }
}

impl Drop for Net {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the servers' logs are in {}", self.dir.path().display());
        }
    }
}

/// Waits until `condition` holds.
#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
