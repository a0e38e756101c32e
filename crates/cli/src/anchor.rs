//! `lantern anchor`: the row in PostgreSQL that shows whether a validator's disk is whole.

use crate::{output::Output, validator};
use lantern_node::anchor_commands::{self, Inspection};
use serde_json::json;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make the table in the database that the settings name, and check that the server is fit
    Setup(validator::Args),
    /// Show whether the anchor answers, and whether a process holds the key's row
    Status(validator::Args),
}

pub async fn run(args: Args, out: Output) -> anyhow::Result<()> {
    match args {
        Args::Setup(args) => {
            let anchor = anchor_commands::set_up(&args.load()?).await?;
            let prose = format!(
                "The anchor {anchor} is ready. Run `lantern init` for a new validator, or restart an existing one."
            );
            out.print(&json!({ "anchor": anchor }), prose);
        }
        Args::Status(args) => {
            let (anchor, found) = anchor_commands::inspect(&args.load()?).await?;
            let row = match found {
                Inspection::Empty => "It has no row for this key.".into(),
                Inspection::Restored => {
                    "Its row was restored or has failed over, so the next start waits for its peers.".into()
                }
                Inspection::Held { records, is_live } => {
                    let who = if is_live { "A process" } else { "No process" };
                    format!("Its row covers {records} records. {who} is moving it.")
                }
            };
            let mut value = serde_json::to_value(found)?;
            value["anchor"] = json!(anchor);
            out.print(
                &value,
                format!("The anchor {anchor} answers, and is fit. {row}"),
            );
        }
    }
    Ok(())
}
