//! `lantern draft`: prepares a transfer for `lantern sign`. It needs the network, and no key.

use crate::{
    options::{ClientOptions, write_json},
    output::Output,
    sign::describe,
};
use anyhow::Result;
use lantern_client::{Payment, parse_amount};
use lantern_protocol::{Address, Reference};
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// Whom to pay
    to: Address,
    /// How much, such as 12.50
    amount: String,
    /// The account that pays
    #[arg(long, value_name = "ADDRESS")]
    from: Address,
    /// What it is for, as 32 hexadecimal digits
    #[arg(long)]
    reference: Option<Reference>,
    /// Where to save the draft
    #[arg(long, default_value = "draft.json", value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let client = args.client.connect()?;
    let payment = Payment {
        recipient: args.to,
        amount: parse_amount(&args.amount, client.network().genesis().decimals)?,
        reference: args.reference.unwrap_or_default(),
        key: None,
    };
    let draft = client.draft(args.from, &payment).await?;
    write_json(&args.out, &draft)?;

    let path = args.out.display();
    let prose = format!(
        "{}\nNothing is signed. Take {path} to the key's machine, and run `lantern sign {path}` there.",
        describe(client.network(), &draft.transfer)
    );
    out.print(&json!({ "transfer": draft.transfer }), prose);
    Ok(())
}
