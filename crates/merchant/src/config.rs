//! `merchant.toml`. It holds secrets, so it has no `Debug`.

use crate::{Endpoint, Error, links::LinkKey};
use lantern_protocol::{Address, decimal};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io::ErrorKind,
    net::{IpAddr, SocketAddr},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

/// Read and write for the file's owner, and nothing for anyone else.
const OWNER_ONLY: u32 = 0o600;

/// How one shop's service is set up. Paths are relative to the file.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The shop's name, as payers see it.
    pub name: String,
    /// The network folder.
    pub network: PathBuf,
    /// The account that is paid.
    pub account: Address,
    /// What the account had been credited when the books were opened, and any sum since given up as missing.
    #[serde(default, with = "decimal")]
    pub opening_balance: u128,
    /// Payments smaller than this many units may be dust. By default, the network's reserve.
    pub dust_below: Option<u64>,
    /// The account's wallet, for refunds.
    pub wallet: Option<PathBuf>,
    /// Where to listen.
    pub listen: SocketAddr,
    /// Where payers reach that.
    pub public_url: String,
    /// Proxies whose `X-Forwarded-For` is believed.
    #[serde(default)]
    pub proxies: Vec<IpAddr>,
    /// A browser wallet for the checkout page to offer.
    pub browser_wallet_url: Option<String>,
    /// The secret that signs payment links, so that wallets show `public_url` as the shop's name. It moves no money.
    pub link_key: Option<LinkKey>,
    /// The secret that the shop's requests carry.
    pub api_key: String,
    /// A SQLite file, or a `postgres://` URL.
    pub database: String,
    /// Where to send events.
    pub webhook: Option<Endpoint>,
    /// The bearer token for each gateway that gave this shop one, by its URL.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub gateway_tokens: BTreeMap<String, String>,
}

impl Config {
    /// The defaults, with a new API key.
    pub fn new(name: String, network: PathBuf, account: Address, listen: SocketAddr) -> Self {
        Self {
            name,
            network,
            account,
            opening_balance: 0,
            dust_below: None,
            wallet: None,
            listen,
            public_url: format!("http://{listen}"),
            proxies: Vec::new(),
            browser_wallet_url: None,
            link_key: Some(LinkKey::generate()),
            api_key: format!("key_{}", hex::encode(rand::random::<[u8; 24]>())),
            database: "merchant.db".into(),
            webhook: None,
            gateway_tokens: BTreeMap::new(),
        }
    }

    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let setup = |error: &str| Error::Setup(format!("Cannot use {}: {error}.", path.display()));
        let text = std::fs::read_to_string(path)
            .map_err(|error| setup(&format!("{error}. `lantern merchant init` writes one")))?;
        // The whole error would quote a line, which may be a secret.
        let mut config: Self = toml::from_str(&text).map_err(|error| setup(error.message()))?;
        let folder = path.parent().unwrap_or(path);
        config.network = folder.join(config.network);
        config.wallet = config.wallet.map(|wallet| folder.join(wallet));
        if !config.is_postgres() {
            config.database = folder.join(config.database).display().to_string();
        }
        Ok(config)
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        if self.api_key.len() < 24 {
            return Err(Error::Setup(
                "The `api_key` could be guessed. Use 24 characters or more.".into(),
            ));
        }
        Ok(())
    }

    /// Creates a SQLite database that only its owner can read, or makes an existing one so. It lists who
    /// bought what, and the id of an invoice opens its checkout page.
    pub(crate) fn make_database_private(&self) -> Result<(), Error> {
        if self.is_postgres() {
            return Ok(());
        }
        let cannot =
            |error| Error::Setup(format!("Cannot make {} private: {error}.", self.database));

        // Never opened if it exists: closing any descriptor of a file drops all of this process's locks on it.
        match File::options()
            .write(true)
            .create_new(true)
            .mode(OWNER_ONLY)
            .open(&self.database)
        {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(cannot(error)),
            _ => {}
        }

        // SQLite gives new side files the database's mode, but a crash may have left old ones.
        for suffix in ["", "-wal", "-shm"] {
            match fs::set_permissions(
                format!("{}{suffix}", self.database),
                Permissions::from_mode(OWNER_ONLY),
            ) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(cannot(error)),
                _ => {}
            }
        }
        Ok(())
    }

    pub(crate) fn database_url(&self) -> String {
        if self.is_postgres() {
            return self.database.clone();
        }
        let escape = |byte: u8| {
            if byte == b'/' {
                "/".into()
            } else {
                format!("%{byte:02x}")
            }
        };
        format!(
            "sqlite:{}?mode=rwc",
            self.database.bytes().map(escape).collect::<String>()
        )
    }

    fn is_postgres(&self) -> bool {
        self.database.starts_with("postgres://") || self.database.starts_with("postgresql://")
    }
}
