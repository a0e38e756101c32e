//! What a test network is made of, and all that follows from that: its keys, addresses and genesis.

use crate::{
    grants::Grants,
    wallets::{ACCOMPLICES, Funds, Opening},
};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use clap::ValueEnum;
use lantern_checker::Comparison;
use lantern_net::{KeyFile, NetworkFolder, Peers};
use lantern_protocol::{Digest, Genesis, Member, Network, Parameters, State, ValidatorId, encode};
use lantern_sim::liars::Kind;
use serde::{Deserialize, Serialize};
use std::{fmt, path::Path, str::FromStr};

/// How a validator behaves.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    ValueEnum,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Conduct {
    /// It is the validator that ships.
    Honest,
    /// It never starts.
    Dark,
    /// It takes two seconds over everything.
    Slow,
    /// It is one of the named liars.
    Lying,
}

/// How many validators are faulty, and how.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Faulty {
    count: u16,
    conduct: Conduct,
    /// The one lie that they all tell, as an index into [`Kind::NAMED`]. Otherwise they tell a mixture.
    lie: Option<usize>,
}

impl FromStr for Faulty {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(count, name): (&str, &str)| {
            let lie = Kind::NAMED.iter().position(|kind| kind.to_string() == name);
            let conduct = Conduct::from_str(name, false)
                .ok()
                .or(lie.map(|_| Conduct::Lying))?;
            Some(Self {
                count: count.parse().ok()?,
                conduct,
                lie,
            })
        };
        text.split_once(':')
            .and_then(parse)
            .ok_or("expected K:dark, K:slow, K:lying, K:worst, or K and a liar's name".into())
    }
}

/// Whether `id` is picked, when `count` of so many `validators` are picked evenly over the ids.
pub fn is_picked(count: u16, validators: u16, id: ValidatorId) -> bool {
    let picked_below = |id: u16| u32::from(id) * u32::from(count) / u32::from(validators);
    picked_below(id + 1) > picked_below(id)
}

/// One process of a network.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Node {
    /// A validator.
    Validator(ValidatorId),
    /// A gateway.
    Gateway(u16),
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Validator(id) => write!(f, "validator-{id}"),
            Self::Gateway(index) => write!(f, "gateway-{index}"),
        }
    }
}

/// The options that describe a network, wherever it runs.
#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    /// How many validators there are.
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=1024))]
    pub validators: u16,
    #[command(flatten)]
    pub funds: Funds,
    /// Makes K validators, spread evenly over the ids, dark, slow, lying, worst, or one named liar.
    #[arg(long, value_name = "K:CONDUCT")]
    faulty: Option<Faulty>,
    /// Deals the gateways out in turn among this many operators, who share nothing.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    operators: u16,
    /// The most disk that each validator may use. Checkpoints are made often enough to keep to it.
    #[arg(long)]
    disk_budget_mib: Option<u32>,
    /// How much log makes a checkpoint due.
    #[arg(long)]
    checkpoint_kib: Option<u64>,
    /// How long each validator's turn to propose a checkpoint lasts.
    #[arg(long)]
    checkpoint_turn_ms: Option<u64>,
    /// The PostgreSQL database in which validators anchor their logs.
    #[arg(long, value_name = "URL")]
    anchor: Option<String>,
    /// Validators take the gateways' vouches, as well as listing them.
    #[arg(long)]
    vouches: bool,
}

/// All that it takes to derive a network.
#[derive(Clone, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Spec {
    /// Decides the keys, the traffic and the liars' choices.
    pub seed: u64,
    /// How many validators there are.
    pub validators: u16,
    /// The opening balances.
    pub funds: Funds,
    /// What the genesis holds beside them.
    pub grants: Grants,
    faulty: Option<Faulty>,
    /// The most disk that each validator may use, if not the default.
    pub disk_budget_mib: Option<u32>,
    /// The database in which validators anchor their logs, if they do.
    pub anchor: Option<String>,
    /// Whether validators take the gateways' vouches.
    #[serde(default)]
    pub vouches: bool,
    parameters: Parameters,
    /// The validators are dealt out to these in turn.
    validator_hosts: Vec<String>,
    /// The host of each gateway.
    gateway_hosts: Vec<String>,
    /// The gateways are dealt out to so many operators in turn.
    operators: u16,
    /// The first port. Each node has the next two: its own, and its admin port. Then each gateway has one for its siblings.
    pub port: u16,
    /// Whether the hosts are the emulator's, and so all on one machine.
    pub is_emulated: bool,
}

impl Shape {
    /// Makes checkpoints so frequent that faults are sure to land on some, unless told otherwise.
    pub fn hasten_checkpoints(&mut self) {
        self.checkpoint_kib.get_or_insert(256);
        self.checkpoint_turn_ms.get_or_insert(4_000);
    }

    /// Makes one validator dark, unless told which are faulty.
    pub fn darken_one(&mut self) {
        self.faulty.get_or_insert(Faulty {
            count: 1,
            conduct: Conduct::Dark,
            lie: None,
        });
    }

    /// This network, on these hosts.
    pub fn on(
        self,
        validator_hosts: Vec<String>,
        gateway_hosts: Vec<String>,
        port: u16,
        seed: u64,
    ) -> Result<Spec> {
        let Self {
            validators,
            funds,
            faulty,
            operators,
            disk_budget_mib,
            ..
        } = self;
        ensure!(
            faulty.is_none_or(|faulty| faulty.count < validators),
            "some validator must be honest"
        );
        ensure!(
            usize::from(operators) <= gateway_hosts.len(),
            "each operator needs a gateway"
        );

        let ports = 2 * usize::from(validators) + 3 * gateway_hosts.len();
        ensure!(
            usize::from(port) + ports <= 1 << 16,
            "there are too few ports above {port}"
        );
        funds.supply()?;
        ensure!(
            funds.reserve() <= funds.balance,
            "the balance must cover the reserve"
        );

        // Otherwise validators would refuse the second transfer of an equivocation, and never see the conflict.
        let mut grants = Grants::default();
        ACCOMPLICES
            .into_iter()
            .for_each(|wallet| grants.add_reserve(funds, wallet));

        let parameters = self.parameters();
        Ok(Spec {
            seed,
            validators,
            funds,
            grants,
            faulty,
            disk_budget_mib,
            anchor: self.anchor,
            vouches: self.vouches,
            parameters,
            validator_hosts,
            gateway_hosts,
            operators,
            port,
            is_emulated: false,
        })
    }

    fn parameters(&self) -> Parameters {
        const ACCOUNT_BYTES: u64 = 40;
        let usual = Parameters::default();
        // Up to three states are on disk at once. The log must be able to run well past a due checkpoint.
        let states = self.funds.wallets.saturating_mul(3 * ACCOUNT_BYTES);
        let fitted = self
            .disk_budget_mib
            .map(|mib| ((u64::from(mib) << 20).saturating_sub(states) / 5).max(1 << 20));
        let fitted = fitted.map_or(usual.checkpoint_bytes, |bytes| {
            bytes.min(usual.checkpoint_bytes)
        });
        Parameters {
            checkpoint_bytes: self
                .checkpoint_kib
                .map_or(fitted, |kib| kib.saturating_mul(1 << 10)),
            checkpoint_turn_ms: self.checkpoint_turn_ms.unwrap_or(usual.checkpoint_turn_ms),
            reserve: self.funds.reserve(),
            ..usual
        }
    }
}

impl Spec {
    /// This network, with `more` in its genesis.
    pub fn granting(self, more: Grants) -> Self {
        Self {
            grants: self.grants.and(more),
            ..self
        }
    }

    /// The opening state. The funded wallets' part is kept in `cache`, and the whole is written to `blobs`.
    pub fn opening(&self, cache: &Path, blobs: &Path) -> Result<Opening> {
        self.supply()?;
        self.funds
            .opening(cache)?
            .with(self.grants.credits(self.funds), blobs)
    }

    fn supply(&self) -> Result<u64> {
        let supply = u128::from(self.funds.supply()?) + self.grants.total(self.funds);
        supply
            .try_into()
            .context("the balances and stakes add up to more than 64 bits hold")
    }

    /// `f`, how many validators may be faulty.
    pub fn faults(&self) -> usize {
        usize::from(self.validators - 1) / 3
    }

    /// How many validators are.
    pub fn faulty(&self) -> usize {
        usize::from(self.validators) - self.with(Conduct::Honest).len()
    }

    /// How many of those may refuse to help another recover. One that lies only as a source does not.
    pub fn unhelpful(&self) -> usize {
        let is_only_a_source = |id: &ValidatorId| self.liar(*id) == Some(Kind::LiesAsSource);
        self.faulty() - (0..self.validators).filter(is_only_a_source).count()
    }

    /// Whether any validator lies. Some senders then cheat too, unless the load is told otherwise.
    pub fn has_liars(&self) -> bool {
        !self.with(Conduct::Lying).is_empty()
    }

    /// Whether all the nodes run on one machine.
    pub fn has_one_host(&self) -> bool {
        self.validator_hosts
            .iter()
            .chain(&self.gateway_hosts)
            .all(|host| *host == self.validator_hosts[0])
    }

    /// How `validator` behaves.
    pub fn conduct(&self, validator: ValidatorId) -> Conduct {
        let faulty = self
            .faulty
            .filter(|faulty| is_picked(faulty.count, self.validators, validator));
        faulty.map_or(Conduct::Honest, |faulty| faulty.conduct)
    }

    /// The validators that have `conduct`.
    pub fn with(&self, conduct: Conduct) -> Vec<ValidatorId> {
        (0..self.validators)
            .filter(|&id| self.conduct(id) == conduct)
            .collect()
    }

    /// Which of the named liars `validator` is, if any. One that is alone tells every lie in turn.
    pub fn liar(&self, validator: ValidatorId) -> Option<Kind> {
        match self.conduct(validator) {
            Conduct::Honest | Conduct::Dark => None,
            Conduct::Slow => Some(Kind::Slow),
            Conduct::Lying if let Some(lie) = self.faulty?.lie => Kind::NAMED.get(lie).copied(),
            Conduct::Lying if self.faulty() == 1 => Some(Kind::Fickle),
            Conduct::Lying => Some(Kind::mixed(
                self.with(Conduct::Lying)
                    .partition_point(|&id| id < validator),
            )),
        }
    }

    /// Whether `validator` is the worst of the named liars.
    pub fn is_worst(&self, validator: ValidatorId) -> bool {
        self.liar(validator) == Some(Kind::Worst)
    }

    /// The gateways.
    pub fn gateways(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.gateway_hosts.len() as u16).map(Node::Gateway)
    }

    /// The nodes that run on `host`. A dark validator runs nowhere.
    pub fn nodes_on(&self, host: &str) -> Vec<Node> {
        let lit = (0..self.validators).filter(|&id| self.conduct(id) != Conduct::Dark);
        lit.map(Node::Validator)
            .chain(self.gateways())
            .filter(|&node| self.is_emulated || self.host(node) == host)
            .collect()
    }

    /// Where `node` runs.
    pub fn host(&self, node: Node) -> &str {
        match node {
            Node::Validator(id) => {
                &self.validator_hosts[usize::from(id) % self.validator_hosts.len()]
            }
            Node::Gateway(index) => &self.gateway_hosts[usize::from(index)],
        }
    }

    /// The port of `node`. Its admin port is the next.
    pub fn port(&self, node: Node) -> u16 {
        match node {
            Node::Validator(id) => self.port + 2 * id,
            Node::Gateway(index) => self.port + 2 * (self.validators + index),
        }
    }

    /// The port on which gateway `index` listens for its siblings.
    pub fn sibling_port(&self, index: u16) -> u16 {
        self.port + 2 * (self.validators + self.gateway_hosts.len() as u16) + index
    }

    /// The port of the floor's receiver `id`. These follow all the nodes' ports, so a floor can run while those are up.
    pub fn floor_port(&self, id: ValidatorId) -> Result<u16> {
        let offset = 2 * self.validators + 3 * self.gateway_hosts.len() as u16 + id;
        self.port
            .checked_add(offset)
            .context("there are too few ports for a floor")
    }

    /// The other gateways of the operator who runs gateway `index`.
    pub fn siblings(&self, index: u16) -> impl Iterator<Item = u16> {
        let all = 0..self.gateway_hosts.len() as u16;
        all.filter(move |&other| other != index && other % self.operators == index % self.operators)
    }

    /// The key of `node`.
    pub fn key(&self, node: Node) -> KeyFile {
        KeyFile::for_test(Digest::of(&[b"lantern-lab/node", &encode(&(self.seed, node))]).0)
    }

    /// Names the spec, so that summaries of different networks are never mixed.
    pub fn id(&self) -> Digest {
        Digest::of(&[&encode(self)])
    }

    /// Compares ledgers of any size, under a salt that is new for each network.
    pub fn fingerprint(&self) -> Comparison {
        Comparison::Fingerprint(
            *self
                .id()
                .0
                .first_chunk()
                .expect("a digest is longer than a salt"),
        )
    }

    /// The network, given its opening `state`.
    pub fn folder(&self, state: State) -> Result<NetworkFolder> {
        let validators = (0..self.validators).map(Node::Validator);
        let member = |node: Node| Member {
            name: node.to_string(),
            key: self.key(node).key().address(),
        };
        let genesis = Genesis {
            version: Genesis::VERSION,
            name: format!("lab-{}", self.seed),
            test: true,
            decimals: 2,
            asset: String::new(),
            epoch: Genesis::EPOCH,
            validators: validators.clone().map(member).collect(),
            parameters: self.parameters.clone(),
            supply: self.supply()?,
            state,
        };

        let endpoint = |node| format!("{}:{}", self.host(node), self.port(node));
        let peers = Peers {
            indexers: Vec::new(),
            validators: validators.map(endpoint).collect(),
            gateways: self
                .gateways()
                .map(|node| format!("http://{}", endpoint(node)))
                .collect(),
        };
        Ok(NetworkFolder {
            network: Network::new(genesis).context("the genesis is invalid")?,
            peers,
        })
    }
}
