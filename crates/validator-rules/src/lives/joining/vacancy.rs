//! Whether no other process signs in our seat, so that a claim would bench nobody.
//!
//! A seat's position stands still on an idle network too, and an answer may be old when it comes. So it counts as empty only if
//! the feeds of others have moved, and `r` voters that were asked a beat after that still know no later position of ours.

use crate::{lives::Waits, replica::Replica};
use lantern_protocol::{
    Position, ValidatorId,
    wire::{LifeStage, Survey},
};
use lantern_safety::{Instant, reports_needed};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub(super) struct Vacancy {
    /// The latest position in our name that a peer has shown. The rest is what has been heard since.
    end: Option<Position>,
    /// Where each voter's own feed first ended.
    firsts: BTreeMap<ValidatorId, Position>,
    moved: BTreeSet<ValidatorId>,
    /// When over `f` had moved.
    busy_at: Option<Instant>,
    /// The voters that have answered a question from a beat after that.
    agreed: BTreeSet<ValidatorId>,
}

impl Vacancy {
    pub fn on_survey(
        &mut self,
        replica: &Replica,
        peer: ValidatorId,
        survey: &Survey,
        asked_at: Instant,
    ) {
        let end = survey.your_end.as_ref().map(|it| it.statement);
        if end > self.end {
            *self = Self {
                end,
                ..Self::default()
            };
        }
        if survey.stage != LifeStage::Voting {
            return;
        }
        if survey.position > *self.firsts.entry(peer).or_insert(survey.position) {
            self.moved.insert(peer);
        }
        if self.moved.len() > replica.network().faults() {
            let busy_at = *self.busy_at.get_or_insert(replica.now().steady);
            if asked_at >= busy_at + Waits::of(replica).beat {
                self.agreed.insert(peer);
            }
        }
    }

    pub fn is_shown(&self, replica: &Replica) -> bool {
        self.agreed.len() >= reports_needed(replica.network())
    }
}
