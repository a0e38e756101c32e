//! `lantern thaw`: ends a contest, takes back what nothing can claim, and says what stays held.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::Output,
    prose,
};
use anyhow::Result;
use lantern_client::Thaw;
use serde_json::json;

const STILL_WORKS: &str = "Whoever can unlock the lost device can still spend everything. If anyone may, run \
    `lantern move-all --to NEW_FOLDER` now.";

#[derive(clap::Args)]
pub struct Args {
    /// Move to a new lane even with no contest, so that what a lost device signed and no validator holds can never be
    /// paid. This costs the network's reserve. Stop every other device first. It stops no thief: see `move-all`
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
    let warning = args.lost_device.then_some(STILL_WORKS);
    text.extend(warning.map(|it| format!("\n{it}")));
    let held: u128 = holds.iter().map(|hold| hold.amount).sum();
    let value =
        json!({ "lane": lane, "held": held.to_string(), "holds": holds, "warning": warning });
    out.print(&value, text);
    Ok(())
}
