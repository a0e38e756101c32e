//! Merging what validators say of an account's lanes.
//!
//! Their rows are unproved, so the median validator's are taken. A lock carries the account's own signature, so one
//! validator's word is enough for that, and an opening needs room for the heaviest that any of them holds.

use lantern_protocol::{
    Account, Address, BASE_DEPTH, MAX_DEPTH, Network, Reach, SignedTransfer, Transfer,
    api::{LaneView, LanesView},
    wire::LanesInfo,
};

/// Whether all of `info` concerns that account.
pub fn is_about(info: &LanesInfo, address: &Address) -> bool {
    info.rows.iter().all(|(row, _)| row.address == *address)
        && (info.locks.iter()).all(|lock| lock.transfer.sender == *address)
}

/// Merges at least one validator's `infos`.
pub fn merge(network: &Network, address: Address, mut infos: Vec<&LanesInfo>) -> LanesView {
    let reserve = network.parameters().reserve;
    let progress = |info: &&LanesInfo| {
        let highest = info.rows.last().map(|(row, _)| (row.next, row.credited()));
        let rows = info.rows.iter();
        (
            highest,
            rows.map(|(row, depth)| (row.next, *depth))
                .collect::<Vec<_>>(),
        )
    };
    infos.sort_by_cached_key(progress);
    let rows = &infos[infos.len() / 2].rows;

    let mut all: Vec<_> = infos.iter().flat_map(|info| &info.locks).copied().collect();
    all.sort_by_key(|lock| {
        (
            lock.transfer.sequence,
            lock.transfer.weight(),
            lock.transfer.to_bytes(),
        )
    });
    all.dedup_by_key(|lock| lock.transfer);

    let (mut locks, mut contested) = (Vec::new(), false);
    for rivals in all.chunk_by(|a, b| a.transfer.sequence == b.transfer.sequence) {
        let first = &rivals[0].transfer;
        let Some(at) = rows.iter().rposition(|(row, _)| row.lane() <= first.lane()) else {
            continue;
        };
        let (row, is_highest) = (&rows[at].0, at + 1 == rows.len());
        let may_cut = rivals
            .iter()
            .any(|one| may_cut(row, reserve, &one.transfer));
        let is_open = match row.lane() == first.lane() {
            true => first.sequence >= row.next,
            // An opening that the highest row has spent past still takes up its lane.
            false => first.slot().opens() && (is_highest || may_cut),
        };
        if is_open {
            contested |= is_highest && (may_cut || (rivals.len() > 1 && !first.slot().opens()));
            locks.extend(telling(row, reserve, rivals));
        }
    }

    let view = |&(row, depth): &(Account, u16)| LaneView {
        lane: row.lane().number,
        next: row.next,
        balance: row.balance,
        debited: row.debited,
        depth: depth.clamp(BASE_DEPTH, MAX_DEPTH),
        stake_address: row.lane().stake_address(),
    };
    LanesView {
        verified: false,
        address,
        contested,
        lanes: rows.iter().map(view).collect(),
        locks,
    }
}

/// Whether `transfer` is an opening whose base lies within `row`.
fn may_cut(row: &Account, reserve: u64, transfer: &Transfer) -> bool {
    let bases = Reach::new(row, reserve).least_base()..=row.greatest_base(reserve);
    transfer.is_opening() && bases.contains(&transfer.weight())
}

/// Of one slot's `rivals`, in order of weight: the lightest, the heaviest that `row` can fund, and the heaviest.
fn telling(row: &Account, reserve: u64, rivals: &[SignedTransfer]) -> Vec<SignedTransfer> {
    let most = match rivals[0].transfer.slot().opens() {
        true => row.greatest_base(reserve),
        false => row.balance.saturating_sub(reserve).into(),
    };
    let funded = rivals.partition_point(|one| one.transfer.weight() <= most);
    let mut chosen = vec![0, funded.saturating_sub(1), rivals.len() - 1];
    chosen.dedup();
    chosen.into_iter().map(|at| rivals[at]).collect()
}
