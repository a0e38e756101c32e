//! `lantern balances`: a quorum read of every account in a file, verified here.

use crate::{files::cannot_read, options::ClientOptions, output::Output, prose};
use anyhow::{Context as _, Result};
use lantern_table::read_addresses;
use serde_json::json;
use std::{fs::File, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// A text or CSV file, with one address on each line. Headings and other columns are ignored
    file: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let file = File::open(&args.file).with_context(|| cannot_read(&args.file))?;
    let accounts = read_addresses(file).with_context(|| args.file.display().to_string())?;

    let client = args.client.connect()?;
    let bar = out.progress("reading", accounts.len() as u64);
    let balances = client.read_many_showing(&accounts, move |it| bar.set_position(it as u64));
    let balances = balances.await?;
    let (mut values, mut lines) = (Vec::new(), Vec::new());
    for (address, balance) in accounts.iter().zip(balances) {
        let counters = balance.counters;
        values.push(json!({
            "address": address,
            "balance": balance.amount.to_string(),
            "credited": counters.credited.to_string(),
            "debited": counters.debited.to_string(),
            "undecided": counters.undecided,
        }));
        let amount = prose::amount(client.network(), balance.amount);
        let note = counters
            .undecided
            .then_some(" (some transfers may be undecided: see `lantern balance`)");
        lines.push(format!("{address} {amount}{}", note.unwrap_or_default()));
    }
    out.print(
        &json!({ "verified": true, "balances": values }),
        lines.join("\n"),
    );
    Ok(())
}
