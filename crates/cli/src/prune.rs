//! `lantern prune`: drops old receipts from the wallet's folder, where they take most of the room.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::{Incomplete, Output},
};
use anyhow::{Result, ensure};
use lantern_client::Pruned;
use serde_json::json;
use std::{num::NonZeroUsize, time::Duration};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(clap::Args)]
pub struct Args {
    /// Keep the receipts of what was sent in this many days
    #[arg(long, default_value_t = 30)]
    keep_days: u32,
    /// Drop a receipt that only one indexer shows. If that one loses it, it may be gone for good
    #[arg(long)]
    one_copy: bool,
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

    let indexers = wallet
        .client()
        .history()
        .map_or(0, |it| it.distinct().count());
    ensure!(
        args.one_copy || indexers > 1,
        "one indexer would be left with the only copies, so nothing was dropped; name two with --indexer, or add \
         --one-copy"
    );

    let age = DAY * args.keep_days;
    let Pruned { dropped, kept } = match args.one_copy {
        true => wallet.prune_leaving(age, NonZeroUsize::MIN).await?,
        false => wallet.prune(age).await?,
    };
    out.print(
        &json!({ "dropped": dropped, "kept": kept }),
        format!("Dropped {dropped} receipts. The payments and their ids are kept, and `lantern receipt` asks an indexer."),
    );
    ensure!(
        kept == 0,
        Incomplete(format!(
            "{kept} old receipts were kept: too few indexers showed them"
        ))
    );
    Ok(())
}
