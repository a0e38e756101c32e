//! Another process that has taken the key, where no anchor can say so: there is none, or it has two primaries, or the key has left it.
//!
//! Such a process signs a tenure before it votes, and leaves it with `2f + 1` peers. One that is shown it stops voting.
//! That is only a net. Nothing here stops a process that reaches none of those peers, and it may vote until it has asked one.

use crate::{Record, Safety, WallTime, recovery::Loss};
use lantern_protocol::{
    Verify as _,
    wire::{Tenure, Tenures},
};

impl Safety {
    /// Takes only the greatest tenure in our own name from a peer's `answer`. Returns whether that peer says that there is a rival.
    pub fn look_for_rival(&mut self, answer: &Tenures) -> bool {
        let ours = answer.held.iter().filter(|it| it.signer == self.me);
        let Some(signed) = ours.max_by_key(|it| it.statement) else {
            return false;
        };
        if signed.statement > self.greatest_tenure() && signed.verify(&self.network).is_ok() {
            self.tenancy.shown = Some(signed.statement);
        }
        self.later_rival() == Some(signed.statement)
    }

    /// A tenure that it has been shown, and that its last recovery did not make up for.
    pub fn later_rival(&self) -> Option<Tenure> {
        // An older build recovered with no tenure. An incarnation is the lesser guide, since it may be from a fast clock.
        let recovered_at = match self.tenure_of(self.me) {
            Some(own) => own.since,
            None => self.position().incarnation.min(self.fence().0),
        };
        self.rival_tenure()
            .filter(|&it| match self.wal.is_anchored() {
                true => self.is_successor(it),
                false => it.attested.max(it.since) > recovered_at,
            })
    }

    /// This start follows `lantern trust`.
    pub fn note_vouched(&mut self) {
        self.tenancy.is_vouched = true;
    }

    /// By that word, a `rival` from before this start never voted, as when the wrong disk was booted. But it may still run. So this
    /// log outranks it, so that they differ, and the word is spent. Returns whether it did. The word says nothing of an anchor.
    pub fn pass_over_rival(&mut self, rival: Tenure) -> bool {
        let may_pass = self.tenancy.is_vouched && !rival.is_anchored && !self.wal.is_anchored();
        if may_pass {
            self.tenancy.is_vouched = false;
            let since = rival.since.saturating_add(1);
            self.log_tenure(self.sign(Tenure { since, ..rival }));
        }
        may_pass
    }

    /// Stops voting for that rival's sake, until it has recovered. The caller must drop all work that it began as a voter.
    pub fn yield_to_rival(&mut self, now: WallTime) {
        self.begin_recovery(now, Loss::Possible);
        if self.wal.is_anchored() {
            // As after a claim, its next load takes the fence, once the quarantine is over.
            self.wal.append(Record::Suspect);
        }
    }
}
