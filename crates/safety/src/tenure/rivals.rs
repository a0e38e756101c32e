//! Another process that has taken the key, where no anchor can say so: there is none, or it has two primaries, or the key has left it.
//!
//! Such a process signs a tenure before it votes, and leaves it with `2f + 1` peers. One that is shown it stops voting.
//! That is only a net. Nothing can stop a process that reaches none of those peers, and it may vote until it has asked one.

use crate::{Safety, WallTime, recovery::Loss};
use lantern_protocol::{
    Verify as _,
    wire::{Tenure, Tenures},
};

impl Safety {
    /// Takes only the greatest tenure in our own name from a peer's `answer`.
    pub fn look_for_rival(&mut self, answer: &Tenures) {
        let ours = answer.held.iter().filter(|it| it.signer == self.me);
        if let Some(signed) = ours.max_by_key(|it| it.statement)
            && signed.statement > self.greatest_tenure()
            && signed.verify(&self.network).is_ok()
        {
            self.tenancy.shown = Some(signed.statement);
        }
    }

    /// A tenure that it has been shown, and that its last recovery did not make up for.
    pub fn later_rival(&self) -> Option<Tenure> {
        let own = self.tenure_of(self.me).unwrap_or_default();
        self.rival_tenure()
            .filter(|&it| match self.wal.is_anchored() {
                true => self.is_successor(it),
                false => it.attested.max(it.since) > own.since.max(self.position().incarnation),
            })
    }

    /// This start follows `lantern trust`.
    pub fn note_vouched(&mut self) {
        self.tenancy.is_vouched = true;
    }

    /// By that word, a `rival` from before this start never voted, as when the wrong disk was booted. So its tenure becomes this
    /// log's own. Returns whether it did. The word says nothing of an anchor.
    pub fn pass_over_rival(&mut self, rival: Tenure) -> bool {
        let may_pass = self.tenancy.is_vouched && !rival.is_anchored && !self.wal.is_anchored();
        if may_pass {
            self.log_tenure(self.sign(rival));
        }
        may_pass
    }

    /// Stops voting for that rival's sake, until it has recovered. The caller must drop all work that it began as a voter.
    pub fn yield_to_rival(&mut self, now: WallTime) {
        self.begin_recovery(now, Loss::Possible);
    }
}
