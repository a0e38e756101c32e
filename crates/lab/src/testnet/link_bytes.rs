//! Counts what a gateway sends each validator, where no emulator sees the packets.
//!
//! The kernel counts each TCP connection's bytes and segments, with those that it sent again, and `ss` shows them. It
//! keeps no such count for UDP. So a gateway that has a UDP socket must count its datagrams itself, in [`DATAGRAM_BYTES`].
//! If it does not, there is no figure, since any would be too low.

use lantern_net::NetworkFolder;
use std::{
    collections::{HashMap, HashSet},
    fs,
    process::Command,
};

/// The gateway's count of the bytes in its datagrams to one validator, with their IP and UDP headers.
const DATAGRAM_BYTES: &str = "lantern_gateway_link_datagram_bytes_total{validator=\"";
/// IPv4 and TCP, with timestamps.
const SEGMENT_HEADERS: u64 = 52;

/// One gateway's counts.
pub struct LinkBytes {
    /// The port at which it dials each validator. No two are the same.
    pub ports: Vec<u16>,
    /// The last reading of each count.
    totals: HashMap<Count, u64>,
}

#[derive(PartialEq, Eq, Hash)]
enum Count {
    Connection { inode: u64 },
    Datagrams { process: u32, validator: usize },
}

/// The lines of `ss` for the UDP sockets of `process`, and for its connections to `ports`. This blocks.
pub fn sockets(process: u32, ports: &[u16]) -> Option<Vec<String>> {
    let inode = |file: fs::DirEntry| {
        let target = fs::read_link(file.path()).ok()?;
        let name = target.to_str()?.strip_prefix("socket:[")?;
        name.strip_suffix(']')?.parse().ok()
    };
    let files = fs::read_dir(format!("/proc/{process}/fd"));
    let own: HashSet<u64> = (files.into_iter().flatten().flatten())
        .filter_map(inode)
        .collect();

    // The kernel applies the filter, so a flood's connections cost little.
    let filter: Vec<_> = ports
        .iter()
        .map(|port| format!("dport = :{port}"))
        .collect();
    let mut lines = Vec::new();
    for (kind, options, filter) in [
        ("tcp", "-tnieOH", Some(filter.join(" or "))),
        ("udp", "-uaneOH", None),
    ] {
        let output = Command::new("ss").arg(options).args(filter).output().ok();
        let table = output.filter(|output| output.status.success())?.stdout;
        for line in String::from_utf8_lossy(&table).lines() {
            if field(line, "ino:").is_some_and(|inode| own.contains(&inode)) {
                lines.push(format!("{kind} {line}"));
            }
        }
    }
    Some(lines)
}

fn field(line: &str, name: &str) -> Option<u64> {
    (line.split_whitespace()).find_map(|word| word.strip_prefix(name)?.parse().ok())
}

/// Whether one of these [`sockets`] is for UDP.
pub fn has_datagrams(sockets: &[String]) -> bool {
    sockets.iter().any(|line| line.starts_with("udp"))
}

impl LinkBytes {
    /// For a gateway that sees the network as `folder`.
    pub fn new(folder: &NetworkFolder) -> Self {
        let endpoints = folder.peers.validators.iter();
        Self {
            ports: endpoints.map(|at| port(at).unwrap_or_default()).collect(),
            totals: HashMap::new(),
        }
    }

    /// What `process` has sent each validator since the last call, given its [`sockets`] and its page of `metrics`.
    pub fn rise(&mut self, process: u32, sockets: &[String], metrics: &str) -> Option<Vec<u64>> {
        let connection = |line: &String| {
            let peer = port(line.split_whitespace().nth(5)?)?;
            let validator = self.ports.iter().position(|&port| port == peer)?;
            let bytes = field(line, "bytes_sent:")? + SEGMENT_HEADERS * field(line, "segs_out:")?;
            let inode = field(line, "ino:")?;
            Some((validator, Count::Connection { inode }, bytes))
        };
        let datagrams = |line: &str| {
            let (validator, bytes) = line.strip_prefix(DATAGRAM_BYTES)?.split_once("\"} ")?;
            let validator = validator.parse().ok()?;
            let count = Count::Datagrams { process, validator };
            Some((validator, count, bytes.parse().ok()?))
        };
        let mut readings: Vec<(usize, Count, u64)> =
            metrics.lines().filter_map(datagrams).collect();
        if readings.is_empty() && has_datagrams(sockets) {
            return None;
        }
        readings.extend(sockets.iter().filter_map(connection));

        let mut sent = vec![0; self.ports.len()];
        for (validator, count, total) in readings {
            let before = self.totals.insert(count, total).unwrap_or(0);
            *sent.get_mut(validator)? += total.saturating_sub(before);
        }
        Some(sent)
    }
}

fn port(endpoint: &str) -> Option<u16> {
    endpoint.rsplit_once(':')?.1.parse().ok()
}

#[test]
fn datagrams_are_added_to_segments_and_uncounted_ones_void_the_figure() {
    let mut bytes = LinkBytes {
        ports: vec![7400, 7402],
        totals: HashMap::new(),
    };
    let tcp = |sent| format!("tcp ESTAB 0 0 [::1]:9 [::1]:7402 ino:5 bytes_sent:{sent} segs_out:2");
    assert_eq!(bytes.rise(1, &[tcp(1_000)], ""), Some(vec![0, 1_104]));

    let both = [tcp(1_500), "udp UNCONN 0 0 *:9 *:* ino:6".into()];
    assert_eq!(bytes.rise(1, &both, ""), None);
    let metrics = format!("{DATAGRAM_BYTES}0\"}} 30\n{DATAGRAM_BYTES}1\"}} 70\n");
    assert_eq!(bytes.rise(1, &both, &metrics), Some(vec![30, 570]));
}
