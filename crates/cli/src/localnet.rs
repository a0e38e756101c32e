//! `lantern localnet`: a whole network on this machine, each server a process of its own.
//!
//! The folder is laid out as real operators would lay out theirs, so anything learnt here carries over.

mod folder;
pub mod processes;
mod reach;
mod shop;

use crate::{files::write_json, output::Output, prose};
use anyhow::{Context as _, Result};
use folder::Folder;
use lantern_client::{Client, KeyFile, Payment, Wallet};
use lantern_net::{NetworkFolder, stop_signal};
use lantern_protocol::Parameters;
use processes::Processes;
use reach::Reach;
use serde_json::json;
use std::{net::Ipv4Addr, path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub struct Args {
    /// Where the network lives. A second start there resumes the same ledger
    #[arg(long, default_value = "localnet", value_name = "FOLDER")]
    dir: PathBuf,
    /// How many validators a new network has
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=100))]
    validators: u16,
    /// How many gateways to run
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=8))]
    gateways: u16,
    /// The first gateway's port. If it is taken, or zero, any free one will do
    #[arg(long, default_value_t = 7368)]
    port: u16,
    /// A new network's reserve: what an account must keep, and the price of each step of depth
    #[arg(long, default_value = "0.01", value_name = "AMOUNT")]
    reserve: String,
    /// How much log makes a checkpoint due, on a new network
    #[arg(long, default_value_t = 64 << 20)]
    checkpoint_bytes: u64,
    /// Also run an indexer, with its explorer. A shop always has one
    #[arg(long)]
    indexer: bool,
    /// Let phones, and anyone else on this network, reach the gateways, the explorer and the shop [default: at this
    /// machine's own address]
    #[arg(long, value_name = "IP", require_equals = true)]
    phone: Option<Option<Ipv4Addr>>,
    /// Write the folder and stop, so that you can start each process yourself
    #[arg(long)]
    prepare: bool,
    #[command(flatten)]
    shop: shop::Args,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let parameters = Parameters {
        checkpoint_turn_ms: 2_000,
        checkpoint_bytes: args.checkpoint_bytes,
        reserve: lantern_client::parse_typed_amount(&args.reserve, folder::DECIMALS)
            .context("--reserve")?,
        ..Parameters::default()
    };
    let folder = Folder::open(&args.dir, args.validators, parameters, out)?;
    let reach = Reach::new(args.phone)?;
    let has_indexer = args.indexer || args.shop.is_wanted();
    let network = folder.assign_ports(args.gateways, args.port, has_indexer, reach)?;
    if args.prepare {
        let prose = format!(
            "Wrote {}. Start each of its servers with its --config.",
            args.dir.display()
        );
        out.print(
            &json!({ "network": network.network.id(), "peers": network.peers }),
            prose,
        );
        return Ok(());
    }

    let stop = stop_signal()?;
    let mut processes = Processes::default();
    let outcome = tokio::select! {
        outcome = serve(&folder, &network, &args.shop, reach, &mut processes, out) => outcome,
        () = stop => Ok(()),
    };
    processes.stop().await;
    outcome?;
    out.print(
        &json!({ "stopped": true }),
        "\nStopped. Start it again, and the ledger resumes.",
    );
    Ok(())
}

async fn serve(
    folder: &Folder,
    network: &NetworkFolder,
    shop: &shop::Args,
    reach: Reach,
    processes: &mut Processes,
    out: Output,
) -> Result<()> {
    for validator in network.network.validators() {
        processes.start("validator", &folder.validator(validator))?;
    }
    for gateway in 0..network.peers.gateways.len() {
        processes.start("gateway", &folder.gateway(gateway))?;
    }
    for url in &network.peers.indexers {
        let listen = reach.listen(url.trim_start_matches("http://").parse()?);
        processes.start_indexer(&folder.network(), &folder.path().join("history"), listen)?;
    }
    tokio::select! {
        paid = first_payment(folder, network, processes.pids(), out) => paid?,
        exit = processes.next_exit() => anyhow::bail!(exit),
    }

    // People stop validators to see what happens, so the rest keep running.
    let report_exits = async {
        loop {
            let exit = processes.next_exit().await;
            tracing::warn!("{exit}");
        }
    };
    tokio::select! {
        outcome = shop::serve(shop, folder, network, reach, out) => outcome,
        never = report_exits => never,
    }
}

async fn first_payment(
    folder: &Folder,
    network: &NetworkFolder,
    pids: Vec<u32>,
    out: Output,
) -> Result<()> {
    let NetworkFolder { network, peers } = network;
    let client =
        Client::new(network.clone(), &peers.gateways)?.with_timeout(Duration::from_secs(120));
    let alice = folder.wallet("alice");
    let bob = KeyFile::load(&folder.wallet("bob"))?.address();

    // With its key, this is paid on the first start alone. Later starts show the same receipt.
    let payment = Payment {
        recipient: bob,
        amount: 12_50,
        key: Some("first".into()),
        ..Payment::default()
    };
    let receipt = Wallet::open(&alice, client.clone())?.pay(payment).await?;
    let balance = prose::amount(network, client.read(bob).await?.amount);
    let saved = folder.path().join("first-receipt.json");
    write_json(&saved, &*receipt)?;

    let lantern = std::env::args().next().unwrap_or_default();
    let gateway = &peers.gateways[0];
    let explorer = peers
        .indexers
        .first()
        .map(|url| format!("\nFind any payment in the explorer, at {url}"));
    let explorer = explorer.unwrap_or_default();
    let prose = format!(
        "Lantern Pay is running: {} validators, and a gateway at {gateway}{explorer}\n\n\
         Alice paid Bob, and the receipt is verified:\n{}\nA quorum read says that Bob holds {balance}.\n\n\
         Try this in another terminal:\n  export LANTERN_NETWORK={} LANTERN_WALLET={}\n  \
         {lantern} pay {bob} 5\n  {lantern} balance\n  {lantern} history\n  {lantern} verify {}\n  \
         kill {}    # one validator: payments go on\n\nCtrl-C stops everything.",
        network.size(),
        prose::receipt(network, &receipt),
        folder.network().display(),
        alice.display(),
        saved.display(),
        pids[0],
    );

    let value =
        json!({ "network": network.id(), "peers": peers, "pids": pids, "receipt": *receipt });
    out.print(&value, prose);
    Ok(())
}
