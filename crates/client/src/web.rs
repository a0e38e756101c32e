//! How every HTTP client here reaches a URL.

use reqwest::{Client, ClientBuilder, Url, redirect::Policy};
use std::net::IpAddr;

/// What decides how a URL is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UrlKind {
    is_tls: bool,
    is_loopback: bool,
}

impl UrlKind {
    /// That of `url`. No name is looked up, so only `localhost` counts as loopback.
    pub fn of(url: &str) -> Self {
        let url = Url::parse(url).ok();
        let host = url.as_ref().and_then(Url::host_str).unwrap_or_default();
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        Self {
            is_loopback: host == "localhost" || address.is_ok_and(|it| it.is_loopback()),
            is_tls: url.is_some_and(|it| it.scheme() == "https"),
        }
    }

    /// Whether a secret may be sent there.
    pub fn is_private(self) -> bool {
        self.is_tls || self.is_loopback
    }

    /// A client that follows no redirect, and uses the proxy that the environment names, except for loopback.
    pub fn client(self) -> ClientBuilder {
        let mut client = Client::builder().redirect(Policy::none());
        if !self.is_tls {
            // Loading the system's roots is slow, and fails where there are none.
            client = client.tls_certs_only([]);
        }
        if self.is_loopback {
            // A proxy would take the address to mean its own machine.
            client = client.no_proxy();
        }
        client
    }
}
