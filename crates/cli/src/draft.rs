//! `lantern draft`: prepares a transfer for `lantern sign`. It needs the network, and no key.

use crate::{files::write_json, options::ClientOptions, output::Output, sign::describe};
use anyhow::Result;
use lantern_client::{Payment, parse_typed_amount};
use lantern_protocol::{Address, Reference};
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// Whom to pay
    #[arg(required_unless_present = "thaw")]
    to: Option<Address>,
    /// How much, such as 12.50
    #[arg(required_unless_present = "thaw")]
    amount: Option<String>,
    /// Pay nobody: draft what ends a contest, or takes back what is no longer held
    #[arg(long, conflicts_with_all = ["to", "reference"])]
    thaw: bool,
    /// Open this lane even with no contest, so that what was signed and no validator holds can never be paid. This
    /// costs the network's reserve
    #[arg(long, conflicts_with = "to", value_name = "NUMBER")]
    lane: Option<u16>,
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
    let draft = match args.to.zip(args.amount) {
        Some((recipient, amount)) => {
            let payment = Payment {
                recipient,
                amount: parse_typed_amount(&amount, client.network().genesis().decimals)?,
                reference: args.reference.unwrap_or_default(),
                key: None,
            };
            Some(client.draft(args.from, &payment).await?)
        }
        None => client.draft_thaw(args.from, args.lane).await?,
    };
    let Some(draft) = draft else {
        let prose = "This account can send, and has nothing to take back. No draft was made.";
        out.print(&json!({ "transfer": null }), prose);
        return Ok(());
    };
    write_json(&args.out, &draft)?;

    let path = args.out.display();
    let prose = format!(
        "{}\nNothing is signed. Take {path} to the key's machine, and run `lantern sign {path}` or `lantern holder sign {path}` there.",
        describe(client.network(), &draft.transfer)
    );
    out.print(&json!({ "transfer": draft.transfer }), prose);
    Ok(())
}
