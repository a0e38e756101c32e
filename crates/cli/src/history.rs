//! `lantern history`: what the wallet has sent, and the receipts of what it was paid.
//!
//! The wallet's folder knows nothing of another copy of its key, or of the time before a restore. So its rows are
//! compared with a quorum read. What they lack is fetched from an indexer, and any difference that remains is stated.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::{Incomplete, Output},
    prose,
};
use anyhow::{Result, bail, ensure};
use lantern_client::{Counted, Error, Fate, Received, Sent, UndecidedList, Wallet};
use lantern_net::NetworkFolder;
use lantern_protocol::{LaneBalance, Network, history::Direction};
use serde_json::json;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// How many of the latest transfers to show
    #[arg(long, default_value_t = 20)]
    limit: u32,
    /// How long to wait for rows that are missing. Zero works offline, and checks nothing
    #[arg(long, default_value_t = 5, value_name = "SECONDS")]
    collect: u32,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

/// How the wallet's rows compare with a quorum read.
struct Comparison {
    balance: u128,
    /// What closed lanes may yet pay.
    held: u64,
    /// What was paid, beyond the rows that are known to be paid.
    unlisted_out: u128,
    /// What was credited, beyond the rows and the opening balance.
    unlisted_in: u128,
    /// Whether the read may leave out transfers whose senders equivocated.
    is_flagged: bool,
    /// Those transfers, if none of them is among the rows.
    undecided: Option<UndecidedList>,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let wallet = args.wallet.open(args.client.connect()?)?;
    let network = wallet.client().network();
    let limit = args.limit as usize;
    if args.collect == 0 {
        print_rows(&wallet, limit, out).await?;
        bail!(Incomplete(
            "offline, these rows cannot be checked against the balance".into()
        ));
    }

    let mut opening =
        NetworkFolder::opening_balance(args.client.network_folder(), network, wallet.address());
    if opening.is_none()
        && let Some(history) = wallet.client().history()
    {
        // An indexer's zero proves nothing.
        opening = history
            .opening(wallet.address())
            .await
            .ok()
            .filter(|it| *it > 0);
    }

    let comparison =
        collect_and_compare(&wallet, opening, Duration::from_secs(args.collect.into())).await;
    print_rows(&wallet, limit, out).await?;
    match comparison {
        Ok(comparison) => {
            let opening = opening.or((comparison.unlisted_in == 0).then_some(0));
            comparison.report(network, opening, out)
        }
        Err(error) => {
            bail!(Incomplete(format!(
                "these rows could not be checked against the balance: {error}"
            )))
        }
    }
}

async fn read(wallet: &Wallet) -> Result<LaneBalance, Error> {
    wallet.client().read_lane(wallet.address().lane(0)).await
}

async fn collect_and_compare(
    wallet: &Wallet,
    opening: Option<u64>,
    time: Duration,
) -> Result<Comparison, Error> {
    if wallet.client().history().is_some() {
        // Fetch only up to this one read. An account that is paid all the time would stay ahead of
        // any later one, and we would never finish.
        let goal = read(wallet).await?.counters;
        let has_reached = async || {
            let listed = wallet.listed().await?;
            Ok(listed.sent >= goal.paid
                && listed.received + u128::from(opening.unwrap_or(0)) >= goal.credited)
        };
        wallet
            .recall(&[Direction::Out, Direction::In], time, has_reached)
            .await?;
    }

    // A gateway's feed has only the last few minutes, and only what was received.
    let before = Comparison::make(wallet, opening).await?;
    if before.unlisted_in == 0 {
        return Ok(before);
    }
    if let Err(error) = wallet.collect(before.unlisted_in, time).await {
        tracing::warn!("new payments to this wallet could not be collected: {error}");
    }
    Comparison::make(wallet, opening).await
}

impl Comparison {
    async fn make(wallet: &Wallet, opening: Option<u64>) -> Result<Self, Error> {
        // The read begins after the rows were added up, so it counts every one of them.
        let listed = wallet.listed().await?;
        let counted = wallet.read_counting().await.unwrap_or_else(|error| {
            tracing::warn!("the undecided transfers could not be checked: {error}");
            None
        });
        let (read, undecided) = match counted {
            Some(Counted { read, undecided }) => (read, Some(undecided)),
            None => (read(wallet).await?, None),
        };

        let explained_in = listed.received + u128::from(opening.unwrap_or(0));
        Ok(Self {
            balance: read.amount,
            held: read.counters.held,
            unlisted_out: read.counters.paid.abs_diff(listed.sent),
            unlisted_in: read.counters.credited.abs_diff(explained_in),
            is_flagged: read.counters.undecided,
            undecided,
        })
    }

    fn report(&self, network: &Network, opening: Option<u64>, out: Output) -> Result<()> {
        let mut differences = Vec::new();
        if self.unlisted_out > 0 {
            differences.push(format!(
                "What was sent differs by {}: another copy of this key has paid, this wallet was restored, or a \
                 row has settled and lacks its receipt. An --indexer can show it.",
                prose::amount(network, self.unlisted_out)
            ));
        }

        if self.unlisted_in > 0 {
            differences.push(format!(
                "What was received differs by {}: receipts are late, withheld or no longer kept{}.",
                prose::amount(network, self.unlisted_in),
                if opening.is_none() {
                    ", or the account had an opening balance"
                } else {
                    ""
                }
            ));
        }

        // A row that the read left out could stand in for a missing one of its size.
        if self.is_flagged && self.undecided.is_none() {
            differences.push(
                "Some transfers may be undecided, and the balance leaves those out: see `lantern balance`.".into(),
            );
        }

        let mut text = format!(
            "Balance {} (verified).",
            prose::amount(network, self.balance)
        );
        if let Some(opening @ 1..) = opening {
            text += &format!(
                " The account opened with {}.",
                prose::amount(network, opening)
            );
        }

        if differences.is_empty() {
            text += " The wallet's rows add up to it.";
        }
        if self.held > 0 {
            text += &format!(
                " Another {} is held in closed lanes.",
                prose::amount(network, self.held)
            );
        }
        let undecided = self.undecided.clone().unwrap_or_default();
        text += &undecided_lines(network, &undecided);

        let value = json!({
            "complete": differences.is_empty(),
            "undecided": self.is_flagged,
            "undecided_transfers": undecided.transfers,
            "undecided_unlisted_at_most": undecided.unlisted.to_string(),
            "held": self.held.to_string(),
            "balance": self.balance.to_string(),
            "opening": opening.map(|opening| opening.to_string()),
            "unlisted_out": self.unlisted_out.to_string(),
            "unlisted_in": self.unlisted_in.to_string(),
        });
        out.print(&value, text);

        let heading = match self.unlisted_out + self.unlisted_in {
            0 => "the wallet's rows cannot be shown to be complete.",
            _ => "the wallet's rows do not add up to the balance.",
        };
        ensure!(
            differences.is_empty(),
            Incomplete(format!("{heading}\n{}", differences.join("\n")))
        );
        Ok(())
    }
}

fn undecided_lines(network: &Network, list: &UndecidedList) -> String {
    let mut text = String::new();
    if !list.transfers.is_empty() {
        text +=
            "\nUNDECIDED, and not counted, since their senders signed two transfers for one slot:";
    }
    for undecided in &list.transfers {
        let transfer = &undecided.transfer.transfer;
        let (amount, purpose) = (
            prose::amount(network, transfer.amount),
            prose::purpose(transfer),
        );
        text += &format!(
            "\n{amount:>18}  from {} to {}{purpose}",
            transfer.sender, transfer.recipient
        );
    }
    if list.unlisted > 0 {
        let most = prose::amount(network, list.unlisted);
        text += &format!(
            "\nTransfers of up to {most} each, which cannot be listed, may be undecided too."
        );
    }
    text
}

async fn print_rows(wallet: &Wallet, limit: usize, out: Output) -> Result<()> {
    let network = wallet.client().network();
    let mut lines = Vec::new();
    for Received { receipt, time } in wallet.received(limit + 1).await?.into_iter().rev() {
        let transfer = *receipt.transfer();
        let amount = format!("+{}", prose::amount(network, transfer.amount));
        let text = format!(
            "{amount:>18}  from {}{}",
            transfer.sender,
            prose::purpose(&transfer)
        );
        lines.push((
            time,
            json!({ "direction": "in", "time": time, "transfer": transfer }),
            text,
        ));
    }

    for Sent {
        signed,
        key,
        time,
        fate,
    } in wallet.sent(limit + 1).await?.into_iter().rev()
    {
        let transfer = signed.transfer;
        let note = match fate {
            Fate::Confirmed => "",
            Fate::Pending => ", PENDING: run `lantern finish`",
            Fate::Settled => {
                ", UNPROVED: its slot is settled, and nobody has shown the receipt, or another copy's payment may have it"
            }
            Fate::Held => ", PENDING in a closed lane: see `lantern balance`",
            Fate::Void => ", NOT PAID: its lane was closed",
            Fate::Beaten => ", NOT PAID: another transfer took its slot",
        };
        let amount = format!("-{}", prose::amount(network, transfer.amount));
        let purpose = prose::purpose(&transfer);
        let text = format!(
            "{amount:>18}  to   {}{purpose} (sequence {}{note})",
            transfer.recipient, transfer.sequence
        );
        let value = json!({
            "direction": "out", "time": time, "transfer": transfer, "signature": signed.signature, "key": key,
            "fate": fate,
        });
        lines.push((time, value, text));

        if fate == Fate::Beaten
            && let Some(winner) = wallet.receipt(transfer.sequence).await?
        {
            let winner = winner.transfer();
            let amount = format!("-{}", prose::amount(network, winner.amount));
            let text = format!(
                "{amount:>18}  to   {}{} (in its place)",
                winner.recipient,
                prose::purpose(winner)
            );
            let value = json!({ "direction": "out", "time": time, "transfer": winner, "fate": Fate::Confirmed });
            lines.push((time, value, text));
        }
    }

    lines.sort_by_key(|(time, ..)| *time);
    if lines.len() > limit && !out.json {
        out.print(
            &(),
            "(Older rows are not shown. Raise --limit to see them.)",
        );
    }
    for (time, value, text) in &lines[lines.len().saturating_sub(limit)..] {
        out.print(value, format!("{}{text}", prose::time(*time)));
    }
    if lines.is_empty() && !out.json {
        out.print(&(), "This wallet holds no transfers.");
    }
    Ok(())
}
