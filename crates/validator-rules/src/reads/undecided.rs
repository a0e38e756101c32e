//! The list of undecided transfers: the locks from or to an account that a read skipped, each with the proof that its
//! sender equivocated.
//!
//! A list may come from another quorum than the read did, whose honest voter has yet to hear of the equivocation. So a
//! list has a round one of its own. It shows every lock that this round skipped and that is still open, even if the
//! contested slot in front of that lock has settled meanwhile. To wait for such a lock instead would let senders who keep
//! freezing and thawing hold the list up.
//!
//! The honest voter may also have lost its disk, and kept only two of a slot's many transfers. Until that slot settles
//! it cannot tell whom the certified one pays. So it tells every reader how large a transfer its list may lack.
//!
//! A lock that an opening holds up has no proof to be listed with. Those are listed apart for a reader that asks. For any
//! other they are added up, and reported in the same way.

use crate::replica::{Contest, Replica, candidates};
use lantern_protocol::{
    Address, Equivocation, Lane, LineupId, MAX_RUN, Query, SignedTransfer, Slot, Undecided,
    UndecidedPage,
};
use lantern_safety::{Instant, Locked};

const LIMIT: usize = UndecidedPage::LIMIT;

/// The locks from or to an account that have been at or behind a contested slot `since` a time, in order of slot.
pub(super) fn page(
    replica: &Replica,
    query: Query,
    after: Option<Slot>,
    lineup: LineupId,
    since: Instant,
    lists_blocked: bool,
) -> UndecidedPage {
    let account = query.account;
    let sent_by = |sender: Lane| {
        let locked = replica.safety().locks().of(&sender);
        let contested = locked.zip(contest_since(replica, &sender, since));
        contested
            .into_iter()
            .flat_map(move |(locked, (proof, through))| {
                let is_listed = move |SignedTransfer { transfer, .. }: &SignedTransfer| {
                    (sender.owner == account || transfer.recipient == account)
                        && Some(transfer.slot()) > after
                        && transfer.sequence <= through
                };
                candidates(locked)
                    .filter(is_listed)
                    .map(move |transfer| Undecided { transfer, proof })
            })
    };

    // Each of these three sources is in order, so a page and one more from each is enough.
    let own = replica.safety().locks().of_account(account);
    let own = own.flat_map(|locked| sent_by(locked.sender()));
    let mut transfers: Vec<_> = own.take(LIMIT + 1).collect();
    let first_sender = after.map_or_else(Lane::default, |slot| slot.lane());
    for contest in [Contest::Frozen, Contest::Thawed] {
        let payers = replica.overdue().paying(account, contest, first_sender);
        let others = payers.filter(|payer| payer.owner != account);
        transfers.extend(others.flat_map(sent_by).take(LIMIT + 1));
    }

    let mut blocked = Vec::new();
    if lists_blocked {
        let is_listed = |SignedTransfer { transfer, .. }: &SignedTransfer| {
            [transfer.sender, transfer.recipient].contains(&account)
                && Some(transfer.slot()) > after
        };
        let own = own_blocked(replica, account).flat_map(candidates);
        blocked.extend(own.filter(is_listed).take(LIMIT + 1));
        let others = blocked_payers(replica, account, first_sender).flat_map(candidates);
        blocked.extend(others.filter(is_listed).take(LIMIT + 1));
    }

    // Conflicting transfers share a slot, and a page ends only between slots.
    let slot = |undecided: &Undecided| undecided.transfer.transfer.slot();
    transfers.sort_by_key(slot);
    blocked.sort_by_key(|it| it.transfer.slot());
    let mut slots = Vec::from_iter(transfers.iter().map(slot));
    slots.extend(blocked.iter().map(|it| it.transfer.slot()));
    slots.sort();
    let first_left_out = slots.get(LIMIT);
    if let Some(&left_out) = first_left_out {
        transfers.retain(|undecided| slot(undecided) < left_out);
        blocked.retain(|it| it.transfer.slot() < left_out);
    }

    let mut unlisted = replica.largest_dropped_amount();
    if !lists_blocked {
        unlisted = unlisted.max(blocked_sum(replica, account));
    }
    UndecidedPage {
        lineup,
        query,
        after,
        transfers,
        more: first_left_out.is_some(),
        unlisted,
        blocked: lists_blocked.then_some(blocked),
    }
}

/// The locks of each blocked lane of `account`.
fn own_blocked(replica: &Replica, account: Address) -> impl Iterator<Item = &Locked> {
    let is_blocked = |locked: &&Locked| {
        let lane = locked.sender();
        let is_opening = locked.get(lane.first()).is_some() && lane.number > 0;
        replica.contest(&lane) == Contest::Blocked
            || (replica.overdue().contest(&lane) == Contest::Blocked && !is_opening)
    };
    (replica.safety().locks().of_account(account)).filter(is_blocked)
}

/// Those of each other blocked lane that may pay it, in order `from` one.
fn blocked_payers(
    replica: &Replica,
    account: Address,
    from: Lane,
) -> impl Iterator<Item = &Locked> {
    let payers = replica.overdue().paying(account, Contest::Blocked, from);
    let others = payers.filter(move |payer| payer.owner != account);
    others.filter_map(|payer| replica.safety().locks().of(&payer))
}

/// The sum of the blocked locks from or to `account`. If they are too many to add up, it is the whole supply.
fn blocked_sum(replica: &Replica, account: Address) -> u64 {
    let locked =
        own_blocked(replica, account).chain(blocked_payers(replica, account, Lane::default()));
    let supply = replica.network().genesis().supply;
    let mut transfers = locked.flat_map(candidates).map(|signed| signed.transfer);
    let sum = (transfers.by_ref().take(MAX_RUN))
        .filter(|one| one.sender == account || one.recipient == account)
        .fold(0, |sum, one| one.amount.saturating_add(sum));
    transfers.next().map_or(sum.min(supply), |_| supply)
}

/// If the sender has been frozen at any time `since`: the proof, and the last sequence that was locked behind it.
fn contest_since(replica: &Replica, sender: &Lane, since: Instant) -> Option<(Equivocation, u64)> {
    if replica.contest(sender) == Contest::Frozen {
        return Some((replica.equivocation_by(sender)?, u64::MAX));
    }
    let thaw = replica
        .overdue()
        .last_thaw(sender)
        .filter(|thaw| thaw.at >= since)?;
    Some((thaw.proof, thaw.through))
}
