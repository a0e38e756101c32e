//! `lantern thaw`: ends a contest, takes back what nothing can claim, and says what stays held.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::Output,
    prose,
};
use anyhow::Result;
use lantern_client::Thaw;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// Move to a new lane even with no contest, so that what a lost device signed and no validator holds can never be
    /// paid. This costs the network's reserve. Stop every other device first
    #[arg(long)]
    lost_device: bool,
    /// Try another lane, though two have failed. Each try may hold more money
    #[arg(long)]
    again: bool,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let wallet = args.wallet.open(args.client.connect()?)?;
    let wallet = args.wallet.unlock(wallet)?;
    let asked = Thaw {
        after_lost_device: args.lost_device,
        again: args.again,
    };
    let holds = wallet.thaw(asked).await?;

    let lane = wallet.lane();
    let mut text = format!("This account can send. It is in lane {lane}.");
    text += &prose::holds(wallet.client().network(), &holds);
    let held: u128 = holds.iter().map(|hold| hold.amount).sum();
    let value = json!({ "lane": lane, "held": held.to_string(), "holds": holds });
    out.print(&value, text);
    Ok(())
}
