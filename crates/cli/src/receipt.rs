//! `lantern receipt`: prints a receipt, from the wallet or from the network.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::Output,
};
use anyhow::Result;
use lantern_protocol::{Address, Slot};

#[derive(clap::Args)]
pub struct Args {
    /// The transfer's sequence
    sequence: u64,
    /// Who sent it [default: the wallet]
    #[arg(long, value_name = "ADDRESS")]
    sender: Option<Address>,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let client = args.client.connect()?;
    let slot = Slot {
        sender: args.wallet.account(args.sender)?,
        sequence: args.sequence,
    };
    let held = match args.sender {
        None => {
            args.wallet
                .open(client.clone())?
                .receipt(slot.sequence)
                .await?
        }
        Some(_) => None,
    };
    let receipt = match held {
        Some(receipt) => receipt,
        None => client.receipt(slot).await?.into_inner(),
    };
    out.print(&receipt, serde_json::to_string_pretty(&receipt)?);
    Ok(())
}
