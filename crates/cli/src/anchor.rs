//! `lantern anchor`: the row in PostgreSQL that shows whether a validator's disk is whole.

use crate::{output::Output, validator};
use lantern_node::enrolment::{self, Enrolled, Inspection};
use serde_json::json;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make the table in the database that the settings name, and check that the server is fit
    Setup {
        #[command(flatten)]
        args: validator::Args,
        /// Version 1 of the rules only: vouch that this table takes the place of the key's own. If a process with this key still uses another, both will vote
        #[arg(long)]
        lost: bool,
    },
    /// Version 1 of the rules only: tie a stopped validator's key to that anchor
    #[command(alias = "enroll")]
    Enrol {
        #[command(flatten)]
        args: validator::Args,
        /// Vouch that no other process runs with this key, if the log asks for that. If one does run, both will vote
        #[arg(long)]
        alone: bool,
    },
    /// Show whether the anchor answers, and whether a process holds the key's row
    Status(validator::Args),
    /// Version 1 of the rules only: free a stopped validator's key from its anchor. It then recovers from its peers
    Leave {
        #[command(flatten)]
        args: validator::Args,
        /// The database is gone for good. If it ever came back, an old copy of the key could run on its word
        #[arg(long)]
        lost: bool,
    },
}

pub async fn run(args: Args, out: Output) -> anyhow::Result<()> {
    match args {
        Args::Setup { args, lost } => {
            let anchor = enrolment::set_up(&args.load()?, lost).await?;
            let prose = format!(
                "The anchor {anchor} is ready. Run `lantern init` for a new validator, or restart an existing one.\n\
                 Under version 1 of the rules, run `lantern anchor enrol` before that restart."
            );
            out.print(&json!({ "anchor": anchor }), prose);
        }
        Args::Enrol { args, alone } => {
            let config = args.load()?;
            let (anchor, enrolled) = enrolment::enrol(&config).await?;
            if alone {
                enrolment::vouch_alone(&config)?;
            }
            let next = match enrolled {
                Enrolled::Already if alone => "Its next start has your word that no copy runs.",
                Enrolled::Already => "It was already, so nothing has changed.",
                Enrolled::Whole => "Its store is whole, so its next start is an ordinary one.",
                Enrolled::Unproved => {
                    "Nothing shows that its store is whole, so at its next start it waits for its peers."
                }
            };
            let prose = format!("The key is enrolled in the anchor {anchor}. {next}");
            out.print(&json!({ "anchor": anchor, "enrolled": enrolled }), prose);
        }
        Args::Status(args) => {
            let (anchor, found) = enrolment::inspect(&args.load()?).await?;
            let row = match found {
                Inspection::Empty => "It has no row for this key.".into(),
                Inspection::Restored => {
                    "Its row was restored or has failed over, so the next start waits for its peers.".into()
                }
                Inspection::Left => "This key has left it.".into(),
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
        Args::Leave { args, lost } => {
            let left = enrolment::leave(&args.load()?, lost).await?;
            let which = (left.anchor.as_ref())
                .map_or("its anchor".into(), |name| format!("the anchor {name}"));
            let mut prose = format!(
                "The key has left {which}, and the validator will recover at its next start.\n\
                 First set anchor = \"none\", or else name another and run `lantern anchor enrol`."
            );
            if !left.peers_know {
                prose += "\nToo few peers have heard, so only this store can tell them. \
                          Before you enrol, set it aside or go back a release, run this again with the peers up.";
            }
            out.print(&left, prose);
        }
    }
    Ok(())
}
