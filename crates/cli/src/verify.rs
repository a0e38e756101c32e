//! `lantern verify`: checks a receipt against the genesis alone, with no connection to anything.

use crate::output::Output;
use anyhow::Context as _;
use lantern_protocol::{Network, Receipt, Verify as _};
use serde_json::json;
use std::{fs, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The receipt, as JSON
    receipt: PathBuf,
    /// The network folder
    #[arg(long)]
    network: PathBuf,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<()> {
    let network = Network::new(serde_json::from_slice(&fs::read(args.network.join("genesis.json"))?)?)?;
    let receipt: Receipt = serde_json::from_slice(&fs::read(args.receipt)?)?;
    receipt.verify(&network).context("this receipt proves nothing")?;
    out.print(&json!({ "valid": true, "transfer": receipt.transfer() }), "The receipt is valid.");
    Ok(())
}
