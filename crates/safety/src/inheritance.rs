//! Tenures and roll calls across a change of keys (invariants 10 and 13). `tenure.rs` and `takeover.rs` have their rules within one committee.
//!
//! 1. Only the tenures of the newest committee's keys are kept.
//! 2. A newcomer has *inherited* once `2f + 1` of one committee, none of which recovers or doubts, have shown it their tenures.
//!    Only then does it join, keep a tenure for a peer, or answer a roll call. It may do the last two before it joins.
//! 3. A newcomer that is shown a tenure in its name which its log never signed may have voted. So its handover becomes a recovery.
//! 4. With an anchor, each new committee is a break. That roll call also needs `n - f - 1` keepers.
//!
//! # Why that is safe
//!
//! Let a successor have joined in some committee. Its `2f + 1` reporters logged its tenure before they closed that. A newcomer hears
//! from `f + 1` of those seats afterwards, so by induction it holds the tenure too. A roll call in that committee or a later one
//! therefore fails. One in an earlier committee may succeed, on the word of retired keys, but that committee can certify no more.
//! By 4, the process gets no further.

use crate::{Safety, recovery::Loss};
use lantern_protocol::{
    Signed, ValidatorId,
    wire::{Phase, Tenure, Tenures},
};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(crate) struct Inheritance {
    /// The peers that count for rule 2.
    pub heard: BTreeSet<ValidatorId>,
    is_complete: bool,
    /// Each tenure that this log has signed, from the oldest that is not pruned.
    pub signed: BTreeSet<Tenure>,
    /// The committee in which it last joined, or ended a roll call.
    pub cleared_in: u16,
}

impl Safety {
    /// Rules 2 and 3.
    pub(crate) fn inherit(
        &mut self,
        peer: ValidatorId,
        phase: Phase,
        ours: Option<Signed<Tenure>>,
    ) {
        let is_forgotten = |it: &Signed<Tenure>| {
            let signed = &self.inheritance.signed;
            let was_pruned = Some(&it.statement) < signed.first()
                && it.statement.since >= self.position().incarnation;
            !signed.contains(&it.statement)
                && !was_pruned
                && it.is_by(&self.network, &self.key.address())
        };
        if !self.is_taking_over() {
            return;
        }
        if ours.as_ref().is_some_and(is_forgotten) {
            self.recovery.state.loss = Loss::Possible;
            self.log_recovery_state();
        } else if matches!(phase, Phase::Voting | Phase::Joining) {
            let inheritance = &mut self.inheritance;
            inheritance.heard.insert(peer);
            inheritance.is_complete |= inheritance.heard.len() > 2 * self.network.faults();
        }
    }

    /// Whether it is still taking over, and knows as much of tenures as a voter does.
    pub(crate) fn has_inherited(&self) -> bool {
        self.is_taking_over() && self.inheritance.is_complete
    }

    /// Whether it sits, or sat, in a later committee than the one that last let it vote.
    pub(crate) fn has_moved_on(&self) -> bool {
        let committees = self.rosters.committees().iter().rev();
        (committees.take_while(|it| it.number() > self.inheritance.cleared_in))
            .any(|it| self.sits_in(it))
    }

    /// Rule 4: whether the caller must [begin a roll call](Self::begin_roll_call), before any other input.
    pub fn must_call_roll(&self) -> bool {
        self.wal.is_anchored()
            && self.phase() == Phase::Voting
            && !self.is_calling_roll()
            && self.has_moved_on()
    }

    /// During a roll call, an answer about tenures that need not wait. Otherwise it and a newcomer would wait for each other.
    pub fn tenures_at_once(&self, asker: ValidatorId) -> Option<Tenures> {
        let is_due = self.is_calling_roll() && self.has_joined_durably();
        (is_due && self.committee().number() > 0).then(|| {
            let mut held = self.tenures().held;
            held.retain(|it| it.signer != asker || self.is_tenure_durable(asker));
            let phase = Phase::Joining;
            Tenures { phase, held }
        })
    }
}
