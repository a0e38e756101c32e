//! Runs that some validators refused, and that one who has yet to answer could cover.
//!
//! Either the refusers are honest and the silent one has gone dark, or they lie and it has stalled. Nothing
//! tells the two apart. Waiting would delay an honest "not yet", and a new batch would give a stalled
//! validator the work twice. So the runs are *appealed*: the same batch goes again to the refusers alone.
//! An honest one votes for more once it has caught up. A liar wastes its own time.
//!
//! An appeal costs a refuser the whole batch, and an honest one refuses because it is already behind. So
//! whoever refused only a few runs is never asked, and those runs are retried. Runs are counted, and not
//! transfers, since one hot sender can fill much of a batch. Each round waits for the batch's age to
//! double. None is overdue before 20 ms or appealed after 4.5 s, which allows eight.

use super::{context::Context, tally::Tally};
use lantern_protocol::{Millis, ValidatorId};
use std::ops::Range;

/// Under one part in this many, of a batch's runs or of its transfers, is retried.
const SMALL_PART: usize = 16;

#[derive(Default)]
pub struct Appeal {
    /// The batch's age when the next round is due.
    due: Millis,
    /// Who may replace its vote, once for each time that it was asked again.
    asked: Vec<ValidatorId>,
}

impl Appeal {
    /// Those of `runs` that are worth an appeal, in a batch of `size`. Each is given by its uncovered leaves.
    pub fn worthwhile(tally: &Tally, mut runs: Vec<Range<usize>>, size: usize) -> Vec<Range<usize>> {
        let many = tally.runs().len() / SMALL_PART;
        if runs.len() >= many {
            let spared = tally.refused_among_few(many);
            runs.retain(|run| !spared[run.start]);
        }
        let leaves: usize = runs.iter().map(Range::len).sum();
        if runs.len() >= many && leaves >= size / SMALL_PART { runs } else { Vec::new() }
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
