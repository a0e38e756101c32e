//! The locks that each stranger has left open.
//!
//! A lock costs its sender one request to one validator. Finishing it costs every validator several, and reads wait for
//! that. So a network address that has let a lock grow overdue, and has many open, gets no vote until most have settled.
//! It may have few while gateways' messages wait, and otherwise all such addresses share as many as are finished in two seconds.
//!
//! Frozen accounts are counted apart, and once each, since only their first lock is tried. Otherwise one sender could block
//! all who share its address, or its gateway's, by equivocating once.

use super::Replica;
use crate::{
    Source,
    tuning::{
        finish::{MIN_LOCK_TIMEOUT, TRIED_FOR},
        leftovers::{BUSY_FOR, COUNT_FOR, LOOKS_PER_MILLI, MOST_IN_CALM, MOST_WHILE_BUSY},
    },
};
use lantern_core::{PASS_INTERVAL, SWEEP_INTERVAL};
use lantern_protocol::{SignedBatch, Slot, wire::RequestError};
use lantern_safety::{Accepted, Duration, Instant};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// The locks that one vote took on one run. They count until the last of them settles.
#[derive(Clone, Copy, Debug)]
struct Run {
    locked_at: Instant,
    last: Slot,
    locks: usize,
}

/// What one address has left.
#[derive(Debug, Default)]
struct Left {
    /// Oldest first.
    runs: VecDeque<Run>,
    /// When to count them again.
    count_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Leftovers {
    by_address: BTreeMap<u64, Left>,
    /// The addresses that get no vote. The driver shares it, and refuses their batches before they are checked.
    barred: Arc<BTreeSet<u64>>,
    /// When to judge those again, since we no longer hear them ask.
    review_at: Instant,
    sweep_at: Instant,
    busy_until: Instant,
    /// How many addresses had an overdue lock at the last sweep.
    late: usize,
}

impl Replica {
    /// Refuses a stranger that has left too many locks.
    pub(super) fn check_leftovers(&mut self, from: Source) -> Result<(), RequestError> {
        let Source::Stranger(address) = from else {
            return Ok(());
        };
        let is_due = |left: &Left| self.now.steady >= left.count_at;
        if !self.leftovers.barred.contains(&address)
            && self.leftovers.by_address.get(&address).is_some_and(is_due)
        {
            self.judge(address);
        }
        match self.leftovers.barred.contains(&address) {
            true => Err(RequestError::Busy),
            false => Ok(()),
        }
    }

    pub fn barred_strangers(&self) -> Arc<BTreeSet<u64>> {
        self.leftovers.barred.clone()
    }

    /// Bars `address`, or frees it. Returns how many of its runs were looked at and still count.
    fn judge(&mut self, address: u64) -> usize {
        let mut left = (self.leftovers.by_address.remove(&address)).unwrap_or_default();
        left.count_at = self.now.steady + PASS_INTERVAL;
        let (has_too_many, looks) = self.has_too_many(&mut left.runs);
        self.leftovers.by_address.insert(address, left);

        let barred = &mut self.leftovers.barred;
        match (has_too_many, barred.contains(&address)) {
            (true, false) => _ = Arc::make_mut(barred).insert(address),
            (false, true) => _ = Arc::make_mut(barred).remove(&address),
            _ => {}
        }
        looks
    }

    /// Goes over `runs` only as far as it must, and drops those on the way that no longer count. Also returns how far that was.
    fn has_too_many(&self, runs: &mut VecDeque<Run>) -> (bool, usize) {
        let now = self.now.steady;
        let most = if now < self.leftovers.busy_until {
            MOST_WHILE_BUSY
        } else {
            MOST_WHILE_BUSY.max(MOST_IN_CALM / self.leftovers.late.max(1))
        };

        let mut open = Vec::new();
        let mut locks = 0;
        let mut frozen = BTreeSet::new();
        while locks.max(frozen.len()) <= most
            && let Some(run) = runs.pop_front()
        {
            if !self.is_left_over(&run) {
                continue;
            }
            open.push(run);
            if locks == 0 && now <= run.locked_at + MIN_LOCK_TIMEOUT {
                // None is overdue.
                break;
            } else if self.is_frozen(&run.last.lane()) {
                frozen.insert(run.last.lane());
            } else {
                locks += run.locks;
            }
        }
        open.iter().rev().for_each(|run| runs.push_front(*run));
        (locks.max(frozen.len()) > most, open.len())
    }

    fn is_left_over(&self, run: &Run) -> bool {
        // No read waits for a frozen account. But it is tried often at first, and that takes time from gateways.
        let span = match self.is_frozen(&run.last.lane()) {
            false => COUNT_FOR * self.network.faults().max(1) as u64,
            true if self.now.steady < self.leftovers.busy_until => TRIED_FOR,
            true => Duration::ZERO,
        };
        self.now.steady < run.locked_at + span && self.safety.locks().has(run.last)
    }

    pub(super) fn note_leftovers(
        &mut self,
        from: Source,
        signed: &SignedBatch,
        accepted: &Accepted,
    ) {
        if let Source::Stranger(address) = from
            && !accepted.newly_locked.is_empty()
        {
            let runs = accepted.newly_locked.iter().map(|leaves| Run {
                locked_at: self.now.steady,
                last: signed.batch.transfers()[leaves.end - 1].slot(),
                locks: leaves.len(),
            });
            let left = self.leftovers.by_address.entry(address).or_default();
            left.runs.extend(runs);
        }
    }

    /// Notes whether we are busy, frees the barred that have few enough open, and forgets the addresses that have left nothing.
    pub(super) fn sweep_leftovers(&mut self) {
        let now = self.now.steady;
        if self.queue_delay > Duration::ZERO {
            self.leftovers.busy_until = now + BUSY_FOR;
        }
        if now >= self.leftovers.review_at {
            let barred = self.barred_strangers();
            let looks: usize = barred.iter().map(|&address| self.judge(address)).sum();
            let rest = Duration((looks / LOOKS_PER_MILLI) as u64);
            self.leftovers.review_at = now + PASS_INTERVAL.max(rest);
        }
        if now < self.leftovers.sweep_at {
            return;
        }
        self.leftovers.sweep_at = now + SWEEP_INTERVAL;

        let mut by_address = std::mem::take(&mut self.leftovers.by_address);
        by_address.retain(|_, Left { runs, .. }| {
            while runs.pop_front_if(|run| !self.is_left_over(run)).is_some() {}
            !runs.is_empty()
        });
        let oldest = by_address.values().filter_map(|left| left.runs.front());
        let late = oldest.filter(|run| now > run.locked_at + MIN_LOCK_TIMEOUT);
        self.leftovers.late = late.count();
        self.leftovers.by_address = by_address;
    }
}
