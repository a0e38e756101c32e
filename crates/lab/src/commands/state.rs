//! `lantern-lab state`: sums up one machine's nodes, after the load has ended and while they are still up.

use crate::{
    summary::Summary,
    testnet::{Files, final_state},
};
use anyhow::Result;
use std::{path::PathBuf, process::ExitCode};

/// The arguments of `state`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that `prepare` made.
    #[arg(long)]
    dir: PathBuf,
    /// The summary to write, for `merge`.
    #[arg(long)]
    out: PathBuf,
}

/// Writes the fingerprint of each honest validator's ledger, with what each node used.
pub async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let files = Files::open(&args.dir)?;
    let state = final_state(&files, files.spec.fingerprint()).await?;
    let validators: Vec<_> = state.ledgers.iter().map(|&(id, _)| id).collect();
    Summary::State(state).save(&args.out)?;
    if json {
        println!("{}", serde_json::json!({ "validators": validators }));
    } else {
        println!("took the final states of validators {validators:?}");
    }
    Ok(ExitCode::SUCCESS)
}
