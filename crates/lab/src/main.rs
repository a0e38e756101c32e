//! `lantern-lab` measures a Lantern Pay network, and tries to break it.
//!
//! A run has four parts: [`traffic`] is played by a [`load`] against a [`testnet`], while [`faults`] are
//! injected. Its [`report`] ends with the checker's verdict, and the lab exits non-zero if a promise was
//! broken. `crates/lab/README.md` describes the commands.

mod commands;
mod examine;
mod faults;
mod floor;
mod grants;
mod history;
mod line;
mod load;
mod measure;
mod pressure;
mod replace;
mod report;
mod scenario;
mod solo;
mod summary;
mod testnet;
mod traffic;
mod wallets;
mod wan;

use anyhow::{Result, bail};
use clap::{Parser, Subcommand};
use commands::{bench, merge, prepare, ready, state, up};
use lantern_protocol::Build;
use std::process::ExitCode;

/// The same as a validator's, since a liar is one.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures a Lantern Pay network, and tries to break it.
#[derive(Parser)]
#[command(version = Build::running().leak())]
struct Cli {
    /// End the output with one line of JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a network on this machine, drive it, and check the record.
    Bench(Box<bench::Args>),
    /// Play a file of load, wide-area delays and faults, and hold the run to its limits.
    Scenario(Box<commands::scenario::Args>),
    /// Give one real validator a whole network's load, with the lab playing the rest.
    Solo(Box<commands::solo::Args>),
    /// Open and pay invoices at one merchant service, kill it, and check that each was paid once.
    Merchant(commands::merchant::Args),
    /// Ask for withdrawals while the service and its database fail, and check that each was paid once.
    Treasury(commands::treasury::Args),
    /// Open many accounts in one keyring, pay from them through a kill, and check each payment and deposit.
    Keyring(commands::keyring::Args),
    /// Pay many subscribers of the SDK, and time each payment until its merchant has verified it.
    Subscribers(commands::subscribers::Args),
    /// A bench with an indexer beside it: kill that once, time it, and check that it holds each payment once.
    History(Box<history::Args>),
    /// Run validators, gateways, wallets and liars in simulated time, under faults that each seed chooses.
    Sim(commands::sim::Args),
    /// Pay one gateway with a request for each payment, as wallets do.
    Requests(commands::requests::Args),
    /// Measure the same bytes with no protocol, on this machine or on many.
    Floor(commands::floor::Args),
    /// Run any program on the hosts of an emulated wide area.
    Wan(commands::wan::Args),
    /// Take a share of these cores, as a hypervisor would, until killed.
    Steal(commands::steal::Args),
    /// Draw runs as an SVG picture: over time, or one figure against another.
    Plot(commands::plot::Args),
    /// Many machines, step 1: make this machine's share of a network.
    Prepare(Box<prepare::Args>),
    /// Many machines, step 2: run this machine's nodes until stopped. SIGUSR1 kills only the worst liars.
    Up(up::Args),
    /// Many machines, step 3: wait until this machine's nodes are ready.
    Ready(ready::Args),
    /// Many machines, step 4: run one shard of the load, and check its record.
    Load(commands::load::Args),
    /// Many machines, beside step 4: give seats to new keys, and run the successors until stopped.
    Replace(commands::replace::Args),
    /// Many machines, beside step 4: run a shard of clients that check each answer as it comes.
    Examine(examine::Args),
    /// Many machines, beside step 4: audit the supply as an outsider, each minute and after the load.
    Audit(commands::audit::Args),
    /// Many machines, step 5: sum up this machine's nodes.
    State(state::Args),
    /// Many machines, step 6: merge the summaries into a report.
    Merge(merge::Args),
    #[command(hide = true)]
    Liar(commands::liar::Args),
    #[command(hide = true)]
    Backend(commands::keyring::Backend),
    #[command(hide = true)]
    Tether(testnet::Tether),
}

fn main() -> Result<ExitCode> {
    Build::declare(lantern_stamp::commit!());
    let Cli { json, command } = Cli::parse();
    match command {
        Command::Bench(args) => {
            if args.emulation.wan {
                wan::isolate()?;
            }
            until_stopped(bench::run(*args, json))
        }
        Command::Wan(args) => wan::isolate().and_then(|()| until_stopped(commands::wan::run(args))),
        Command::Scenario(args) => until_stopped(commands::scenario::run(*args, json)),
        Command::Solo(args) => until_stopped(commands::solo::run(*args, json)),
        Command::Merchant(args) => until_stopped(args.run()),
        Command::Treasury(args) => until_stopped(args.run()),
        Command::Keyring(args) => until_stopped(args.run(json)),
        Command::Backend(args) => until_stopped(args.run()),
        Command::Subscribers(args) => until_stopped(args.run()),
        Command::History(args) => until_stopped(history::run(*args, json)),
        Command::Sim(args) => commands::sim::run(args, json),
        Command::Requests(args) => until_stopped(args.run()),
        Command::Floor(args) => until_stopped(commands::floor::run(args, json)),
        Command::Steal(args) => commands::steal::run(&args),
        Command::Plot(args) => commands::plot::run(args),
        Command::Prepare(args) => prepare::run(*args, json),
        Command::Up(args) => until_stopped(up::run(args)),
        Command::Ready(args) => until_stopped(ready::run(args)),
        Command::Load(args) => until_stopped(commands::load::run(args, json)),
        Command::Replace(args) => until_stopped(commands::replace::run(args)),
        Command::Examine(args) => until_stopped(examine::run(args)),
        Command::Audit(args) => until_stopped(commands::audit::run(args)),
        Command::State(args) => until_stopped(state::run(args, json)),
        Command::Merge(args) => merge::run(args, json),
        Command::Liar(args) => until_stopped(commands::liar::run(args)),
        Command::Tether(tether) => tether.run(),
    }
}

/// Runs `command` on this thread. A signal drops it, which stops and deletes whatever it made.
fn until_stopped(command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    testnet::raise_file_limit();
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let stop = lantern_net::stop_signal()?;
        tokio::select! {
            result = command => result,
            () = stop => bail!("stopped by a signal"),
        }
    });
    runtime.shutdown_background();
    result
}
