//! Trails: how a receipt from the middle of a run settles, even if it is the only one ever delivered.
//!
//! Its running hash certifies the transfers before it, but only to someone who knows their ids. Its
//! honest voters do: they keep the ids of their runs for as long as a lock is open, and the transfers
//! themselves are in the locks. So they can widen the receipt into an excerpt that convinces everyone.
//! A trail is only ever a guess to try against the hash, so a false one does no harm.

use super::locks::Locks;
use lantern_protocol::{Digest, Excerpt, MAX_RUN, Receipt, Slot, running_hash, wire::Trail};

/// No more than this are adopted for one account, so that its report always fits in a frame.
pub(super) const MAX_TRAILS: usize = 8;

fn end(trail: &Trail) -> u64 {
    trail.first + trail.ids.len() as u64
}

/// Adds `new` to the trail that it overlaps and agrees with, if any. Returns whether anything was new.
pub(super) fn add(trails: &mut Vec<Trail>, new: Trail) -> bool {
    for trail in trails.iter_mut() {
        let (low, high) = if trail.first <= new.first { (&*trail, &new) } else { (&new, &*trail) };
        let Some(shared) = low.ids.get((high.first - low.first) as usize..) else { continue };
        if shared.iter().zip(&high.ids).all(|(a, b)| a == b) {
            let before = trail.ids.len();
            // In place, since a busy sender's trail is long and grows at its end.
            let high = if trail.first <= new.first { new } else { std::mem::replace(trail, new) };
            let known = (end(trail) - high.first) as usize;
            trail.ids.extend(high.ids.iter().skip(known));
            return trail.ids.len() > before;
        }
    }
    trails.push(new);
    true
}

/// Forgets the ids that no run through an open slot can hold, given the account's `next` sequence.
pub(super) fn trim(trails: &mut Vec<Trail>, next: u64) {
    let reach = next + MAX_RUN as u64;
    trails.retain(|trail| end(trail) > next && trail.first < reach);
    for trail in trails {
        let stale = next.saturating_sub(MAX_RUN as u64).saturating_sub(trail.first);
        trail.ids.drain(..stale as usize);
        trail.first += stale;
        trail.ids.truncate((reach - trail.first) as usize);
    }
}

/// The receipt with its unsettled predecessors, from `next` on, if `locks` have what that takes.
pub(super) fn widen(locks: &Locks, next: u64, receipt: &Receipt) -> Option<Excerpt> {
    let last = *receipt.transfer();
    let locked = locks.of(&last.sender)?;
    let first = last.sequence.checked_sub(receipt.inclusion.offset.into())?;
    let from = next.max(first);
    if from >= last.sequence {
        return None;
    }
    let ids = locked.trails.iter().find_map(|trail| {
        let ids = trail
            .ids
            .get(first.checked_sub(trail.first)? as usize..(last.sequence - trail.first) as usize)?;
        (running_hash(Digest::default(), ids.iter().copied()) == receipt.inclusion.prior).then_some(ids)
    })?;
    let (settled, open) = ids.split_at((from - first) as usize);
    let locked_as = |(sequence, id): (u64, &Digest)| {
        let spare = locks.spares.get((Slot { sender: last.sender, sequence }, *id));
        locked
            .get(sequence)?
            .candidates()
            .chain(spare)
            .map(|signed| signed.transfer)
            .find(|it| it.id() == *id)
    };
    let transfers = (from..).zip(open).map(locked_as).chain([Some(last)]).collect::<Option<_>>()?;
    let start = running_hash(Digest::default(), settled.iter().copied());
    Some(Excerpt { start, transfers, receipt: receipt.clone() })
}
