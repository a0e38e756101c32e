//! Where a trusted proxy calls from.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use std::{net::IpAddr, str::FromStr};

/// An address, or a range such as `10.0.8.0/22`, since a cloud's balancer calls from changing ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Proxy(IpNet);

impl Proxy {
    pub(crate) fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address.to_canonical())
    }
}

impl From<IpAddr> for Proxy {
    fn from(address: IpAddr) -> Self {
        Self(address.to_canonical().into())
    }
}

impl FromStr for Proxy {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match (text.parse::<IpAddr>(), text.parse::<IpNet>()) {
            (Ok(address), _) => Ok(address.into()),
            (_, Ok(range)) if range.prefix_len() > 0 => Ok(Self(range)),
            (_, Ok(_)) => Err("if everyone is a proxy, each client chooses whom it counts as"),
            _ => Err("a proxy is an IP address, or a range such as 10.0.8.0/22"),
        }
    }
}

impl TryFrom<String> for Proxy {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Proxy> for String {
    fn from(Proxy(range): Proxy) -> Self {
        match range.prefix_len() == range.max_prefix_len() {
            true => range.addr().to_string(),
            false => range.to_string(),
        }
    }
}

/// Bug Z3115.
#[test]
fn a_proxy_is_an_address_or_a_range_but_not_everyone() {
    let has = |proxy: &str, address: &str| {
        (proxy.parse::<Proxy>().unwrap()).contains(address.parse().unwrap())
    };
    assert!(has("10.0.8.0/22", "10.0.11.9") && has("10.0.8.0/22", "::ffff:10.0.8.1"));
    assert!(has("::ffff:10.0.0.1", "10.0.0.1") && has("fd00::/8", "fd01::1"));
    assert!(!has("10.0.8.0/22", "10.0.12.0") && !has("10.0.0.1", "10.0.0.2"));
    for text in ["0.0.0.0/0", "::/0", "10.0.0.0/33", "proxy.example"] {
        assert!(text.parse::<Proxy>().is_err(), "{text}");
    }
}
