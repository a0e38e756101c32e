//! `lantern-lab wan`: runs any program on the emulator, such as a trial of a transport.

use crate::wan::{self, Impairments, Region, Wan};
use anyhow::{Context, Result};
use serde_json::json;
use std::{ffi::OsString, process::ExitCode};
use tokio::process::Command;

/// The arguments of `wan`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The region of each host. They are named host-0, host-1 and so on.
    #[arg(required = true, num_args = 1..=1024)]
    regions: Vec<Region>,
    #[command(flatten)]
    impairments: Impairments,
    /// Decides the losses [default: a new one].
    #[arg(long)]
    seed: Option<u64>,
    /// What every host runs, with its index in WAN_HOST, and all their addresses in WAN_ADDRESSES.
    #[arg(required = true, last = true)]
    command: Vec<OsString>,
}

/// Runs the command on every host, until it ends on the first. Then prints the emulator's figures.
pub async fn run(args: Args) -> Result<ExitCode> {
    let named = |(index, &region)| (format!("host-{index}"), region);
    let hosts: Vec<_> = args.regions.iter().enumerate().map(named).collect();
    let seed = args.seed.unwrap_or_else(rand::random);
    let wan = Wan::start(&hosts, &args.impairments, seed)?;

    let addresses = (0..hosts.len()).map(|host| wan::address(host, None).to_string());
    let addresses = addresses.collect::<Vec<_>>().join(" ");
    let start = |host: usize| {
        wan.namespace(host).run(|| {
            Command::new(&args.command[0])
                .args(&args.command[1..])
                .env("WAN_HOST", host.to_string())
                .env("WAN_ADDRESSES", &addresses)
                .kill_on_drop(true)
                .spawn()
                .with_context(|| format!("starting {}", args.command[0].display()))
        })
    };
    let mut children = (0..hosts.len()).map(start).collect::<Result<Vec<_>>>()?;

    let status = children[0].wait().await?;
    println!("{}", json!({ "wan": wan.take_figures()? }));
    Ok(ExitCode::from(status.code().unwrap_or(1) as u8))
}
