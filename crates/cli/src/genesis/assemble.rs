//! Assembling. Validators go in order of key, so the same inputs in any order give the same network.

use super::{DESCRIPTORS, balances::Balances, descriptor::Descriptor};
use crate::{
    files::{create_folder, create_json, read_json},
    output::Output,
    table::{Money, TableOptions},
};
use anyhow::{Context as _, Result};
use lantern_client::parse_typed_amount;
use lantern_net::{NetworkFolder, Peers};
use lantern_protocol::{Genesis, Millis, Network, Parameters};
use std::{collections::BTreeMap, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// Every operator's descriptor
    #[arg(required = true)]
    descriptors: Vec<PathBuf>,
    /// The name that the operators agreed for the network
    #[arg(long)]
    network_name: String,
    /// The opening balances: rows of address and amount
    #[arg(long, value_name = "CSV")]
    balances: PathBuf,
    #[command(flatten)]
    table: TableOptions,
    /// The network folder to make
    #[arg(long, default_value = "network", value_name = "FOLDER")]
    out: PathBuf,
    /// The network's money is worthless, so test keys may be used on it
    #[arg(long)]
    test: bool,
    /// A gateway to list in peers.toml; may be repeated
    #[arg(long, value_name = "URL")]
    gateway: Vec<String>,
    /// An indexer to list in peers.toml, where wallets find their history; may be repeated
    #[arg(long, value_name = "URL")]
    indexer: Vec<String>,
    /// What people call the money, such as USD: up to 12 letters and digits. Every amount is shown with it
    #[arg(long, value_name = "NAME")]
    asset: Option<String>,
    /// How many digits amounts have after the point
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=18))]
    decimals: u8,
    /// What it takes to open an account, what an account can never spend, and the price of each step of depth. It bounds
    /// what an attacker can make validators keep, so only a test network may have 0 [default for a test: 0]
    #[arg(long, value_name = "AMOUNT", required_unless_present = "test")]
    reserve: Option<String>,
    /// How far apart clocks may be
    #[arg(long, default_value_t = Parameters::default().skew_ms)]
    skew_ms: Millis,
    /// How long a batch may take to arrive
    #[arg(long, default_value_t = Parameters::default().delay_ms)]
    delay_ms: Millis,
    /// How long each validator's turn to propose a checkpoint lasts
    #[arg(long, default_value_t = Parameters::default().checkpoint_turn_ms)]
    checkpoint_turn_ms: Millis,
    /// How much log makes a new checkpoint due
    #[arg(long, default_value_t = Parameters::default().checkpoint_bytes)]
    checkpoint_bytes: u64,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let descriptors = args.descriptors()?;
    let parameters = Parameters {
        skew_ms: args.skew_ms,
        delay_ms: args.delay_ms,
        checkpoint_turn_ms: args.checkpoint_turn_ms,
        checkpoint_bytes: args.checkpoint_bytes,
        reserve: parse_typed_amount(args.reserve.as_deref().unwrap_or("0"), args.decimals)
            .context("--reserve")?,
        ..Parameters::default()
    };
    anyhow::ensure!(
        args.test || parameters.reserve > 0,
        "a real network needs a --reserve above 0, or anyone could fill every validator's disk for nothing"
    );

    let network = create_folder(&args.out, |path| {
        let money = Money {
            decimals: args.decimals,
            asset: args.asset.as_deref().unwrap_or_default(),
        };
        let balances = Balances::read(&args.balances, &args.table, money, out)?;
        let network = Network::new(Genesis {
            version: Genesis::VERSION,
            name: args.network_name,
            test: args.test,
            decimals: args.decimals,
            asset: args.asset.unwrap_or_default(),
            epoch: balances.epoch,
            validators: descriptors.iter().map(Descriptor::member).collect(),
            supply: balances.supply,
            state: balances.write(parameters.chunk_accounts, &NetworkFolder::state(path), out)?,
            parameters,
        })?;
        create_json(&path.join(DESCRIPTORS), &descriptors)?;

        let validators = descriptors
            .into_iter()
            .map(|descriptor| descriptor.endpoint)
            .collect();
        let folder = NetworkFolder {
            network,
            peers: Peers {
                validators,
                gateways: args.gateway,
                indexers: args.indexer,
            },
        };
        folder.save(path)?;
        Ok(folder.network)
    })?;

    let closing = format!(
        "Publish {}. Each operator now runs `lantern genesis verify`.",
        args.out.display()
    );
    super::show(&network, &closing, out);
    Ok(())
}

impl Args {
    fn descriptors(&self) -> Result<Vec<Descriptor>> {
        let mut by_key: BTreeMap<_, (&PathBuf, _)> = BTreeMap::new();
        for path in &self.descriptors {
            let descriptor: Descriptor = read_json(path, "a descriptor")?;
            descriptor
                .check(&self.network_name, self.test)
                .with_context(|| path.display().to_string())?;
            for (other_path, other) in by_key.values() {
                if let Some(shared) = descriptor.shares_with(other) {
                    anyhow::bail!(
                        "{} and {} have the same {shared}",
                        other_path.display(),
                        path.display()
                    );
                }
            }
            by_key.insert(descriptor.key, (path, descriptor));
        }

        super::check_size(by_key.len())?;
        Ok(by_key
            .into_values()
            .map(|(_, descriptor)| descriptor)
            .collect())
    }
}
