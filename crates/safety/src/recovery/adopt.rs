//! Taking on the locks in a peer's report.

use crate::{Lock, Record, Row, Safety};
use lantern_protocol::{
    BASE_DEPTH, Position,
    wire::{Report, ReportedLock},
};

/// What came of one page of a peer's report.
#[derive(Debug, PartialEq, Eq)]
pub struct Adopted<Q> {
    /// The locks that changed, as they now stand.
    pub changed: Vec<Lock>,
    /// What to ask next, unless this was the last page.
    pub next_page: Option<Q>,
}

impl<Q> Default for Adopted<Q> {
    fn default() -> Self {
        let (changed, next_page) = Default::default();
        Self { changed, next_page }
    }
}

/// A report held a lock that no honest validator can hold, so none of it was adopted.
#[derive(Debug, PartialEq, Eq)]
pub struct ImpossibleLock;

impl Safety {
    /// Takes on the locks in one page, and returns those that changed. We hold all of its sender's feed before `cursor`.
    pub(crate) fn adopt_page(
        &mut self,
        report: &Report,
        cursor: Position,
    ) -> Result<Vec<Lock>, ImpossibleLock> {
        assert!(
            cursor.has_reached(report.position),
            "the locks that the peer has released are settled here"
        );

        // A Byzantine peer could fill our memory with transfers that an accomplice has signed. But we hold all that
        // the peer had settled, so an honest peer's locks lie within the depth of an account that we know. Any other
        // report is refused whole. To drop only the locks that look too deep would turn a mistake about depth into a
        // double spend, where this turns it into a stall.
        let accounts = report
            .held
            .chunk_by(|a, b| a.slot().lane() == b.slot().lane());
        if !accounts.clone().all(|locks| self.is_within_depth(locks)) {
            return Err(ImpossibleLock);
        }
        Ok(accounts.flat_map(|locks| self.adopt_locks(locks)).collect())
    }

    /// Whether an honest validator could hold `locks`, which are one account's, in order.
    fn is_within_depth(&self, locks: &[ReportedLock]) -> bool {
        let last = locks[locks.len() - 1].slot();
        let lane = last.lane();
        let Some(account) = self.ledger.row(&lane, Row::UNKNOWN) else {
            return last.opens() && self.was_ever_near(&lane);
        };
        let ahead = last.sequence.saturating_sub(account.next);
        ahead < BASE_DEPTH.into() || ahead < self.depth(&lane).into()
    }

    /// Takes on those of one account's `locks` that have not settled. Logs and returns only the changes, so that repeats
    /// cost no disk.
    fn adopt_locks(&mut self, locks: &[ReportedLock]) -> Vec<Lock> {
        let lane = locks[0].slot().lane();
        if self.is_spent(&lane) {
            return Vec::new();
        }
        let next = self.ledger.next(&lane);
        let open = locks.iter().filter(|held| held.slot().sequence >= next);
        let is_doubting = self.is_doubting();
        let adopt = |held| match is_doubting {
            true => self.locks.adopt_in_doubt(held),
            false => self.locks.adopt(held),
        };
        let changed: Vec<_> = open.filter_map(adopt).collect();

        if !changed.is_empty() {
            self.wal.append(Record::Locks(changed.clone()));
        }
        changed
    }
}
