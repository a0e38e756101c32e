//! The balances that what is left of a network proves, so that it can be founded again after more than `f` disks are lost.
//!
//! Stores come from any operator, and receipts from anyone, so nothing is believed. A quorum signed each checkpoint and each
//! entry that counts. A source can only withhold, and more sources can only add payments. Their order changes nothing.
//!
//! The old network never goes on. Its lost payments stay valid there, so one slot could get two receipts. In a new network
//! no old signature is valid.

mod ledger;
mod source;
mod states;

use anyhow::{Context as _, Result, ensure};
use lantern_protocol::{Address, Network, Transfer};
use ledger::Ledger;
use serde::Serialize;
use source::Source;
use states::States;
use std::path::{Path, PathBuf};

/// What the sources prove together.
#[derive(Debug, Serialize)]
pub struct Remains {
    /// All that each address holds, in order of address. Money that was held is its owner's again.
    #[serde(skip)]
    pub balances: Vec<(Address, u64)>,
    /// How many transfers are in the checkpoint that it began from.
    pub checkpoint: u64,
    /// How many are in the balances, with those.
    pub transfers: u64,
    /// How many transfers are known to be missing. More may be.
    pub missing: u64,
    /// The transfers of the largest checkpoint that a quorum signed, if it is larger than the one that could be loaded.
    pub lost_checkpoint: Option<u64>,
    /// Certified transfers that are not in the balances, since a missing payment had funded them.
    pub unfunded: Vec<Transfer>,
    /// What each source gave, in order.
    pub sources: Vec<Contribution>,
}

impl Remains {
    /// Whether nothing shows that a payment is missing. That is no proof that none is.
    pub fn seems_whole(&self) -> bool {
        self.missing == 0 && self.lost_checkpoint.is_none() && self.unfunded.is_empty()
    }
}

/// What one source gave.
#[derive(Debug, Default, Serialize)]
pub struct Contribution {
    /// The source.
    pub path: PathBuf,
    /// The transfers that neither the checkpoint nor an earlier source had.
    pub added: u64,
    /// Its entries and receipts that are malformed, or prove nothing on this network.
    pub refused: u64,
}

/// Merges `paths`: stores, unpacked backups, folders of vaults, and receipts as JSON. They are only read. `genesis_state` is
/// the folder with the opening balances' blobs. `progress` is told of each source that is done.
pub fn merge(
    network: &Network,
    genesis_state: &Path,
    paths: &[PathBuf],
    progress: impl Fn(),
) -> Result<Remains> {
    let name = |path: &Path| path.display().to_string();
    let find = |path: &PathBuf| Source::find(path).with_context(|| name(path));
    let sources = paths.iter().map(find).collect::<Result<Vec<_>>>()?;
    let states = States::new(network, genesis_state, &sources);
    let (base, mut ledger) = (states.largest_first().iter())
        .find_map(|state| Some((*state, Ledger::load(network, state, &states)?)))
        .context("no checkpoint is whole, and the network folder lacks its opening balances")?;
    let checkpoint = base.transfers;

    let mut contributions = Vec::new();
    for (source, path) in sources.iter().zip(paths) {
        let mut given = Contribution {
            path: path.clone(),
            ..Contribution::default()
        };
        let mut is_ours = source.checkpoints(network).next().is_some();
        let each = |entries| {
            let taken = ledger.take(entries)?;
            given.added += taken.added;
            given.refused += taken.refused;
            is_ours |= taken.is_any_ours;
            Ok(())
        };
        source.entries(each).with_context(|| name(path))?;
        ensure!(
            is_ours || given.refused == 0,
            "nothing in {} verifies on {:?}: it is from another network, or damaged. Leave it out",
            name(path),
            network.genesis().name
        );
        contributions.push(given);
        progress();
    }

    let largest = states.largest_first()[0].transfers;
    let ended = ledger.end(states.other_rows(base));
    Ok(Remains {
        balances: ended.balances,
        checkpoint,
        transfers: ended.transfers,
        missing: ended.missing,
        lost_checkpoint: (largest > checkpoint).then_some(largest),
        unfunded: ended.unfunded,
        sources: contributions,
    })
}
