//! The anchor: the head of the log, kept in a row that no copy of this machine includes (invariant 10, P10).
//!
//! An old disk, a resumed snapshot of memory and a second process with the same key all look sound from inside. So an
//! anchored log has a running hash, and a *head* is an index with the hash there. The row holds one head, and changes only by
//! a [`Swap`], which names the head that it expects to find.
//!
//! 1. A *round* syncs the records, and then swaps the row to their head ([`Holder`]). Whatever the validator signs waits for a
//!    round that began afterwards, even if it logged nothing (`wal.rs`). Until the row answers, nothing leaves.
//! 2. If the row holds any other head, the process is *displaced*, and ends.
//! 3. At a start, a log that contains the row's head is whole. The row is swapped to its end before it is used.
//! 4. Any other log must first *claim* the row, with a record that makes it recover. An empty or restored row, or one that has gone back
//!    beyond what is replayed, proves nothing: the record then keeps the disk in doubt, through any crash.
//!
//! # Why that is safe
//!
//! The row moves only along one log, or into a recovery. It covers the lock of every vote that has left. So a log that
//! contains its head holds every such lock, and any other cannot move it without recovering.
//!
//! A recovery does not take on a lock that only the displaced process had. It takes a new life instead, which voids that
//! process's votes.
//!
//! A swap that gets no answer is sent again, unchanged. It also succeeds if the row has the new head already. Only a process
//! with the very same log can have put that there, and so with the same locks. But that process may have had them sooner.
//! So a read waits for a round *before* it looks at the locks.
//!
//! If the row goes back unnoticed to a head that an old disk or a displaced process has, nothing here notices. `lives/admission.rs` has peers do so.

pub use crate::head::{Confirmed, Head, Mark, Round, Standing};

use crate::{Record, Replay, Safety};
use lantern_protocol::{Digest, encode};

/// What the anchor holds for one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Row {
    /// Nothing.
    #[default]
    Empty,
    /// A head, and a count of the swaps, which shows whether a process is alive.
    Held(Head, u64),
    /// A head that a restore or a failover has brought here. Later swaps may be lost, so it vouches for no more than an empty row.
    Restored(Head),
}

impl Row {
    /// The head that it vouches for, if any.
    pub fn head(&self) -> Option<Head> {
        match self {
            Self::Held(head, _) => Some(*head),
            Self::Empty | Self::Restored(_) => None,
        }
    }
}

/// A request to move the row. It is safe to repeat, and to deliver at any later time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Swap {
    /// The head that the row must have, or none if it must be empty or restored.
    pub expects: Option<Head>,
    /// The head that it gets. The log is durable up to there.
    pub new: Head,
}

impl Swap {
    /// What the anchor must make of `row`, atomically and durably, before it answers with that.
    pub fn apply(&self, row: Row) -> Row {
        match row {
            Row::Empty | Row::Restored(_) if self.expects.is_none() => Row::Held(self.new, 0),
            Row::Held(head, swaps) if self.expects == Some(head) || self.new == head => {
                Row::Held(self.new, swaps + 1)
            }
            _ => row,
        }
    }
}

/// The row is not what this process left there. It must end, and start again from its disk.
#[derive(Debug, PartialEq, Eq)]
pub struct Displaced;

/// Moves the row along a running validator's log. It keeps one swap under way, and later rounds share the next.
#[derive(Debug)]
pub struct Holder {
    held: Head,
    sent: Option<Round>,
    next: Option<Round>,
}

impl Holder {
    /// The records of `round` are durable. Rounds come in order.
    pub fn on_durable(&mut self, round: Round) {
        self.next = Some(round);
    }

    /// The swap to send now, if a round waits. It is the same one until [`Self::on_answer`].
    pub fn swap(&mut self) -> Option<Swap> {
        self.sent = self.sent.take().or_else(|| self.next.take());
        self.sent.as_ref().map(|round| Swap {
            expects: Some(self.held),
            new: round.head,
        })
    }

    /// Takes the row as it stood after a request that carried that swap, and that was sent after the swap was made.
    pub fn on_answer(&mut self, row: Row) -> Result<Confirmed, Displaced> {
        let round = self.sent.take().expect("a swap was sent");
        if row.head() != Some(round.head) {
            return Err(Displaced);
        }
        self.held = round.head;
        Ok(Confirmed(round))
    }
}

impl Replay {
    /// The head of the log so far, unless it was never enrolled.
    pub fn head(&self) -> Option<Head> {
        self.heads.last().copied()
    }

    /// Holds the whole replayed log against the row's head.
    pub fn judge(&self, anchored: Option<Head>) -> Standing {
        let is_pruned = |head: &Head| {
            (self.heads.first())
                .is_some_and(|first| head.claim() == first.claim() && head.index < first.index)
        };
        // The row never confirmed that it joined, so another process may have been admitted since.
        let is_before_joining = |head: &Head| {
            (self.last_unjoined)
                .is_some_and(|last| head.index <= last.index && Some(last) != self.head())
        };
        match anchored {
            Some(head) if is_before_joining(&head) && self.heads.contains(&head) => {
                Standing::Doubted
            }
            Some(head) if self.heads.contains(&head) => Standing::Whole,
            // Records are pruned only once the row has passed them. So it is the row that has gone back.
            Some(head) if is_pruned(&head) => Standing::Doubted,
            Some(head) if self.safety.has_left_row(head.claim()) => Standing::Doubted,
            Some(_) => Standing::Old,
            None => Standing::Doubted,
        }
    }

    /// The record with which a log that is not whole claims the row. It is replayed here, and the caller must make it durable.
    pub fn claim(
        &mut self,
        standing: Standing,
        displaced: Option<Head>,
        entropy: Digest,
    ) -> Record {
        assert_ne!(standing, Standing::Whole);
        let hash = Digest::of(&[&entropy.0, &encode(&(self.head(), displaced))]);
        let mark = Mark::claiming(hash, standing);
        self.pass(Some(mark));
        Record::Anchor(mark)
    }

    /// Makes the validator an anchored one, if the row is at the very end of its log.
    pub fn hold(&mut self, row: Row) -> Option<Holder> {
        let held = self.head().filter(|&head| row.head() == Some(head))?;
        self.safety.wal.anchor();
        Some(Holder {
            held,
            sent: None,
            next: None,
        })
    }

    /// What the log says of itself, once it holds the row.
    pub fn standing(&self) -> Option<Standing> {
        self.safety.wal.anchored_mark().map(|mark| mark.standing)
    }
}

impl Safety {
    /// This start has its operator's word that the disk is whole. If a claim left that in doubt, the word is logged, so that a
    /// crash or a load does not bring the doubt back.
    pub fn end_claims_doubt(&mut self) {
        if let Some(mark) = self.wal.anchored_mark()
            && mark.standing == Standing::Doubted
        {
            let standing = Standing::Whole;
            self.wal.append(Record::Anchor(Mark { standing, ..mark }));
        }
    }
}

#[cfg(test)]
mod tests;
