//! `lantern merchant`: the service that a shop runs to take payments.

use crate::{
    options::{FolderOptions, cannot_write, passphrase, with_tokens},
    output::Output,
};
use anyhow::{Context as _, Result};
use lantern_client::{Client, KeyFile, Wallet};
use lantern_merchant::{Config, Endpoint, Merchant};
use lantern_net::NetworkFolder;
use lantern_protocol::Address;
use serde_json::json;
use std::{
    fs::File,
    io::Write as _,
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt as _,
    path::{Path, PathBuf, absolute},
    time::Duration,
};
use tokio::net::TcpListener;

#[derive(clap::Args)]
pub struct Args {
    /// The service's settings
    #[arg(
        long,
        global = true,
        default_value = "merchant.toml",
        value_name = "FILE"
    )]
    config: PathBuf,
    /// Read the wallet's passphrase from this file, rather than ask for it
    #[arg(long, env = "LANTERN_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the settings, with a new API key and webhook secret
    Init(Init),
}

#[derive(clap::Args)]
struct Init {
    /// The shop's name, as payers see it
    #[arg(long)]
    name: String,
    /// The wallet that is paid, and that sends refunds
    #[arg(long, value_name = "FOLDER", required_unless_present = "account")]
    wallet: Option<PathBuf>,
    /// The address that is paid, for a service that holds no key and cannot refund
    #[arg(long, value_name = "ADDRESS", conflicts_with = "wallet")]
    account: Option<Address>,
    /// Where to send events
    #[arg(long, value_name = "URL")]
    webhook: Option<String>,
    /// A SQLite file, or a postgres:// URL [default: merchant.db]
    #[arg(long)]
    database: Option<String>,
    /// Where to listen
    #[arg(long, default_value = "127.0.0.1:7370")]
    listen: SocketAddr,
    /// All that the account was ever credited, in the smallest unit [default: ask a quorum]
    #[arg(long, value_name = "UNITS")]
    opening_balance: Option<u128>,
    /// How long to keep asking a quorum
    #[arg(
        long,
        env = "LANTERN_TIMEOUT",
        default_value_t = 15,
        value_name = "SECONDS"
    )]
    timeout: u32,
    #[command(flatten)]
    folder: FolderOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    if let Some(Command::Init(init)) = args.command {
        return init.write(&args.config, out).await;
    }
    let config = Config::load(&args.config)?;
    let NetworkFolder { network, peers } = NetworkFolder::load(&config.network)?;
    let client = with_tokens(
        Client::new(network, &peers.gateways)?,
        &config.gateway_tokens,
    )?;
    let wallet = match config
        .wallet
        .as_ref()
        .map(|folder| Wallet::open(folder, client.clone()))
        .transpose()?
    {
        Some(wallet) if wallet.is_locked() => Some(wallet.unlock(&passphrase(
            args.passphrase_file.as_deref(),
            "Passphrase: ",
        )?)?),
        wallet => wallet,
    };
    let listener = TcpListener::bind(config.listen).await;
    let listener =
        listener.with_context(|| format!("cannot listen on {}; change `listen`", config.listen))?;
    let merchant = Merchant::open(config, client, wallet).await?;
    let Config {
        name,
        account,
        public_url,
        ..
    } = merchant.config();
    let prose = format!("{name} takes payments to {account}\nat {public_url}");
    out.print(&json!({ "account": account, "url": public_url }), prose);
    // Any signal may end it: a crash loses nothing, so there is no other way to stop.
    Ok(merchant.clone().serve(listener, merchant.router()).await?)
}

impl Init {
    /// What the account was credited before the shop opened. The service would otherwise report it missing.
    async fn opening_balance(&self, account: Address) -> Result<u128> {
        let NetworkFolder { network, peers } = self.folder.load()?;
        if let Some(given) = self.opening_balance {
            return Ok(given);
        }
        let patience = Duration::from_secs(self.timeout.into());
        let client = Client::new(network, &peers.gateways)?.with_patience(patience);
        let balance = client.read(account).await.context(
            "cannot learn what the account was credited so far; give --opening-balance, which is 0 for a new wallet",
        )?;
        Ok(balance.counters.credited)
    }

    async fn write(self, path: &Path, out: Output) -> Result<()> {
        let of_wallet = self
            .wallet
            .as_deref()
            .map(KeyFile::load)
            .transpose()?
            .map(|file| file.address());
        let account = self
            .account
            .or(of_wallet)
            .expect("clap requires one of the two");
        let opening_balance = self.opening_balance(account).await?;

        let mut config = Config::new(
            self.name,
            absolute(self.folder.network)?,
            account,
            self.listen,
        );
        config.opening_balance = opening_balance;
        config.wallet = self.wallet.map(absolute).transpose()?;
        config.webhook = self.webhook.map(Endpoint::new);
        config.database = self.database.unwrap_or(config.database);
        let text = toml::to_string(&config)?;
        let file = File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path);
        file.and_then(|mut file| file.write_all(text.as_bytes()))
            .with_context(|| cannot_write(path))?;

        let path = path.display();
        let prose = format!(
            "Wrote {path}, with the shop's secrets in it.\nStart the service: lantern merchant --config {path}"
        );
        let secret = config.webhook.map(|endpoint| endpoint.secret);
        out.print(
            &json!({ "url": config.public_url, "api_key": config.api_key, "webhook_secret": secret }),
            prose,
        );
        Ok(())
    }
}
