//! `lantern history`: what the wallet has sent, and the receipts of what it was paid.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::Output,
    prose,
};
use anyhow::Result;
use lantern_client::{Fate, Received, Sent};
use serde_json::json;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// How many of the latest transfers to show
    #[arg(long, default_value_t = 20)]
    limit: u32,
    /// How long to collect new payments from the feed first. Zero works offline
    #[arg(long, default_value_t = 1, value_name = "SECONDS")]
    collect: u32,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let wallet = args.wallet.open(args.client.connect()?)?;
    let (network, limit) = (wallet.client().network(), args.limit as usize);
    if args.collect > 0 {
        match wallet.collect(Duration::from_secs(args.collect.into())).await {
            Ok(false) => {}
            Ok(true) => tracing::warn!("older receipts are no longer kept; the balance still counts them"),
            Err(error) => tracing::warn!("new payments to this wallet are not shown: {error}"),
        }
    }

    let mut lines = Vec::new();
    for Received { receipt, time } in wallet.received(limit).await?.into_iter().rev() {
        let transfer = *receipt.transfer();
        let amount = format!("+{}", prose::amount(network, transfer.amount));
        let text = format!("{amount:>14}  from {}{}", transfer.sender, prose::purpose(&transfer));
        lines.push((time, json!({ "direction": "in", "time": time, "transfer": transfer }), text));
    }
    for Sent { signed, key, time, fate } in wallet.sent(limit).await?.into_iter().rev() {
        let transfer = signed.transfer;
        let note = match fate {
            Fate::Confirmed => "",
            Fate::Pending => ", PENDING: run `lantern finish`",
            Fate::Settled => ", settled, but its receipt is no longer kept",
            Fate::Beaten => ", NOT PAID: another transfer took its slot",
        };
        let (amount, purpose) =
            (format!("-{}", prose::amount(network, transfer.amount)), prose::purpose(&transfer));
        let text = format!(
            "{amount:>14}  to   {}{purpose} (sequence {}{note})",
            transfer.recipient, transfer.sequence
        );
        let value = json!({
            "direction": "out", "time": time, "transfer": transfer, "signature": signed.signature, "key": key,
            "fate": fate,
        });
        lines.push((time, value, text));
    }
    lines.sort_by_key(|(time, ..)| *time);
    for (time, value, text) in &lines[lines.len().saturating_sub(limit)..] {
        out.print(value, format!("{}{text}", prose::time(*time)));
    }
    if lines.is_empty() && !out.json {
        out.print(&(), "This wallet holds no transfers yet.");
    }
    Ok(())
}
