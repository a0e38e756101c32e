//! Ports for the servers of a test network, which may be down for a while and must come back on the same one.
//!
//! The kernel gives outgoing connections their ports from the *ephemeral range*, and would take an idle server's. So
//! ports are chosen outside that range, where there is room. On Linux they are also *held*: a socket that is bound, and
//! does not listen, keeps the kernel from handing its port out, but lets a server bind it with `SO_REUSEADDR`.

use socket2::{Domain, Socket, Type};
use std::{
    io, mem,
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
};

/// Lower ports are likely to be some other service's, and browsers and `fetch` refuse some of them, up to 10,080.
const USABLE: Range<u16> = 10_100..u16::MAX;

/// Linux's default. Other systems' ranges lie within it, or above.
const USUAL_EPHEMERAL: Range<u16> = 32_768..61_000;

/// Among fewer ports than this, several networks would have trouble finding a row of free ones.
const LEAST_CHOICE: usize = 4_000;

/// How many ports are tried before giving up.
const TRIES: usize = 1_000;

/// Finds `count` free ports in a row, holds them until this process ends, and returns the first.
pub fn reserve_ports(count: u16) -> io::Result<u16> {
    let choice = outside(ephemeral_range().unwrap_or(USUAL_EPHEMERAL));
    let firsts = choice.start..choice.end.saturating_sub(count);

    for _ in 0..TRIES.min(firsts.len()) {
        let first = rand::random_range(firsts.clone());
        let sockets: io::Result<Vec<_>> = (first..first + count).map(bind_alone).collect();
        if let Ok(sockets) = sockets {
            sockets.into_iter().for_each(keep);
            return Ok(first);
        }
    }
    Err(io::Error::other(format!(
        "found no {count} free ports in a row"
    )))
}

/// Holds a port that was chosen elsewhere until this process ends, unless it is in use. Says whether it was free.
pub fn hold_port(port: u16) -> bool {
    bind_alone(port).map(keep).is_ok()
}

/// Binds `port` only if no other socket has, so that two processes never hold the same one. Then lets a server share it.
fn bind_alone(port: u16) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
    socket.set_reuse_address(true)?;
    Ok(socket)
}

fn keep(socket: Socket) {
    // Elsewhere a bound socket would shut the server out too.
    if cfg!(target_os = "linux") {
        mem::forget(socket);
    }
}

fn ephemeral_range() -> Option<Range<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text.split_whitespace().map(str::parse::<u16>);
    Some(bounds.next()?.ok()?..bounds.next()?.ok()?.saturating_add(1))
}

/// The usable ports below `ephemeral`, or else those above, or all of them if neither are enough.
fn outside(ephemeral: Range<u16>) -> Range<u16> {
    [USABLE.start..ephemeral.start, ephemeral.end..USABLE.end]
        .into_iter()
        .find(|ports| ports.len() >= LEAST_CHOICE)
        .unwrap_or(USABLE)
}

#[test]
fn ports_are_chosen_outside_the_ephemeral_range_if_there_is_room() {
    assert_eq!(outside(USUAL_EPHEMERAL), 10_100..32_768);
    assert_eq!(outside(16_000..u16::MAX), 10_100..16_000);
    assert_eq!(outside(1_024..61_000), 61_000..u16::MAX);
    assert_eq!(outside(1_024..u16::MAX), USABLE);
}

#[cfg(target_os = "linux")]
#[test]
fn a_reserved_port_is_free_to_its_server_and_to_no_other_reservation() {
    let port = reserve_ports(2).unwrap() + 1;
    for _restart in 0..2 {
        assert!(bind_alone(port).is_err());
        std::net::TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).unwrap();
    }
}

#[test]
fn no_port_is_chosen_that_browsers_refuse() {
    for ephemeral in [USUAL_EPHEMERAL, 16_000..u16::MAX, 1_024..u16::MAX] {
        assert!(outside(ephemeral).start > 10_080);
    }
}
