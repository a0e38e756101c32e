//! What many commands share: which network, which wallet, and how secrets get in.
//!
//! A secret comes from the terminal, from standard input or from a file. It is never an argument, which
//! other users of the machine could read.

use anyhow::{Context as _, Result};
use lantern_client::{Client, KeyFile, Wallet};
use lantern_net::NetworkFolder;
use lantern_protocol::{Address, Network};
use serde::de::DeserializeOwned;
use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};
use zeroize::Zeroizing;

const NO_NETWORK: &str =
    "cannot read the network folder; name it with --network, or start `lantern localnet`";

#[derive(clap::Args)]
pub struct FolderOptions {
    /// The network folder, which holds genesis.json
    #[arg(long, env = "LANTERN_NETWORK", default_value = "localnet/network", value_name = "FOLDER")]
    pub network: PathBuf,
}

impl FolderOptions {
    pub fn load(&self) -> Result<NetworkFolder> {
        NetworkFolder::load(&self.network).context(NO_NETWORK)
    }

    pub fn genesis(&self) -> Result<Network> {
        NetworkFolder::load_genesis(&self.network).context(NO_NETWORK)
    }
}

#[derive(clap::Args)]
pub struct ClientOptions {
    #[command(flatten)]
    folder: FolderOptions,
    /// A gateway to use in place of those in peers.toml; may be repeated
    #[arg(long, value_name = "URL")]
    gateway: Vec<String>,
    /// Speak to the validators, with no gateway
    #[arg(long, conflicts_with = "gateway")]
    direct: bool,
    /// How long to keep trying
    #[arg(long, env = "LANTERN_TIMEOUT", default_value_t = 15, value_name = "SECONDS")]
    timeout: u32,
}

impl ClientOptions {
    pub fn connect(&self) -> Result<Client> {
        let client = if self.direct {
            Client::direct(&self.folder.network)?
        } else if self.gateway.is_empty() {
            let NetworkFolder { network, peers } = self.folder.load()?;
            Client::new(network, &peers.gateways)?
        } else {
            Client::new(self.folder.genesis()?, &self.gateway)?
        };
        Ok(client.with_patience(Duration::from_secs(self.timeout.into())))
    }
}

#[derive(clap::Args)]
pub struct WalletOptions {
    /// The wallet's folder [default: ~/.lantern/wallet]
    #[arg(long, env = "LANTERN_WALLET", value_name = "FOLDER")]
    wallet: Option<PathBuf>,
    /// Read the passphrase from this file, rather than ask for it
    #[arg(long, env = "LANTERN_PASSPHRASE_FILE", value_name = "FILE")]
    pub passphrase_file: Option<PathBuf>,
}

impl WalletOptions {
    pub fn folder(&self) -> PathBuf {
        self.wallet
            .clone()
            .unwrap_or_else(|| std::env::home_dir().unwrap_or_default().join(".lantern/wallet"))
    }

    pub fn key_file(&self) -> Result<KeyFile> {
        Ok(KeyFile::load(&self.folder())?)
    }

    /// `address` if one was given, and otherwise the wallet's.
    pub fn account(&self, address: Option<Address>) -> Result<Address> {
        address.map_or_else(|| Ok(self.key_file()?.address()), Ok)
    }

    /// The wallet, which may not be able to sign.
    pub fn open(&self, client: Client) -> Result<Wallet> {
        Ok(Wallet::open(&self.folder(), client)?)
    }

    pub fn unlock(&self, wallet: Wallet) -> Result<Wallet> {
        if wallet.is_locked() { Ok(wallet.unlock(&self.passphrase("Passphrase: ")?)?) } else { Ok(wallet) }
    }

    pub fn passphrase(&self, prompt: &str) -> Result<Zeroizing<String>> {
        passphrase(self.passphrase_file.as_deref(), prompt)
    }
}

/// Reads a passphrase from `file`, or else asks for it.
pub fn passphrase(file: Option<&Path>, prompt: &str) -> Result<Zeroizing<String>> {
    let Some(path) = file else {
        let typed = rpassword::prompt_password(prompt).map(Zeroizing::new);
        return typed.context("cannot ask for the passphrase; without a terminal, use --passphrase-file");
    };
    let text = Zeroizing::new(fs::read_to_string(path).with_context(|| cannot_read(path))?);
    Ok(Zeroizing::new(text.trim_end_matches(['\r', '\n']).to_owned()))
}

pub fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Reads the JSON file at `path`, which should hold `what`.
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let bytes = fs::read(path).with_context(|| cannot_read(path))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} does not hold {what}", path.display()))
}

pub fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    fs::write(path, serde_json::to_string_pretty(value)? + "\n").with_context(|| cannot_write(path))
}

/// Makes the folder at `path` appear whole or not at all. It must not exist, or be empty.
pub fn create_folder<T>(path: &Path, fill: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let taken = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
    anyhow::ensure!(!taken, "{} is not empty; choose another folder", path.display());
    let parent = std::path::absolute(path)?.with_file_name("");
    let draft = fs::create_dir_all(&parent)
        .and_then(|()| tempfile::Builder::new().prefix(".lantern-draft-").tempdir_in(&parent))
        .with_context(|| cannot_write(path))?;
    let result = fill(draft.path())?;
    fs::rename(draft.path(), path).with_context(|| cannot_write(path))?;
    Ok(result)
}
