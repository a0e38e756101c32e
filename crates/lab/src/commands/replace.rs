//! `lantern-lab replace`: one machine's part in giving seats to new keys, beside loads that have `--replace`.

use crate::{faults, measure::Clock, replace::Replacement, testnet::Files};
use anyhow::Result;
use std::{collections::BTreeMap, path::PathBuf, process::ExitCode};

/// The arguments of `replace`. All but the folder are the same on every machine that has a validator.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that `prepare` made.
    #[arg(long)]
    dir: PathBuf,
    /// When the load starts, in seconds since 1970.
    #[arg(long)]
    start_at: u64,
    /// Give K seats new keys and empty stores at second T, dark ones first.
    #[arg(value_name = "K@T", value_parser = faults::count_at)]
    seats: (usize, u64),
}

/// Approves the roster, and runs this machine's successors until it is stopped.
pub async fn run(args: Args) -> Result<ExitCode> {
    let files = Files::open(&args.dir)?;
    let folder = files.folder()?;
    let replacement = Replacement::new(files, folder, args.seats)?;
    let (clock, logs) = (
        Clock::starting_at_second(args.start_at)?,
        args.dir.join("logs"),
    );
    match replacement.operate(clock, &BTreeMap::new(), &logs).await? {}
}
