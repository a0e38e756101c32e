//! Voting: check, lock, persist, sign once.
//!
//! Of each run, a validator accepts the longest prefix that continues the account's sequence, is covered
//! by its settled balance, meets no lock on a different transfer, and is no longer than the account's depth.
//! Two quorums share an honest validator, and it locks one transfer per slot, so at most one is ever certified (P3).
//!
//! Depth counts from the start of the run, settled transfers included. So it bounds both the locks that an account
//! can leave here and the length of a receipt, which holds its run from the start.

use super::{
    Event, Record, Room, Validator,
    ledger::{Row, Rows, WARM},
    locks::Locking,
};
use lantern_protocol::{
    Account, Address, BASE_DEPTH, Equivocation, Millis, Shortfall, SignedBatch, Transfer, Vote,
    wire::{Phase, Refusal, Rejection},
};
use std::ops::Range;

/// A validator with no room to park drops certificates, so every lock that it opens stays open and grows overdue.
/// Beyond this many accounts that are not frozen it stops voting, or tending them would take the time that it needs
/// to catch up.
const MAX_LOCKED_WHILE_BEHIND: usize = 1 << 15;

/// What a validator made of a batch.
pub(super) struct Verdict {
    pub shortfalls: Vec<Shortfall>,
    pub refusals: Vec<Refusal>,
}

impl Validator {
    pub(super) fn vote(&mut self, signed: &SignedBatch) -> Result<(Vote, Vec<Refusal>), Rejection> {
        let Verdict {
            shortfalls,
            refusals,
        } = self.accept(signed)?;
        self.outbox.count(Event::Voted);
        Ok((
            Vote::new(
                &self.network,
                self.me,
                &self.key,
                &signed.batch.header(),
                shortfalls,
            ),
            refusals,
        ))
    }

    /// Locks and records all of `signed` that the rules allow.
    pub(super) fn accept(&mut self, signed: &SignedBatch) -> Result<Verdict, Rejection> {
        self.check_time(signed.batch.header().issued)?;
        if self.is_busy() {
            return Err(Rejection::Busy);
        }
        let mut verdict = Verdict {
            shortfalls: Vec::new(),
            refusals: Vec::new(),
        };
        let (mut young, mut changed) = (Vec::new(), Vec::new());
        let runs: Vec<_> = signed.batch.runs().collect();
        let rows = self.locate(signed.batch.transfers());
        for (run, leaves) in runs.iter().enumerate() {
            if run.is_multiple_of(WARM) {
                self.warm_for_vote(
                    signed.batch.transfers(),
                    &rows,
                    &runs[run..runs.len().min(run + WARM)],
                );
            }
            let transfers = &signed.batch.transfers()[leaves.clone()];
            let rows = &rows[leaves.clone()];
            let (next, available) =
                self.means_of(self.ledger.get_at(&transfers[0].sender, rows[0].sender));
            let mut prefix = leaves.clone();
            if let Err((accepted, refusal)) = self.check_run(transfers, rows, next, available) {
                prefix.end = prefix.start + accepted;
                if let Refusal::Conflict(first) = &refusal {
                    self.learn_equivocation(Equivocation {
                        first: **first,
                        second: signed.get(prefix.end),
                    });
                }
                verdict.shortfalls.push(Shortfall {
                    run: run as u16,
                    accepted: accepted as u16,
                });
                verdict.refusals.push(refusal);
            }
            if !prefix.is_empty() && transfers[0].sequence < next {
                self.outbox.count(Event::Revoted);
            }
            let Locking {
                is_changed,
                first_new,
            } = self.lock_run(signed, prefix.clone(), next);
            young.extend(first_new.map(|first| first..prefix.end));
            changed.extend(is_changed.then_some(prefix));
        }
        let record = self.record_vote(signed, &verdict.shortfalls, &changed);
        self.outlines.keep(self.now.steady, &signed.batch);
        self.batches
            .insert(self.now.steady, &signed.batch, rows, record, young);
        Ok(verdict)
    }

    /// The rows of each of `transfers`.
    pub(super) fn locate(&self, transfers: &[Transfer]) -> Vec<Rows> {
        let mut rows = Vec::with_capacity(transfers.len());
        transfers
            .chunks(WARM)
            .for_each(|chunk| rows.extend(self.ledger.locate(chunk.iter())));
        rows
    }

    /// Brings all that it takes to check `runs` into the processor's cache.
    fn warm_for_vote(&self, transfers: &[Transfer], rows: &[Rows], runs: &[Range<usize>]) {
        let senders = runs
            .iter()
            .map(|run| (&transfers[run.start].sender, rows[run.start].sender));
        let small = runs
            .iter()
            .cloned()
            .flatten()
            .filter(|&leaf| !self.can_open_account(&transfers[leaf]));
        let recipients = small.map(|leaf| (&transfers[leaf].recipient, rows[leaf].recipient));

        self.ledger.warm(senders.clone().chain(recipients));
        self.locks.warm(senders.map(|(sender, _)| sender));
    }

    fn is_busy(&self) -> bool {
        self.room >= Room::Cramped
            || (self.parked.is_full()
                && self.locks.len() > MAX_LOCKED_WHILE_BEHIND + self.finisher.overdue.frozen())
    }

    /// Why it would turn down any batch just now. A driver may say so itself, and not check the signatures.
    pub fn rejects_batches(&self) -> Option<Rejection> {
        if self.phase() == Phase::Voting {
            self.is_busy().then_some(Rejection::Busy)
        } else {
            Some(Rejection::NotReady)
        }
    }

    /// A vote is good only in a window of time, which is what lets a lost one be fenced off (P10).
    pub(super) fn check_time(&self, issued: Millis) -> Result<(), Rejection> {
        if issued > self.now.wall + self.network.parameters().skew_ms {
            Err(Rejection::Early)
        } else if issued <= self.standing.fence {
            Err(Rejection::Fenced)
        } else {
            Ok(())
        }
    }

    /// Accepts all of `run`, or says how much of it, and why no more.
    fn check_run(
        &mut self,
        run: &[Transfer],
        rows: &[Rows],
        next: u64,
        mut available: u64,
    ) -> Result<(), (usize, Refusal)> {
        if run[0].sequence > next {
            return Err((0, Refusal::Gap { next }));
        }
        // Nearly every run is short enough to need no stake.
        let depth = if run.len() <= BASE_DEPTH.into() {
            BASE_DEPTH
        } else {
            let stake_address = self.stake_addresses.of(&run[0].sender);
            self.depth_bought_by(&stake_address)
        };
        let locked = self.locks.of(&run[0].sender);

        run.iter().enumerate().try_for_each(|(offset, transfer)| {
            let lock = locked.and_then(|locked| locked.get(transfer.sequence));
            let verdict = if offset >= depth.into() {
                Err(Refusal::TooDeep { depth })
            } else if transfer.sequence < next {
                // The running hash vouches for these too, so they must be the very ones that settled.
                self.history
                    .is_votable(transfer)
                    .then_some(())
                    .ok_or(Refusal::Settled)
            } else if let Some(other) = lock.as_ref().and_then(|lock| lock.against(transfer)) {
                Err(Refusal::Conflict(Box::new(*other)))
            } else {
                self.spend_at(&mut available, transfer, rows[offset].recipient)
            };
            verdict.map_err(|refusal| (offset, refusal))
        })
    }

    /// The longest run of `sender`'s that a vote may cover, by the stake that has settled here.
    pub(super) fn depth(&self, sender: &Address) -> u16 {
        self.depth_bought_by(&sender.stake_address())
    }

    fn depth_bought_by(&self, stake_address: &Address) -> u16 {
        let stake = self
            .ledger
            .get(stake_address)
            .map_or(0, |stake| stake.balance);
        self.network.parameters().depth(stake)
    }

    /// An account's next sequence, and what it can spend.
    pub(super) fn means(&self, sender: &Address) -> (u64, u64) {
        self.means_of(self.ledger.get(sender))
    }

    fn means_of(&self, account: Option<&Account>) -> (u64, u64) {
        let reserve = self.network.parameters().reserve;
        account.map_or((0, 0), |account| {
            (account.next, account.balance.saturating_sub(reserve))
        })
    }

    /// Takes the amount of `transfer` from `available`, if the rules of money allow it.
    pub(super) fn spend(&self, available: &mut u64, transfer: &Transfer) -> Result<(), Refusal> {
        self.spend_at(available, transfer, Row::UNKNOWN)
    }

    fn spend_at(
        &self,
        available: &mut u64,
        transfer: &Transfer,
        recipient: Row,
    ) -> Result<(), Refusal> {
        let left = available
            .checked_sub(transfer.amount)
            .ok_or(Refusal::Unfunded {
                available: *available,
            })?;
        if !self.can_open_account(transfer)
            && self.ledger.get_at(&transfer.recipient, recipient).is_none()
        {
            return Err(Refusal::Unopened);
        }
        *available = left;
        Ok(())
    }

    fn can_open_account(&self, transfer: &Transfer) -> bool {
        transfer.amount >= self.network.parameters().reserve
    }

    /// Locks the slots of an accepted `prefix`, from `next` on.
    pub(super) fn lock_run(
        &mut self,
        signed: &SignedBatch,
        prefix: Range<usize>,
        next: u64,
    ) -> Locking {
        let transfers = &signed.batch.transfers()[prefix.clone()];
        let Some(settled) = transfers
            .iter()
            .position(|transfer| transfer.sequence >= next)
        else {
            return Locking::default();
        };
        self.locks
            .lock(signed, prefix.start + settled..prefix.end, self.now.steady)
    }

    /// Appends what a vote `changed`. Returns the record's index if it holds the whole batch.
    fn record_vote(
        &mut self,
        signed: &SignedBatch,
        short: &[Shortfall],
        changed: &[Range<usize>],
    ) -> Option<u64> {
        let changed_leaves: usize = changed.iter().map(Range::len).sum();
        if changed_leaves * 2 >= signed.signatures.len() {
            return Some(
                self.outbox
                    .append(Record::Voted(signed.clone(), short.to_vec())),
            );
        }
        // Repeats and refused transfers must not be a free way to fill the disk.
        if changed_leaves > 0 {
            let part = changed
                .iter()
                .cloned()
                .flatten()
                .map(|leaf| signed.get(leaf))
                .collect();
            let part = SignedBatch::new(signed.batch.header().issued, part)
                .expect("prefixes of runs are runs");
            self.outbox.append(Record::Voted(part, Vec::new()));
        }
        None
    }
}
