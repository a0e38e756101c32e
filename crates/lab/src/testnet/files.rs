//! One machine's share of a test network, on disk.
//!
//! ```text
//! lab.json          the spec, and which host this is
//! network/          the network folder
//! opening/          the opening state, if it is not the cache's
//! addresses         a link to the cache's list of wallets, beside a gateway
//! validator-3/      config.toml, key, store/, and a network folder of its own
//! ```
//!
//! Each node has its own network folder, so that its links can be routed through relays.

use super::{Conduct, Dialer, Links, Node, Spec, process};
use crate::wallets::{Directory, Opening};
use anyhow::{Context, Result, ensure};
use lantern_gateway::Sibling;
use lantern_net::NetworkFolder;
use lantern_protocol::State;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::{NonZeroU16, NonZeroU32},
    os::unix::fs::symlink,
    path::{Path, PathBuf, absolute},
    time::{Duration, Instant},
};

const ADDRESSES: &str = "addresses";
const MARKER: &str = "lab.json";
/// In a gateway's folder: the network folder of the loads beside it, if their links go through relays.
const CLIENTS: &str = "clients";
/// The budget with which the scenarios were written and measured. It is below the default, so logs are pruned sooner.
const DISK_BUDGET_MIB: NonZeroU32 = NonZeroU32::new(10 << 10).unwrap();
/// With so many wallets a run is a measurement, and has the budget that ships.
const FULL_SIZE: u64 = 10_000_000;
/// How long nodes may take to load the largest state and find each other.
const STARTUP: Duration = Duration::from_secs(300);

/// The folder of one machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Files {
    /// The folder.
    #[serde(skip)]
    pub root: PathBuf,
    /// The network's making.
    pub spec: Spec,
    /// Which of its hosts this is.
    pub host: String,
    /// The folder for the witnesses of the validators that are set up, if they are not to be in the usual place.
    #[serde(skip)]
    pub witnesses: Option<PathBuf>,
}

impl Files {
    /// Makes the folder afresh, with no node in it yet. It replaces only a folder that the lab made.
    pub fn create(root: &Path, spec: Spec, host: String) -> Result<Self> {
        if fs::read_dir(root).is_ok_and(|mut entries| entries.next().is_some()) {
            ensure!(
                root.join(MARKER).exists(),
                "{} holds files that are not the lab's",
                root.display()
            );
            fs::remove_dir_all(root)?;
        }

        fs::create_dir_all(root).with_context(|| format!("creating {}", root.display()))?;
        let files = Self {
            root: absolute(root)?,
            spec,
            host,
            witnesses: None,
        };
        fs::write(root.join(MARKER), serde_json::to_vec_pretty(&files)?)?;
        Ok(files)
    }

    /// Derives the opening state, with the help of `cache`, and sets the host's nodes up on it.
    pub fn found(&self, cache: &Path) -> Result<Opening> {
        // Loads run beside gateways.
        if self
            .nodes()
            .iter()
            .any(|node| matches!(node, Node::Gateway(_)))
        {
            let list = self.spec.funds.list_addresses(cache)?;
            symlink(absolute(list)?, self.root.join(ADDRESSES))?;
        }
        let opening = self.spec.opening(cache, &self.root.join("opening"))?;
        self.set_up(opening.state, Some(&opening.blobs))?;
        Ok(opening)
    }

    /// Sets the host's nodes up. A validator's new store needs the `blobs` of the opening `state`.
    pub fn set_up(&self, state: State, blobs: Option<&Path>) -> Result<()> {
        let folder = self.spec.folder(state)?;
        let blobs = blobs.map(absolute).transpose()?;
        let save = |parent: &Path| -> Result<()> {
            folder.save(&parent.join("network"))?;
            let state = NetworkFolder::state(&parent.join("network"));
            Ok(blobs.iter().try_for_each(|blobs| symlink(blobs, &state))?)
        };
        save(&self.root)?;
        self.nodes().into_par_iter().try_for_each(|node| {
            save(&self.home(node))?;
            self.configure(node)
                .with_context(|| format!("setting up {node}"))
        })
    }

    /// The folder that `prepare` made at `root`.
    pub fn open(root: &Path) -> Result<Self> {
        let bytes = fs::read(root.join(MARKER));
        let bytes = bytes
            .with_context(|| format!("run `lantern-lab prepare` on {} first", root.display()))?;
        Ok(Self {
            root: absolute(root)?,
            ..serde_json::from_slice(&bytes)?
        })
    }

    /// The network, at its real addresses.
    pub fn folder(&self) -> Result<NetworkFolder> {
        Ok(NetworkFolder::load(&self.root.join("network"))?)
    }

    /// Where a load here finds addresses.
    pub fn directory(&self) -> Directory {
        Directory::open(&self.root.join(ADDRESSES))
    }

    /// The nodes of this machine.
    pub fn nodes(&self) -> Vec<Node> {
        self.spec.nodes_on(&self.host)
    }

    /// The folder of `node`.
    pub fn home(&self, node: Node) -> PathBuf {
        self.root.join(node.to_string())
    }

    /// The settings of `node`.
    pub fn config(&self, node: Node) -> PathBuf {
        self.home(node).join("config.toml")
    }

    /// The settings of the key that replaces a validator.
    pub fn successor(&self, seat: u16) -> PathBuf {
        self.root.join(format!("successor-{seat}/config.toml"))
    }

    /// How many of the successors here vote, unless none has been started.
    pub async fn successors_voting(&self) -> Result<Option<usize>> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .timeout(Duration::from_secs(5))
            .build()?;
        let mut count = None;
        for seat in 0..self.spec.validators {
            if let Ok(config) = lantern_node::Config::load(&self.successor(seat)) {
                let ready = http.get(format!("http://{}/ready", config.admin)).send();
                let votes = ready.await.is_ok_and(|it| it.status().is_success());
                *count.get_or_insert(0) += usize::from(votes);
            }
        }
        Ok(count)
    }

    /// The store of `node`.
    pub fn store(&self, node: Node) -> PathBuf {
        self.home(node).join("store")
    }

    /// The admin port of `node`.
    pub fn admin(&self, node: Node) -> SocketAddr {
        // On the emulator, a node's loopback is not the lab's.
        let own = self
            .spec
            .host(node)
            .parse()
            .ok()
            .filter(|_| self.spec.is_emulated);
        (own.unwrap_or(Ipv4Addr::LOCALHOST), self.spec.port(node) + 1).into()
    }

    /// Waits until every honest validator here votes, and every gateway here reaches a quorum, for as long
    /// as `check` passes.
    pub async fn ready(&self, mut check: impl FnMut() -> Result<()>) -> Result<()> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .timeout(Duration::from_secs(1))
            .build()?;
        let began = Instant::now();
        for node in self.nodes() {
            if matches!(node, Node::Validator(id) if self.spec.conduct(id) != Conduct::Honest) {
                continue;
            }

            let url = format!("http://{}/ready", self.admin(node));
            while !http
                .get(&url)
                .send()
                .await
                .is_ok_and(|response| response.status().is_success())
            {
                check()?;
                ensure!(
                    began.elapsed() < STARTUP,
                    "{node} never became ready: see its log"
                );
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }

    /// Sends every link that this machine's nodes dial through `links`.
    pub fn route(&self, links: &mut Links) -> Result<()> {
        let folder = self.folder()?;
        for node in self.nodes() {
            links
                .route(&folder, Dialer::Node(node))?
                .save(&self.home(node).join("network"))?;
            if let Node::Gateway(index) = node {
                let siblings = self.siblings(index, |sibling, real| {
                    links.endpoint(Dialer::Node(node), sibling, &real)
                })?;
                self.reconfigure(
                    node,
                    [("siblings".to_owned(), toml::Value::try_from(siblings)?)]
                        .into_iter()
                        .collect(),
                )?;
            }
        }
        Ok(())
    }

    /// Does the same for the loads beside its gateways, which run as other processes. Or, with no `links`, undoes it.
    pub fn route_clients(&self, mut links: Option<&mut Links>) -> Result<()> {
        let folder = self.folder()?;
        for node in self.nodes() {
            let (Node::Gateway(index), path) = (node, self.home(node).join(CLIENTS)) else {
                continue;
            };
            match &mut links {
                Some(links) => links.route(&folder, Dialer::Clients(index))?.save(&path)?,
                None if path.exists() => fs::remove_dir_all(path)?,
                None => {}
            }
        }
        Ok(())
    }

    /// The network as a load here must see it: from beside `gateway` if that is here, or else beside any that is.
    pub fn client_folder(&self, gateway: u16) -> Result<NetworkFolder> {
        let gateways = [Node::Gateway(gateway)].into_iter().chain(self.nodes());
        let routed = gateways
            .map(|node| self.home(node).join(CLIENTS))
            .find(|path| path.exists());
        routed.map_or_else(|| self.folder(), |path| Ok(NetworkFolder::load(&path)?))
    }

    /// Replaces some of the settings of `node`.
    pub fn reconfigure(&self, node: Node, values: toml::Table) -> Result<()> {
        let mut settings: toml::Table = fs::read_to_string(self.config(node))?.parse()?;
        settings.extend(values);
        Ok(fs::write(self.config(node), toml::to_string(&settings)?)?)
    }

    /// The siblings of gateway `index`, each at the address that `route` gives for its real one.
    fn siblings(
        &self,
        index: u16,
        mut route: impl FnMut(Node, String) -> Result<String>,
    ) -> Result<Vec<Sibling>> {
        let sibling = |other: u16| {
            let node = Node::Gateway(other);
            let real = format!("{}:{}", self.spec.host(node), self.spec.sibling_port(other));
            Ok(Sibling {
                address: route(node, real)?,
                key: self.spec.key(node).key().address(),
            })
        };
        self.spec.siblings(index).map(sibling).collect()
    }

    fn configure(&self, node: Node) -> Result<()> {
        let home = self.home(node);
        let spec = &self.spec;
        spec.key(node).create(&home.join("key"))?;

        let loopback = spec.host(node).parse().ok().filter(IpAddr::is_loopback);
        let listen = SocketAddr::new(
            loopback.unwrap_or(Ipv4Addr::UNSPECIFIED.into()),
            spec.port(node),
        );
        if let Node::Gateway(index) = node {
            let siblings = self.siblings(index, |_, address| Ok(address))?;
            let config = lantern_gateway::Config {
                key: Some("key".into()),
                admin: Some(self.admin(node)),
                sibling_listen: (!siblings.is_empty())
                    .then(|| SocketAddr::new(listen.ip(), spec.sibling_port(index))),
                siblings,
                ..lantern_gateway::Config::new("network", listen)
            };
            return Ok(config.save(&self.config(node))?);
        }

        let usual = lantern_node::Config::default();
        // Validators that share a machine would each start a thread for every core.
        let cores = std::thread::available_parallelism()?.get();
        let threads = (2 * cores).div_ceil(self.nodes().len()).min(cores);
        let gateways = Vec::from_iter(spec.gateways().map(|it| spec.key(it).key().address()));
        let config = lantern_node::Config {
            key: "key".into(),
            anchor: spec.anchor.clone(),
            witness: (self.witnesses.as_ref()).map(|folder| folder.join(node.to_string())),
            listen,
            admin: self.admin(node),
            disk_budget_mib: spec
                .disk_budget_mib
                .and_then(NonZeroU32::new)
                .unwrap_or_else(|| match spec.funds.wallets {
                    FULL_SIZE.. => lantern_node::default_disk_budget_mib(&self.config(node)),
                    _ => DISK_BUDGET_MIB,
                }),
            vouches_from: if spec.vouches {
                gateways.clone()
            } else {
                Vec::new()
            },
            gateways,
            verify_threads: NonZeroU16::new(threads as u16),
            io_threads: NonZeroU16::new(threads.div_ceil(4).min(4) as u16),
            ..usual
        };
        config.save(&self.config(node))?;
        if spec.anchor.is_some() {
            process::lantern_once("anchor setup", &self.config(node))?;
        }
        process::lantern_once("init", &self.config(node))
    }
}
