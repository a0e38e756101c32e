//! Takeovers: what peers remember, so that a restored row cannot vouch for a process that was replaced (invariant 10, P10).
//!
//! The row speaks for a process only while that has held it without a *break*: each request found the very version of the row
//! that the last one left. The caller watches for that. A start is a break too.
//!
//! 1. A validator logs each fence that it asks for, before it asks. A peer logs who asked for it, before it reports.
//! 2. After a break, nothing leaves until `2f + 1` peers, or `2f` among `3f + 1`, have since answered that this key has asked them for no
//!    later fence. A restart asks so many anyway. A running process holds a *roll call*. As many must show no
//!    successor's tenure, in answers that say what their senders can remember: see `tenure/denials.rs`.
//! 3. A fence counts only if no break comes between taking it and the row's confirming that the validator has joined.
//!
//! # Why that is safe
//!
//! Suppose that a successor has recovered and voted. By 3, it held the row from its fence until `2f + 1` peers had logged that.
//! So any fence of the replaced process that counts is earlier, and it gets the row back only afterwards, by a break. It then hears
//! from `f + 1` of the peers that keep the successor's tenure. One is honest, and refuses. A peer that loses its
//! disk learns of the fence again before it counts, since the successor has signed it: see `tenure.rs`.
//!
//! A refusal proves nothing, so a liar's counts only as silence. Those of `f + 1` peers include an honest one, and begin a recovery.
//! So do fewer, with the successor's signature, but only as a last resort: a recovery needs more peers than a roll call does.
//! A peer need not vote in order to answer, and a payment needs as many peers. So a roll call holds up no payment for long.
//!
//! A successor on an exact clone of the disk takes no fence, and so leaves no such trace. It cannot be told from a reboot.

use crate::{
    Duration, Record, Safety, WallTime,
    evidence::{consents_needed, reports_needed},
};
use lantern_protocol::{
    ValidatorId,
    wire::{Report, RequestError},
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub(crate) struct Takeovers {
    /// The latest fence that each validator is known to have asked for, ourselves included.
    pub asked: BTreeMap<ValidatorId, WallTime>,
    /// During a roll call: the peers that know of no successor.
    pub roll_call: Option<BTreeSet<ValidatorId>>,
    /// The peers that say that they do know of one.
    objectors: BTreeSet<ValidatorId>,
}

impl Safety {
    /// Logs that `asker` wants this `fence`, unless a later one is known.
    pub fn log_asked(&mut self, asker: ValidatorId, fence: WallTime) {
        if self.takeovers.asked.get(&asker) < Some(&fence) {
            self.takeovers.asked.insert(asker, fence);
            self.wal.append(Record::Asked(vec![(asker, fence)]));
        }
    }

    /// It is about to ask for its [fence](Self::fence_to_request), if it has one. Its time has passed that.
    pub fn log_own_fence(&mut self) {
        if let Some(fence) = self.fence_to_request() {
            self.log_asked(self.me, fence);
        }
    }

    /// Its fence has fallen to this. One from a fast clock, which no honest peer took, would hide every successor until its time.
    pub(crate) fn lower_own_fence(&mut self, fence: WallTime) {
        if self.takeovers.asked.get(&self.me) > Some(&fence) {
            self.takeovers.asked.insert(self.me, fence);
            self.wal.append(Record::Asked(vec![(self.me, fence)]));
        }
    }

    /// An older build did not log the fences that it asked for. Its own fence is past each that it joined with.
    pub(crate) fn bound_unlogged_fences(&mut self) {
        if self.wal.is_anchored() && !self.takeovers.asked.contains_key(&self.me) {
            self.log_asked(self.me, self.fence());
        }
    }

    /// A fence of this time or later, in our name, is a successor's. There is none without an anchor, nor in the doubt of an
    /// enrolment or of an accepted loss.
    pub(crate) fn successors_from(&self) -> Option<WallTime> {
        let own = self.takeovers.asked.get(&self.me)?;
        let has_joined = self.tenancy.is_established && self.given_up_until().is_none();
        (self.wal.is_anchored() && (has_joined || !self.is_doubting()))
            .then_some(self.given_up_until().unwrap_or_default().max(*own) + Duration(1))
    }

    /// As the peer that is asked: refuses if `asker` has asked for a fence `from` that time on.
    pub fn check_no_successor(
        &self,
        asker: ValidatorId,
        from: WallTime,
    ) -> Result<(), RequestError> {
        match self.takeovers.asked.get(&asker) >= Some(&from) {
            true => Err(RequestError::Fenced),
            false => Ok(()),
        }
    }

    /// There has been a break. No round counts until enough peers have answered questions that are asked after this.
    pub fn begin_roll_call(&mut self) {
        self.takeovers.roll_call = Some(BTreeSet::new());
        self.tenancy.denials.on_break();
    }

    /// Whether it waits for those answers.
    pub fn is_calling_roll(&self) -> bool {
        self.takeovers.roll_call.is_some() || self.awaits_denials()
    }

    /// `peer` knows of no successor.
    pub fn note_no_successor(&mut self, peer: ValidatorId) {
        if let Some(answered) = &mut self.takeovers.roll_call {
            answered.insert(peer);
        }
    }

    /// Ends the roll call if it can, and returns whether it did. By rule 3, only a validator that had joined before the break can.
    pub fn try_end_roll_call(&mut self) -> bool {
        let may_end = self.has_joined_durably() && !self.may_be_replaced();
        let needed = consents_needed(&self.network);
        let is_over = |answered: &mut BTreeSet<_>| may_end && answered.len() >= needed;
        self.takeovers.roll_call.take_if(is_over).is_some()
    }

    /// `peer` says that it knows of a successor. Returns whether that began a recovery, as [`Self::check_for_old_disk`] does.
    pub fn note_successor(&mut self, now: WallTime, peer: ValidatorId) -> bool {
        self.takeovers.objectors.insert(peer);
        if self.rival_tenure().is_none() {
            // It may hold the proof.
            self.tenancy.forget_answer(peer);
        }
        let is_replaced = self.takeovers.objectors.len() > self.network.faults();
        if is_replaced {
            self.takeovers.objectors.clear();
            self.begin_recovery(now, crate::record::Loss::Possible);
        }
        is_replaced
    }

    /// It has long waited in vain for consent. Begins a recovery if a successor is proved, and enough peers for one have answered.
    /// Returns whether it did.
    pub fn give_up_on_consent(&mut self, now: WallTime) -> bool {
        let Takeovers {
            roll_call,
            objectors,
            ..
        } = &self.takeovers;
        let consents = (roll_call.as_ref()).map_or(self.peers_reported(), BTreeSet::len);
        let is_replaced = self.fence_to_request().is_none()
            && self.tenancy.denials.is_refuted
            && consents + objectors.len() >= reports_needed(&self.network);
        if is_replaced {
            self.takeovers.objectors.clear();
            self.begin_recovery(now, crate::record::Loss::Possible);
        }
        is_replaced
    }

    /// During a roll call, a report with no fence that need not wait. Otherwise validators that all had a break would wait for each other.
    pub fn report_at_once(&self) -> Option<Report> {
        (self.is_calling_roll() && self.has_joined_durably()).then(|| Report {
            position: self.synced_position(),
            held: Vec::new(),
            more: false,
            yours: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::fixture::*;

    /// Bug Z603. Peers' clocks must confirm a fence, so only clocks that were fast together lead here.
    #[test]
    fn a_fence_that_fell_hides_no_successor_even_after_a_crash() {
        let mut node = Node::wiped();
        let now = node.now.wall;
        for clock in [now + Duration(3_600_000), now] {
            node.safety.take_fence(clock);
            node.safety.log_own_fence();
        }
        node.sync();
        let mut node = node.crash();
        node.safety.wal.anchor();
        let (me, from) = (node.safety.me, node.safety.successors_from().unwrap());

        let mut peer = Node::voting().safety;
        peer.log_asked(me, now + SKEW);
        assert_eq!(peer.check_no_successor(me, from), Ok(()));
        peer.log_asked(me, now + SKEW + Duration(60_000));
        assert_eq!(peer.check_no_successor(me, from), Err(RequestError::Fenced));
    }
}
