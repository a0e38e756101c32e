//! `lantern-lab liar`: a validator process like any other, but with a named liar wrapped round its rules.

use anyhow::Result;
use lantern_sim::liars::Kind;
use std::{path::PathBuf, process::ExitCode};

/// The arguments of `liar`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Which liar, such as `signs-everything`, `fickle` or `slow`.
    #[arg(long)]
    kind: Kind,
    /// The validator's settings.
    #[arg(long)]
    config: PathBuf,
}

/// Runs the liar until it is stopped.
pub async fn run(Args { kind, config }: Args) -> Result<ExitCode> {
    eprintln!("this validator is the liar `{kind}`");
    lantern_node::run_wrapped(&config, move |validator, identity| {
        kind.wrap(identity.clone(), validator)
    })
    .await?;
    Ok(ExitCode::SUCCESS)
}
