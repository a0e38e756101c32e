//! `lantern`: the one binary that users and operators run.
//!
//! Each command is one module, with its `Args` and its `run`. Results go to standard output, as prose or
//! as JSON. Progress and logs go to standard error.

mod output;

// Paying.
mod verify;

// Running a network.

// Taking payments.

use clap::{Parser, Subcommand};
use output::Output;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Lantern Pay: payments that are final within a second, with receipts that verify offline.
#[derive(Parser)]
#[command(name = "lantern", version)]
struct Cli {
    /// Print results as JSON, one value to a line
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    // Paying.
    /// Check a receipt, offline
    Verify(verify::Args),
    // Running a network.

    // Taking payments.
}

async fn run(command: Command, out: Output) -> anyhow::Result<()> {
    match command {
        // Paying.
        Command::Verify(args) => verify::run(args, out),
        // Running a network.

        // Taking payments.
    }
}

#[tokio::main]
async fn main() -> ExitCode {
    let cli = Cli::parse();
    let out = Output::new(cli.json);
    out.start_logging();
    run(cli.command, out).await.map_or_else(|error| out.fail(&error), |()| ExitCode::SUCCESS)
}
