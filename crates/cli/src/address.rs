//! `lantern address`: what a payer needs, as an address or as a payment link.

use crate::{
    options::{FolderOptions, WalletOptions},
    output::Output,
};
use anyhow::{Context as _, Result};
use lantern_client::{PaymentLink, ShopKeys, parse_typed_amount};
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
    /// Sign the link as this shop, such as https://tea.example, with the wallet's key
    #[arg(long, requires = "amount", value_name = "URL")]
    shop: Option<String>,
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
    let amount = Some(parse_typed_amount(&amount, network.genesis().decimals)?);
    let reference = Some(Reference(rand::random()));
    let mut link = PaymentLink {
        recipient,
        amount,
        reference,
        label: args.label,
        ..PaymentLink::default()
    };

    if let Some(shop) = &args.shop {
        let origin = shop.trim_end_matches('/');
        let key = args.wallet.key()?;
        let form = "--shop must be a web address with no path, such as https://tea.example";
        link = link
            .signed(&network, &key, origin, None)
            .ok()
            .context(form)?;
        let keys = json!(ShopKeys {
            link_keys: vec![recipient]
        });
        tracing::info!(
            "wallets believe this once {origin}{} serves {keys} to any origin",
            ShopKeys::PATH
        );
    }

    let link = link.to_uri(&network);
    out.print(
        &json!({ "address": recipient, "reference": reference, "link": link }),
        &link,
    );
    Ok(())
}
