//! `lantern-lab prepare`: makes one machine's share of a network that spans many.

use crate::{
    grants::Grants,
    pressure,
    testnet::{Files, Node, Shape},
    traffic::{Shard, Traffic},
};
use anyhow::{Result, ensure};
use lantern_protocol::{Digest, State};
use std::{path::PathBuf, process::ExitCode};

/// The arguments of `prepare`. All but `--host`, `--manifest` and the folders are the same on every machine.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// The traffic that the loads will be given, so that the genesis stakes just the senders that need it.
    #[command(flatten)]
    traffic: Traffic,
    /// The attacker that the loads will play, whose wallets the traffic leaves alone.
    #[command(flatten)]
    pressure: pressure::Options,
    /// How many shards will share that traffic.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    shards: u64,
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
    /// The manifest that `prepare` printed for these wallets and traffic. It spares a machine with no validator from
    /// deriving them.
    #[arg(long)]
    manifest: Option<Digest>,
}

/// Derives the network, and creates this machine's keys, settings and stores.
pub fn run(args: Args, json: bool) -> Result<ExitCode> {
    let spec = args.shape.on(
        args.validator_hosts,
        args.gateway_hosts,
        args.port,
        args.seed,
    )?;
    let pressure = args.pressure.plan(&spec, 0)?.part(Shard::WHOLE, 100)?;
    let grants = if args.traffic.is_given() {
        args.traffic.grants(spec.funds, args.shards, |shard| {
            pressure.beside(|funds| args.traffic.rows(funds, shard, spec.seed, spec.has_liars()))
        })?
    } else {
        Grants::for_any_rate(spec.funds)
    };
    let files = Files::create(&args.dir, spec.granting(grants), args.host)?;

    let spec = &files.spec;
    let nodes = files.nodes();
    let stores = nodes.iter().any(|node| matches!(node, Node::Validator(_)));
    let state = match (args.manifest, args.cache) {
        (Some(manifest), _) if !stores => {
            let accounts = spec.funds.wallets + spec.grants.new_accounts(spec.funds);
            let state = State {
                transfers: 0,
                accounts,
                manifest,
            };
            files.set_up(state, None)?;
            state
        }
        (_, Some(cache)) => files.found(&cache)?.state,
        (_, None) => anyhow::bail!("a machine with validators needs --cache"),
    };
    ensure!(
        args.manifest.is_none_or(|given| given == state.manifest),
        "--manifest is of other wallets"
    );

    let network = files.folder()?.network.id();
    let nodes: Vec<_> = nodes.iter().map(Node::to_string).collect();
    if json {
        println!(
            "{}",
            serde_json::json!({ "network": network, "manifest": state.manifest, "nodes": nodes })
        );
    } else {
        println!(
            "network {network}\nmanifest {}\nnodes {}",
            state.manifest,
            nodes.join(" ")
        );
    }
    Ok(ExitCode::SUCCESS)
}
