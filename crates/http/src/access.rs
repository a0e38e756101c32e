//! Who a request is from, and whose budget pays for it.

use crate::{Limits, Refusal, unsent::Fresh};
use axum::http::{HeaderMap, header::AUTHORIZATION};
use lantern_net::{Budget, Identity, Places};
use lantern_protocol::{Address, Digest};
use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};
use tokio_util::sync::CancellationToken;

/// One address may hold one part in this many of the strangers' bytes.
const SHARES: usize = 4;

/// How many requests of one class may wait for room. Each holds its headers meanwhile.
pub(crate) const MAX_WAITING: usize = 1_024;

/// How many long answers of one class may wait for room. Each holds what it is to be made from meanwhile.
const MAX_UNMADE: usize = 32;

/// How many WebSockets of one class get frequent pings. If all did, idle ones could keep a few cores busy.
const MAX_HEARTBEATS: usize = 1_024;

/// Set in the number of every client that has no token.
const STRANGER: u64 = 1 << 63;

/// The clients and proxies that a server knows. By default there are none.
#[derive(Clone, Debug, Default)]
pub struct Access {
    /// The one at each index is [`Caller::client`](crate::Caller::client) of that number. If there are none,
    /// `Authorization` is left to the router.
    pub tokens: Vec<Token>,
    /// The addresses whose `X-Forwarded-For` is believed.
    pub proxies: Vec<crate::Proxy>,
}

/// A client that sends `Authorization: Bearer TOKEN`.
#[derive(Clone, Copy, Debug)]
pub struct Token {
    /// The SHA-256 of the token's text.
    pub hash: Digest,
    /// How many strangers' shares of memory it gets.
    pub weight: u32,
}

/// Callers who share a budget: all strangers, or the holder of one token.
pub(crate) struct Class {
    pub requests: ClassBudget,
    pub sockets: ClassBudget,
    /// For requests that wait for room in the budget.
    pub waiting: Places,
    /// For long answers that wait for room, before they are made.
    pub unmade: Places,
    /// For streamed answers, such as feeds.
    pub streams: Places,
    /// For WebSockets that get frequent pings.
    pub heartbeats: Places,
}

impl Class {
    fn new(limits: &Limits, total: usize, share: usize) -> Arc<Self> {
        Arc::new(Self {
            requests: ClassBudget::new(total, share),
            sockets: ClassBudget::new(total / 2, share / 2),
            waiting: Places::new(MAX_WAITING),
            unmade: Places::new(MAX_UNMADE),
            streams: Places::new(limits.connections / 2),
            heartbeats: Places::new(MAX_HEARTBEATS),
        })
    }
}

/// A budget, and its limits.
#[derive(Clone)]
pub(crate) struct ClassBudget {
    pub budget: Budget,
    pub fresh: Fresh,
    total: usize,
    share: usize,
}

impl ClassBudget {
    fn new(total: usize, share: usize) -> Self {
        Self {
            budget: Budget::new(total, share),
            fresh: Fresh::default(),
            total,
            share,
        }
    }

    /// Whether `identity` or its class is well past its limit. Only answers can cause that, since
    /// they exist already and are charged without waiting. So a client that merely fills a share
    /// with requests cannot get others at its address treated as overdrawn.
    pub fn is_overdrawn(&self, identity: Identity) -> bool {
        self.budget.held_by(identity) > self.share + self.share / 2
            || self.budget.held() > self.total + self.total / 4
    }

    /// Whether the class is so far past its limit that it cannot wait to see who reads.
    pub fn is_spent(&self) -> bool {
        self.budget.held() > 2 * self.total
    }
}

/// Whom a request is charged to.
#[derive(Clone)]
pub(crate) struct Payer {
    pub class: Arc<Class>,
    pub identity: Identity,
    pub client: u64,
    /// Cancelled when its token no longer stands for `client`. A stranger has none.
    lapse: Option<CancellationToken>,
}

impl Payer {
    pub fn has_token(&self) -> bool {
        self.client & STRANGER == 0
    }

    /// Ends when its token is revoked, or gets another number.
    pub async fn lapsed(&self) {
        match &self.lapse {
            Some(lapse) => lapse.cancelled().await,
            None => std::future::pending().await,
        }
    }
}

pub(crate) struct Directory {
    strangers: Arc<Class>,
    tokens: HashMap<Digest, Payer>,
    proxies: Vec<crate::Proxy>,
}

impl Directory {
    pub fn new(limits: &Limits, access: &Access) -> Self {
        let share = limits.bytes / SHARES;
        let payer = |(token, client): (&Token, u64)| {
            let bytes = share
                .saturating_mul(token.weight as usize)
                .min(usize::MAX / 2);
            let identity = Identity::key(Address(token.hash.0));
            (
                token.hash,
                Payer {
                    class: Class::new(limits, bytes, bytes),
                    identity,
                    client,
                    lapse: Some(CancellationToken::new()),
                },
            )
        };
        Self {
            strangers: Class::new(limits, limits.bytes, share),
            tokens: access.tokens.iter().zip(0..).map(payer).collect(),
            proxies: access.proxies.clone(),
        }
    }

    /// Knows `access` from now on. Whoever keeps a budget of the same size is still charged for what they hold.
    pub fn replace(&mut self, limits: &Limits, access: &Access) {
        let old = std::mem::replace(self, Self::new(limits, access));
        self.strangers = old.strangers;
        for (hash, before) in old.tokens {
            let mut lapse = before.lapse;
            if let Some(now) = self.tokens.get_mut(&hash) {
                if now.class.requests.total == before.class.requests.total {
                    now.class = before.class;
                }
                if now.client == before.client {
                    now.lapse = lapse.take();
                }
            }
            lapse.inspect(CancellationToken::cancel);
        }
    }

    pub fn knows_anyone(&self) -> bool {
        !self.tokens.is_empty() || !self.proxies.is_empty()
    }

    pub fn is_proxy(&self, address: IpAddr) -> bool {
        self.proxies.iter().any(|proxy| proxy.contains(address))
    }

    /// The holder of the request's token, if it has one.
    pub fn by_token(&self, headers: &HeaderMap) -> Result<Option<Payer>, Refusal> {
        let Some(header) = headers
            .get(AUTHORIZATION)
            .filter(|_| !self.tokens.is_empty())
        else {
            return Ok(None);
        };
        let Some((scheme, token)) = header.to_str().unwrap_or_default().split_once(' ') else {
            return Ok(None);
        };
        if !scheme.eq_ignore_ascii_case("bearer") {
            return Ok(None);
        }

        // What is looked up is a hash, so the time that this takes tells nothing of any token.
        let payer = self.tokens.get(&Digest::of(&[token.trim().as_bytes()]));
        payer.cloned().map(Some).ok_or(Refusal::UnknownToken)
    }

    /// The stranger who sent a request from `peer`, on the connection with this number.
    pub fn by_address(&self, peer: IpAddr, connection: u64, headers: &HeaderMap) -> Payer {
        let address = self.origin(peer, headers);
        let identity = Identity::address(address);

        // Many clients share a loopback or a proxy's address, so each connection counts as a client
        // of its own. Memory is still charged to the address. Any other must have one number at all of an operator's
        // gateways, since they pass transfers to each other, and a second number would be a second line in the queue.
        let is_shared = address.to_canonical().is_loopback() || self.is_proxy(address);
        let client = if is_shared {
            connection
        } else {
            identity.number()
        };
        Payer {
            class: self.strangers.clone(),
            identity,
            client: client | STRANGER,
            lapse: None,
        }
    }

    /// Each proxy appends the address that it heard from. So the list is read from its end, and only as far as
    /// trusted proxies wrote it: a client can begin it with anything.
    fn origin(&self, peer: IpAddr, headers: &HeaderMap) -> IpAddr {
        let lines = headers.get_all("x-forwarded-for").iter().rev();
        let mut hops = lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b','));

        let mut address = peer;
        while self.is_proxy(address)
            && let Some(earlier) = hops.next().and_then(parse_hop)
        {
            address = earlier;
        }
        address
    }
}

/// Some proxies write the port too.
fn parse_hop(hop: &[u8]) -> Option<IpAddr> {
    let hop = std::str::from_utf8(hop).ok()?.trim();
    hop.parse()
        .ok()
        .or_else(|| hop.parse().ok().map(|address: SocketAddr| address.ip()))
}

#[test]
fn a_forwarded_address_is_believed_only_as_far_as_trusted_proxies_wrote_it() {
    let proxies = ["10.0.0.1", "10.0.0.2"]
        .map(|address| address.parse().unwrap())
        .into();
    let directory = Directory::new(
        &Limits::default(),
        &Access {
            proxies,
            ..Access::default()
        },
    );
    let origin = |peer: &str, lines: &[&str]| {
        let mut headers = HeaderMap::new();
        lines
            .iter()
            .for_each(|line| _ = headers.append("x-forwarded-for", line.parse().unwrap()));
        directory
            .origin(peer.parse().unwrap(), &headers)
            .to_string()
    };

    assert_eq!(origin("192.0.2.1", &["198.51.100.1"]), "192.0.2.1");
    assert_eq!(origin("127.0.0.1", &["198.51.100.1"]), "127.0.0.1");
    assert_eq!(
        origin("10.0.0.1", &["198.51.100.1, 192.0.2.1"]),
        "192.0.2.1"
    );
    assert_eq!(
        origin("10.0.0.1", &["198.51.100.1", "192.0.2.1:4711, 10.0.0.2"]),
        "192.0.2.1"
    );
    assert_eq!(origin("10.0.0.1", &["198.51.100.1, nonsense"]), "10.0.0.1");
    assert_eq!(origin("10.0.0.1", &[]), "10.0.0.1");
}

#[test]
fn an_address_is_the_same_client_at_every_server() {
    let client = |peer: &str, connection| {
        let directory = Directory::new(&Limits::default(), &Access::default());
        directory
            .by_address(peer.parse().unwrap(), connection, &HeaderMap::new())
            .client
    };

    assert_eq!(client("192.0.2.1", 1), client("192.0.2.1", 2));
    assert_ne!(client("192.0.2.1", 1), client("192.0.2.2", 1));
}

/// Bug U33.
#[test]
#[should_panic(expected = "it counts as two")]
fn a_client_behind_a_proxy_that_only_passes_the_header_on_cannot_choose_who_it_is() {
    let proxy: IpAddr = "10.0.0.1".parse().unwrap();
    let access = Access {
        proxies: vec![proxy.into()],
        ..Access::default()
    };
    let directory = Directory::new(&Limits::default(), &access);
    let [first, second] = ["192.0.2.1", "192.0.2.2"].map(|claim| {
        let mut headers = HeaderMap::new();
        headers.append("x-forwarded-for", claim.parse().unwrap());
        directory.by_address(proxy, 1, &headers).client
    });
    assert_eq!(first, second, "it counts as two");
}
