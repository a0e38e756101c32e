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
//! A lock that an opening holds up has no proof to be listed with. Those are added up, and reported in the same way.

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

    // Conflicting transfers share a slot, and a page ends only between slots.
    let slot = |undecided: &Undecided| undecided.transfer.transfer.slot();
    transfers.sort_by_key(slot);
    let first_left_out = transfers.get(LIMIT).map(slot);
    if let Some(left_out) = first_left_out {
        transfers.retain(|undecided| slot(undecided) < left_out);
    }

    UndecidedPage {
        lineup,
        query,
        after,
        transfers,
        more: first_left_out.is_some(),
        unlisted: replica
            .largest_dropped_amount()
            .max(blocked_sum(replica, account)),
    }
}

/// The sum of the blocked locks from or to `account`. If they are too many to add up, it is the whole supply.
fn blocked_sum(replica: &Replica, account: Address) -> u64 {
    let (locks, overdue) = (replica.safety().locks(), replica.overdue());
    let is_blocked = |locked: &&Locked| {
        let lane = locked.sender();
        let is_opening = locked.get(lane.first()).is_some() && lane.number > 0;
        replica.contest(&lane) == Contest::Blocked
            || (overdue.contest(&lane) == Contest::Blocked && !is_opening)
    };
    let payers = overdue.paying(account, Contest::Blocked, Lane::default());
    let others = payers.filter(|payer| payer.owner != account);
    let locked = (locks.of_account(account).filter(is_blocked))
        .chain(others.filter_map(|payer| locks.of(&payer)));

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
