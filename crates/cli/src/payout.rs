//! `lantern payout`: pays every row of a CSV file once, however often it is killed and run again.
//!
//! Each row's key is the payout's id and the row's number. The id is the operator's to choose: one taken
//! from the file's name or contents would change with a rename or an edit, and pay everybody again.
//! A row with no reference is stamped with its key, so a restored wallet finds it in the account's history.

use crate::{
    options::{ClientOptions, RepeatOptions, WalletOptions, uncounted},
    output::{Incomplete, Output},
    pay::warn_of_others,
    prose,
    stake::{StakeOptions, agrees, can_ask},
    table::{self, Kind, Money, TableOptions},
};
use anyhow::{Result, ensure};
use lantern_client::{Error, Fate, Payment, Sent, Wallet, payout_key};
use lantern_protocol::{Invalid, Network};
use serde_json::json;
use std::path::{Path, PathBuf};
use tokio::time::Instant;

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with the columns address, amount and, optionally, reference
    file: PathBuf,
    /// Your name for this payout, such as wages-2027-01. Give it again to resume
    #[arg(long, required_unless_present = "dry_run")]
    id: Option<String>,
    /// Only check the file, and show its count and total beside the balance. Nothing is signed or sent
    #[arg(long)]
    dry_run: bool,
    /// Do not ask before paying. It asks only at a terminal
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    table: TableOptions,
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
    let mut payments = read(&args.file, &args.table, &wallet, out)?;
    let Some(id) = args.id.as_ref().filter(|_| !args.dry_run) else {
        return rehearse(&wallet, &payments, out).await;
    };
    wallet.check_payout_id(id).await?;
    for (payment, row) in payments.iter_mut().zip(1..) {
        let key = Some(payout_key(id, row));
        *payment = Payment { key, ..*payment }.stamped(wallet.address());
    }

    let mut file = payments;
    let paid = wallet.paid_before_founding(&file, args.repeat.paid_before.clone());
    let paid = paid.await.map_err(advise)?;
    let (rows, payments): (Vec<_>, Vec<_>) = (file.iter().enumerate())
        .filter(|(index, _)| !paid.contains(index))
        .map(|(index, payment)| (index as u64 + 1, payment.clone()))
        .unzip();
    if !paid.is_empty() {
        tracing::warn!(
            "{} rows are left out, since you have said that they were paid before the network was founded again",
            paid.len()
        );
    }

    warn_of_others(&wallet, &payments).await?;
    let wallet = wallet.since(began, payments.len());
    let review = async |wallet| args.repeat.review(wallet, &payments).await;
    let (_, review) = (args.wallet)
        .unlocking(wallet.in_order(), &mut began, payments.len(), review)
        .await;
    let (wallet, review) =
        review.map_err(|error| error.downcast().map_or_else(|other| other, advise))?;

    if review.unsigned > 0 {
        wallet.check_payout(id, &file).await?;
        if !args.repeat.not_paid_before {
            paid.iter().for_each(|index| file[*index].key = None);
            wallet.check_paid_apart(&file).await?;
        }
        let summary = summary(&network, &payments, review.unsigned);
        if args.yes || !can_ask(out) {
            tracing::info!("{summary}");
        } else {
            ensure!(
                uncounted(&wallet, &mut began, || agrees(&summary))?,
                "nothing was signed"
            );
        }
    }

    let wallet = args
        .wallet
        .unlock_since(wallet, &mut began, payments.len())?;
    let has_staked = args.stake.offer(&wallet, &payments, review, out).await?;

    let bar = out.progress("paying", payments.len() as u64);
    let (sent, new) = wallet
        .pay_and_count(&payments, |done| bar.set_position(done as u64))
        .await
        .map_err(|error| advise(error.after_signing(has_staked.into())))?;
    drop(bar);
    report(&network, &sent, &rows, sent.len() - new, out)
}

fn read(file: &Path, options: &TableOptions, wallet: &Wallet, out: Output) -> Result<Vec<Payment>> {
    let money = Money::of(wallet.client().network().genesis());
    table::read(file, options, Kind::Payments, money, out, |row| {
        ensure!(row.amount > 0, Invalid::ZeroAmount);
        wallet.check_recipient(row.address)?;
        Ok(Payment {
            recipient: row.address,
            amount: row.amount,
            reference: row.reference.unwrap_or_default(),
            key: None,
        })
    })
}

fn total(payments: &[Payment]) -> u128 {
    payments
        .iter()
        .map(|payment| u128::from(payment.amount))
        .sum()
}

/// What a person should see before `unsigned` of `payments` are signed.
fn summary(network: &Network, payments: &[Payment], unsigned: usize) -> String {
    let largest = payments.iter().map(|payment| payment.amount).max();
    let mut summary = format!(
        "{} rows, {} in all. The largest is {}.",
        payments.len(),
        prose::amount(network, total(payments)),
        prose::amount(network, largest.unwrap_or_default()),
    );
    if unsigned < payments.len() {
        summary += &format!(" {} were signed before.", payments.len() - unsigned);
    }
    summary
}

async fn rehearse(wallet: &Wallet, payments: &[Payment], out: Output) -> Result<()> {
    let network = wallet.client().network();
    let balance = wallet.client().read(wallet.address()).await?.amount;
    let value = json!({
        "dry_run": true,
        "rows": payments.len(),
        "total": total(payments).to_string(),
        "balance": balance.to_string(),
    });
    let summary = summary(network, payments, payments.len());
    let balance = prose::amount(network, balance);
    out.print(
        &value,
        format!("{summary} The balance is {balance}. Nothing was signed or sent."),
    );
    Ok(())
}

fn advise(error: Error) -> anyhow::Error {
    let advice = match error.reason() {
        Error::KeyReused(_) => "a row that was already signed has changed; put it back as it was",
        reason
            if reason.code() == "unsure"
                && !matches!(reason, Error::MayBeHeld(_) | Error::MayBeShared(_)) =>
        {
            "the payout needs your word"
        }
        _ => {
            "the payout has stopped; run the same command with the same wallet, and nobody will be paid twice"
        }
    };
    anyhow::Error::new(error).context(advice)
}

/// `rows` has the place in the file of each of `sent`.
fn report(
    network: &Network,
    sent: &[Sent],
    rows: &[u64],
    already: usize,
    out: Output,
) -> Result<()> {
    // A call-off frees a row's key, so the next run pays that row. One that another wallet beat keeps its key.
    let (mut cancelled, mut beaten, mut unknown) = (Vec::new(), Vec::new(), Vec::new());
    for (sent, row) in sent.iter().zip(rows) {
        match (sent.fate, &sent.key) {
            (Fate::Beaten, None) => cancelled.push(row),
            (Fate::Beaten, Some(_)) => beaten.push(row),
            (Fate::Settled, _) => unknown.push(row),
            _ => {}
        }
    }
    let mut unpaid = Vec::new();
    if !beaten.is_empty() {
        unpaid.push(format!(
            "rows {beaten:?} were not paid, because another wallet with this key took their slots. If that wallet \
             has this payout too, let it finish, and run this again. Otherwise pay only those rows, under a new --id"
        ));
    }
    if !cancelled.is_empty() {
        unpaid.push(format!(
            "rows {cancelled:?} were not paid, because they were cancelled. They are still part of this payout: \
             run this again to pay them"
        ));
    }
    if !unpaid.is_empty() && !unknown.is_empty() {
        unpaid.push(format!(
            "rows {unknown:?} may not have been paid, since their slots may hold that wallet's payments. Ask their \
             recipients"
        ));
    }
    ensure!(unpaid.is_empty(), unpaid.join(". Also, "));

    let total: u128 = sent
        .iter()
        .map(|sent| u128::from(sent.signed.transfer.amount))
        .sum();
    let receipts = sent.iter().filter(|it| it.fate == Fate::Confirmed).count();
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
            "the slots of {unproved} rows are settled, but their receipts are no longer kept, or may be another \
             payment's. They were paid, unless another copy of this key used those slots: `lantern history` asks an indexer for them"
        ))
    );
    Ok(())
}
