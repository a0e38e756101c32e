//! `lantern-lab state`: sums up one machine's nodes, after the load has ended and while they are still up.

use crate::{
    history::final_rows,
    summary::Summary,
    testnet::{Files, final_state, whole_network_at_rest},
};
use anyhow::Result;
use lantern_checker::Ledger;
use std::{path::PathBuf, process::ExitCode};

/// The arguments of `state`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that `prepare` made.
    #[arg(long)]
    dir: PathBuf,
    /// First wait until every honest validator, on whichever machine, has settled the same number of transfers.
    #[arg(long)]
    wait_for_all: bool,
    /// The summary to write, for `merge`.
    #[arg(long)]
    out: PathBuf,
}

/// Writes the fingerprint of each honest validator's ledger, with what each node used.
pub async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let files = Files::open(&args.dir)?;
    if args.wait_for_all {
        whole_network_at_rest(&files).await?;
    }

    let mut state = final_state(&files, files.spec.fingerprint()).await?;
    state.indexed = final_rows(&files).await?;

    // The indexer's count comes last. It too must agree with every machine's, or the step is repeated.
    let validators: Vec<_> = state.ledgers.iter().map(|&(id, _)| id).collect();
    let settled: Vec<_> = state
        .ledgers
        .iter()
        .map(|(_, ledger)| ledger)
        .chain(&state.indexed)
        .map(Ledger::transfers)
        .collect();
    Summary::State(state).save(&args.out)?;
    if json {
        println!(
            "{}",
            serde_json::json!({ "validators": validators, "settled": settled })
        );
    } else {
        println!("took the final states of validators {validators:?}, after {settled:?} transfers");
    }
    Ok(ExitCode::SUCCESS)
}
