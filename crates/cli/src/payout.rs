//! `lantern payout`: pays every row of a CSV file once, however often it is killed and run again.
//!
//! Each row's key is the payout's id and the row's number. The id is the operator's to choose: one taken
//! from the file's name or contents would change with a rename or an edit, and pay everybody again.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::Output,
    prose, table,
};
use anyhow::{Result, ensure};
use lantern_client::{Error, Fate, Payment};
use lantern_protocol::Invalid;
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// Rows of address, amount and, optionally, reference
    file: PathBuf,
    /// Your name for this payout, such as wages-2027-01. Give it again to resume
    #[arg(long)]
    id: String,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let client = args.client.connect()?;
    let network = client.network().clone();
    let mut payments = table::read(&args.file, network.genesis().decimals, out, |row| {
        ensure!(row.amount > 0, Invalid::ZeroAmount);
        let reference = row.extra.map(str::parse).transpose()?.unwrap_or_default();
        Ok(Payment { recipient: row.address, amount: row.amount, reference, key: None })
    })?;
    for (payment, row) in payments.iter_mut().zip(1..) {
        payment.key = Some(format!("payout/{}/{row}", args.id));
    }

    let wallet = args.wallet.unlock(args.wallet.open(client)?)?;
    let bar = out.progress("paying", payments.len() as u64);
    let sent = wallet.pay_all(&payments, |done| bar.set_position(done as u64)).await.map_err(|error| {
        let advice = match error {
            Error::KeyReused(_) => "a row that was already signed has changed; put it back as it was",
            _ => "the payout has stopped; run the same command again, and nobody will be paid twice",
        };
        anyhow::Error::new(error).context(advice)
    })?;
    drop(bar);

    let rows = |fate| sent.iter().zip(1u64..).filter(move |(sent, _)| sent.fate == fate).map(|(_, row)| row);
    let (beaten, settled): (Vec<_>, _) = (rows(Fate::Beaten).collect(), rows(Fate::Settled).count());
    ensure!(
        beaten.is_empty(),
        "rows {beaten:?} were not paid, because another wallet with this key took their slots; all the others \
         were. Pay those rows under a new --id"
    );
    let total: u128 = payments.iter().map(|payment| u128::from(payment.amount)).sum();
    let value = json!({ "rows": sent.len(), "total": total.to_string(), "receipts": sent.len() - settled });
    let (total, receipts) = (prose::amount(&network, total), sent.len() - settled);
    out.print(
        &value,
        format!("Paid {} rows, {total} in all. The wallet holds {receipts} receipts.", sent.len()),
    );
    Ok(())
}
