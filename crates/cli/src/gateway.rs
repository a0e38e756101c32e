//! `lantern gateway`: serves the public API.

use anyhow::Result;
use lantern_gateway::Config;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The gateway's settings
    #[arg(long, default_value = "gateway.toml", value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(args: Args) -> Result<()> {
    Ok(lantern_gateway::run(Config::load(&args.config)?).await?)
}
