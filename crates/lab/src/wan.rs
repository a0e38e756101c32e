//! A wide area on one machine, at the level of packets: delay, loss and bottlenecks, for TCP and UDP alike.
//!
//! Each *host* is a network namespace whose only way out is a TUN device. The lab carries packets between the devices, so
//! the kernel's own congestion control meets the delay and the loss. The lab is in such a namespace too, so nothing
//! here can reach the machine's real network, and the kernel takes it all down however the lab ends.
//!
//! Host `i` is number `i + 1` in 10.40.0.0/16. On that subnet the lab is an observer, whose packets are neither delayed
//! nor lost. Each region has one more subnet, with the same numbers, on which the lab is a client in that region.

mod carrier;
mod impairments;
mod namespace;

pub use impairments::Impairments;
pub use namespace::{Namespace, isolate};

use crate::report::round;
use anyhow::Result;
use carrier::{Fabric, Port};
use serde::Serialize;
use std::{
    collections::HashSet,
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// The second byte of the hosts' own subnet. The regions' subnets follow it.
const SUBNET: u8 = 40;
/// The lab's number in every subnet.
const LAB: u16 = u16::MAX - 1;

/// Where a host is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Region {
    East,
    West,
    Europe,
    Asia,
}

/// One end of a packet's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    /// The host with this index.
    Host(usize),
    /// The lab, as the clients in a region.
    Clients(Region),
    /// The lab, as it watches.
    Observer,
}

/// A running emulator. It stops when this is dropped.
pub struct Wan(Arc<Fabric>);

/// What the emulator did, and how well it kept time.
#[derive(Debug, Serialize)]
pub struct Figures {
    packets: u64,
    lost_percent: f64,
    overflowed_percent: f64,
    late_percent: f64,
    latest_ms: f64,
    unread: u64,
    /// Whether it was so short of processor time that the run says nothing about speed.
    overloaded: bool,
}

impl Region {
    /// All four.
    pub const ALL: [Self; 4] = [Self::East, Self::West, Self::Europe, Self::Asia];

    /// How long a packet takes to `other`.
    fn delay(self, other: Self) -> Duration {
        const ROUND_TRIP_MS: [[u64; 4]; 4] = [
            [1, 65, 80, 160],
            [65, 1, 140, 110],
            [80, 140, 1, 220],
            [160, 110, 220, 1],
        ];
        Duration::from_millis(ROUND_TRIP_MS[self as usize][other as usize]) / 2
    }
}

/// The address of `host`: for the `clients` in a region, or else its own.
pub fn address(host: usize, clients: Option<Region>) -> Ipv4Addr {
    numbered(host as u16 + 1, clients)
}

fn numbered(number: u16, clients: Option<Region>) -> Ipv4Addr {
    let [high, low] = number.to_be_bytes();
    let subnet = SUBNET + clients.map_or(0, |region| region as u8 + 1);
    Ipv4Addr::new(10, subnet, high, low)
}

/// The addresses that have `number`: one in each subnet.
fn addresses(number: u16) -> Vec<Ipv4Addr> {
    let subnets = [None].into_iter().chain(Region::ALL.map(Some));
    subnets.map(|clients| numbered(number, clients)).collect()
}

impl End {
    /// Who has `address`, among so many `hosts`.
    fn at(address: [u8; 4], hosts: usize) -> Option<Self> {
        let [10, subnet, high, low] = address else {
            return None;
        };
        let lab = match subnet.checked_sub(SUBNET)? {
            0 => Self::Observer,
            nth => Self::Clients(*Region::ALL.get(usize::from(nth) - 1)?),
        };
        match u16::from_be_bytes([high, low]) {
            LAB => Some(lab),
            number => (usize::from(number).checked_sub(1))
                .filter(|&host| host < hosts)
                .map(Self::Host),
        }
    }
}

impl Wan {
    /// Makes `hosts`, each with a name and a region, and starts to carry their packets. The lab must be [isolated](isolate).
    pub fn start(hosts: &[(String, Region)], impairments: &Impairments, seed: u64) -> Result<Self> {
        let bottlenecks = impairments.bottlenecks(hosts)?;
        let lab = Port::open(Namespace::of_lab()?, &addresses(LAB))?;
        let mut ports = (1..=hosts.len() as u16)
            .map(|number| Port::open(Namespace::create()?, &addresses(number)))
            .collect::<Result<Vec<_>>>()?;
        ports.push(lab);

        let regions = hosts.iter().map(|&(_, region)| region).collect();
        let wan = Self(Arc::new(Fabric::new(ports, regions, bottlenecks)));
        wan.0.start(impairments, seed)?;
        Ok(wan)
    }

    /// The namespace of `host`.
    pub fn namespace(&self, host: usize) -> Namespace {
        self.0.ports[host].namespace.clone()
    }

    /// Where `host` is.
    pub fn region(&self, host: usize) -> Region {
        self.0.regions[host]
    }

    /// From now on, loses every packet from the first of each of `ways` to the second, and mends all other ways.
    pub fn sever(&self, ways: HashSet<(End, End)>) {
        *self.0.severed.write().expect("no holder panics") = ways;
    }

    /// The bytes of all the packets that one host has sent another since the last call, lost or not, with their headers.
    pub fn take_bytes(&self, from: usize, to: usize) -> u64 {
        self.0.bytes[from][to].swap(0, Relaxed)
    }

    /// The figures since the last call.
    pub fn take_figures(&self) -> Result<Figures> {
        let counts = &self.0.counts;
        let dropped = self.0.ports.iter().map(Port::dropped);
        let dropped = dropped.sum::<Result<u64>>()?;
        let unread = dropped - counts.unread.swap(dropped, Relaxed);

        let packets = counts.packets.swap(0, Relaxed);
        let percent = |count: &AtomicU64| {
            round(100.0 * count.swap(0, Relaxed) as f64 / packets.max(1) as f64)
        };
        let late_percent = percent(&counts.late);
        Ok(Figures {
            packets,
            lost_percent: percent(&counts.lost),
            overflowed_percent: percent(&counts.overflowed),
            late_percent,
            latest_ms: round(counts.latest_us.swap(0, Relaxed) as f64 / 1e3),
            unread,
            overloaded: late_percent > 1.0 || unread > 0,
        })
    }
}

impl Drop for Wan {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}
