//! Answers that show no successor. After a break, an anchored log needs enough of them, as `evidence.rs` counts.
//!
//! A *denial* is one answer, with the peer's phase and every tenure that it holds. So it cannot be pieced together from two disks.
//!
//! 1. Until it has enough, a validator does not end a restart or a roll call, and takes no fence in a doubt.
//! 2. Nor does it show a tenure that it has signed since it last joined, which would erase a successor's at its peers.
//!
//! By those, an operator's word ends only the doubt about the disk. It is no word that nobody took over.
//!
//! # Why peers that have had breaks of their own may count
//!
//! Take the asker and the peers that it counts. Suppose that some honest ones have been replaced, and take the one whose
//! successor joined first. Of the peers that held that tenure, one has an honest key among the rest. The process that answers
//! for that key now had not been replaced by then, so it shows the tenure. If that is the asker's, the answer is no denial. Otherwise
//! the replaced peer is not counted. So a quorum that restarts together needs nobody else.

use super::{Answer, Tenancy};
use crate::{Safety, WallTime, evidence::Speaker};
use lantern_protocol::{
    Signed, ValidatorId,
    wire::{Phase, Tenure},
};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(crate) struct Denials {
    /// Those since the last break.
    pub(super) answers: BTreeMap<ValidatorId, Answer>,
    /// Whether any answer since then has shown a successor.
    pub is_refuted: bool,
    /// The tenure with which this log last joined, and each later one of its own but the latest.
    pub(super) superseded: Vec<Signed<Tenure>>,
}

impl Denials {
    pub fn on_break(&mut self) {
        self.answers.clear();
        self.is_refuted = false;
    }

    pub fn on_joined(&mut self) {
        self.superseded.clear();
    }
}

impl Tenancy {
    /// This log has signed `next`, which it is about to hold.
    pub(super) fn supersede(&mut self, next: &Signed<Tenure>) {
        if self.outranks(next) {
            let last = self.known.get(&next.signer).cloned();
            self.denials.superseded.extend(last);
        }
    }
}

impl Safety {
    /// Rule 1: whether it has yet to learn that no other process has taken its place.
    pub fn may_be_replaced(&self) -> bool {
        let is_starting = self.phase() == Phase::Joining && self.fence_to_request().is_none();
        self.wal.is_anchored() && (is_starting || self.is_calling_roll()) && !self.is_denied()
    }

    /// A peer that has forgotten nothing need not be asked twice.
    fn is_denied(&self) -> bool {
        let all = Vec::from_iter(self.tenancy.denials.answers.values());
        let mut sure = all.clone();
        sure.retain(|it| self.memory_of(it.speaker).is_sure());
        let suffice = |it: &Self, answers: &[&Answer]| it.tally(answers).has_consents();
        suffice(self, &sure) || self.pass_at_one_moment(&all, suffice)
    }

    pub(super) fn wants_denial(&self, peer: ValidatorId) -> bool {
        let answers = &self.tenancy.denials.answers;
        answers.len() + 1 == self.network.size()
            || (answers.get(&peer)).is_none_or(|it| !self.memory_of(it.speaker).is_sure())
    }

    /// Takes an answer to a question from the moment `asked`, whose greatest tenure in our name was `shown`.
    pub(super) fn take_denial(&mut self, speaker: Speaker, asked: u64, shown: Option<Tenure>) {
        let is_refuted = shown.is_some_and(|shown| self.is_successor(shown));
        let Tenancy {
            denials, moment, ..
        } = &mut self.tenancy;
        let earlier = denials.answers.remove(&speaker.peer);
        denials.is_refuted |= is_refuted;
        if !is_refuted {
            let answer = Answer::after(earlier, speaker, asked, moment);
            denials.answers.insert(speaker.peer, answer);
        }
    }

    pub(super) fn is_successor(&self, shown: Tenure) -> bool {
        let superseded = &self.tenancy.denials.superseded;
        let is_own = self.tenure_of(self.me) == Some(shown)
            || superseded.iter().any(|it| it.statement == shown);
        let joined_with = match superseded.first() {
            Some(first) => Some(first.statement.since),
            None => self.takeovers.asked.get(&self.me).map(|fence| fence.0),
        };
        // A farewell names no fence, and may have taken the place of a successor's tenure.
        let own = (superseded.first().map(|it| it.statement)).or(self.tenure_of(self.me));
        let has_left = !shown.is_anchored && own.is_some_and(|own| own.is_anchored && shown > own);
        let is_given_up = self.given_up_until() >= Some(WallTime(shown.attested.max(shown.since)));
        !is_given_up
            && !is_own
            && (has_left || (shown.attested > 0 && Some(shown.since) > joined_with))
    }

    /// Rule 2: the tenure that peers may see as ours. One that a peer has shown is out already.
    pub(super) fn tenure_to_show(&self) -> Option<&Signed<Tenure>> {
        let latest = self.tenancy.known.get(&self.me);
        if !self.may_be_replaced() {
            return latest;
        }
        let mut own = self.tenancy.denials.superseded.iter().chain(latest);
        let out = (own.clone()).find(|it| Some(it.statement) == self.tenancy.shown);
        out.or(own.next())
    }
}
