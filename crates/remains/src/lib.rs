//! The balances that what is left of a network proves, so that it can be founded again after more than `f` disks are lost.
//!
//! Stores come from any operator, and receipts from anyone, so nothing is believed. A quorum signed each checkpoint and each
//! entry that counts. A source can only withhold, and more sources can only add payments. Their order changes nothing.
//!
//! It fails closed. Each file is counted or is named as [`Unread`], and so is whatever retired keys could have forged. Any
//! of those makes the result incomplete. Sources that contradict each other give no result at all.
//!
//! The old network never goes on. Its lost payments stay valid there, so one slot could get two receipts. In a new network
//! no old signature is valid.

mod history;
mod ledger;
mod logs;
mod rosters;
mod source;
mod states;
mod sums;
mod unread;

pub use sums::Sums;
pub use unread::Unread;

use anyhow::{Context as _, Result, ensure};
use history::History;
use lantern_protocol::{Address, Invalid, Network, Transfer, Verify as _};
use ledger::Ledger;
use serde::Serialize;
use source::Source;
use states::{Signed, States};
use std::path::{Path, PathBuf};
use unread::UnreadList;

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
    /// Transfers that a store voted for, and no source has a certificate for. They are undone, though a receipt may exist.
    pub unfinished: Vec<Transfer>,
    /// What was gathered, and could not be counted or trusted.
    pub unread: Vec<Unread>,
    /// What each source gave, in order.
    pub sources: Vec<Contribution>,
}

impl Remains {
    /// Whether nothing shows that a payment is missing. That is no proof that none is.
    pub fn seems_whole(&self) -> bool {
        self.missing == 0
            && self.lost_checkpoint.is_none()
            && self.unfunded.is_empty()
            && self.unfinished.is_empty()
            && self.unread.is_empty()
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
/// the folder with the opening balances' blobs. `network` learns their rosters. `progress` is told of each source that is done.
pub fn merge(
    network: &Network,
    genesis_state: &Path,
    paths: &[PathBuf],
    progress: impl Fn(),
) -> Result<Remains> {
    let mut unread = UnreadList::default();
    let name = |path: &Path| path.display().to_string();
    let find = |path: &PathBuf| Source::find(path, &mut unread).with_context(|| name(path));
    let sources = paths.iter().map(find).collect::<Result<Vec<_>>>()?;
    rosters::learn(network, &sources, &mut unread)?;
    let states = States::new(network, genesis_state, &sources, &mut unread)?;
    let (lost, base, mut ledger) = begin(network, &states, &mut unread)?;

    let mut history = History::new(network, &sources, base);
    let mut contributions = Vec::new();
    for (nth, source) in sources.iter().enumerate() {
        let mut given = Contribution {
            path: source.path.clone(),
            ..Contribution::default()
        };
        let mut may_be_ours = (source.checkpoints.iter()).any(|it| it.1.verify(network).is_ok());
        let each = |file: &Path, entries, unread: &mut UnreadList| {
            let taken = ledger.take(entries, nth, &mut history)?;
            given.added += taken.added;
            given.refused += taken.refused.len() as u64;
            may_be_ours |= taken.is_any_ours || taken.refused.contains(&Invalid::Committee);
            (taken.refused.into_iter()).for_each(|invalid| unread.add_invalid(file, invalid));
            Ok(())
        };
        (source.entries(network, |blob| states.names(blob), &mut unread, each))
            .with_context(|| name(&source.path))?;
        ensure!(
            may_be_ours || given.refused == 0,
            "nothing in {} verifies on {:?}: it is from another network, or damaged. Leave it out",
            name(&source.path),
            network.genesis().name
        );
        contributions.push(given);
        progress();
    }
    if history.needs_rows() {
        history.check_sums(states.rows(&base, &mut unread))?;
    }
    history.report_doubts(&mut unread);
    let mut unfinished = Vec::new();
    for log in sources.iter().flat_map(|source| &source.logs) {
        unfinished.extend(log.locks(|it| ledger.is_open(it, &history), &mut unread));
    }
    unfinished.sort_unstable_by_key(|it| (it.slot(), it.to_bytes()));
    unfinished.dedup();
    drop(history);

    let mut ahead = Vec::new();
    for signed in lost {
        ahead.extend(
            states
                .rows(signed, &mut unread)
                .filter(|row| !ledger.follows(row)),
        );
    }
    let ended = ledger.end(ahead.into_iter());
    Ok(Remains {
        balances: ended.balances,
        checkpoint: base.state.transfers,
        transfers: ended.transfers,
        missing: ended.missing,
        lost_checkpoint: lost.first().map(|it| it.state.transfers),
        unfunded: ended.unfunded,
        unfinished,
        unread: unread.into_vec(),
        sources: contributions,
    })
}

/// Loads the best state that is whole, and checks that it contains each that ranks lower. Returns the better ones first.
fn begin<'a>(
    network: &'a Network,
    states: &'a States,
    unread: &mut UnreadList,
) -> Result<(&'a [Signed<'a>], Signed<'a>, Ledger<'a>)> {
    let is_signed = |it: &Signed| it.state != network.genesis().state;
    let is_doubted = |it: &Signed| is_signed(it) && network.could_be_forged(it.committee);
    let ranked = states.ranked();
    let (rank, ledger) = (ranked.iter().enumerate())
        .filter(|(_, it)| !is_doubted(it) || states.adds_up(network, &it.state))
        .find_map(|(rank, it)| Some((rank, Ledger::load(network, &it.state, states)?)))
        .context("no checkpoint is whole, and the network folder lacks its opening balances")?;

    let base = ranked[rank];
    if is_doubted(&base) {
        let why = "its checkpoint counts, but keys that have been replaced could have forged it";
        unread.add(base.path, why);
    }
    for lower in ranked[rank + 1..].iter().filter(|it| is_signed(it)) {
        let is_so = states.rows(lower, unread).all(|row| ledger.follows(&row));
        base.contains(lower.path, is_so)?;
    }
    Ok((&ranked[..rank], base, ledger))
}
