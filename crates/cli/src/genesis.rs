//! `lantern genesis`: the ceremony by which operators found a network, without trusting each other.
//!
//! Each operator makes its own key, and publishes a signed descriptor. Anyone assembles the descriptors
//! and the opening balances. Nobody need trust the assembler: the result depends on the inputs alone, and
//! each operator verifies it. No secret leaves its machine.

mod assemble;
pub mod balances;
mod descriptor;
mod remains;
mod verify;

use crate::output::Output;
use lantern_protocol::{Bundle, Network, wire::MAX_FRAME};

/// With many more, the receipts of one padded batch would not fit in a frame, and a feed could never get past them.
const MAX_VALIDATORS: usize = 120;
const _: () = assert!(Bundle::longest(MAX_VALIDATORS).bytes + (64 << 10) <= MAX_FRAME);

/// The file in a network folder that holds the descriptors, in order of id.
const DESCRIPTORS: &str = "descriptors.json";

#[derive(clap::Subcommand)]
pub enum Args {
    /// Step 1, each operator: make a validator's key, and sign a descriptor to publish
    Describe(descriptor::Args),
    /// Step 2, anyone: turn the descriptors and the opening balances into a network folder
    Assemble(assemble::Args),
    /// Step 3, each operator: check a network folder, and learn the network's id
    Verify(verify::Args),
    /// After more than f disks are lost: work out opening balances from the old network's stores, vaults and receipts
    Balances(remains::Args),
}

pub fn run(args: Args, out: Output) -> anyhow::Result<()> {
    match args {
        Args::Describe(args) => descriptor::run(args, out),
        Args::Assemble(args) => assemble::run(args, out),
        Args::Verify(args) => verify::run(args, out),
        Args::Balances(args) => remains::run(args, out),
    }
}

fn check_size(validators: usize) -> anyhow::Result<()> {
    anyhow::ensure!(
        (4..=MAX_VALIDATORS).contains(&validators),
        "a network needs from 4 to {MAX_VALIDATORS} validators"
    );
    Ok(())
}

/// Shows all that an operator agrees to.
fn show(network: &Network, closing: &str, out: Output) {
    let genesis = network.genesis();
    let parameters = network.parameters();
    let amount = |units| crate::prose::amount(network, units);
    let mut prose = format!(
        "Network {:?}{}",
        genesis.name,
        if genesis.test { ", a TEST network" } else { "" }
    );
    for (id, member) in genesis.validators.iter().enumerate() {
        prose += &format!("\n  validator {id:<4}{} {:?}", member.key, member.name);
    }

    if genesis.is_founded_again() {
        let former = genesis.epoch as u32 >> 4;
        prose += &format!("\n  founded again after the network whose id begins {former:07x}");
    }
    if !network.thaws() {
        prose += "\n  thawing       OFF, until a roster switches it on";
    }

    let most_opened = genesis.supply.checked_div(parameters.reserve);
    let bound = most_opened.map_or(
        "NOTHING bounds the accounts that dust can open".into(),
        |most| format!("payments can open at most {most} accounts"),
    );
    prose += &format!(
        "\n  quorum        {} of {}\n  supply        {} in {} accounts\n  reserve       {}, so {bound}\n  \
         clock skew    {} ms\n  delay         {} ms\n  checkpoints   every {} bytes of log, in turns of {} ms\n  \
         id            {}\n{closing}",
        network.quorum(),
        network.size(),
        amount(genesis.supply),
        genesis.state.accounts,
        amount(parameters.reserve),
        parameters.skew_ms,
        parameters.delay_ms,
        parameters.checkpoint_bytes,
        parameters.checkpoint_turn_ms,
        network.id(),
    );

    out.print(
        &serde_json::json!({ "id": network.id(), "genesis": genesis, "most_opened": most_opened }),
        prose,
    );
}
