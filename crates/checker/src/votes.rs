//! Every vote seen, pooled.
//!
//! A Byzantine validator may have signed anything, seen or not. So a transfer counts as certified
//! as soon as the honest votes that cover it in one batch, with every Byzantine validator's, make a
//! quorum.
//!
//! An honest validator signs one transfer for a slot, with two exceptions. It may sign the one that has
//! settled there, whatever it locked before. And after losing its disk it may sign a second, provided
//! that the two are not both certified, which the books check.

use crate::{
    Fault, Micros, Promise, Setup, Summary, ValidatorId,
    books::Books,
    bytes::{Header, Placed, Slot, Transfer, Vote},
};
use std::collections::HashMap;

struct Batch {
    /// No vote on it was signed before this.
    sent: Micros,
    /// Its transfers, each with the honest validators that covered it.
    transfers: Vec<(Placed, Vec<ValidatorId>)>,
}

/// An honest validator's votes for two transfers of one slot.
struct Double {
    voter: ValidatorId,
    first: (Transfer, Micros),
    second: (Transfer, Micros),
    /// Whether the first was certainly signed before the second.
    ordered: bool,
    /// Whether the second was already known to be certified.
    settled: bool,
}

pub struct Pool {
    liars: Vec<ValidatorId>,
    /// How many honest votes make a quorum with the liars'.
    enough: usize,
    sees_every_vote: bool,
    batches: HashMap<Header, Batch>,
    first: HashMap<(Slot, ValidatorId), (Transfer, Micros)>,
    doubles: Vec<Double>,
}

impl Pool {
    pub fn new(setup: &Setup, quorum: usize) -> Self {
        let mut liars = setup.liars.clone();
        liars.sort_unstable();
        liars.dedup();
        Self {
            enough: quorum.saturating_sub(liars.len()),
            liars,
            sees_every_vote: setup.sees_every_vote,
            batches: HashMap::new(),
            first: HashMap::new(),
            doubles: Vec::new(),
        }
    }

    /// Notes that the batch that has `header`, first sent at `sent` or later, holds `placed`.
    pub fn place(
        &mut self,
        header: Header,
        sent: Micros,
        placed: impl IntoIterator<Item = Placed>,
    ) {
        for placed in placed {
            let batch = self.batches.entry(header).or_insert(Batch {
                sent,
                transfers: Vec::new(),
            });
            let place = |other: &Placed| (other.run, other.offset);
            if let Err(at) = batch
                .transfers
                .binary_search_by_key(&place(&placed), |(other, _)| place(other))
            {
                batch.transfers.insert(at, (placed, Vec::new()));
            }
        }
    }

    /// Counts a genuine vote.
    pub fn count(
        &mut self,
        at: Micros,
        header: &Header,
        vote: &Vote,
        books: &mut Books,
        summary: &mut Summary,
    ) {
        let Some(batch) = self
            .batches
            .get_mut(header)
            .filter(|_| !self.liars.contains(&vote.voter))
        else {
            return;
        };

        for (placed, voters) in &mut batch.transfers {
            if !vote.covers(placed) || voters.contains(&vote.voter) {
                continue;
            }

            let transfer = placed.transfer;
            if self.sees_every_vote || books.equivocated(transfer.slot()) {
                let first = *self
                    .first
                    .entry((transfer.slot(), vote.voter))
                    .or_insert((transfer, at));
                if first.0 != transfer {
                    let ordered = first.1 < batch.sent;
                    let settled = books.is_certified(&transfer);
                    let second = (transfer, at);
                    self.doubles.push(Double {
                        voter: vote.voter,
                        first,
                        second,
                        ordered,
                        settled,
                    });
                }
            }

            voters.push(vote.voter);
            if voters.len() == self.enough.max(1) {
                books.certify(&transfer, summary);
            }
        }
    }

    /// Judges the honest validators that signed twice.
    pub fn finish(self, books: &mut Books, summary: &mut Summary) {
        for Double {
            voter,
            first: (first, earlier),
            second: (second, later),
            ordered,
            settled,
        } in self.doubles
        {
            let how = format!("validator {voter} signed both {first} and {second}");
            if summary.suffered(voter, Fault::Amnesia, 0..=later) {
                if summary.doubled.contains(&first.slot()) {
                    summary.verdict.violate(
                        Promise::Amnesia,
                        format!("{how}, across the loss of its disk"),
                    );
                }
                continue;
            }
            let excused = if self.sees_every_vote {
                settled
            } else if books.is_decided(first.slot()) {
                books.is_certified(&second) || (!ordered && books.is_certified(&first))
            } else {
                // The validators may have certified one among themselves. The final states will tell.
                books.owe(first.slot(), Promise::Unique, summary);
                true
            };
            if !excused {
                if summary.suffered(voter, Fault::Crash, earlier..=later) {
                    summary
                        .verdict
                        .violate(Promise::Durable, format!("{how}, across a crash"));
                }
                summary.verdict.violate(Promise::Unique, how);
            }
        }
    }
}
