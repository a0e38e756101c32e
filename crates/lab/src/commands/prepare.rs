//! `lantern-lab prepare`: makes one machine's share of a network that spans many.

use crate::testnet::{Files, Node, Shape};
use anyhow::{Result, ensure};
use lantern_protocol::{Digest, State};
use std::{path::PathBuf, process::ExitCode};

/// The arguments of `prepare`. All but `--host`, `--manifest` and the folders are the same on every machine.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// Decides the keys and the traffic. Use a new one for each run.
    #[arg(long)]
    seed: u64,
    /// The machines for validators, which are dealt out to them in turn.
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',')]
    validator_hosts: Vec<String>,
    /// The machine of each gateway.
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',')]
    gateway_hosts: Vec<String>,
    /// The first port. Each node of the network takes the next two.
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// This machine's name, as in the lists. A machine that is in neither can still run a load.
    #[arg(long)]
    host: String,
    /// The folder to make. One from an earlier run is replaced.
    #[arg(long)]
    dir: PathBuf,
    /// Where to keep opening states between runs.
    #[arg(long, required_unless_present = "manifest")]
    cache: Option<PathBuf>,
    /// The manifest that `prepare` printed for these wallets. It spares a machine with no validator from
    /// deriving them.
    #[arg(long)]
    manifest: Option<Digest>,
}

/// Derives the network, and creates this machine's keys, settings and stores.
pub fn run(args: Args, json: bool) -> Result<ExitCode> {
    let spec = args.shape.on(args.validator_hosts, args.gateway_hosts, args.port, args.seed)?;
    let nodes = spec.nodes_on(&args.host);
    let stores = nodes.iter().any(|node| matches!(node, Node::Validator(_)));
    let (state, blobs) = match (args.manifest, args.cache) {
        (Some(manifest), _) if !stores => {
            (State { transfers: 0, accounts: spec.funds.wallets, manifest }, None)
        }
        (_, Some(cache)) => spec.funds.opening(&cache).map(|opening| (opening.state, Some(opening.blobs)))?,
        (_, None) => anyhow::bail!("a machine with validators needs --cache"),
    };
    ensure!(args.manifest.is_none_or(|given| given == state.manifest), "--manifest is of other wallets");
    let network = Files::create(&args.dir, spec, args.host, state, blobs.as_deref())?.folder()?.network.id();
    let nodes: Vec<_> = nodes.iter().map(Node::to_string).collect();
    if json {
        println!("{}", serde_json::json!({ "network": network, "manifest": state.manifest, "nodes": nodes }));
    } else {
        println!("network {network}\nmanifest {}\nnodes {}", state.manifest, nodes.join(" "));
    }
    Ok(ExitCode::SUCCESS)
}
