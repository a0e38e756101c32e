//! `lantern short-keys`: saves the keys with which short receipts verify offline.

use crate::{
    files::{read_json, write_json},
    options::ClientOptions,
    output::Output,
};
use anyhow::{Context as _, Result};
use lantern_client::short::{KeyList, ShortKeys};
use lantern_protocol::Network;
use serde_json::json;
use std::path::Path;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let client = args.client.connect()?;
    let (network, folder) = (client.network(), args.client.network_folder());
    let mut keys = saved(network, folder)?;
    client.learn_short_keys(&mut keys).await?;
    let path = folder.join(KeyList::FILE);
    write_json(&path, &keys.list())?;

    let (seats, size) = (keys.seats_in_office(network), network.size());
    let mut prose = format!(
        "{} has the keys of {seats} of the {size} validators.",
        path.display()
    );
    if seats < size {
        prose += " Run this again when the others are back: what they sign cannot be checked yet.";
    }
    out.print(&json!({ "validators": seats, "file": path }), prose);
    Ok(())
}

/// The keys in the network `folder`, checked. There are none until some are saved.
pub fn saved(network: &Network, folder: &Path) -> Result<ShortKeys> {
    let (mut keys, path) = (ShortKeys::default(), folder.join(KeyList::FILE));
    if path.exists() {
        keys.learn_all(network, &read_json(&path, "a list of short keys")?)
            .with_context(|| format!("remove {}, and run `lantern short-keys`", path.display()))?;
    }
    Ok(keys)
}
