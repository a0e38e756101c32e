//! The links that one machine dials: how long each takes, and which are broken just now.
//!
//! A link that is delayed, or that some fault will break, goes through a [relay](super::relay) at its dialer's
//! end. The others are left alone. Machines need not talk to agree on a partition: each follows the same plan.
//! On the emulator there are no relays, and a broken link loses its packets.

use super::{
    Cores, Emulated, Node,
    relay::{Condition, Path},
};
use crate::faults::{Episode, Fault};
use anyhow::{Context, Result, ensure};
use lantern_net::NetworkFolder;
use serde::Deserialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, runtime::Runtime, sync::watch};

/// The relays have threads of their own, so that a busy load is not mistaken for a slow network.
const THREADS: usize = 4;

/// Where everything is, and how far apart. Each list of sites is dealt out in turn, and starts again at its end.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WideArea {
    /// Between each two sites.
    round_trip_ms: Vec<Vec<u64>>,
    validator_sites: Vec<usize>,
    gateway_sites: Vec<usize>,
    /// By default a load is at the site of the gateway that it runs beside.
    load_sites: Option<Vec<usize>>,
    /// On one machine, how many cores are kept for the relays.
    #[serde(default)]
    pub relay_cores: usize,
}

/// Who makes a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialer {
    /// A validator or a gateway.
    Node(Node),
    /// The clients beside this gateway. A partition leaves them on its side.
    Clients(u16),
}

/// One machine's relays. They stop when this is dropped.
pub struct Links {
    wide_area: Option<WideArea>,
    /// The emulator, if the network is on one.
    pub emulated: Option<Emulated>,
    /// The nodes whose links some fault will break, and how.
    planned: BTreeSet<(Node, Fault)>,
    /// The faults that break links now.
    in_force: BTreeMap<Node, Fault>,
    switches: Vec<(Dialer, Node, watch::Sender<Condition>)>,
    lag_ms: Arc<AtomicU64>,
    runtime: Option<Runtime>,
}

impl WideArea {
    /// Checks that every site that is named has its round trips, and that they are the same both ways.
    pub fn check(&self) -> Result<()> {
        let trips = &self.round_trip_ms;
        let count = self.round_trip_ms.len();
        ensure!(
            trips.iter().all(|row| row.len() == count),
            "round_trip_ms must be square"
        );

        let is_symmetric =
            (0..count).all(|from| (0..count).all(|to| trips[from][to] == trips[to][from]));
        ensure!(is_symmetric, "a round trip is the same from both ends");
        for sites in [&self.validator_sites, &self.gateway_sites]
            .into_iter()
            .chain(&self.load_sites)
        {
            ensure!(!sites.is_empty(), "a list of sites is empty");
            ensure!(
                sites.iter().all(|&site| site < count),
                "there are only {count} sites, counted from zero"
            );
        }
        Ok(())
    }

    fn delay(&self, dialer: Dialer, target: Node) -> Duration {
        Duration::from_millis(
            self.round_trip_ms[self.site(dialer)][self.site(Dialer::Node(target))],
        ) / 2
    }

    fn site(&self, of: Dialer) -> usize {
        let (sites, index) = match of {
            Dialer::Node(Node::Validator(id)) => (&self.validator_sites, id),
            Dialer::Node(Node::Gateway(index)) => (&self.gateway_sites, index),
            Dialer::Clients(index) => (
                self.load_sites.as_ref().unwrap_or(&self.gateway_sites),
                index,
            ),
        };
        sites[usize::from(index) % sites.len()]
    }
}

impl Dialer {
    /// The node whose machine it is on.
    fn beside(self) -> Node {
        match self {
            Self::Node(node) => node,
            Self::Clients(index) => Node::Gateway(index),
        }
    }

    /// An address for that machine, since servers share their room out by address.
    fn address(self) -> Ipv4Addr {
        let (kind, index) = match self.beside() {
            Node::Validator(id) => (1, id),
            Node::Gateway(index) => (2, index),
        };
        let [high, low] = index.to_be_bytes();
        Ipv4Addr::new(127, kind, high, low)
    }

    /// The state of its link to `target`, given which faults each node `has`.
    fn condition(self, target: Node, has: impl Fn(Node, Fault) -> bool) -> Condition {
        let is_cut_off = |node| has(node, Fault::Cut) || has(node, Fault::Outage);
        let is_cut = match (self, target) {
            (Self::Node(node), _) => is_cut_off(node) || is_cut_off(target),
            (Self::Clients(_), Node::Validator(_)) => is_cut_off(target),
            // A gateway that is cut off still has its clients, who must notice that it is of no use.
            (Self::Clients(_), Node::Gateway(_)) => false,
        };
        if is_cut {
            Condition::Cut
        } else if has(self.beside(), Fault::Partition) != has(target, Fault::Partition) {
            Condition::Stalled
        } else {
            Condition::Up
        }
    }
}

impl Links {
    /// Links with the delays of `wide_area`, which the faults of `plan` can break. Relays run on `cores`, if given.
    pub fn new(
        wide_area: Option<WideArea>,
        plan: &[Episode],
        cores: Option<Cores>,
    ) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .thread_name("relay")
            .on_thread_start(move || cores.iter().for_each(Cores::enter))
            .enable_all()
            .build()?;
        let lag_ms = Arc::<AtomicU64>::default();
        runtime.spawn(measure_lag(lag_ms.clone()));
        Ok(Self {
            wide_area,
            emulated: None,
            planned: plan
                .iter()
                .map(|episode| (episode.node, episode.fault))
                .collect(),
            in_force: BTreeMap::new(),
            switches: Vec::new(),
            lag_ms,
            runtime: Some(runtime),
        })
    }

    /// Says which fault breaks the links of `node` from now on, if any.
    pub fn set(&mut self, node: Node, fault: Option<Fault>) {
        self.in_force.remove(&node);
        self.in_force.extend(fault.map(|fault| (node, fault)));
        let has = |node, fault| self.in_force.get(&node) == Some(&fault);
        if let Some(emulated) = &self.emulated {
            emulated.sever(|dialer, target| dialer.condition(target, has) != Condition::Up);
        }
        for (dialer, target, switch) in &self.switches {
            let condition = dialer.condition(*target, has);
            switch.send_if_modified(|old| std::mem::replace(old, condition) != condition);
        }
    }

    /// The most that the relays were late for want of a processor since the last call, if there are any.
    pub fn take_lag_ms(&self) -> Option<u64> {
        (!self.switches.is_empty()).then(|| self.lag_ms.swap(0, Relaxed))
    }

    /// The network as `dialer` must see it.
    pub fn route(&mut self, folder: &NetworkFolder, dialer: Dialer) -> Result<NetworkFolder> {
        let mut folder = folder.clone();
        for (endpoint, id) in folder.peers.validators.iter_mut().zip(0..) {
            *endpoint = self.endpoint(dialer, Node::Validator(id), endpoint)?;
        }
        for (url, index) in folder.peers.gateways.iter_mut().zip(0..) {
            let endpoint = url
                .strip_prefix("http://")
                .context("the lab's gateways speak plain HTTP")?;
            *url = format!(
                "http://{}",
                self.endpoint(dialer, Node::Gateway(index), endpoint)?
            );
        }
        Ok(folder)
    }

    /// Where `dialer` must connect, to reach the port of `target` that is at `real`.
    pub fn endpoint(&mut self, dialer: Dialer, target: Node, real: &str) -> Result<String> {
        if let Some(emulated) = &self.emulated {
            return Ok(emulated.endpoint(dialer, target, real));
        }
        let delay = self
            .wide_area
            .as_ref()
            .map_or(Duration::ZERO, |area| area.delay(dialer, target));
        let can_break = |&(struck, planned): &(Node, Fault)| {
            dialer.condition(target, |node, fault| (node, fault) == (struck, planned))
                != Condition::Up
        };
        if dialer == Dialer::Node(target)
            || (delay.is_zero() && !self.planned.iter().any(can_break))
        {
            return Ok(real.to_owned());
        }

        let (switch, condition) = watch::channel(Condition::Up);
        self.switches.push((dialer, target, switch));
        let source = self.wide_area.is_some().then(|| dialer.address());
        let path = Path {
            target: real.to_owned(),
            source,
            delay,
            condition,
        };

        let runtime = self.runtime.as_ref().expect("it is taken only by `drop`");
        let _inside = runtime.enter();
        let listener = listen().context("starting a relay")?;
        let address = listener.local_addr()?;
        runtime.spawn(path.serve(listener));
        Ok(address.to_string())
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        // To wait for its threads is not allowed inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn listen() -> std::io::Result<TcpListener> {
    /// Enough for all the readers that dial at once when a fault ends.
    const BACKLOG: u32 = 4096;
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    socket.listen(BACKLOG)
}

async fn measure_lag(worst_ms: Arc<AtomicU64>) {
    const PERIOD: Duration = Duration::from_millis(20);
    loop {
        let began = Instant::now();
        tokio::time::sleep(PERIOD).await;
        worst_ms.fetch_max(
            began.elapsed().saturating_sub(PERIOD).as_millis() as u64,
            Relaxed,
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_keeps_each_side_whole_with_its_clients() {
        let west = [Node::Validator(0), Node::Validator(1), Node::Gateway(0)];
        let condition = |dialer: Dialer, target| {
            dialer.condition(target, |node, fault| {
                fault == Fault::Partition && west.contains(&node)
            })
        };
        assert_eq!(
            condition(Dialer::Node(Node::Validator(0)), Node::Validator(1)),
            Condition::Up
        );
        assert_eq!(
            condition(Dialer::Node(Node::Validator(2)), Node::Validator(3)),
            Condition::Up
        );
        assert_eq!(
            condition(Dialer::Node(Node::Validator(2)), Node::Validator(1)),
            Condition::Stalled
        );
        assert_eq!(
            condition(Dialer::Node(Node::Gateway(0)), Node::Gateway(1)),
            Condition::Stalled
        );
        assert_eq!(
            condition(Dialer::Clients(0), Node::Gateway(0)),
            Condition::Up
        );
        assert_eq!(
            condition(Dialer::Clients(0), Node::Gateway(1)),
            Condition::Stalled
        );
    }
}
