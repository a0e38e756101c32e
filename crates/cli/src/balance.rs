//! `lantern balance`: a quorum read, verified here.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::{Incomplete, Output},
    prose,
};
use anyhow::{Result, ensure};
use lantern_client::{Client, UndecidedList};
use lantern_protocol::{Address, Network};
use serde_json::json;
use tokio::time::{Instant, timeout};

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
    let address = args.wallet.account(args.address)?;
    let client = args.client.connect()?.since(Instant::now());
    let network = client.network();
    if args.unverified {
        let view = client.account_info(address).await?;
        let balance = prose::amount(network, view.balance);
        out.print(
            &view,
            format!("{balance} (UNVERIFIED: one validator's word)"),
        );
        return Ok(());
    }

    let mut balance = client.read_lane(address.lane(0)).await?;
    let mut list = UndecidedList::default();
    let mut is_listed = true;
    if balance.counters.undecided {
        // Strangers can make the list long, and use up the validators' ration of long lists. The balance is true
        // without it.
        let listing = list_undecided(&client, address, &mut list);
        is_listed = matches!(timeout(client.time_left() / 2, listing).await, Ok(Ok(())));
        // Read again. A transfer that settled between the first read and the list would be in
        // neither.
        balance = client.read_lane(address.lane(0)).await?;
    }
    let more = list.after.is_some() || !is_listed;

    let mut text = format!(
        "{} (verified: a quorum signed it just now)",
        prose::amount(network, balance.amount)
    );
    let holds = match balance.counters.held {
        0 => Vec::new(),
        _ => client.holds(address).await?,
    };
    text += &prose::holds(network, &holds);
    text += &describe(network, &list);

    let lane = address.lane(0).slot(balance.counters.next).lane();
    if let Some(own) = list
        .transfers
        .iter()
        .find(|undecided| undecided.proof.slot().lane() == lane)
    {
        text += &format!(
            "\n\nThis account cannot send. {}",
            prose::equivocation(&own.proof)
        );
    }

    let value = json!({
        "verified": true,
        "address": address,
        "balance": balance.amount.to_string(),
        "next": balance.counters.next,
        "credited": balance.counters.credited.to_string(),
        "debited": balance.counters.debited.to_string(),
        "paid": balance.counters.paid.to_string(),
        "lane": lane.number,
        "held": balance.counters.held.to_string(),
        "holds": holds,
        "undecided": list.transfers,
        "more_undecided": more,
        "unlisted_at_most": list.unlisted.to_string(),
    });
    out.print(&value, text);
    ensure!(
        is_listed,
        Incomplete(
            "some transfers may be undecided, and not counted, but their list could not be fetched; try again"
                .into()
        )
    );
    Ok(())
}

fn describe(network: &Network, list: &UndecidedList) -> String {
    let mut text = String::new();
    if !list.transfers.is_empty() {
        text += "\n\nThese transfers are undecided, and not counted. Their sender signed two transfers for one slot.";
    }
    for transfer in list.transfers.iter().map(|item| item.transfer.transfer) {
        let amount = prose::amount(network, transfer.amount);
        text += &format!(
            "\n  {amount} from {} to {}",
            transfer.sender, transfer.recipient
        );
    }

    if list.after.is_some() {
        text += "\n  and more";
    }
    if list.unlisted > 0 {
        text += &format!(
            "\n\nA payment of up to {}, from a sender whose transfers conflict, may be neither counted nor \
             listed. If you hold a receipt that is not counted, run `lantern deliver` on it.",
            prose::amount(network, list.unlisted)
        );
    }
    text
}

async fn list_undecided(client: &Client, address: Address, all: &mut UndecidedList) -> Result<()> {
    loop {
        let page = client.undecided(address, all.after).await?;
        all.transfers.extend(page.transfers);
        all.after = page.after;
        all.unlisted = all.unlisted.max(page.unlisted);
        if all.after.is_none() || all.transfers.len() >= MAX_UNDECIDED {
            return Ok(());
        }
    }
}
