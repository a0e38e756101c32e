//! `lantern-lab` measures a Lantern Pay network, and tries to break it.
//!
//! Every command ends with a verdict, and exits non-zero if a promise was broken.

use clap::{Parser, Subcommand};
use std::process::ExitCode;

/// Measures a Lantern Pay network, and tries to break it.
#[derive(Parser)]
#[command(version)]
struct Cli {
    /// End the output with one line of JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

/// One module for each command.
#[derive(Subcommand)]
enum Command {
    /// Starts a network on this machine, drives it, and checks the record.
    Bench,
}

fn main() -> anyhow::Result<ExitCode> {
    match Cli::parse().command {
        Command::Bench => anyhow::bail!("there is no network to drive yet"),
    }
}
