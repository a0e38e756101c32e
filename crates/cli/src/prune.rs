//! `lantern prune`: drops old receipts from the wallet's folder, where they take most of the room.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::{Incomplete, Output},
};
use anyhow::{Result, ensure};
use lantern_client::Pruned;
use serde_json::json;
use std::time::Duration;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(clap::Args)]
pub struct Args {
    /// Keep the receipts of what was sent in this many days
    #[arg(long, default_value_t = 30)]
    keep_days: u32,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let wallet = args.wallet.open(args.client.connect()?)?;
    ensure!(
        wallet.client().history().is_some(),
        "with no indexer, these receipts may be the only copies, so nothing was dropped; name one with --indexer"
    );

    let Pruned { dropped, kept } = wallet.prune(DAY * args.keep_days).await?;
    out.print(
        &json!({ "dropped": dropped, "kept": kept }),
        format!("Dropped {dropped} receipts. The payments and their ids are kept, and `lantern receipt` asks an indexer."),
    );
    ensure!(
        kept == 0,
        Incomplete(format!(
            "{kept} old receipts were kept: no indexer showed them, so these may be the only copies"
        ))
    );
    Ok(())
}
