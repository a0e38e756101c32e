//! The lineup that batches and reads name.
//!
//! A validator shows each claim some seconds before it raises a floor to it. So a gateway that asks with every poll is refused only
//! when it has just started, and that refusal brings the claims too.

use lantern_core::LineupMaker;
use lantern_protocol::{
    Lineup, Network, Rosters, ValidatorId,
    wire::{Request, ShownClaims},
};
use std::collections::BTreeSet;

pub struct Lineups {
    maker: LineupMaker,
    /// The validators that have not heard of the life that we name for them. It may be a dead twin's, which a liar has shown us.
    unaware: BTreeSet<ValidatorId>,
}

impl Lineups {
    pub fn new(network: &Network) -> Self {
        Self {
            maker: LineupMaker::new(network.committee()),
            unaware: BTreeSet::new(),
        }
    }

    /// Returns whether `rosters` change which claims count.
    pub fn follow(&mut self, rosters: &Rosters) -> bool {
        self.maker.follow(rosters.committee())
    }

    /// The lineup to name now.
    pub fn current(&self) -> &Lineup {
        self.maker.lineup()
    }

    /// What to ask which of the validators that are `up`, for the claims that our lineup lacks.
    pub fn questions(
        &mut self,
        up: impl Iterator<Item = ValidatorId>,
    ) -> Vec<(Vec<ValidatorId>, Request)> {
        let unaware = std::mem::take(&mut self.unaware);
        let question = |theirs| Request::Claims(self.current().clone(), theirs);
        let others = (
            up.filter(|it| !unaware.contains(it)).collect(),
            question(None),
        );
        let each = (unaware.iter()).map(|&it| (vec![it], question(self.maker.claim(it).cloned())));
        std::iter::once(others).chain(each).collect()
    }

    pub fn hear(&mut self, from: ValidatorId, shown: &ShownClaims) {
        self.maker.learn(&shown.claims);
        self.unaware.extend(shown.wants_own.then_some(from));
    }
}
