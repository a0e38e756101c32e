//! `gateway.toml`.

use crate::Settings;
use lantern_http::Proxy;
use lantern_net::{FileError, read_toml, resolve_paths, write_toml};
use lantern_protocol::{Address, Backend, Digest};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    net::SocketAddr,
    path::{Path, PathBuf},
};

/// A gateway's settings. Relative paths are relative to the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network folder.
    pub network: PathBuf,
    /// Where the public API listens.
    pub listen: SocketAddr,
    /// Where metrics are served, if anywhere. Keep it on loopback.
    pub admin: Option<SocketAddr>,
    /// A key that validators' operators can list, to give this gateway priority.
    pub key: Option<PathBuf>,
    /// A folder for the proofs that a validator signed twice. A file that names none gets its unit's folder, or else `evidence`.
    pub evidence: Option<PathBuf>,
    /// Which implementation checks signatures.
    pub signatures: Backend,
    /// The most open connections. Beyond this, the idlest of whoever has the most are closed.
    pub max_connections: usize,
    /// The memory for requests and answers of all clients that have no token. One address may hold a quarter.
    pub request_memory_mib: usize,
    /// Proxies whose `X-Forwarded-For` is believed.
    pub proxies: Vec<Proxy>,
    /// Clients that are known by a token, and not by their address.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub clients: Vec<KnownClient>,
    /// Whether to refuse to start if validators are on other machines, and links to them cannot use BBR.
    pub require_bbr: bool,
    /// Where this operator's other gateways reach this one.
    pub sibling_listen: Option<SocketAddr>,
    /// This operator's other gateways. They share a backlog, so that each transfer waits only once.
    pub siblings: Vec<Sibling>,
    /// Serves the public API over TLS.
    pub tls: Option<Tls>,
    /// Batching, admission and the feed.
    pub tuning: Settings,
}

/// Another gateway of the same operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sibling {
    /// Its `sibling_listen`, as `host:port`.
    pub address: String,
    /// The public half of its `key`.
    pub key: Address,
}

/// A client that sends `Authorization: Bearer TOKEN`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KnownClient {
    /// For the operator.
    pub name: String,
    /// The SHA-256 of the token, so that this file holds no secret.
    pub token_sha256: Digest,
    /// How many addresses it counts for, in the queue and in memory.
    pub weight: u32,
}

impl KnownClient {
    /// A weight beyond this would leave other clients next to nothing.
    pub const MAX_WEIGHT: u32 = 1_000;

    /// A new client, and its token.
    pub fn generate(name: String, weight: u32) -> (Self, String) {
        let token = Digest(lantern_protocol::entropy::fresh()).to_string();
        (
            Self {
                name,
                token_sha256: Digest::of(&[token.as_bytes()]),
                weight,
            },
            token,
        )
    }
}

/// The public API's certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The certificate chain, as PEM.
    pub certificate: PathBuf,
    /// Its private key, as PEM.
    pub key: PathBuf,
}

impl Default for Config {
    fn default() -> Self {
        Self::new("network", ([127, 0, 0, 1], 8080).into())
    }
}

impl Config {
    /// The defaults, for a network folder and an address.
    pub fn new(network: impl Into<PathBuf>, listen: SocketAddr) -> Self {
        Self {
            network: network.into(),
            listen,
            admin: None,
            key: None,
            evidence: None,
            signatures: Backend::default(),
            max_connections: 12_288,
            request_memory_mib: 256,
            proxies: Vec::new(),
            clients: Vec::new(),
            require_bbr: true,
            sibling_listen: None,
            siblings: Vec::new(),
            tls: None,
            tuning: Settings::default(),
        }
    }

    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        let tuning = &config.tuning;
        let interval = tuning.batch_interval_ms.unwrap_or(0);
        let spans = [
            interval,
            tuning.queueing_ms,
            tuning.max_hold_ms,
            tuning.refused_hold_ms,
            tuning.pending_hold_ms,
        ];
        if spans.iter().any(|&span| span > 50_000) {
            return Err(FileError::new(
                path,
                "no time under [tuning] may exceed 50000 ms",
            ));
        }

        if [tuning.max_queue, config.max_connections]
            .iter()
            .any(|count| !(1..=1 << 22).contains(count))
        {
            return Err(FileError::new(
                path,
                "max_queue and max_connections must be from 1 to 4194304",
            ));
        }
        config
            .check_clients()
            .map_err(|problem| FileError::new(path, problem))?;

        if !config.siblings.is_empty() && (config.key.is_none() || config.sibling_listen.is_none())
        {
            return Err(FileError::new(
                path,
                "a gateway with siblings needs key and sibling_listen",
            ));
        }

        // A unit may write only to its own folder.
        let state = std::env::var_os("STATE_DIRECTORY").map(PathBuf::from);
        (config.evidence).get_or_insert(state.unwrap_or("evidence".into()));
        let tls = config.tls.as_mut();
        let (certificate, key) = tls.map(|it| (&mut it.certificate, &mut it.key)).unzip();
        let paths = [
            ("network", Some(&mut config.network)),
            ("key", config.key.as_mut()),
            ("evidence", config.evidence.as_mut()),
            ("tls.certificate", certificate),
            ("tls.key", key),
        ];
        resolve_paths(path, paths).map_err(|why| FileError::new(path, why))?;
        Ok(config)
    }

    fn check_clients(&self) -> Result<(), String> {
        if !(1..=1 << 20).contains(&self.request_memory_mib) {
            return Err("request_memory_mib must be from 1 to 1048576".into());
        }

        let mut hashes = BTreeSet::new();
        for KnownClient {
            name,
            token_sha256,
            weight,
        } in &self.clients
        {
            if !(1..=KnownClient::MAX_WEIGHT).contains(weight) {
                return Err(format!(
                    "the weight of {name:?} must be from 1 to {}",
                    KnownClient::MAX_WEIGHT
                ));
            }
            if !hashes.insert(token_sha256) {
                return Err(format!("{name:?} has the same token as an earlier client"));
            }
        }
        Ok(())
    }

    /// Writes it to `path`.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_toml(path, self)
    }
}
