//! Voting: check, lock, persist, sign (invariants 1 and 3, P3).
//!
//! A *run* is one sender's consecutive transfers in a batch. Of each run, a validator accepts the longest prefix that:
//!
//! 1. continues the account's sequence,
//! 2. is no longer than the account's depth,
//! 3. meets no lock on a different transfer, and
//! 4. is covered by the account's settled balance.
//!
//! It locks those slots, and signs one vote for the whole batch. The vote's *shortfalls* say which runs it cut short.
//!
//! *Depth* is a limit that an account raises by staking money. It counts from the start of the run, settled transfers
//! included. So it bounds both the locks that an account can leave here, and the length of a receipt, which holds its
//! run from the start.

use crate::{
    Instant, LogIndex, Now, Pending, Record, Rows, Safety, Spendable, WallTime,
    state::{locator::Row, locks::Locking, prefetch::Prefetcher},
};
use lantern_protocol::{
    BASE_DEPTH, Equivocation, Shortfall, SignedBatch, Transfer, Vote,
    wire::{RequestError, VoteRefusal},
};
use std::ops::Range;

/// What came of a batch, apart from the vote.
#[derive(Debug, Default)]
pub struct Accepted {
    /// The runs that were cut short.
    pub shortfalls: Vec<Shortfall>,
    /// The reason for each shortfall.
    pub refusals: Vec<VoteRefusal>,
    /// The equivocations that this batch was the first to show.
    pub equivocations: Vec<Equivocation>,
    /// For each run that locked a free slot: its accepted leaves, from the first such slot on.
    pub newly_locked: Vec<Range<usize>>,
    /// How many runs began with an accepted transfer that had settled already.
    pub revoted: usize,
    /// The record that holds the whole batch, if one was appended.
    pub record: Option<LogIndex>,
    /// Where each leaf's accounts are in the ledger, so that settling need not search again.
    pub rows: Vec<Rows>,
}

/// The accepted part of one run.
struct Prefix {
    leaves: Range<usize>,
    /// The sender's first sequence number that has not settled.
    next_sequence: u64,
}

impl Safety {
    /// Votes on a batch, and locks every transfer that the vote covers.
    pub fn vote(
        &mut self,
        now: Now,
        signed: &SignedBatch,
    ) -> Result<(Pending<Vote>, Accepted), RequestError> {
        let header = signed.batch.header();

        // Check: may we vote on a batch of this age at all, and how much of each run is valid?
        self.check_may_vote(now.wall, WallTime(header.issued))?;
        let (prefixes, mut accepted) = self.check_runs(signed);

        // Lock the accepted slots.
        let changed = self.lock_prefixes(now.steady, signed, prefixes, &mut accepted);

        // Persist the locks.
        accepted.record = self.log_locks(signed, &accepted.shortfalls, &changed);

        // Sign. The vote cannot be opened until that record is on the disk.
        let shortfalls = accepted.shortfalls.clone();
        let vote = Vote::new(&self.network, self.me, &self.key, &header, shortfalls);
        Ok((self.wal.hold(vote), accepted))
    }

    /// Does all that [`Self::vote`] does but sign, for a batch on which nobody is collecting votes.
    pub fn lock_without_voting(
        &mut self,
        now: Now,
        signed: &SignedBatch,
    ) -> Result<Accepted, RequestError> {
        self.check_may_vote(now.wall, WallTime(signed.batch.header().issued))?;
        let (prefixes, mut accepted) = self.check_runs(signed);
        let changed = self.lock_prefixes(now.steady, signed, prefixes, &mut accepted);
        accepted.record = self.log_locks(signed, &accepted.shortfalls, &changed);
        Ok(accepted)
    }

    /// Finds the longest valid prefix of each run. A batch has one run for each sender, so runs cannot affect each other.
    fn check_runs(&mut self, signed: &SignedBatch) -> (Vec<Prefix>, Accepted) {
        let transfers = signed.batch.transfers();
        let rows = self.take_rows(&signed.batch);
        let reserve = self.network.parameters().reserve;
        let mut prefetcher = Prefetcher::for_voting(transfers, &rows, reserve);

        let mut prefixes = Vec::with_capacity(transfers.len());
        let mut accepted = Accepted::default();
        for (number, run) in signed.batch.runs().enumerate() {
            run.clone().for_each(|leaf| prefetcher.advance(self, leaf));

            let first = &transfers[run.start];
            let account = self.ledger.get_at(&first.sender, rows[run.start].sender);
            let spendable = self.spendable_of(account);
            let checked = self.check_run(&transfers[run.clone()], &rows[run.clone()], spendable);

            let mut leaves = run.clone();
            if let Err((length, refusal)) = checked {
                leaves.end = leaves.start + length;
                if let VoteRefusal::Conflict(locked) = &refusal {
                    let proof = Equivocation {
                        first: **locked,
                        second: signed.get(leaves.end),
                    };
                    if self.learn_equivocation(proof) {
                        accepted.equivocations.push(proof);
                    }
                }
                accepted.shortfalls.push(Shortfall {
                    run: number as u16,
                    accepted: length as u16,
                });
                accepted.refusals.push(refusal);
            }

            if !leaves.is_empty() && first.sequence < spendable.next_sequence {
                accepted.revoted += 1;
            }
            prefixes.push(Prefix {
                leaves,
                next_sequence: spendable.next_sequence,
            });
        }

        accepted.rows = rows;
        (prefixes, accepted)
    }

    /// Accepts all of `run`, or says how many of its transfers are valid, and why the next is not.
    fn check_run(
        &mut self,
        run: &[Transfer],
        rows: &[Rows],
        spendable: Spendable,
    ) -> Result<(), (usize, VoteRefusal)> {
        let sender = &run[0].sender;
        let next = spendable.next_sequence;
        let mut available = spendable.amount;

        // Rule 1. The transfers of a run are consecutive, so only the first can leave a gap.
        if run[0].sequence > next {
            return Err((0, VoteRefusal::Gap { next }));
        }

        // Nearly every run is short enough to need no stake, and so no second lookup.
        let depth = if run.len() <= BASE_DEPTH.into() {
            BASE_DEPTH
        } else {
            let stake_address = self.stake_addresses.of(sender);
            self.depth_bought_by(&stake_address)
        };
        let locked = self.locks.of(sender);

        for (offset, transfer) in run.iter().enumerate() {
            // Rule 2.
            if offset >= depth.into() {
                return Err((offset, VoteRefusal::TooDeep { depth }));
            }

            // A settled slot has no lock any more. But a vote certifies the whole prefix, so to accept a different
            // transfer here would help to certify a second one for the slot.
            if transfer.sequence < next {
                if !self.history.is_votable(transfer) {
                    return Err((offset, VoteRefusal::Settled));
                }
                continue;
            }

            // Rule 3.
            if let Some(lock) = locked.and_then(|locked| locked.get(transfer.sequence))
                && let Some(other) = lock.against(transfer)
            {
                return Err((offset, VoteRefusal::Conflict(Box::new(*other))));
            }

            // Rule 4.
            self.spend(&mut available, transfer, rows[offset].recipient)
                .map_err(|refusal| (offset, refusal))?;
        }
        Ok(())
    }

    /// Takes the amount of `transfer` from `available`, if that covers it and its recipient can be paid.
    pub(crate) fn spend(
        &self,
        available: &mut u64,
        transfer: &Transfer,
        recipient: Row,
    ) -> Result<(), VoteRefusal> {
        if transfer.amount > *available {
            let available = *available;
            return Err(VoteRefusal::Unfunded { available });
        }
        if !self.can_open_account(transfer)
            && self.ledger.get_at(&transfer.recipient, recipient).is_none()
        {
            return Err(VoteRefusal::Unopened);
        }

        *available -= transfer.amount;
        Ok(())
    }

    /// Every account takes memory for ever, so it costs the reserve to open one.
    fn can_open_account(&self, transfer: &Transfer) -> bool {
        transfer.amount >= self.network.parameters().reserve
    }

    /// Locks the slots of `prefixes`. Returns those prefixes whose locks changed, and so must be logged.
    fn lock_prefixes(
        &mut self,
        now: Instant,
        signed: &SignedBatch,
        prefixes: Vec<Prefix>,
        accepted: &mut Accepted,
    ) -> Vec<Range<usize>> {
        let mut changed = Vec::with_capacity(prefixes.len());
        accepted.newly_locked.reserve(prefixes.len());
        for prefix in prefixes {
            let leaves = prefix.leaves;
            let locking = self.lock_run(now, signed, leaves.clone(), prefix.next_sequence);
            if let Some(first) = locking.first_new {
                accepted.newly_locked.push(first..leaves.end);
            }
            if locking.is_changed {
                changed.push(leaves);
            }
        }
        changed
    }

    /// Locks the slots of one accepted `prefix`, except those before `next_sequence`, which have settled.
    pub(crate) fn lock_run(
        &mut self,
        now: Instant,
        signed: &SignedBatch,
        prefix: Range<usize>,
        next_sequence: u64,
    ) -> Locking {
        let transfers = signed.batch.transfers();
        let is_open = |leaf: &usize| transfers[*leaf].sequence >= next_sequence;
        match prefix.clone().find(is_open) {
            Some(first_open) => self.locks.lock(signed, first_open..prefix.end, now),
            None => Locking::default(),
        }
    }

    /// Appends a record of the `changed` prefixes. Returns its index if it holds the whole batch.
    fn log_locks(
        &mut self,
        signed: &SignedBatch,
        shortfalls: &[Shortfall],
        changed: &[Range<usize>],
    ) -> Option<LogIndex> {
        // The whole batch is the better record, since its certificate can then be logged without it.
        let changed_leaves: usize = changed.iter().map(Range::len).sum();
        if changed_leaves * 2 >= signed.signatures.len() {
            let record = Record::Voted(signed.clone(), shortfalls.to_vec());
            return Some(self.wal.append(record));
        }

        // But repeated and refused transfers cost their sender nothing, so they must not be a way to fill the disk.
        if changed_leaves > 0 {
            let leaves = changed.iter().cloned().flatten();
            let part = leaves.map(|leaf| signed.get(leaf)).collect();
            let part = SignedBatch::new(signed.batch.header().issued, part)
                .expect("prefixes of runs are runs");
            self.wal.append(Record::Voted(part, Vec::new()));
        }
        None
    }
}

#[cfg(test)]
mod tests;
