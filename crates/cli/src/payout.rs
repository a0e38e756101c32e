//! `lantern payout`: pays every row of a CSV file once, however often it is killed and run again.
//!
//! Each row's key is the payout's id and the row's number. The id is the operator's to choose: one taken
//! from the file's name or contents would change with a rename or an edit, and pay everybody again.
//! A row with no reference is stamped with its key, so a restored wallet finds it in the account's history.

use crate::{
    options::{ClientOptions, RepeatOptions, WalletOptions},
    output::{Incomplete, Output},
    prose,
    stake::StakeOptions,
    table,
};
use anyhow::{Result, ensure};
use lantern_client::{Error, Fate, Payment, Sent};
use lantern_protocol::{Invalid, Network};
use serde_json::json;
use std::path::PathBuf;
use tokio::time::Instant;

#[derive(clap::Args)]
pub struct Args {
    /// Rows of address, amount and, optionally, reference
    file: PathBuf,
    /// Your name for this payout, such as wages-2027-01. Give it again to resume
    #[arg(long)]
    id: String,
    #[command(flatten)]
    repeat: RepeatOptions,
    #[command(flatten)]
    stake: StakeOptions,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let mut began = Instant::now();
    let wallet = args.wallet.open_to_pay(&args.client).await?;
    let network = wallet.client().network().clone();
    let mut payments = table::read(&args.file, network.genesis().decimals, out, |row| {
        ensure!(row.amount > 0, Invalid::ZeroAmount);
        wallet.check_recipient(row.address)?;
        let reference = row.extra.map(str::parse).transpose()?.unwrap_or_default();
        Ok(Payment {
            recipient: row.address,
            amount: row.amount,
            reference,
            key: None,
        })
    })?;
    for (payment, row) in payments.iter_mut().zip(1..) {
        let key = Some(format!("payout/{}/{row}", args.id));
        *payment = Payment { key, ..*payment }.stamped(wallet.address());
    }

    let wallet = wallet.since(began, payments.len());
    let review = args.repeat.review(wallet.in_order(), &payments).await;
    let (wallet, review) =
        review.map_err(|error| error.downcast().map_or_else(|other| other, advise))?;

    let wallet = args
        .wallet
        .unlock_since(wallet, &mut began, payments.len())?;
    let already = payments.len() - review.unsigned;
    let has_staked = args.stake.offer(&wallet, &payments, review, out).await?;

    let bar = out.progress("paying", payments.len() as u64);
    let sent = wallet
        .pay_all(&payments, |done| bar.set_position(done as u64))
        .await
        .map_err(|error| advise(error.after_signing(has_staked.into())))?;
    drop(bar);
    report(&network, &sent, already, out)
}

fn advise(error: Error) -> anyhow::Error {
    let advice = match error.reason() {
        Error::KeyReused(_) => "a row that was already signed has changed; put it back as it was",
        Error::UnknownTransfers(_) | Error::LooksPaid { .. } | Error::Ambiguous { .. } => {
            "the payout needs your word"
        }
        _ => {
            "the payout has stopped; run the same command with the same wallet, and nobody will be paid twice"
        }
    };
    anyhow::Error::new(error).context(advice)
}

fn report(network: &Network, sent: &[Sent], already: usize, out: Output) -> Result<()> {
    let rows = |fate| {
        sent.iter()
            .zip(1u64..)
            .filter(move |(sent, _)| sent.fate == fate)
            .map(|(_, row)| row)
    };
    let beaten: Vec<_> = rows(Fate::Beaten).collect();
    ensure!(
        beaten.is_empty(),
        "rows {beaten:?} were not paid, because another wallet with this key took their slots. If that wallet \
         has this payout too, let it finish, and run this again. Otherwise pay only those rows, under a new --id"
    );

    let total: u128 = sent
        .iter()
        .map(|sent| u128::from(sent.signed.transfer.amount))
        .sum();
    let receipts = rows(Fate::Confirmed).count();
    let value = json!({ "rows": sent.len(), "total": total.to_string(), "receipts": receipts, "signed_before": already });
    let total = prose::amount(network, total);
    out.print(
        &value,
        format!(
            "{} rows, {total} in all. {receipts} are paid, with receipts. {} were signed now.",
            sent.len(),
            sent.len() - already
        ),
    );

    let unproved = sent.len() - receipts;
    ensure!(
        unproved == 0,
        Incomplete(format!(
            "the slots of {unproved} rows are settled, but their receipts are no longer kept. They were paid, \
             unless another copy of this key used those slots: `lantern history` shows whether the sums agree"
        ))
    );
    Ok(())
}
