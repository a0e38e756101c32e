//! `lantern address`: what a payer needs, as an address or as a payment link.

use crate::{
    options::{FolderOptions, WalletOptions},
    output::Output,
};
use anyhow::Result;
use lantern_client::{PaymentLink, parse_amount};
use lantern_protocol::Reference;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// Make a payment link for this amount, with a new reference
    #[arg(long)]
    amount: Option<String>,
    /// What the link shows the payer
    #[arg(long, requires = "amount")]
    label: Option<String>,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    folder: FolderOptions,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let recipient = args.wallet.key_file()?.address();
    let Some(amount) = args.amount else {
        out.print(&json!({ "address": recipient }), recipient);
        return Ok(());
    };
    let network = args.folder.genesis()?;
    let amount = Some(parse_amount(&amount, network.genesis().decimals)?);
    let reference = Some(Reference(rand::random()));
    let link = PaymentLink {
        recipient,
        amount,
        reference,
        label: args.label,
        ..PaymentLink::default()
    }
    .to_uri(&network);
    out.print(
        &json!({ "address": recipient, "reference": reference, "link": link }),
        &link,
    );
    Ok(())
}
