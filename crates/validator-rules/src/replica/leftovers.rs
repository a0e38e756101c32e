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
        leftovers::{BUSY_FOR, COUNT_FOR, MOST_IN_CALM, MOST_WHILE_BUSY},
    },
};
use lantern_core::{PASS_INTERVAL, SWEEP_INTERVAL};
use lantern_protocol::{SignedBatch, Slot, wire::RequestError};
use lantern_safety::{Accepted, Duration, Instant};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
    has_too_many: bool,
    /// When to count them again.
    count_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Leftovers {
    by_address: BTreeMap<u64, Left>,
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
        let Some(mut left) = self.leftovers.by_address.remove(&address) else {
            return Ok(());
        };
        if self.now.steady >= left.count_at {
            left.count_at = self.now.steady + PASS_INTERVAL;
            left.has_too_many = self.has_too_many(&mut left.runs);
        }
        let has_too_many = left.has_too_many;
        self.leftovers.by_address.insert(address, left);
        if has_too_many {
            Err(RequestError::Busy)
        } else {
            Ok(())
        }
    }

    /// Goes over `runs` only as far as it must, and drops those on the way that no longer count.
    fn has_too_many(&self, runs: &mut VecDeque<Run>) -> bool {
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
        open.into_iter().rev().for_each(|run| runs.push_front(run));
        locks.max(frozen.len()) > most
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

    /// Notes whether we are busy, and forgets the addresses that have left nothing.
    pub(super) fn sweep_leftovers(&mut self) {
        let now = self.now.steady;
        if self.queue_delay > Duration::ZERO {
            self.leftovers.busy_until = now + BUSY_FOR;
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
