//! Who can reach a localnet's public servers: this machine alone, or a phone on the same network too.

use anyhow::{Context as _, Result};
use qrcode::{QrCode, render::unicode::Dense1x2};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};

/// An address that is reserved for documentation. Nothing is sent to it: it only makes the kernel choose a route.
const ANYWHERE_ELSE: (Ipv4Addr, u16) = (Ipv4Addr::new(192, 0, 2, 1), 9);

#[derive(Clone, Copy)]
pub struct Reach {
    /// This machine's address, as a browser should use it.
    host: IpAddr,
}

impl Reach {
    /// `phone` is absent for this machine alone, and empty if the address is ours to find.
    pub fn new(phone: Option<Option<Ipv4Addr>>) -> Result<Self> {
        let host = match phone {
            None => Ipv4Addr::LOCALHOST.into(),
            Some(Some(given)) => given.into(),
            Some(None) => own_address().context(
                "cannot find this machine's address; give it, as in --phone=192.168.1.20",
            )?,
        };
        Ok(Self { host })
    }

    pub fn is_public(self) -> bool {
        !self.host.is_loopback()
    }

    /// Where a server that was given the loopback address `local` should listen.
    pub fn listen(self, local: SocketAddr) -> SocketAddr {
        if self.is_public() {
            (Ipv4Addr::UNSPECIFIED, local.port()).into()
        } else {
            local
        }
    }

    /// A server's loopback URL, as a browser should use it.
    pub fn url(self, local: &str) -> String {
        local.replacen("127.0.0.1", &self.host.to_string(), 1)
    }
}

fn own_address() -> std::io::Result<IpAddr> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.connect(ANYWHERE_ELSE)?;
    Ok(socket.local_addr()?.ip())
}

/// `url` as a QR code, for a terminal with a dark background.
pub fn qr_code(url: &str) -> Result<String> {
    Ok(QrCode::new(url)
        .ok()
        .context("the URL is too long for a QR code")?
        .render()
        .dark_color(Dense1x2::Light)
        .light_color(Dense1x2::Dark)
        .build())
}
