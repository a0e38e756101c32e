//! `lantern join`: makes a wallet's network folder from a gateway's URL.
//!
//! Whoever supplies the genesis chooses the validators, and so could forge any receipt. The gateway is therefore not
//! believed: its genesis must hash to an id that the user got elsewhere.

use crate::{files::create_folder, output::Output};
use anyhow::{Context as _, Result, ensure};
use lantern_client::Client;
use lantern_net::{NetworkFolder, Peers};
use lantern_protocol::{Digest, Network};
use serde_json::json;
use std::{path::PathBuf, time::Duration};

/// Far more than any committee's genesis takes.
const MAX_GENESIS_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The URLs of one or more gateways. The first supplies the genesis
    #[arg(required = true, value_name = "URL")]
    gateways: Vec<String>,
    /// The network's id, from someone whom you trust, and not from the gateway
    #[arg(long)]
    id: Digest,
    /// An indexer, for the account's history; may be repeated
    #[arg(long, value_name = "URL")]
    indexer: Vec<String>,
    /// The network folder to make
    #[arg(
        long,
        env = "LANTERN_NETWORK",
        default_value = "network",
        value_name = "FOLDER"
    )]
    network: PathBuf,
    /// How long to wait for the gateway
    #[arg(
        long,
        env = "LANTERN_TIMEOUT",
        default_value_t = 15,
        value_name = "SECONDS"
    )]
    timeout: u32,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let url = &args.gateways[0];
    let network = fetch(url, Duration::from_secs(args.timeout.into()))
        .await
        .with_context(|| format!("cannot get a genesis from {url}; give a gateway's URL, such as https://gateway.example"))?;
    ensure!(
        network.id() == args.id,
        "{url} serves another network than the one with that id; nothing was saved"
    );
    // Refuses any URL that later commands would.
    Client::new(network.clone(), &args.gateways)?.with_indexers(&args.indexer)?;

    let prose = format!(
        "Joined {}. To use it, set LANTERN_NETWORK={}",
        network.genesis().name,
        std::path::absolute(&args.network)?.display()
    );
    let peers = Peers {
        validators: Vec::new(),
        gateways: args.gateways,
        indexers: args.indexer,
    };
    let folder = NetworkFolder { network, peers };
    create_folder(&args.network, |draft| Ok(folder.save(draft)?))?;
    out.print(
        &json!({ "network": args.id, "folder": args.network }),
        prose,
    );
    Ok(())
}

async fn fetch(url: &str, timeout: Duration) -> Result<Network> {
    let mut response = crate::options::get(url, "/v1/network", timeout).await?;
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        body.extend_from_slice(&chunk);
        ensure!(body.len() <= MAX_GENESIS_BYTES, "the answer is too long");
    }
    // The parser's error would quote the gateway.
    let genesis = serde_json::from_slice(&body).ok();
    Ok(Network::new(
        genesis.context("the answer is not a genesis")?,
    )?)
}
