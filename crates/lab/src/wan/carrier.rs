//! Carries packets between the hosts' devices, and times itself.
//!
//! The devices are dealt out to *lanes*, and the lab has one to itself. A lane has a thread for each
//! direction. One reads what its hosts send and decides each packet's fate. The other holds what they are to receive until
//! it is due. Both work in ticks, since to wake for each packet would cost more than to carry it.

use super::{
    End, Impairments, Namespace, Region,
    impairments::{Losses, Narrows},
    namespace::ip,
};
use anyhow::{Context, Result};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashSet, binary_heap::PeekMut},
    fs,
    mem::take,
    net::Ipv4Addr,
    os::fd::AsFd,
    sync::{
        Arc, RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, Sender, channel},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};
use tun_rs::{DeviceBuilder, SyncDevice};

const MTU: usize = 1_500;
/// A packet waits half of this at each end, on average, which is taken off its delay.
const TICK: Duration = Duration::from_micros(500);
/// A packet that the emulator itself holds up for longer than this counts as late.
const LATE: Duration = Duration::from_millis(5);
/// The most packets that are read from one device before the others have their turn.
const TURN: usize = 256;
/// The settings of `deploy/90-lantern.conf` that each namespace has for itself.
const TCP: [(&str, &str); 3] = [
    ("slow_start_after_idle", "0"),
    ("wmem", "4096 65536 16777216"),
    ("rmem", "4096 131072 33554432"),
];

/// A namespace, and its way out.
pub struct Port {
    pub namespace: Namespace,
    device: SyncDevice,
}

/// What the threads share.
pub struct Fabric {
    /// Each host's, and then the lab's.
    pub ports: Vec<Port>,
    pub regions: Vec<Region>,
    narrows: Vec<Option<Narrows>>,
    pub severed: RwLock<HashSet<(End, End)>>,
    /// What each host has sent each other.
    pub bytes: Vec<Vec<AtomicU64>>,
    pub counts: Counts,
    pub is_over: AtomicBool,
}

/// Counts of packets, other than the observer's.
#[derive(Default)]
pub struct Counts {
    pub packets: AtomicU64,
    pub lost: AtomicU64,
    pub overflowed: AtomicU64,
    pub late: AtomicU64,
    pub latest_us: AtomicU64,
    /// What the devices had dropped when they were last asked.
    pub unread: AtomicU64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due: Instant,
    /// Keeps those in order that are due together.
    number: u64,
    /// The longest that it can have waited to be read. The observer's are not timed.
    waited: Option<Duration>,
    port: usize,
    bytes: Vec<u8>,
}

impl Port {
    /// Gives `namespace` a device with these `addresses`.
    pub fn open(namespace: Namespace, addresses: &[Ipv4Addr]) -> Result<Self> {
        let device = namespace.run(|| {
            let device = DeviceBuilder::new().name("wan").build_sync();
            let device =
                device.context("the emulator is not available here: it needs /dev/net/tun")?;
            device.set_nonblocking(true)?;

            let mut commands = format!("link set wan mtu {MTU} txqueuelen 30000 up\n");
            for address in addresses {
                commands += &format!("address add {address}/16 dev wan\n");
            }
            ip(&commands)?;
            for (name, value) in TCP {
                fs::write(format!("/proc/sys/net/ipv4/tcp_{name}"), value)
                    .context("the emulator is not available here: it must write /proc/sys/net")?;
            }
            Ok(device)
        })?;
        Ok(Self { namespace, device })
    }

    /// How many packets the device has dropped because they were not read in time.
    pub fn dropped(&self) -> Result<u64> {
        const COLUMN: usize = 11;
        let read = || Ok(fs::read_to_string("/proc/thread-self/net/dev")?);
        let table = self.namespace.run(read)?;
        let count = (table.split_once("wan:"))
            .and_then(|(_, row)| row.split_whitespace().nth(COLUMN)?.parse().ok());
        count.context("the kernel does not count a device's dropped packets")
    }
}

impl Fabric {
    pub fn new(ports: Vec<Port>, regions: Vec<Region>, narrows: Vec<Option<Narrows>>) -> Self {
        let row = |_| regions.iter().map(|_| AtomicU64::new(0)).collect();
        Self {
            bytes: regions.iter().map(row).collect(),
            ports,
            regions,
            narrows,
            severed: RwLock::default(),
            counts: Counts::default(),
            is_over: AtomicBool::new(false),
        }
    }

    /// Starts the threads.
    pub fn start(self: &Arc<Self>, impairments: &Impairments, seed: u64) -> Result<()> {
        let (lanes, arrivals): (Vec<_>, Vec<_>) =
            (0..=self.host_lanes()).map(|_| channel()).unzip();
        for (lane, arrivals) in arrivals.into_iter().enumerate() {
            let losses = Losses::new(impairments, seed.rotate_left(8) ^ lane as u64);
            let lanes = lanes.clone();
            self.spawn("wan-read", move |fabric| fabric.read(lane, losses, &lanes))?;
            self.spawn("wan-deliver", move |fabric| fabric.deliver(&arrivals))?;
        }
        Ok(())
    }

    fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Self) + Send + 'static,
    ) -> Result<()> {
        let fabric = self.clone();
        thread::Builder::new().name(name.into()).spawn(move || {
            // A late emulator looks like a slow network, so it goes before what it serves, if it may.
            _ = crate::testnet::run_first();
            work(&fabric);
        })?;
        Ok(())
    }

    /// A batch reaches all of a region's validators at once. With an odd number of lanes, they are in different ones.
    fn host_lanes(&self) -> usize {
        (self.regions.len() / 12).clamp(3, 15) | 1
    }

    fn lane(&self, port: usize) -> usize {
        if port < self.regions.len() {
            port % self.host_lanes()
        } else {
            self.host_lanes()
        }
    }

    /// Reads all that the hosts of `lane` send, and hands what survives to the `lanes` of its receivers.
    fn read(&self, lane: usize, mut losses: Losses, lanes: &[Sender<Vec<Packet>>]) {
        let ports = (0..self.ports.len()).filter(|&port| self.lane(port) == lane);
        let devices: Vec<_> = ports.map(|port| &self.ports[port].device).collect();
        let mut polled: Vec<_> = (devices.iter())
            .map(|device| PollFd::new(device.as_fd(), PollFlags::POLLIN))
            .collect();
        let mut empty_at = vec![Instant::now(); devices.len()];
        let mut outgoing: Vec<Vec<Packet>> = lanes.iter().map(|_| Vec::new()).collect();
        let (mut buffer, mut number) = ([0; MTU], 0);

        while !self.is_over.load(Relaxed) {
            let began = Instant::now();
            if poll(&mut polled, PollTimeout::ZERO).is_err() {
                continue;
            }
            let mut is_behind = false;
            for ((device, polled), empty_at) in devices.iter().zip(&polled).zip(&mut empty_at) {
                let mut count = 0;
                while polled.any() == Some(true)
                    && count < TURN
                    && let Ok(length) = device.recv(&mut buffer)
                {
                    count += 1;
                    number += 1;
                    let bytes = &buffer[..length];
                    if let Some(packet) = self.admit(bytes, number, *empty_at, &mut losses) {
                        outgoing[self.lane(packet.port)].push(packet);
                    }
                }
                if count < TURN {
                    *empty_at = began;
                }
                is_behind |= count == TURN;
            }

            for (packets, lane) in outgoing.iter_mut().zip(lanes) {
                if !packets.is_empty() {
                    // This fails only once the emulator is stopping.
                    _ = lane.send(take(packets));
                }
            }
            if !is_behind {
                sleep(TICK.saturating_sub(began.elapsed()));
            }
        }
    }

    /// Decides when a packet arrives, if ever. Its device was last seen `empty_at` that time.
    fn admit(
        &self,
        bytes: &[u8],
        number: u64,
        empty_at: Instant,
        losses: &mut Losses,
    ) -> Option<Packet> {
        let header: &[u8; 20] = bytes.first_chunk().filter(|header| header[0] >> 4 == 4)?;
        let end = |offset: usize| End::at(*header[offset..].first_chunk()?, self.regions.len());
        let (from, to, now) = (end(12)?, end(16)?, Instant::now());
        let packet = |due, waited| Packet {
            due,
            number,
            waited,
            port: self.port(to),
            bytes: bytes.to_vec(),
        };
        let Some((here, there)) = self.region(from).zip(self.region(to)) else {
            return Some(packet(now, None));
        };

        if let (End::Host(from), End::Host(to)) = (from, to) {
            self.bytes[from][to].fetch_add(bytes.len() as u64, Relaxed);
        }
        if (self.severed.read().expect("no holder panics")).contains(&(from, to)) {
            return None;
        }
        self.counts.packets.fetch_add(1, Relaxed);
        let Some(through) = self.squeeze(from, to, bytes.len(), now) else {
            self.counts.overflowed.fetch_add(1, Relaxed);
            return None;
        };
        if losses.loses((from, to), here == there, now) {
            self.counts.lost.fetch_add(1, Relaxed);
            return None;
        }
        let due = through + here.delay(there).saturating_sub(TICK);
        Some(packet(due, Some(now - empty_at)))
    }

    /// When a packet is through the bottlenecks at both its ends, unless a queue is full.
    fn squeeze(&self, from: End, to: End, bytes: usize, now: Instant) -> Option<Instant> {
        let narrows = |end| self.narrows.get(self.port(end))?.as_ref();
        let outward = narrows(from).map(|link| &link.outward);
        let inward = narrows(to).map(|link| &link.inward);
        (outward.into_iter().chain(inward)).try_fold(now, |at, link| link.pass(bytes, at))
    }

    fn port(&self, end: End) -> usize {
        match end {
            End::Host(host) => host,
            End::Clients(_) | End::Observer => self.regions.len(),
        }
    }

    fn region(&self, end: End) -> Option<Region> {
        match end {
            End::Host(host) => Some(self.regions[host]),
            End::Clients(region) => Some(region),
            End::Observer => None,
        }
    }

    /// Hands each of `arrivals` to its receiver when it is due.
    fn deliver(&self, arrivals: &Receiver<Vec<Packet>>) {
        let mut in_flight = BinaryHeap::new();
        while !self.is_over.load(Relaxed) {
            let began = Instant::now();
            in_flight.extend(arrivals.try_iter().flatten().map(Reverse));
            while let Some(first) = in_flight.peek_mut().filter(|first| first.0.due <= began) {
                let Reverse(packet) = PeekMut::pop(first);
                let is_refused = self.ports[packet.port].device.send(&packet.bytes).is_err();
                if let Some(waited) = packet.waited {
                    let lateness = waited + packet.due.elapsed();
                    (self.counts.latest_us).fetch_max(lateness.as_micros() as u64, Relaxed);
                    if lateness > LATE || is_refused {
                        self.counts.late.fetch_add(1, Relaxed);
                    }
                }
            }
            sleep(TICK.saturating_sub(began.elapsed()));
        }
    }
}
