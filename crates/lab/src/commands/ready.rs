//! `lantern-lab ready`: waits for one machine's nodes.

use crate::testnet::Files;
use anyhow::Result;
use std::{path::PathBuf, process::ExitCode};

/// The arguments of `ready`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that `prepare` made.
    #[arg(long)]
    dir: PathBuf,
}

/// Returns once every honest validator here votes, and every gateway here reaches a quorum.
pub async fn run(args: Args) -> Result<ExitCode> {
    Files::open(&args.dir)?.ready(|| Ok(())).await?;
    Ok(ExitCode::SUCCESS)
}
