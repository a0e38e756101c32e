//! A localnet's folder: `network/`, `validators/N/`, `gateways/N/`, `history/` and `wallets/NAME/`. All keys are test keys.

use super::reach::Reach;
use crate::{files::create_folder, genesis::balances::Balances, output::Output};
use anyhow::{Result, ensure};
use lantern_client::Phrase;
use lantern_net::{KeyFile, NetworkFolder, Peers};
use lantern_protocol::{Genesis, Member, Network, Parameters, ValidatorId};
use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    num::NonZeroU16,
    path::{Path, PathBuf},
    process::Command,
};

pub const DECIMALS: u8 = 2;

const WALLETS: [(&str, u64); 4] = [
    ("alice", 1_000),
    ("bob", 1_000),
    ("shop", 1_000),
    ("faucet", 999_997_000),
];
const INDEXER_PORT: u16 = 7404;
const LOCK: &str = "localnet.lock";

/// What the wallet called `name` holds at genesis.
pub fn opening_balance(name: &str) -> u64 {
    WALLETS
        .iter()
        .find(|wallet| wallet.0 == name)
        .map_or(0, |(_, whole)| whole * 10u64.pow(DECIMALS.into()))
}

pub struct Folder {
    path: PathBuf,
    _lock: Option<File>,
}

impl Folder {
    /// Takes the localnet at `path`, which is founded first if it is not there.
    pub fn open(path: &Path, validators: u16, parameters: Parameters, out: Output) -> Result<Self> {
        if !path.join(LOCK).exists() {
            create_folder(path, |draft| {
                Self {
                    path: draft.into(),
                    _lock: None,
                }
                .found(validators, parameters, out)
            })?;
        }

        let lock = File::open(path.join(LOCK))?;
        ensure!(
            lock.try_lock().is_ok(),
            "{} is running already; stop it, or use another --dir",
            path.display()
        );
        Ok(Self {
            path: std::path::absolute(path)?,
            _lock: Some(lock),
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn network(&self) -> PathBuf {
        self.path.join("network")
    }

    pub fn wallet(&self, name: &str) -> PathBuf {
        self.path.join("wallets").join(name)
    }

    /// A validator's settings file.
    pub fn validator(&self, id: ValidatorId) -> PathBuf {
        self.path.join(format!("validators/{id}/validator.toml"))
    }

    /// A gateway's settings file.
    pub fn gateway(&self, index: usize) -> PathBuf {
        self.path.join(format!("gateways/{index}/gateway.toml"))
    }

    fn found(&self, validators: u16, parameters: Parameters, out: Output) -> Result<()> {
        let mut rows = Vec::new();
        for (name, _) in WALLETS {
            let file =
                lantern_client::KeyFile::create(&self.wallet(name), &Phrase::generate(), 0, None)?;
            rows.push((file.address(), opening_balance(name)));
        }

        let balances = Balances::new(rows)?;
        let network = Network::new(Genesis {
            version: Genesis::VERSION,
            name: "localnet".into(),
            test: true,
            decimals: DECIMALS,
            asset: "TEST".into(),
            epoch: Genesis::EPOCH,
            validators: (0..validators)
                .map(|id| self.enrol(id))
                .collect::<Result<_>>()?,
            supply: balances.supply,
            state: balances.write(
                parameters.chunk_accounts,
                &NetworkFolder::state(&self.network()),
                out,
            )?,
            parameters,
        })?;

        let peers = Peers {
            indexers: Vec::new(),
            validators: vec!["127.0.0.1:0".into(); network.size()],
            gateways: Vec::new(),
        };
        NetworkFolder { network, peers }.save(&self.network())?;

        // Stores are created only when the network is founded. A validator whose store goes missing
        // later has forgotten its votes, and must recover.
        for id in 0..validators {
            let init = Command::new(std::env::current_exe()?)
                .args(["init", "--config"])
                .arg(self.validator(id))
                .output()?;
            ensure!(
                init.status.success(),
                "validator {id}: {}",
                String::from_utf8_lossy(&init.stderr)
            );
        }
        Ok(fs::write(self.path.join(LOCK), "")?)
    }

    fn enrol(&self, id: ValidatorId) -> Result<Member> {
        let path = self.validator(id);
        let key = KeyFile::generate(true);
        let threads = NonZeroU16::new(2);
        let config = lantern_node::Config {
            network: "../../network".into(),
            // Beside the store, so that deleting the folder leaves nothing behind.
            witness: Some("witness".into()),
            io_threads: threads,
            verify_threads: threads,
            ..Default::default()
        };
        fs::create_dir_all(path.with_file_name(""))?;
        key.create(&path.with_file_name(&config.key))?;
        config.save(&path)?;
        Ok(Member {
            name: format!("validator {id}"),
            key: key.key().address(),
        })
    }

    /// Gives every server a port that is free now. Addresses are no part of the genesis.
    pub fn assign_ports(
        &self,
        gateways: u16,
        preferred: u16,
        has_indexer: bool,
        reach: Reach,
    ) -> Result<NetworkFolder> {
        let mut folder = NetworkFolder::load(&self.network())?;
        folder.peers = Peers::default();
        for index in 0..gateways.into() {
            let path = self.gateway(index);
            let local = take_port(if index == 0 { preferred } else { 0 })?;
            let listen = reach.listen(local);
            fs::create_dir_all(path.with_file_name(""))?;
            let mut config = lantern_gateway::Config::new("../../network", listen);
            if path.exists() {
                config = lantern_gateway::Config {
                    listen,
                    ..lantern_net::read_toml(&path)?
                };
            }
            config.save(&path)?;
            folder.peers.gateways.push(format!("http://{local}"));
        }

        if has_indexer {
            let local = take_port(if preferred == 0 { 0 } else { INDEXER_PORT })?;
            folder.peers.indexers.push(format!("http://{local}"));
        }
        for id in folder.network.validators() {
            let mut config: lantern_node::Config = lantern_net::read_toml(&self.validator(id))?;
            config.listen = take_port(0)?;
            config.admin = take_port(0)?;
            config.save(&self.validator(id))?;
            folder.peers.validators.push(config.listen.to_string());
        }
        folder.save(&self.network())?;
        Ok(folder)
    }
}

/// A loopback address with the `preferred` port if that is free and not zero, or else with any free one.
pub fn take_port(preferred: u16) -> Result<SocketAddr> {
    let is_free = preferred != 0 && TcpListener::bind((Ipv4Addr::LOCALHOST, preferred)).is_ok();
    let port = if is_free {
        lantern_net::hold_port(preferred);
        preferred
    } else {
        lantern_net::reserve_ports(1)?
    };
    Ok((Ipv4Addr::LOCALHOST, port).into())
}
