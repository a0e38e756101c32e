//! A localnet's demo shop, with its merchant service, a faucet and the browser wallet.

use super::{
    folder::{Folder, opening_balance, take_port},
    reach::{Reach, qr_code},
};
use crate::{
    files::{create_json, read_json},
    output::Output,
};
use anyhow::Result;
use lantern_client::{Client, Wallet};
use lantern_demo::WALLET_PATH;
use lantern_merchant::{Config, Merchant};
use lantern_net::NetworkFolder;
use serde_json::json;
use std::path::PathBuf;
use tokio::net::TcpListener;

#[derive(clap::Args)]
#[group(id = "demo")]
pub struct Args {
    /// Also serve a demo shop, and a faucet of test money
    #[arg(long)]
    shop: bool,
    /// The shop's port. If it is taken, or zero, any free one will do
    #[arg(long, default_value_t = 7369, requires = "shop", value_name = "PORT")]
    shop_port: u16,
    /// Serve the browser wallet beside the shop, from the folder that it was built into
    #[arg(long, requires = "shop", value_name = "FOLDER")]
    browser_wallet: Option<PathBuf>,
}

impl Args {
    pub fn is_wanted(&self) -> bool {
        self.shop
    }
}

/// Gives the shop the keys of its first start, so that open checkouts and the back office outlive a restart.
fn keep_keys(config: &mut Config, folder: &Folder) -> Result<()> {
    let path = folder.path().join("shop-keys.json");
    if !path.exists() {
        create_json(&path, &(&config.api_key, &config.link_key))?;
    }
    (config.api_key, config.link_key) = read_json(&path, "the demo shop's keys")?;
    Ok(())
}

/// Serves the shop, if it was asked for, for as long as the localnet runs.
pub async fn serve(
    args: &Args,
    folder: &Folder,
    network: &NetworkFolder,
    reach: Reach,
    out: Output,
) -> Result<()> {
    if !args.shop {
        return std::future::pending().await;
    }

    let client = Client::new(network.network.clone(), &network.peers.gateways)?;
    let wallet = |name| Wallet::open(&folder.wallet(name), client.clone());
    let shop = wallet("shop")?;
    let faucet = wallet("faucet")?;
    let local = take_port(args.shop_port)?;
    let listen = reach.listen(local);
    let listener = TcpListener::bind(listen).await?;

    let mut config = Config {
        opening_balance: opening_balance("shop").into(),
        indexers: network.peers.indexers.clone(),
        database: folder.path().join("shop.db").display().to_string(),
        // The money is not real, and the folder is all that a local network leaves behind.
        witnesses: Some(folder.path().into()),
        disk_never_goes_back: true,
        public_url: reach.url(&format!("http://{local}")),
        browser_wallet_url: args.browser_wallet.is_some().then(|| WALLET_PATH.into()),
        ..Config::new(
            "Harbor Tea".into(),
            folder.network(),
            shop.address(),
            listen,
        )
    };
    keep_keys(&mut config, folder)?;
    let url = config.public_url.clone();
    let api_key = config.api_key.clone();
    let merchant = Merchant::open(config, client, Some(shop)).await?;
    let for_browsers = |urls: &[String]| Vec::from_iter(urls.iter().map(|url| reach.url(url)));
    let indexers = for_browsers(&network.peers.indexers);
    let site = lantern_demo::router(
        merchant.clone(),
        faucet,
        &for_browsers(&network.peers.gateways),
        &indexers,
        args.browser_wallet.as_deref(),
    );

    let for_phones = if reach.is_public() {
        format!(
            "Or point a phone on this network at this code. Anyone on it can reach the demo.\n\n{}",
            qr_code(&url)?
        )
    } else {
        "To pay with a phone, start this again with --phone.".into()
    };
    out.print(
        &json!({ "shop": url, "api_key": api_key, "explorer": indexers.first() }),
        format!("\nThe shop is open. Buy something at {url}\nIts back office is at {url}/dashboard/ and takes the key {api_key}\n{for_phones}"),
    );
    Ok(merchant.serve(listener, site).await?)
}
