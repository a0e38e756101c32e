//! `lantern gateway`: serves the public API, or makes its key, or a token for one of its clients.

use crate::output::Output;
use anyhow::Result;
use lantern_gateway::KnownClient;
use lantern_net::KeyFile;
use serde_json::json;
use std::path::{Path, PathBuf};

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
    /// Print the address of the gateway's key, for validators to list
    Key {
        /// The key file, which is made if it is missing, and never replaced
        #[arg(default_value = "gateway.key")]
        file: PathBuf,
        /// If a key is made, make one that only a test network takes
        #[arg(long)]
        test: bool,
    },
    /// Print a gateway.toml that explains every setting
    Template,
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
    match args.command {
        None => {
            lantern_node::keep_heap_ready();
            Ok(lantern_gateway::run(&args.config).await?)
        }
        Some(Command::Key { file, test }) => show_key(&file, test, out),
        Some(Command::Template) => out.template(include_str!("../../../deploy/gateway.toml")),
        Some(Command::Token { name, weight }) => make_token(name, weight, out),
    }
}

fn show_key(file: &Path, test: bool, out: Output) -> Result<()> {
    if !file.exists() {
        KeyFile::generate(test).create(file)?;
    }
    let address = KeyFile::load(file)?.key().address();
    out.print(&json!({ "address": address }), address);
    Ok(())
}

fn make_token(name: String, weight: u32, out: Output) -> Result<()> {
    let (client, token) = KnownClient::generate(name, weight);
    out.print(
        &json!({ "token": token, "client": client }),
        format_args!(
            "Give this token to the client. It is not stored, and cannot be shown again:\n\n{token}\n\n\
             Add these lines to the end of gateway.toml, and reload the gateway with SIGHUP:\n\n[[clients]]\n{}",
            toml::to_string(&client)?.trim_end(),
        ),
    );
    Ok(())
}
