//! `lantern gateway`: serves the public API, or makes a token for one of its clients.

use crate::output::Output;
use anyhow::Result;
use lantern_gateway::{Config, KnownClient};
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    /// The gateway's settings
    #[arg(long, default_value = "gateway.toml", value_name = "FILE")]
    config: PathBuf,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a bearer token for a client, and print the lines that list it in gateway.toml
    Token {
        /// What the operator calls the client
        name: String,
        /// How many addresses it counts for
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=i64::from(KnownClient::MAX_WEIGHT)))]
        weight: u32,
    },
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let Some(Command::Token { name, weight }) = args.command else {
        return Ok(lantern_gateway::run(Config::load(&args.config)?).await?);
    };

    let (client, token) = KnownClient::generate(name, weight);
    out.print(
        &json!({ "token": token, "client": client }),
        format_args!(
            "Give this token to the client. It is not stored, and cannot be shown again:\n\n{token}\n\n\
             Add these lines to the end of gateway.toml, and restart the gateway:\n\n[[clients]]\n{}",
            toml::to_string(&client)?.trim_end(),
        ),
    );
    Ok(())
}
