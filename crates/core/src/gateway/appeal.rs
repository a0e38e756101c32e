//! Runs that some validators refused, and that one who has yet to answer could cover.
//!
//! Either the refusers are honest and the silent one has gone dark, or they lie and it has stalled. Nothing
//! tells the two apart. Waiting would delay an honest "not yet", and a new batch would give a stalled
//! validator the work twice. So the runs are *appealed*: the same batch goes again to the refusers alone.
//! An honest one votes for more once it has caught up. A liar wastes its own time.
//!
//! An appeal costs a refuser the whole batch. So there is none for a small part of it, and each round waits
//! for the batch's age to double. None is overdue before 20 ms or appealed after 4.5 s, which allows eight.

use super::{context::Context, tally::Tally};
use lantern_protocol::{Millis, ValidatorId};
use std::ops::Range;

/// Less than one part in this many of a batch is cheaper to retry. Liars can add that much to a stall.
const SMALL_PART: usize = 16;

#[derive(Default)]
pub struct Appeal {
    /// The batch's age when the next round is due.
    due: Millis,
    /// Who may replace its vote, once for each time that it was asked again.
    asked: Vec<ValidatorId>,
}

impl Appeal {
    /// Whether the uncovered parts of `runs` are enough of a batch of `size` to appeal.
    pub fn is_worth_it(runs: &[Range<usize>], size: usize) -> bool {
        runs.iter().map(Range::len).sum::<usize>() >= size / SMALL_PART
    }

    /// Whom to ask again about `runs`, now that their batch is of this `age`.
    pub fn round(
        &mut self,
        context: &Context,
        tally: &Tally,
        runs: &[Range<usize>],
        age: Millis,
    ) -> Vec<ValidatorId> {
        if runs.is_empty() || age < self.due {
            return Vec::new();
        }
        self.due = 2 * age;
        let mut refusers = tally.refusers(runs.iter().map(|run| run.start));
        refusers.retain(|&it| context.peers.is_up(it));
        self.asked.extend(&refusers);
        refusers
    }

    /// Whether `voter` was asked for one more vote than it has given.
    pub fn admits(&mut self, voter: ValidatorId) -> bool {
        self.asked.iter().position(|&it| it == voter).map(|at| self.asked.swap_remove(at)).is_some()
    }
}
