//! Four validator processes in a temporary folder.

use lantern_net::{KeyFile, NetworkFolder, Peers};
use lantern_node::Config;
use lantern_protocol::{
    Account, ChunkWriter, Genesis, Lineup, Member, Network, Parameters, SecretKey, ValidatorId,
    decode, wire::Status,
};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    num::NonZeroU16,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Output},
    sync::Mutex,
    time::{Duration, Instant},
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpSocket,
};

pub const ALL: [ValidatorId; 4] = [0, 1, 2, 3];
pub const WALLETS: u8 = 64;
pub const BALANCE: u64 = 1_000_000;

const LANTERN: &str = env!("CARGO_BIN_EXE_lantern");

pub fn wallet(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

pub fn key_file(validator: ValidatorId) -> KeyFile {
    KeyFile::for_test([200 + validator as u8; 32])
}

/// Waits for `attempt` to succeed. The limit is only there to turn a hang into a failure.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(outcome) = attempt().await {
            return outcome;
        }
        assert!(
            started.elapsed() < Duration::from_secs(90),
            "this never happened: {what}"
        );
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub struct Cluster {
    pub folder: NetworkFolder,
    /// Each lineup that validators' refusals have led to, in order.
    pub lineups: Mutex<Vec<Lineup>>,
    root: TempDir,
    ports: Vec<TcpSocket>,
    running: BTreeMap<ValidatorId, Child>,
}

/// Holds a port without listening: a validator can bind it, and the kernel gives it to nobody else.
pub fn reserve_port() -> TcpSocket {
    lantern_net::bind(([127, 0, 0, 1], 0).into()).unwrap()
}

fn genesis(state: &Path, checkpoint_bytes: u64, reserve: u64) -> Genesis {
    let addresses: std::collections::BTreeSet<_> =
        (0..WALLETS).map(|index| wallet(index).address()).collect();
    fs::create_dir_all(state).unwrap();

    let put = &mut |name, bytes: &[u8]| fs::write(state.join(format!("{name}")), bytes).unwrap();
    let mut writer = ChunkWriter::new(8);
    for address in addresses {
        writer.push(
            &Account {
                address,
                balance: BALANCE,
                ..Account::default()
            },
            put,
        );
    }

    Genesis {
        version: Genesis::VERSION,
        name: "test".into(),
        test: true,
        decimals: 0,
        asset: String::new(),
        epoch: Genesis::EPOCH,
        validators: ALL
            .map(|id| Member {
                name: id.to_string(),
                key: key_file(id).key().address(),
            })
            .into(),
        parameters: Parameters {
            skew_ms: 500,
            delay_ms: 1_000,
            checkpoint_turn_ms: 1_500,
            checkpoint_bytes,
            chunk_accounts: 8,
            reserve,
        },
        supply: BALANCE * u64::from(WALLETS),
        state: writer.finish(put),
    }
}

impl Cluster {
    /// A running network that never makes a checkpoint.
    pub async fn new() -> Self {
        Self::with(u64::MAX, |_| {}).await
    }

    pub async fn with(checkpoint_bytes: u64, adjust: impl Fn(&mut Config)) -> Self {
        Self::with_reserve(0, checkpoint_bytes, adjust).await
    }

    pub async fn with_reserve(
        reserve: u64,
        checkpoint_bytes: u64,
        adjust: impl Fn(&mut Config),
    ) -> Self {
        Self::with_parameters(reserve, checkpoint_bytes, |_| {}, adjust).await
    }

    pub async fn with_parameters(
        reserve: u64,
        checkpoint_bytes: u64,
        choose: impl Fn(&mut Parameters),
        adjust: impl Fn(&mut Config),
    ) -> Self {
        let root = TempDir::new().unwrap();
        let path = root.path().join("network");
        let mut genesis = genesis(&NetworkFolder::state(&path), checkpoint_bytes, reserve);
        choose(&mut genesis.parameters);
        let network = Network::new(genesis).unwrap();
        let folder = NetworkFolder {
            network,
            peers: Peers::default(),
        };
        let mut cluster = Self {
            folder,
            lineups: vec![Lineup::ZERO].into(),
            root,
            ports: Vec::new(),
            running: BTreeMap::new(),
        };
        for id in ALL {
            let ports = [reserve_port(), reserve_port()];
            let [listen, admin] = ports.each_ref().map(|port| port.local_addr().unwrap());
            cluster.ports.extend(ports);
            let verify_threads = NonZeroU16::new(2);
            let mut config = Config {
                network: path.clone(),
                listen,
                admin,
                verify_threads,
                witness: Some("witness".into()),
                ..Config::default()
            };
            adjust(&mut config);
            fs::create_dir(cluster.path(id, "")).unwrap();
            config.save(&cluster.path(id, "validator.toml")).unwrap();
            key_file(id)
                .create(&cluster.path(id, "validator.key"))
                .unwrap();
            cluster.folder.peers.validators.push(listen.to_string());
        }

        cluster.folder.save(&path).unwrap();
        ALL.iter()
            .for_each(|&id| assert!(cluster.lantern(id, "init").status.success()));
        cluster.restart(&ALL).await;
        cluster
    }

    pub fn path(&self, id: ValidatorId, name: &str) -> PathBuf {
        self.root.path().join(id.to_string()).join(name)
    }

    pub fn config(&self, id: ValidatorId) -> Config {
        Config::load(&self.path(id, "validator.toml")).unwrap()
    }

    pub fn lantern(&self, id: ValidatorId, command: &str) -> Output {
        Command::new(LANTERN)
            .args(command.split(' '))
            .current_dir(self.path(id, ""))
            .output()
            .unwrap()
    }

    /// Starts a validator from a shell that first runs `prelude`.
    pub fn start(&mut self, id: ValidatorId, prelude: &str) {
        let log = File::options()
            .append(true)
            .create(true)
            .open(self.path(id, "log"))
            .unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{prelude}\nexec \"$0\" validator"), LANTERN]);
        let child = command
            .env("LANTERN_LOG", "info")
            .current_dir(self.path(id, ""))
            .stderr(log)
            .spawn();
        assert!(self.running.insert(id, child.unwrap()).is_none());
    }

    pub fn kill(&mut self, ids: &[ValidatorId]) {
        let mut children: Vec<_> = ids
            .iter()
            .filter_map(|id| self.running.remove(id))
            .collect();
        children.iter_mut().for_each(|child| child.kill().unwrap());
        children.iter_mut().for_each(|child| drop(child.wait()));
    }

    /// Kills those of `ids` that run, and destroys their witnesses, as a reboot does.
    pub fn reboot(&mut self, ids: &[ValidatorId]) {
        self.kill(ids);
        (ids.iter()).for_each(|&id| fs::remove_file(self.path(id, "witness")).unwrap());
    }

    /// Puts a stopped validator's `backup` in place of its store, as a snapshot of the disk would. That keeps each file's
    /// identity, so `home` does not give it away.
    pub fn roll_back(&self, id: ValidatorId) {
        let [store, backup] = ["store", "backup"].map(|name| self.path(id, name));
        fs::rename(store.join("home"), backup.join("home")).ok();
        fs::remove_dir_all(&store).unwrap();
        fs::rename(backup, store).unwrap();
    }

    /// Kills those of `ids` that run, starts them all, and waits until they vote.
    pub async fn restart(&mut self, ids: &[ValidatorId]) {
        self.kill(ids);
        ids.iter().for_each(|&id| self.start(id, ""));
        for &id in ids {
            eventually("voting", async || self.get(id, "/ready").await).await;
        }
    }

    pub fn signal(&self, id: ValidatorId, signal: Signal) {
        kill_process(self.pid(id), signal).unwrap();
    }

    pub fn pid(&self, id: ValidatorId) -> Pid {
        Pid::from_child(&self.running[&id])
    }

    /// The most memory that it has had.
    pub fn peak_memory_mib(&self, id: ValidatorId) -> u64 {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.running[&id].id())).unwrap();
        let kib = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        kib.unwrap().trim().parse::<u64>().unwrap() >> 10
    }

    /// How it exited, if it has.
    pub fn exit(&mut self, id: ValidatorId) -> Option<ExitStatus> {
        self.running.get_mut(&id).unwrap().try_wait().unwrap()
    }

    pub fn log(&self, id: ValidatorId) -> String {
        fs::read_to_string(self.path(id, "log")).unwrap_or_default()
    }

    /// A page of the admin port, if it answers 200.
    pub async fn get(&self, id: ValidatorId, path: &str) -> Option<Vec<u8>> {
        self.get_with(id, path, 200).await
    }

    /// The same, if it answers with this `code`.
    pub async fn get_with(&self, id: ValidatorId, path: &str, code: u16) -> Option<Vec<u8>> {
        let mut socket = tokio::net::TcpStream::connect(self.config(id).admin)
            .await
            .ok()?;
        socket
            .write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())
            .await
            .ok()?;

        let mut response = Vec::new();
        socket.read_to_end(&mut response).await.ok()?;
        let body = response
            .windows(4)
            .position(|window| window == b"\r\n\r\n")?
            + 4;
        response
            .starts_with(format!("HTTP/1.0 {code}").as_bytes())
            .then(|| response.split_off(body))
    }

    pub async fn status(&self, id: ValidatorId) -> Status {
        serde_json::from_slice(
            &eventually("a status", async || self.get(id, "/status").await).await,
        )
        .unwrap()
    }

    pub async fn metric(&self, id: ValidatorId, name: &str) -> f64 {
        let page = String::from_utf8(self.get(id, "/metrics").await.unwrap()).unwrap();
        let prefix = format!("lantern_validator_{name} ");
        page.lines()
            .find_map(|line| line.strip_prefix(&prefix))
            .expect(name)
            .parse()
            .unwrap()
    }

    /// Waits until each of `ids` has settled `transfers`, and checks that they hold one ledger, with all the money.
    pub async fn assert_settled(&self, ids: &[ValidatorId], transfers: u64) {
        let mut ledgers = Vec::new();
        for &id in ids {
            eventually("settling", async || {
                (self.status(id).await.settled >= transfers).then_some(())
            })
            .await;

            let dump = eventually("a dump", async || self.get(id, "/accounts").await).await;
            let mut ledger: Vec<Account> = dump
                .chunks(64)
                .map(|bytes| decode(bytes).unwrap())
                .collect();
            ledger.sort_by_key(|account| account.address);
            assert_eq!(
                ledger.iter().map(|account| account.balance).sum::<u64>(),
                BALANCE * u64::from(WALLETS)
            );
            assert_eq!(
                ledger.iter().map(|account| account.next).sum::<u64>(),
                transfers
            );
            ledgers.push(ledger);
        }
        assert!(ledgers.iter().all(|ledger| *ledger == ledgers[0]));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(&self.running.keys().copied().collect::<Vec<_>>());
        if std::thread::panicking() {
            ALL.iter()
                .for_each(|&id| eprintln!("validator {id}:\n{}", self.log(id)));
        }
    }
}
