//! Telling whether a server is on this machine, where one snapshot would hold both it and us.

use std::{
    io,
    net::{IpAddr, SocketAddr, UdpSocket},
};

/// Whether `host` is the folder of a socket file, or leads to an address that this machine has.
pub async fn is_this_machine(host: &str, port: u16) -> io::Result<bool> {
    if host.starts_with('/') {
        return Ok(true);
    }
    let mut addresses = tokio::net::lookup_host((host.trim_matches(['[', ']']), port)).await?;
    Ok(addresses.any(is_ours))
}

/// Whether `address` is this machine's: the kernel would then use it at both ends. No packet is sent.
fn is_ours(address: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    let anywhere: IpAddr = match ip {
        IpAddr::V4(_) => [0; 4].into(),
        IpAddr::V6(_) => [0u8; 16].into(),
    };
    let source = UdpSocket::bind((anywhere, 0)).and_then(|socket| {
        socket.connect((ip, address.port()))?;
        socket.local_addr()
    });
    ip.is_loopback() || ip.is_unspecified() || source.is_ok_and(|source| source.ip() == ip)
}

#[test]
fn every_spelling_of_loopback_is_this_machine() {
    let ours = [
        "127.0.0.1:1",
        "127.8.8.8:1",
        "0.0.0.0:1",
        "[::1]:1",
        "[::ffff:127.0.0.1]:1",
    ];
    assert!(ours.iter().all(|address| is_ours(address.parse().unwrap())));
}
