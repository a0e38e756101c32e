//! `lantern balance`: a quorum read, verified here.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::Output,
    prose,
};
use anyhow::Result;
use lantern_client::Client;
use lantern_protocol::{Address, Undecided};
use serde_json::json;

/// The most undecided transfers that are listed. Anyone can freeze accounts that pay dust to this one.
const MAX_UNDECIDED: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// The account [default: the wallet's]
    address: Option<Address>,
    /// Take one validator's word, which is quicker and proves nothing
    #[arg(long)]
    unverified: bool,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let (address, client) = (args.wallet.account(args.address)?, args.client.connect()?);
    let network = client.network();
    if args.unverified {
        let view = client.look(address).await?;
        let balance = prose::amount(network, view.balance);
        out.print(&view, format!("{balance} (UNVERIFIED: one validator's word)"));
        return Ok(());
    }

    let (mut balance, mut undecided, mut more) = (client.read(address).await?, Vec::new(), false);
    if balance.counters.undecided {
        (undecided, more) = list_undecided(&client, address).await?;
        // A transfer that settled between the read and the list would be in neither.
        balance = client.read(address).await?;
    }
    let mut text =
        format!("{} (verified: a quorum signed it just now)", prose::amount(network, balance.amount));
    if !undecided.is_empty() {
        text += "\n\nThese transfers are undecided, and not counted. Their sender signed two transfers for one slot.";
    }
    for Undecided { transfer: signed, .. } in &undecided {
        let (amount, transfer) = (prose::amount(network, signed.transfer.amount), signed.transfer);
        text += &format!("\n  {amount} from {} to {}", transfer.sender, transfer.recipient);
    }
    if more {
        text += "\n  and more";
    }
    if let Some(own) = undecided.iter().find(|undecided| undecided.proof.slot().sender == address) {
        text += &format!("\n\nThis account cannot send. {}", prose::equivocation(&own.proof));
    }
    let value = json!({
        "verified": true,
        "address": address,
        "balance": balance.amount.to_string(),
        "next": balance.counters.next,
        "credited": balance.counters.credited.to_string(),
        "debited": balance.counters.debited.to_string(),
        "undecided": undecided,
        "more_undecided": more,
    });
    out.print(&value, text);
    Ok(())
}

async fn list_undecided(client: &Client, address: Address) -> Result<(Vec<Undecided>, bool)> {
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let list = client.undecided(address, after).await?;
        all.extend(list.transfers);
        after = list.after;
        if after.is_none() || all.len() >= MAX_UNDECIDED {
            return Ok((all, after.is_some()));
        }
    }
}
