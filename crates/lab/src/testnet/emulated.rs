//! A test network on the [emulator](crate::wan): each node is a host, the validators first.

use super::{Dialer, Node, Shape, Spec};
use crate::wan::{self, End, Impairments, Namespace, Region, Wan};
use anyhow::Result;
use std::collections::BTreeMap;

/// The options that put a run on the emulator.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
#[command(group(clap::ArgGroup::new("emulated").multiple(true).requires("wan")
    .args(["gateway_regions", "loss", "blackout", "lossy_regions", "bottleneck"])))]
pub struct Emulation {
    /// Spread the network over four regions, with real packets of 1,500 bytes between private network namespaces.
    #[arg(long, conflicts_with_all = ["chaos", "record"])]
    pub wan: bool,
    /// The regions to which gateways are dealt out in turn. Each gateway has its share of the load beside it.
    #[arg(long, value_delimiter = ',', default_value = "europe,asia,east,west")]
    gateway_regions: Vec<Region>,
    #[command(flatten)]
    impairments: Impairments,
}

/// The emulator of one network.
pub struct Emulated {
    /// The emulator itself.
    pub wan: Wan,
    validators: u16,
    nodes: Vec<Node>,
}

impl Shape {
    /// This shape, on the emulator.
    pub fn emulated(self, gateways: u16, seed: u64) -> Result<Spec> {
        const PORT: u16 = 7_400;
        let hosts = 0..usize::from(self.validators + gateways);
        let mut hosts: Vec<_> = (hosts.map(|host| wan::address(host, None).to_string())).collect();
        let gateway_hosts = hosts.split_off(self.validators.into());
        let mut spec = self.on(hosts, gateway_hosts, PORT, seed)?;
        spec.is_emulated = true;
        Ok(spec)
    }
}

impl Emulation {
    /// Starts the emulator for `spec`, if there is to be one.
    pub fn start(&self, spec: &Spec) -> Result<Option<Emulated>> {
        if !self.wan {
            return Ok(None);
        }
        let validators = (0..spec.validators).map(Node::Validator);
        let nodes: Vec<_> = validators.chain(spec.gateways()).collect();
        let host = |&node: &Node| (node.to_string(), self.region(node));
        let hosts: Vec<_> = nodes.iter().map(host).collect();
        Ok(Some(Emulated {
            wan: Wan::start(&hosts, &self.impairments, spec.seed)?,
            validators: spec.validators,
            nodes,
        }))
    }

    /// The gateways, of `count`, that are in the same region as gateway `index`, if there are regions.
    pub fn near(&self, index: u16, count: u16) -> Option<Vec<usize>> {
        let region = |index| self.region(Node::Gateway(index));
        let near = (0..count).filter(|&other| region(other) == region(index));
        self.wan.then(|| near.map(usize::from).collect())
    }

    fn region(&self, node: Node) -> Region {
        let (regions, index) = match node {
            Node::Validator(id) => (&Region::ALL[..], id),
            Node::Gateway(index) => (&self.gateway_regions[..], index),
        };
        regions[usize::from(index) % regions.len()]
    }
}

impl Emulated {
    /// Where each node must run.
    pub fn namespaces(&self) -> BTreeMap<Node, Namespace> {
        let namespace = |&node: &Node| (node, self.wan.namespace(self.host(node)));
        self.nodes.iter().map(namespace).collect()
    }

    /// Where `dialer` must connect, to reach the port of `target` that is at `real`.
    pub fn endpoint(&self, dialer: Dialer, target: Node, real: &str) -> String {
        match (self.end(dialer), real.rsplit_once(':')) {
            (End::Clients(region), Some((_, port))) => {
                format!("{}:{port}", wan::address(self.host(target), Some(region)))
            }
            _ => real.to_owned(),
        }
    }

    /// Loses every packet, both ways, on just those links for which `is_broken` holds.
    pub fn sever(&self, is_broken: impl Fn(Dialer, Node) -> bool) {
        let gateways = 0..self.nodes.len() as u16 - self.validators;
        let nodes = || self.nodes.iter().copied();
        let dialers = nodes()
            .map(Dialer::Node)
            .chain(gateways.map(Dialer::Clients));
        let ways = dialers
            .flat_map(|dialer| nodes().map(move |target| (dialer, target)))
            .filter(|&(dialer, target)| is_broken(dialer, target))
            .map(|(dialer, target)| (self.end(dialer), End::Host(self.host(target))))
            .flat_map(|(near, far)| [(near, far), (far, near)]);
        self.wan.sever(ways.collect());
    }

    /// The bytes that all gateways have sent each validator since the last call.
    pub fn take_link_bytes(&self) -> Vec<u64> {
        let validators = usize::from(self.validators);
        let sent_to = |validator| {
            (validators..self.nodes.len())
                .map(|gateway| self.wan.take_bytes(gateway, validator))
                .sum()
        };
        (0..validators).map(sent_to).collect()
    }

    fn host(&self, node: Node) -> usize {
        usize::from(match node {
            Node::Validator(id) => id,
            Node::Gateway(index) => self.validators + index,
        })
    }

    fn end(&self, dialer: Dialer) -> End {
        match dialer {
            Dialer::Node(node) => End::Host(self.host(node)),
            Dialer::Clients(index) => {
                End::Clients(self.wan.region(self.host(Node::Gateway(index))))
            }
        }
    }
}
